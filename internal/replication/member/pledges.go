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

// overdue reports whether control has fallen silent.
func (a *Agent) overdue() bool {
	a.adoptMu.Lock()
	defer a.adoptMu.Unlock()
	return a.Runtime.Elapsed()-a.renewed > overduePulses*a.View().Settings.Pulse()
}

// NextHorizon returns about where the horizon would be now if control were up. It serves progress alone.
func (a *Agent) NextHorizon() int64 {
	a.adoptMu.Lock()
	defer a.adoptMu.Unlock()
	byClock := a.Runtime.Now() + int64(a.View().Settings.Lead)
	return max(byClock, a.horizonOffset+int64(a.Runtime.Elapsed()))
}

// pledgeLoop carries the view past a horizon that control has stopped renewing. While control is up, it sends
// nothing.
func (a *Agent) pledgeLoop() {
	for sleep := a.Runtime.NewSignal(); ; {
		view := a.View()
		pulse := view.Settings.Pulse()
		next := sched.After(a.Runtime, pulse)
		if view.Formed() && a.overdue() {
			a.keepPledges(a.gather(view, a.servedGroups(view), max(2*pulse, minPledgeTimeout)))
		} else {
			a.keepPledges(nil)
		}
		sleep.Wait(next.Left())
	}
}

// servedGroups returns the groups whose points this node places or checks.
func (a *Agent) servedGroups(view *cluster.View) []cluster.Group {
	return slices.DeleteFunc(slices.Clone(view.Groups[1:]), func(g cluster.Group) bool {
		return !a.Identity.Has(cluster.Router) &&
			!slices.ContainsFunc(g.Members, func(m cluster.Member) bool { return m.Node == a.Identity.Name })
	})
}

// gather asks the groups' staying members for their pledges, and catches up with any that knows more.
func (a *Agent) gather(view *cluster.View, groups []cluster.Group, timeout time.Duration) map[string]cluster.Pledge {
	var names []string
	for _, g := range groups {
		for _, m := range g.Staying() {
			names = append(names, m.Node)
		}
	}
	slices.Sort(names)
	names = slices.Compact(names)
	wanted := a.NextHorizon()
	deadline, answers := sched.After(a.Runtime, timeout), make([]cluster.Pledge, len(names))
	_ = sched.Parallel(a.Runtime, len(names), pledgeWidth, func(i int) (err error) {
		addr := view.Node(names[i]).Addr
		answers[i], err = rpc.CallJSON[cluster.Pledge](a.Endpoint, addr, rpc.KindPledge, deadline.Left(), wanted)
		if answers[i].Revision > a.View().Revision {
			return a.Pull(addr, deadline.Left())
		}
		return err
	}) // a group with a silent member simply gets no bound
	pledges := map[string]cluster.Pledge{}
	for i, pledge := range answers {
		if pledge.Disk != 0 {
			pledges[names[i]] = pledge
		}
	}
	return pledges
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
	switch {
	case pledges == nil:
		maps.DeleteFunc(a.pledges, func(_ string, p cluster.Pledge) bool { return p.Below <= view.Clock.Horizon })
	case a.pledges == nil:
		a.pledges = pledges
	default:
		maps.Copy(a.pledges, pledges)
	}
	a.install(view)
}
