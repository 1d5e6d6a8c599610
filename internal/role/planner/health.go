package planner

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

const (
	// leaderSilence is how long a leader's report vouches for its group.
	leaderSilence = 3 * time.Second
	// stepDownTime is how long after losing its majority a leader may still be heard to say that it leads.
	stepDownTime = 1500 * time.Millisecond
)

// watch notes which nodes are down and which groups cannot take writes.
func (p *Planner) watch(view *cluster.View, now time.Duration) {
	p.now = now
	var cpu, stores float64
	for i := range view.Nodes {
		node, state := &view.Nodes[i], entry(p.nodes, view.Nodes[i].Name)
		state.down.note(now, node.Down)
		if node.Has(cluster.Store) && !node.Down {
			cpu, stores = cpu+state.cpu, stores+1
		}
	}
	p.meanCPU = cpu / max(stores, 1)
	for i := range view.Groups {
		g, state := &view.Groups[i], entry(p.groups, view.Groups[i].ID)
		state.short.note(now, !mostAlive(view, g))
		state.lost.note(now, !g.Live || !p.hasMajority(view, g))
	}
}

func alive(view *cluster.View, m cluster.Member) bool {
	return view.Intact(m) && !view.Node(m.Node).Down
}

func mostAlive(view *cluster.View, g *cluster.Group) bool {
	living := 0
	for _, m := range g.Members {
		living += oneIf(alive(view, m))
	}
	return living > len(g.Members)/2
}

// hasMajority reports whether a group can commit. The view does not say which members vote: a newcomer may not yet, and
// one that is leaving may no longer. So where most members are gone, a leader that has outlasted their loss decides.
func (p *Planner) hasMajority(view *cluster.View, g *cluster.Group) bool {
	state := peek(p.groups, g.ID)
	return mostAlive(view, g) || state.short.on && state.led >= state.short.first+stepDownTime && p.now-state.led < leaderSilence
}

// whole reports whether every member that is to stay is alive.
func whole(view *cluster.View, g *cluster.Group) bool {
	return !slices.ContainsFunc(g.Members, func(m cluster.Member) bool { return !m.Leaving && !alive(view, m) })
}

// witnessed reports whether some member could agree to the end of one of the group's partitions.
func witnessed(view *cluster.View, g *cluster.Group) bool {
	return slices.ContainsFunc(g.Members, func(m cluster.Member) bool {
		return !m.Leaving && m.WitnessFrom != timeline.Open && alive(view, m)
	})
}

func dataGroups(view *cluster.View) []cluster.Group { return view.Groups[min(1, len(view.Groups)):] }

// A node is strained above the high mark of any resource, and at ease below all the low marks. In between its
// share of the load holds still, which keeps load from swinging back once it has been shed.
const (
	cpuHigh, cpuLow       = 0.90, 0.60
	memoryHigh, memoryLow = 0.90, 0.75
	diskHigh, diskLow     = 0.95, 0.90

	// cpuMargin is how far above the stores' mean a store must be to count as short of CPU. Meters that move cost
	// their new stores extra at first, so without that much room a move only passes the trouble on.
	cpuMargin = 0.25
	// cpuMemory is about how long a node's CPU is averaged over, which evens out its flushes.
	cpuMemory = 8 * time.Second

	strainDelay    = 10 * time.Second
	shedPerSecond  = 0.02
	easePerSecond  = 0.001
	maxShed        = 0.75
	maxStrainSteps = 2 * time.Second // a node that was silent for longer is not judged for that time
)

// strain lowers the share of the load that a node is given while it is short of CPU, memory or disk.
type strain struct {
	pressed spell
	cpu     float64 // a moving average
	shed    float64 // the part of an equal share that the node is spared
	short   string  // the resource that it was last short of
}

func (s *strain) observe(now time.Duration, u cluster.Usage, meanCPU float64) {
	elapsed := min(now-s.pressed.last, maxStrainSteps).Seconds()
	s.cpu += (u.CPU - s.cpu) * elapsed / cpuMemory.Seconds()
	memory, disk := fraction(u.MemoryBytes, u.MemoryLimit), fraction(u.DiskTotal-u.DiskFree, u.DiskTotal)
	short := ""
	switch {
	case disk > diskHigh:
		short = "disk"
	case memory > memoryHigh:
		short = "memory"
	case s.cpu > max(cpuHigh, meanCPU+cpuMargin):
		short = "CPU"
	case s.cpu < cpuLow && memory < memoryLow && disk < diskLow:
		s.shed = max(0, s.shed-easePerSecond*elapsed)
	}
	if s.pressed.note(now, short != ""); s.pressed.lasted(strainDelay) {
		s.shed, s.short = min(maxShed, s.shed+shedPerSecond*elapsed), short
	}
}

func fraction(part, total int64) float64 {
	if total <= 0 {
		return 0
	}
	return float64(part) / float64(total)
}
