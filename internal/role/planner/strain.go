package planner

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// A store that is short of processor time passes its leads on by itself, which moves no meter. If it still cannot keep up, control cuts
// its share of the load, one step at a time. CPU here never includes background work, since that only fills idle time.

// A node is strained above the high mark of any resource, and at ease below all the low marks. In between its
// share of the load holds still, which keeps load from swinging back once it has been shed.
const (
	cpuHigh, cpuLow       = 0.85, 0.60
	memoryHigh, memoryLow = 0.90, 0.75
	diskHigh, diskLow     = 0.95, 0.90

	// cpuMargin is how far above the stores' mean a store must be to count as short of CPU. Without that much room
	// elsewhere, relief only passes the trouble on.
	cpuMargin = 0.20
	// spaceMargin is the same for memory and disk.
	spaceMargin = 0.02
	// A store above cpuTight, and cpuMargin/2 above the mean, is given nothing more.
	cpuTight = 0.70
	// A store above cpuFull has no time left, whatever else it shows.
	cpuFull = 0.95
	// cpuMemory is about how long a node's CPU is averaged over.
	cpuMemory = 8 * time.Second

	// effectTime is how long the last relief has to show before the next.
	effectTime = 10 * time.Second

	// Each cut leaves a store keptShare of its share, down to 1-maxShed of an equal one.
	keptShare, maxShed = 0.7, 0.75
	easePerSecond      = 0.001
	maxStrainSteps     = 2 * time.Second // a node that was silent for longer is not judged for that time
)

// strain is what a node is short of, and the relief that it has been given.
type strain struct {
	cpu     float64       // a moving average
	cpuNow  float64       // in its last report
	choked  spell         // how long every report has shown it short of CPU
	fullAt  time.Duration // when a report last showed over cpuHigh; 0 for never
	pressed spell         // how long it has been short of something on average
	share   float64       // its load at the last survey, as a part of an equal share
	short   string        // the resource that it was last short of

	relieved time.Duration // when its share was last cut, or it gave up or took over a leadership; 0 for never
	shed     float64       // the fraction by which its share of the load has been cut
}

// busyness is the part of each resource that is in use.
type busyness struct{ cpu, memory, disk float64 }

func (s *nodeState) busyness() busyness {
	u := &s.usage
	return busyness{s.cpu, fraction(u.MemoryBytes, u.MemoryLimit), fraction(u.DiskTotal-u.DiskFree, u.DiskTotal)}
}

// observe takes a report's usage. The mean is that of all stores.
func (s *nodeState) observe(now time.Duration, u cluster.Usage, mean busyness) {
	s.usage = u
	elapsed, cpu := min(now-s.pressed.last, maxStrainSteps).Seconds(), max(0, u.CPU-u.Background)
	if s.pressed.last == 0 {
		s.cpu = cpu
	}
	s.cpu += (cpu - s.cpu) * elapsed / cpuMemory.Seconds()
	s.cpuNow = cpu
	if cpu > cpuHigh {
		s.fullAt = now
	}
	tooBusy := max(cpuHigh, mean.cpu+cpuMargin)
	s.choked.note(now, cpu > tooBusy)

	used, short := s.busyness(), ""
	switch {
	case used.disk > max(diskHigh, mean.disk+spaceMargin):
		short = "disk"
	case used.memory > max(memoryHigh, mean.memory+spaceMargin):
		short = "memory"
	case s.cpu > tooBusy:
		short = "CPU"
	}
	s.pressed.note(now, short != "")
	if short != "" {
		s.short = short
	}
	if s.cpu < cpuLow && used.memory < memoryLow && used.disk < diskLow {
		s.shed = max(0, s.shed-easePerSecond*elapsed)
	}
}

// busy returns the store's CPU use for deciding whether to give it work: the higher of its average and its last report.
func (s *strain) busy() float64 { return max(s.cpu, s.cpuNow) }

// rested reports whether the last relief has had time to take effect.
func (s *strain) rested(now time.Duration) bool {
	return s.relieved == 0 || now-s.relieved >= effectTime
}

// tight reports whether a store has nothing to spare while others have.
func (p *Planner) tight(name string) bool {
	s := peek(p.nodes, name)
	return s.choked.on || s.handicap != noHandicap || s.cpu > max(cpuTight, p.mean.cpu+cpuMargin/2)
}

// mayShedCPU reports whether a store's lack of CPU holds its groups up, and the other stores have
// the CPU to take over its work. Meters that have just moved cost more than usual, so relieving one
// store in a busy cluster overloads several.
func (p *Planner) mayShedCPU(s *nodeState) bool {
	holdsUp := s.cpu > cpuFull || !s.keepsUp || p.disturbances.refusing()
	return p.mean.cpu <= cpuLow && holdsUp
}

// shed cuts the share of each store that is still short once every earlier change has had its
// effect. A store with well over an equal share needs no cut, since rebalancing relieves it.
func (p *Planner) shed(view *cluster.View) {
	if p.shaken() || time.Duration(view.Clock.Now()-view.Timeline.LastThreshold()) < effectTime {
		return
	}
	for i := range view.Nodes {
		s := p.nodes[view.Nodes[i].Name]
		if !view.Nodes[i].Down && s.pressed.lasted(effectTime) && s.rested(p.now) && s.share <= storeBand.tooHigh && (s.short != "CPU" || p.mayShedCPU(s)) {
			s.shed, s.relieved = min(maxShed, 1-(1-s.shed)*keptShare), p.now
		}
	}
}

func fraction(part, total int64) float64 {
	if total <= 0 {
		return 0
	}
	return float64(part) / float64(total)
}
