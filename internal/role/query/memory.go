package query

import (
	"context"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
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
	// spareBytes is what a query has for Reserve from the start.
	spareBytes = 128 << 10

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

	// purse has what it needs beyond its start. That is own, unless the answer is a part of a larger request.
	purse *purse
	own   purse
	// isInner is set if the request has another answer open. It must not queue behind those that wait for that answer to end,
	// so it begins with the purse's memory unless its share has room at once.
	isInner bool

	// The tasks that fetch a report's pages add to its cells, so a mutex guards the rest.
	mu            sync.Mutex
	from          *share // in which it was admitted
	start, needed int    // taken from that share, and in all
	freed         bool
}

// open joins the answer to the purse of its request.
func (h *memory) open(ctx context.Context, r *Reader) {
	if h.purse = purseOf(ctx); h.purse == nil {
		h.purse = h.own.open(ctx, r)
	}
	h.purse.mu.Lock()
	defer h.purse.mu.Unlock()
	h.isInner = h.purse.answers > 0
	h.purse.answers++
}

// set changes what the answer has from its share and what it needs, and reports whether the purse has the rest. It needs the mutex.
func (h *memory) set(start, needed int) bool {
	more := max(0, needed-start) - max(0, h.needed-h.start)
	h.start, h.needed = start, needed
	return needed <= start && more == 0 || h.purse.need(more)
}

// inner returns the context for a query that this answer needs.
func (a *Answer) inner() context.Context { return a.held.purse.within(a.ctx) }

// shareFor returns the share in which the answer begins, if it is of that size.
func (a *Answer) shareFor(size size) *share {
	if a.needsBucket() {
		return &a.reader.shares.cold[size]
	}
	return &a.reader.shares.hot[size]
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
	rt sched.Runtime
	by sched.Deadline
	// The progress of that share renews the deadline.
	in   *share
	seen int64
}

func (s *share) inTurn(rt sched.Runtime) *patience {
	return &patience{rt, sched.After(rt, admissionTimeout), s, s.progress.Load()}
}

// bear returns why a query should stop waiting, if it should.
func (p *patience) bear(ctx context.Context, deadline sched.Deadline) error {
	if p.in.busy.Load() > 0 {
		p.in.progress.Add(1)
	}
	if p.in.progress.Load() != p.seen {
		*p = *p.in.inTurn(p.rt)
	}
	if p.by.Left() <= 0 || deadline.Left() <= 0 {
		return errRouterFull
	}
	return ctx.Err()
}

// queues reports whether the answer waits its turn for the memory with which it starts.
func (a *Answer) queues() bool { return !a.held.isInner && !a.held.purse.hasWhole() }

// beginIn takes the memory with which the answer starts, in place of any that it had started with.
func (a *Answer) beginIn(from *share, bytes int, waits bool) error {
	h := &a.held
	owner := h.purse.owner
	bytes = min(bytes, int(from.Ceiling())) // The rest counts as growth.
	switch {
	case h.isInner:
		if !from.Take(owner, int64(bytes), 0) {
			return nil
		}
	case !a.queues():
		from.Charge(owner, int64(bytes))
	default:
		if err := a.awaitStart(from, bytes, waits); err != nil {
			return err
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.from != nil {
		h.from.Give(owner, int64(h.start))
	}
	h.from = from
	if h.set(bytes, h.needed); h.isInner {
		return nil
	}
	h.purse.mu.Lock()
	defer h.purse.mu.Unlock()
	h.purse.from = from
	return nil
}

func (a *Answer) awaitStart(from *share, bytes int, waits bool) error {
	request, p := from.Ask(a.held.purse.owner, int64(bytes)), from.inTurn(a.reader.rt)
	if !waits && !request.Wait(0) && !request.Withdraw() {
		return errRouterFull
	}
	for waits && !request.Wait(min(pollInterval, p.by.Left())) {
		if err := p.bear(a.ctx, a.deadline); err != nil && !request.Withdraw() {
			return err
		} else if err != nil {
			break
		}
	}
	return nil
}

// beginSmall takes the memory for the first pages of some groups.
func (a *Answer) beginSmall(groups []timeline.GroupID, pageBytes int, size size) error {
	n, share := len(groups), a.shareFor(size)
	bytes := a.streamBytes(n, n*pageBytes) + a.runBytes()
	if err := a.awaitOpening(share, bytes+spareBytes, groups); err != nil {
		return err
	}
	if err := a.beginIn(share, bytes+spareBytes, true); err != nil {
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
func (a *Answer) becomeLarge(n int, size size, waits bool) error {
	h, bytes := &a.held, a.largeBytes(n)
	if err := a.beginIn(a.shareFor(size), bytes+spareBytes+h.expected, waits); err != nil {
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
	if a.held.used += bytes; a.held.used > a.reader.shares.perQuery || a.held.purse.wouldPass(bytes) {
		return rpc.Errorf(rpc.Invalid, "the query needs more than its %d MiB of memory; choose a longer step, a shorter range or fewer meters", a.reader.shares.perQuery>>20)
	}
	if !a.grow(bytes) {
		a.Aside(func() { err = a.awaitGrowth() })
	}
	return err
}

// grow adds to what the answer needs, and reports whether it has all of that. It does not wait, and any task may call it.
func (a *Answer) grow(bytes int) bool {
	h := &a.held
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.freed || h.set(h.start, h.needed+bytes)
}

// awaitGrowth follows a grow that has failed, and waits until the answer has what it needs. Any task may call it.
func (a *Answer) awaitGrowth() error {
	if err := a.held.purse.overdrawn(); err != nil {
		return err
	}
	return a.held.purse.await(a.ctx, a.deadline)
}

// noteProgress tells the queries that wait for memory that this one is getting on. Any task may call it.
func (a *Answer) noteProgress() {
	h := &a.held
	if h.purse.noteProgress(true); !h.isInner {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.from != nil {
		h.from.progress.Add(1)
	}
}

func (a *Answer) freeMemory() {
	a.fetcher.close()
	h := &a.held
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.freed = true; h.from != nil {
		h.from.Give(h.purse.owner, int64(h.start))
	}
	if h.set(0, 0); h.purse == &h.own {
		h.own.close()
	}
	if a.large {
		a.reader.shares.borrowers.Add(-1)
	}
	h.purse.mu.Lock()
	defer h.purse.mu.Unlock()
	h.purse.answers--
}
