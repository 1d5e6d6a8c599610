package planner

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// A store is relieved only when callers feel its shortage, by the cheapest means first, and one
// step at a time. The first step is to hand over a group's leadership, which moves no meter. If the
// store still cannot keep up once that has had its effect, its share of the load is cut. CPU here
// never includes background work, since that only fills idle time.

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
	// No store is given a leadership that would take it above cpuFull, or above cpuOverfull while points are being refused.
	cpuFull, cpuOverfull = 0.95, 1.05
	// cpuMemory is about how long a node's CPU is averaged over.
	cpuMemory = 8 * time.Second

	// A store lags once routers have called it slow in lagStrikes different seconds, each within
	// blameFor of the one before. One stall of a second counts twice.
	lagStrikes, blameFor = 3, 3500 * time.Millisecond
	// It is unreachable once routers have had no answer in silentStrikes of those seconds, though
	// control has heard from it within heardWithin.
	silentStrikes, heardWithin = 2, 1500 * time.Millisecond
	// Just after a store has left or returned, that takes shakenStrikes.
	shakenStrikes = 6
	// trialTime is how long routers take to try every group, and to report on it.
	trialTime = 6 * time.Second
	// bucketPatience is how long a store must have been without the cold store. By then the others have tried it too.
	bucketPatience = 10 * time.Second
	// effectTime is how long the last relief has to show before the next.
	effectTime = 10 * time.Second
	// A store takes a leadership back after it has been at ease for firstReturn. Nothing shows whether a disk or a link has recovered,
	// so that wait is blindReturn. If it proves too short, the next is twice as long, up to lastReturn.
	firstReturn, blindReturn, lastReturn = 15 * time.Second, 2 * time.Minute, time.Hour

	// Each cut leaves a store keptShare of its share, down to 1-maxShed of an equal one.
	keptShare, maxShed = 0.7, 0.75
	easePerSecond      = 0.001
	maxStrainSteps     = 2 * time.Second // a node that was silent for longer is not judged for that time
)

// A lag is why routers get a store's answers slowly.
type lag int

const (
	notLagging lag = iota
	shortOfCPU
	slowDevice // its CPU does not explain it, so its disk, its link or a quota does
	unreachable
	bucketless // it cannot use the cold store, though most stores can
)

var lagReasons = [...]string{
	shortOfCPU: "is short of CPU", slowDevice: "answers slowly", unreachable: "does not answer the routers", bucketless: "cannot use the cold store",
}

// strain is what a node is short of, and the relief that it has been given.
type strain struct {
	cpu    float64       // a moving average
	cpuNow float64       // in its last report
	choked spell         // how long every report has shown it short of CPU
	fullAt time.Duration // when a report last showed over cpuHigh; 0 for never
	lag    lag
	// doubtedAt is when it was last silent to a router, or had no group in which one could try it; 0 for never.
	doubtedAt time.Duration
	shunned   bool    // it is unreachable for most routers
	coldless  spell   // how long it has had trouble with the cold store
	pressed   spell   // how long it has been short of something on average
	atEase    spell   // how long it has had CPU to spare
	share     float64 // its load at the last survey, as a part of an equal share
	short     string  // the resource that it was last short of

	relieved   time.Duration // when it was last given relief, or took over another's leadership; 0 for never
	yielded    int           // the leaderships that it has given up
	yieldedFor lag           // why it last gave one up
	returnWait time.Duration
	shed       float64 // the fraction by which its share of the load has been cut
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
	s.atEase.note(now, s.lag == notLagging && s.cpu < cpuLow)
	if s.atEase.on && used.memory < memoryLow && used.disk < diskLow {
		s.shed = max(0, s.shed-easePerSecond*elapsed)
	}
	s.regain(now)
}

// regain lets a store at ease take back its leaderships one at a time. A share that was cut
// for lack of CPU must be whole again first.
func (s *strain) regain(now time.Duration) {
	switch {
	case s.yielded > 0 && (s.shed == 0 || s.short != "CPU") && s.atEase.lasted(s.returnWait):
		s.yielded, s.atEase.first = s.yielded-1, now
	case s.yielded == 0 && s.atEase.lasted(lastReturn):
		s.returnWait = 0
	}
}

// busy returns the store's CPU use for deciding whether to give it work: the higher of its average and its last report.
func (s *strain) busy() float64 { return max(s.cpu, s.cpuNow) }

// rested reports whether the last relief has had time to take effect.
func (s *strain) rested(now time.Duration) bool {
	return s.relieved == 0 || now-s.relieved >= effectTime
}

func (s *strain) yield(now time.Duration) {
	if s.yielded == 0 {
		s.returnWait = min(max(firstReturn, 2*s.returnWait), lastReturn)
	}
	if s.lag != shortOfCPU {
		s.returnWait = max(s.returnWait, blindReturn)
	}
	s.yielded, s.yieldedFor, s.relieved = s.yielded+1, s.lag, now
}

// blame counts the seconds in which routers have lately called a store slow.
type blame struct {
	strikes, silences int
	last              time.Duration
	unanswered        map[string]time.Duration // when each router last called it silent
}

func (b *blame) note(now time.Duration, router string, silent bool) {
	const aboutASecond = 800 * time.Millisecond
	if b.unanswered == nil {
		b.unanswered = map[string]time.Duration{}
	}
	if silent {
		b.unanswered[router] = now
	}
	if b.strikes == 0 || now-b.last >= aboutASecond {
		b.strikes, b.last = b.strikes+1, now
		b.silences = oneIf(silent) * (b.silences + 1)
	}
}

