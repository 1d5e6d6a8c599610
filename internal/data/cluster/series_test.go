package cluster

import (
	"encoding/json"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func seriesAfter(t *testing.T, settings []byte) Series {
	u := Update{Cluster: "c", Revision: 1}
	if err := json.Unmarshal(settings, &u.Settings); err != nil {
		t.Fatal(err)
	}
	view, err := EmptyView().With(&u)
	if err != nil {
		t.Fatal(err)
	}
	return view.Settings.Series
}

func TestAClusterFormedWithoutSeriesSettingsListsWhatItDropsUntilTheyAreChosen(t *testing.T) {
	expect := func(got, want Series) {
		t.Helper()
		if diff := cmp.Diff(want, got); diff != "" {
			t.Error(diff)
		}
	}
	every := Names{Every}
	old := seriesAfter(t, []byte(`{"meter_tag":"meter"}`))
	seen := Sighting{Claim: "ac", Dropped: map[string]Names{DroppedTags: {"phase", "phase"}, DroppedMeasurements: {"ac"}}}
	learned := old.Learn(seen)
	expect(learned, Series{every, Names{}, every, map[string]Names{DroppedTags: {"phase"}, DroppedMeasurements: {"ac"}}})
	expect(old, Series{every, Names{}, every, map[string]Names{DroppedTags: {}, DroppedMeasurements: {}}})
	expect(DefaultSettings().Repeated(learned), learned)
	expect(learned.Choose(&every, nil, nil).Learn(seen), Series{every, Names{}, every, map[string]Names{DroppedMeasurements: {"ac"}}})

	// A list that an operator has emptied is not an absent one.
	strict, err := json.Marshal(Settings{})
	if err != nil {
		t.Fatal(err)
	}
	expect(seriesAfter(t, strict), Series{Names{}, Names{}, Names{}, nil})
}
