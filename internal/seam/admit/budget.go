package admit

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// greed limits what an owner holds to that many times what it leaves free. So a lone owner gets at most three quarters of a
// Budget, and several come to equal shares and leave room for a newcomer.
const greed = 3

// An Owner is whoever a Budget is shared fairly among, such as a token or a sender.
type Owner string

// Nobody is the Owner of work that has no one to share with, and may take all of a Budget.
const Nobody Owner = ""

// A Budget is an amount of memory, and a node in a tree of such amounts.
//
// Fixed pools either add up to more than the process has, or leave most of it unused. So the ceilings of a Budget's parts
// may add up to more than its own, and a part grows only while every Budget above it has room. Its floor is kept for it even while
// it is unused, so no part can shut another out.
//
// The whole tree has one mutex. Ask once for a request, a page or a buffer, and never for a point.
type Budget struct {
	tree           *tree
	parent         *Budget
	name           string
	floor, ceiling int64

	// The tree's mutex guards the rest.
	parts     []*Budget
	own       int64 // held directly, and not through a part
	committed int64 // own, plus the claim of each part
	held      map[Owner]int64
	waiting   []*Request        // in order of arrival
	reclaim   func(bytes int64) // may be nil
}

type tree struct {
	rt sched.Runtime

	mu      sync.Mutex
	awaited []*Budget // those with Requests that wait
	caches  []*Budget // those that can be reclaimed
}

// NewBudget returns the root of a tree. Its unit need not be bytes: a Budget of n also shares n turns among owners.
func NewBudget(rt sched.Runtime, name string, size int64) *Budget {
	return &Budget{tree: &tree{rt: rt}, name: name, ceiling: size, held: map[Owner]int64{}}
}

// Part adds a Budget below this one. Its floor and its ceiling are fractions of this one's ceiling, and the floor stops at the ceiling.
func (b *Budget) Part(name string, floor, ceiling float64) *Budget {
	if floor < 0 || ceiling <= 0 || ceiling > 1 {
		panic(fmt.Sprintf("admit: part %s has a floor of %v and a ceiling of %v", name, floor, ceiling))
	}
	part := &Budget{tree: b.tree, parent: b, name: name, held: map[Owner]int64{}}
	part.floor = int64(min(floor, ceiling) * float64(b.ceiling))
	part.ceiling = int64(ceiling * float64(b.ceiling))
	b.tree.mu.Lock()
	defer b.tree.mu.Unlock()
	b.parts = append(b.parts, part)
	b.commit(part.floor)
	return part
}

// FloorShare returns the Budget's floor as a fraction of its ceiling. Parts whose floors add up to no more than that keep nothing
// further from the rest of the tree.
func (b *Budget) FloorShare() float64 { return float64(b.floor) / float64(b.ceiling) }

// Ceiling returns the most that the Budget can ever hold.
func (b *Budget) Ceiling() int64 { return b.ceiling }

// Free returns how much Nobody could take now.
func (b *Budget) Free() int64 {
	b.tree.mu.Lock()
	defer b.tree.mu.Unlock()
	return b.free()
}

// Used returns how much the Budget and its parts hold.
func (b *Budget) Used() int64 {
	b.tree.mu.Lock()
	defer b.tree.mu.Unlock()
	return b.used()
}

// Take reports whether the bytes came within the wait, which may be zero. If so, Give must follow.
func (b *Budget) Take(owner Owner, bytes int64, wait time.Duration) bool {
	r := b.Ask(owner, bytes)
	return r.Wait(wait) || r.Withdraw()
}

// Try is Take for Nobody, with no wait. It is for a caller that can do without, or make room.
func (b *Budget) Try(bytes int64) bool {
	b.tree.mu.Lock()
	defer b.tree.mu.Unlock()
	fits := len(b.waiting) == 0 && bytes <= b.free()
	if fits {
		b.add(Nobody, bytes)
	}
	return fits
}

// Give returns bytes that the owner took, or was charged.
func (b *Budget) Give(owner Owner, bytes int64) { b.Charge(owner, -bytes) }

// Charge counts memory that is in use already, whether or not there is room for it. Others then wait until it is given back.
func (b *Budget) Charge(owner Owner, bytes int64) {
	if bytes == 0 {
		return
	}
	b.tree.mu.Lock()
	defer b.tree.mu.Unlock()
	b.add(owner, bytes)
	if bytes < 0 {
		b.tree.grant()
	}
}

// Set states how much Nobody holds. It is for memory that is measured from time to time, and whose user keeps within the result:
// the most that it may hold, given what the rest of the tree holds now. Caches do not count against that, and shrink as it grows.
func (b *Budget) Set(bytes int64) (most int64) {
	most, excess, caches := b.set(bytes)
	for _, cache := range caches {
		if used := cache.Used(); excess > 0 && used > 0 {
			cache.reclaim(min(excess, used))
			excess -= used - cache.Used()
		}
	}
	return most
}

func (b *Budget) set(bytes int64) (most, excess int64, caches []*Budget) {
	t := b.tree
	t.mu.Lock()
	defer t.mu.Unlock()
	b.add(Nobody, -b.held[Nobody])
	free := b.free()
	for _, cache := range t.caches {
		cache.commit(-cache.own)
	}
	most = b.free()
	for _, cache := range t.caches {
		cache.commit(cache.own)
	}
	b.add(Nobody, bytes)
	t.grant()
	return most, min(bytes, most) - free, t.caches
}

