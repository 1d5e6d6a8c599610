package store

import (
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

func TestStraysMakeOneGapUntilALossIsAccepted(t *testing.T) {
	low, high := point.KeyRange{End: "m"}, point.KeyRange{Start: "m"}
	line, err := new(timeline.Timeline).Append(
		timeline.Scheme{Version: 1, Begins: []timeline.Partition{{ID: 1, Keys: low, Group: 1}, {ID: 2, Keys: high, Group: 1}}},
		timeline.Scheme{Version: 2, Effective: 100e6, Ends: []timeline.PartitionID{2}, Begins: []timeline.Partition{{ID: 3, Keys: high, Group: 2}}},
		timeline.Scheme{Version: 3, Effective: 200e6, Ends: []timeline.PartitionID{1}, Begins: []timeline.Partition{{ID: 4, Keys: low, Group: 2}}},
	)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ first, second, acceptedAt, from, until int64 }{
		{first: 200e6 - 1, second: 100e6 - 1},
		{first: 200e6, second: 100e6 - 1, from: 200e6, until: 200e6 + 1},
		{first: 300e6, second: 250e6, from: 100e6, until: 300e6 + 1},
		{first: 300e6, second: 250e6, acceptedAt: 400e6},
	} {
		var x extents
		x.restore([]extent{{Partition: 1, Latest: c.first}, {Partition: 2, Latest: c.second}})
		if gap := x.strays(line, c.acceptedAt); gap.From != c.from || gap.Until != c.until || (gap.ID == 0) != (c.until == 0) {
			t.Errorf("%+v gave %+v", c, gap)
		} else if gap.ID != 0 && gap.ID == x.strays(line, 1).ID {
			t.Errorf("%+v: the id of an accepted gap comes again", c)
		}
	}
}
