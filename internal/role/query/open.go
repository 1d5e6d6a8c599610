package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

const (
	// maxAttempts bounds how often a query starts over because a group's tiers are not where it thought.
	maxAttempts = 4
	// coveringTimeout is how long a query waits for a timeline that covers its range.
	coveringTimeout = 3 * time.Second
	// An aggregate forks each unfinished stream at most maxForks times, and into maxForkedStreams in all. Each
	// fork must have about forkRows of each meter, since it finds every meter anew.
	maxForks         = 7
	maxForkedStreams = 32
	forkRows         = 480
	// wantedRowBytes is a guess at what a page takes for a meter's only row.
	wantedRowBytes = 64
	// maxSpans bounds the spans of time that a request names.
	maxSpans = 256
	day      = int64(24 * time.Hour)
)

var errMoving = rpc.Errorf(rpc.Unavailable, "the range keeps moving between tiers; ask again")

// A plan says what the stores are to make of a query's points.
type plan struct {
	op       operation
	grouping Grouping // of an operation that has steps
	feed     Feed     // of opChanges
}

func (p plan) edges(view *cluster.View) edges {
	if p.op == opChanges {
		return p.feed.edges(view)
	}
	return edgesOf(view)
}

func (p plan) extent(q Query, known edges, grain int64) (Extent, error) {
	if p.op == opChanges {
		return p.feed.extent(q.From, q.To, known)
	}
	return known.extent(q.From, q.To, grain), nil
}

// edges are the times below which some group may hold only summaries, or nothing, and from which some group may still post points.
type edges struct{ cold, retained, final int64 }

// edgesOf returns the edges that cluster time implies. A group knows better if the view is old or a
// retention was lengthened.
func edgesOf(view *cluster.View) edges {
	s := &view.Settings
	if s.ColdURL == "" {
		return edges{}
	}
	retained := roundDown(view.Clock.Aged-int64(s.ColdRetention), int64(s.ColdBucket))
	return edges{cold: view.Clock.Time - int64(s.HotRetention), retained: max(0, retained)}
}

// extent returns the range for which all groups can answer exactly.
func (e edges) extent(from, to, grain int64) Extent {
	x := Extent{From: from, To: to}
	if from < to && from < e.cold {
		x.From = roundDown(from, grain)
	}
	if from < to && to < e.cold {
		x.To = roundUp(to, grain)
	}
	if x.From < e.retained {
		x.RetainedFrom = e.retained
	}
	return x
}

// open returns an answer once every group has sent a first page that fits the answer's extent.
func (r *Reader) open(ctx context.Context, q Query, p plan) (*Answer, error) {
	view := r.agent.View()
	switch {
	case q.From > q.To:
		return nil, rpc.Errorf(rpc.Invalid, "from must not be after to")
	case !view.Formed():
		return nil, rpc.Errorf(rpc.Unavailable, "the cluster has not been formed, or this router has not joined it yet")
	}
	known, deadline := p.edges(view), sched.After(r.rt, cmp.Or(q.Timeout, DefaultTimeout))
	grain := coldGrain(p.op, &view.Settings)
	large := false
	for range maxAttempts {
		extent, err := p.extent(q, known, grain)
		if err != nil {
			return nil, err
		}
		a := &Answer{
			Extent: extent, plan: p, Fields: kept(nil, view.Settings.Fields, q.Skip),
			reader: r, ctx: ctx, deadline: deadline, grain: grain,
		}
		a.Widened = a.From < q.From || a.To > q.To
		a.begin()
		a.calls.cold = a.From < known.cold
		a.steps.width, a.steps.edged = int64(view.Settings.ColdBucket), q.Parts
		streams, err := a.start(request{op: p.op, sel: q.Selector, large: large, watchZeros: p.grouping.WatchZeros}, q.Wanted)
		if err == nil && a.cost.flags&flagShifted == 0 {
			a.coldBelow = known.cold
			for _, s := range streams {
				a.coldBelow = max(a.coldBelow, s.page.coldBelow)
			}
			if err = a.combine(p.op, streams); err == nil {
				return a, nil
			}
		}
		a.Close()
		if errors.Is(err, errMustWait) {
			// It waits with nothing in hand, and starts again.
			large = true
		} else if err != nil {
			return nil, err
		}
		for _, s := range streams {
			known = edges{max(known.cold, s.page.coldBelow), max(known.retained, s.page.retainedFrom), min(known.final, s.page.finalBelow)}
		}
	}
	return nil, errMoving
}

