package query

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// mostQueryMemory is the most that one query may take, on a router that has room for that. A modest one takes a modestPart of it.
const mostQueryMemory, modestPart = 240 << 20, 16

type ownerKey struct{}

// WithOwner names whose share of the router's memory the queries of a context take.
func WithOwner(ctx context.Context, owner string) context.Context {
	return context.WithValue(ctx, ownerKey{}, admit.Owner(owner))
}

func ownerOf(ctx context.Context) admit.Owner {
	owner, _ := ctx.Value(ownerKey{}).(admit.Owner)
	return owner
}

// A share is a part of the memory of a router's queries.
type share struct {
	*admit.Budget
	// progress grows while stores answer the calls of the queries that hold it, or have them in a queue. Some of it will then come free.
	progress atomic.Int64
	busy     atomic.Int64  // the holders that are computing, and so cannot tell of their progress
	openings *admit.Budget // see awaitOpening
}

func (s *share) open(rt sched.Runtime, memory *admit.Budget) {
	// One token gets no more of the memory, and whoever has an opening should not have to wait for that.
	const tokensPart = 0.75
	s.Budget, s.openings = memory, admit.NewBudget(rt, "openings", int64(tokensPart*float64(memory.Ceiling())))
}

// shares divides the memory of a router's queries. Each size of query begins in a share of its own, so that no number of
// large ones shuts out a small one. The cold store may hang, so the queries that need it are apart too.
type shares struct {
	usual     *admit.Budget // all but whole
	hot, cold [sizes]share
	growth    share         // what answers need beyond their start, bit by bit
	modest    *admit.Budget // the same for impatient requests while they are small, so that larger ones cannot shut them out
	whole     *admit.Budget // all that an answer may ever need, once growth has run out
	ahead     *admit.Budget
	borrowers atomic.Int64 // the large answers, which have equal parts of ahead
	perQuery  int
}

func newShares(rt sched.Runtime, all *admit.Budget) *shares {
	// Nothing else can take the room for one whole answer, so the first that waits for it always gets it.
	const wholeShare = 0.3
	s := &shares{whole: all.Part("whole", 0, wholeShare), usual: all.Part("usual", all.FloorShare(), 1-wholeShare)}
	part := func(name string, ofFloor, ceiling float64) *admit.Budget {
		return s.usual.Part(name, ofFloor*s.usual.FloorShare(), ceiling)
	}
	for size, ceiling := range [sizes]float64{small: 0.3, listing: 0.2, middling: 0.2, bulk: 0.35} {
		name := [sizes]string{"small", "list", "middling", "bulk"}[size]
		s.hot[size].open(rt, part(name, 0.08, ceiling))
		s.cold[size].open(rt, part(name+"_cold", 0.08, ceiling))
	}
	s.growth.Budget, s.modest = part("growth", 0.1, 0.5), part("modest", 0.1, 0.2)
	s.ahead = part("ahead", 0, 0.16)
	s.perQuery = int(min(mostQueryMemory, s.whole.Ceiling()))
	return s
}

// Progress returns a count that grows while stores work on any of the Reader's queries, or have them in a queue.
func (r *Reader) Progress() (sum int64) {
	for size := range sizes {
		sum += r.shares.hot[size].progress.Load() + r.shares.cold[size].progress.Load()
	}
	return sum
}

// readAheadLimit returns how much one large answer may borrow to read ahead.
func (s *shares) readAheadLimit() int {
	return int(min(mostAhead, s.ahead.Ceiling()/max(1, s.borrowers.Load())))
}

// Turns bounds how many of something run at once, and shares them fairly among owners.
type Turns struct{ budget *admit.Budget }

// NewTurns returns n Turns.
func NewTurns(rt sched.Runtime, n int) Turns { return Turns{admit.NewBudget(rt, "turns", int64(n))} }

// NewTurns returns n Turns on the Reader's runtime.
func (r *Reader) NewTurns(n int) Turns { return NewTurns(r.rt, n) }

// Take waits for a turn until the context ends. Give must follow, unless it fails.
func (t Turns) Take(ctx context.Context) error {
	const poll = 250 * time.Millisecond
	if err := ctx.Err(); err != nil {
		return err
	}
	request := t.budget.Ask(ownerOf(ctx), 1)
	for !request.Wait(poll) {
		if ctx.Err() != nil && !request.Withdraw() {
			return ctx.Err()
		}
	}
	return nil
}

// Give ends a turn that was taken with the context.
func (t Turns) Give(ctx context.Context) { t.budget.Give(ownerOf(ctx), 1) }
