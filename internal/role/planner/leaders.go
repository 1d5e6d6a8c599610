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

// relieve has other members lead the groups of each store with a handicap, even while those are short of a member.
func (r *roster) relieve() {
	p := r.planner
	for _, h := range r.ready {
		if h.state.handicap == noHandicap {
			continue
		}
		for _, t := range h.teams {
			leads := t.leader == h || r.standIn(t) == h
			if !leads || t.record == nil || t.change.Reason != "" {
				continue
			}
			if heir := r.bestHeir(t, h); heir != nil {
				t.lead(heir, fmt.Sprintf("store %s %s", h.Name, handicapReasons[h.state.handicap]))
				h.state.yield()
				heir.state.yielded = max(0, heir.state.yielded-1)
				if h.state.relieved, heir.state.relieved = p.now, p.now; h.state.handicap != outworked {
					p.disturbances.slowedAt = p.now
				}
			}
		}
	}
}

// bestHeir returns the member that should lead t in place of h, or nil.
func (r *roster) bestHeir(t *team, h *host) (heir *host) {
	for _, m := range t.members {
		if m != h && r.mayInherit(t, h, m) && (heir == nil || r.cpuAsHeir(m) < r.cpuAsHeir(heir)) {
			heir = m
		}
	}
	return heir
}

// mayInherit reports whether a member can lead t in place of h. Where writes wait, the member that stands by is preferred, since it
// applies the log already.
func (r *roster) mayInherit(t *team, h, heir *host) bool {
	if !r.fitToLead(t, heir) {
		return false
	}
	switch h.state.handicap {
	case unreachable:
		return heir == t.after(h) || !r.fitToLead(t, t.after(h))
	case outworked:
		return heir.Name == r.planner.groups[t.record.ID].leader
	}
	return heir.state.yielded == 0 && !heir.state.coldless.on
}

func (r *roster) fitToLead(t *team, h *host) bool {
	return h.canLead() && h.state.handicap == noHandicap && r.planner.groups[t.record.ID].copies[h.Name].caughtUp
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

func (t *team) lead(h *host, reason string) {
	if t.leader != nil {
		t.leader.leads--
	}
	h.leads++
	t.leader, t.change.Leader, t.change.Reason = h, h.Name, cmp.Or(t.change.Reason, reason)
}
