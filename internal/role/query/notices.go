package query

import (
	"cmp"
	"iter"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// A group's first page of changes says only whether it has notices. The router then fetches those in pages of their own, before any row goes out.

const (
	// noticeBytes is what a notice takes besides its ids, in a list that grows.
	noticeBytes = 160
	// noticePageBytes bounds a page of them, counted likewise.
	noticePageBytes = 512 << 10
	// Past maxRereads ranges that need a read, an answer joins neighbours.
	maxRereads = 1 << 17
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

// gatherNotices collects those of the streams, each of which holds its first page.
func (a *Answer) gatherNotices(streams []*stream) error {
	if !a.IsFeed() || len(streams) == 0 {
		return nil
	}
	all := noticeSet{answer: a, grain: coldGrain(opReadings, &a.began.Settings)}
	all.sharedBelow = roundDown(a.ownersInDoubtBelow(), all.grain)
	for _, s := range streams {
		if err := all.fetch(s); err != nil {
			return err
		}
	}
	all.join()
	a.notices = all.notices
	return nil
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

// A noticeSet is an answer's notices so far.
type noticeSet struct {
	answer  *Answer
	notices []catalog.Notice
	grain   int64 // of a read of cold time
	// sharedBelow is the answer's ownersInDoubtBelow.
	sharedBelow int64
	// joined is how many there were after the last join. They now take bytes, for which the answer has reserved.
	joined, bytes, reserved int
}

// fetch adds those of one group.
func (n *noticeSet) fetch(s *stream) error {
	req, g := s.req, s.page.page
	req.onlyNotices, req.resume, req.pageBytes = true, position{}, min(n.answer.reader.pageBytes, noticePageBytes)
	if listed := req.sel.Meters; len(listed) > maxListed {
		// The first page was for only a part of the list.
		req.sel.Meters, req.sel.Keys = nil, point.KeyRange{Start: listed[0], End: point.MeterRange(listed[len(listed)-1]).End}
		g.flags |= flagNotices
	}
	for {
		for _, notice := range g.notices {
			n.addOwned(notice, s.partitions)
		}
		if len(n.notices) > 2*n.joined {
			n.join()
		}
		more := g.flags&flagNotices != 0
		lacking := max(0, n.bytes+int(flag(more, int64(req.pageBytes)))-n.reserved)
		n.reserved += lacking
		err := cmp.Or(n.answer.Reserve(lacking), n.answer.interrupted())
		if err != nil || !more {
			return err
		}
		req.resume.time += int64(len(g.notices))
		if g, _, err = s.call(req, priority{spent: 1}); err != nil {
			return err
		} else if g.flags&flagShifted != 0 {
			return errMoving
		}
	}
}

// addOwned adds the parts of a notice that lie in its group's partitions. Each group takes a delete at a time of its own, so a late one must
// not speak for another, which may have given a correction since.
func (n *noticeSet) addOwned(notice catalog.Notice, partitions []*timeline.Partition) {
	if below := n.readBelow(notice, partitions); notice.Erased && notice.From < below {
		// The feed gives no rows of that time, so a read is right whenever it is made.
		n.add(catalog.Notice{Start: notice.Start, End: notice.End, From: notice.From, To: min(notice.To, below)})
		notice.From = below
	}
	for _, p := range partitions {
		part := within(notice, p.Keys)
		part.From, part.To = max(part.From, p.From), min(part.To, p.Until)
		n.add(part)
	}
}

// readBelow returns the end of the time in which it will not do to drop a group's parts of an erasure. That has each cold bucket which the
// group shares with another, since a consumer may hold it as one row.
func (n *noticeSet) readBelow(erasure catalog.Notice, partitions []*timeline.Partition) int64 {
	var owned []point.Span
	for _, p := range partitions {
		if erasure.Erased && p.Keys.Contains([]byte(erasure.Start)) {
			owned = append(owned, point.Span{From: p.From, To: p.Until})
		}
	}
	below, cold := n.sharedBelow, point.Span{From: erasure.From + 1, To: min(erasure.To, erasure.ColdBelow)}
	for _, span := range point.JoinSpans(owned) {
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

// add takes what a notice has of the answer's meters.
func (n *noticeSet) add(notice catalog.Notice) {
	a := n.answer
	if len(a.sel.Meters) == 0 {
		notice = within(notice, a.sel.Keys.AsText())
	}
	if notice.From >= notice.To || notice.End != "" && notice.Start >= notice.End || !a.sel.Touches(notice.Keys()) {
		return
	}
	if !notice.Erased {
		whole := edges{cold: a.coldBelow}.extent(notice.From, notice.To, n.grain)
		notice.From, notice.To = whole.From, whole.To
	}
	n.notices, n.bytes = append(n.notices, notice), n.bytes+bytesOf(notice)
}

// join sorts the notices, the erased ones first, and makes one of those of a kind that have the same ids and whose times meet.
func (n *noticeSet) join() {
	slices.SortFunc(n.notices, func(a, b catalog.Notice) int {
		return cmp.Or(int(flag(b.Erased, 1)-flag(a.Erased, 1)), cmp.Compare(a.Start, b.Start), cmp.Compare(a.End, b.End), cmp.Compare(a.From, b.From))
	})
	joined, erased := n.notices[:0], 0
	for _, next := range n.notices {
		if last := len(joined) - 1; last >= 0 && joined[last].Erased == next.Erased && joined[last].Keys() == next.Keys() && next.From <= joined[last].To {
			joined[last] = joined[last].With(next)
		} else {
			joined, erased = append(joined, next), erased+int(flag(next.Erased, 1))
		}
	}
	joined = append(joined[:erased], catalog.JoinNotices(joined[erased:], maxRereads)...)
	n.notices, n.joined, n.bytes = joined, len(joined), 0
	for _, notice := range n.notices {
		n.bytes += bytesOf(notice)
	}
}

// Reread yields the ranges that a reader of the change feed must drop, and unless they are erased read afresh. They have only its own meters.
func (a *Answer) Reread() iter.Seq[catalog.Notice] {
	return func(yield func(catalog.Notice) bool) {
		for _, n := range a.notices {
			if len(a.sel.Meters) == 0 && !yield(n) {
				return
			}
			first, _ := slices.BinarySearch(a.sel.Meters, n.Start)
			for _, meter := range a.sel.Meters[first:] {
				if n.End != "" && meter >= n.End {
					break
				} else if !yield(within(n, point.MeterRange(meter))) {
					return
				}
			}
		}
	}
}
