package planner

import (
	"cmp"
	"slices"
)

const (
	// maxLeaderChains bounds the chains of handovers that one call starts.
	maxLeaderChains = 64
	// sparedFrom is the part of its load that a node must have shed before it sheds leadership too.
	sparedFrom = 0.2
)

// spreadLeaders names a leader for each group that has none, and then evens out how many each store leads.
// A store that is down keeps its groups, so that a restart changes no record.
func (r *roster) spreadLeaders() {
	for _, t := range r.teams {
		if t.leader == nil && len(t.members) > 0 {
			t.lead(slices.MinFunc(t.members, func(a, b *host) int {
				return cmp.Or(oneIf(b.canLead())-oneIf(a.canLead()), r.burden(a)-r.burden(b))
			}), "the group needs a leader")
		}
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

func (h *host) canLead() bool { return h.wanted() && !h.Down }

// burden counts the groups that h leads, and two more if it is short of CPU. That holds only where stores lead
// several groups each: a store that led one would have its work doubled by another.
func (r *roster) burden(h *host) int {
	node := r.planner.nodes[h.Name]
	return h.leads + 2*oneIf(node.shed >= sparedFrom && node.short == "CPU" && len(r.teams) >= 2*len(r.ready))
}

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
				if _, seen := via[next]; seen || t.leader != queue[0] || !next.canLead() {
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
