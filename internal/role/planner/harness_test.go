package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

const (
	step  = 100 * time.Millisecond
	epoch = int64(1_800_000_000 * time.Second)
	// copyTime is how long a replaced member takes to leave.
	copyTime = 2 * time.Second
)

// A world closes the loop around a Planner: it plays control, the stores and a fleet.
type world struct {
	testing.TB
	*Planner
	view    *cluster.View
	rng     *rand.Rand
	clock   time.Duration
	fleet   []*collector
	usage   map[string]cluster.Usage
	offered map[timeline.GroupID]*offered
	changed map[timeline.GroupID]time.Duration
	changes []GroupChange
	moved   int   // meters whose group a scheme changed
	farm    *farm // nil where stores have no limits
	frozen  bool  // no group changes
}

// offered is what a group's leader has been sent since its last report.
type offered struct {
	since, due time.Duration
	points     map[timeline.PartitionID]int64
	batches    []offer
	total      int
}

type offer struct {
	meter string
	upTo  int
}

// A collector sends one batch each time its meters report. Each listed meter stands for weight of them.
type collector struct {
	meters      []string
	weight      int
	every, next time.Duration
	behind      time.Duration // how old its points are
	erratic     bool          // it sends at random times, as often on average
}

func newWorld(t testing.TB, seed uint64, stores int, zones ...string) *world {
	w := &world{
		TB: t, Planner: New(), view: cluster.EmptyView(), rng: rand.New(rand.NewPCG(seed, 0)),
		usage: map[string]cluster.Usage{}, offered: map[timeline.GroupID]*offered{}, changed: map[timeline.GroupID]time.Duration{},
	}
	w.view.Groups = []cluster.Group{{Live: true}}
	for i := range stores {
		zone := ""
		if len(zones) > 0 {
			zone = zones[i%len(zones)]
		}
		w.addNode(storeName(i), zone, cluster.Store)
	}
	return w
}

func storeName(i int) string { return fmt.Sprintf("s%04d", i) }

func (w *world) addNode(name, zone string, roles ...cluster.Role) {
	id := cluster.Identity{Name: name, Addr: name, Zone: zone, Roles: roles, Disk: w.rng.Uint64()}
	w.view.Nodes = append(w.view.Nodes, cluster.Node{Identity: id})
	slices.SortFunc(w.view.Nodes, func(a, b cluster.Node) int { return strings.Compare(a.Name, b.Name) })
}

// form starts the groups and scheme 1, cut at the quantiles of the fleet.
func (w *world) form(partitions int) *world {
	w.planGroups()
	w.planGroups()
	var meters, cuts []string
	for _, c := range w.fleet {
		meters = append(meters, c.meters...)
	}
	slices.Sort(meters)
	for i := 1; i < partitions; i++ {
		cuts = append(cuts, meters[i*len(meters)/partitions])
	}
	w.append(w.First(w.view, cuts))
	return w
}

func (w *world) append(s timeline.Scheme) {
	line, err := w.view.Timeline.Append(s)
	if err != nil {
		w.Fatal(err)
	}
	w.view.Timeline = line
}

func (w *world) commit(s timeline.Scheme) {
	if s.Reason == "" {
		w.Fatal("a scheme has no reason")
	}
	s.Version = w.view.Timeline.Version() + 1
	s.Effective = max(epoch+int64(w.clock+w.view.Settings.Lead), w.last().Effective+int64(time.Millisecond))
	w.append(s)
	for _, c := range w.fleet {
		for _, meter := range c.meters {
			if w.place(meter, s.Effective).Group != w.place(meter, s.Effective-1).Group {
				w.moved += c.weight
			}
		}
	}
}

func (w *world) last() timeline.Scheme { return w.view.Timeline.Schemes()[w.version()-1] }
func (w *world) version() int          { return int(w.view.Timeline.Version()) }

