package router

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/router/routertest"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

const (
	// commitTime is how long a group takes to answer: two round trips and a sync on small machines.
	commitTime = 4 * time.Millisecond
	// The limits are written out, so that a change of the router's constants cannot loosen them unseen.
	relayedWait, lostRelayWait = 55 * time.Millisecond, 800 * time.Millisecond
	relayedCalls               = 27 // for each group and second
)

// crowd is many routers in front of many groups, each of which has the meters that start with its number.
type crowd struct {
	*rig
	groups     int
	routers    []*Router
	processes  []*sim.Process
	groupCalls int
	cutOff     map[int]bool // the routers that reach no group
}

// link is one router's way to the cluster.
type link struct {
	*routertest.Cluster
	crowd  *crowd
	router int
}

func (l link) CallGroup(group timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if l.crowd.cutOff[l.router] {
		return nil, rpc.Errorf(rpc.Unavailable, "no connection")
	}
	return l.Cluster.CallGroup(group, kind, timeout, body...)
}

func (r *rig) newCrowd(routers, groups int, relaying bool) *crowd {
	c := &crowd{rig: r, groups: groups}
	var cuts, addrs []string
	for i := 1; i < groups; i++ {
		cuts = append(cuts, fmt.Sprintf("%03d", i))
	}
	for i := range routers {
		addrs = append(addrs, fmt.Sprintf("r%02d", i))
		p := r.NewMachine(addrs[i]).Boot()
		c.processes, c.routers = append(c.processes, p), append(c.routers, New(p, link{r.cluster, c, i}, 8))
		if relaying {
			c.routers[i].JoinRelays(rpc.NewEndpoint(p, p.Network()))
		}
	}
	r.cluster.SetRouters(addrs...)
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
		c.serial++
		body = fmt.Appendf(body, "r,meter=%03d/%d load=1 %d\n", c.Random.IntN(c.groups), c.serial, c.Now())
	}
	return body
}

