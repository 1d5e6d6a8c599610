package query

import (
	"cmp"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// A group's first page of changes says only whether it has notices. The router fetches those in pages of their own.

const (
	// noticeBytes is what a notice takes besides its ids, in a list that grows.
	noticeBytes = 160
	// noticePageBytes bounds a page of them, counted likewise.
	noticePageBytes = 512 << 10
	// Past maxRereads ranges of several meters, a set joins neighbours.
	maxRereads = 1 << 17
	// A set's ranges of single meters take about as much as setPages pages.
	setPages = 16
)

func bytesOf(n catalog.Notice) int { return noticeBytes + len(n.Start) + len(n.End) }

// noticePage returns the notices that follow as many as the time of the request's position says. Their order stands once their time is final.
func (m pageMaker) noticePage(req *request) (g page, _ error) {
	if !req.isFinalAndHot(m.src, m.floor) {
		return page{}, errShifted
	}
	passed, room := int64(0), req.pageBytes
	for n := range m.src.Notices(req.sel, req.posted) {
		if passed++; room <= 0 {
			g.flags |= flagNotices
			break
		} else if passed > req.resume.time {
			g.notices, room = append(g.notices, n), room-bytesOf(n)
		}
	}
	return g, nil
}

// announceNotices marks the first page of a request for changes if the group has notices.
func (r *request) announceNotices(g *page, src Source) {
	if r.op != opChanges || r.resume != (position{}) {
		return
	}
	for range src.Notices(r.sel, r.posted) {
		g.flags |= flagNotices
		return
	}
}

// ownersInDoubtBelow returns the end of the cold time in which the timeline may not say which group had a meter when it was erased.
// Folded partitions are not exact, and a backdated scheme may since have dealt out the time that the delete had emptied.
func (a *Answer) ownersInDoubtBelow() (below int64) {
	for _, p := range a.partitions {
		if p.ID == 0 {
			below = max(below, min(p.Until, a.From-int64(2*a.began.Settings.HotRetention+a.began.Settings.FeedLag())))
		}
	}
	if slices.ContainsFunc(a.line.Schemes(), func(s timeline.Scheme) bool { return s.Backdated != nil && s.Effective >= a.From }) {
		below = max(below, a.line.Backdating().Until)
	}
	return below
}

// A noticeSet is an answer's notices of some ids.
type noticeSet struct {
	answer *Answer
	// ids ends earlier whenever the set would grow too large.
	ids     point.KeyRange
	notices []catalog.Notice
	grain   int64 // of a read of cold time
	// sharedBelow is the answer's ownersInDoubtBelow.
	sharedBelow int64
	// joined is how many there were after the last join. They now take bytes, for which the answer has reserved.
	joined, bytes, reserved int
}

func (a *Answer) newNoticeSet() *noticeSet {
	grain := coldGrain(opReadings, &a.began.Settings)
	return &noticeSet{answer: a, grain: grain, sharedBelow: roundDown(a.ownersInDoubtBelow(), grain)}
}

// fill replaces the notices with those from an id on, as far as they fit.
func (n *noticeSet) fill(from string, sources []noticeSource) error {
	n.ids, n.notices, n.joined, n.bytes = point.KeyRange{Start: from}, n.notices[:0], 0, 0
	for _, source := range sources {
		for whole := false; !whole; {
			var err error
			if whole, err = n.fetch(source); err != nil {
				return err
			}
		}
	}
	n.join()
	return nil
}

// fetch adds those of one group. It stops short if the set's ids change, since a request's pages are counted from its first notice.
func (n *noticeSet) fetch(from noticeSource) (whole bool, _ error) {
	a, ids := n.answer, n.ids
	req, more := from.request(ids)
	owner := ownership{partitions: from.pages.partitions}
	for more {
		if err := cmp.Or(n.reserve(req.pageBytes), a.interrupted()); err != nil {
			return false, err
		}
		var g page
		var err error
		if a.Aside(func() { g, _, err = from.pages.call(req, priority{spent: 1}) }); err != nil {
			return false, err
		} else if g.flags&flagShifted != 0 {
			return false, errMoving
		}
		for _, notice := range g.notices {
			if n.addOwned(notice, &owner); len(n.notices) > 2*n.joined {
				n.join()
				n.narrow()
			}
			if err := n.reserve(req.pageBytes); err != nil || n.ids != ids {
				return false, err
			}
		}
		more, req.resume.time = g.flags&flagNotices != 0, req.resume.time+int64(len(g.notices))
	}
	return true, nil
}

// reserve has the answer hold the memory for the notices, and for so much more.
func (n *noticeSet) reserve(more int) error {
	lacking := n.bytes + more - n.reserved
	if lacking <= 0 {
		return nil
	}
	n.reserved += lacking
	return n.answer.Reserve(lacking)
}

// narrow gives up the later half of the single meters, if they take too much. It must follow join.
func (n *noticeSet) narrow() {
	var meters []string
	bytes, r := 0, n.answer.reader
	for _, notice := range n.notices {
		if isOfOneMeter(notice) {
			meters, bytes = append(meters, notice.Start), bytes+bytesOf(notice)
		}
	}
	if bytes <= min(setPages*r.noticePageBytes(), r.shares.perQuery/16) {
		return
	}
	slices.Sort(meters)
	n.ids.End = max(meters[len(meters)/2], point.MeterRange(meters[0]).End)
	for i, notice := range n.notices {
		n.notices[i] = within(notice, n.ids)
	}
	n.notices = slices.DeleteFunc(n.notices, isEmpty)
	n.join()
}

func (r *Reader) noticePageBytes() int { return min(r.pageBytes, noticePageBytes) }

func isOfOneMeter(n catalog.Notice) bool {
	return len(n.End) == len(n.Start)+1 && n.End[len(n.Start)] == 0 && strings.HasPrefix(n.End, n.Start)
}

func isEmpty(n catalog.Notice) bool { return n.From >= n.To || n.End != "" && n.Start >= n.End }

// ownership finds the time in which a group has had a meter. Notices come in order of id, and thousands in a row have the same answer.
type ownership struct {
	partitions []*timeline.Partition
	// All the ids in keys have been the group's in the spans, once those have been found.
	found bool
	keys  point.KeyRange
	spans []point.Span
}

func (o *ownership) of(meter string) []point.Span {
	if o.found && o.keys.Contains([]byte(meter)) {
		return o.spans
	}
	o.found, o.keys, o.spans = true, point.KeyRange{Start: meter}, nil
	for _, p := range o.partitions {
		if p.Keys.Contains([]byte(meter)) {
			o.keys.End, o.spans = block.LowerEnd(o.keys.End, p.Keys.End), append(o.spans, point.Span{From: p.From, To: p.Until})
		} else if p.Keys.Start > meter {
			o.keys.End = block.LowerEnd(o.keys.End, p.Keys.Start)
		}
	}
	o.spans = point.JoinSpans(o.spans)
	return o.spans
}

// addOwned adds the parts of a notice that lie in its group's partitions. Each group takes a delete at a time of its own, so a late one must
// not speak for another, which may have given a correction since.
func (n *noticeSet) addOwned(notice catalog.Notice, owner *ownership) {
	if !notice.Erased {
		for _, p := range owner.partitions {
			n.addDuring(within(notice, p.Keys), point.Span{From: p.From, To: p.Until})
		}
		return
	}
	owned := owner.of(notice.Start)
	if below := n.readBelow(notice, owned); notice.From < below {
		// The feed gives no rows of that time, so a read is right whenever it is made.
		n.add(catalog.Notice{Start: notice.Start, End: notice.End, From: notice.From, To: min(notice.To, below)})
		notice.From = below
	}
	for _, span := range owned {
		n.addDuring(notice, span)
	}
}

func (n *noticeSet) addDuring(notice catalog.Notice, span point.Span) {
	if notice.From, notice.To = max(notice.From, span.From), min(notice.To, span.To); !isEmpty(notice) {
		n.add(notice)
	}
}

// readBelow returns the end of the time in which it will not do to drop a group's parts of an erasure. That has each cold bucket which the
// group shares with another, since a consumer may hold it as one row.
func (n *noticeSet) readBelow(erasure catalog.Notice, owned []point.Span) int64 {
	below, cold := n.sharedBelow, point.Span{From: erasure.From + 1, To: min(erasure.To, erasure.ColdBelow)}
	for _, span := range owned {
		for _, bound := range [...]int64{span.From, span.To} {
			if cold.Contains(bound) && bound%n.grain != 0 {
				below = max(below, roundUp(bound, n.grain))
			}
		}
	}
	return below
}

func within(n catalog.Notice, keys point.KeyRange) catalog.Notice {
	n.Start, n.End = max(n.Start, keys.Start), block.LowerEnd(n.End, keys.End)
	return n
}

// add takes what a notice has of the set's ids and the answer's meters.
func (n *noticeSet) add(notice catalog.Notice) {
	a := n.answer
	if len(a.sel.Meters) == 0 {
		notice = within(notice, a.sel.Keys.AsText())
	}
	if notice = within(notice, n.ids); isEmpty(notice) || !a.sel.Touches(notice.Keys()) {
		return
	}
	if !notice.Erased {
		whole := edges{cold: a.coldBelow}.extent(notice.From, notice.To, n.grain)
		notice.From, notice.To = whole.From, whole.To
	}
	n.notices, n.bytes = append(n.notices, notice), n.bytes+bytesOf(notice)
}

// compareNotices puts the erased ones first, then other single meters, and then ranges of several.
func compareNotices(a, b catalog.Notice) int {
	if a.Erased != b.Erased {
		return int(flag(b.Erased, 1) - flag(a.Erased, 1))
	}
	if !a.Erased && isOfOneMeter(a) != isOfOneMeter(b) {
		return int(flag(isOfOneMeter(b), 1) - flag(isOfOneMeter(a), 1))
	}
	if order := strings.Compare(a.Start, b.Start); order != 0 {
		return order
	}
	return cmp.Or(strings.Compare(a.End, b.End), cmp.Compare(a.From, b.From))
}

// join sorts the notices, and makes one of those of a kind that have the same ids and whose times meet.
func (n *noticeSet) join() {
	slices.SortFunc(n.notices, compareNotices)
	n.answer.spend(len(n.notices))
	joined, single := n.notices[:0], 0
	for _, next := range n.notices {
		if last := len(joined) - 1; last >= 0 && joined[last].Erased == next.Erased && joined[last].Keys() == next.Keys() && next.From <= joined[last].To {
			joined[last] = joined[last].With(next)
		} else {
			joined, single = append(joined, next), single+int(flag(isOfOneMeter(next), 1))
		}
	}
	joined = append(joined[:single], catalog.JoinNotices(joined[single:], n.answer.reader.mostRereads())...)
	n.notices, n.joined, n.bytes = joined, len(joined), 0
	for _, notice := range n.notices {
		n.bytes += bytesOf(notice)
	}
}

// mostRereads is maxRereads, or as many as take a fifth of a query's memory with the longest ids.
func (r *Reader) mostRereads() int {
	return max(1, min(maxRereads, r.shares.perQuery/5/(noticeBytes+2*point.MaxMeterLen)))
}
