package planner

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

const (
	// minGroups is the fewest data groups in a cluster. One task applies each, so a few large stores need
	// more groups than stores to use their cores.
	minGroups = 6
	// maxGroupsPerStore bounds the groups that come of adding and retiring stores, since a group never ends.
	maxGroupsPerStore = 4
	// smallBytes is the size of a group that is copied in seconds.
	smallBytes = 1 << 30
	// gatherFor lets stores that are started together form groups with each other.
	gatherFor = 2 * time.Second
)

// grow gives every store as many groups as a group has members. Since a group never ends, it
// prefers to move a store into existing groups, if that costs little. Otherwise it makes new
// groups, which are empty, so that nothing is copied.
func (r *roster) grow() {
	replicas := r.view.Settings.Replicas
	want := replicas
	if len(r.teams) < minGroups && len(r.ready) > 0 {
		want *= (minGroups + len(r.ready) - 1) / len(r.ready)
	}
	short := func(h *host) bool { return len(h.teams) < want && !h.Full }
	// A store that is dropping a replica waits for that room, in which it may take over a slight group.
	lacking := func(h *host) bool { return short(h) && h.outgoing <= smallBytes && !h.reserved && !r.awaited(h) }
	r.planner.newcomer.note(r.planner.now, len(r.ready) >= replicas && slices.ContainsFunc(r.ready, lacking))
	for _, h := range r.ready {
		h.state.displaced = h.state.displaced && short(h)
	}
	if !r.planner.newcomer.on || len(r.teams) > 0 && !r.planner.newcomer.lasted(gatherFor) || r.reuse(lacking, want) {
		return
	}
	free := 0
	for _, h := range r.ready {
		free += oneIf(!h.maintained && !h.reserved)
	}
	for free >= replicas && len(r.teams) < r.mostGroups() {
		t := &team{}
		founder := r.recruit(t, nil)
		if !lacking(founder) {
			return
		}
		t.change = GroupChange{Group: timeline.GroupID(len(r.teams) + 1), New: true, Reason: fmt.Sprintf("store %s has too few groups", founder.Name)}
		for t.seat(founder); len(t.members) < replicas; {
			t.seat(r.recruit(t, nil))
		}
		for _, m := range t.members {
			t.change.Add = append(t.change.Add, m.Name)
		}
		r.teams = append(r.teams, t)
	}
}

// awaited reports whether a group that is short of replicas will take h, as soon as h has the processor time for the copy.
func (r *roster) awaited(h *host) bool {
	return slices.ContainsFunc(r.unfilled, func(t *team) bool { return t.admits(h) && h.fits(t) })
}

func (r *roster) mostGroups() int { return max(minGroups, maxGroupsPerStore*len(r.ready)) }

// reuse moves replicas to the stores that lack groups, from stores that have more than want. It
// reports whether it has moved any, or can once the copies under way are done.
func (r *roster) reuse(lacking func(*host) bool, want int) (pending bool) {
	plenty, full := len(r.teams) >= len(r.ready) && len(r.teams) > 2*minGroups, len(r.teams) >= r.mostGroups()
	for _, h := range r.ready {
		if !lacking(h) || h.maintained {
			continue
		}
		offered := func(t *team) bool {
			return full || h.state.displaced || plenty && t.bytes <= smallBytes || t.bytes*slightPart < h.held && h.held > smallBytes
		}
		t, leaver := r.bestSeat(h, want, offered)
		if t == nil {
			continue
		}
		if pending = true; t.change.Reason == "" && r.steady(t) {
			t.replace(leaver, h, fmt.Sprintf("store %s has too few groups", h.Name))
		}
	}
	return pending
}

// bestSeat returns the group in which h should replace a member, and that member. It prefers a group that can change
// now, then the member with the most groups, then the smallest copy.
func (r *roster) bestSeat(h *host, want int, offered func(*team) bool) (best *team, leaver *host) {
	busy := func(t *team) int { return oneIf(t.change.Reason != "" || !r.steady(t)) }
	for _, t := range r.teams {
		if !offered(t) || !t.admits(h) || !h.fits(t) || !whole(r.view, t.record) {
			continue
		}
		for _, m := range t.members {
			if len(m.teams) <= want || t.inZone(h.Zone, m) > t.inZone(m.Zone, m) {
				continue
			}
			if best == nil || cmp.Or(busy(t)-busy(best), len(leaver.teams)-len(m.teams), cmp.Compare(t.bytes, best.bytes)) < 0 {
				best, leaver = t, m
			}
		}
	}
	return best, leaver
}
