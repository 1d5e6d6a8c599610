package witness

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// A witness only keeps a maximum, so the cold store can be one with no conditional write. Each state is the name of an empty
// object, and the register is the merger of a folder's names.

const (
	// ColdPrefix begins the names of those objects.
	ColdPrefix = "wattshed-witness-"
	// ColdTimeout is the least time that an exchange with the cold store is given, since it takes up to three requests in a row.
	// A slower cold store is no witness: a failover makes two exchanges, and routers hold its writes for 3.5 s.
	ColdTimeout = 1300 * time.Millisecond
	// maxColdCalls bounds the calls that a cold store which hangs can hold.
	maxColdCalls   = 64
	coldRetryPause = time.Second
)

var (
	errColdSilent = errors.New("the cold store does not answer")
	errColdMoved  = errors.New("that witness is no cold store that this node can use")
)

// Cold is a node's way to the registers in the cold store.
type Cold struct {
	Runtime sched.Runtime
	Node    string
	View    func() *cluster.View
	Site    func() uint64
	Open    func(url string) (bucket.Bucket, error)

	tidier bucket.Tidier

	mu sync.Mutex
	// After a move, a group needs the former bucket until it has committed a list that names the present one.
	present, former coldBucket
	// err is set from the Elapsed time checkedAt, when the last check of the present bucket began, until that has succeeded.
	err       error
	checkedAt time.Duration
}

// coldBucket is what a node knows of one bucket. Cold's lock guards all but latest.
type coldBucket struct {
	latest bucket.Latest
	calls  int
	kept   states // as last listed
	missed bool   // the node's own last exchange failed
}

// find returns the bucket that a witness's name stands for, or nil.
func (c *Cold) find(name string) (_ *coldBucket, url string) {
	switch view, site := c.View(), c.Site(); name {
	case view.ColdWitness(site):
		return &c.present, view.Settings.ColdURL
	case view.FormerColdWitness(site):
		return &c.former, view.FormerColdURL
	}
	return nil, ""
}

// Exchange is like the function Exchange, for a name from cluster.View.ColdWitness. It needs the cold store's key.
func (c *Cold) Exchange(name string, group timeline.GroupID, offer State, timeout time.Duration) (State, error) {
	return c.attempt(name, group, offer, timeout, func() {})
}

// attempt makes an exchange over the node's own link. If that begins a check which does not pass in time, it calls alert.
func (c *Cold) attempt(name string, group timeline.GroupID, offer State, timeout time.Duration, alert func()) (State, error) {
	b, url := c.find(name)
	if b == nil {
		return State{}, errColdMoved
	}
	c.mu.Lock()
	crowded := b.calls == maxColdCalls
	b.calls = min(b.calls+1, maxColdCalls)
	if now := c.Runtime.Elapsed(); b == &c.present && offer.Record.Term != 0 && c.err == nil && now >= c.checkedAt+checkPause {
		c.err, c.checkedAt = errColdSilent, now
		c.Runtime.Go(func() { c.check(name, group, offer, alert) })
	}
	c.mu.Unlock()
	if crowded {
		return State{}, errColdSilent
	}
	var state State
	var err error
	done := c.Runtime.NewSignal()
	c.Runtime.Go(func() {
		state, err = c.exchange(b, url, group, offer, false)
		done.Notify()
		c.mu.Lock()
		defer c.mu.Unlock()
		b.calls--
	})
	answered := done.Wait(timeout)
	c.mu.Lock()
	defer c.mu.Unlock()
	if b.missed = !answered || err != nil; !answered {
		return State{}, errColdSilent
	}
	return state, err
}

// check writes a state even if it is there already, and repeats that until it succeeds within ColdTimeout. Once an election needs the
// cold store, it is too late to find it full or slow. And once it is off the lists, nothing else would show that it works again.
//
// A store that leads nothing makes no check, and control would take it to reach the cold store. So alert has the other stores try.
func (c *Cold) check(name string, group timeline.GroupID, offer State, alert func()) {
	passed := c.Runtime.NewSignal()
	defer passed.Notify()
	c.Runtime.Go(func() {
		if !passed.Wait(ColdTimeout) {
			alert()
		}
	})
	for ; ; sched.Sleep(c.Runtime, coldRetryPause) {
		var err error
		if b, url := c.find(name); b == &c.present {
			allowed := sched.After(c.Runtime, ColdTimeout)
			if _, err = c.exchange(b, url, group, offer, true); err == nil && allowed.Left() <= 0 {
				err = errors.New("it answers too slowly")
			}
		}
		c.mu.Lock()
		c.err = err
		c.mu.Unlock()
		if err == nil {
			return
		}
	}
}

// Kept returns what the cold store had of a group when this node last asked.
func (c *Cold) Kept(group timeline.GroupID) State { return c.keptIn(&c.present, group) }

func (c *Cold) keptIn(b *coldBucket, group timeline.GroupID) State {
	c.mu.Lock()
	defer c.mu.Unlock()
	return b.kept[group]
}

func (c *Cold) keep(b *coldBucket, group timeline.GroupID, state State) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if b.kept == nil {
		b.kept = states{}
	}
	b.kept[group] = state
}

// Problems says whether the cold store fails this node as a witness. Control takes it off the list of a group that has too few other ways.
func (c *Cold) Problems() []cluster.Problem {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == nil || c.Runtime.Elapsed()-c.checkedAt < syncPatience {
		return nil
	}
	return []cluster.Problem{cluster.Problemf("cold_store_failing", "Store %s cannot use the cold store as a witness: %v", c.Node, c.err)}
}

func (c *Cold) exchange(at *coldBucket, url string, group timeline.GroupID, offer State, rewrite bool) (State, error) {
	view := c.View()
	b, err := at.latest.At(url, c.Open)
	if err != nil {
		return State{}, err
	}
	f := folder{b, fmt.Sprintf("%s%s-%x/%d/", ColdPrefix, view.Cluster, c.Site(), group)}
	// The read comes before any write, so that another leader's record of the same number stands. Only a write needs the bucket recognized,
	// since another has no record for the group's list. If a write is likely, the two requests go side by side.
	var state State
	var foreign error
	recognize := func() { foreign = objstore.Recognize(b, view.Cluster, view.BucketNonce) }
	likelyWrite := rewrite || !c.keptIn(at, group).covers(offer)
	err = sched.Parallel(c.Runtime, 2, 2, func(request int) (err error) {
		if request == 0 {
			state, _, err = f.read()
		} else if likelyWrite {
			recognize()
		}
		return err
	})
	if err == nil && (rewrite || !state.covers(offer)) {
		if !likelyWrite {
			recognize()
		}
		if err = foreign; err == nil {
			state, err = c.write(f, state.Merge(offer))
		}
	}
	if err != nil {
		return State{}, err
	}
	c.keep(at, group, state)
	return state, nil
}

// write adds a state to a register, and returns all that this then holds.
func (c *Cold) write(f folder, state State) (State, error) {
	if err := f.add(state); err != nil {
		return State{}, err
	}
	merged, spent, err := f.read()
	if err == nil && !merged.covers(state) {
		err = errors.New("its listing lacks an object that it has just stored")
	}
	c.Runtime.Go(func() {
		f.remove(spent)
		c.tidier.Tidy(f.bucket, f.prefix)
	})
	return merged, err
}