// Reclaim makes the Budget that of a cache. The function must give back at least so many bytes if it can, and must not wait.
func (b *Budget) Reclaim(giveBack func(bytes int64)) {
	b.tree.mu.Lock()
	defer b.tree.mu.Unlock()
	b.reclaim = giveBack
	b.tree.caches = append(b.tree.caches, b)
}

// claim is what the Budget counts for in its parent.
func (b *Budget) claim() int64 { return max(b.floor, b.committed) }

func (b *Budget) commit(bytes int64) {
	before := b.claim()
	b.committed += bytes
	if change := b.claim() - before; change != 0 && b.parent != nil {
		b.parent.commit(change)
	}
}

func (b *Budget) add(owner Owner, bytes int64) {
	held := b.held[owner] + bytes
	switch {
	case held < 0:
		panic(fmt.Sprintf("admit: %q gives back %d more of %s than it holds", owner, -held, b.name))
	case held == 0:
		delete(b.held, owner)
	default:
		b.held[owner] = held
	}
	b.own += bytes
	b.commit(bytes)
}

func (b *Budget) free() int64 {
	free := max(0, b.ceiling-b.committed)
	if b.parent == nil {
		return free
	}
	unusedFloor := max(0, b.floor-b.committed)
	return min(free, unusedFloor+b.parent.free())
}

func (b *Budget) used() int64 {
	used := b.own
	for _, part := range b.parts {
		used += part.used()
	}
	return used
}

// BudgetStats describes one Budget.
type BudgetStats struct {
	Name          string // its path from the Budget that was asked, such as "queries/large"
	Ceiling, Used int64
	Waiting       int // Requests
}

// Stats describes all the Budgets below this one, each before its own parts.
func (b *Budget) Stats() []BudgetStats {
	b.tree.mu.Lock()
	defer b.tree.mu.Unlock()
	return b.appendStats(nil, "")
}

func (b *Budget) appendStats(stats []BudgetStats, prefix string) []BudgetStats {
	for _, part := range b.parts {
		name := prefix + part.name
		stats = append(stats, BudgetStats{name, part.ceiling, part.used(), len(part.waiting)})
		stats = part.appendStats(stats, name+"/")
	}
	return stats
}

// A Request is one task's place in a Budget's queue. The owner that holds least goes first, and its oldest Request.
type Request struct {
	budget  *Budget
	owner   Owner
	bytes   int64
	signal  sched.Signal // nil if it was granted at once
	granted bool         // the tree's mutex guards this
}

// Ask joins the queue for some bytes. Either Wait must succeed, or Withdraw must follow.
func (b *Budget) Ask(owner Owner, bytes int64) *Request {
	r := &Request{budget: b, owner: owner, bytes: bytes}
	b.tree.mu.Lock()
	defer b.tree.mu.Unlock()
	if free := b.free(); bytes == 0 || len(b.waiting) == 0 && r.isFair(free) && bytes <= free {
		b.add(owner, bytes)
		r.granted = true
		return r
	}
	if len(b.waiting) == 0 {
		b.tree.awaited = append(b.tree.awaited, b)
	}
	r.signal = b.tree.rt.NewSignal()
	b.waiting = append(b.waiting, r)
	b.tree.grant()
	return r
}

// Wait reports whether the bytes came within the timeout. If not, the Request keeps its place, and Wait may be called again.
func (r *Request) Wait(timeout time.Duration) bool { return r.signal == nil || r.signal.Wait(timeout) }

// Withdraw leaves the queue, and reports whether the bytes have come meanwhile. They must then be given back as usual.
func (r *Request) Withdraw() (granted bool) {
	b := r.budget
	b.tree.mu.Lock()
	defer b.tree.mu.Unlock()
	if !r.granted {
		b.waiting = without(b.waiting, r)
		b.tree.grant() // it may have held up smaller ones
	}
	return r.granted
}

// isFair reports whether the Request keeps its owner within its share.
func (r *Request) isFair(free int64) bool {
	held := r.budget.held[r.owner]
	return r.owner == Nobody || held == 0 || held+r.bytes <= greed*(free-r.bytes)
}

// grant serves the Requests that there is room for.
func (t *tree) grant() {
	t.awaited = slices.DeleteFunc(t.awaited, func(b *Budget) bool {
		for r := b.next(); r != nil; r = b.next() {
			b.waiting = without(b.waiting, r)
			b.add(r.owner, r.bytes)
			r.granted = true
			r.signal.Notify()
		}
		return len(b.waiting) == 0
	})
}

// next returns the Request whose turn it is, if there is room for it. Smaller ones do not pass it, or it might wait for ever.
func (b *Budget) next() (first *Request) {
	free := b.free()
	if free == 0 {
		return nil
	}
	for i, r := range b.waiting {
		// Thousands may wait, and most are like the one before.
		isRepeat := i > 0 && r.bytes >= b.waiting[i-1].bytes && r.owner == b.waiting[i-1].owner
		if isRepeat || r.bytes > b.ceiling || !r.isFair(free) {
			continue
		}
		if first == nil || b.held[r.owner] < b.held[first.owner] {
			first = r
		}
		if b.held[first.owner] == 0 {
			break
		}
	}
	if first == nil || first.bytes > free {
		return nil
	}
	return first
}

func without[T comparable](list []T, item T) []T {
	if i := slices.Index(list, item); i >= 0 {
		return slices.Delete(list, i, i+1)
	}
	return list
}
