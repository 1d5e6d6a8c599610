package query_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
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

// tapped is a cluster whose calls go through a function.
type tapped struct {
	*querytest.Cluster
	call func(request []byte) ([]byte, error)
}

func (c tapped) CallGroup(_ timeline.GroupID, _ rpc.Kind, _ time.Duration, body ...[]byte) ([]byte, error) {
	return c.call(slices.Concat(body...))
}

func askEverything(ctx context.Context, agent query.Agent) (errs []error) {
	reader, q := query.NewReader(sched.Real{}, agent), everything
	q.Timeout = 20 * time.Millisecond
	for _, ask := range []func() (*query.Answer, error){
		func() (*query.Answer, error) { return reader.Run(ctx, q) },
		func() (*query.Answer, error) { return reader.Run(ctx, q.Reduced(plan.Last{})) },
		func() (*query.Answer, error) {
			return reader.Run(ctx, q.Grouped(plan.Group{ByMeter: true}, plan.Summary{}))
		},
		func() (*query.Answer, error) {
			return reader.Run(ctx, q.Grouped(plan.Group{Step: time.Minute}, plan.Summary{}))
		},
		func() (*query.Answer, error) {
			return reader.Run(ctx, q.Grouped(plan.Group{Step: 7 * time.Second, ByMeter: true, Lag: 1}, plan.Summary{}))
		},
		func() (*query.Answer, error) {
			return reader.Run(ctx, q.Grouped(plan.Group{Step: time.Minute}, plan.LastOfSteps{}))
		},
		func() (*query.Answer, error) {
			hot := q
			hot.From += 10 * bucket
			return reader.Run(ctx, hot.Reduced(plan.Changes{}))
		},
	} {
		answer, err := ask()
		if err == nil {
			_, err = drain(answer)
		}
		errs = append(errs, err)
	}
	return errs
}

// FuzzMessages gives any bytes to a store as a request, and to a router as a page.
func FuzzMessages(f *testing.F) {
	rng := rand.New(rand.NewPCG(3, 3))
	cluster := querytest.New(querytest.Settings(time.Duration(bucket)), querytest.Timeline(rng, 1, ids), querytest.Points(rng, ids[:2], begin, end, time.Minute))
	cluster.SetTiers(querytest.Tiers{ColdBelow: begin + 10*bucket})
	cluster.Current.Clock.Horizon = end
	var adding sync.Mutex
	askEverything(f.Context(), tapped{cluster, func(request []byte) ([]byte, error) {
		page, err := cluster.CallGroup(1, rpc.KindQuery, 0, request)
		adding.Lock()
		defer adding.Unlock()
		f.Add(request)
		f.Add(page)
		f.Add(append([]byte{query.WireVersion + 1}, request[1:]...))
		return page, err
	}})
	f.Fuzz(func(t *testing.T, message []byte) {
		_, err := cluster.CallGroup(1, rpc.KindQuery, 0, message)
		errs := askEverything(t.Context(), tapped{cluster, func([]byte) ([]byte, error) { return message, nil }})
		if (len(message) == 0 || message[0] != query.WireVersion) && (err == nil || slices.Contains(errs, nil)) {
			t.Fatal("a message of an unknown version was accepted")
		}
	})
}

