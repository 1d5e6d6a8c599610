package query

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A query is admitted with only the memory that it needs to get on. It grows as its rows require, and a large one borrows more to
// read ahead, which it repays page by page. A query that finds no room waits its turn, before any store has worked for it.

const (
	// mostStreamMemory is the most that one answer takes for its streams, and mostAhead the most that it borrows.
	mostStreamMemory, mostAhead = 64 << 20, 96 << 20
	// A query waits for memory for as long as those that hold it get on, and is refused once they have stood still for admissionTimeout.
	admissionTimeout = 2 * time.Second
	// spareBytes is what a query has for Reserve from the start, and growthStep the least that it takes beyond that.
	spareBytes, growthStep = 128 << 10, 1 << 20

	// A small query's first pages share maxPageBytes. Each has from minPageBytes to smallPageBytes, which holds one meter's week.
	smallPageBytes, minPageBytes = 192 << 10, 16 << 10
	// No page is limited to less than leastPageBytes.
	leastPageBytes = 2 << 10
	// boundBytes is what the bound of a step takes in a list or a request.
	boundBytes = 16
)

var errRouterFull = rpc.Errorf(rpc.Overloaded, "this router is running as many queries as its memory, or the token's share of it, allows; ask again")

// memory is what an answer holds of its router's, in bytes.
type memory struct {
	// used is how much its own task needs, and streams is the part of that which is for its streams.
	used, streams int
	expected      int // the query's Memory

	// The tasks that fetch a report's pages add to its cells, so a mutex guards the rest.
	mu                  sync.Mutex
	from                *share // in which it was admitted
	start, grown, whole int    // taken from that share, and from those of the same names
	needed              int
	freed               bool
}

type innerKey struct{}

// inner returns the context for a query that this answer needs. That must not queue behind others which wait for this one to end.
func (a *Answer) inner() context.Context { return context.WithValue(a.ctx, innerKey{}, true) }

// shareFor returns the share in which the answer begins, if it is of that size.
func (a *Answer) shareFor(size size) *share {
	switch s := a.reader.shares; {
	case size >= middling && a.ctx.Value(innerKey{}) != nil:
		return &s.growth
	case a.needsBucket():
		return &s.cold[size]
	default:
		return &s.hot[size]
	}
}

// runBytes is the most that a decoded run takes.
func (a *Answer) runBytes() int { return runRows(len(a.Fields)) * 8 * (2 + 4*len(a.Fields)) }

// streamBytes returns the memory for pageBytes of pages and the requests of n streams. It is capped,
// since hundreds of requests are never all in flight.
func (a *Answer) streamBytes(n, pageBytes int) int {
	return min(a.streamMemory(), n*boundBytes*len(a.steps.bounds)+pageBytes)
}

func (a *Answer) streamMemory() int { return min(mostStreamMemory, a.reader.shares.perQuery/4) }

func (a *Answer) readsLabels() bool {
	return a.program.survey != nil && a.program.survey.labels.Object != ""
}

// needsBucket reports whether the answer may have to wait for the cold store.
func (a *Answer) needsBucket() bool { return a.mayBeCold || a.readsLabels() }

// A patience says how long a query waits for memory.
type patience struct {
	by sched.Deadline
	// progress renews the deadline whenever it grows.
	progress *atomic.Int64
	seen     int64
}

func (a *Answer) inTurn(progress *atomic.Int64) *patience {
	return &patience{by: sched.After(a.reader.rt, admissionTimeout), progress: progress, seen: progress.Load()}
}

// bear returns why the answer should stop waiting, if it should.
func (a *Answer) bear(p *patience) error {
	if p.progress.Load() != p.seen {
		*p = *a.inTurn(p.progress)
	}
	if p.by.Left() <= 0 || a.deadline.Left() <= 0 {
		return errRouterFull
	}
	return a.ctx.Err()
}

