package planner

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

const (
	// leaderSilence is how long a leader's report counts as proof that its group
	// has a leader.
	leaderSilence = 3 * time.Second
	// stepDownTime is how long after losing its majority a leader may still be heard to say that it leads.
	stepDownTime = 1500 * time.Millisecond
)

// watch notes which nodes are down and which groups cannot take writes.
func (p *Planner) watch(view *cluster.View, now time.Duration) {
	p.now = now
	var sum busyness
	var stores, working, stolen, cpuNow float64
	for i := range view.Nodes {
		node, state := &view.Nodes[i], entry(p.nodes, view.Nodes[i].Name)
		if away := !node.Serves(); node.Has(cluster.Store) && away != state.away.on && state.away.last != 0 {
			if !state.reserve {
				p.disturbances.shakenAt = now
			}
			if !away {
				state.returned = now
			}
		}
		state.away.note(now, !node.Serves())
		if node.Has(cluster.Store) && !node.Down {
			used := state.busyness()
			sum.memory, sum.disk, stores = sum.memory+used.memory, sum.disk+used.disk, stores+1
			if !state.reserve {
				sum.cpu, stolen, working = sum.cpu+used.cpu, stolen+state.stolen, working+1
				cpuNow += state.cpuNow
			}
		}
	}
	stores = max(stores, 1)
	p.mean, p.meanStolen = busyness{sum.cpu / max(working, 1), sum.memory / stores, sum.disk / stores}, stolen/max(working, 1)
	p.working, p.meanCPUNow = int(working), cpuNow/max(working, 1)
	p.watchDisturbances()
	for i := range view.Groups {
		g, state := &view.Groups[i], entry(p.groups, view.Groups[i].ID)
		if state.rebuiltAt != g.RebuiltAt {
			// The reports are still about the lost replicas. A needless scheme would also fork any side that the recovery gave up.
			state.rebuiltAt, state.lost = g.RebuiltAt, spell{}
		}
		state.short.note(now, !mostAlive(view, g))
		state.lost.note(now, !p.usable(view, g))
	}
}

func alive(view *cluster.View, m cluster.Member) bool {
	return view.Intact(m) && view.Node(m.Node).Serves()
}

// usable reports whether a group can take writes.
func (p *Planner) usable(view *cluster.View, g *cluster.Group) bool {
	return g.Live && p.hasMajority(view, g) && view.HasRoom(g) && !p.beyondRouters(view, g)
}

// overdue reports whether a node has been away for at least patience, and is not in maintenance.
func (p *Planner) overdue(view *cluster.View, node *cluster.Node, patience time.Duration) bool {
	away := peek(p.nodes, node.Name).away
	// An earlier control leader may have seen most of the wait.
	recorded := node.DownSince != 0 && time.Duration(view.Clock.Time-node.DownSince) >= patience && away.lasted(leaderSilence)
	return !node.Serves() && (away.lasted(patience) || recorded) && !view.InMaintenance(node)
}

func mostAlive(view *cluster.View, g *cluster.Group) bool {
	living := 0
	for _, m := range g.Members {
		living += oneIf(alive(view, m))
	}
	return living > len(g.Members)/2
}

// hasMajority reports whether a group can commit. The view does not say which members vote: a
// newcomer may not yet, and one that is leaving may no longer. So if most members are gone, the
// group still counts as able if a leader has reported well after they went.
func (p *Planner) hasMajority(view *cluster.View, g *cluster.Group) bool {
	state := peek(p.groups, g.ID)
	// A group that waits for proof has most of its members, and no leader.
	if p.now-state.led >= leaderSilence && slices.ContainsFunc(g.Members, func(m cluster.Member) bool { return alive(view, m) && state.copies[m.Node].stalled }) {
		return false
	}
	return mostAlive(view, g) || state.short.on && state.led >= state.short.first+stepDownTime && p.now-state.led < leaderSilence
}

// whole reports whether every member that is to stay is alive.
func whole(view *cluster.View, g *cluster.Group) bool {
	return !slices.ContainsFunc(g.Members, func(m cluster.Member) bool { return !m.Leaving && !alive(view, m) })
}

// canFence reports whether some member could agree to the end of one of the group's partitions.
func canFence(view *cluster.View, g *cluster.Group) bool {
	return slices.ContainsFunc(g.Members, func(m cluster.Member) bool {
		return !m.Leaving && m.FencesFrom != timeline.Open && alive(view, m)
	})
}

func dataGroups(view *cluster.View) []cluster.Group { return view.Groups[min(1, len(view.Groups)):] }
