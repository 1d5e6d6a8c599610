// Package routertest is a stand-in for the cluster behind a router, for tests of the write path.
package routertest

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Cluster implements router.Agent. Its groups keep points in a map, and refuse any that is misplaced.
type Cluster struct {
	// Before, if set, runs at the start of each call to a group. It may wait, and its error is the call's.
	Before func(group timeline.GroupID, points int, timeout time.Duration) error
	// Credit, Pace and Load are those of every answer.
	Credit, Pace, Load int
	// CutOff keeps new views from the router unless it asks for one, and ControlDown keeps them even then.
	CutOff, ControlDown bool
	// Relayed says that the router's calls share messages, and TeamIsBusy that other routers' do too.
	Relayed, TeamIsBusy bool
	// RouterBusy is the share of its time that the router needs.
	RouterBusy float64
	// ControlDelay is how long control takes to give a view.
	ControlDelay time.Duration
	// Floor is the time below which the groups refuse every point as too old, even one that they hold.
	Floor int64
	// Uncounted is how many points of each call the groups leave out of their answers.
	Uncounted int

	rt           sched.Runtime
	truth, known atomic.Pointer[cluster.View]
	changed      sched.Watch
	beat         *rpc.Beat

	mu     sync.Mutex
	points map[key][]point.Value
}

type key struct {
	meter string
	time  int64
}

// New returns a cluster whose first scheme has the given cuts, and deals its partitions to groups 1 and up.
func New(rt sched.Runtime, groups int, cuts ...string) *Cluster {
	c := &Cluster{Credit: 1 << 20, rt: rt, beat: rpc.NewBeat(rt), points: map[key][]point.Value{}}
	c.truth.Store(cluster.EmptyView())
	c.Settings().Measurements = cluster.Names{cluster.Every}
	c.Recut(groups, cuts...)
	return c
}

// Recut replaces all partitions from the horizon on, and returns that threshold.
func (c *Cluster) Recut(groups int, cuts ...string) int64 {
	view := *c.truth.Load()
	line := view.Timeline
	scheme := timeline.Scheme{Version: line.Version() + 1, Effective: (view.Clock.Horizon + 999_999) / 1e6 * 1e6}
	for _, p := range line.Current() {
		scheme.Ends = append(scheme.Ends, p.ID)
	}
	bounds := slices.Concat([]string{""}, cuts, []string{""})
	for i := range len(cuts) + 1 {
		id := len(line.Partitions()) + 1 + i
		scheme.Begins = append(scheme.Begins, timeline.Partition{
			ID: timeline.PartitionID(id), Group: timeline.GroupID(1 + (id-1)%groups), Keys: point.KeyRange{Start: bounds[i], End: bounds[i+1]},
		})
	}
	var err error
	if view.Timeline, err = line.Append(scheme); err != nil {
		panic(err)
	}
	c.truth.Store(&view)
	c.Pulse()
	return scheme.Effective
}

// Pulse advances cluster time and the horizon to the present.
func (c *Cluster) Pulse() {
	view := *c.truth.Load()
	view.Clock.Time = c.rt.Now()
	view.Clock.Horizon = view.Clock.Time + int64(view.Settings.Lead)
	if c.truth.Store(&view); !c.CutOff {
		c.known.Store(&view)
		c.changed.Changed()
	}
}

// Settings returns the settings, for the caller to change before the next Pulse.
func (c *Cluster) Settings() *cluster.Settings { return &c.truth.Load().Settings }

// Clock is Settings for the clock.
func (c *Cluster) Clock() *cluster.Clock { return &c.truth.Load().Clock }

// Crowded implements router.Agent.
func (c *Cluster) Crowded() bool { return c.TeamIsBusy }

// SpareTime implements router.Agent.
func (c *Cluster) SpareTime() float64 { return 1 - c.RouterBusy }

// HasRelays implements router.Agent.
func (c *Cluster) HasRelays() bool { return c.Relayed }

