package query

import (
	"context"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// greed limits an owner's share of a pool to that many times the memory that is left free. So a lone owner gets at most
// three quarters, and several come to equal shares and leave room for a newcomer.
const greed = 3

type ownerKey struct{}

// WithOwner names whose share of the router's memory the queries of a context take.
func WithOwner(ctx context.Context, owner string) context.Context {
	return context.WithValue(ctx, ownerKey{}, owner)
}

// A pool is memory that queries share. Those with no owner take it in order of arrival.
type pool struct {
	rt   sched.Runtime
	room *sched.Semaphore

	mu        sync.Mutex
	unclaimed int
	claims    map[string]int // by owner
	freed     sched.Watch
}

func newPool(rt sched.Runtime, bytes int) *pool {
	return &pool{rt: rt, room: sched.NewSemaphore(rt, int64(bytes)), unclaimed: bytes, claims: map[string]int{}}
}

// Turns bounds how many of something run at once, and shares them among owners as a pool does.
type Turns struct{ pool *pool }

// NewTurns returns n Turns.
func NewTurns(rt sched.Runtime, n int) Turns { return Turns{newPool(rt, n)} }

// NewTurns returns n Turns on the Reader's runtime.
func (r *Reader) NewTurns(n int) Turns { return NewTurns(r.rt, n) }

// Take waits for a turn until the context ends. Give must follow, unless it fails.
func (t Turns) Take(ctx context.Context) error {
	for ctx.Err() == nil {
		if t.pool.take(ctx, 1, 0, time.Second) {
			return nil
		}
	}
	return ctx.Err()
}

// Give ends a turn that was taken with the context.
func (t Turns) Give(ctx context.Context) { t.pool.give(ctx, 1) }

// take reports whether the memory came within the time, with headroom more left free.
func (p *pool) take(ctx context.Context, bytes, headroom int, wait time.Duration) bool {
	owner, owned := ctx.Value(ownerKey{}).(string)
	if !owned {
		return p.room.AcquireLeaving(int64(bytes), int64(headroom), wait)
	}
	deadline := sched.After(p.rt, wait)
	if !p.freed.Await(p.rt, wait, func() bool { return p.claim(owner, bytes, headroom) }) {
		return false
	}
	taken := p.room.AcquireLeaving(int64(bytes), int64(headroom), max(0, deadline.Left()))
	if !taken {
		p.unclaim(owner, bytes)
	}
	return taken
}

func (p *pool) give(ctx context.Context, bytes int) {
	if bytes == 0 {
		return
	}
	p.room.Release(int64(bytes))
	if owner, owned := ctx.Value(ownerKey{}).(string); owned {
		p.unclaim(owner, bytes)
	}
}

func (p *pool) claim(owner string, bytes, headroom int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if held := p.claims[owner]; held > 0 && held+bytes > greed*(p.unclaimed-headroom-bytes) {
		return false
	}
	p.claims[owner] += bytes
	p.unclaimed -= bytes
	return true
}

func (p *pool) unclaim(owner string, bytes int) {
	p.mu.Lock()
	p.unclaimed += bytes
	p.claims[owner] -= bytes
	if p.claims[owner] == 0 {
		delete(p.claims, owner)
	}
	p.mu.Unlock()
	p.freed.Changed()
}
