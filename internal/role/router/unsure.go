package router

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

const (
	// storeAllowance is the part of a request's time that is kept for the groups, however long it waits for a view.
	storeAllowance = time.Second
	// A request waits freshPatience for control. Once one has waited in vain the others wait only silentPatience,
	// until control is heard again.
	freshPatience, silentPatience = time.Second, 10 * time.Millisecond
)

var (
	unsureView = &failure{point.SchemeUnsure, "this router is not yet sure of the scheme at that timestamp"}
	adrift     = &failure{point.SchemeUnsure, unsureView.text + ": the cluster's clocks seem to be slow"}
	tooUnsure  = &failure{point.Overloaded, "this router holds as many points as it may while it waits to learn their scheme"}
)

// heldPoints is points with their line numbers.
type heldPoints struct {
	records []byte
	lines   []uint32
	times   []int64
}

func (h *heldPoints) add(line uint32, record batch.Record) {
	h.records, h.lines, h.times = append(h.records, record...), append(h.lines, line), append(h.times, record.Time())
}

// resolveUnsure sends or refuses the points that parse could not place. It waits for newer views while they
// can be expected to cover one of the points in time.
func (q *request) resolveUnsure() {
	r, held := q.router, &q.unsure
	size := int64(len(held.records) + 4*len(held.lines) + 8*len(held.times))
	if !r.unsure.fits(live) {
		q.refuse(tooUnsure, held.lines)
		return
	}
	r.unsure.used.Add(size)
	defer r.unsure.used.Add(-size)
	q.askForHorizon()
	fresh := q.renewView()
	for view := q.retry(fresh); len(held.times) > 0 && slices.Min(held.times) < q.reach(view); view = q.retry(fresh) {
		r.agent.Await(q.viewTime(), func(newer *cluster.View) bool { return newer != view })
	}
	q.refuse(whyUnsure(r.agent.View()), held.lines)
}

// askForHorizon names the latest held point that the clocks bear out.
func (q *request) askForHorizon() {
	latest, limit := int64(0), q.router.agent.NextHorizon()
	for _, stamp := range q.unsure.times {
		if stamp < limit {
			latest = max(latest, stamp)
		}
	}
	q.router.agent.Bear(latest)
}

// whyUnsure gives cluster time if a jump of the clocks that the horizon has yet to follow is the likely cause.
func whyUnsure(view *cluster.View) *failure {
	if view.Clock.Adrift {
		return adrift
	}
	if view.Clock.State() != cluster.ClocksJumped {
		return unsureView
	}
	return &failure{point.SchemeUnsure, fmt.Sprintf("%s: cluster time is %s, and the clocks have only just jumped %v ahead of it",
		unsureView.text, time.Unix(0, view.Clock.Time).UTC().Format(time.RFC3339), view.Clock.Jump.Round(time.Second))}
}

// viewTime is how much longer the request may wait for a view.
func (q *request) viewTime() time.Duration {
	return q.left(q.router.rt.Elapsed()) - storeAllowance
}

// reach returns where the horizon is expected to be when the request must stop waiting for a view.
func (q *request) reach(view *cluster.View) int64 {
	left := q.viewTime()
	if left <= 0 {
		return math.MinInt64
	}
	if c := view.Clock; c.State() == cluster.ClocksJumped && c.JumpFor < cluster.HorizonPatience && c.JumpFor+left > cluster.HorizonPatience {
		left += c.Jump - c.Followed // The horizon is about to follow the clocks.
	}
	return view.Horizon() + int64(left+view.Withheld())
}

// renewView asks control for its view if some held point is so far ahead that either this router's view is
// stale, the horizon is withheld, or the point is from the future. It returns nil if there is no need, or no answer.
func (q *request) renewView() *cluster.View {
	r := q.router
	view, patience := r.agent.View(), freshPatience
	if latest := slices.Max(q.unsure.times); latest <= view.Newest() && latest < view.Horizon()+int64(q.viewTime()) && view.Withheld() == 0 {
		return nil
	}
	if r.silentAt.Load() == view.Clock.Horizon {
		patience = silentPatience
	}
	fresh, err := r.agent.Fresh(min(patience, q.viewTime()))
	if err != nil {
		r.silentAt.Store(view.Clock.Horizon)
		return nil
	}
	return fresh
}

// retry makes another pass over the held points, and returns the view that it used. fresh is a view that control has
// just confirmed, or nil. Without it, no point is refused as from the future.
func (q *request) retry(fresh *cluster.View) *cluster.View {
	held, p := q.unsure, q.newPass()
	view := p.view
	// Without control's word, a point may be as far ahead as the horizon or this node's own count of the time allows.
	settings := &view.Settings
	allowed := max(view.Horizon()-p.doubt, q.router.agent.NextHorizon()+int64(settings.Pulse()+settings.FutureLimit()-settings.Reach()))
	q.unsure, p.doubt = heldPoints{}, 0
	for i, time := range held.times {
		record := batch.First(held.records)
		held.records = held.records[len(record):]
		switch {
		case fresh != nil && time > fresh.Newest():
			q.refuseAhead(held.lines[i], time, fresh)
		case fresh == nil && time > allowed+int64(max(0, q.viewTime())):
			q.refuse(whyUnsure(view), held.lines[i:i+1])
		case fresh == nil && time > allowed:
			q.unsure.add(held.lines[i], record)
		default:
			p.addHeld(held.lines[i], record)
		}
	}
	p.finish(q.router.rt.Elapsed())
	return view
}
