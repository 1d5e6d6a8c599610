package trial

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// fault harms the cluster, starting with one host, and returns once it has undone what can be undone.
type fault struct {
	name   string
	strike func(*trial, *host)
}

// maxPounces is how many faults may be under way before events stop drawing more.
const maxPounces = 4

// passingFaults lose nothing that was synced, so any number of them may overlap.
var passingFaults = []fault{
	{"kill", func(t *trial, h *host) { t.crash(false, h) }},
	{"power cut", func(t *trial, h *host) { t.crash(true, h) }},
	{"power cut of many", func(t *trial, _ *host) { t.crash(true, t.some(pick(t.World, 0.5, 1))...) }},
	{"power cut in a slow sync", (*trial).crashInSync},
	{"power cut after a long stall", (*trial).crashStalled},
	{"planned stop", (*trial).drain},
	{"pause", (*trial).pause},
	{"isolation", func(t *trial, h *host) { t.cut([]*host{h}) }},
	{"partition", func(t *trial, _ *host) { t.cut(t.some(0.4)) }},
	{"cut links", (*trial).cutLinks},
	{"bad network", (*trial).spoilNetwork},
	{"clock jump", (*trial).jumpClock},
	{"clock jump on all of control", (*trial).jumpControl},
	{"long jump of many clocks", (*trial).jumpMany},
	{"full disk", func(t *trial, h *host) { t.raise(&h.machine.Disk.Full) }},
	{"failed sync", func(t *trial, h *host) { t.raise(&h.machine.Disk.FailSync) }},
	{"stalled disk", (*trial).stallDisk},
	{"busy store", (*trial).overwork},
	{"cold store trouble", (*trial).spoilBucket},
}

// keepStriking starts faults until the storm ends. Each seed leaves out some kinds, so that the others come often
// enough to meet in rare ways.
func (t *trial) keepStriking() {
	kinds := slices.DeleteFunc(slices.Clone(passingFaults), func(fault) bool { return t.Chance(0.4) })
	if named := aimed(passingFaults, fault.String); len(named) < len(passingFaults) {
		kinds = named
	}
	if pounce := pick(t.World, 0, 0.02, 0.1); len(kinds) > 0 {
		// A node logs its turning points, such as an election won or a copy installed, which are worth a fault.
		t.onEvent = func(h *host) {
			if !t.calm && len(t.striking) < maxPounces && !slices.Contains(t.sheltered, h) && t.Chance(pounce) {
				t.start(pick(t.World, kinds...), h)
			}
		}
	}
	for gap := t.Between(time.Second, 6*time.Second); len(kinds) > 0; {
		t.Sleep(t.Between(0, gap))
		if t.calm {
			return
		}
		if targets := t.some(1); len(targets) > 0 {
			t.start(pick(t.World, kinds...), t.prefer(targets))
		}
	}
}

func (t *trial) start(f fault, h *host) {
	id := new(int)
	t.striking = append(t.striking, id)
	t.counts["fault: "+f.name]++
	t.Go(func() {
		t.Sleep(t.Between(0, 2*time.Millisecond))
		t.countAtRest("passing fault", h)
		t.log.Warn("FAULT", "kind", f.name, "host", h.Name)
		f.strike(t, h)
		t.log.Warn("FAULT ENDS", "kind", f.name, "host", h.Name)
		t.striking = slices.DeleteFunc(t.striking, func(other *int) bool { return other == id })
	})
}

// prefer picks a host, and more often one that has replicas, or that is in the write front.
func (t *trial) prefer(hosts []*host) *host {
	h := pick(t.World, hosts...)
	if !hasReplicas(h) || t.fronted && !slices.Contains(t.frontStores(), h) {
		h = pick(t.World, hosts...)
	}
	return h
}

func hasReplicas(h *host) bool { return h.Has(cluster.Store) || h.Has(cluster.Control) }

// some draws a share of the hosts that faults may strike.
func (t *trial) some(share float64) []*host {
	return t.where(func(h *host) bool { return !slices.Contains(t.sheltered, h) && t.Chance(share) })
}

// length draws how long a fault lasts: about a message, an election, or a repair.
func (t *trial) length() time.Duration {
	return t.Between(0, pick(t.World, 50*time.Millisecond, time.Second, 3*time.Second, 3*time.Second, 8*time.Second, 30*time.Second))
}

// last waits for the length of a fault, or until the storm ends.
func (t *trial) last() { t.calmed.Await(t, t.length(), func() bool { return t.calm }) }

func (t *trial) raise(flag *bool) {
	*flag = true
	t.last()
	*flag = false
}

func (t *trial) takeDown(h *host, powerCut bool) {
	h.keptDown++
	if powerCut {
		h.machine.CutPower()
	} else if h.process != nil {
		h.process.Kill()
	}
}

