package planner

import (
	"cmp"
	"fmt"
	"slices"
)

// One call starts at most maxLeaderChains chains of handovers among running groups. A chain has at most maxChainLength of them,
// since each wakes a resting replica, and the whole chain relieves only one store.
const maxLeaderChains, maxChainLength = 64, 12

// leadershipCost is what one more leadership adds to a store's CPU, as a part of what it uses for each group that it leads.
// Routers' packets and queries follow the leader. It was measured on one-core machines, and is less on large ones.
const leadershipCost = 0.4

// relieve has a store that lags hand over one leadership if it is short of CPU, and otherwise all
// of them. A busy CPU that no caller notices moves nothing, since a handover also wakes a resting
// replica.
func (r *roster) relieve() {
	p := r.planner
	for _, h := range r.ready {
		cause := h.state.lag
		if cause == notLagging || cause == shortOfCPU && !h.state.rested(p.now) {
			continue
		}
		for t, heir := r.bestHeir(h); t != nil; t, heir = r.bestHeir(h) {
			// A store that only gives up leaderships beyond its share is not marked as
			// having yielded, so it may be given them again.
			if r.acting(h) <= r.acting(heir)+1 || cause != shortOfCPU {
				h.state.yield(p.now)
			}
			t.lead(heir, fmt.Sprintf("store %s %s", h.Name, lagReasons[cause]))
			h.state.relieved, heir.state.relieved, heir.state.yielded = p.now, p.now, max(0, heir.state.yielded-1)
			if cause == shortOfCPU {
				break
			}
			p.disturbances.slowedAt = p.now
		}
	}
}

// bestHeir returns the group that h does best to hand over, and to whom, or nil.
func (r *roster) bestHeir(h *host) (best *team, heir *host) {
	for _, t := range h.teams {
		// A leader that cannot do its job goes even while the group is short of a member.
		urgent := h.state.lag == unreachable || h.state.lag == bucketless
		leads := t.leader == h || urgent && r.standIn(t) == h
		if !leads || t.record == nil || t.change.Reason != "" || !urgent && !r.steady(t) {
			continue
		}
		for _, m := range t.members {
			if m != h && r.mayInherit(t, h, m) && (best == nil || r.cpuAsHeir(m) < r.cpuAsHeir(heir)) {
				best, heir = t, m
			}
		}
	}
	return best, heir
}

// mayInherit reports whether a member can lead t in place of h. The member that stands by is
// preferred: it applies the log already, and h then rests, which saves it that work. Any other
// member, or one that has had to yield, takes over only to even out the leaderships.
func (r *roster) mayInherit(t *team, h, heir *host) bool {
	state, standsBy := heir.state, heir == t.after(h)
	if !r.fitToLead(t, heir) {
		return false
	}
	faulty := state.yielded > 0 && state.yieldedFor != shortOfCPU
	switch {
	case h.state.lag == unreachable: // any leader is better than that
		return standsBy || !r.fitToLead(t, t.after(h))
	case h.state.lag == bucketless:
		return !faulty && !state.coldless.on
	case h.state.lag == slowDevice:
		return standsBy && !faulty && !state.choked.on
	case faulty || !state.rested(r.planner.now):
		return false
	case r.acting(heir)+1 < r.acting(h):
		return r.cpuAsHeir(heir) < h.state.busy()
	}
	// The heir must end up less busy than h is, and the resting member needs the CPU
	// to start applying.
	most := cpuFull
	if r.planner.disturbances.refusing() {
		most = cpuOverfull
	}
	roomless := func(m *host) bool {
		return m != h && (r.cpuAsHeir(m) >= most || m.state.choked.on || m.state.lag != notLagging)
	}
	return standsBy && state.yielded == 0 && !slices.ContainsFunc(t.members, roomless)
}

func (r *roster) fitToLead(t *team, h *host) bool {
	return h.canLead() && h.state.lag == notLagging && r.planner.groups[t.record.ID].copies[h.Name].caughtUp
}

// cpuAsHeir returns how busy a store would be if it led one group more.
func (r *roster) cpuAsHeir(h *host) float64 {
	return h.state.busy() * (1 + leadershipCost/float64(max(1, r.acting(h))))
}

// after returns the member that follows h.
func (t *team) after(h *host) *host { return t.members[(slices.Index(t.members, h)+1)%len(t.members)] }

// acting counts the groups that h leads, with those whose own leader is away.
func (r *roster) acting(h *host) int {
	count := h.leads
	for _, t := range h.teams {
		count += oneIf(r.standIn(t) == h)
	}
	return count
}

// standIn returns the member that leads t while its own leader is away, or nil.
func (r *roster) standIn(t *team) *host {
	if t.record == nil || t.leader == nil || t.leader.Serves() {
		return nil
	}
	return r.hosts[r.planner.groups[t.record.ID].leader]
}