// watchLag follows which stores the routers call slow. Just after a store has left or returned, a
// wait is more likely caused by a backlog, so only a long silence of a store with CPU to spare
// counts.
func (p *Planner) watchLag(view *cluster.View) {
	shaken := p.disturbances.shakenAt != 0 && p.now-p.disturbances.shakenAt < effectTime
	sound := p.soundRouters(view)
	bucketWorks, seated := p.mostReachBucket(view), seatedStores(view)
	routers := len(slices.DeleteFunc(view.Routers(), func(n *cluster.Node) bool { return n.Down }))
	for i := range view.Nodes {
		node := &view.Nodes[i]
		if p.now-peek(p.blamed, node.Addr).last > blameFor || node.Down {
			delete(p.blamed, node.Addr)
		}
		s, blamed := p.nodes[node.Name], peek(p.blamed, node.Addr)
		if len(blamed.unanswered) > 0 && 2*len(blamed.unanswered) <= routers && !slices.ContainsFunc(slices.Collect(maps.Keys(blamed.unanswered)), sound) {
			blamed = new(blame) // only routers that are themselves at fault call it silent
		}
		if shaken {
			blamed.strikes = blamed.silences
		}
		wasFull := s.fullAt != 0 && p.now-s.fullAt <= blameFor // A full store answers late, and that may pass for silence.
		switch {
		case p.now-s.pressed.last > heardWithin: // it may have stopped, and then its groups choose for themselves
			s.lag, blamed.strikes, blamed.silences = notLagging, 0, 0
		case shaken && (blamed.silences < shakenStrikes || s.choked.on):
			s.lag = notLagging
		case blamed.silences >= silentStrikes && !wasFull || blamed.silences >= shakenStrikes:
			s.lag = unreachable
		case blamed.strikes < lagStrikes || p.now-blamed.last > heardWithin:
			s.lag = notLagging
		case wasFull:
			s.lag = shortOfCPU
		default:
			s.lag = slowDevice
		}
		s.shunned = s.lag == unreachable && 2*len(blamed.unanswered) > routers
		if len(blamed.unanswered) > 0 || !seated[node.Name] {
			s.doubtedAt = p.now
		}
		// A call that was made during a cut may hang for a good while after it.
		if s.lag == notLagging && bucketWorks && !node.Down && s.coldless.lasted(bucketPatience) && !p.lately(s.returned) {
			s.lag = bucketless
		}
		// A store that cannot use the cold store reports that problem itself.
		if s.lag != bucketless && (s.lag != notLagging || s.yielded > 0 && s.yieldedFor != bucketless && p.lately(s.relieved)) {
			message := fmt.Sprintf("Store %s has been slow or short of CPU, so it is to lead fewer groups.", node.Name)
			p.problems = append(p.problems, cluster.Problem{Kind: "slow_store", Message: message})
		}
	}
}

// soundRouters forgets the silences that are over, and returns a function that reports whether a
// router reaches half of the stores.
func (p *Planner) soundRouters(view *cluster.View) func(router string) bool {
	stores, silent := 0, map[string]int{}
	for _, n := range view.Nodes {
		unanswered := peek(p.blamed, n.Addr).unanswered
		maps.DeleteFunc(unanswered, func(_ string, at time.Duration) bool { return p.now-at > blameFor })
		if n.Has(cluster.Store) && !n.Down {
			stores++
			for router := range unanswered {
				silent[router]++
			}
		}
	}
	return func(router string) bool { return 2*silent[router] <= stores }
}

// seatedStores returns the stores that are members of a live group.
func seatedStores(view *cluster.View) map[string]bool {
	seated := map[string]bool{}
	for _, g := range dataGroups(view) {
		for _, m := range g.Members {
			seated[m.Node] = seated[m.Node] || g.Live
		}
	}
	return seated
}

// untried reports whether the routers have yet to show that they reach a store.
func (p *Planner) untried(name string) bool {
	at := peek(p.nodes, name).doubtedAt
	return at != 0 && p.now-at < trialTime
}

// beyondRouters reports whether no member of a group could lead it within the routers' reach.
func (p *Planner) beyondRouters(view *cluster.View, g *cluster.Group) bool {
	return !slices.ContainsFunc(g.Members, func(m cluster.Member) bool { return alive(view, m) && !peek(p.nodes, m.Node).shunned })
}

func (p *Planner) mostReachBucket(view *cluster.View) bool {
	lead := 0
	for _, n := range view.Nodes {
		if n.Has(cluster.Store) && !n.Down {
			lead += 1 - 2*oneIf(p.nodes[n.Name].coldless.on)
		}
	}
	return lead > 0
}

// tight reports whether a store has nothing to spare while others have.
func (p *Planner) tight(name string) bool {
	s := peek(p.nodes, name)
	return s.choked.on || s.lag != notLagging || s.cpu > max(cpuTight, p.mean.cpu+cpuMargin/2)
}

// mayShedCPU reports whether a store's lack of CPU holds its groups up, and the other stores have
// the CPU to take over its work. Meters that have just moved cost more than usual, so relieving one
// store in a busy cluster overloads several.
func (p *Planner) mayShedCPU(s *nodeState) bool {
	return p.mean.cpu <= cpuLow && (s.lag != notLagging || !s.keepsUp || p.disturbances.refusing())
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
