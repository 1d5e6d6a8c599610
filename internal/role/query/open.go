package query

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// maxAttempts bounds how often a query starts over because a group's tiers are not where it thought.
	maxAttempts = 4
	// coveringTimeout is how long a query waits for a timeline that covers its range.
	coveringTimeout = 3 * time.Second
	// wantedRowBytes is a guess at what a page takes for a meter's only row.
	wantedRowBytes = 64
	day            = int64(24 * time.Hour)
)

var (
	// errOutgrown has a query begin again as a large one, which waits its turn with nothing in hand.
	errOutgrown = errors.New("the query is not small")
	errMoving   = rpc.Errorf(rpc.Unavailable, "the range keeps moving between tiers; ask again")
	errOldView  = rpc.Errorf(rpc.Unavailable, "this router has not heard of the cluster's new fields or its backdated scheme yet; ask again")
)

func edgesFor(q *plan.Plan, view *cluster.View) edges {
	if changes, ok := q.Reduce.(plan.Changes); ok {
		return feed(changes).edges(view)
	}
	return edgesOf(view)
}

func extentFor(q *plan.Plan, known edges, grain int64) (Extent, error) {
	if changes, ok := q.Reduce.(plan.Changes); ok {
		return feed(changes).extent(q.From, q.To, known)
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
	return edges{cold: view.Clock.Time - int64(s.HotRetention), retained: view.RetainedFrom()}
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

// open returns an answer once every group has sent a first page that fits the answer's extent. The program decides what
// the stores make of the points that the plan scans and filters.
func (r *Reader) open(ctx context.Context, q plan.Plan, p program) (*Answer, error) {
	view := r.agent.View()
	switch {
	case q.From > q.To:
		return nil, rpc.Errorf(rpc.Invalid, "from must not be after to")
	case !view.Formed():
		return nil, rpc.Errorf(rpc.Unavailable, "the cluster has not been formed, or this router has not joined it yet")
	}
	deadline := sched.After(r.rt, cmp.Or(q.Timeout, DefaultTimeout))
	view, err := r.sureOfRetention(view, q.From)
	if err != nil {
		return nil, err
	}
	known, grain := edgesFor(&q, view), coldGrain(p.op, &view.Settings)
	if p.survey, err = r.newSurvey(ctx, &q, p, deadline); err != nil {
		return nil, err
	}
	summary, _ := q.Reduce.(plan.Summary)
	leastSize := small
	for range maxAttempts {
		extent, err := extentFor(&q, known, grain)
		if err != nil {
			return nil, err
		}
		a := &Answer{
			Extent: extent, plan: q, program: p, Fields: kept(nil, view.Settings.Fields, q.Skip),
			reader: r, ctx: ctx, deadline: deadline, grain: grain, edges: known, leastSize: leastSize,
		}
		a.describeFigures()
		a.Begins = max(a.From, a.RetainedFrom)
		a.Widened = a.From < q.From || a.To > q.To
		a.begin()
		a.mayBeCold, a.calls.dispensable = a.From < known.cold, p.survey.servesEnergy()
		a.steps.width, a.steps.edged = int64(view.Settings.ColdBucket), q.Parts
		q.Fields = len(view.Settings.Fields)
		streams, err := a.start(request{op: p.op, sel: q.Scan, watchZeros: summary.WatchZeros, ownStart: p.op != opChanges, wantsDoubts: true}, q)
		if err == nil && a.cost.flags&flagShifted == 0 {
			a.coldBelow = max(a.coldBelow, known.cold)
			for _, s := range streams {
				a.coldBelow = max(a.coldBelow, s.page.coldBelow)
				if s.page.flags&flagOwnStart != 0 && s.page.retainedFrom > a.Begins {
					a.RetainedFrom = max(a.RetainedFrom, s.page.retainedFrom)
				}
			}
			if err = a.gatherNotices(streams); err == nil {
				err = a.combine(p.op, streams)
			}
			if err == nil {
				return a, nil
			}
		}
		a.Close()
		if errors.Is(err, errOutgrown) {
			leastSize = middling
		} else if err != nil {
			return nil, err
		}
		for _, s := range streams {
			known.cold, known.final = max(known.cold, s.page.coldBelow), min(known.final, s.page.finalBelow)
			if s.page.flags&flagOwnStart == 0 {
				known.retained = max(known.retained, s.page.retainedFrom)
			}
			if view = r.viewFor(&s.page.page, deadline); view == nil {
				return nil, errOldView
			}
		}
	}
	return nil, errMoving
}

// sureOfRetention returns a view by which a range from some time may be cut short. No group is asked about the time that is cut off,
// so none could say that the retention has been lengthened.
func (r *Reader) sureOfRetention(view *cluster.View, from int64) (*cluster.View, error) {
	if max(from, 0) >= view.RetainedFrom() {
		return view, nil
	}
	view, err := r.agent.WithRecentSettings()
	if err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "this router cannot confirm that the start of the range has expired: %v", err)
	}
	return view, nil
}

