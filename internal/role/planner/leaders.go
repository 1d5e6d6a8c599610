package planner

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// maxLeaderChains bounds the chains of handovers that one call starts.
const maxLeaderChains = 64

// What one more leadership adds to a store's CPU, as a part of what it uses for each group that it leads, is learned from the
// last handover. Routers' packets and queries follow the leader, so it is about 0.65 on one-core machines and far less on large ones.
const leastLeadershipCost, mostLeadershipCost = 0.2, 1.0

// A handover is remembered until its effect on the heir shows.
type handover struct {
	heir *strain // nil for none
	at   time.Duration
	cpu  float64 // the heir's, before
	led  int     // likewise, and at least 1
}

// learnLeadershipCost judges the last handover, once it has had its time.
func (p *Planner) learnLeadershipCost() {
	if last := p.handover; last.heir != nil && p.now-last.at >= effectTime {
		p.leadershipCost, p.handover = (last.heir.busy()/max(last.cpu, 0.01)-1)*float64(last.led), handover{}
	}
}

// relieve has a store that is short of CPU hand over one leadership, and one that lags all of them.
func (r *roster) relieve() {
	now := r.planner.now
	r.planner.learnLeadershipCost()
	for _, h := range r.ready {
		lagging := h.state.lagging
		if !h.state.overworked() || !h.state.rested(now) {
			continue
		}
		reason := fmt.Sprintf("store %s is short of CPU", h.Name)
		if lagging {
			reason = fmt.Sprintf("store %s answers slowly", h.Name)
		}
		for t, heir := r.bestHeir(h); t != nil; t, heir = r.bestHeir(h) {
			// A store that only gives up what it had too much of may be given it again.
			if r.acting(h) <= r.acting(heir)+1 || lagging {
				h.state.yield(now)
			}
			if r.planner.handover.heir == nil {
				r.planner.handover = handover{&heir.state.strain, now, heir.state.busy(), max(1, r.acting(heir))}
			}
			t.lead(heir, reason)
			h.state.relieved, heir.state.relieved, heir.state.yielded = now, now, max(0, heir.state.yielded-1)
			if !lagging {
				break
			}
		}
	}
}

// bestHeir returns the group that h does best to hand over, and to whom, or nil.
func (r *roster) bestHeir(h *host) (best *team, heir *host) {
	for _, t := range h.teams {
		if t.leader != h || t.record == nil || t.change.Reason != "" || !r.steady(t) {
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

// mayInherit reports whether a member can lead t in place of h. The one that stands by applies the log already, and h then
// becomes the group's spare, which does not. Any other member, or one that has had to yield, only evens out the leaderships.
func (r *roster) mayInherit(t *team, h, heir *host) bool {
	state, evens := heir.state, r.acting(heir)+1 < r.acting(h)
	// A store that lags gives up all its groups at once, several of which may have the same heir.
	rested := state.rested(r.planner.now) || h.state.lagging && state.relieved == r.planner.now
	ready := heir.canLead() && !state.lagging && rested && r.planner.groups[t.record.ID].copies[heir.Name].caughtUp
	// A busy leader is better than one that routers cannot reach.
	if evens && r.cpuAsHeir(heir) < h.state.cpu || h.state.silent && heir == t.after(h) {
		return ready
	}
	roomless := func(m *host) bool { return m != h && (m.state.busy() > cpuTight || r.planner.tight(m.Name)) }
	// An heir that is no idler would only be where h is now.
	swap := r.acting(heir)+1 == r.acting(h) && state.cpu > cpuHigh/2
	return ready && heir == t.after(h) && state.yielded == 0 && !swap && r.cpuAsHeir(heir) < cpuFull && !slices.ContainsFunc(t.members, roomless)
}

// cpuAsHeir returns how busy a store would be if it led one group more.
func (r *roster) cpuAsHeir(h *host) float64 {
	cost := min(max(r.planner.leadershipCost, leastLeadershipCost), mostLeadershipCost)
	return h.state.busy() * (1 + cost/float64(max(1, r.acting(h))))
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
