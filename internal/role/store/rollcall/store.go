package rollcall

import (
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// trustTerm is how long a look for calls counts. The rest of the recovery's wait is for the store to notice a cut.
	trustTerm = cluster.RollCallWait - 2*time.Second
	lookPause = 2 * time.Second
	// A store that has missed nobody for calmAfter need not look. By then even a new leader of control has found out who is down.
	calmAfter  = 4 * time.Second
	watchPause = 500 * time.Millisecond
	askTimeout = time.Second
)

var errDismissed = rpc.Errorf(rpc.Unavailable, "the cold store shows that a recovery beyond a network cut gave up this store, so it serves nothing")

// Store is a store's part in roll calls. It answers those that name it, and makes those of its own side's control.
type Store struct {
	agent  *member.Agent
	bucket bucket.Bucket
	wake   sched.Signal

	mu sync.Mutex
	// Until trustedUntil, an Elapsed time, no recovery can have gone on without this store unknown to it.
	trustedUntil time.Duration
	dismissals   []call
	unexcused    bool // it has tried in vain to end them
}

// Start runs it in the background.
func Start(agent *member.Agent, b bucket.Bucket) *Store {
	s := &Store{agent: agent, bucket: b, wake: agent.Runtime.NewSignal()}
	rpc.HandleJSON(agent.Endpoint, rpc.KindRollCall, s.serve)
	agent.Runtime.Go(s.watchLoop)
	agent.Runtime.Go(s.lookLoop)
	return s
}

// Check fails if the store is dismissed.
func (s *Store) Check() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	stands := func(c call) bool { return !s.agent.View().Readmits(s.agent.Identity.Name, c.Occasion) }
	if slices.ContainsFunc(s.dismissals, stands) {
		return errDismissed
	}
	return nil
}

// Problems says whether the store is dismissed, and cannot reach the side that did that.
func (s *Store) Problems() []cluster.Problem {
	stopped := s.Check() != nil
	s.mu.Lock()
	defer s.mu.Unlock()
	if !stopped || !s.unexcused || len(s.dismissals) == 0 {
		return nil
	}
	return []cluster.Problem{cluster.Problemf("forked", "Store %s serves nothing, since the cold store shows that `recover` gave it up. "+
		"Mend its network to %s. If that node is lost for good, retire it.", s.agent.Identity.Name, s.dismissals[0].By)}
}

// Doubts has one while the store may have been dismissed without knowing it.
func (s *Store) Doubts() []cluster.Doubt {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.agent.Runtime.Elapsed() < s.trustedUntil || !s.agent.View().CallsRoll() {
		return nil
	}
	return []cluster.Doubt{cluster.DoubtOfAll}
}

// misses reports whether a recovery could be under way where this store does not see it. That takes a member of control, which would
// either lead without this store or have left the control that this store follows.
func (s *Store) misses(view *cluster.View) bool {
	self := s.agent.Identity.Name
	isLost := func(n cluster.Node) bool { return n.Down && (n.Name == self || n.Has(cluster.Control) && !n.Retiring) }
	return s.agent.Overdue() || slices.ContainsFunc(view.Nodes, isLost)
}

// watchLoop renews the store's trust while it misses nobody, and otherwise has it look. So a healthy cluster sends the cold store nothing.
func (s *Store) watchLoop() {
	rt := s.agent.Runtime
	for missedAt := rt.Elapsed(); ; sched.Sleep(rt, watchPause) {
		now := rt.Elapsed()
		if s.misses(s.agent.View()) {
			missedAt = now
		}
		s.mu.Lock()
		if now-missedAt < calmAfter {
			s.wake.Notify()
		} else {
			s.trustedUntil = max(s.trustedUntil, now+trustTerm)
		}
		s.mu.Unlock()
	}
}

// lookLoop goes on until a look has left nothing to do, even if the store has meanwhile found its peers again.
func (s *Store) lookLoop() {
	for rt := s.agent.Runtime; s.wake.Wait(sched.Forever); {
		for again := true; again; {
			view := s.agent.Await(sched.Forever, (*cluster.View).CallsRoll)
			next := sched.After(rt, lookPause)
			again = !s.look(view)
			sched.Sleep(rt, next.Left())
		}
	}
}

// look answers the calls for this store, and reports whether it could and none has dismissed it.
func (s *Store) look(view *cluster.View) (clear bool) {
	began, own := s.agent.Runtime.Elapsed(), registerOf(s.bucket, view, s.agent.Site(), s.agent.Identity.Name)
	calls, err := own.read()
	// A drill may have used any site but the first before the cluster moved there. Its nodes are only namesakes of those in the view.
	calls = slices.DeleteFunc(calls, func(c call) bool { return s.agent.Site() != 0 && c.addr != addrOf(view, c.By) })
	for i := 0; i < len(calls) && err == nil; i++ {
		if calls[i].verdict == undecided {
			calls[i].verdict, err = own.decide(calls[i], works)
		}
	}
	if err != nil {
		return false
	}
	dismissals := slices.DeleteFunc(calls, func(c call) bool { return c.verdict != dismissed })
	if s.note(began, dismissals, false); len(dismissals) == 0 {
		return true
	}
	// A recovery need not wait for a store that has a dismissal, so that must be gone before the store trusts itself again.
	left := slices.DeleteFunc(slices.Clone(dismissals), func(c call) bool { return s.isExcused(c) && own.remove(c) == nil })
	s.note(began, left, true)
	return len(left) == 0 && s.look(s.agent.View())
}

func (s *Store) note(began time.Duration, dismissals []call, tried bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dismissals, s.unexcused = dismissals, len(dismissals) > 0 && (tried || s.unexcused)
	if len(dismissals) == 0 && !tried {
		s.trustedUntil = max(s.trustedUntil, began+trustTerm)
	}
}

// isExcused reports whether a dismissal is over. The recovery may have failed after its roll call, and then no view shows that. So it is
// also over once the store has the view that the recovering member was left with.
func (s *Store) isExcused(c call) bool {
	view := s.agent.View()
	by := view.Node(c.By)
	switch {
	case view.Readmits(s.agent.Identity.Name, c.Occasion):
		return true
	case by == nil:
		return false
	case by.Retiring:
		return true
	}
	member := view.Callee(by).OnAnyDisk()
	recovering, err := rpc.AskJSON[bool](s.agent.Endpoint, member, rpc.KindRecovering, askTimeout, struct{}{})
	if err != nil || recovering {
		return false
	}
	_, err = s.agent.Consult(member, askTimeout)
	return err == nil
}
