package querytest

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// Settings returns the default settings with a cold tier of the given bucket.
func Settings(bucket time.Duration) cluster.Settings {
	s := cluster.DefaultSettings()
	s.ColdURL, s.ColdBucket = "http://cold.invalid/bucket", bucket
	return s
}

// Timeline returns a random history of splits, merges and moves over groups 1 to groups. It has a scheme at
// each threshold, and cuts the key space at some of the ids.
func Timeline(rng *rand.Rand, groups int, ids []string, thresholds ...int64) *timeline.Timeline {
	line := &timeline.Timeline{}
	for _, threshold := range slices.Compact(slices.Sorted(slices.Values(append(thresholds, 0)))) {
		scheme, keys := timeline.Scheme{Version: line.Version() + 1, Effective: threshold}, point.KeyRange{}
		if open := line.Current(); len(open) > 0 {
			first := rng.IntN(len(open))
			ended := open[first:min(len(open), first+1+rng.IntN(3))]
			keys = point.KeyRange{Start: ended[0].Keys.Start, End: ended[len(ended)-1].Keys.End}
			for _, p := range ended {
				scheme.Ends = append(scheme.Ends, p.ID)
			}
		}
		starts := []string{keys.Start}
		for range rng.IntN(4) {
			if id := ids[rng.IntN(len(ids))]; keys.Contains([]byte(id)) {
				starts = append(starts, id)
			}
		}
		slices.Sort(starts)
		cuts := append(slices.Compact(starts), keys.End)
		for i, end := range cuts[1:] {
			scheme.Begins = append(scheme.Begins, timeline.Partition{
				ID: timeline.PartitionID(len(line.Partitions()) + i + 1), Keys: point.KeyRange{Start: cuts[i], End: end},
				Group: timeline.GroupID(1 + rng.IntN(groups)),
			})
		}
		line = must(line.Append(scheme))
	}
	return line
}

// Values returns floats as values. NaN stands for a field that is missing.
func Values(floats ...float64) (values []point.Value) {
	for _, f := range floats {
		if math.IsNaN(f) {
			values = append(values, point.Missing)
		} else {
			values = append(values, point.FromFloat(f))
		}
	}
	return values
}

// Points returns sorted reports of three fields in [from, to), about one each interval. Many are stamped at
// whole seconds or a nanosecond beside one, some lack a field, and some meters fall silent.
func Points(rng *rand.Rand, ids []string, from, to int64, interval time.Duration) (points []Point) {
	for _, id := range ids {
		end := min(to, from+rng.Int64N(4*(to-from)))
		for t := from + rng.Int64N(int64(interval)); t < end; {
			floats := []float64{float64(2200+rng.IntN(200)) / 10, float64(rng.IntN(9000)-2000) / 1000, float64(rng.IntN(40))}
			if rng.IntN(5) == 0 {
				floats[1+rng.IntN(2)] = math.NaN()
			}
			points = append(points, Point{id, t, Values(floats...)})
			next := t + rng.Int64N(2*int64(interval))
			if rng.IntN(2) == 0 {
				next += rng.Int64N(3) - 1 - next%int64(time.Second)
			}
			t = max(t+1, next)
		}
	}
	Sort(points)
	return points
}
