package planner

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// leaderSilence is how long a leader's report vouches for its group.
const leaderSilence = 3 * time.Second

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
		entry(p.groups, view.Groups[i].ID).lost.note(now, !view.Groups[i].Live || !p.hasMajority(view, &view.Groups[i]))
	}
}

func alive(view *cluster.View, m cluster.Member) bool {
	return view.Intact(m) && !view.Node(m.Node).Down
}

func (p *Planner) hasMajority(view *cluster.View, g *cluster.Group) bool {
	living, staying := 0, 0
	for _, m := range g.Members {
		if alive(view, m) {
			living++
		}
		if !m.Leaving {
			staying++
		}
	}
	// While a member is being replaced the view does not say who votes, but a leader proves a majority.
	return living > len(g.Members)/2 || living > staying/2 && p.isLed(g)
}

// isLed reports whether a leader of the group has reported lately.
func (p *Planner) isLed(g *cluster.Group) bool {
	led := peek(p.groups, g.ID).led
	return led.on && p.now-led.last < leaderSilence
}

// outlivesItsDisks reports whether a group still has a leader well after most of its members lost their disks. They
// cannot have come to vote, as when a recovered group's newcomers are wiped, so the group can replace them.
func (p *Planner) outlivesItsDisks(view *cluster.View, g *cluster.Group) bool {
	return g.Live && peek(p.groups, g.ID).lost.lasted(2*leaderSilence) && p.isLed(g) &&
		!slices.ContainsFunc(g.Members, func(m cluster.Member) bool { return view.Node(m.Node).Down })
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