// spreadLeaders names a leader for each group that needs one, and then evens out how many each store leads.
// A store that is down keeps its groups, so that a restart changes no record.
func (r *roster) spreadLeaders() {
	for _, t := range r.teams {
		if len(t.members) == 0 {
			continue
		}
		best := slices.MinFunc(t.members, func(a, b *host) int {
			return cmp.Or(oneIf(b.canLead())-oneIf(a.canLead()), oneIf(a.state.choked.on)-oneIf(b.state.choked.on), r.burden(a)-r.burden(b))
		})
		if t.leader == nil {
			t.lead(best, "the group needs a leader")
		} else if excused := cmp.Or(r.standIn(t), t.leader); excused.maintained && best.canLead() {
			t.lead(t.successor(excused, best), fmt.Sprintf("store %s is in maintenance", excused.Name))
		} else if heir := t.successor(t.leader, best); r.ledUnheard(t, heir) {
			t.lead(heir, fmt.Sprintf("store %s leads, but control does not hear from it", t.leader.Name))
		}
	}
	if r.planner.disturbances.refusing() {
		return
	}
	most, least := 0, len(r.teams)
	for _, h := range r.ready {
		most, least = max(most, r.burden(h)), min(least, r.burden(h))
	}
	for chains := 0; most >= least+2 && chains < maxLeaderChains; {
		if handovers, found := r.passOn(most); found {
			chains += oneIf(handovers > 0)
		} else {
			most--
		}
	}
}

// ledUnheard reports whether t's leader counts as down but still leads, so that control cannot see
// the group's load. The sign is that heir has a leader, though no member reports that it leads.
func (r *roster) ledUnheard(t *team, heir *host) bool {
	if t.record == nil || !t.leader.Down || !t.leader.state.away.lasted(leaderSilence) {
		return false
	}
	state := r.planner.groups[t.record.ID]
	return r.planner.now-state.led > leaderSilence && heir.canLead() && state.copies[heir.Name].caughtUp
}

// successor returns the member that stands by for h, or other if that one cannot lead.
func (t *team) successor(h, other *host) *host {
	if next := t.after(h); next.canLead() {
		return next
	}
	return other
}

func (h *host) canLead() bool { return h.wanted() && h.Serves() && !h.maintained }

// burden counts the groups that h leads, and those that it has had to give up.
func (r *roster) burden(h *host) int { return h.leads + h.state.yielded }

// mayLeadMore reports whether a store can be given t for the sake of evenness. A new group brings no load yet.
func (r *roster) mayLeadMore(h *host, t *team) bool {
	return h.canLead() && h.state.yielded == 0 && (t.record == nil || !r.planner.tight(h.Name) && r.acting(h) == h.leads)
}

// passOn finds the shortest chain of handovers from a store with the given burden to one whose
// burden is at least two lower, and drafts it. The stores in between end up leading as many groups
// as before. It returns how many of its groups are running already.
func (r *roster) passOn(burden int) (handovers int, found bool) {
	queue := slices.DeleteFunc(slices.Clone(r.ready), func(h *host) bool { return r.burden(h) != burden })
	via, length := map[*host]*team{}, map[*host]int{}
	for _, h := range queue {
		via[h] = nil
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, t := range queue[0].teams {
			for _, next := range t.members {
				handovers = length[queue[0]] + oneIf(t.record != nil)
				if _, seen := via[next]; seen || handovers > maxChainLength || t.leader != queue[0] || !r.mayLeadMore(next, t) {
					continue
				}
				if via[next], length[next] = t, handovers; r.burden(next) > burden-2 {
					queue = append(queue, next)
					continue
				}
				if handovers > 0 && !r.gainsFrom(next, firstGiver(next, via)) {
					continue
				}
				for via[next] != nil {
					previous := via[next].leader
					via[next].lead(next, "leadership was uneven")
					next = previous
				}
				return handovers, true
			}
		}
	}
	return 0, false
}

func firstGiver(h *host, via map[*host]*team) *host {
	for via[h] != nil {
		h = via[h].leader
	}
	return h
}

// gainsFrom reports whether evenness is worth having one store lead a group more, and another a group fewer. A slow machine
// seems at ease while it leads little, so a taker that has lately had to yield must not end up busier than the giver is. One that has
// run short of CPU twice takes none while it is at all busy, though it may still relieve a store that lags.
func (r *roster) gainsFrom(taker, giver *host) bool {
	if taker.state.returnWait == 0 || r.cpuAsHeir(taker) < cpuLow/2 {
		return true
	}
	relapsed := taker.state.yieldedFor == shortOfCPU && taker.state.returnWait > firstReturn
	return r.cpuAsHeir(taker) <= giver.state.busy() && !relapsed
}

func (t *team) lead(h *host, reason string) {
	if t.leader != nil {
		t.leader.leads--
	}
	h.leads++
	t.leader, t.change.Leader, t.change.Reason = h, h.Name, cmp.Or(t.change.Reason, reason)
}
