package witness

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// syncPatience is how long a request waits for the disk, and how long the disk may fail before status says so.
	syncPatience = 5 * time.Second
	// checkPause is how often a witness writes its files though nothing has changed. Once a member has failed too, it is too late
	// to find that the disk is dead.
	checkPause = 4 * time.Second
	retryPause = 200 * time.Millisecond
)

type states = map[timeline.GroupID]State

// Register holds the State of each group that a node keeps one for. It answers only with what is on its disk.
type Register struct {
	rt      sched.Runtime
	name    string
	files   files // used only by saveLoop
	wake    sched.Signal
	changed sched.Watch
	cold    atomic.Pointer[Cold] // nil unless the node is a store

	mu      sync.Mutex
	durable states // nil until the files have been read
	pending states // offers that the next sync is to add
	// restart names this start of the node, and upToDate has the groups whose leaders have named it: see State.Restart.
	restart  uint64
	upToDate map[timeline.GroupID]bool
	// checkAt is the Elapsed time from which even a repeated record is written.
	checkAt time.Duration
	// err is from the last attempt to read or write the files, and failures counts those that failed.
	err      error
	failures int
	// busy is set from the Elapsed time busySince until the disk has done what is asked of it.
	busy      bool
	busySince time.Duration
}

// Serve answers Exchange for the node of that name, with the files in its folder.
func Serve(rt sched.Runtime, fsys disk.FS, ep *rpc.Endpoint, name string) *Register {
	r := &Register{rt: rt, name: name, files: files{fs: fsys}, wake: rt.NewSignal(), pending: states{}, upToDate: map[timeline.GroupID]bool{}}
	rpc.HandleJSON(ep, rpc.KindWitness, r.serve)
	rt.Go(r.saveLoop)
	return r
}

func (r *Register) serve(_ string, req request) (state State, err error) {
	if cold := r.cold.Load(); cold != nil && cluster.IsColdWitness(req.Name) {
		return cold.Exchange(req.Name, req.Group, req.Offer, syncPatience)
	}
	if req.Name != r.name {
		return state, rpc.Errorf(rpc.Conflict, "this node is %s, and not %s", r.name, req.Name)
	}
	r.mu.Lock()
	failures := r.failures
	if now := r.rt.Elapsed(); !r.durable[req.Group].covers(req.Offer) || req.Offer.Record.Term != 0 && now >= r.checkAt {
		r.checkAt = now + checkPause
		r.pending[req.Group] = r.pending[req.Group].Merge(req.Offer)
		r.wake.Notify()
	}
	r.mu.Unlock()
	err = rpc.Errorf(rpc.Unavailable, "the disk of %s does not answer", r.name)
	r.changed.Await(r.rt, syncPatience, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		switch {
		case r.durable != nil && r.durable[req.Group].covers(req.Offer):
			state, err = r.answer(req), nil
		case r.failures > failures:
			err = rpc.Errorf(rpc.Unavailable, "%s cannot use its witness files: %v", r.name, r.err)
		default:
			return false
		}
		return true
	})
	return state, err
}

// answer returns the state of a group, whose disk covers the request's offer. It needs the lock.
func (r *Register) answer(req request) State {
	if r.restart == 0 {
		r.restart = r.rt.Rand() | 1
	}
	if req.Offer.Restart == r.restart {
		r.upToDate[req.Group] = true
	}
	state := r.durable[req.Group]
	if !r.upToDate[req.Group] {
		state.Restart = r.restart
	}
	return state
}

// saveLoop reads the files, and then stores all the offers that have come during one sync with the next.
func (r *Register) saveLoop() {
	for {
		if err := r.step(); err != nil {
			sched.Sleep(r.rt, retryPause)
		} else {
			r.wake.Wait(sched.Forever)
		}
	}
}

func (r *Register) step() (err error) {
	r.mu.Lock()
	next, offers := maps.Clone(r.durable), maps.Clone(r.pending)
	if !r.busy {
		r.busy, r.busySince = true, r.rt.Elapsed()
	}
	r.mu.Unlock()
	if next == nil {
		next, err = r.files.load()
	} else if len(offers) > 0 {
		for group, offer := range offers {
			next[group] = next[group].Merge(offer)
		}
		err = r.files.save(next)
	}
	defer r.changed.Changed()
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		r.err, r.failures = err, r.failures+1
		return err
	}
	r.durable, r.busy = next, false
	maps.DeleteFunc(r.pending, func(group timeline.GroupID, offer State) bool { return next[group].covers(offer) })
	return nil
}

// Problems says whether the disk keeps the node from being a witness. Control then chooses others.
func (r *Register) Problems() []cluster.Problem {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.busy || r.rt.Elapsed()-r.busySince < syncPatience {
		return nil
	}
	return []cluster.Problem{cluster.Problemf(cluster.WitnessFailing,
		"Node %s cannot be a witness, since its disk is full, read-only or stalled. Other nodes take its place, if there are any.", r.name)}
}
