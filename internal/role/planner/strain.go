package planner

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// A store that is short of processor time passes its leads on by itself, which moves no meter. If it still cannot keep up, control cuts
// its share of the load, one step at a time. Background work comes in bursts that fill all idle time. So CPU here has only the lasting mean of the
// part which every point brings with it.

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
	// No share is cut if the stores would then average over cpuCrowded.
	cpuCrowded = 0.80
	// A store above cpuFull has no time left, whatever else it shows.
	cpuFull = 0.95
	// cpuMemory is about how long a node's CPU is averaged over.
	cpuMemory = 8 * time.Second

	// effectTime is how long the last relief has to show before the next.
	effectTime = 10 * time.Second

	// While points are refused, a store's share is cut once it has been short of CPU for chokedFor without a break.
	chokedFor = 5 * time.Second

	// Each cut leaves a store between leastKept and keptShare of its share, down to 1-maxShed of an equal one.
	leastKept, keptShare, maxShed = 0.5, 0.7, 0.75
	easePerSecond                 = 0.001
	maxStrainSteps                = 2 * time.Second // a node that was silent for longer is not judged for that time
)

// strain is what a node is short of, and the relief that it has been given.
type strain struct {
	cpu      float64       // a moving average
	cpuNow   float64       // in its last report
	choked   spell         // how long every report has shown it short of CPU
	fullAt   time.Duration // when a report last showed over cpuHigh; 0 for never
	behindAt time.Duration // when a report last came late, or its peers' did; 0 for never
	pressed  spell         // how long it has been short of something on average
	share    float64       // its load at the last survey, as a part of an equal share
	short    string        // the resource that it was last short of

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
	elapsed := min(now-s.pressed.last, maxStrainSteps).Seconds()
	cpu := min(1, max(0, u.CPU-u.Background)+u.Work.Chores())
	if s.pressed.last == 0 {
		s.cpu = cpu
	}
	s.cpu += (cpu - s.cpu) * elapsed / cpuMemory.Seconds()
	s.cpuNow = cpu
	if cpu > cpuHigh {
		s.fullAt = now
	}
	if s.pressed.last != 0 && now-s.pressed.last > heardWithin {
		s.behindAt = now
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

// shed cuts the share of each store that is still short once every earlier change has had its
// effect. A store with well over an equal share needs no cut, since rebalancing relieves it.
func (p *Planner) shed(view *cluster.View) {
	if p.shaken() || sinceOwnScheme(view) < effectTime {
		return
	}
	for i := range view.Nodes {
		s := p.nodes[view.Nodes[i].Name]
		if view.Nodes[i].Down || !s.rested(p.now) || s.share > storeBand.tooHigh {
			continue
		}
		if kept := p.shareToKeep(s); kept < 1 {
			s.shed, s.relieved = min(maxShed, 1-(1-s.shed)*kept), p.now
		}
	}
}

// shareToKeep returns the part of its present share that a store should keep.
//
// A sender of scattered ids waits for its slowest group, so one full store slows the whole cluster. The others are then that much
// less busy, and so the stores' mean tells how far it falls short.
func (p *Planner) shareToKeep(s *nodeState) float64 {
	refusing := p.disturbances.refusing()
	switch {
	case s.pressed.lasted(effectTime) && s.short != "CPU":
		return keptShare
	case s.pressed.on && s.short == "CPU" && s.choked.lasted(chokedFor) && refusing:
	case s.pressed.lasted(effectTime) && (s.cpu > cpuFull || !s.keepsUp || refusing):
	default:
		return 1
	}
	kept := min(max((min(p.mean.cpu, p.meanCPUNow)+cpuMargin/2)/s.busy(), leastKept), keptShare)
	// Meters that have just moved cost double, so where stores are few and busy, relieving one would overload several.
	added := 2 * (1 - kept) / float64(max(p.working-1, 1))
	if p.mean.cpu*(1+added) > cpuCrowded {
		return 1
	}
	return kept
}

// sinceOwnScheme returns how long the autopilot's last scheme has been in force. A requested one says nothing of a store's relief.
func sinceOwnScheme(view *cluster.View) time.Duration {
	now := view.Clock.Now()
	for _, s := range slices.Backward(view.Timeline.Schemes()) {
		if age := time.Duration(now - s.Effective); !requested(&s) || age > effectTime {
			return age
		}
	}
	return effectTime
}

func fraction(part, total int64) float64 {
	if total <= 0 {
		return 0
	}
	return float64(part) / float64(total)
}
