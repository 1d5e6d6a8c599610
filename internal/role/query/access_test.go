package query_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/test/breadth"
)

func (n *network) owns(p querytest.Point) bool {
	_, own := n.keyOf(plan.Plan{}, nil, p.Meter, p.Time)
	return own
}

// passesWithin reports whether a meter passes a query's tests at some own time of an extent.
func (n *network) passesWithin(q plan.Plan, meter string, x query.Extent) bool {
	passes := func(at int64) bool {
		_, chosen := n.keyOf(q, nil, meter, at)
		return chosen && x.From <= at && at < x.To
	}
	return passes(x.From) || slices.ContainsFunc(n.labels, func(l querytest.LabelRow) bool { return l.Meter == meter && passes(l.From) })
}

// The clock lies anywhere among the points, so some of those are in the future, and in time that the reader has yet to win or lose.
func TestALimitedReaderGetsExactlyItsOwn(t *testing.T) {
	for seed := range uint64(breadth.Of(60, 400)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(seed)
			hotFrom := n.drawPresent()
			for _, check := range []func(*testing.T, plan.Plan, []string){n.checkEnergy, n.checkSums, n.checkSilence, n.checkLatest, n.checkSeries, n.checkOwnBreaks} {
				for range 4 {
					n.access = plan.Access{Prefix: []string{"", "", "a/"}[n.rng.IntN(3)], Labels: [][]plan.Test{
						nil, {plan.Is("feeder", "F1")}, {plan.Is("feeder", "F2", "F1")}, {plan.Is("region", "north", "south"), plan.Is("feeder", "F1", "F3")},
					}[n.rng.IntN(4)]}
					n.driftTiers(n.rng.Uint64(), hotFrom)
					q, by := n.choose()
					check(t, q, by)
				}
			}
		})
	}
}

// checkLatest wants the last own row of each meter that is chosen at the end of the range.
func (n *network) checkLatest(t *testing.T, q plan.Plan, _ []string) {
	rows, x := whole(t)(n.reader.Run(query.WithAccess(t.Context(), n.access), q.Reduced(plan.Last{})))
	var want []querytest.Point
	points := slices.DeleteFunc(chosen(n.points, q.Scan, x), func(p querytest.Point) bool {
		_, atEnd := n.keyOf(q, nil, p.Meter, min(q.To-1, n.now))
		return !atEnd || !n.owns(p)
	})
	for i, p := range points {
		isLast := i+1 == len(points) || points[i+1].Meter != p.Meter
		if isLast || slices.ContainsFunc(rows, func(r row) bool { return r.meter == p.Meter && r.time <= p.Time }) {
			want = append(want, p)
		}
	}
	if err := accountFor(rows, want); err != nil && !n.longValues {
		t.Fatalf("%+v: %v", q.Confined(n.access), err)
	}
}

// checkSeries wants all the own rows of each meter that passes the tests at some own time.
func (n *network) checkSeries(t *testing.T, q plan.Plan, _ []string) {
	q.Throughout = true
	rows, x := whole(t)(n.reader.Run(query.WithAccess(t.Context(), n.access), q))
	want := slices.DeleteFunc(chosen(n.points, q.Scan, x), func(p querytest.Point) bool { return !n.owns(p) || !n.passesWithin(q, p.Meter, x) })
	if err := accountFor(rows, want); err != nil && !n.longValues {
		t.Fatalf("%+v: %v", q.Confined(n.access), err)
	}
}

