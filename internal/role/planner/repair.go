package planner

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

const (
	// maxCopies bounds the replicas under construction in the groups of one node.
	maxCopies = 3
	// When many stores are away at once, a network or a zone has more likely failed than their disks, and
	// copying it all would load the rest when they can least afford it. Repair then waits longer.
	outageStores   = 3
	outageShare    = 0.25
	outagePatience = 10
)

// SafeControl is the fewest members with which control can lose one.
const SafeControl = 3

// RepairDelay returns how long one node may be down before its replicas are rebuilt elsewhere.
func RepairDelay(s *cluster.Settings) time.Duration {
	return min(max(s.LateWindow/15, 15*time.Second), 5*time.Minute)
}

// patience returns how long a node may be down before its replicas are rebuilt elsewhere.
func (r *roster) patience() time.Duration {
	wait := RepairDelay(&r.view.Settings)
	// The nodes of a zone do not all return at once, so an outage counts for a while after it has eased.
	p := r.planner
	if r.outage() {
		p.outageUntil = p.now + wait
	}
	if p.inOutage() {
		return wait * outagePatience
	}
	return wait
}

// inOutage reports whether many stores are down at once, or have lately been.
func (p *Planner) inOutage() bool { return p.now < p.outageUntil }

// outage reports whether a large share of the stores is down, or a whole zone.
func (r *roster) outage() bool {
	down, inLostZones := 0, 0
	for _, h := range r.hosts {
		if h.Down && len(h.teams) > 0 {
			down++
			inLostZones += oneIf(!slices.Contains(r.zones, h.Zone))
		}
	}
	return inLostZones >= outageStores || down >= outageStores && float64(down) > outageShare*float64(down+len(r.ready))
}

// repair replaces at most one member of each group that has a majority. Missing members come first, so
// that planned moves cannot use up the allowance of copies.
func (r *roster) repair() {
	able := slices.DeleteFunc(slices.Clone(r.teams), func(t *team) bool { return !r.planner.hasMajority(r.view, t.record) })
	for _, t := range able {
		for _, m := range t.members {
			m.copies += oneIf(t.changing())
		}
	}
	r.planner.patience = r.patience()
	var filled []*team
	for _, t := range able {
		if r.fill(t) {
			filled = append(filled, t)
		} else if !r.reinstate(t) {
			r.replaceMissing(t)
		}
	}
	r.evenOut(filled)
	for _, h := range r.ready {
		// One that was too busy to get its share of those seats takes it over later.
		h.state.displaced = h.state.displaced || len(filled) > 0
	}
	r.unfilled = slices.DeleteFunc(slices.Clone(able), func(t *team) bool { return len(t.members) >= r.view.Settings.Replicas })
	for _, t := range able {
		if t.change.Reason == "" && !t.changing() && t.allMayFence() {
			r.replaceMisplaced(t)
		}
	}
}

// reserveSuccessors keeps one unused store free for each store of its zone that repair is about to replace. Given other work,
// it would leave those replicas to stores that have their share already. An outage is not waited for.
func (r *roster) reserveSuccessors() {
	if r.planner.patience > RepairDelay(&r.view.Settings) {
		return
	}
	vacancies := map[string]int{}
	repairable := func(t *team) bool { return r.planner.hasMajority(r.view, t.record) }
	for _, h := range r.hosts {
		awaited := !h.Serves() && !h.maintained && !r.planner.overdue(r.view, h.Node, r.planner.patience)
		vacancies[h.Zone] += oneIf(awaited && slices.ContainsFunc(h.teams, repairable))
	}
	for _, h := range r.ready {
		h.reserved = len(h.teams) == 0 && vacancies[h.Zone] > 0
		vacancies[h.Zone] -= oneIf(h.reserved)
	}
}

// fill gives a group that was recovered from one copy its other members at once, and reports whether it did.
func (r *roster) fill(t *team) bool {
	for len(t.members) < r.view.Settings.Replicas {
		h := r.recruit(t, nil)
		if h == nil {
			break
		}
		t.seat(h)
		h.incoming += t.bytes
		t.change.Add, t.change.Reason = append(t.change.Add, h.Name), "the group is short of replicas"
	}
	return t.change.Reason != ""
}

// evenOut deals again the seats that fill has drafted. Filling one group after another can leave a store short and another with too
// many, and the first would then found a group, which never ends.
func (r *roster) evenOut(filled []*team) {
	// Each swap lowers the sum of the squares of the stores' numbers of groups, so this ends.
	for swapped := true; swapped; {
		swapped = false
		for _, t := range filled {
			for i, name := range t.change.Add {
				h := r.hosts[name]
				other := r.recruit(t, h)
				if other == nil || len(other.teams)+1 >= len(h.teams) || t.inZone(other.Zone, h) > t.inZone(h.Zone, h) {
					continue
				}
				t.unseat(h)
				t.seat(other)
				h.incoming, other.incoming = h.incoming-t.bytes, other.incoming+t.bytes
				t.change.Add[i], swapped = other.Name, true
			}
		}
	}
}