// viewFor waits for a view that has all that a page calls for, and returns nil if none comes.
func (r *Reader) viewFor(g *page, query sched.Deadline) *cluster.View {
	for patience := sched.After(r.rt, min(coveringTimeout, query.Left())); ; sched.Sleep(r.rt, pollInterval) {
		if view := r.agent.View(); len(view.Settings.Fields) >= int(g.fields) && (g.flags&flagBackdated == 0 || view.Timeline.Backdating().Version != 0) {
			return view
		} else if patience.Left() <= 0 {
			return nil
		}
	}
}

func stepsOf(g plan.Group, x Extent, firstPoint int64) steps {
	switch {
	case g.Period != 0:
		return calendarSteps(g.Period, g.Zone, firstPoint, x.To)
	case g.Step > 0:
		return steps{width: int64(g.Step), offset: g.Origin % int64(g.Step), lag: int64(g.Lag)}
	}
	return steps{bounds: []int64{x.From, x.To}}
}

// start asks each group that the request touches for its first page, and waits for them all.
func (a *Answer) start(req request, q plan.Plan) ([]*stream, error) {
	g := a.program.group
	req.sel.From, req.sel.To = a.Begins, a.To
	if changes, ok := a.plan.Reduce.(plan.Changes); ok {
		req.posted, req.lateOnly = point.Span{From: a.From, To: a.To}, changes.LateOnly
		stamps := feed(changes).stamps(a.Extent)
		req.sel.From, req.sel.To = stamps.From, stamps.To
	}
	if g.Period != 0 {
		// There is a bound for each day at most, which may be 100,000.
		if err := a.Reserve(boundBytes * int(req.sel.To/day-req.sel.From/day)); err != nil {
			return nil, err
		}
	}
	if req.op.stepped() {
		req.steps = stepsOf(g, a.Extent, req.sel.From)
		// The rows that stores send lie in their steps already.
		a.steps = req.steps
		a.steps.lag = 0
	}
	if a.fitSurvey(&req); q.NoMeters {
		a.began = a.reader.View()
		return nil, nil
	}
	view, err := a.covering(req.sel)
	if err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "this router cannot confirm the layout for the end of the range: %v", err)
	}
	req.sel.Backdated = view.Timeline.Backdating().Version != 0
	a.line, a.sel, a.partitions = view.Timeline, req.sel, view.Timeline.Touching(req.sel)
	a.began = view
	groups := groupsOf(a.partitions)
	for _, group := range groups {
		a.doubt(group, view.Doubts(group))
	}
	if a.IsFeed() {
		groups = a.withoutLulled(groups, req.posted)
	}
	if len(groups) == 0 {
		return nil, nil
	}
	defer func() { a.opening.giveBack() }()
	if err := a.admit(&req, groups, q); err != nil {
		return nil, err
	}
	return a.firstPages(req, groups)
}

// covering returns a view that has all the partitions of the answer's selector.
func (a *Answer) covering(sel point.Selector) (*cluster.View, error) {
	if s := a.program.survey; s != nil && s.confirmed {
		return a.reader.View(), nil
	}
	return a.reader.agent.Covering(sel, min(coveringTimeout, a.deadline.Left()))
}