// FuzzEnergyMessages is FuzzMessages for reports of energy, in either form. A named meter's readings all reach the router as notes.
func FuzzEnergyMessages(f *testing.F) {
	// A page can outlive its query, so no cluster changes its format.
	var clusters []*querytest.Cluster
	for _, format := range []cluster.Format{cluster.FormatSteps - 1, cluster.FormatSteps} {
		rng := rand.New(rand.NewPCG(3, 3))
		c := querytest.New(querytest.Settings(time.Duration(bucket)), querytest.Timeline(rng, 1, ids), meterPoints(rng, ids[:2], false))
		c.SetTiers(querytest.Tiers{ColdBelow: begin + 10*bucket})
		fields := c.Current.Settings.Fields
		c.Current.Settings.FieldKinds = cluster.FieldKinds{fields[0]: {Quantity: point.Power}, fields[2]: {Quantity: point.Register, Rate: 500, Slack: 1}}
		c.Current.Format, clusters = format, append(clusters, c)
	}
	ask := func(ctx context.Context, answer func(c *querytest.Cluster, request []byte) ([]byte, error)) {
		for _, c := range clusters {
			call := func(request []byte) ([]byte, error) { return answer(c, request) }
			for field := 0; field <= 2; field += 2 {
				q := querytest.EnergyQuery{Field: field, Group: plan.Group{Step: time.Duration(bucket)}}
				q.Meters, q.From, q.To, q.Timeout = slices.Sorted(slices.Values(ids[:2])), begin, end, 20*time.Millisecond
				if a, err := query.NewReader(sched.Real{}, pagesTapped{tapped{c, call}}).Run(ctx, q.Planned()); err == nil {
					for rows, _ := a.Next(); rows != nil; rows, _ = a.Next() {
						continue
					}
					a.Close()
				}
			}
		}
	}
	var seeds [][]byte
	var adding sync.Mutex
	ask(f.Context(), func(c *querytest.Cluster, request []byte) ([]byte, error) {
		page, err := c.CallGroup(1, rpc.KindQuery, 0, request)
		adding.Lock()
		defer adding.Unlock()
		seeds = append(seeds, request, page)
		return page, err
	})
	adding.Lock()
	for _, seed := range seeds {
		f.Add(seed)
	}
	adding.Unlock()
	f.Fuzz(func(t *testing.T, message []byte) {
		for _, c := range clusters {
			_, _ = c.CallGroup(1, rpc.KindQuery, 0, message) // It may refuse it.
		}
		ask(t.Context(), func(*querytest.Cluster, []byte) ([]byte, error) { return message, nil })
	})
}

// FuzzWindowsMessages is FuzzMessages for reports of windows, and for rows with their labels. The meters lie in two groups.
func FuzzWindowsMessages(f *testing.F) {
	rng := rand.New(rand.NewPCG(3, 3))
	points := querytest.Points(rng, ids[:3], begin, end, time.Minute)
	c := querytest.New(querytest.Settings(time.Duration(bucket)), querytest.Timeline(rng, 2, ids, (begin+end)/2), points)
	c.ImportLabels([]string{"feeder"}, []querytest.LabelRow{{Meter: ids[0], From: begin + 3*bucket, Values: []string{"F1"}}})
	all := everything.Where(plan.Matches("feeder", "F.*|"))
	all.Timeout = 20 * time.Millisecond
	plans := []plan.Plan{all.Grouped(plan.Group{ByMeter: true, By: []string{"feeder"}}, nil)}
	for kind := range plan.AggregateKinds {
		w := plan.Windows{First: end - 2*bucket, Count: 1 + int(kind)%3, Step: time.Duration(bucket), Reach: time.Hour, Function: plan.Function(kind)}
		w.Then, w.Across = []plan.Operation{{Operator: plan.Times}}[:kind%2], plan.Aggregate{Kind: kind, Rank: 0.5}
		plans = append(plans, all.Grouped(plan.Group{ByMeter: kind == plan.Size, By: []string{"feeder"}}, w))
	}
	ask := func(ctx context.Context, call func([]byte) ([]byte, error)) {
		for _, p := range plans {
			if a, err := query.NewReader(sched.Real{}, pagesTapped{tapped{c, call}}).Run(ctx, p); err == nil {
				for rows, _ := a.Next(); rows != nil; rows, _ = a.Next() {
					continue
				}
				a.Close()
			}
		}
	}
	seeds := make(chan []byte, 1000)
	ask(f.Context(), func(request []byte) ([]byte, error) {
		page, err := c.CallGroup(1, rpc.KindQuery, 0, request)
		seeds <- request
		seeds <- page
		return page, err
	})
	for len(seeds) > 0 {
		f.Add(<-seeds)
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		_, _ = c.CallGroup(1, rpc.KindQuery, 0, message) // It may refuse it.
		ask(t.Context(), func([]byte) ([]byte, error) { return message, nil })
	})
}

// pagesTapped is a tapped cluster that answers for its labels itself.
type pagesTapped struct{ tapped }

func (c pagesTapped) CallGroup(id timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if kind == rpc.KindLabels {
		return c.Cluster.CallGroup(id, kind, timeout, body...)
	}
	return c.tapped.CallGroup(id, kind, timeout, body...)
}

func TestNoticesThatNeverEndDoNotOutlastTheTimeout(t *testing.T) {
	cluster := querytest.New(querytest.Settings(time.Duration(bucket)), querytest.Timeline(rand.New(rand.NewPCG(3, 3)), 1, ids), nil)
	cluster.Current.Clock.Horizon = end
	errs := askEverything(t.Context(), tapped{cluster, func([]byte) ([]byte, error) { return query.PageWithMoreNotices, nil }})
	if errs[len(errs)-1] == nil {
		t.Error("the feed was answered")
	}
}
