package planner

import (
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
	// gatherFor lets stores that are started together form groups with each other.
	gatherFor = 2 * time.Second
)

// grow gives every store as many groups as a group has members. New groups hold nothing, so a new store can
// take load at once and nothing is copied.
func (r *roster) grow() {
	replicas := r.view.Settings.Replicas
	want := replicas
	if len(r.teams) < minGroups && len(r.ready) > 0 {
		want *= (minGroups + len(r.ready) - 1) / len(r.ready)
	}
	lacking := func(h *host) bool { return len(h.teams) < want }
	r.planner.newcomer.note(r.planner.now, len(r.ready) >= replicas && slices.ContainsFunc(r.ready, lacking))
	if !r.planner.newcomer.on || len(r.teams) > 0 && !r.planner.newcomer.lasted(gatherFor) {
		return
	}
	for {
		t := &team{}
		founder := r.recruit(t, nil)
		if !lacking(founder) {
			return
		}
		if len(r.teams) >= max(minGroups, maxGroupsPerStore*len(r.ready)) {
			r.takeSeat(founder)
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

// takeSeat moves a replica to h from the store that has the most groups.
func (r *roster) takeSeat(h *host) {
	var best *team
	var leaver *host
	for _, t := range r.teams {
		if t.record == nil || t.change.Reason != "" || !r.steady(t) || !t.admits(h) {
			continue
		}
		for _, m := range t.members {
			keepsZones := t.inZone(h.Zone, m) <= t.inZone(m.Zone, m)
			if keepsZones && len(m.teams) > len(h.teams)+1 && (leaver == nil || len(m.teams) > len(leaver.teams)) {
				best, leaver = t, m
			}
		}
	}
	if best != nil {
		best.replace(leaver, h, fmt.Sprintf("store %s has too few groups", h.Name))
	}
}
