package query

import (
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Small and large queries take their memory from separate pools, so no number of large ones shuts out a small one. A large query
// is admitted with only what it needs to get on. It borrows more to read ahead, and repays that page by page.

const (
	// These are shared by all the queries of a router. The first two bound how many run at once.
	smallMemory, largeMemory, aheadMemory = 128 << 20, 320 << 20, 96 << 20
	// The cold store may hang, so the queries that need it get only these parts of the first two. Of one query's large memory only
	// the first coldCounted counts, so that it may still grow to queryMemory while its pages come.
	coldSmallMemory, coldLargeMemory, coldCounted = 96 << 20, 192 << 20, 96 << 20
	// queryMemory is the most that one query may take, and streamMemory the most of that for its streams.
	queryMemory, streamMemory = 240 << 20, 64 << 20
	// admissionTimeout is how long a query waits for memory before it is refused. A bulk one waits only bulkTimeout, since those that
	// hold its memory run for long.
	admissionTimeout, bulkTimeout = 2 * time.Second, 500 * time.Millisecond
	// spareBytes is what a query has for Reserve from the start.
	spareBytes = 128 << 10

	// A small query's first pages share maxPageBytes. Each has from minPageBytes to smallPageBytes, which holds one meter's week.
	smallPageBytes, minPageBytes = 192 << 10, 16 << 10
	// No page is limited to less than leastPageBytes.
	leastPageBytes = 2 << 10
	// boundBytes is what the bound of a step takes in a list or a request.
	boundBytes = 16
)

// headroom is how much of largeMemory a new query must leave free: for those that have begun to grow, and for middling ones.
var headroom = [...]int{middling: 32 << 20, bulk: 96 << 20}

// coldHeadroom is the same for coldLargeMemory.
var coldHeadroom = [...]int{bulk: 32 << 20}

var errRouterFull = rpc.Errorf(rpc.Overloaded, "this router is running as many queries as its memory, or the token's share of it, allows; ask again")

// memory is what an answer holds of its router's, in bytes.
type memory struct {
	small, large, coldSmall, coldLarge int // taken from those pools
	// used is how much of that memory the answer needs, and streams is the part of used that is for its streams.
	used, streams int
	expected      int // the query's Memory
}

// loans lends aheadMemory to large answers, in equal shares.
type loans struct{ lent, borrowers atomic.Int64 }

func (l *loans) limit() int { return aheadMemory / int(max(1, l.borrowers.Load())) }

func (l *loans) take(bytes int) bool {
	if l.lent.Add(int64(bytes)) > aheadMemory {
		l.give(bytes)
		return false
	}
	return true
}

func (l *loans) give(bytes int) { l.lent.Add(-int64(bytes)) }

func (a *Answer) patience() time.Duration { return min(admissionTimeout, a.deadline.Left()) }

// runBytes is the most that a decoded run takes.
func (a *Answer) runBytes() int { return runRows(len(a.Fields)) * 8 * (2 + 4*len(a.Fields)) }

// streamBytes returns the memory for pageBytes of pages and the requests of n streams. It is capped at streamMemory,
// since hundreds of requests are never all in flight.
func (a *Answer) streamBytes(n, pageBytes int) int {
	return min(streamMemory, n*boundBytes*len(a.steps.bounds)+pageBytes)
}

func (a *Answer) readsLabels() bool {
	return a.program.survey != nil && a.program.survey.labels.Object != ""
}

// needsBucket reports whether the answer may have to wait for the cold store.
func (a *Answer) needsBucket() bool { return a.mayBeCold || a.readsLabels() }

// takeCold counts bytes against a pool for the queries that need the cold store, if this is one, and adds them to held.
func (a *Answer) takeCold(from *pool, held *int, bytes, headroom int, by sched.Deadline) bool {
	if !a.needsBucket() || bytes == 0 {
		return true
	}
	taken := from.take(a.ctx, bytes, headroom, by.Left())
	if taken {
		*held += bytes
	}
	return taken
}

// takeLarge reports whether large memory came within the time. It leaves the headroom for a size.
func (a *Answer) takeLarge(bytes int, size size, wait time.Duration) bool {
	r, h, by := a.reader, &a.held, sched.After(a.reader.rt, wait)
	taken := a.takeCold(r.coldLarge, &h.coldLarge, min(bytes, coldCounted-h.coldLarge), coldHeadroom[size], by) && r.large.take(a.ctx, bytes, headroom[size], by.Left())
	if taken {
		h.large += bytes
	}
	return taken
}

func (a *Answer) freeSmall() {
	a.reader.small.give(a.ctx, a.held.small)
	a.reader.coldSmall.give(a.ctx, a.held.coldSmall)
	a.held.small, a.held.coldSmall = 0, 0
}

// beginSmall takes the memory for the first pages of n streams.
func (a *Answer) beginSmall(n, pageBytes int) error {
	bytes := a.streamBytes(n, n*pageBytes) + a.runBytes()
	r, by := a.reader, sched.After(a.reader.rt, a.patience())
	if !a.takeCold(r.coldSmall, &a.held.coldSmall, bytes+spareBytes, 0, by) || !r.small.take(a.ctx, bytes+spareBytes, 0, by.Left()) {
		return errRouterFull
	}
	a.held.small, a.held.streams, a.held.used = bytes+spareBytes, bytes, a.held.used+bytes
	a.fetcher.resize(0, n*pageBytes)
	return nil
}

// becomeLarge takes the memory for a large answer of n streams in place of any small memory, if it comes within the time.
func (a *Answer) becomeLarge(n int, size size, wait time.Duration) error {
	pages := 2*maxPageBytes + 4*n*leastPageBytes
	h, bytes := &a.held, a.streamBytes(n, pages)+a.runBytes()
	if !a.takeLarge(bytes+spareBytes+h.expected, size, wait) {
		return errRouterFull
	}
	a.freeSmall()
	h.used, h.streams = h.used-h.streams+bytes, bytes
	a.large = true
	a.reader.loans.borrowers.Add(1)
	a.fetcher.enlarge(pages)
	return nil
}

// addStream takes the memory for a further stream of a large answer.
func (a *Answer) addStream(pageBytes int) error {
	bytes := max(0, min(streamMemory-a.held.streams, a.streamBytes(1, pageBytes)))
	a.held.streams += bytes
	a.fetcher.resize(1, pageBytes)
	return a.Reserve(bytes)
}

// Reserve takes bytes from the query's memory budget until the answer is closed.
func (a *Answer) Reserve(bytes int) error {
	const grant = 1 << 20
	h := &a.held
	h.used += bytes
	if h.used <= h.small+h.large {
		return nil
	}
	if h.used > queryMemory {
		return rpc.Errorf(rpc.Invalid, "the query needs more than its %d MiB of memory; choose a longer step, a shorter range or fewer meters", queryMemory>>20)
	}
	if !a.takeLarge(max(h.used-h.small-h.large, grant), small, a.patience()) {
		return errRouterFull
	}
	return nil
}

func (a *Answer) freeMemory() {
	a.fetcher.close()
	a.freeSmall()
	a.reader.large.give(a.ctx, a.held.large)
	a.reader.coldLarge.give(a.ctx, a.held.coldLarge)
	if a.large {
		a.reader.loans.borrowers.Add(-1)
	}
}