func (t *trial) crash(powerCut bool, hosts ...*host) {
	for _, h := range hosts {
		t.takeDown(h, powerCut)
	}
	t.last()
	for _, h := range hosts {
		h.keptDown--
		t.Sleep(t.Between(0, 300*time.Millisecond))
	}
}

// crashInSync cuts the power of many hosts while all have bytes that they have written and not synced.
func (t *trial) crashInSync(*host) {
	hosts, wait := t.some(pick(t.World, 0.7, 1)), t.Between(0, 800*time.Millisecond)
	for _, h := range hosts {
		h.machine.Disk.Stall(wait + time.Millisecond)
	}
	t.Sleep(wait)
	t.crash(true, hosts...)
}

// crashStalled lets a node go on for a while with nothing reaching its disk, and then cuts its power.
func (t *trial) crashStalled(h *host) {
	h.machine.Disk.Stall(time.Hour)
	t.Sleep(t.Between(0, 3*time.Second))
	t.takeDown(h, true)
	h.machine.Disk.Stall(0)
	h.keptDown--
}

func (t *trial) drain(h *host) {
	_ = t.ask(h, func() error {
		h.node.Drain(2 * time.Second)
		return nil
	})
	t.crash(false, h)
}

func (t *trial) pause(h *host) {
	if p := h.process; p != nil {
		p.Pause()
		t.last()
		h.wokeTo += p.Held()
		p.Resume()
	}
}

// cut parts a side from the other hosts, in one direction or both.
func (t *trial) cut(side []*host) {
	direction := t.Random.IntN(4)
	defer t.cutWhere(func(from, to *host) bool {
		leaves, enters := slices.Contains(side, from), slices.Contains(side, to)
		return leaves && !enters && direction != 0 || enters && !leaves && direction != 1
	})()
	t.last()
}

func (t *trial) cutLinks(*host) {
	defer t.cutWhere(func(_, _ *host) bool { return t.Chance(0.2) })()
	t.last()
}

func (t *trial) cutWhere(chosen func(from, to *host) bool) (mend func()) {
	var mends []func()
	for _, from := range t.hosts {
		for _, to := range t.hosts {
			if safe := slices.Contains(t.sheltered, from) && slices.Contains(t.sheltered, to); !safe && chosen(from, to) {
				mends = append(mends, t.Cut(from.Addr, to.Addr))
			}
		}
	}
	return func() {
		for _, mend := range mends {
			mend()
		}
	}
}

func (t *trial) spoilNetwork(*host) {
	if len(t.sheltered) > 0 {
		return
	}
	chance := func() float64 { return pick(t.World, 0, 0.01, 0.1) }
	t.Conditions = sim.Conditions{
		MinDelay: sim.Healthy.MinDelay, MaxDelay: pick(t.World, time.Millisecond, 30*time.Millisecond),
		Loss: chance(), Reset: chance(), Lag: chance() / 5, Reorder: chance(), MaxLag: t.Between(0, maxLag),
	}
	t.last()
	t.Conditions = sim.Healthy
}

// jumpClock spares the control members whose clocks the cluster relies on, which are a majority. It puts
// only one clock far ahead at a time, since two can agree on a pledge that delays scheme changes for as long.
func (t *trial) jumpClock(h *host) {
	if h.Has(cluster.Control) {
		h = pick(t.World, t.fickle...)
	}
	const slightlyFast = 2 * time.Second
	size := pick(t.World, slightlyFast, time.Minute, 48*time.Hour)
	most := size
	if slices.ContainsFunc(t.hosts, func(other *host) bool { return other.machine.ClockError > slightlyFast }) {
		most = slightlyFast
	}
	h.machine.ClockError = t.Between(-size, most)
	t.last()
	h.machine.ClockError = 0
}

func (t *trial) stallDisk(h *host) {
	h.machine.Disk.Stall(time.Hour)
	t.last()
	h.machine.Disk.Stall(0)
}

// overwork gives the autopilot a reason to act. Half of the time its host is to blame, so that it gives up its leads too.
func (t *trial) overwork(h *host) {
	h.cpu, h.stolen = 0.99, pick(t.World, 0, 0.5)
	t.calmed.Await(t, 25*time.Second, func() bool { return t.calm })
	h.cpu, h.stolen = 0, 0
}

func (t *trial) spoilBucket(*host) {
	t.cold.Failure, t.cold.Garble = pick(t.World, 0, 0.3, 1), pick(t.World, 0, 0.2)
	t.cold.MaxDelay = pick(t.World, sim.FairBucketDelay, 2*time.Second)
	t.last()
	t.cold.Failure, t.cold.Garble, t.cold.MaxDelay = 0, 0, sim.FairBucketDelay
}