func (g Grouping) steps(x Extent, firstPoint int64) steps {
	switch {
	case g.Period != 0:
		return calendarSteps(g.Period, g.Zone, firstPoint, x.To)
	case g.Step > 0:
		return steps{width: int64(g.Step), offset: g.Origin % int64(g.Step), lag: int64(g.Lag)}
	}
	return steps{bounds: []int64{x.From, x.To}}
}

// start asks each group that the request touches for its first page, and waits for them all.
func (a *Answer) start(req request, wanted int) ([]*stream, error) {
	g, feed := a.plan.grouping, a.plan.feed
	req.sel.From, req.sel.To = max(a.From, a.RetainedFrom), a.To
	if a.IsFeed() {
		req.posted, req.lateOnly = point.Span{From: a.From, To: a.To}, feed.LateOnly
		stamps := feed.stamps(a.Extent)
		req.sel.From, req.sel.To = stamps.From, stamps.To
	}
	if g.Period != 0 {
		// There is a bound for each day at most, which may be 100,000.
		if err := a.Reserve(boundBytes * int(req.sel.To/day-req.sel.From/day)); err != nil {
			return nil, err
		}
	}
	if req.op.stepped() {
		req.steps = g.steps(a.Extent, req.sel.From)
		// The rows that stores send lie in their steps already.
		a.steps = req.steps
		a.steps.lag = 0
	}
	view, err := a.reader.agent.Covering(req.sel, min(coveringTimeout, a.deadline.Left()))
	if err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "this router cannot confirm the layout for the end of the range: %v", err)
	}
	a.line, a.sel, a.partitions = view.Timeline, req.sel, view.Timeline.Touching(req.sel)
	a.began = view
	groups := groupsOf(a.partitions)
	if len(groups) == 0 {
		return nil, nil
	}
	if err := a.awaitGroups(groups); err != nil {
		return nil, err
	}
	req.pageBytes = min(a.pageBytes(len(groups)), smallPageBytes)
	if wanted > 0 && wanted*wantedRowBytes <= smallPageBytes {
		req.pageBytes = min(req.pageBytes, wanted*wantedRowBytes)
	} else {
		a.depth, req.large = 1, req.large || spansPartitions(req.sel, a.partitions)
	}
	if !req.large {
		err = a.beginSmall(len(groups), req.pageBytes)
	} else if !a.becomeLarge(len(groups), a.pageBytes(len(groups)), a.patience()) {
		err = errRouterFull
	}
	if err != nil {
		return nil, err
	}
	a.reader.silences.hold(a.held.small)
	defer a.reader.silences.hold(-a.held.small)
	return a.firstPages(req, groups)
}

// spansPartitions reports whether the selector has all the meters of several partitions, and so is sure to be large.
func spansPartitions(sel point.Selector, partitions []*timeline.Partition) bool {
	const several = 3
	starts := map[string]bool{}
	for i := 0; i < len(partitions) && len(starts) < several && len(sel.Meters) == 0; i++ {
		if keys := partitions[i].Keys; keys.Start >= sel.Keys.Start && block.LowerEnd(keys.End, sel.Keys.End) == keys.End {
			starts[keys.Start] = true
		}
	}
	return len(starts) == several
}

// pageBytes is the size of a large answer's pages.
func (a *Answer) pageBytes(groups int) int {
	return min(a.reader.pageBytes, max(minPageBytes, sharedPageBytes/groups))
}