func (w *world) place(meter string, at int64) *timeline.Partition {
	return w.view.Timeline.Place([]byte(meter), at)
}

func (w *world) run(d time.Duration) {
	for end := w.clock + d; w.clock < end; {
		w.clock += step
		w.view.Clock.Time = epoch + int64(w.clock)
		w.send()
		w.report()
		if w.clock%(5*step) != 0 {
			continue
		}
		w.planGroups()
		if s := w.Next(w.view, w.clock); s != nil && w.view.Settings.Autopilot {
			w.commit(*s)
		}
	}
}

// until runs until the condition holds.
func (w *world) until(limit time.Duration, what string, holds func() bool) {
	w.Helper()
	start := w.clock
	for !holds() {
		if w.run(5 * step); w.clock-start > limit {
			w.Fatalf("%s: not within %v; the busiest store has %.2f times the mean; schemes:\n%s", what, limit, w.busiest(), w.reasons())
		}
	}
}

func (w *world) reasons() string {
	var b strings.Builder
	for _, s := range w.view.Timeline.Schemes()[1:] {
		fmt.Fprintf(&b, "%v: -%d +%d %s\n", time.Duration(s.Effective-epoch), len(s.Ends), len(s.Begins), s.Reason)
	}
	return b.String()
}

func (w *world) send() {
	const lateShare, lateBy = 0.015, 5 * time.Minute
	for _, c := range w.fleet {
		for c.next < w.clock {
			if c.erratic {
				c.next += time.Duration(w.rng.ExpFloat64() * float64(c.every))
			} else {
				c.next += c.every
			}
			for _, meter := range c.meters {
				stamp := w.view.Clock.Time - int64(c.behind)
				if len(c.meters) > 1 && w.rng.Float64() < lateShare {
					stamp -= w.rng.Int64N(int64(lateBy))
				}
				part := w.place(meter, stamp)
				o := w.offered[part.Group]
				o.points[part.ID] += int64(c.weight)
				o.total += c.weight
				o.batches = append(o.batches, offer{meter, o.total})
			}
		}
	}
}

func (w *world) report() {
	// The planner runs only while control has a leader.
	w.Observe(w.clock, &cluster.Report{Replicas: []cluster.ReplicaReport{{Group: cluster.ControlGroup, Leads: true, Term: 1}}})
	if w.farm != nil {
		if w.clock%time.Second == 0 {
			w.farm.second()
		}
		return
	}
	for name, usage := range w.usage {
		w.Observe(w.clock, &cluster.Report{Identity: w.view.Node(name).Identity, Usage: usage})
	}
	for _, g := range dataGroups(w.view) {
		if w.clock < w.offered[g.ID].due {
			continue
		}
		load := w.takeLoad(g.ID)
		living := slices.DeleteFunc(slices.Clone(g.Members), func(m cluster.Member) bool { return !alive(w.view, m) })
		if len(living) > len(g.Staying())/2 {
			w.Observe(w.clock, &cluster.Report{
				Identity: w.view.Node(g.Leader).Identity, Usage: w.usage[g.Leader],
				Replicas: []cluster.ReplicaReport{{Group: g.ID, Leads: true, Term: 1, Load: load}},
			})
		}
	}
}

// takeLoad returns what a group has been offered since the last call.
func (w *world) takeLoad(g timeline.GroupID) *cluster.Load {
	o := w.offered[g]
	load := &cluster.Load{Period: w.clock - o.since, Points: o.points}
	for range min(o.total, cluster.MaxSamples) {
		i, _ := slices.BinarySearchFunc(o.batches, w.rng.IntN(o.total)+1, func(b offer, n int) int { return b.upTo - n })
		load.Samples = append(load.Samples, o.batches[i].meter)
	}
	load.Thin(len(w.view.Groups))
	w.restart(g)
	return load
}

func (w *world) restart(g timeline.GroupID) {
	w.offered[g] = &offered{since: w.clock, due: w.clock + time.Second + step*time.Duration(w.rng.IntN(2)), points: map[timeline.PartitionID]int64{}}
}