// run sends requests to each of the first few routers at random moments, and returns their waits in order.
func (c *crowd) run(routers, perSecond, points int, length time.Duration) []time.Duration {
	waits := make([]time.Duration, routers*perSecond*int(length/time.Second))
	_ = sched.Parallel(c.World, len(waits), len(waits), func(i int) error {
		c.Sleep(c.Between(0, length))
		start := c.Elapsed()
		if result := c.routers[i%routers].Write(c.scattered(points), time.Nanosecond); result.Accepted != points {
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

// mostRelayed returns the most bytes that any router has been sent by the others.
func (c *crowd) mostRelayed() (most int64) {
	for _, p := range c.processes {
		most = max(most, p.Network().Stats().BytesReceived)
	}
	return most
}

func TestALoneRouterPacesItsCalls(t *testing.T) {
	for _, limit := range []struct {
		cores, calls int
		wait         time.Duration
	}{{1, 5500, 240 * time.Millisecond}, {4, 12_500, 160 * time.Millisecond}} {
		simulate(t, 1, func(r *rig) {
			c := r.newCrowd(1, 400, true)
			c.routers[0].cores = limit.cores
			if waits := c.run(1, 50, 1000, 2*time.Second); slices.Max(waits) > limit.wait || c.groupCalls > limit.calls {
				t.Errorf("%d cores: %d calls, and waits up to %v", limit.cores, c.groupCalls, slices.Max(waits))
			}
		})
	}
}

func TestRelaysCutCallsAndWaits(t *testing.T) {
	// Wide requests turn the relays on at once, and narrow ones when the calls queue up.
	for _, points := range []int{1000, 40} {
		simulate(t, 1, func(r *rig) {
			c := r.newCrowd(8, 200, true)
			c.run(8, 15_000/points, points, time.Second)
			c.groupCalls = 0
			if waits := c.run(8, 15_000/points, points, time.Second); slices.Max(waits) > relayedWait || c.groupCalls > 200*relayedCalls {
				t.Errorf("%d points a request: %d calls, and waits up to %v", points, c.groupCalls, slices.Max(waits))
			}
		})
	}
}

func TestRelaysAreUsedOnlyWhereTheySaveMessages(t *testing.T) {
	for _, c := range []struct {
		groups, usual, burst int
		want                 bool
	}{{150, 32, 150, false}, {150, 80, 80, true}, {750, 8, 200, false}, {750, 80, 80, false}, {750, 200, 200, true}} {
		var s relays
		for range 50 {
			s.noteBeat(c.usual, c.groups, 0)
		}
		s.noteBeat(c.burst, c.groups, 0)
		if got := s.crowdedUntil.Load() > 0; got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestTeamsAreDisjointAndAgreedOn(t *testing.T) {
	view := &cluster.View{}
	for i := range 50 {
		view.Nodes = append(view.Nodes, cluster.Node{Identity: cluster.Identity{Addr: fmt.Sprint(i), Roles: []cluster.Role{cluster.Router}}})
	}
	for i := range view.Nodes {
		team := teamOf(view.Nodes[i].Addr, view, 150)
		if len(team) != 10 || !slices.Contains(team, &view.Nodes[i]) {
			t.Fatalf("router %d has a team of %d, or is not in it", i, len(team))
		}
		for _, mate := range team {
			if !slices.Equal(teamOf(mate.Addr, view, 150), team) {
				t.Fatalf("routers %d and %s differ on their team", i, mate.Addr)
			}
		}
	}
}

func TestRelayedLinesKeepTheirOutcomes(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		c := r.newCrowd(8, 200, true)
		r.Router = c.routers[0]
		var first, second string
		var conflicts []int
		for i := range 600 {
			meter := fmt.Sprintf("%03d/%d", i%200, i)
			first, second = first+line(meter, r.Now(), 0), second+line(meter, r.Now(), i%7/6)
			if i%7 == 6 {
				conflicts = append(conflicts, 600+i+1)
			}
		}
		r.expect(first+second, fmt.Sprintf("%d conflict%v", 1200-len(conflicts), conflicts), relayedWait)
		if calls := r.Stats().Calls; calls != 200/8+7 {
			t.Errorf("the router made %d calls", calls)
		}
	})
}

func TestALostRelayCostsOneShortWait(t *testing.T) {
	for name, fail := range map[string]func(*sim.Process){"killed": (*sim.Process).Kill, "paused": (*sim.Process).Pause} {
		simulate(t, 1, func(r *rig) {
			c := r.newCrowd(8, 200, true)
			c.run(4, 5, 1000, time.Second)
			fail(c.processes[7])
			if waits := c.run(4, 5, 1000, time.Second); slices.Max(waits) > lostRelayWait+relayedWait {
				t.Errorf("%s: a request waited %v", name, slices.Max(waits))
			}
			if waits := c.run(4, 5, 1000, time.Second); slices.Max(waits) > relayedWait {
				t.Errorf("%s: a later request waited %v", name, slices.Max(waits))
			}
			c.processes[7].Resume()
		})
	}
}

func TestAPointThatALostRelayStoredIsNeverCalledUnstored(t *testing.T) {
	failWith := func(code rpc.Code) func(*rig) {
		return func(r *rig) {
			r.cluster.Before = func(timeline.GroupID, int, time.Duration) error { return rpc.Errorf(code, "refused") }
		}
	}
	for name, refuse := range map[string]func(*rig){
		"too_old":       func(r *rig) { r.cluster.Floor = r.Now() },
		"overloaded":    failWith(rpc.Overloaded),
		"scheme_unsure": failWith(rpc.Unsure),
	} {
		simulate(t, 1, func(r *rig) {
			const groups, routers = 200, 8
			c := r.newCrowd(routers, groups, true)
			r.Router = c.routers[0]
			var body string
			for i := range groups {
				body += line(fmt.Sprintf("%03d", i), r.Now(), 1)
			}
			// One relay stores its share, but its answer is lost. The groups refuse the sender's own attempt.
			r.Cut("r07", "r00")
			r.Go(func() {
				r.Sleep(relayPatience / 2)
				refuse(r)
			})
			result, _ := r.write(body)
			if stored := r.cluster.Stored(); stored != groups || result.Accepted != groups-groups/routers ||
				len(result.Refused) != 1 || result.Refused[0].Reason != point.Unavailable {
				t.Errorf("%s: %d points are stored, and the answer is %+v", name, stored, result)
			}
		})
	}
}

func TestADeadGroupDoesNotTakeItsRelaysOthers(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		c := r.newCrowd(8, 200, true)
		r.Router = c.routers[0]
		r.silence(r.cluster.View().Timeline.Current()[2].Group)
		for _, within := range []time.Duration{AnswerWithin, relayedWait} {
			var body string
			for i := range 200 {
				body += line(fmt.Sprintf("%03d", i), r.Now(), 1)
			}
			r.expect(body, "199 unavailable[3]", within)
		}
	})
}

func TestADeadGroupHoldsUpNoRequestThatSharesARelaysCallWithIt(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		c := r.newCrowd(8, 200, true)
		r.Router = c.routers[0]
		r.silence(r.cluster.View().Timeline.Current()[2].Group)
		var wide, healthy string
		for i := range 200 {
			wide += line(fmt.Sprintf("%03d", i), r.Now(), 1)
			if i != 2 {
				healthy += line(fmt.Sprintf("%03d/other", i), r.Now(), 1)
			}
		}
		_ = sched.Parallel(r.World, 8, 8, func(i int) error {
			if i%2 == 0 {
				r.expect(wide, "199 unavailable[3]", AnswerWithin)
			} else {
				r.expect(healthy, "199", lostRelayWait+2*relayedWait)
			}
			return nil
		})
	})
}

func TestARelayThatReachesNoGroupCostsTheOthersNothing(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		c := r.newCrowd(8, 200, true)
		c.cutOff = map[int]bool{7: true}
		c.run(4, 5, 1000, 2*time.Second)
	})
}

// BenchmarkFanOut reports simulated waits and messages for the whole fleet's heatwave with scattered ids.
// Processors are infinitely fast in the simulation, so judge the messages by what a machine can carry.
func BenchmarkFanOut(b *testing.B) {
	const pointsPerSecond, seconds = 4_000_000, 1
	for _, size := range []struct{ routers, groups, points int }{{12, 180, 5000}, {50, 150, 5000}, {60, 900, 5000}, {60, 900, 100}} {
		for _, relaying := range []bool{false, true} {
			b.Run(fmt.Sprintf("%+v/relay=%v", size, relaying), func(b *testing.B) {
				simulate(b, 1, func(r *rig) {
					c := r.newCrowd(size.routers, size.groups, relaying)
					waits := c.run(size.routers, pointsPerSecond/size.points/size.routers, size.points, seconds*time.Second)
					var calls int64
					for _, router := range c.routers {
						calls += router.Stats().Calls
					}
					// A call to a relay is an exchange for both routers.
					b.ReportMetric(float64(2*calls-int64(c.groupCalls))/float64(size.routers*seconds), "exchanges/router/s")
					b.ReportMetric(float64(c.groupCalls)/float64(size.groups*seconds), "calls/group/s")
					b.ReportMetric(float64(c.mostRelayed())/seconds/1e6, "busiest-relay-MB/s")
					b.ReportMetric(waits[len(waits)/2].Seconds()*1e3, "p50-ms")
					b.ReportMetric(waits[len(waits)*99/100].Seconds()*1e3, "p99-ms")
				})
			})
		}
	}
}
