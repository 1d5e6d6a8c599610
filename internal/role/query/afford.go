package query

import (
	"context"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// QueryMemory returns the most that one request may hold.
func (r *Reader) QueryMemory() int { return r.shares.perQuery }

// Afford runs work that keeps what it reads, and so grows by an amount that nobody knows beforehand. Its answers and its Holds never
// wait for memory with some in hand. Where they would have to, they fail, and the work must return an error. Afford then waits for
// several times as much, and runs it again. Within other such work it only runs it.
func (r *Reader) Afford(ctx context.Context, work func(context.Context) error) error {
	if purseOf(ctx) != nil {
		return work(ctx)
	}
	const growth = 4
	for ahead := 0; ; {
		refused, err := r.affordOnce(ctx, ahead, work)
		if err == nil || refused == 0 {
			return err
		}
		// Its parts together may need more than a query's memory. It must then not begin again with only that.
		ahead = max(min(growth*refused, r.shares.perQuery), refused+refused/growth)
	}
}

// affordOnce begins with some memory in hand, and returns how much more the work has needed in vain.
func (r *Reader) affordOnce(ctx context.Context, ahead int, work func(context.Context) error) (refused int, err error) {
	p := (&purse{impatient: true}).open(ctx, r)
	defer p.close()
	if !p.need(ahead) {
		if err := p.await(ctx, sched.After(r.rt, sched.Forever)); err != nil {
			return 0, err
		}
	}
	p.need(-ahead)
	err = work(p.within(ctx))
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.refused, err
}

// A Hold is some of the memory of the work that Afford runs. One task at a time may use it.
type Hold struct {
	purse *purse
	bytes int
}

// NewHold returns an empty Hold for a context that Afford has given.
func NewHold(ctx context.Context) *Hold { return &Hold{purse: purseOf(ctx)} }

// GrowTo makes the Hold have at least so many bytes. It costs nothing if it has, and returns tooLarge if its request never could.
func (h *Hold) GrowTo(bytes int, tooLarge error) error {
	if bytes <= h.bytes {
		return nil
	}
	p := h.purse
	p.mu.Lock()
	room := p.shares.perQuery - (p.needed - h.bytes)
	p.mu.Unlock()
	if bytes > room {
		return tooLarge
	}
	const aheadPart = 16
	more := min(room, bytes+bytes/aheadPart) - h.bytes
	if !p.need(more) {
		defer p.need(-more)
		return p.overdrawn()
	}
	h.bytes += more
	return nil
}

// Release leaves the memory to the rest of the work.
func (h *Hold) Release() {
	if h.bytes > 0 {
		h.purse.need(-h.bytes)
		h.bytes = 0
	}
}

// Busy tells the requests that wait for the Hold's memory that its work is getting on, until done is called.
func (h *Hold) Busy() (done func()) {
	p := h.purse
	p.mu.Lock()
	defer p.mu.Unlock()
	busy := flag(p.grown+p.whole > 0, 1)
	p.shares.growth.busy.Add(busy)
	return func() { p.shares.growth.busy.Add(-busy) }
}