// withoutLulled returns the groups that may have posted something in a span. The others send no page to say what they have made cold,
// yet may share a bucket with one that posts, so the answer takes that from their lulls.
func (a *Answer) withoutLulled(groups []timeline.GroupID, posted point.Span) (asked []timeline.GroupID) {
	partitions := byGroup(a.partitions)
	for _, group := range groups {
		if a.began.PostsNothing(partitions[group], a.sel, posted) {
			a.coldBelow = max(a.coldBelow, a.began.LullOf(group).Below)
		} else {
			asked = append(asked, group)
		}
	}
	return asked
}

// admit takes the memory with which the answer begins, and sets the limits of its first pages.
func (a *Answer) admit(req *request, groups []timeline.GroupID, q plan.Plan) error {
	size, scanned := small, req.sel
	if a.IsFeed() {
		scanned.From = req.posted.From
	}
	if a.few = q.Wanted > 0 && q.Wanted*wantedRowBytes <= smallPageBytes; !a.few && !req.survey.narrows() {
		size = guessSize(req.op, scanned, a.partitions, a.began)
	}
	size = max(size, a.leastSize)
	req.work, a.held.expected = smallWork, q.Memory
	if size >= middling {
		req.pageBytes = min(a.reader.pageBytes, max(leastPageBytes, firstWindow/len(groups)))
		share := a.shareFor(size)
		if err := a.awaitOpening(share, a.largeBytes(len(groups))+spareBytes+q.Memory, groups); err != nil {
			return err
		}
		return a.becomeLarge(len(groups), size, true)
	}
	req.pageBytes = min(a.reader.pageBytes, smallPageBytes, max(minPageBytes, maxPageBytes/len(groups)))
	if a.few {
		req.pageBytes = min(req.pageBytes, q.Wanted*wantedRowBytes)
	}
	if len(req.sel.Meters) > 0 || req.survey.narrows() {
		req.work = listWork
	}
	return a.beginSmall(groups, req.pageBytes, size)
}

func (a *Answer) firstPages(req request, groups []timeline.GroupID) ([]*stream, error) {
	streams, first := make([]*stream, len(groups)), make([]*pages, len(groups))
	for i, group := range groups {
		streams[i] = &stream{pages: pages{answer: a, group: group, partitions: a.partitions, req: req, cold: a.mayBeCold, allowance: req.pageBytes}}
		first[i] = &streams[i].pages
	}
	if len(groups) > 1 || a.IsFeed() {
		partitions := byGroup(a.partitions)
		for _, s := range streams {
			s.partitions = partitions[s.group]
			s.req.sel, s.owned = shareOf(s.partitions, req.sel, a.grain), keysOf(s.partitions)
		}
	}
	exact := a.unfolded(len(groups))
	for _, s := range streams {
		s.req.survey = req.survey.forGroup(s.partitions, a.partitions, exact)
	}
	a.fetcher.resize(len(groups), 0)
	a.fetcher.begin(first...)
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
	if unfinished > 0 && !a.few {
		if err := a.widen(len(streams), unfinished); err != nil {
			return err
		}
	}
	for _, s := range streams {
		if err := s.proceed(); err != nil {
			return err
		}
		streams, s.parts = append(streams, s.parts...), nil
	}
	if a.gatherer != nil {
		a.rows = a.gatherer.gather(streams)
		return nil
	}
	fields := len(a.Fields)
	if op == opSumOverall {
		a.rows = sumOverall(inTurn(streams), &a.steps, fields, func() error { return a.Reserve(stepBytes(fields)) })
	} else {
		if op == opReadings && a.sel.Parts {
			a.zeros = &firstZeros{partitions: a.partitions, width: a.grain, fields: make([][]groupZero, fields)}
		}
		m := newMerger(streams, &a.steps, fields, a.zeros)
		if a.rows, a.plain = m.next, m; op == opNewest {
			a.rows = m.newest
		}
	}
	return nil
}

// widen makes the answer large, because some of its streams are unfinished after their first pages. If it would have to wait for
// that, with what small queries need in hand, it fails with errOutgrown.
func (a *Answer) widen(streams, unfinished int) error {
	if !a.large {
		err := a.becomeLarge(streams, middling, false)
		if err != nil && !a.large {
			return errOutgrown
		} else if err != nil {
			return err
		}
	}
	a.unfinished = unfinished
	a.job = a.reader.scheduler.BeginScan(0)
	return nil
}