func (a *Answer) firstPages(req request, groups []timeline.GroupID) ([]*stream, error) {
	streams := make([]*stream, len(groups))
	if req.op == opReadings || req.op == opChanges {
		a.calls.window.share(len(groups))
	}
	for i, group := range groups {
		s := newStream(a, group, req)
		streams[i] = s
		if len(groups) > 1 {
			s.req.sel = shareOf(group, a.partitions, req.sel, a.grain)
		}
		s.fetchAhead(1)
	}
	for _, s := range streams {
		if _, err := s.receive(); err != nil {
			return nil, err
		}
	}
	return streams, nil
}

// combine makes the answer's rows out of streams that each hold a first page.
func (a *Answer) combine(op operation, streams []*stream) error {
	unfinished := 0
	for _, s := range streams {
		if s.unfinished() || len(s.page.cuts) > 0 {
			unfinished++
		}
	}
	if unfinished > 0 && a.depth > 0 {
		if err := a.widen(op, streams, unfinished); err != nil {
			return err
		}
	}
	for _, s := range streams {
		if err := s.proceed(); err != nil {
			return err
		}
		streams, s.parts = append(streams, s.parts...), nil
	}
	fields := len(a.Fields)
	if op == opSumOverall {
		a.rows = sumOverall(inTurn(streams), &a.steps, fields, func() error { return a.Reserve(stepBytes(fields)) })
	} else {
		var zeros *firstZeros
		if op == opReadings && a.sel.Parts {
			zeros = &firstZeros{partitions: a.partitions, fields: make([][]groupZero, fields)}
		}
		a.rows = merge(streams, &a.steps, fields, zeros)
	}
	return nil
}

// widen makes the answer large, now that so many of its streams are unfinished after their first pages.
func (a *Answer) widen(op operation, streams []*stream, unfinished int) error {
	pageBytes := a.pageBytes(len(streams))
	if !a.calls.large.Load() && !a.becomeLarge(len(streams), pageBytes, 0) {
		return errMustWait
	}
	for _, s := range streams {
		s.req.pageBytes = pageBytes
	}
	a.forksOfEach = min(maxForks, maxForkedStreams/unfinished-1)
	if unfinished > 1 && op != opSumOverall {
		a.deepen(unfinished * pageBytes)
	}
	a.job = a.reader.scheduler.Begin(sched.Query, DefaultTimeout)
	return nil
}

func groupsOf(partitions []*timeline.Partition) []timeline.GroupID {
	groups := make([]timeline.GroupID, len(partitions))
	for i, p := range partitions {
		groups[i] = p.Group
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// shareOf narrows the selector to the meters and the spans of time that the group's partitions have, so that a
// meter which has moved costs each group only the segments of its own years.
func shareOf(group timeline.GroupID, partitions []*timeline.Partition, sel point.Selector, grain int64) point.Selector {
	share, owned := sel, make([]bool, len(sel.Meters))
	share.Meters = nil
	for _, p := range partitions {
		if p.Group == group {
			share.During = append(share.During, point.Span{From: p.From, To: p.Until})
			i, _ := slices.BinarySearch(sel.Meters, p.Keys.Start)
			for ; i < len(owned) && (p.Keys.End == "" || sel.Meters[i] < p.Keys.End); i++ {
				owned[i] = true
			}
		}
	}
	for i, meter := range sel.Meters {
		if owned[i] {
			share.Meters = append(share.Meters, meter)
		}
	}
	share.During = joined(share.During, grain)
	share.From, share.To = max(sel.From, share.During[0].From), min(sel.To, share.During[len(share.During)-1].To)
	if len(share.During) == 1 || len(share.During) > maxSpans {
		share.During = nil
	}
	return share
}

// joined widens the spans to multiples of grain, and makes one of those that meet.
func joined(spans []point.Span, grain int64) []point.Span {
	slices.SortFunc(spans, func(a, b point.Span) int { return cmp.Compare(a.From, b.From) })
	all := spans[:0]
	for _, s := range spans {
		s = point.Span{From: roundDown(s.From, grain), To: roundUp(s.To, grain)}
		if last := len(all) - 1; last >= 0 && s.From <= all[last].To {
			all[last].To = max(all[last].To, s.To)
		} else {
			all = append(all, s)
		}
	}
	return all
}
