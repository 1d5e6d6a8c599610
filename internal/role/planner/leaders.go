package planner

import (
	"cmp"
	"fmt"
	"slices"
)

// maxLeaderChains bounds the chains of handovers that one call starts.
const maxLeaderChains = 64

// relieve has a store that is short of CPU hand over one leadership, and one that lags all of them. Each goes to the
// member that stands by. That member applies the log already, and the store becomes the group's spare, which does not.
func (r *roster) relieve() {
	now := r.planner.now
	for _, h := range r.ready {
		lagging := h.state.lagging
		if !lagging && !h.state.choked.lasted(handOverAfter) || !h.state.rested(now) {
			continue
		}
		given := slices.DeleteFunc(slices.Clone(h.teams), func(t *team) bool { return !r.mayRelieve(t, h) })
		slices.SortStableFunc(given, func(a, b *team) int { return cmp.Compare(a.after(h).state.cpu, b.after(h).state.cpu) })
		reason := fmt.Sprintf("store %s answers slowly", h.Name)
		if !lagging {
			given, reason = given[:min(1, len(given))], fmt.Sprintf("store %s is short of CPU", h.Name)
		}
		for _, t := range given {
			heir := t.after(h)
			t.lead(heir, reason)
			h.state.yield(now)
			heir.state.relieved = now
		}
	}
}

// mayRelieve reports whether the other members of a group that h leads have the room to let it rest.
func (r *roster) mayRelieve(t *team, h *host) bool {
	if t.leader != h || t.record == nil || t.change.Reason != "" || len(t.members) < 2 || !r.steady(t) {
		return false
	}
	heir, copies := t.after(h), r.planner.groups[t.record.ID].copies
	roomless := func(m *host) bool { return m != h && (m.state.cpu > cpuTight || r.planner.tight(m.Name)) }
	// An heir that is no idler would only be where h is now.
	swap := r.acting(heir)+1 == r.acting(h) && heir.state.cpu > cpuHigh/2
	return heir.canLead() && heir.state.yielded == 0 && heir.state.rested(r.planner.now) && copies[heir.Name].caughtUp && !swap && !slices.ContainsFunc(t.members, roomless)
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
		}
	}
	if r.planner.weather.refusing() {
		return
	}
	most, least := 0, len(r.teams)
	for _, h := range r.ready {
		most, least = max(most, r.burden(h)), min(least, r.burden(h))
	}
	for chains := 0; most >= least+2 && chains < maxLeaderChains; {
		if r.passOn(most) {
			chains++
		} else {
			most--
		}
	}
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

// passOn finds the shortest chain of handovers from a store with the given burden to one with at least two
// less, and makes it. The stores in between end up leading as many groups as before.
func (r *roster) passOn(burden int) bool {
	queue := slices.DeleteFunc(slices.Clone(r.ready), func(h *host) bool { return r.burden(h) != burden })
	via := map[*host]*team{}
	for _, h := range queue {
		via[h] = nil
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, t := range queue[0].teams {
			for _, next := range t.members {
				if _, seen := via[next]; seen || t.leader != queue[0] || !next.canLead() || next.state.yielded > 0 || r.planner.tight(next.Name) {
					continue
				}
				if via[next] = t; r.burden(next) > burden-2 {
					queue = append(queue, next)
					continue
				}
				for via[next] != nil {
					previous := via[next].leader
					via[next].lead(next, "leadership was uneven")
					next = previous
				}
				return true
			}
		}
	}
	return false
}

func (t *team) lead(h *host, reason string) {
	if t.leader != nil {
		t.leader.leads--
	}
	h.leads++
	t.leader, t.change.Leader, t.change.Reason = h, h.Name, cmp.Or(t.change.Reason, reason)
}
