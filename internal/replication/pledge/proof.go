package pledge

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	confirmTimeout = time.Second
	confirmPause   = 100 * time.Millisecond
)

// proven reports whether the store knows of every fence that it has given alone. If only deposits or notes show that, vouchedAt is the view's revision.
func (k *Keeper) proven(view *cluster.View) (vouchedAt uint64, ok bool) {
	mark := k.host.Mark()
	hasNoPast := mark.Boot == 1
	if k.confirmed.Load() || hasNoPast {
		return 0, true
	}
	if k.notes.lapsed(view) {
		return view.Revision, true
	}
	groups := groupsOf(view, mark.Disk)
	return view.Revision, len(groups) > 0 && !slices.ContainsFunc(groups, func(g *cluster.Group) bool {
		// With one replica an old disk loses points anyway, and those that it takes past a forgotten fence are declared.
		return view.Settings.Replicas > 1 && !k.peers.vouch(view, g, mark.Disk)
	})
}

// vouch reports whether the deposits that have been shown prove the store on a disk for a group. One from a peer's memory
// is enough. One from a peer's disk counts only if all the other peers have shown one too.
func (p *peers) vouch(view *cluster.View, g *cluster.Group, disk uint64) bool {
	others, showing := 0, 0
	for _, m := range g.Staying() {
		if m.Disk == disk {
			continue
		}
		others++
		if account := p.get(m.Disk); account.shown != nil && account.shown.Covers(view, g) {
			if showing++; !account.restored {
				return true
			}
		}
	}
	return showing > 0 && showing == others
}

// groupsOf returns the data groups in which the disk has a staying member.
func groupsOf(view *cluster.View, disk uint64) (groups []*cluster.Group) {
	for i := range view.Groups {
		g := &view.Groups[i]
		if own := g.On(disk); disk != 0 && g.ID != cluster.ControlGroup && own != nil && !own.Leaving {
			groups = append(groups, g)
		}
	}
	return groups
}

// confirm ends once control has confirmed the view. When control answered, it may still have held a
// fence from the store's previous process. It commits one change at a time, so by the next horizon
// it has used that fence or never will.
func (k *Keeper) confirm() {
	k.agent.Await(sched.Forever, (*cluster.View).Formed)
	for turn, deputyAnswers := 0, true; k.host.Mark().Boot != 1; turn++ {
		horizon, err := k.askToConfirm(turn, &deputyAnswers)
		if peers := k.peerList(k.agent.View()); err != nil && len(peers) > 0 && k.agent.Following() && !k.agent.Overdue() {
			// The view comes through a peer, so some peer reaches control.
			addr := k.agent.View().Node(peers[turn%len(peers)].Node).Addr
			horizon, err = rpc.CallJSON[int64](k.agent.Endpoint, addr, rpc.KindConfirm, confirmTimeout, struct{}{})
		}
		if err == nil {
			k.agent.Await(sched.Forever, func(view *cluster.View) bool { return view.Clock.Horizon > horizon })
			break
		}
		sched.Sleep(k.agent.Runtime, confirmPause)
	}
	k.vault.dropRestored()
	k.confirmed.Store(true)
	k.vaultChanged.Notify()
}

// askToConfirm asks control. After a stop of all nodes every store does, so most attempts go through the deputy, where one call serves many.
// A deputy that is still starting refuses at once, and is asked again until control is overdue.
func (k *Keeper) askToConfirm(turn int, deputyAnswers *bool) (horizon int64, err error) {
	const ownEvery = 4
	deputy, heard := k.agent.Deputy(), k.agent.Endpoint.AnsweredAt
	answers := *deputyAnswers || heard(deputy) > 0 && k.agent.Runtime.Elapsed()-heard(deputy) < 2*confirmTimeout
	if deputy == "" || !answers || turn%ownEvery == ownEvery-1 && (k.agent.Overdue() || k.agent.Following()) {
		return k.serveConfirm("", struct{}{})
	}
	horizon, err = rpc.CallJSON[int64](k.agent.Endpoint, deputy, rpc.KindConfirm, 2*confirmTimeout, struct{}{})
	*deputyAnswers = rpc.Answered(err) || rpc.NoListener(err)
	return horizon, err
}

// serveConfirm returns a horizon that is no lower than control's was when the call began.
func (k *Keeper) serveConfirm(string, struct{}) (int64, error) {
	view, err := k.agent.Fresh(confirmTimeout)
	return view.Clock.Horizon, err
}
