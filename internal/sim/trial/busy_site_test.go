package trial

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// busyPlan describes a cluster in three zones, and its load.
type busyPlan struct {
	stores, routers int
	// configure, if set, changes the default settings, in which the autopilot is off.
	configure func(*cluster.Settings)

	// senders each learn only from their own requests. They send requests a second to each router, on average.
	senders  int
	requests float64
	// patient senders have one request open at most, as collectors do. They send the next when it is due, or as soon as they can.
	patient bool
	// stock senders repeat a whole request, at the same router. Others do as the Go client does.
	stock bool
	// points is the size of a request. Zero is one for each group.
	points int
	// scattered gives each request points for every group. Otherwise it has one group's.
	scattered bool
	// fleet draws the meters from every partition, and not from one of each group, so that the load can follow changes of scheme.
	fleet bool
	// queries counts reads of one meter, for each second.
	queries float64

	// packet, unless it is 0, gives each node one core, on which a packet costs that much, and so does other work.
	packet time.Duration
	// weight is how many real points each simulated one stands for, so that a few can fill a core.
	weight float64
	// lump, if set, is the most bytes that one frame or write stands for. Without it a piece of a file holds the core up for as long as
	// many real pieces would together, and with it copies cost too little in all.
	lump int
	// stolen is the largest share of its time that a host loses. The least is a quarter of that.
	stolen float64
	// burst, if set, is the mean length of the times that it loses.
	burst time.Duration
	// slowHosts, if set, is how many times as much work costs on one store in six. upkeep is then the share of a core that each lead
	// needs for that class.
	slowHosts, upkeep float64
}

// busySite is a cluster under load, whose machines keep a census.
type busySite struct {
	*trial
	busyPlan
	routerHosts []*host
	// began is when the census and the load began.
	began time.Duration
	// logged has the nodes' logs since the last phase.
	logged bytes.Buffer
	// surge multiplies the load, and may be changed at any time.
	surge       float64
	sent, reads []*sentRequest
	// answers has the time of each answer to a write, and the points that it accepted.
	answers []*sentRequest
}

// newBusySite forms a cluster, and starts its load. It copies the nodes' logs to log, unless that is nil.
func newBusySite(w *sim.World, plan busyPlan, log io.Writer) *busySite {
	b := &busySite{busyPlan: plan, surge: 1}
	if log == nil {
		log = io.Discard
	}
	b.trial = &trial{site: newSite(w, io.MultiWriter(&b.logged, log))}
	b.addNodes()
	cuts := make([]string, min(2000, 4*plan.stores)-1)
	for i := range cuts {
		cuts[i] = fmt.Sprintf("m%05d", i+1)
	}
	b.settings = cluster.DefaultSettings()
	if b.settings.Autopilot = false; plan.configure != nil {
		plan.configure(&b.settings)
	}
	b.form(b.settings, cuts, formLimit)
	b.await("becoming whole", formLimit, b.whole)
	b.Sleep(3 * time.Second)

	b.logged.Reset()
	b.began, b.routerHosts = b.Elapsed(), b.with(cluster.Router)
	for _, h := range b.hosts {
		h.machine.StartCensus(describeFrame)
		if core := h.machine.Core; core != nil {
			draw := b.Random.Float64() // Most hosts lose little, and a few lose much.
			core.Costs, core.Stolen = b.costs(h), plan.stolen*(0.25+0.75*draw*draw)
			core.Burst = cmp.Or(plan.burst, core.Burst)
		}
	}
	if plan.slowHosts > 0 {
		b.makeStoresUneven()
	}
	b.startLoad()
	return b
}

func (b *busySite) addNodes() {
	for i := range 3 + b.stores + b.routers {
		switch zone := fmt.Sprint("zone", i%3); {
		case i < 3:
			b.control = append(b.control, b.addHost(zone, cluster.Control).Name)
		case i < 3+b.stores:
			b.addHost(zone, cluster.Store)
		default:
			name := fmt.Sprint("r", i-3-b.stores) // Names decide the teams, and these are as in tools/scale.
			b.addMachine(cluster.Identity{Name: name, Addr: name, Zone: zone, Roles: []cluster.Role{cluster.Router}})
		}
		if b.packet > 0 {
			b.hosts[i].machine.AddCore()
		}
	}
}

// costs follows runs on separate one-core machines, where a point of 10 bytes took about 1.2 µs over its three stores.
func (b *busySite) costs(h *host) sim.Costs {
	// These are in nanoseconds for each byte of points.
	const toLead, toFollow, toApply, toCarry, toFile = 15, 6, 20, 8, 1
	const headBytes = 100 // of a frame, which are no points
	weighed := func(size int) float64 {
		bytes := max(1, b.weight) * float64(max(0, size-headBytes))
		if b.lump > 0 {
			bytes = min(bytes, float64(max(size, b.lump)))
		}
		return bytes
	}
	return sim.Costs{
		Packet: b.packet, Wakeup: 5 * time.Microsecond,
		Frame: func(kind rpc.Kind, size int, sending bool) (own, kernel time.Duration) {
			switch hasPoints := kind == rpc.KindWrite || kind == rpc.KindRaft || kind == rpc.KindRelayed || kind == rpc.KindFile; {
			case !hasPoints:
				return 0, time.Duration(toCarry * size)
			case sending || kind == rpc.KindFile:
			case kind == rpc.KindRelayed && !h.Has(cluster.Store):
			case kind == rpc.KindWrite || kind == rpc.KindRelayed:
				own = time.Duration(toLead * weighed(size))
			default:
				own = time.Duration(toFollow * weighed(size))
			}
			return own, time.Duration(toCarry * weighed(size))
		},
		Entry: func(size int) time.Duration { return time.Duration(toApply * weighed(size)) },
		File:  func(_ string, size int, _ bool) time.Duration { return time.Duration(toFile * weighed(size)) },
	}
}

// second counts the whole seconds since the census began.
func (b *busySite) second() int { return int((b.Elapsed() - b.began) / time.Second) }

// cutZone cuts off a zone in which control's leader is not, and returns its name.
func (b *busySite) cutZone() (zone string, mend func()) {
	leader := b.controlLeader()
	zone = b.where(func(h *host) bool { return h.Has(cluster.Control) && h != leader })[0].Zone
	return zone, b.sever(b.where(func(h *host) bool { return h.Zone == zone }), b.where(func(h *host) bool { return h.Zone != zone }))
}

// stopAll kills every node, and lets them start again after a time.
func (b *busySite) stopAll(downFor time.Duration) {
	for _, h := range b.hosts {
		h.keptDown++
		h.process.Kill()
	}
	b.Sleep(downFor)
	for _, h := range b.hosts {
		h.keptDown--
	}
}
