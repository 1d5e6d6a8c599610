package control

import (
	"errors"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A silent store may only be cut off, and work on. So no recovery gives one up before a roll call has dismissed it, or it is known
// to have stopped. Package rollcall has the protocol.

const (
	// rollCallTimeout allows for the requests to a slow cold store, before and after the wait.
	rollCallTimeout = cluster.RollCallWait + 8*time.Second
	// rollCallers is how many stores are tried, since one may lack the cold store alone.
	rollCallers = 3
)

var errNoRollCall = errors.New("the cluster has no cold store, or is not yet of format 5")

// dismiss returns nil once the stores of a roll call are dismissed, or have stopped. stopped is an operator's word that they have,
// which counts only where the cold store cannot be asked.
func (s *Service) dismiss(view *cluster.View, call cluster.RollCall, stopped bool) error {
	if len(call.Stores) == 0 {
		return nil
	}
	working, err := s.callRoll(view, call)
	switch {
	case len(working) > 0:
		return rpc.Errorf(rpc.Conflict, "the cold store shows %s still at work beyond a network cut, so nothing was recovered; "+
			"mend the network, or stop that side first", cluster.Named("store", working))
	case err == nil || stopped || len(s.refusing(view, call.Stores)) == len(call.Stores):
		return nil
	}
	return rpc.Errorf(rpc.Conflict, "%s may still be at work beyond a network cut, so nothing was recovered; make sure of the opposite, "+
		"and repeat the command with --stopped (the cold store cannot tell: %v)", cluster.Named("store", call.Stores), err)
}

// callRoll has a store of this side make the call, and returns the stores that answered it.
func (s *Service) callRoll(view *cluster.View, call cluster.RollCall) (working []string, err error) {
	if !view.CallsRoll() {
		return nil, errNoRollCall
	}
	callers := slices.DeleteFunc(slices.Clone(view.Nodes), func(n cluster.Node) bool {
		return !n.Has(cluster.Store) || n.Retired || slices.Contains(call.Stores, n.Name)
	})
	// A store that does not answer at all must not use up the time of a whole roll call.
	failures := make([]error, len(callers))
	_ = sched.Parallel(s.rt, len(callers), gatherWidth, func(i int) error {
		_, failures[i] = s.agent.Consult(view.Callee(&callers[i]), gatherTimeout)
		return nil
	})
	err = errors.New("no store answers")
	deadline, tried := sched.After(s.rt, rollCallTimeout), 0
	for i, n := range callers {
		if failures[i] == nil && err != nil && tried < rollCallers && deadline.Left() > cluster.RollCallWait {
			working, err = rpc.CallJSON[[]string](s.agent.Endpoint, n.Addr, rpc.KindRollCall, deadline.Left(), call)
			tried++
		}
	}
	return working, err
}

// serveRecovering tells a dismissed store whether this member may yet act on a roll call.
func (s *Service) serveRecovering(string, none) (bool, error) { return s.recoveries.Load() > 0, nil }

// dismissMissing is dismiss for the stores among the nodes that a recovery of control lacks. Control may come back during the wait.
func (s *Service) dismissMissing(missing []string, stopped bool) error {
	before := s.agent.View()
	stores := slices.DeleteFunc(slices.Clone(missing), func(name string) bool { return !before.Node(name).Has(cluster.Store) })
	occasion := cluster.Occasion{By: s.host.Name, At: before.Moment(), OfControl: true}
	if err := s.dismiss(before, cluster.RollCall{Occasion: occasion, Stores: stores}, stopped); err != nil || len(stores) == 0 {
		return err
	}
	stillMissing, _ := s.gatherViews(nil)
	returned := func(name string) bool { return !slices.Contains(stillMissing, name) }
	if s.agent.View().Clock.Horizon > before.Clock.Horizon || slices.ContainsFunc(stores, returned) {
		return stale("control or one of the missing stores is back")
	}
	return nil
}

// undismissedError names the stores that a recovery of groups would give up, and that no roll call has dismissed yet.
type undismissedError struct{ cluster.RollCall }

func (e undismissedError) Error() string {
	return cluster.Named("store", e.Stores) + " may still be at work"
}

// checkDismissed fails with an undismissedError unless a roll call has dismissed all the silent stores, and none has been heard since.
func (l *leader) checkDismissed(view *cluster.View, silent []string, done cluster.RollCall) error {
	if !slices.ContainsFunc(silent, func(name string) bool {
		return !slices.Contains(done.Stores, name) || view.Readmits(name, done.Occasion)
	}) {
		return nil
	}
	slices.Sort(silent)
	return undismissedError{cluster.RollCall{Occasion: cluster.Occasion{By: l.host.Name, At: view.Moment()}, Stores: slices.Compact(silent)}}
}

// amendAfterRollCall is amend for a change that may give up stores. If it does, they are dismissed first. That is done out of turn, so
// that control works on during the wait.
func (l *leader) amendAfterRollCall(stopped bool, fill func(d *draft, done cluster.RollCall) error) error {
	err := l.amend(func(d *draft) error { return fill(d, cluster.RollCall{}) })
	needed, ok := errors.AsType[undismissedError](err)
	if !ok {
		return err
	}
	if err := l.dismiss(l.view(), needed.RollCall, stopped); err != nil {
		return err
	}
	refusing := l.refusing(l.view(), needed.Stores)
	err = l.amend(func(d *draft) error {
		defer d.markHalted(refusing)
		return fill(d, needed.RollCall)
	})
	if _, ok := errors.AsType[undismissedError](err); ok {
		return stale("stores have come or gone")
	}
	return err
}

// silentStores returns the nodes of a live group's members that have not reported.
func (a assessment) silentStores() (names []string) {
	for _, m := range a.absent {
		if a.group.Live && a.reports[m.Node] == nil {
			names = append(names, m.Node)
		}
	}
	return names
}
