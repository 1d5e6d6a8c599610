package query

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/labelling"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

const (
	historyTimeout      = 10 * time.Second
	historyGroupsAtOnce = 64
	// A group is asked for at least leastHistoryPage changes, however many groups share an answer's limit.
	leastHistoryPage = 64

	unrecordedWarning = "corrections from before cluster format 5 kept no old values, and may have changed readings of this range; see `wattshed edits`"
	uncertainWarning  = "some corrections came while their readings were lost or unverified; in the rows with old_uncertain, the true old values may be missing or others"
)

// History is one page of what replaces have changed, in order of meter, time and edit.
type History struct {
	Changes []*trail.Change
	// More is set if changes follow the position of the last.
	More bool
	// Fields names the cluster's.
	Fields []string
	// RetainedFrom is set if the range reaches into time that has expired.
	RetainedFrom int64
	Warnings     []string
	// Lost is set if the range touches a known loss.
	Lost *LostError

	weight int // of the Changes
}

// History returns the changes to the points that a plan scans, after some position. It ends at the first new position after the plan's Limit.
func (r *Reader) History(ctx context.Context, p plan.Plan, after trail.Position) (*History, error) {
	a, err := r.beginHistory(ctx, p)
	if err != nil {
		return nil, err
	}
	h := &History{RetainedFrom: edgesOf(a.began).retained}
	call := HistoryCall{
		Meters: a.sel.Meters, Start: []byte(a.sel.Keys.Start), End: []byte(a.sel.Keys.End),
		From: max(a.From, h.RetainedFrom), To: a.To, Backdated: a.sel.Backdated, After: after,
	}
	for more := !a.plan.NoMeters && call.From < call.To; more && !h.More; {
		var found []*trail.Change
		if err = a.interrupted(); err == nil {
			found, more, err = a.nextChanges(&call, h)
		}
		if err == nil {
			found, err = a.ownChanges(found)
		}
		if err != nil {
			return nil, err
		}
		h.take(found, p.Limit)
	}
	return h, a.endHistory(h)
}

// beginHistory returns an answer with no rows, which keeps the doubts and losses of the range.
func (r *Reader) beginHistory(ctx context.Context, p plan.Plan) (*Answer, error) {
	switch view := r.View(); {
	case p.From > p.To:
		return nil, rpc.Errorf(rpc.Invalid, "from must not be after to")
	case !view.Formed():
		return nil, rpc.Errorf(rpc.Unavailable, "the cluster has not been formed, or this router has not joined it yet")
	case view.Format < cluster.FormatHistory:
		return nil, rpc.Errorf(rpc.Unavailable, "history needs cluster format %d; ask again once every node is upgraded", cluster.FormatHistory)
	}
	p, err := confine(ctx, p)
	if err == nil && p.Access.ByLabels() { // A token is refused if its label is unknown, whether or not there are changes.
		_, err = labelling.ListOwn(r.agent, p.Access, p.Scan, 1)
	}
	if err != nil {
		return nil, err
	}
	a := &Answer{Extent: Extent{From: p.From, To: p.To}, plan: p, sel: p.Scan, reader: r, ctx: ctx, began: r.View()}
	if a.deadline = sched.After(r.rt, cmp.Or(p.Timeout, DefaultTimeout)); p.NoMeters {
		return a, nil
	}
	// A cutover may have given the earlier or the later part of a cold bucket to another group.
	buckets, width := a.sel, int64(a.began.Settings.ColdBucket)
	whole := edgesOf(a.began).extent(p.From, p.To, width)
	buckets.From, buckets.To = whole.From, whole.To
	if a.began, err = r.agent.Covering(buckets, coveringTimeout); err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "this router cannot confirm the layout for the end of the range: %v", err)
	}
	a.sel.Backdated, a.partitions = a.began.Timeline.Backdating().Version != 0, a.began.Timeline.Touching(buckets)
	for _, group := range groupsOf(a.partitions) {
		a.doubt(group, a.began.Doubts(group))
	}
	return a, nil
}

