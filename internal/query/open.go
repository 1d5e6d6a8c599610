package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/cluster"
	"github.com/veltra-grid/wattshed/internal/column"
	"github.com/veltra-grid/wattshed/internal/point"
	"github.com/veltra-grid/wattshed/internal/rpc"
	"github.com/veltra-grid/wattshed/internal/sched"
	"github.com/veltra-grid/wattshed/internal/timeline"
)

const (
	// maxAttempts bounds how often a query starts over because a group's tiers are not where it thought.
	maxAttempts = 4
	// coveringTimeout is how long a query waits for a timeline that covers its range.
	coveringTimeout = 3 * time.Second
	// The groups of one query share sharedPageBytes, but each may send minPageBytes.
	sharedPageBytes = 8 << 20
	minPageBytes    = 16 << 10
	// wantedRowBytes is a guess at what a page takes for a meter's only row.
	wantedRowBytes = 64
)

var errMoving = rpc.Errorf(rpc.Unavailable, "the range keeps moving between tiers; ask again")

// edges are the times below which some group may hold only summaries, or nothing.
type edges struct{ cold, retained int64 }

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
func (r *Reader) open(ctx context.Context, q Query, op operation, g Grouping) (*Answer, error) {
	view := r.agent.View()
	switch {
	case q.From > q.To:
		return nil, rpc.Errorf(rpc.Invalid, "from must not be after to")
	case !view.Formed():
		return nil, rpc.Errorf(rpc.Unavailable, "the cluster has not been formed, or this router has not joined it yet")
	}
	known, deadline := edgesOf(view), sched.After(r.rt, cmp.Or(q.Timeout, DefaultTimeout))
	for range maxAttempts {
		a := &Answer{
			Extent: known.extent(q.From, q.To, coldGrain(op, &view.Settings)), Fields: view.Settings.Fields,
			reader: r, ctx: ctx, deadline: deadline, codec: rowCodecs.Get().(*rowCodec),
		}
		a.release = a.freeMemory
		req := request{op: op, sel: q.Selector}
		req.sel.From, req.sel.To = max(a.From, a.RetainedFrom), a.To
		if a.steps.width = int64(view.Settings.ColdBucket); op.sums() {
			a.steps = g.steps(a.Extent, req.sel.From)
			req.steps = a.steps
		}
		streams, err := a.start(req, q.Wanted)
		if err == nil && a.cost.flags&flagShifted == 0 {
			a.combine(op, streams)
			return a, nil
		}
		if a.Close(); err != nil {
			return nil, err
		}
		for _, s := range streams {
			known = edges{max(known.cold, s.page.coldBelow), max(known.retained, s.page.retainedFrom)}
		}
	}
	return nil, errMoving
}

func (g Grouping) steps(x Extent, firstPoint int64) steps {
	switch {
	case g.Period != 0:
		return calendarSteps(g.Period, g.Zone, firstPoint, x.To)
	case g.Step > 0:
		return steps{width: int64(g.Step)}
	}
	return steps{bounds: []int64{x.From, x.To}}
}

// start asks each group that the request touches for its first page, and waits for them all.
func (a *Answer) start(req request, wanted int) ([]*stream, error) {
	view, err := a.reader.agent.Covering(req.sel, min(coveringTimeout, a.deadline.Left()))
	if err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "this router cannot confirm the layout for the end of the range: %v", err)
	}
	a.timeline, a.partitions = view.Timeline, view.Timeline.Touching(req.sel)
	groups := groupsOf(a.partitions)
	if len(groups) == 0 {
		return nil, nil
	}
	req.pageBytes = min(a.reader.pageBytes, max(minPageBytes, sharedPageBytes/len(groups)))
	if wanted > 0 {
		req.pageBytes = min(req.pageBytes, wanted*wantedRowBytes)
	}
	decodedBytes := column.MaxRows * 8 * (2 + 4*len(a.Fields))
	if err := a.Reserve(min(queryMemory/2, len(groups)*(2*req.pageBytes+decodedBytes))); err != nil {
		return nil, err
	}
	streams := make([]*stream, len(groups))
	for i, group := range groups {
		s := &stream{answer: a, group: group, req: req}
		if s.source, streams[i] = s.nextRows, s; len(req.sel.Meters) > 1 && len(groups) > 1 {
			s.req.sel.Meters = metersOf(group, a.partitions, req.sel)
		}
		// The caller's own task makes the last call, so a read of one group hands nothing over.
		if call := s.prepare(); i < len(groups)-1 {
			a.reader.rt.Go(call)
		} else {
			call()
		}
	}
	for _, s := range streams {
		if err := s.receive(); err != nil {
			return nil, err
		}
	}
	return streams, nil
}

func (a *Answer) combine(op operation, streams []*stream) {
	fields := len(a.Fields)
	if op == opSumOverall {
		a.rows = sumOverall(inTurn(streams), &a.steps, fields, func() error { return a.Reserve(stepBytes(fields)) })
	} else {
		a.rows = merge(streams, &a.steps, fields)
	}
}

func groupsOf(partitions []*timeline.Partition) []timeline.GroupID {
	groups := make([]timeline.GroupID, len(partitions))
	for i, p := range partitions {
		groups[i] = p.Group
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// metersOf returns the selector's meters that lie in one of the group's partitions.
func metersOf(group timeline.GroupID, partitions []*timeline.Partition, sel point.Selector) (meters []string) {
	owned := make([]bool, len(sel.Meters))
	for _, p := range partitions {
		if p.Group == group {
			i, _ := slices.BinarySearch(sel.Meters, p.Keys.Start)
			for ; i < len(owned) && (p.Keys.End == "" || sel.Meters[i] < p.Keys.End); i++ {
				owned[i] = true
			}
		}
	}
	for i, meter := range sel.Meters {
		if owned[i] {
			meters = append(meters, meter)
		}
	}
	return meters
}
