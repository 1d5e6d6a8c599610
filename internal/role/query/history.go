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
	// A group has historyTimeout for a page. If it is alive, it gets twice as long at each further attempt, up to longestHistoryTimeout.
	historyTimeout, longestHistoryTimeout = pageTimeout, 2 * time.Minute
	historyGroupsAtOnce                   = 64
	// A group is asked for at least leastHistoryPage changes, however many groups share an answer's limit.
	leastHistoryPage = 64
	// The first pages share firstHistoryPages, so that a query holds little while it waits for a group that is dead.
	firstHistoryPages = 256
	// changeBytes is about what a change takes for each unit of its weight, as it arrives, is decoded and is spelled.
	changeBytes = 700

	unrecordedWarning = "corrections from before cluster format 5 kept no old values, and may have changed readings of this range; see `wattshed edits`"
	uncertainWarning  = "some corrections came while their readings were lost or unverified; in the rows with old_uncertain, the true old values may be missing or others"
)

// History is one page of what replaces have changed, in order of meter, time and edit. It must be closed.
type History struct {
	Changes []*trail.Change
	// More is set if changes follow the position of the last.
	More bool
	// Fields names the cluster's.
	Fields []string
	// RetainedFrom is set if the range reaches into time that has expired.
	RetainedFrom int64
	Warnings     []string
	Doubts       []cluster.Doubt
	// Lost is set if the range touches a known loss.
	Lost *LostError

	weight int // of the Changes
	// answer has the memory for so much weight.
	answer   *Answer
	reserved int
}

// Close gives the page's memory back.
func (h *History) Close() { h.answer.Close() }

// History returns the changes to the points that a plan scans, after some position. It ends at the first new position after the plan's Limit,
// or after as many as fit its memory.
func (r *Reader) History(ctx context.Context, p plan.Plan, after trail.Position) (*History, error) {
	a, err := r.beginHistory(ctx, p)
	if err != nil {
		return nil, err
	}
	a.begin()
	h := &History{RetainedFrom: edgesOf(a.began).retained, answer: a}
	if err = h.fill(after); err == nil {
		err = a.endHistory(h)
	}
	if err != nil {
		h.Close()
		return nil, err
	}
	return h, nil
}

func (h *History) fill(after trail.Position) (err error) {
	a := h.answer
	limit := min(a.plan.Limit, a.reader.shares.perQuery/4/changeBytes)
	call := HistoryCall{
		Meters: a.sel.Meters, Start: []byte(a.sel.Keys.Start), End: []byte(a.sel.Keys.End),
		From: max(a.From, h.RetainedFrom), To: a.To, Backdated: a.sel.Backdated, After: after,
	}
	for more, wanted := !a.plan.NoMeters && call.From < call.To, min(limit, firstHistoryPages); more && !h.More; wanted = limit {
		var found []*trail.Change
		if err = a.interrupted(); err == nil {
			found, more, err = a.nextChanges(&call, h, wanted)
		}
		if err == nil {
			found, err = a.ownChanges(found)
		}
		if err != nil {
			return err
		}
		h.take(found, limit)
	}
	return nil
}

// reserve takes the memory for a round of pages of some groups, of so much weight. The first round waits its turn as any query does.
func (h *History) reserve(groups []timeline.GroupID, weight int) error {
	a := h.answer
	if h.reserved == 0 && len(groups) > 0 {
		bytes, share := spareBytes+weight*changeBytes, a.shareFor(listing)
		if err := a.awaitOpening(share, bytes, groups); err != nil {
			return err
		}
		if err := a.beginIn(share, bytes, true); err != nil {
			return err
		}
	}
	more := max(0, h.weight+weight-h.reserved)
	h.reserved += more
	return a.Reserve(more * changeBytes)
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
	view, err := r.sureOfRetention(r.View(), p.From)
	if err != nil {
		return nil, err
	}
	a := &Answer{Extent: Extent{From: p.From, To: p.To}, plan: p, sel: p.Scan, reader: r, ctx: ctx, began: view}
	if a.deadline = sched.After(r.rt, cmp.Or(p.Timeout, DefaultTimeout)); p.NoMeters {
		return a, nil
	}
	// A cutover may have given the earlier or the later part of a cold bucket to another group.
	buckets, width := a.sel, int64(a.began.Settings.ColdBucket)
	whole := edgesOf(a.began).extent(p.From, p.To, width)
	buckets.From, buckets.To, a.mayBeCold = whole.From, whole.To, whole.From < edgesOf(a.began).cold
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
func (a *Answer) nextChanges(call *HistoryCall, h *History, wanted int) (found []*trail.Change, more bool, _ error) {
	sel := call.Selector()
	ahead := slices.DeleteFunc(slices.Clone(a.partitions), func(p *timeline.Partition) bool { return p.Keys.End != "" && p.Keys.End <= sel.Keys.Start })
	groups := groupsOf(ahead)
	room := a.reader.shares.perQuery / 2 / changeBytes / max(1, len(groups))
	call.Limit = max(1, min(room, max(leastHistoryPage, (wanted+1)/max(1, len(groups)/4))))
	defer func() {
		a.opening.giveBack()
		a.opening = opening{}
	}()
	if err := h.reserve(groups, call.Limit*len(groups)); err != nil {
		return nil, false, err
	}
	pages := make([]HistoryPage, len(groups))
	err := inParallel(a.reader.rt, len(groups), historyGroupsAtOnce, func(i int) error {
		reply, err := a.historyPage(groups[i], *call)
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

// historyPage asks a group for a page. Its store shows no progress meanwhile, so after a silence a probe tells whether it is only slow.
func (a *Answer) historyPage(group timeline.GroupID, call HistoryCall) ([]byte, error) {
	ask := func(probe bool, timeout time.Duration) ([]byte, error) {
		call.Probe = probe
		body, _ := json.Marshal(call) // It holds only numbers and texts.
		reply, err := a.reader.agent.CallGroup(group, rpc.KindOldValues, min(timeout, a.deadline.Left()), body)
		if err == nil {
			a.noteProgress()
		}
		return reply, err
	}
	for timeout := historyTimeout; ; timeout = min(2*timeout, longestHistoryTimeout) {
		reply, err := ask(false, timeout)
		if code := rpc.CodeOf(err); code != rpc.Unavailable && code != rpc.Overloaded || a.interrupted() != nil || a.began.Format < cluster.FormatProbes {
			return reply, err
		}
		sched.Sleep(a.reader.rt, pollInterval)
		if _, silence := ask(true, admissionTimeout); silence != nil {
			return nil, err
		}
	}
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
	if h.Warnings, h.Doubts = a.Warnings(), a.Doubts(); h.RetainedFrom <= max(a.From, 0) {
		h.RetainedFrom = 0
	}
	err := a.Losses()
	if lost, declared := errors.AsType[*LostError](err); declared {
		h.Lost, err = lost, nil
	}
	return err
}