func (w *world) planGroups() {
	for i := range w.view.Groups {
		g := &w.view.Groups[i]
		if g.Live = true; w.clock-w.changed[g.ID] >= copyTime && (w.farm == nil || !w.farm.copying(g)) {
			g.Members = g.Staying()
			for j := range g.Members {
				g.Members[j].FencesFrom = 0
			}
		}
	}
	for _, change := range w.Groups(w.view, w.clock) {
		if w.frozen {
			break
		}
		w.changes = append(w.changes, change)
		w.view.Revision++
		witnessFrom := int64(timeline.Open)
		if change.New {
			w.view.Groups, witnessFrom = append(w.view.Groups, cluster.Group{ID: timeline.GroupID(len(w.view.Groups))}), 0
			w.restart(change.Group)
		}
		g := &w.view.Groups[change.Group]
		for i, m := range g.Members {
			if slices.Contains(change.Remove, m.Replica) || slices.Contains(change.Keep, m.Replica) {
				g.Members[i].Leaving, g.Members[i].Away, g.Members[i].Since = !m.Leaving, change.Away, w.view.Revision
			}
		}
		for _, name := range change.Add {
			g.Members = append(g.Members, cluster.Member{Replica: w.rng.Uint64(), Node: name, Disk: w.view.Node(name).Disk, FencesFrom: witnessFrom, Since: w.view.Revision})
			if w.farm != nil && !change.New {
				w.farm.copied[g.Members[len(g.Members)-1].Replica] = 0
			}
		}
		if len(change.Add)+len(change.Remove) > 0 {
			w.changed[g.ID] = w.clock
		}
		if change.Leader != "" {
			g.Leader = change.Leader
		}
	}
}

// loads returns the true points a second of each store and each group, under the scheme in force.
func (w *world) loads() (stores map[string]float64, groups map[timeline.GroupID]float64) {
	stores, groups = map[string]float64{}, map[timeline.GroupID]float64{}
	for _, c := range w.fleet {
		for _, meter := range c.meters {
			groups[w.place(meter, w.view.Clock.Time).Group] += float64(c.weight) / c.every.Seconds()
		}
	}
	for _, n := range w.view.Nodes {
		stores[n.Name] = 0
	}
	for _, g := range dataGroups(w.view) {
		groups[g.ID] += 0
		for _, m := range g.Staying() {
			stores[m.Node] += groups[g.ID]
		}
	}
	return stores, groups
}

func (w *world) busiest() float64 {
	stores, _ := w.loads()
	return peak(stores)
}

func (w *world) share(store string) float64 {
	stores, _ := w.loads()
	return stores[store] / mean(stores)
}

func mean[K comparable](loads map[K]float64) (sum float64) {
	for _, load := range loads {
		sum += load
	}
	return sum / float64(len(loads))
}

func peak[K comparable](loads map[K]float64) (most float64) {
	for _, load := range loads {
		most = max(most, load)
	}
	return most / mean(loads)
}

// addCollectors adds collectors of 5,000 meters each, whose ids lie together or are scattered.
func (w *world) addCollectors(count int, scattered bool) *world {
	for range count {
		c := &collector{weight: 100, every: period, next: w.clock + time.Duration(w.rng.Int64N(int64(period)))}
		for i := range 50 {
			meter := fmt.Sprintf("c%05d/é%02d", len(w.fleet), i)
			if scattered {
				meter = fmt.Sprintf("%016x", w.rng.Uint64())
			}
			c.meters = append(c.meters, meter)
		}
		w.fleet = append(w.fleet, c)
	}
	return w
}

// pace sets how often some collectors report, keeping their phase.
func (w *world) pace(collectors []*collector, every time.Duration) {
	for _, c := range collectors {
		for c.every = every; c.next-every > w.clock; {
			c.next -= every
		}
	}
}