// checkOwnBreaks wants those of the breaks that the same filter gives by hand whose steps are wholly own.
func (n *network) checkOwnBreaks(t *testing.T, q plan.Plan, _ []string) {
	list := func(q plan.Plan, access plan.Access) (breaks []string) {
		a := must(n.reader.Run(query.WithAccess(t.Context(), access), q.Reduced(plan.Breaks{Field: 2})))
		defer a.Close()
		for rows := must(a.Next()); rows != nil; rows = must(a.Next()) {
			for i, at := range rows.Times {
				meter := string(rows.Meter)
				leaves := slices.ContainsFunc(n.labels, func(l querytest.LabelRow) bool {
					return l.Meter == meter && at < l.From && l.From <= a.EndOf(rows, i) && !n.owns(querytest.Point{Meter: meter, Time: l.From})
				})
				if access.IsLimited() || n.owns(querytest.Point{Meter: meter, Time: at}) && !leaves {
					breaks = append(breaks, fmt.Sprint(meter, " ", at))
				}
			}
		}
		return breaks
	}
	n.BeforePage = nil // The readings that a cold break names depend on the tiers.
	if got, want := list(q, n.access), list(q.Where(n.access.Labels...), plan.Access{}); !slices.Equal(got, want) {
		t.Fatalf("%+v gave\n%q, want\n%q", q.Confined(n.access), got, want)
	}
}

func TestDoubtsAndLossesNameNothingOfOthers(t *testing.T) {
	n := newNetwork(1)
	const secret = begin + 12345
	n.Doubts = func(timeline.GroupID) []cluster.Doubt {
		return []cluster.Doubt{{Kind: cluster.Disputed, Keys: point.KeyRange{Start: "0secret", End: "a/secret"}, From: secret, To: end}}
	}
	for _, p := range n.Current.Timeline.Touching(everything.Scan) {
		if !slices.ContainsFunc(n.Current.Groups, func(g cluster.Group) bool { return g.ID == p.Group }) {
			n.Current.Groups = append(n.Current.Groups, cluster.Group{ID: p.Group, Losses: []cluster.KnownLoss{{From: secret, Until: end}}})
		}
	}
	for _, access := range []plan.Access{{Prefix: "a/7"}, {Labels: []plan.Test{plan.Is("feeder", "F1")}}} {
		for _, meters := range [][]string{nil, {"a/7", "b"}} {
			q := everything
			q.Meters = meters
			a := must(n.reader.Run(query.WithAccess(t.Context(), access), q))
			_, err := drain(a)
			lost, _ := errors.AsType[*query.LostError](err)
			if lost == nil || len(a.Doubts()) == 0 {
				t.Fatalf("%+v has the doubts %v, and ends with %v", access, a.Doubts(), err)
			}
			for _, span := range append(lost.Spans, cluster.LostSpan{Keys: a.Doubts()[0].Keys, From: a.Doubts()[0].From}) {
				isAsked := span.Keys == point.KeyRange{} || span.Keys == point.KeyRange{Start: "a/7", End: "b\x00"}
				isOwn := strings.HasPrefix(span.Keys.Start, "a/7") && span.Keys.End <= "a/8"
				if access.ByLabels() && (!isAsked || span.From == secret) || !access.ByLabels() && !isOwn || strings.Contains(fmt.Sprint(a.Warnings()), "secret") {
					t.Errorf("%+v is shown %+v and %q", access, span, a.Warnings())
				}
			}
		}
	}
}

// unlabelled is a cluster whose labels cannot be read.
type unlabelled struct{ *querytest.Cluster }

func (u unlabelled) CallGroup(id timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if kind == rpc.KindLabels {
		return nil, rpc.Errorf(rpc.Unavailable, "the group is away")
	}
	return u.Cluster.CallGroup(id, kind, timeout, body...)
}

func TestWithoutTheLabelsALimitedReaderIsRefused(t *testing.T) {
	reader := query.NewReader(querytest.Unhurried{}, unlabelled{newNetwork(1).Cluster})
	ctx := query.WithAccess(t.Context(), plan.Access{Labels: []plan.Test{plan.Is("feeder", "F1")}})
	for _, reduce := range []plan.Reduce{nil, plan.Summary{}, plan.Last{}, plan.IDs{}, plan.Energy{}, plan.Breaks{Field: 2}} {
		if _, err := reader.Run(ctx, everything.Reduced(reduce)); rpc.CodeOf(err) != rpc.Unavailable {
			t.Errorf("%T gave %v", reduce, err)
		}
	}
}