func (t *team) changing() bool { return len(t.record.Members) > len(t.members) }

// allMayFence reports whether control has set every member's FencesFrom. Until then the older
// members must stay, since it is derived from their pledges.
func (t *team) allMayFence() bool {
	return !slices.ContainsFunc(t.record.Members, func(m cluster.Member) bool { return m.FencesFrom == timeline.Open })
}

// steady reports whether the group can spare a member for a move that is not urgent.
func (r *roster) steady(t *team) bool {
	return t.record.Live && !t.changing() && whole(r.view, t.record) && t.allMayFence()
}

func (r *roster) replaceMissing(t *team) {
	p := r.planner
	for _, m := range t.record.Members {
		h := r.hosts[m.Node]
		noRoom := p.groups[t.record.ID].copies[m.Node].noRoom
		if m.Leaving || alive(r.view, m) && !noRoom.lasted(p.patience) {
			continue
		}
		var done bool
		switch {
		case alive(r.view, m) && (h.maintained || h.outgoing > h.state.usage.Reserve()): // a replica that is leaving may free enough
		case alive(r.view, m):
			done = r.replaceElsewhere(t, h, fmt.Sprintf("store %s has had no room for its replicas for %v", h.Name, p.patience))
		case !h.wanted():
			done = r.replaceElsewhere(t, h, fmt.Sprintf("store %s is retiring", h.Name))
		case h.Serves() && h.fitsAgain(t):
			done = t.replace(h, h, fmt.Sprintf("store %s lost its disk", h.Name))
		case h.Serves():
			done = r.replaceElsewhere(t, h, fmt.Sprintf("store %s lost its disk, and has no room for the copy", h.Name))
		case p.overdue(r.view, h.Node, p.patience):
			trouble := "been unable to write or to reach its peers"
			if h.Down {
				trouble = "been down"
			}
			if done = r.replaceElsewhere(t, h, fmt.Sprintf("store %s has %s for %v", h.Name, trouble, p.patience)); done {
				t.change.Away, h.state.displaced = true, true
			}
		}
		if done {
			return
		}
	}
}

// fitsAgain reports whether a member that has lost its copy has room for it. It is counted among the incoming already.
func (h *host) fitsAgain(t *team) bool {
	disk := h.state.usage
	return disk.DiskTotal == 0 || disk.DiskFree-min(h.incoming, t.bytes) >= disk.Reserve()
}

// replaceElsewhere is replace with the best joiner. If there is none, it notes the problem.
func (r *roster) replaceElsewhere(t *team, leaver *host, reason string) bool {
	joiner := r.recruit(t, leaver)
	if joiner == nil {
		lack := "every other store is in the group already, or away; add a store"
		if slices.ContainsFunc(r.ready, t.admits) {
			lack = "no other store has the disk space, memory and processor time for a copy, or all are in maintenance; add a store"
		}
		problem := cluster.Problem{Kind: "repair_blocked", Message: fmt.Sprintf("Replicas cannot move, though %s: %s.", reason, lack)}
		if !slices.Contains(r.planner.problems, problem) {
			r.planner.problems = append(r.planner.problems, problem)
		}
	}
	return t.replace(leaver, joiner, reason)
}

// reinstate drops an unfinished copy whose original has returned with its disk, and reports whether it did.
func (r *roster) reinstate(t *team) bool {
	state, members := r.planner.groups[t.record.ID], t.record.Members
	for _, old := range members {
		h := r.hosts[old.Node]
		if !old.Leaving || !old.Away || !alive(r.view, old) || !h.wanted() || !slices.Contains(state.conf, old.Replica) {
			continue
		}
		i := slices.IndexFunc(members, func(m cluster.Member) bool { return !m.Leaving && m.Since == old.Since })
		if i < 0 || state.copies[members[i].Node].caughtUp && alive(r.view, members[i]) {
			continue
		}
		t.unseat(r.hosts[members[i].Node])
		t.seat(h)
		t.change.Keep, t.change.Remove = []uint64{old.Replica}, []uint64{members[i].Replica}
		t.change.Reason = fmt.Sprintf("store %s is back with its replica", h.Name)
		return true
	}
	return false
}

