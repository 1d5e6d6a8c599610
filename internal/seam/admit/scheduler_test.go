package admit_test

import (
	"math"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

const step = 250 * time.Microsecond

// core is one simulated core, on which live work arrives in beats.
type core struct {
	*admit.Scheduler
	*sim.Core
	w *sim.World
	p *sim.Process

	live      float64       // the part of the core that live work asks for
	served    time.Duration // what it has had
	liveDelay time.Duration // the longest that a beat has taken beyond its own work
}

func onCore(t *testing.T, live float64, script func(*core)) {
	t.Helper()
	simulate(t, func(w *sim.World) {
		machine := w.NewMachine("a")
		c := &core{Core: machine.AddCore(), w: w, p: machine.Boot(), live: live}
		c.Scheduler = admit.NewScheduler(c.p, admit.Machine{Idle: c.Idle, Used: c.Own, StandBack: c.p.StandBack})
		c.p.Go(c.serveLive)
		script(c)
	})
}

func (c *core) serveLive() {
	const beat = 40 * time.Millisecond
	for due := c.p.Elapsed(); ; due = max(due+beat, c.p.Elapsed()) {
		if wait := due - c.p.Elapsed(); wait > 0 {
			sched.Sleep(c.p, wait)
		}
		work := time.Duration(c.live * float64(beat))
		for left := work; left > 0; left -= step {
			c.p.Charge(step)
			c.served += step
			c.p.StandBack() // as for its next message
		}
		c.liveDelay = max(c.liveDelay, c.p.Elapsed()-due-work)
	}
}

func (c *core) begin(class admit.Class, within time.Duration) *admit.Job {
	switch class {
	case admit.Scan:
		return c.BeginScan(0)
	case admit.LongQuery:
		return c.BeginQuery(time.Second)
	}
	return c.Begin(class, within)
}

// start runs a Job that computes for the given length, and then reports how long it took.
func (c *core) start(class admit.Class, within, length time.Duration, done func(time.Duration)) {
	began := c.w.Elapsed()
	c.p.Go(func() {
		c.p.Charge(100 * time.Microsecond) // for its request and its answer
		j := c.begin(class, within)
		for ; length > 0; length -= step {
			c.p.Charge(step)
			j.Yield()
		}
		j.End()
		c.p.StandBack()
		done(c.w.Elapsed() - began)
	})
}

func (c *core) work(class admit.Class, within, length time.Duration) (took time.Duration) {
	ended := c.w.NewSignal()
	c.start(class, within, length, func(d time.Duration) {
		took = d
		ended.Notify()
	})
	ended.Wait(sched.Forever)
	return took
}

// flood keeps a class busy. A Query stays one only if it is short.
func (c *core) flood(class admit.Class, within time.Duration) {
	length := time.Hour
	if class == admit.Query {
		length = 2 * step
	}
	c.start(class, within, length, func(time.Duration) { c.flood(class, within) })
}

// shares returns the parts of the core that the classes and live work take, once they have had time to settle.
func (c *core) shares() (classes [admit.Classes]float64, live float64) {
	const span = 2 * time.Second
	c.w.Sleep(time.Second)
	before, served := c.Stats(), c.served
	c.liveDelay = 0
	c.w.Sleep(span)
	for class, after := range c.Stats() {
		classes[class] = float64(after.Used-before[class].Used) / float64(span)
	}
	return classes, float64(c.served-served) / float64(span)
}

func near(got, want float64) bool { return got > want-0.03 && got < want+0.03 }

func TestAJobTakesAllThatLiveWorkLeavesAndHardlyDelaysIt(t *testing.T) {
	onCore(t, 0, func(c *core) {
		c.flood(admit.Upkeep, time.Hour)
		for _, c.live = range []float64{0, 0.6, 0.2, 0.9} {
			classes, live := c.shares()
			if !near(live, c.live) || !near(classes[admit.Upkeep], 1-c.live) || c.liveDelay > 4*time.Millisecond {
				t.Errorf("live work that asks for %v got %.2f, up to %v late, and the job %.2f", c.live, live, c.liveDelay, classes[admit.Upkeep])
			}
		}
	})
}

func TestEveryClassHasItsFloorOfAFullCore(t *testing.T) {
	onCore(t, 2, func(c *core) {
		for class := range admit.Classes {
			for range 20 {
				c.flood(class, time.Hour)
			}
		}
		classes, live := c.shares()
		for class, weight := range [admit.Classes]float64{1, 0.4, 0.2, 0.15, 0.05, 0.05} {
			// A duty's Jobs also get a slice in each second.
			if got := classes[class] / live; got < 0.9*weight || got > weight+0.15 {
				t.Errorf("%v got %.2f of what live work got; want %v", admit.Class(class), got, weight)
			}
		}
	})
}

func TestHundredsOfWaitingQueriesKeepToTheirShare(t *testing.T) {
	onCore(t, 2, func(c *core) {
		for range 500 {
			c.start(admit.Query, time.Second, time.Hour, nil)
		}
		c.w.Sleep(2 * time.Second)
		if classes, live := c.shares(); !near(live, 0.71) || !near(classes[admit.LongQuery], 0.29) {
			t.Errorf("queries that run on took %.2f of a core that writes fill, and left %.2f", classes, live)
		}
	})
}

func TestSharesAreOfTheTimeThatTheProcessGets(t *testing.T) {
	onCore(t, 2, func(c *core) {
		c.Stolen, c.Shared = 0.5, true
		c.flood(admit.Upkeep, -time.Minute)
		if _, live := c.shares(); live < 0.2 || live > 0.4 || c.Spare() > 0.05 {
			t.Errorf("beside an overdue job on half a core, live work got %.2f, and %.2f is spare", live, c.Spare())
		}
	})
}

func TestAnOverdueJobGetsHalfOfAFullCoreAndShowsItsArrears(t *testing.T) {
	onCore(t, 2, func(c *core) {
		c.flood(admit.Upkeep, -time.Minute)
		if classes, _ := c.shares(); !near(classes[admit.Upkeep], 0.5) {
			t.Errorf("an overdue job got %.2f of the core", classes[admit.Upkeep])
		}
		if got := c.Stats()[admit.Upkeep].Arrears.Round(time.Second); got != time.Minute+3*time.Second {
			t.Errorf("the arrears are %v", got)
		}
	})
}

func TestUpkeepMakesWayForStarvedWritesForAWhile(t *testing.T) {
	for overdue, want := range map[time.Duration]float64{time.Minute: 0.05, 3 * time.Minute: 0.5} {
		onCore(t, 2, func(c *core) {
			c.flood(admit.Upkeep, -overdue)
			c.NoteStarved()
			if classes, _ := c.shares(); !near(classes[admit.Upkeep], want) {
				t.Errorf("upkeep that is %v overdue got %.2f of the core", overdue, classes[admit.Upkeep])
			}
			c.w.Sleep(10 * time.Second)
			if classes, _ := c.shares(); !near(classes[admit.Upkeep], 0.5) {
				t.Errorf("afterwards it got %.2f", classes[admit.Upkeep])
			}
		})
	}
}

func TestWorkThatFallsBehindTakesOnlyWhatItNeedsAndStaysWithinItsBound(t *testing.T) {
	for _, need := range []float64{0.2, 0.45} {
		onCore(t, 2, func(c *core) {
			const period = 4 * time.Second
			begin, arrears, most := c.w.Elapsed(), time.Duration(0), 0.0
			for i := range 30 {
				due, length := begin+time.Duration(i+1)*period, time.Duration(need*float64(period))
				c.w.Sleep(due - period - c.w.Elapsed())
				most = max(most, float64(length)/float64(c.work(admit.Upkeep, due-c.w.Elapsed(), length)))
				arrears = max(arrears, c.w.Elapsed()-due)
			}
			if arrears > 20*time.Second || most > need*1.2 {
				t.Errorf("work that needs %v of a full core took up to %.2f, and was %v overdue", need, most, arrears)
			}
		})
	}
}

func TestSpareTimeIsWhatMoreLiveWorkCouldHave(t *testing.T) {
	for name, want := range map[string]struct {
		beside      func(*core)
		least, most float64
	}{
		"nothing else":     {func(*core) {}, 0.57, 0.63},
		"a scan":           {func(c *core) { c.flood(admit.Scan, 0) }, 0.45, 0.6},
		"upkeep":           {func(c *core) { c.flood(admit.Upkeep, time.Hour) }, 0.55, 0.63},
		"overdue upkeep":   {func(c *core) { c.flood(admit.Upkeep, -time.Second) }, 0, 0.03},
		"a flush":          {func(c *core) { c.flood(admit.Flush, time.Hour) }, 0, 0.03},
		"another program":  {func(c *core) { c.Stolen, c.Shared = 0.3, true }, 0, 0.03},
		"a hypervisor too": {func(c *core) { c.Stolen = 0.4 }, 0.2, 0.45},
	} {
		onCore(t, 0.4, func(c *core) {
			want.beside(c)
			for range 50 {
				c.w.Sleep(100 * time.Millisecond)
				c.Spare()
			}
			if got := c.Spare(); got < want.least || got > want.most {
				t.Errorf("with writes that take 0.4 and %s, %.2f is spare; want %v to %v", name, got, want.least, want.most)
			}
		})
	}
}

func TestBytesForAPeerThatCatchesUpTakeSpareTimeOrTheirFloor(t *testing.T) {
	for _, want := range []struct{ live, least, most float64 }{{0.2, 0.45, 0.6}, {0.7, 0.14, 0.22}, {2, 0.03, 0.07}} {
		onCore(t, want.live, func(c *core) {
			c.p.Go(func() {
				for {
					j := c.Begin(admit.CatchUp, time.Hour)
					j.AwaitTraffic(256 << 10)
					j.End()
					c.p.Charge(1500 * time.Microsecond) // as the network does
				}
			})
			if classes, _ := c.shares(); classes[admit.CatchUp] < want.least || classes[admit.CatchUp] > want.most {
				t.Errorf("beside writes that ask for %v, sending took %.2f; want %v to %v", want.live, classes[admit.CatchUp], want.least, want.most)
			}
		})
	}
}

// A read-back asks for dozens of pieces at once. Each takes the core for as long as a small machine needs to receive it.
func TestManyTasksThatFetchForOneDutyLeaveLiveWorkItsTime(t *testing.T) {
	for _, live := range []float64{0.3, 0.7, 2} {
		onCore(t, live, func(c *core) {
			for range 64 {
				c.p.Go(func() {
					for {
						c.AwaitTraffic(admit.Upkeep, 1<<20)
						c.p.Charge(6 * time.Millisecond)
					}
				})
			}
			classes, got := c.shares()
			least := max(0.03, (1-live)/2)
			if got < min(live, 0.93)-0.03 || classes[admit.Upkeep] < least || live < 1 && c.liveDelay > 40*time.Millisecond {
				t.Errorf("writes that ask for %v got %.2f, up to %v late, and fetching took %.2f", live, got, c.liveDelay, classes[admit.Upkeep])
			}
		})
	}
}

func TestTimeThatADutyTakesIsNotUnused(t *testing.T) {
	for class, want := range map[admit.Class]float64{admit.Upkeep: 0, admit.Scan: 0.5} {
		onCore(t, 0.4, func(c *core) {
			c.flood(class, time.Hour)
			// The average begins at 0 and spans 5 s. It must be near soon after that, and stay so.
			for _, wait := range []time.Duration{7 * time.Second, 18 * time.Second} {
				if c.w.Sleep(wait); math.Abs(c.Unused()-want) > 0.1 {
					t.Errorf("beside %v, %.2f is unused after %v", class, c.Unused(), c.w.Elapsed())
				}
			}
		})
	}
}

func TestAFlushLeavesTheSpareTimeOfTheMomentAsItIs(t *testing.T) {
	onCore(t, 0.4, func(c *core) {
		c.flood(admit.Flush, time.Hour)
		if c.w.Sleep(time.Second); c.SpareNow() < 0.45 {
			t.Errorf("%.2f is spare beside a flush", c.SpareNow())
		}
		c.live = 2
		if c.w.Sleep(700 * time.Millisecond); c.SpareNow() > 0.1 {
			t.Errorf("%.2f is spare soon after live work has filled the core", c.SpareNow())
		}
	})
}

func TestAShortQueryPassesAllOtherWorkOnAFullCore(t *testing.T) {
	onCore(t, 2, func(c *core) {
		for range 64 {
			c.flood(admit.Scan, 0)
			c.flood(admit.LongQuery, 0)
		}
		for _, duty := range []admit.Class{admit.Flush, admit.CatchUp, admit.Upkeep} {
			c.flood(duty, -time.Minute)
		}
		c.w.Sleep(time.Second)
		for range 200 {
			c.w.Sleep(7 * time.Millisecond)
			if took := c.work(admit.Query, time.Second, 2*step); took > 15*time.Millisecond {
				t.Fatalf("a query of %v took %v", 2*step, took)
			}
		}
	})
}

func TestOverdueDutiesTakeFromWritesAndNotFromLists(t *testing.T) {
	onCore(t, 2, func(c *core) {
		c.flood(admit.LongQuery, 0)
		c.flood(admit.Flush, -time.Minute)
		c.flood(admit.Upkeep, -time.Minute)
		if classes, live := c.shares(); !near(classes[admit.LongQuery], 0.27) || !near(classes[admit.Upkeep], live) {
			t.Errorf("the classes took %.2f, and live work %.2f", classes, live)
		}
	})
}

func TestAShortQueryDoesNotWaitForWhatOthersAreOwedAfterABurstOfLiveWork(t *testing.T) {
	onCore(t, 0, func(c *core) {
		c.flood(admit.LongQuery, 0)
		c.flood(admit.Upkeep, -time.Minute)
		for range 10 {
			c.w.Sleep(time.Second)
			c.p.Go(func() { c.p.Charge(100 * time.Millisecond) })
			c.w.Sleep(110 * time.Millisecond)
			asked := c.w.Elapsed()
			c.p.Go(func() {
				j := c.BeginQuery(0)
				if j.End(); c.w.Elapsed()-asked > 5*time.Millisecond {
					t.Errorf("a query waited %v", c.w.Elapsed()-asked)
				}
			})
		}
		c.w.Sleep(time.Second)
	})
}

func TestAQueryThatRunsOnStillPassesLists(t *testing.T) {
	onCore(t, 0.5, func(c *core) {
		for range 64 {
			c.flood(admit.LongQuery, 0)
		}
		c.w.Sleep(2 * time.Second)
		if took := c.work(admit.Query, time.Second, 10*time.Millisecond); took > 40*time.Millisecond {
			t.Errorf("a query of 10 ms took %v", took)
		}
	})
}

func TestScansShareACoreEquallyWhateverTheirAge(t *testing.T) {
	onCore(t, 0, func(c *core) {
		for range 19 {
			c.flood(admit.Scan, 0)
		}
		c.w.Sleep(5 * time.Second)
		if took := c.work(admit.Scan, 0, 20*time.Millisecond); took > 30*time.Millisecond {
			t.Errorf("a short scan took %v", took)
		}
		if took := c.work(admit.Scan, 0, time.Second); took < 17*time.Second || took > 21*time.Second {
			t.Errorf("a second's work took %v as one of 20 scans", took)
		}
		if got := c.Stats()[admit.Scan].Arrears; got != 0 {
			t.Errorf("long scans count as %v overdue", got)
		}
	})
}

func TestFlushesFinishOneAfterTheOther(t *testing.T) {
	onCore(t, 0, func(c *core) {
		var second time.Duration
		c.start(admit.Flush, 2*time.Minute, 300*time.Millisecond, func(took time.Duration) { second = took })
		first := c.work(admit.Flush, time.Minute, 300*time.Millisecond)
		c.w.Sleep(time.Second)
		if first > 320*time.Millisecond || second < 590*time.Millisecond || second > 620*time.Millisecond {
			t.Errorf("two flushes of 300 ms took %v and %v", first, second)
		}
	})
}

func TestAJobThatBlocksHoldsNoOtherUp(t *testing.T) {
	onCore(t, 0, func(c *core) {
		c.p.Go(func() {
			j := c.Begin(admit.Query, time.Second)
			j.Aside(func() { sched.Sleep(c.p, time.Second) })
			sched.Sleep(c.p, time.Hour)
		})
		for range 20 {
			c.w.Sleep(100 * time.Millisecond)
			if took := c.work(admit.Upkeep, time.Hour, 10*time.Millisecond); took > 20*time.Millisecond {
				t.Errorf("10 ms of work took %v", took)
			}
		}
	})
}

func TestAReadThatDoesNotWaitKeepsItsSlice(t *testing.T) {
	onCore(t, 0, func(c *core) {
		c.flood(admit.Scan, 0)
		c.p.Go(func() {
			j := c.BeginScan(0)
			began := c.p.Elapsed()
			for range 10 {
				j.Aside(func() { c.p.Charge(step / 5) })
			}
			if took := c.p.Elapsed() - began; took != 2*step {
				t.Errorf("ten reads from memory took %v", took)
			}
		})
		c.w.Sleep(time.Second)
	})
}

func TestAQueryThatBlocksIsNotBilledForWhatItsThreadDoesMeanwhile(t *testing.T) {
	simulate(t, func(w *sim.World) {
		for _, threads := range []int{1, 2} {
			asked := 0
			s := admit.NewScheduler(w, admit.Machine{Thread: func() (int, time.Duration) {
				asked++
				return asked % threads, w.Elapsed()
			}})
			j := s.BeginQuery(0)
			w.Sleep(30 * time.Millisecond)
			if j.End(); j.Ran() > 2*time.Millisecond {
				t.Errorf("on %d threads it was billed %v", threads, j.Ran())
			}
		}
	})
}

func TestAJobHasRunOnlyForItsOwnSlicesAndCharges(t *testing.T) {
	onCore(t, 0, func(c *core) {
		c.p.Go(func() {
			j := c.BeginScan(time.Minute)
			c.p.Charge(2 * time.Millisecond)
			j.Aside(func() { sched.Sleep(c.p, time.Second) })
			if j.Charge(time.Millisecond); j.Ran() != 3*time.Millisecond || c.Stats()[admit.Scan].Used != j.Ran() {
				t.Errorf("it has run for %v", j.Ran())
			}
		})
		c.w.Sleep(2 * time.Second)
	})
}

func TestAJobThatTakesItsTimeRestsUntilItIsHurriedOrHalfItsTimeHasGone(t *testing.T) {
	for _, hurry := range []func(*core, *bool){
		func(_ *core, hurried *bool) { *hurried = true },
		func(c *core, _ *bool) { c.w.Sleep(time.Second) },
	} {
		onCore(t, 0, func(c *core) {
			hurried := false
			c.p.Go(func() {
				j := c.Begin(admit.Upkeep, 8*time.Second)
				for j.TakeItsTime(func() bool { return !hurried }); ; j.Yield() {
					c.p.Charge(step)
				}
			})
			before, _ := c.shares()
			hurry(c, &hurried)
			if after, _ := c.shares(); !near(before[admit.Upkeep], 0.14) || !near(after[admit.Upkeep], 1) {
				t.Errorf("it took %.2f of the core at first, and then %.2f", before[admit.Upkeep], after[admit.Upkeep])
			}
		})
	}
}