// Pledge extends the router's view by one lead from now, for the given groups alone.
func (c *Cluster) Pledge(groups ...timeline.GroupID) {
	view, pledges := *c.View(), map[string]cluster.Pledge{}
	view.Groups = make([]cluster.Group, len(view.Timeline.Partitions())+1)
	for _, id := range groups {
		store := fmt.Sprint("s", id)
		view.Groups[id] = cluster.Group{ID: id, Members: []cluster.Member{{Node: store}}}
		pledges[store] = cluster.Pledge{Below: c.rt.Now() + int64(view.Settings.Lead)}
	}
	c.known.Store(view.WithPledges(pledges))
}

// NextHorizon implements router.Agent.
func (c *Cluster) NextHorizon() int64 { return c.rt.Now() + int64(c.View().Settings.Reach()) }

// Bear implements router.Agent. This cluster withholds no horizon.
func (c *Cluster) Bear(int64) {}

// Fold folds the oldest schemes.
func (c *Cluster) Fold() (err error) {
	view := *c.truth.Load()
	view.Timeline, _, err = view.Timeline.Fold()
	c.truth.Store(&view)
	c.Pulse()
	return err
}

// Claim implements router.Agent. The stores are as far away as control.
func (c *Cluster) Claim(string) (string, error) {
	return "", rpc.Errorf(rpc.Unavailable, "no store answers")
}

// Beat implements router.Agent.
func (c *Cluster) Beat() *rpc.Beat { return c.beat }

// View implements router.Agent.
func (c *Cluster) View() *cluster.View { return c.known.Load() }

// Await implements router.Agent.
func (c *Cluster) Await(timeout time.Duration, done func(*cluster.View) bool) *cluster.View {
	c.changed.Await(c.rt, timeout, func() bool { return done(c.View()) })
	return c.View()
}

// Fresh implements router.Agent.
func (c *Cluster) Fresh(timeout time.Duration) (*cluster.View, error) {
	if c.ControlDown || timeout < c.ControlDelay {
		sched.Sleep(c.rt, timeout)
		return c.View(), rpc.Errorf(rpc.Unavailable, "control is down")
	}
	if c.ControlDelay > 0 {
		sched.Sleep(c.rt, c.ControlDelay)
	}
	c.known.Store(c.truth.Load())
	return c.View(), nil
}

// Learn implements router.Agent.
func (c *Cluster) Learn(seen cluster.Sighting, _ time.Duration) error {
	view := *c.truth.Load()
	view.Settings.Series = view.Settings.Learn(seen)
	c.truth.Store(&view)
	return nil
}

// WriteGroup implements router.Agent.
func (c *Cluster) WriteGroup(group timeline.GroupID, _ []byte, timeout time.Duration, body ...[]byte) ([]byte, error) {
	var call sheet.Call
	if err := call.Read(slices.Concat(body...)); err != nil {
		panic(err)
	}
	var points batch.Points
	call.Spread(&points, point.MaxFields)
	if c.Before != nil {
		if err := c.Before(group, points.Len(), timeout); err != nil {
			return nil, err
		}
	}
	view, outcomes := c.truth.Load(), make([]byte, points.Len())
	for i, time := range points.Times {
		p := view.Timeline.Place(points.Meter(i), time)
		if uint32(p.ID) != points.Partitions[i] || p.Group != group || time >= view.Sure(p) {
			panic(fmt.Sprintf("meter %q at %d is misplaced", points.Meter(i), time))
		}
		outcomes[i] = byte(c.store(key{string(points.Meter(i)), time}, points.ValuesOf(i)))
	}
	if !slices.ContainsFunc(outcomes, func(o byte) bool { return !point.Outcome(o).Accepted() }) {
		outcomes = nil
	}
	return batch.Answer{Points: points.Len() - c.Uncounted, Credit: c.Credit, Pace: c.Pace, Load: c.Load, Outcomes: outcomes}.Append(nil), nil
}

func (c *Cluster) store(k key, values []point.Value) point.Outcome {
	if k.time < c.Floor {
		return point.TooOld
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if old := c.points[k]; old != nil && !slices.Equal(old, values) {
		return point.Conflict
	}
	c.points[k] = values
	return point.Stored
}

// Stored returns how many distinct points the groups hold.
func (c *Cluster) Stored() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.points)
}

// AskStores implements router.Agent. These stores have no newer view than the router.
func (c *Cluster) AskStores(time.Duration) {}
