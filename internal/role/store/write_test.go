package store

import (
	"bytes"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

func TestALeaderTrustsNoRouter(t *testing.T) {
	const threshold, horizon = 5e6, 9e6
	line, err := new(timeline.Timeline).Append(
		timeline.Scheme{Version: 1, Begins: []timeline.Partition{{ID: 1, Group: 1}}},
		timeline.Scheme{Version: 2, Effective: threshold, Ends: []timeline.PartitionID{1}, Begins: []timeline.Partition{
			{ID: 2, Keys: point.KeyRange{End: "m"}, Group: 1}, {ID: 3, Keys: point.KeyRange{Start: "m"}, Group: 2},
		}})
	if err != nil {
		t.Fatal(err)
	}
	view := &cluster.View{Settings: cluster.DefaultSettings(), Timeline: line, Clock: cluster.Clock{Horizon: horizon}}
	for name, c := range map[string]struct {
		partition uint32
		meter     string
		time      int64
		want      rpc.Code
	}{
		"just before the threshold": {1, "z", threshold - 1, 0},
		"at it, in the child":       {2, "a", threshold, 0},
		"at it, in the parent":      {1, "a", threshold, rpc.Invalid},
		"before it, in the child":   {2, "a", threshold - 1, rpc.Invalid},
		"outside the keys":          {2, "m", threshold, rpc.Invalid},
		"far outside the keys":      {2, "z", threshold, rpc.Invalid},
		"just inside them":          {2, "l\U0010ffff", threshold, 0},
		"another group's":           {3, "m", threshold, rpc.Invalid},
		"at the horizon":            {2, "a", horizon, rpc.Unsure},
		"an unknown partition":      {4, "a", threshold, rpc.Unsure},
	} {
		record := func(partition uint32, meter string, time int64) []byte {
			return batch.AppendRecord(nil, partition, []byte(meter), time, []point.Value{point.Zero})
		}
		// The leader has seen both its partitions by then, and can read beyond the id.
		others := append(record(1, "a", 0), record(2, "a", threshold)...)
		w := write{replica: &consensus.Replica{Group: 1}, points: callOf(others, record(c.partition, c.meter, c.time), others)}
		if err := w.place(view); rpc.CodeOf(err) != c.want {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestSamplesFollowTheTrafficWhateverTheBatchSizes(t *testing.T) {
	var load loadMeter
	small := callOf(batch.AppendRecord(nil, 1, []byte("small"), 0, []point.Value{point.Zero}))
	large := callOf(bytes.Repeat(batch.AppendRecord(nil, 2, []byte("large"), 0, []point.Value{point.Zero}), 3000))
	for i := range uint64(10_010) {
		if i%1001 == 500 {
			load.count(large, i)
		} else {
			load.count(small, i)
		}
	}
	got, ofSmall := load.take(1), 0
	for _, id := range got.Samples {
		if id == "small" {
			ofSmall++
		}
	}
	if got.Points[1] != 10_000 || got.Points[2] != 30_000 || len(got.Samples) != cluster.MaxSamples || ofSmall < 44 || ofSmall > 84 {
		t.Errorf("counted %v, and %d of %d samples are from the quarter in small batches", got.Points, ofSmall, len(got.Samples))
	}
}
