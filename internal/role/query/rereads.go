package query

import (
	"iter"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// Any number of meters can be erased at one instant, and a consumer has no shorter question to ask. So an answer holds only one set
// of their ranges at a time, in order of id. It has the first, which is usually all, before any row goes out.

// rereads is what an answer of the change feed knows of its notices. One may have meters that a list leaves out.
type rereads struct {
	sources []noticeSource
	// later takes each further set in turn.
	first, later *noticeSet
	// ofRows are those that the rows have called for.
	ofRows  []catalog.Notice
	failure error
}

// A noticeSource is a group that may have notices, with its request for changes.
type noticeSource struct {
	pages *pages
	req   request
}

// request returns that for the first notices of some ids, unless the group has none of those.
func (s noticeSource) request(ids point.KeyRange) (req request, some bool) {
	req, sel := s.req, &s.req.sel
	req.onlyNotices, req.resume, req.pageBytes = true, position{}, s.pages.answer.reader.noticePageBytes()
	if len(sel.Meters) == 0 {
		req.sel.Keys = point.KeyRange{Start: max(sel.Keys.Start, ids.Start), End: block.LowerEnd(sel.Keys.End, ids.End)}
		return req, sel.Keys.Overlaps(ids)
	}
	first, _ := slices.BinarySearch(sel.Meters, ids.Start)
	listed := sel.Meters[first:]
	if end, _ := slices.BinarySearch(listed, ids.End); ids.End != "" {
		listed = listed[:end]
	}
	if req.sel.Meters = listed; len(listed) > maxListed {
		req.sel.Meters, req.sel.Keys = nil, point.KeyRange{Start: listed[0], End: point.MeterRange(listed[len(listed)-1]).End}
	}
	return req, len(listed) > 0
}

// gatherNotices collects the first set of the streams, each of which holds its first page.
func (a *Answer) gatherNotices(streams []*stream) error {
	if !a.IsFeed() || len(streams) == 0 {
		return nil
	}
	r := &a.rereads
	for _, s := range streams {
		// The first page of a long list was for only a part of it.
		if s.page.flags&flagNotices != 0 || len(s.req.sel.Meters) > maxListed {
			r.sources = append(r.sources, noticeSource{&s.pages, s.req})
		}
	}
	r.first, r.later = a.newNoticeSet(), a.newNoticeSet()
	return r.first.fill("", r.sources)
}

// Reread yields the ranges that a reader of the change feed must drop, and unless they are erased read afresh. They have only its own
// meters. It may have to ask the groups, so RereadFailure must follow.
func (a *Answer) Reread() iter.Seq[catalog.Notice] {
	return func(yield func(catalog.Notice) bool) {
		r := &a.rereads
		for set := r.first; set != nil && r.failure == nil; set = r.later {
			isLast := set.ids.End == ""
			if isLast && len(r.ofRows) > 0 {
				set.notices = append(set.notices, r.ofRows...)
				set.join()
			}
			if !a.yieldOwn(set.notices, yield) || isLast {
				return
			}
			if r.failure = r.later.fill(set.ids.End, r.sources); r.failure != nil {
				a.fail(r.failure)
			}
		}
	}
}

// RereadFailure returns the error with which Reread has ended early. Next gives it too.
func (a *Answer) RereadFailure() error { return a.rereads.failure }

// yieldOwn yields the parts of some notices that have the answer's meters, and reports whether more are wanted.
func (a *Answer) yieldOwn(notices []catalog.Notice, yield func(catalog.Notice) bool) bool {
	for _, n := range notices {
		if len(a.sel.Meters) == 0 && !yield(n) {
			return false
		}
		first, _ := slices.BinarySearch(a.sel.Meters, n.Start)
		for _, meter := range a.sel.Meters[first:] {
			if n.End != "" && meter >= n.End {
				break
			} else if !yield(within(n, point.MeterRange(meter))) {
				return false
			}
		}
	}
	return true
}