// nextChanges asks each group for a page, and returns the changes as far as all the pages reach. It moves the call on to there.
func (a *Answer) nextChanges(call *HistoryCall, h *History) (found []*trail.Change, more bool, _ error) {
	sel := call.Selector()
	ahead := slices.DeleteFunc(slices.Clone(a.partitions), func(p *timeline.Partition) bool { return p.Keys.End != "" && p.Keys.End <= sel.Keys.Start })
	groups := groupsOf(ahead)
	call.Limit = max(leastHistoryPage, (a.plan.Limit+1)/max(1, len(groups)/4))
	body, _ := json.Marshal(call) // It holds only numbers and texts.
	pages := make([]HistoryPage, len(groups))
	err := sched.Parallel(a.reader.rt, len(groups), historyGroupsAtOnce, func(i int) error {
		reply, err := a.reader.agent.CallGroup(groups[i], rpc.KindOldValues, min(historyTimeout, a.deadline.Left()), body)
		if err != nil {
			return rpc.Errorf(rpc.Unavailable, "replica group %d cannot give its history: %v", groups[i], err)
		}
		return json.Unmarshal(reply, &pages[i])
	})
	for i := 0; i < len(pages) && err == nil; i++ {
		var changes []*trail.Change
		changes, err = trail.Decode(pages[i].Changes)
		found, h.RetainedFrom = append(found, changes...), max(h.RetainedFrom, pages[i].RetainedFrom)
		a.doubt(groups[i], pages[i].doubts())
		if last := pages[i].Last; last != nil && (!more || last.Compare(call.After) < 0) {
			call.After, more = *last, true
		}
	}
	trail.Sort(found)
	return slices.DeleteFunc(found, func(c *trail.Change) bool { return more && c.Compare(call.After) > 0 }), more, err
}

// ownChanges leaves out the changes of time in which a meter is not the reader's own.
func (a *Answer) ownChanges(changes []*trail.Change) ([]*trail.Change, error) {
	if !a.plan.Access.ByLabels() {
		return changes, nil
	}
	var meters []string
	for _, c := range changes {
		meters = append(meters, c.Meter)
	}
	own, err := labelling.OwnTime(a.reader.agent, a.plan.Access, slices.Compact(meters), 0)
	if err != nil {
		return nil, errLabelsUnread(err)
	}
	return slices.DeleteFunc(changes, func(c *trail.Change) bool { return !c.Within(point.JoinSpans(own[c.Meter])) }), nil
}

func (h *History) take(changes []*trail.Change, limit int) {
	for _, c := range changes {
		if n := len(h.Changes); h.weight >= max(1, limit) && c.Position != h.Changes[n-1].Position {
			h.More = true
			return
		}
		h.Changes, h.weight = append(h.Changes, c), h.weight+weightOf(c)
	}
}

// endHistory adds what the answer says of itself.
func (a *Answer) endHistory(h *History) error {
	view := a.reader.View()
	h.Fields = view.Settings.Fields
	if slices.ContainsFunc(h.Changes, func(c *trail.Change) bool { return c.Fields[len(c.Fields)-1].Index >= len(h.Fields) }) {
		return errOldView
	}
	if max(a.From, h.RetainedFrom, 0) < min(a.To, view.Edits.UnrecordedUntil()) {
		a.Warn(unrecordedWarning)
	}
	if slices.ContainsFunc(h.Changes, func(c *trail.Change) bool { return c.Uncertain }) {
		a.Warn(uncertainWarning)
	}
	if h.Warnings = a.Warnings(); h.RetainedFrom <= max(a.From, 0) {
		h.RetainedFrom = 0
	}
	err := a.Losses()
	if lost, declared := errors.AsType[*LostError](err); declared {
		h.Lost, err = lost, nil
	}
	return err
}
