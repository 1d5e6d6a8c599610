package query

import (
	"errors"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Every query begins small: its first pages are short, and its memory comes from a pool of its own. One that they do not
// finish is large, and so is one that spans partitions. So no number of large queries takes the memory or the places that small ones need.

const (
	// smallMemory and largeMemory are shared by all the queries of a router, and so bound how many run at once.
	smallMemory, largeMemory = 192 << 20, 320 << 20
	// queryMemory is the most that one query may take, and streamMemory the most of that for its streams.
	queryMemory, streamMemory = 240 << 20, 64 << 20
	// admissionTimeout is how long a query waits for memory before it is refused.
	admissionTimeout = 2 * time.Second
	// spareBytes is what a small query has for Reserve.
	spareBytes = 128 << 10

	// The groups of one query share sharedPageBytes, but each may send minPageBytes. A small page holds one meter's week.
	sharedPageBytes, smallPageBytes, minPageBytes = 8 << 20, 192 << 10, 16 << 10
	// aheadBytes is how much more they may send ahead.
	aheadBytes = 32 << 20
	// boundBytes is what the bound of a step takes in a list or a request.
	boundBytes = 16
)

var (
	errRouterFull = rpc.Errorf(rpc.Overloaded, "this router is running as many queries as its memory, or the token's share of it, allows; ask again")
	errMustWait   = errors.New("the query is large, and must wait for its memory")
)

// memory is what an answer holds of its router's, in bytes.
type memory struct {
	small, large int // taken from those pools
	// used is how much of that it needs, and streams how much of that is for its streams.
	used, streams int
}

func (a *Answer) patience() time.Duration { return min(admissionTimeout, a.deadline.Left()) }

// streamBytes is the memory for a request, so many bytes of pages and one decoded run, in each of n streams. Hundreds of
// streams are never all at their largest.
func (a *Answer) streamBytes(n, pageBytes int) int {
	return min(streamMemory, n*(boundBytes*len(a.steps.bounds)+pageBytes+column.MaxRows*8*(2+4*len(a.Fields))))
}

// beginSmall takes the memory for the first pages of n streams.
func (a *Answer) beginSmall(n, pageBytes int) error {
	bytes := a.streamBytes(n, pageBytes)
	if !a.reader.small.take(a.ctx, bytes+spareBytes, a.patience()) {
		return errRouterFull
	}
	a.held.small, a.held.streams, a.held.used = bytes+spareBytes, bytes, a.held.used+bytes
	return nil
}

// becomeLarge takes the memory for two full pages of n streams in place of the small ones, if it comes within the time.
func (a *Answer) becomeLarge(n, pageBytes int, wait time.Duration) bool {
	h, bytes := &a.held, a.streamBytes(n, 2*pageBytes)
	if !a.reader.large.take(a.ctx, bytes+spareBytes, wait) {
		return false
	}
	a.reader.small.give(a.ctx, h.small)
	h.small, h.large, h.used, h.streams = 0, h.large+bytes+spareBytes, h.used-h.streams+bytes, bytes
	a.calls.large.Store(true)
	return true
}

// addStream takes the memory for a further stream of a large answer.
func (a *Answer) addStream(pageBytes int) error {
	bytes := min(streamMemory-a.held.streams, a.streamBytes(1, 2*pageBytes))
	a.held.streams += bytes
	return a.Reserve(bytes)
}

// deepen lets each stream fetch more pages ahead if the router has memory to spare. Rows are merged in order of meter, so the
// other groups would otherwise wait while one has the next meters. A page of every stream takes so many bytes.
func (a *Answer) deepen(bytes int) {
	more := aheadBytes / bytes
	if a.reader.large.has(more*bytes+largeMemory*2/3) && a.reader.large.take(a.ctx, more*bytes, 0) {
		a.depth, a.held.large, a.held.used = a.depth+more, a.held.large+more*bytes, a.held.used+more*bytes
	}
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
	more := max(h.used-h.small-h.large, grant)
	if !a.reader.large.take(a.ctx, more, a.patience()) {
		return errRouterFull
	}
	h.large += more
	return nil
}

func (a *Answer) freeMemory() {
	a.reader.small.give(a.ctx, a.held.small)
	a.reader.large.give(a.ctx, a.held.large)
}
