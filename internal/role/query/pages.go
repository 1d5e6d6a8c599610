package query

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// maxListed is how many of a query's listed meters one request names.
	maxListed = 4096
	// pollInterval is how soon a waiting query notices that its client has left.
	pollInterval = 50 * time.Millisecond
)

// pages fetches the pages of one request in order, ahead of their reader.
type pages struct {
	answer *Answer
	group  timeline.GroupID
	// req asks for the next page. It belongs to the task that is fetching, if there is one.
	req    request
	signal sched.Signal

	mu       sync.Mutex
	arrived  []page
	depth    int // how many pages may wait in arrived
	fetching bool
	ended    bool  // no page is left to fetch
	failure  error // which follows the pages that have arrived
}

// claim reports whether the caller is to fetch, until that many pages wait.
func (p *pages) claim(depth int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.depth = depth
	if p.fetching || p.ended || len(p.arrived) >= depth {
		return false
	}
	p.fetching = true
	return true
}

// fetchAhead has that many pages fetched, and does not wait. No caller fetches on its own task, since a call over a slow
// link can outlast the query.
func (p *pages) fetchAhead(depth int) {
	if p.claim(depth) {
		p.answer.reader.rt.Go(p.fetch)
	}
}

func (p *pages) fetch() {
	for more := true; more; p.signal.Notify() {
		next, err := p.call()
		p.mu.Lock()
		if err == nil {
			p.arrived = append(p.arrived, next)
		}
		p.failure, p.ended = err, err != nil || p.req.resume.meter == "" && next.flags&flagLarge == 0
		more = !p.ended && len(p.arrived) < p.depth
		p.fetching = more
		p.mu.Unlock()
	}
}

// call returns the page that req asks for, and moves req past it.
func (p *pages) call() (page, error) {
	a, req := p.answer, p.req
	var unasked position
	first, _ := slices.BinarySearch(req.sel.Meters, req.resume.meter)
	req.sel.Meters = req.sel.Meters[first:]
	if len(req.sel.Meters) > maxListed {
		req.sel.Meters, unasked = req.sel.Meters[:maxListed], position{meter: req.sel.Meters[maxListed]}
	}
	req.large = a.calls.large.Load()
	req.pageBytes = min(req.pageBytes, a.calls.window.limit())
	asked, congested := a.reader.rt.Elapsed(), a.reader.agent.Congested()
	reply, err := a.calls.page(p.group, req.encode(), a.deadline)
	var next page
	if err == nil {
		next, err = decodePage(reply)
	}
	now := a.reader.rt.Elapsed()
	if next.flags&flagCold != 0 && a.reader.agent.Congested() == congested {
		asked = min(now, max(asked+bucketAllowance, now-2*briskPage)) // such a page shrinks none, unless the link was slow
	}
	a.calls.window.observe(req.pageBytes, len(reply), asked, now)
	if err == nil && req.large && next.flags&flagLarge != 0 {
		err = errMalformed
	}
	if err != nil && rpc.CodeOf(err) != rpc.Invalid {
		return next, rpc.Errorf(rpc.Unavailable, "replica group %d cannot be read: %v", p.group, err)
	}
	p.req.resume, p.req.inOrder = cmp.Or(next.next, unasked), req.inOrder || next.flags&flagInOrder != 0
	return next, err
}

// take waits for the next page that is being fetched, and reports whether there was one.
func (p *pages) take() (next page, some bool, err error) {
	for {
		p.mu.Lock()
		some = len(p.arrived) > 0
		if some {
			next = p.arrived[0]
			p.arrived = slices.Delete(p.arrived, 0, 1)
		} else {
			err = p.failure
		}
		settled := some || !p.fetching
		p.mu.Unlock()
		if settled && !some && err == nil {
			return next, false, nil
		}
		if err := cmp.Or(p.answer.interrupted(), err); err != nil || settled {
			return next, some, err
		}
		p.answer.job.Aside(func() { p.signal.Wait(pollInterval) })
	}
}