// beginIn takes the memory with which the answer starts, in place of any that it had started with.
func (a *Answer) beginIn(from *share, bytes int, p *patience) error {
	owner, h := ownerOf(a.ctx), &a.held
	bytes = min(bytes, int(from.Ceiling())) // The rest counts as growth.
	request := from.Ask(owner, int64(bytes))
	for !request.Wait(min(pollInterval, p.by.Left())) {
		if err := a.bear(p); err != nil && !request.Withdraw() {
			return err
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.from != nil {
		h.from.Give(owner, int64(h.start))
	}
	h.from, h.start = from, bytes
	return nil
}

// beginSmall takes the memory for the first pages of some groups.
func (a *Answer) beginSmall(groups []timeline.GroupID, pageBytes int, size size) error {
	n, share := len(groups), a.shareFor(size)
	bytes := a.streamBytes(n, n*pageBytes) + a.runBytes()
	if err := a.awaitOpening(share, bytes+spareBytes, groups); err != nil {
		return err
	}
	if err := a.beginIn(share, bytes+spareBytes, a.inTurn(&share.progress)); err != nil {
		return err
	}
	a.held.streams = bytes
	a.fetcher.resize(0, n*pageBytes)
	a.fetcher.priority.list = size == listing
	return a.Reserve(bytes)
}

// largePageBytes returns the memory for pages with which a large answer of n streams begins.
func largePageBytes(n int) int { return 2*maxPageBytes + 4*n*leastPageBytes }

func (a *Answer) largeBytes(n int) int { return a.streamBytes(n, largePageBytes(n)) + a.runBytes() }

// becomeLarge takes the memory for a large answer of n streams, in place of any small memory.
func (a *Answer) becomeLarge(n int, size size, p *patience) error {
	h, bytes := &a.held, a.largeBytes(n)
	if err := a.beginIn(a.shareFor(size), bytes+spareBytes+h.expected, p); err != nil {
		return err
	}
	more := bytes - h.streams
	h.streams, a.large = bytes, true
	a.reader.shares.borrowers.Add(1)
	a.fetcher.enlarge(largePageBytes(n))
	return a.Reserve(more)
}

// addStream takes the memory for a further stream of a large answer.
func (a *Answer) addStream(pageBytes int) error {
	bytes := max(0, min(a.streamMemory()-a.held.streams, a.streamBytes(1, pageBytes)))
	a.held.streams += bytes
	a.fetcher.resize(1, pageBytes)
	return a.Reserve(bytes)
}

// Reserve takes bytes from the query's memory budget until the answer is closed.
func (a *Answer) Reserve(bytes int) (err error) {
	if a.held.used += bytes; a.held.used > a.reader.shares.perQuery {
		return rpc.Errorf(rpc.Invalid, "the query needs more than its %d MiB of memory; choose a longer step, a shorter range or fewer meters", a.reader.shares.perQuery>>20)
	}
	if a.grow(bytes) > 0 {
		a.Aside(func() { err = a.awaitGrowth() })
	}
	return err
}

// grow adds to what the answer needs, and returns how much of that it lacks. It does not wait, and any task may call it.
func (a *Answer) grow(bytes int) (lacking int) {
	h := &a.held
	h.mu.Lock()
	defer h.mu.Unlock()
	h.needed += bytes
	lacking = h.needed - h.start - h.grown - h.whole
	if lacking <= 0 || h.freed {
		return 0
	}
	step := max(lacking, growthStep)
	if !a.reader.shares.growth.Take(ownerOf(a.ctx), int64(step), 0) {
		return lacking
	}
	h.grown += step
	return 0
}

// awaitGrowth waits until the answer has what it needs. Any task may call it.
//
// If all answers waited for their next step with the earlier ones in hand, none would end. So one that cannot grow also queues for all
// that it may ever need. Whoever has that ends without waiting again, and frees its memory for the rest.
func (a *Answer) awaitGrowth() error {
	s := a.reader.shares
	request, p := s.whole.Ask(ownerOf(a.ctx), int64(s.perQuery)), a.inTurn(&s.growth.progress)
	for !request.Wait(pollInterval) {
		if err := a.bear(p); (err != nil || a.grow(0) == 0) && !request.Withdraw() {
			return err
		}
	}
	a.held.keepWhole(s, ownerOf(a.ctx))
	return nil
}

// keepWhole takes over the grant of all that an answer may need, and gives back what that makes needless.
func (h *memory) keepWhole(s *shares, owner admit.Owner) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.freed || h.whole >= h.needed-h.start-h.grown {
		s.whole.Give(owner, int64(s.perQuery))
		return
	}
	if h.whole += s.perQuery; h.needed <= h.start+h.whole {
		s.growth.Give(owner, int64(h.grown))
		h.grown = 0
	}
}

// noteProgress tells the queries that wait for memory that this one is getting on. Any task may call it.
func (a *Answer) noteProgress() {
	h, s := &a.held, a.reader.shares
	h.mu.Lock()
	defer h.mu.Unlock()
	h.from.progress.Add(1)
	if h.grown+h.whole > 0 {
		s.growth.progress.Add(1)
	}
}

func (a *Answer) freeMemory() {
	a.fetcher.close()
	h, s, owner := &a.held, a.reader.shares, ownerOf(a.ctx)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.freed = true
	if h.from != nil {
		h.from.Give(owner, int64(h.start))
	}
	s.growth.Give(owner, int64(h.grown))
	s.whole.Give(owner, int64(h.whole))
	if a.large {
		s.borrowers.Add(-1)
	}
}
