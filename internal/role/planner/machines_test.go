package planner

import (
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// What a point costs each member, against the one that stands by. A meter costs its new group as much again until it
// has reported there once, and a backlog is sent as fast as there is room.
const (
	leaderCost, spareCost = 1.6, 0.4
	bytesPerPoint         = 4
	copyBytesPerSecond    = 50 << 20
	gigabyte              = 1 << 30
	// A store that returns applies its log for catchUpTime, in all the time that live writes leave it.
	catchUpTime = 20 * time.Second
)

// A machine is a store's hardware.
type machine struct {
	speed      float64 // the points a second that it could apply as a standby
	disk       int64
	taken      int64   // of the disk, by other things
	work       float64 // what it was asked for in the last second, as a part of its speed
	others     float64 // the part of its processor that programs of a lower priority take
	stolen     float64 // the part that its host takes
	cores      float64 // if it has several, of which a group can use one
	table      float64 // the meters that its memory holds, or 0 for any number
	returned   time.Duration
	slowDisk   bool
	background cluster.Work // takes the time that is left, if it is set
	coldless   bool
}

// A farm is a world whose stores have limits. What a group's leader and standby cannot take is refused, never reaches
// the leader, and is sent again later.
type farm struct {
	*world
	machines  map[string]*machine
	bytes     map[timeline.GroupID]int64
	copied    map[uint64]int64 // by replica, for those still being copied
	backlog   map[timeline.GroupID]float64
	meters    map[timeline.GroupID]float64 // those that it has had in the last late window, in steps of one window
	gaveWay   map[timeline.GroupID]string  // the named leader in whose place the standby leads
	inStep    bool                         // each request has points for every group, so its sender waits for the slowest
	silent    []string                     // the stores that do not answer the router
	lines     cluster.Lines
	scattered int64                        // of each 100 requests, how many the router calls that
	leading   float64                      // what a point costs its leader
	arrivals  map[timeline.GroupID]float64 // how many times the fresh load reached the leader in the last second
}

// newFarm returns a formed cluster of equal stores, each about so busy.
func newFarm(w *world, partitions int, busy float64) *farm {
	f := &farm{
		world: w.form(partitions), machines: map[string]*machine{}, bytes: map[timeline.GroupID]int64{}, copied: map[uint64]int64{},
		backlog: map[timeline.GroupID]float64{}, arrivals: map[timeline.GroupID]float64{}, lines: cluster.Lines{Stored: 1}, leading: leaderCost,
		gaveWay: map[timeline.GroupID]string{},
	}
	stores, _ := w.loads()
	for name := range stores {
		f.machines[name] = &machine{speed: mean(stores) * (leaderCost + 1 + spareCost) / 3 / busy, disk: 1000 * gigabyte}
	}
	w.farm = f
	return f
}

func (f *farm) add(name string) {
	f.addNode(name, "", cluster.Store)
	f.machines[name] = new(*f.machines[storeName(0)])
	f.machines[name].disk = 1000 * gigabyte
}

func (f *farm) start(name string) { f.view.Node(name).Down, f.machines[name].returned = false, f.clock }

func (f *farm) catchingUp(name string) bool {
	m := f.machines[name]
	return m.returned != 0 && f.clock-m.returned < catchUpTime
}

// serving returns a group's voters that are alive, from its leader on.
func (f *farm) serving(g *cluster.Group) (members []cluster.Member) {
	first := max(0, slices.IndexFunc(g.Members, func(m cluster.Member) bool { return m.Node == g.Leader }))
	for i := range g.Members {
		m := g.Members[(first+i)%len(g.Members)]
		if _, copying := f.copied[m.Replica]; alive(f.view, m) && !copying {
			members = append(members, m)
		}
	}
	slices.SortStableFunc(members, func(a, b cluster.Member) int { return oneIf(f.catchingUp(a.Node)) - oneIf(f.catchingUp(b.Node)) })
	if f.gaveWay[g.ID] == g.Leader && len(members) >= 2 && members[0].Node == g.Leader {
		members[0], members[1] = members[1], members[0]
	}
	return members
}

// demand returns what each group is offered, and what that costs with the meters that have just moved to it.
func (f *farm) demand() (offered, cost map[timeline.GroupID]float64) {
	offered, cost = map[timeline.GroupID]float64{}, map[timeline.GroupID]float64{}
	now, meters := f.view.Clock.Time, map[timeline.GroupID]float64{}
	for _, c := range f.fleet {
		rate := float64(c.weight) / c.every.Seconds()
		for _, meter := range c.meters {
			group := f.place(meter, now).Group
			offered[group], meters[group] = offered[group]+rate, meters[group]+float64(c.weight)
			cost[group] += rate * float64(1+oneIf(f.place(meter, now-int64(c.every)).Group != group))
		}
	}
	for id, before := range f.meters {
		if f.clock%f.view.Settings.LateWindow != 0 {
			meters[id] = max(meters[id], before)
		}
	}
	f.meters = meters
	return offered, cost
}

// second plays one second of the stores' work, and sends their reports.
func (f *farm) second() {
	offered, cost := f.demand()
	groups := dataGroups(f.view)
	for _, m := range f.machines {
		m.work = 0
	}
	for i := range groups {
		for place, m := range f.serving(&groups[i]) {
			f.machines[m.Node].work += cost[groups[i].ID] * [...]float64{f.leading, 1, spareCost}[min(place, 2)] / f.machines[m.Node].speed
		}
	}
	pace := math.Inf(1)
	for i := range groups {
		if f.inStep && offered[groups[i].ID] > 0 {
			pace = min(pace, f.pacedBy(&groups[i]))
		}
	}
	for i := range groups {
		f.serve(&groups[i], offered[groups[i].ID], min(pace, f.pacedBy(&groups[i])))
	}
	for _, m := range f.machines {
		m.work *= min(pace, 1)
	}
	for i := range f.view.Nodes {
		if n := &f.view.Nodes[i]; !n.Down {
			report := f.describe(n)
			n.Full = report.Usage.DiskFree < report.Usage.Reserve()*int64(2+oneIf(n.Full))/2
			f.Observe(f.clock, report)
		}
	}
	f.lines.Requests, f.lines.Scattered = f.lines.Requests+100, f.lines.Scattered+f.scattered
	f.Observe(f.clock, &cluster.Report{Identity: cluster.Identity{Name: "router"}, Lines: f.lines, Silent: f.silent})
	for i := range groups {
		f.giveWay(&groups[i], cost[groups[i].ID])
	}
}

// giveWay does what a group's members do by themselves. A leader with no time passes its lead to the standby, if that would have some
// left, and takes it back once it would have a fifth. One with a slow disk passes it on in any case.
func (f *farm) giveWay(g *cluster.Group, cost float64) {
	members := f.serving(g)
	if len(members) < 2 || f.frozen {
		return
	}
	leader, heir := f.machines[members[0].Node], f.machines[members[1].Node]
	added := cost * (f.leading - 1)
	left := 1 - heir.work - added/heir.speed
	isShort, isDue := leader.work > 0.97 && left >= 0.1, f.gaveWay[g.ID] == g.Leader && left >= 0.2
	if !heir.slowDisk && (leader.slowDisk || isShort || isDue) {
		if delete(f.gaveWay, g.ID); members[0].Node == g.Leader {
			f.gaveWay[g.ID] = g.Leader
		}
		leader.work, heir.work = leader.work-added/leader.speed, 1-left
	}
}

// pacedBy returns how many times its fresh load a group can store.
func (f *farm) pacedBy(g *cluster.Group) float64 {
	members := f.serving(g)
	if len(members) < 2 || !f.view.HasRoom(g) {
		return 0
	}
	return 1 / max(f.machines[members[0].Node].work, f.machines[members[1].Node].work, 0.3)
}

func (f *farm) serve(g *cluster.Group, offered, pace float64) {
	stored := min(offered*pace, offered+f.backlog[g.ID])
	f.backlog[g.ID] += offered - stored
	f.arrivals[g.ID] = stored / max(offered, 1)
	f.lines.Stored += int64(stored)
	if pace >= f.pacedBy(g) { // The other groups' points wait at their senders, where no router sees them.
		f.lines.Refused += int64(max(0, offered-stored))
	}
	f.bytes[g.ID] += int64(stored) * bytesPerPoint
	for _, m := range g.Staying() {
		if _, copying := f.copied[m.Replica]; copying && alive(f.view, m) {
			if f.copied[m.Replica] += copyBytesPerSecond; f.copied[m.Replica] >= f.bytes[g.ID] {
				delete(f.copied, m.Replica)
			}
		}
	}
}

func (f *farm) copying(g *cluster.Group) bool {
	return slices.ContainsFunc(g.Staying(), func(m cluster.Member) bool {
		_, copying := f.copied[m.Replica]
		return copying
	})
}

func (f *farm) describe(n *cluster.Node) *cluster.Report {
	m := f.machines[n.Name]
	report := &cluster.Report{Identity: n.Identity, Usage: cluster.Usage{CPU: min(1, m.work/max(m.cores, 1)+m.others), DiskTotal: m.disk, DiskFree: m.disk - m.taken}}
	if m.background != (cluster.Work{}) {
		report.Usage.Work, report.Usage.Background, report.Usage.CPU = m.background, 1-report.Usage.CPU, 1
	}
	if m.coldless {
		report.Problems = []cluster.Problem{{Kind: "cold_store_failing"}}
	}
	report.Usage.Stolen, report.Usage.CPU = m.stolen, min(1, report.Usage.CPU+m.stolen)
	if f.catchingUp(n.Name) {
		report.Usage.Background, report.Usage.CPU = 1-report.Usage.CPU, 1
	}
	for _, g := range dataGroups(f.view) {
		own := g.On(n.Disk)
		if own == nil {
			continue
		}
		replica := cluster.ReplicaReport{Group: g.ID, Replica: own.Replica, Term: 1, HotBytes: f.bytes[g.ID], CaughtUp: !f.catchingUp(n.Name) && m.work <= 1}
		if bytes, copying := f.copied[own.Replica]; copying {
			replica.HotBytes, replica.CaughtUp = bytes, false
		}
		if members := f.serving(&g); len(members) >= 2 && members[0] == *own {
			replica.Leads, replica.Load = true, f.takeLoad(g.ID)
			if m.cores > 1 {
				replica.Load.Applying = time.Duration(min(1, m.work) * float64(replica.Load.Period))
			}
			for id := range replica.Load.Points {
				replica.Load.Points[id] = int64(float64(replica.Load.Points[id]) * f.arrivals[g.ID])
			}
			for _, member := range g.Members {
				replica.Conf = append(replica.Conf, member.Replica)
			}
		}
		if m.table > 0 {
			report.Usage.Meters += f.meters[g.ID] / m.table
		}
		report.Usage.DiskFree -= replica.HotBytes
		report.Replicas = append(report.Replicas, replica)
	}
	return report
}

// refusedIn runs for a time, and returns the part of the offered points that was refused.
func (f *farm) refusedIn(d time.Duration) float64 {
	before := f.lines
	f.run(d)
	refused := float64(f.lines.Refused - before.Refused)
	return refused / (refused + float64(f.lines.Stored-before.Stored))
}

// fill gives every group the same size, such that the first store's disk is so full.
func (f *farm) fill(disk int64, share float64) {
	for _, m := range f.machines {
		m.disk = disk
	}
	for _, g := range dataGroups(f.view) {
		f.bytes[g.ID] = int64(share * float64(disk) / float64(f.census().groups[storeName(0)]))
	}
}

func (f *farm) addedSince(changes int) (replicas int) {
	for _, c := range f.changes[changes:] {
		replicas += len(c.Add)
	}
	return replicas
}
