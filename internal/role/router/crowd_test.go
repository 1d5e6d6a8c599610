package router

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// commitTime is how long a group takes to answer: two round trips and a sync on small machines.
const commitTime = 4 * time.Millisecond

// crowd is many routers in front of many groups, each of which has the meters that start with its number.
type crowd struct {
	*rig
	groups     int
	routers    []*Router
	groupCalls int
}

func (r *rig) newCrowd(routers, groups int) *crowd {
	c := &crowd{rig: r, groups: groups}
	var cuts []string
	for i := 1; i < groups; i++ {
		cuts = append(cuts, fmt.Sprintf("%03d", i))
	}
	for i := range routers {
		c.routers = append(c.routers, New(r.NewMachine(fmt.Sprint("r", i)).Boot(), r.cluster, 8, testMemory(r.World)))
	}
	r.cluster.Recut(groups, cuts...)
	r.cluster.Before = func(timeline.GroupID, int, time.Duration) error {
		c.groupCalls++
		r.Sleep(commitTime)
		return nil
	}
	r.Sleep(10 * time.Second)
	return c
}

func (c *crowd) scattered(points int) (body []byte) {
	for range points {
		body = c.appendLine(body, c.Random.IntN(c.groups), c.Now())
	}
	return body
}

func (c *crowd) appendLine(body []byte, group int, stamp int64) []byte {
	c.serial++
	return fmt.Appendf(body, "r,meter=%03d/%d load=1 %d\n", group, c.serial, stamp)
}

// run sends requests to the first router at random moments, and returns their waits in order.
func (c *crowd) run(perSecond, points int, length time.Duration) []time.Duration {
	waits := make([]time.Duration, perSecond*int(length/time.Second))
	_ = sched.Parallel(c.World, len(waits), len(waits), func(i int) error {
		c.Sleep(c.Between(0, length))
		start := c.Elapsed()
		if result := c.routers[0].Write(c.scattered(points), time.Nanosecond); result.Accepted != points {
			c.t.Errorf("got %.300v", fmt.Sprint(result))
		}
		waits[i] = c.Elapsed() - start
		return nil
	})
	if stored := c.cluster.Stored(); stored != c.serial {
		c.t.Errorf("%d of %d points are stored", stored, c.serial)
	}
	slices.Sort(waits)
	return waits
}

func TestALoneRouterPacesItsCalls(t *testing.T) {
	for _, limit := range []struct {
		cores, calls int
		wait         time.Duration
	}{{1, 5500, 240 * time.Millisecond}, {4, 12_500, 160 * time.Millisecond}} {
		simulate(t, 1, func(r *rig) {
			c := r.newCrowd(1, 400)
			c.routers[0].cores = limit.cores
			if waits := c.run(50, 1000, 2*time.Second); slices.Max(waits) > limit.wait || c.groupCalls > limit.calls {
				t.Errorf("%d cores: %d calls, and waits up to %v", limit.cores, c.groupCalls, slices.Max(waits))
			}
		})
	}
}

func TestLanesTakeNoTurnsWhileTheirCallsShareMessages(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		c := r.newCrowd(1, 400)
		c.routers[0].cores, r.cluster.Relayed = 1, true
		c.run(50, 1000, time.Second)
		if waits := c.run(50, 1000, 2*time.Second); slices.Max(waits) > 55*time.Millisecond {
			t.Errorf("a request waited %v", slices.Max(waits))
		}
	})
}

func TestSendersThatHaveRunOutOfConnectionsKeepTheBeatAmongManyRouters(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		const groups, seconds = 3, 5
		r.cluster.TeamIsBusy = true
		r.answerIn(200 * time.Millisecond)
		r.waitingSenders(100, 5*time.Second)
		r.cluster.Before = func(timeline.GroupID, int, time.Duration) error {
			r.Sleep(r.Between(20*time.Millisecond, 200*time.Millisecond))
			return nil
		}
		before := r.Stats().Calls
		if r.waitingSenders(100, seconds*time.Second); r.Stats().Calls-before > groups*26*seconds {
			t.Errorf("%d calls", r.Stats().Calls-before)
		}
		r.answerIn(commitTime)
		r.Sleep(time.Second)
		r.expect(r.lines(6, "amx", 0), "6", commitTime)
	})
}

func TestARouterThatIsShortOfTimeSendsInEverySecondBeatAmongMany(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		const groups, beats = 100, 50
		c := r.newCrowd(1, groups)
		r.cluster.Relayed, r.cluster.TeamIsBusy = true, true
		for _, step := range []struct {
			busy   float64
			rounds int
		}{{0.6, beats}, {0.8, beats / 2}, {0.6, beats / 2}, {0.4, beats}} {
			r.cluster.RouterBusy = step.busy
			c.run(100, 2000, time.Second)
			c.groupCalls = 0
			if c.run(100, 2000, beats*rpc.BeatLength); c.groupCalls > groups*(step.rounds+2) || c.groupCalls < groups*step.rounds*9/10 {
				t.Errorf("at %v busy there were %d calls for each group, and not %d", step.busy, c.groupCalls/groups, step.rounds)
			}
		}
	})
}

func TestGroupsThatGetNoPointsCostARouterNothing(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		c := r.newCrowd(1, 400)
		router := c.routers[0]
		c.run(10, 2000, time.Second)
		const narrow = 10
		c.groups = narrow
		if c.run(50, 100, 5*time.Second); len(router.inUse.all()) != narrow {
			t.Errorf("each beat visits %d lanes", len(router.inUse.all()))
		}
		c.groups = 400
		c.run(10, 2000, time.Second)
		r.cluster.Recut(3, "001", "002")
		r.Sleep(10 * time.Second)
		if c.run(10, 100, time.Second); !router.fewLanes() {
			t.Error("the groups of a former scheme still make lanes take turns")
		}
	})
}
