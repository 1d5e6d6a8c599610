package query

import (
	"context"
	"sync"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// If all requests waited for their next step of memory with the earlier ones in hand, none would end. So one that cannot grow also
// queues for all that it may ever need. Whoever has that never waits again, nor does any query that it makes, and at its end it frees
// its memory for the rest.

// A purse takes a step of at least growthStep, or leastStep if it is impatient.
const growthStep, leastStep = 1 << 20, 64 << 10

// A purse has the memory of one request, beyond that with which its first answer begins. Any task may use it.
type purse struct {
	shares *shares
	rt     sched.Runtime
	owner  admit.Owner
	// impatient is set if the request would rather begin again than wait with memory in hand. See Reader.Afford.
	impatient bool

	mu                   sync.Mutex
	needed               int
	modest, grown, whole int // taken from the shares of those names
	// answers counts the open ones, and from is the share in which the first began.
	answers int
	from    *share
	// refused is the most that it has needed in vain.
	refused int
	closed  bool
}

type purseKey struct{}

func (p *purse) open(ctx context.Context, r *Reader) *purse {
	p.shares, p.rt, p.owner = r.shares, r.rt, ownerOf(ctx)
	return p
}

func (p *purse) within(ctx context.Context) context.Context {
	return context.WithValue(ctx, purseKey{}, p)
}

// purseOf returns nil unless the context belongs to a request that has one.
func purseOf(ctx context.Context) *purse {
	p, _ := ctx.Value(purseKey{}).(*purse)
	return p
}

// need adds to what the purse needs, and reports whether it has all of that. It does not wait.
func (p *purse) need(bytes int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.needed += bytes
	return bytes < 0 || p.cover()
}

// cover takes what the purse lacks, if there is room. It needs the mutex.
func (p *purse) cover() bool {
	s, lacking := p.shares, p.needed-p.modest-p.grown-p.whole
	switch {
	case lacking <= 0 || p.closed:
		return true
	case p.whole > 0:
		// Each part of a request has its own limit, so the sum can pass one whole. Others then wait until that is repaid.
		s.whole.Charge(p.owner, int64(lacking))
		p.whole += lacking
		return true
	case p.impatient && p.grown == 0 && p.needed <= s.perQuery/modestPart:
		if step := max(lacking, leastStep); s.modest.Take(p.owner, int64(step), 0) {
			p.modest += step
			return true
		}
	}
	step := max(lacking+p.modest, growthStep)
	if !s.growth.Take(p.owner, int64(step), 0) {
		return false
	}
	s.modest.Give(p.owner, int64(p.modest))
	p.modest, p.grown = 0, p.grown+step
	return true
}

// wouldPass reports whether so much more is beyond the limit of an impatient request, which is one for all its parts.
func (p *purse) wouldPass(bytes int) bool {
	if !p.impatient {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.answers > 1 && p.needed+bytes > p.shares.perQuery
}

// overdrawn returns why a purse that has just lacked memory must not wait for it, if it must not.
func (p *purse) overdrawn() error {
	if !p.impatient {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.refused = max(p.refused, p.needed)
	return errRouterFull
}

// await waits until the purse has what it needs.
func (p *purse) await(ctx context.Context, deadline sched.Deadline) error {
	s := p.shares
	request, wait := s.whole.Ask(p.owner, int64(s.perQuery)), s.growth.inTurn(p.rt)
	for seen := wait.seen; !request.Wait(pollInterval); {
		err := wait.bear(ctx, deadline)
		if wait.seen != seen {
			// Those that wait for its start are getting nearer too.
			seen = wait.seen
			p.noteProgress(false)
		}
		if (p.need(0) || err != nil) && !request.Withdraw() {
			return err
		}
	}
	p.keepWhole()
	return nil
}

// keepWhole takes over the grant of all that a request may need, and gives back what that makes needless.
func (p *purse) keepWhole() {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.shares
	if p.closed || p.needed <= p.modest+p.grown+p.whole {
		s.whole.Give(p.owner, int64(s.perQuery))
		return
	}
	if p.whole += s.perQuery; p.needed <= p.whole {
		s.growth.Give(p.owner, int64(p.grown))
		p.grown = 0
	}
	p.cover()
}

func (p *purse) hasWhole() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.whole > 0
}

// noteProgress tells the requests that wait for memory that this one is getting on, by itself or only in a queue.
func (p *purse) noteProgress(own bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.from != nil {
		p.from.progress.Add(1)
	}
	if own && p.modest+p.grown+p.whole > 0 {
		p.shares.growth.progress.Add(1)
	}
}

func (p *purse) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.shares
	s.modest.Give(p.owner, int64(p.modest))
	s.growth.Give(p.owner, int64(p.grown))
	s.whole.Give(p.owner, int64(p.whole))
	p.modest, p.grown, p.whole, p.closed = 0, 0, 0, true
}
