package witness

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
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
	// An object is removed once coldCover others cover it. A listing need not be atomic, and must not miss both it and what replaces it.
	coldCover = 8
	// maxColdCalls bounds the calls that a cold store which hangs can hold.
	maxColdCalls   = 64
	coldRetryPause = time.Second
)

var (
	errColdSilent = errors.New("the cold store does not answer")
	errColdMoved  = errors.New("that witness is not the cold store which this node knows")
)

// Cold is a store's way to the registers in the cold store.
type Cold struct {
	Runtime sched.Runtime
	Node    string
	View    func() *cluster.View
	Site    func() uint64
	Open    func(url string) (bucket.Bucket, error)

	latest bucket.Latest

	mu    sync.Mutex
	calls int
	kept  states // as last listed
	// err is set from the Elapsed time checkedAt, when the last check began, until that has succeeded.
	err       error
	checkedAt time.Duration
}

// Exchange is like the function Exchange, for a name from cluster.View.ColdWitness.
func (c *Cold) Exchange(name string, group timeline.GroupID, offer State, timeout time.Duration) (State, error) {
	c.mu.Lock()
	crowded := c.calls == maxColdCalls
	c.calls = min(c.calls+1, maxColdCalls)
	if now := c.Runtime.Elapsed(); offer.Record.Term != 0 && c.err == nil && now >= c.checkedAt+checkPause {
		c.err, c.checkedAt = errColdSilent, now
		c.Runtime.Go(func() { c.check(name, group, offer) })
	}
	c.mu.Unlock()
	if crowded {
		return State{}, errColdSilent
	}
	var state State
	var err error
	done := c.Runtime.NewSignal()
	c.Runtime.Go(func() {
		state, err = c.exchange(name, group, offer, false)
		done.Notify()
		c.mu.Lock()
		defer c.mu.Unlock()
		c.calls--
	})
	if !done.Wait(timeout) {
		return State{}, errColdSilent
	}
	return state, err
}

// check writes a state even if it is there already, and repeats that until it succeeds within ColdTimeout. Once an election needs the
// cold store, it is too late to find it full or slow. And once it is off the lists, nothing else would show that it works again.
func (c *Cold) check(name string, group timeline.GroupID, offer State) {
	for ; ; sched.Sleep(c.Runtime, coldRetryPause) {
		allowed := sched.After(c.Runtime, ColdTimeout)
		_, err := c.exchange(name, group, offer, true)
		if errors.Is(err, errColdMoved) {
			err = nil
		} else if err == nil && allowed.Left() <= 0 {
			err = errors.New("it answers too slowly")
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
func (c *Cold) Kept(group timeline.GroupID) State {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.kept[group]
}

// Problems says whether the cold store fails as a witness. Control then takes it off the lists.
func (c *Cold) Problems() []cluster.Problem {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == nil || c.Runtime.Elapsed()-c.checkedAt < syncPatience {
		return nil
	}
	return []cluster.Problem{cluster.Problemf("cold_store_failing", "Store %s cannot use the cold store as a witness: %v", c.Node, c.err)}
}

func (c *Cold) bucketAt(url string) (bucket.Bucket, error) { return c.latest.At(url, c.Open) }

func (c *Cold) exchange(name string, group timeline.GroupID, offer State, rewrite bool) (State, error) {
	view := c.View()
	if name != view.ColdWitness(c.Site()) {
		return State{}, errColdMoved
	}
	b, err := c.bucketAt(view.Settings.ColdURL)
	if err != nil {
		return State{}, err
	}
	f := folder{b, fmt.Sprintf("%s%s-%x/%d/", ColdPrefix, view.Cluster, c.Site(), group)}
	// The read comes before any write, so that another leader's record of the same number stands. Only a write needs the bucket recognized,
	// since another has no record for the group's list. If a write is likely, the two requests go side by side.
	var state State
	var foreign error
	recognize := func() { foreign = objstore.Recognize(b, view.Cluster, view.BucketNonce) }
	likelyWrite := rewrite || !c.Kept(group).covers(offer)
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
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.kept == nil {
		c.kept = states{}
	}
	c.kept[group] = state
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
	c.Runtime.Go(func() { f.remove(spent) })
	return merged, err
}

// folder is one group's register in a bucket.
type folder struct {
	bucket bucket.Bucket
	prefix string
}

// read returns the register, and the states whose objects may go.
func (f folder) read() (merged State, spent []State, err error) {
	var all []State
	err = f.bucket.List(f.prefix, func(name string, _ int64) error {
		if state, ours := parseName(strings.TrimPrefix(name, f.prefix)); ours {
			all = append(all, state)
		}
		return nil
	})
	for _, state := range all {
		covering := 0
		for _, other := range all {
			if other.covers(state) {
				covering++
			}
		}
		if merged = merged.Merge(state); covering > coldCover {
			spent = append(spent, state)
		}
	}
	return merged, spent, err
}

func (f folder) add(s State) error { return f.bucket.Put(f.prefix+s.name(), strings.NewReader(""), 0) }

func (f folder) remove(spent []State) {
	for _, s := range spent {
		_ = f.bucket.Delete(f.prefix + s.name()) // the next write tries again
	}
}

// name returns the state's numbers in base 36, joined by hyphens.
func (s State) name() string {
	r := s.Record
	var words []string
	for _, n := range slices.Concat([]uint64{s.Term, r.Term, r.Seq, r.Leader, uint64(len(r.InSync))}, r.InSync, r.Lists) {
		words = append(words, strconv.FormatUint(n, 36))
	}
	return strings.Join(words, "-")
}

// parseName returns false for a name that no state has, such as a folder's marker or another program's copy.
func parseName(name string) (State, bool) {
	const head = 5
	var n []uint64
	for word := range strings.SplitSeq(name, "-") {
		number, err := strconv.ParseUint(word, 36, 64)
		if err != nil {
			return State{}, false
		}
		n = append(n, number)
	}
	if len(n) < head || n[4] > uint64(len(n)-head) {
		return State{}, false
	}
	return State{Term: n[0], Record: Record{n[1], n[2], n[3], n[head : head+n[4]], n[head+n[4]:]}}, true
}
