package admit_test

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/sim"
)

const step = 250 * time.Microsecond

// core is one simulated core, of which live writes take a share. A Job computes by sleeping.
type core struct {
	*admit.Scheduler
	w    *sim.World
	live float64
	idle time.Duration
	busy int // Jobs that are computing
	most int
}

func onCore(t *testing.T, live float64, script func(*core)) {
	t.Helper()
	err := sim.Run(1, func(w *sim.World) {
		c := &core{w: w, live: live}
		var writes int64
		c.Scheduler = admit.NewScheduler(w, admit.Machine{Cores: 1, Idle: func() time.Duration { return c.idle }, Writes: func() int64 { return writes }})
		w.Go(func() {
			for used := time.Duration(0); ; {
				w.Sleep(20 * time.Millisecond)
				before := used
				used = c.used(admit.Query, admit.Flush, admit.CatchUp, admit.Scan, admit.Upkeep)
				c.idle += max(0, time.Duration((1-c.live)*float64(20*time.Millisecond))-(used-before))
				if c.live > 0 {
					writes++
				}
			}
		})
		script(c)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func (c *core) used(classes ...admit.Class) (sum time.Duration) {
	for _, class := range classes {
		sum += c.Stats()[class].Used
	}
	return sum
}

// work runs a Job that computes for the given length, and returns how long it took.
func (c *core) work(class admit.Class, within, length time.Duration) time.Duration {
	start := c.w.Elapsed()
	var j *admit.Job
	if class == admit.Scan {
		j = c.BeginScan(0)
	} else {
		j = c.Begin(class, within)
	}
	defer j.End()
	for ; length > 0; length -= step {
		c.busy++
		c.most = max(c.most, c.busy)
		c.w.Sleep(step)
		c.busy--
		j.Yield()
	}
	return c.w.Elapsed() - start
}

func (c *core) flood(class admit.Class, within time.Duration) {
	c.w.Go(func() { c.work(class, within, time.Hour) })
}

// share returns the part of the core that the classes take, once they have had time to settle.
func (c *core) share(classes ...admit.Class) float64 {
	c.w.Sleep(2 * time.Second)
	before := c.used(classes...)
	c.w.Sleep(5 * time.Second)
	return (c.used(classes...) - before).Seconds() / 5
}

func TestJobsTakeWhatLiveWritesLeaveButTheReserve(t *testing.T) {
	onCore(t, 0, func(c *core) {
		c.flood(admit.Upkeep, time.Hour)
		for _, want := range []struct{ live, least, most float64 }{{0, 0.99, 1.01}, {0.6, 0.2, 0.3}, {0.2, 0.6, 0.7}, {1, 0.04, 0.06}, {0, 0.99, 1.01}} {
			c.live = want.live
			if got := c.share(admit.Upkeep); got < want.least || got > want.most {
				t.Errorf("beside writes that take %v, a job took %.2f; want %v to %v", want.live, got, want.least, want.most)
			}
		}
	})
}

func TestAFloodOfQueriesStarvesNoClass(t *testing.T) {
	onCore(t, 0.3, func(c *core) {
		for range 20 {
			c.flood(admit.Query, time.Second)
		}
		for _, class := range []admit.Class{admit.Flush, admit.CatchUp, admit.Scan, admit.Upkeep} {
			c.flood(class, time.Hour)
		}
		for class, least := range [admit.Classes]float64{0.25, 0.09, 0.04, 0.09, 0.04} {
			if got := c.share(admit.Class(class)); got < least {
				t.Errorf("%v got %.3f of the core; want at least %v", admit.Class(class), got, least)
			}
		}
		if got := c.share(admit.Query, admit.Flush, admit.CatchUp, admit.Scan, admit.Upkeep); got > 0.62 {
			t.Errorf("the jobs took %.2f of a core of which writes need 0.3", got)
		}
	})
}

func TestHundredsOfWaitingQueriesKeepToTheirShare(t *testing.T) {
	onCore(t, 1, func(c *core) {
		for range 500 {
			c.flood(admit.Query, time.Second)
		}
		if got := c.share(admit.Query); got < 0.18 || got > 0.22 {
			t.Errorf("queries took %.2f of a core that writes fill", got)
		}
	})
}

func TestAnOverdueJobGetsHalfOfAFullCoreAndShowsItsArrears(t *testing.T) {
	onCore(t, 1, func(c *core) {
		c.flood(admit.Upkeep, -time.Minute)
		if got := c.share(admit.Upkeep); got < 0.45 || got > 0.55 {
			t.Errorf("an overdue job got %.2f of the core", got)
		}
		if got := c.Stats()[admit.Upkeep].Arrears; got != time.Minute+7*time.Second {
			t.Errorf("the arrears are %v", got)
		}
	})
}

func TestWorkThatFallsBehindTakesOnlyWhatItNeedsAndStaysWithinItsBound(t *testing.T) {
	for _, need := range []float64{0.2, 0.45} {
		onCore(t, 1, func(c *core) {
			const period = 4 * time.Second
			begin, arrears, most := c.w.Elapsed(), time.Duration(0), 0.0
			for i := range 60 {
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

func TestBytesForAPeerThatCatchesUpTakeOnlyTheRoomThatIsLeft(t *testing.T) {
	for _, want := range []struct{ live, least, most float64 }{{0.2, 0.55, 0.7}, {0.7, 0.1, 0.2}, {1, 0.01, 0.05}} {
		onCore(t, want.live, func(c *core) {
			c.w.Go(func() {
				for ; ; c.w.Sleep(5 * time.Millisecond) {
					for i := 0; i < 4 && c.MaySend(256<<10); {
						i++
					}
				}
			})
			if got := c.share(admit.CatchUp); got < want.least || got > want.most {
				t.Errorf("beside writes that take %v, sending took %.2f; want %v to %v", want.live, got, want.least, want.most)
			}
			if got := c.Busy(); got < want.live-0.1 || got > want.live+0.1 {
				t.Errorf("writes that take %v count as %.2f", want.live, got)
			}
		})
	}
}

func TestAShortQueryPassesLongWork(t *testing.T) {
	onCore(t, 0.5, func(c *core) {
		c.flood(admit.Upkeep, time.Hour)
		c.flood(admit.Query, time.Second)
		c.w.Sleep(2 * time.Second)
		for range 100 {
			c.w.Sleep(33 * time.Millisecond)
			if took := c.work(admit.Query, time.Second, 2*step); took > 15*time.Millisecond {
				t.Errorf("a query of %v took %v", 2*step, took)
			}
		}
		if c.most != 1 {
			t.Errorf("%d jobs ran at once on one core", c.most)
		}
	})
}

func TestScansShareACoreEquallyWhateverTheirAge(t *testing.T) {
	onCore(t, 0, func(c *core) {
		for range 49 {
			c.flood(admit.Scan, 0)
		}
		c.w.Sleep(time.Minute)
		if took := c.work(admit.Scan, 0, 20*time.Millisecond); took > 30*time.Millisecond {
			t.Errorf("a short scan took %v", took)
		}
		if took := c.work(admit.Scan, 0, time.Second); took < 45*time.Second || took > 51*time.Second {
			t.Errorf("a second's work took %v as one of 50 scans", took)
		}
		if got := c.Stats()[admit.Scan].Arrears; got != 0 {
			t.Errorf("long scans count as %v overdue", got)
		}
	})
}

func TestScansLeaveNoDebtForSmallQueries(t *testing.T) {
	onCore(t, 0.7, func(c *core) {
		for range 64 {
			c.flood(admit.Scan, 0)
		}
		c.w.Sleep(2 * time.Second)
		for range 50 {
			c.w.Sleep(100 * time.Millisecond)
			if took := c.work(admit.Query, time.Second, 4*time.Millisecond); took > 8*time.Millisecond {
				t.Fatalf("a query of 4 ms took %v", took)
			}
		}
	})
}

func TestFlushesFinishOneAfterTheOther(t *testing.T) {
	onCore(t, 0, func(c *core) {
		var second time.Duration
		c.w.Go(func() { second = c.work(admit.Flush, 2*time.Minute, 300*time.Millisecond) })
		first := c.work(admit.Flush, time.Minute, 300*time.Millisecond)
		c.w.Sleep(time.Second)
		if first > 310*time.Millisecond || second < 590*time.Millisecond || second > 620*time.Millisecond {
			t.Errorf("two flushes of 300 ms took %v and %v", first, second)
		}
	})
}

func TestAJobThatBlocksHoldsNoOtherUp(t *testing.T) {
	onCore(t, 0, func(c *core) {
		c.w.Go(func() {
			j := c.Begin(admit.Query, time.Second)
			j.Aside(func() { c.w.Sleep(time.Second) })
			c.w.Sleep(time.Hour)
		})
		for range 20 {
			c.w.Sleep(100 * time.Millisecond)
			if took := c.work(admit.Upkeep, time.Hour, 10*time.Millisecond); took > 20*time.Millisecond {
				t.Errorf("10 ms of work took %v", took)
			}
		}
	})
}

func TestAScanHasRunOnlyForItsOwnSlices(t *testing.T) {
	onCore(t, 0, func(c *core) {
		j := c.BeginScan(time.Minute)
		c.w.Sleep(2 * time.Millisecond)
		if j.Yield(); j.Ran() != 2*time.Millisecond {
			t.Errorf("it has run for %v", j.Ran())
		}
	})
}

func TestScansGetWhatSmallQueriesLeaveOfAFifthOfAFullCore(t *testing.T) {
	for _, want := range []struct {
		gap         time.Duration // between queries of a millisecond
		least, most float64
	}{{time.Hour, 0.18, 0.22}, {30 * time.Millisecond, 0.13, 0.18}, {0, 0.09, 0.11}} {
		onCore(t, 1, func(c *core) {
			c.flood(admit.Scan, 0)
			c.w.Go(func() {
				for ; ; c.w.Sleep(want.gap) {
					c.work(admit.Query, time.Second, time.Millisecond)
				}
			})
			if got := c.share(admit.Scan); got < want.least || got > want.most {
				t.Errorf("beside a small query every %v, scans took %.2f; want %v to %v", want.gap, got, want.least, want.most)
			}
		})
	}
}

func TestHundredsOfQuickQueriesASecondPassOverdueWorkOnAFullCore(t *testing.T) {
	onCore(t, 1, func(c *core) {
		overdue := []admit.Class{admit.Flush, admit.CatchUp, admit.Upkeep}
		for _, class := range overdue {
			c.flood(class, -time.Minute)
		}
		var longest time.Duration
		c.w.Go(func() {
			for ; ; c.w.Sleep(time.Second / 260) {
				c.w.Go(func() { longest = max(longest, c.work(admit.Query, time.Second, time.Millisecond)) })
			}
		})
		for _, class := range overdue {
			if got := c.share(class); got < 0.04 {
				t.Errorf("%v got %.2f of the core", class, got)
			}
		}
		if longest == 0 || longest > 100*time.Millisecond {
			t.Errorf("a query of a millisecond took %v", longest)
		}
	})
}
