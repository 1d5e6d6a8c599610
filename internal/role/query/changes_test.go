package query_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// postedAt makes a third of the points late, by up to the length of the whole range.
func postedAt(p querytest.Point) int64 {
	rng := rand.New(rand.NewPCG(uint64(p.Time), uint64(len(p.Meter))))
	if rng.IntN(3) > 0 {
		return 0
	}
	return point.AlignDown(p.Time+second+rng.Int64N(end-begin), int64(time.Millisecond))
}

// closeBelow sets cluster time so that the floors are due at a time.
func closeBelow(c *querytest.Cluster, floor int64) {
	c.Current.Clock.Time = floor + int64(c.Current.Settings.LateWindow)
	c.Current.Clock.Horizon = c.Current.Clock.Time
}

// changes returns the points of an answer, and fails the test if one has the wrong posted time or lies outside the range.
func changes(t *testing.T, reader *query.Reader, from, to int64, feed plan.Changes) (points []querytest.Point, _ query.Extent, _ error) {
	a, err := reader.Run(t.Context(), plan.Plan{Scan: point.Selector{From: from, To: to}}.Reduced(feed))
	if err != nil {
		return nil, query.Extent{}, err
	}
	defer a.Close()
	for {
		rows, err := a.Next()
		if rows == nil {
			return points, a.Extent, err
		}
		for i, stamp := range rows.Times {
			p := querytest.Point{Meter: string(rows.Meter), Time: stamp}
			for _, values := range rows.Values {
				p.Values = append(p.Values, values[i])
			}
			if at := rows.Posted[i]; at != max(stamp, postedAt(p)) || at < a.From || at >= a.To {
				t.Fatalf("%v was posted at %d in %+v", p, at, a.Extent)
			}
			points = append(points, p)
		}
	}
}

func samePoint(a, b querytest.Point) bool {
	return a.Meter == b.Meter && a.Time == b.Time && slices.Equal(a.Values, b.Values)
}

func TestConsecutiveRangesOfTheFeedGiveEachPointOnce(t *testing.T) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 7))
		var thresholds []int64
		for range 12 {
			thresholds = append(thresholds, begin+second*rng.Int64N(2*(end-begin)/second))
		}
		c := querytest.New(querytest.Settings(time.Duration(bucket)), querytest.Timeline(rng, 5, ids, thresholds...), somePoints)
		c.PostedAt = postedAt
		reader, feed := query.NewReader(sched.Real{}, c), plan.Changes{UpToFinal: true, LateOnly: seed%4 == 0}
		reader.LimitPages(200 + rng.IntN(4000))
		var all []querytest.Point
		for from, floor := begin, begin; from < 2*end-begin+second; {
			// Time goes cold right behind the consumer, and one group's floor may lag.
			floor += rng.Int64N(90 * second)
			closeBelow(c, floor)
			lag, laggard := rng.Int64N(40*second), timeline.GroupID(1+rng.IntN(10))
			c.BeforePage = func(id timeline.GroupID, tiers *querytest.Tiers) error {
				if *tiers = (querytest.Tiers{ColdBelow: point.AlignDown(from, bucket), Floor: floor}); id == laggard {
					tiers.Floor -= lag
				}
				return nil
			}
			points, extent, err := changes(t, reader, from, math.MaxInt64, feed)
			if err != nil || extent.From != from || extent.To < from || extent.To%int64(time.Millisecond) != 0 {
				t.Fatalf("seed %d: %+v from %d, %v", seed, extent, from, err)
			}
			all, from = append(all, points...), extent.To
		}
		querytest.Sort(all)
		want := slices.DeleteFunc(slices.Clone(somePoints), func(p querytest.Point) bool { return feed.LateOnly && postedAt(p) == 0 })
		if !slices.EqualFunc(all, want, samePoint) {
			t.Errorf("seed %d: got %d points, want %d", seed, len(all), len(want))
		}
	}
}

func TestTheFeedRefusesWhatItCannotAnswerForGood(t *testing.T) {
	c, reader := moved(t, somePoints)
	c.PostedAt, c.Current.Cluster = postedAt, "ours"
	closeBelow(c, end)
	c.BeforePage = func(id timeline.GroupID, tiers *querytest.Tiers) error {
		// Only the group that the meters have left shows the trouble.
		if id == 1 {
			*tiers = querytest.Tiers{ColdBelow: begin + 120*second, Floor: begin + 150*second}
		}
		return nil
	}
	from := begin + 120*second
	if _, _, err := changes(t, reader, from-1, from, plan.Changes{}); !errors.As(err, new(*query.ColdError)) {
		t.Errorf("a cold from gave %v", err)
	}
	if _, _, err := changes(t, reader, from, from+30*second+1, plan.Changes{}); rpc.CodeOf(err) != rpc.Unavailable {
		t.Errorf("a to that is not final gave %v", err)
	}
	if _, _, err := changes(t, reader, from, from+1, plan.Changes{Cluster: "theirs"}); rpc.CodeOf(err) != rpc.Conflict {
		t.Errorf("another cluster gave %v", err)
	}
	if points, _, err := changes(t, reader, from, from+30*second, plan.Changes{Cluster: "ours"}); err != nil || len(points) == 0 {
		t.Errorf("a final range gave %d points, %v", len(points), err)
	}
	if _, extent, err := changes(t, reader, end+second, math.MaxInt64, plan.Changes{UpToFinal: true}); err != nil || extent.To != end+second {
		t.Errorf("a from beyond the final time gave %+v, %v", extent, err)
	}

	c.Current.Groups = []cluster.Group{{}, {ID: 1, Losses: []cluster.KnownLoss{{From: begin, Until: begin + second}}}, {ID: 2}}
	if _, _, err := changes(t, reader, from, from+second, plan.Changes{}); !errors.As(err, new(*query.LostError)) {
		t.Errorf("a known loss at timestamps before the range gave %v", err)
	}
}
