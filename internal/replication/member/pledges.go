package member

import (
	"maps"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// overduePulses is how many renewals of the horizon may fail to come before a node turns to pledges. Five
	// of a lead's eight pulses are then left.
	overduePulses = 3
	// minPledgeTimeout allows for a store's sync however short the lead is.
	minPledgeTimeout = 250 * time.Millisecond
	pledgeWidth      = 128
)

// Overdue reports whether control has fallen silent.
func (a *Agent) Overdue() bool {
	a.adoptMu.Lock()
	defer a.adoptMu.Unlock()
	return a.Runtime.Elapsed()-a.renewed > overduePulses*a.View().Settings.Pulse()
}

// pledgeLoop extends the view with pledges while control's horizon is overdue or behind the clocks. Otherwise it sends
// nothing.
func (a *Agent) pledgeLoop() {
	for sleep := a.Runtime.NewSignal(); ; {
		view := a.View()
		pulse := view.Settings.Pulse()
		next := sched.After(a.Runtime, pulse)
		a.wallSteadyFor()
		if view.Formed() && (a.Overdue() || a.aheadOfControl()) {
			a.keepPledges(a.renewPledges(view, next))
		} else {
			a.pledgeCache.forget()
			a.keepPledges(nil)
		}
		sleep.Wait(next.Left())
	}
}

// renewPledges makes one round of asking, which should end by the next.
func (a *Agent) renewPledges(view *cluster.View, next sched.Deadline) map[string]cluster.Pledge {
	stores := stayingStores(a.servedGroups(view))
	if routers, self := a.sharers(view, len(stores)); routers != nil {
		return a.gatherShared(view, stores, routers, self, next)
	}
	return a.gather(view, stores, pledgeTimeout(view), a.askPledge)
}

func pledgeTimeout(view *cluster.View) time.Duration {
	return max(2*view.Settings.Pulse(), minPledgeTimeout)
}

// servedGroups returns the groups whose points this node places or checks.
func (a *Agent) servedGroups(view *cluster.View) []cluster.Group {
	placed := view.GroupsBeyondHorizon()
	return slices.DeleteFunc(slices.Clone(view.Groups[1:]), func(g cluster.Group) bool {
		_, takesPoints := slices.BinarySearch(placed, g.ID)
		places := takesPoints && a.Identity.Has(cluster.Router)
		return !places && !slices.ContainsFunc(g.Members, func(m cluster.Member) bool { return m.Node == a.Identity.Name })
	})
}

// stayingStores returns the names of the groups' staying members, in order.
func stayingStores(groups []cluster.Group) (names []string) {
	for _, g := range groups {
		for _, m := range g.Staying() {
			names = append(names, m.Node)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// gather asks the stores for their pledges. A group with a silent member simply gets no bound.
func (a *Agent) gather(view *cluster.View, stores []string, timeout time.Duration, ask func(string, int64, time.Duration) cluster.Pledge) map[string]cluster.Pledge {
	wanted := a.wantedPledge()
	deadline, answers := sched.After(a.Runtime, timeout), make([]cluster.Pledge, len(stores))
	_ = sched.Parallel(a.Runtime, len(stores), pledgeWidth, func(i int) error {
		answers[i] = ask(view.Node(stores[i]).Addr, wanted, deadline.Left())
		return nil
	})
	pledges := map[string]cluster.Pledge{}
	for i, pledge := range answers {
		if pledge.Disk != 0 {
			pledges[stores[i]] = pledge
		}
	}
	return pledges
}

// askPledge returns a store's pledge, which has no Disk if the store is silent, and catches up with the store
// if it knows more.
func (a *Agent) askPledge(addr string, wanted int64, timeout time.Duration) cluster.Pledge {
	deadline := sched.After(a.Runtime, timeout)
	answer, _ := rpc.CallJSON[cluster.PledgeAnswer](a.Endpoint, addr, rpc.KindPledge, timeout, wanted)
	// Control is at work for that store, so this node takes its views from there. Pledges would not
	// do: this store's own rises only when others ask for it, and they do not ask while they hear
	// control.
	if a.Identity.Has(cluster.Store) && a.pullIf(addr, deadline, func(v *cluster.View) bool { return answer.Horizon > v.Clock.Horizon && a.Overdue() }) {
		a.followPeer(addr)
	}
	a.catchUp(addr, answer.Revision, deadline)
	return answer.Pledge
}

// AskStores brings the view up to the newest that some stores have, as far as they answer in time. It is for a node that control does
// not answer, and that has yet to ask for pledges.
func (a *Agent) AskStores(timeout time.Duration) {
	const mostAsked = 8
	_ = a.fromStores.enter(a.Runtime, a.roundGap(), func() error {
		view := a.View()
		stores := stayingStores(a.servedGroups(view))
		asked := min(len(stores), mostAsked)
		return sched.Parallel(a.Runtime, asked, mostAsked, func(i int) error {
			_ = a.Pull(view.Node(stores[i*len(stores)/asked]).Addr, timeout)
			return nil
		})
	})(timeout, never)
}

// HeldPledge returns the pledge of a store that extends this node's view, if there is one.
func (a *Agent) HeldPledge(store string) cluster.Pledge {
	a.adoptMu.Lock()
	defer a.adoptMu.Unlock()
	return a.pledges[store]
}

// catchUp pulls a peer's view if its pledges need a newer one. Until that has come, they count for nothing.
func (a *Agent) catchUp(addr string, revision uint64, deadline sched.Deadline) {
	a.pullIf(addr, deadline, func(v *cluster.View) bool { return revision > v.Revision })
}

// pullIf pulls a peer's view if this node's is behind, and reports whether it did. Such pulls take turns. After a cut,
// hundreds of peers show a newer view at once, and only one needs to send it.
func (a *Agent) pullIf(addr string, deadline sched.Deadline, behind func(*cluster.View) bool) bool {
	if !behind(a.View()) || !a.pullTurn.Acquire(1, deadline.Left()) {
		return false
	}
	defer a.pullTurn.Release(1)
	return behind(a.View()) && a.Pull(addr, deadline.Left()) == nil
}

// addPledges keeps the higher of two pledges from one disk, since one that was passed on may be the older.
func addPledges(held, more map[string]cluster.Pledge) {
	for name, pledge := range more {
		if old := held[name]; pledge.Disk != 0 && (pledge.Disk != old.Disk || pledge.Below >= old.Below) {
			held[name] = pledge
		}
	}
}

// keepPledges adds pledges to those that extend the view. With nil, it drops them all once the horizon has
// come as far.
func (a *Agent) keepPledges(pledges map[string]cluster.Pledge) {
	a.adoptMu.Lock()
	defer a.adoptMu.Unlock()
	view := a.View()
	if len(pledges)+len(a.pledges) == 0 {
		return
	}
	addPledges(a.pledges, pledges)
	if pledges == nil {
		maps.DeleteFunc(a.pledges, func(_ string, p cluster.Pledge) bool { return p.Below <= view.Clock.Horizon })
	}
	a.install(view)
}
