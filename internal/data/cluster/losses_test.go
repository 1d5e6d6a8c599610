package cluster

import (
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

func TestOnlyReadsThatTouchAGapAreToldOfIt(t *testing.T) {
	low, high := point.KeyRange{End: "m"}, point.KeyRange{Start: "m"}
	line, err := new(timeline.Timeline).Append(
		timeline.Scheme{Version: 1, Begins: []timeline.Partition{{ID: 1, Keys: low, Group: 1}, {ID: 2, Keys: high, Group: 2}}},
		timeline.Scheme{Version: 2, Effective: 100e6, Ends: []timeline.PartitionID{1}, Begins: []timeline.Partition{{ID: 3, Keys: low, Group: 2}}},
	)
	if err != nil {
		t.Fatal(err)
	}
	losses := []KnownLoss{{From: 50e6, Until: 70e6}, {From: 60e6, Until: 150e6}}
	for name, c := range map[string]struct {
		rebuiltAt int64
		sel       point.Selector
		want      []LostSpan
	}{
		"everything":                       {0, point.Selector{To: 1000e6}, []LostSpan{{low, 50e6, 100e6, false, false}}},
		"part of the time":                 {0, point.Selector{Meters: []string{"a"}, From: 65e6, To: 80e6}, []LostSpan{{low, 65e6, 80e6, false, false}}},
		"another meter":                    {0, point.Selector{Meters: []string{"z"}, To: 1000e6}, nil},
		"up to the gap":                    {0, point.Selector{To: 50e6}, nil},
		"after the range moved":            {0, point.Selector{From: 100e6, To: 1000e6}, nil},
		"a move that the lost side missed": {90e6, point.Selector{From: 120e6, To: 1000e6}, []LostSpan{{low, 120e6, 150e6, false, false}}},
	} {
		view := &View{Timeline: line, Groups: []Group{{}, {ID: 1, Losses: losses, RebuiltAt: c.rebuiltAt}, {ID: 2}}}
		if got := view.Lost(c.sel); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v, not %v", name, got, c.want)
		}
	}
}
