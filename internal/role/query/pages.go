package query

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const (
	// maxListed is how many of a query's listed meters one request names.
	maxListed = 4096
	// pollInterval is how soon a waiting query notices that its client has left.
	pollInterval = 50 * time.Millisecond
	// After a full page, a large answer's stream asks for pageGrowth times as much, and for at least that many times minPageBytes.
	// The work that it allows grows so with every page.
	pageGrowth = 4
)

// pages is the pages of one request to one group, which are fetched one after another.
type pages struct {
	answer *Answer
	group  timeline.GroupID
	// partitions are the group's that the request touches, and owned their ranges of ids, if the answer has other groups too.
	partitions []*timeline.Partition
	owned      []point.KeyRange

	// The fetcher's mutex guards the rest, while a page is being fetched and once readsAhead is set.
	req        request // for the next page
	cold       bool    // it may read the cold tier
	partial    bool    // other streams have other times of the same meters
	sifted     bool    // the last request had a sieve
	allowance  int     // the bytes that the next page should have
	held       int     // the room of its pages
	arrived    []fetched
	readsAhead bool
	fetching   bool
	awaited    bool
	ended      bool  // no page is left to fetch
	failure    error // which follows the pages that have arrived
}

// fetched is a page with the memory that it holds.
type fetched struct {
	page
	room room
	// size is that of its body as it arrived, with any cells.
	size int
	// excess is what the answer has taken for it besides its room.
	excess int
}

// excessOf returns how far a page's body has passed the size that was asked for. Most end a little after that, which does not count.
func excessOf(body []byte, allowed int) int { return max(0, len(body)-allowed-spareBytes) }

// keepExcess gives back what the page's body no longer needs.
func (f *fetched) keepExcess(a *Answer, allowed int) {
	if kept := min(f.excess, excessOf(f.body, allowed)); kept < f.excess {
		a.grow(kept - f.excess)
		f.excess = kept
	}
}

// fetch is call for a page that will be kept. One of a report cannot end within a meter, and so may have any size. If the answer has
// no memory for that, it lets the page go, waits, and asks again.
func (p *pages) fetch(req request, priority priority) (_ fetched, onLink time.Duration, _ error) {
	for a, taken := p.answer, 0; ; {
		next, onLink, err := p.call(req, priority)
		more := max(0, excessOf(next.body, req.pageBytes)-taken)
		if taken += more; err != nil || more == 0 || a.grow(more) {
			return fetched{page: next, size: len(next.body), excess: taken}, onLink, err
		}
		if err := a.awaitGrowth(); err != nil {
			return fetched{}, 0, err
		}
	}
}

// call returns the page that req asks for, and how long it took outside its store.
func (p *pages) call(req request, priority priority) (next page, onLink time.Duration, err error) {
	var unasked position
	first, _ := slices.BinarySearch(req.sel.Meters, req.resume.meter)
	// The parts of a long list end at fixed places, so that a store can go on with its scan.
	if end := first - first%maxListed + maxListed; end < len(req.sel.Meters) {
		req.sel.Meters, unasked = req.sel.Meters[:end], position{meter: req.sel.Meters[end]}
	}
	req.sel.Meters = req.sel.Meters[first:]
	if ahead := rangesFrom(p.owned, req.resume.meter); len(ahead) > 1 && req.farBytes > 0 {
		req.farFrom = ahead[0].End
	}
	reply, took, err := p.answer.calls.page(p.group, priority, req.encode(), p.answer.deadline)
	if err == nil {
		next, err = decodePage(reply)
	}
	if err == nil && priority.large && next.flags&flagLarge != 0 {
		err = errMalformed
	}
	if code := rpc.CodeOf(err); err != nil && code != rpc.Invalid {
		if err = rpc.Errorf(rpc.Unavailable, "replica group %d cannot be read: %v", p.group, err); code == rpc.Unavailable || code == rpc.NotLeader {
			err = groupAwayError{err}
		}
	}
	next.next = cmp.Or(next.next, unasked)
	return next, took - next.took, err
}

// A groupAwayError is that of a group in which no leader answers.
type groupAwayError struct{ error }

func (e groupAwayError) Unwrap() error { return e.error }

// follow moves the request past a page for which so many bytes were allowed.
func (p *pages) follow(next fetched, allowed int, err error) {
	p.fetching, p.failure, p.ended = false, err, err != nil || next.last()
	if err != nil {
		return
	}
	p.arrived = append(p.arrived, next)
	p.req.resume, p.req.inOrder = cmp.Or(next.next, p.req.resume), p.req.inOrder || next.flags&flagInOrder != 0
	if p.req.sel.From < next.from && next.from < p.req.sel.To {
		p.req.sel.From = next.from
	}
	if next.flags&flagByBucket != 0 && p.req.survey != nil {
		p.req.survey.hourly = false
	}
	p.req.screen = next.flags&flagScreen != 0
	p.cold = p.req.op != opChanges && p.req.sel.From < next.coldBelow
	switch {
	case p.answer.few:
	case next.flags&flagFull != 0:
		p.allowance = min(pageGrowth*max(allowed, minPageBytes), p.answer.mostPageBytes())
	case p.req.survey.isReport():
		// The answer's window grows only by the bytes that arrive. Room that is asked for and left empty would keep other groups waiting.
		p.allowance = min(p.allowance, max(pageGrowth*next.size, minPageBytes))
	case len(next.body) < allowed/(2*pageGrowth) && p.req.op != opSumOverall:
		// A stream whose pages are nearly empty leaves its room to others.
		p.allowance = min(p.allowance, max(p.allowance/2, leastPageBytes))
	}
}

// LimitPages makes the reader ask for pages of about this size, so that a small test has many, and fork whenever it can.
func (r *Reader) LimitPages(bytes int) { r.pageBytes, r.forkRows = bytes, 1 }