func (r *roster) replaceMisplaced(t *team) {
	for _, h := range t.members {
		if !h.wanted() {
			r.replaceElsewhere(t, h, fmt.Sprintf("store %s is retiring", h.Name))
			return
		}
	}
	var leaver *host
	for _, h := range t.members {
		emptier := func(zone string) bool { return t.inZone(zone, h) < t.inZone(h.Zone, h) }
		if slices.ContainsFunc(r.zones, emptier) && (leaver == nil || len(h.teams) > len(leaver.teams)) {
			leaver = h
		}
	}
	if leaver == nil || !r.steady(t) {
		return
	}
	if h := r.recruit(t, leaver); h != nil && t.inZone(h.Zone, leaver) < t.inZone(leaver.Zone, leaver) {
		t.replace(leaver, h, fmt.Sprintf("store %s shares zone %q with another replica", leaver.Name, leaver.Zone))
	}
}

// replace swaps leaver for joiner, which may be the same node on a new disk. It reports false if there is no
// joiner, or if a node is busy with too many copies.
func (t *team) replace(leaver, joiner *host, reason string) bool {
	busy := func(h *host) bool { return h.copies >= maxCopies }
	// A group that is already changing is counted among its members' copies.
	if joiner == nil || joiner != leaver && busy(joiner) || !t.changing() && slices.ContainsFunc(t.members, busy) {
		return false
	}
	for _, m := range t.record.Members {
		if !m.Leaving && m.Node == leaver.Name {
			t.change.Remove = []uint64{m.Replica}
		}
	}
	if joiner != leaver {
		t.unseat(leaver)
		t.seat(joiner)
		leaver.outgoing += t.bytes
	}
	joiner.incoming += t.bytes
	t.change.Add, t.change.Reason = []string{joiner.Name}, reason
	for _, m := range t.members {
		m.copies++
	}
	return true
}

// controlChange returns the next step toward a control group of all the nodes that have the role and are not
// retiring. Its Reason is empty if there is none.
//
// A member that stays away only raises the majority, so it is left out until it returns, if enough others are there.
func (p *Planner) controlChange(view *cluster.View) GroupChange {
	g := &view.Groups[cluster.ControlGroup]
	staying := g.Staying()
	living := 0
	for _, m := range staying {
		living += oneIf(alive(view, m))
	}
	for i := range view.Nodes {
		n := &view.Nodes[i]
		// A late report from a node's last disk can leave it with only a leaving member on its real one.
		if m := g.On(n.Disk); !n.Has(cluster.Control) || n.Retiring || n.Down || m != nil && !m.Leaving {
			continue
		}
		// A lone member could return on a disk from before it had company. Only its flag, which is not on that disk, would then make it ask.
		if len(staying) == 1 && staying[0].Node != n.Name && !slices.Contains(p.Control, n.Addr) {
			p.problems = append(p.problems, cluster.Problemf("control_unnamed",
				"Node %s cannot join control, whose only member does not name it. Restart %s with %s in its --control.", n.Name, staying[0].Node, n.Addr))
			continue
		}
		change := GroupChange{Add: []string{n.Name}, Reason: fmt.Sprintf("node %s has the control role", n.Name)}
		if old := slices.IndexFunc(staying, func(m cluster.Member) bool { return m.Node == n.Name }); old >= 0 {
			change.Remove, change.Reason = []uint64{staying[old].Replica}, fmt.Sprintf("control member %s lost its disk", n.Name)
		}
		return change
	}
	for _, m := range staying {
		n := view.Node(m.Node)
		keepsMajority := living-oneIf(alive(view, m)) > (len(staying)-1)/2
		switch {
		case !keepsMajority || len(staying) < len(g.Members):
		case n.Retiring || !n.Has(cluster.Control):
			return GroupChange{Remove: []uint64{m.Replica}, Reason: fmt.Sprintf("control member %s is retiring", n.Name)}
		case n.Down && living >= SafeControl && p.overdue(view, n, RepairDelay(&view.Settings)):
			return GroupChange{Remove: []uint64{m.Replica}, Reason: fmt.Sprintf("control member %s has stayed away", n.Name)}
		}
	}
	return controlLeader(view, g)
}

// controlLeader keeps control's leadership off the members that are in maintenance.
func controlLeader(view *cluster.View, g *cluster.Group) GroupChange {
	able := slices.DeleteFunc(g.Staying(), func(m cluster.Member) bool { return !alive(view, m) || view.InMaintenance(view.Node(m.Node)) })
	excused := slices.ContainsFunc(g.Members, func(m cluster.Member) bool { return view.InMaintenance(view.Node(m.Node)) })
	if !excused || len(able) == 0 || slices.ContainsFunc(able, func(m cluster.Member) bool { return m.Node == g.Leader }) {
		return GroupChange{}
	}
	return GroupChange{Leader: able[0].Node, Reason: "a control member is in maintenance"}
}
