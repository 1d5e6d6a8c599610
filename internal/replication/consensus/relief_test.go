package consensus

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
)

func TestALeaderThatIsShortOfTimeRousesOnlyASpareThatHasSome(t *testing.T) {
	for sparesShare, want := range map[float64]int{0.2: 2, 0.5: 0} {
		runTrio(t, 1, func(g *trio) {
			g.write(20 * time.Second)
			g.processes[1].Kill()
			leadersShare := 0.85
			g.addCore(0, 0)
			g.addCore(2, 0)
			g.keepBusy(0, &leadersShare)
			g.keepBusy(2, &sparesShare)
			if g.write(10 * time.Second); g.replica(0).Leads() == 0 || !g.replica(2).resting() {
				t.Error("a busy processor that no caller notices has moved the lead, or roused the spare")
			}
			leadersShare = 1
			if wait := g.write(10 * time.Second); g.replica(want).Leads() == 0 || wait > 250*time.Millisecond || want == 0 && !g.replica(2).resting() {
				t.Errorf("with the spare %v busy, member %d should lead; writes waited %v", sparesShare, want, wait)
			}
		})
	}
}

func TestAStarvedLeaderFindsAnHeirWhoseIdleTimeGoesToUpkeep(t *testing.T) {
	for heirsShare, want := range map[float64]int{0.2: 1, 0.9: 0} {
		runTrio(t, 1, func(g *trio) {
			g.write(20 * time.Second)
			g.processes[2].Kill()
			leadersShare, callersWait := 1.0, 20*ms
			g.addCore(0, 0)
			g.addCore(1, 0)
			g.keepBusy(0, &leadersShare)
			g.keepBusy(1, &heirsShare)
			g.processes[1].Go(func() {
				for job := g.hosts[1].Scheduler.Begin(admit.Upkeep, -time.Minute); ; job.Yield() {
					g.processes[1].Charge(250 * time.Microsecond)
				}
			})
			g.w.Go(func() {
				for ; ; g.w.Sleep(10 * ms) {
					g.replica(0).NoteWait(callersWait)
				}
			})
			if g.write(10 * time.Second); g.replica(0).Leads() == 0 {
				t.Error("a lead whose callers hardly wait has taken the time of another's upkeep")
			}
			callersWait = 140 * ms
			if g.write(5 * time.Second); g.replica(want).Leads() == 0 {
				t.Errorf("with the standby's writes taking %v, member %d should lead", heirsShare, want)
			}
		})
	}
}

func TestALeadComesBackOnlyOnceItsCoreIsNoLongerStolen(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		core := g.addCore(0, 0)
		g.write(5 * time.Second)
		core.Stolen, core.Shared = 0.75, true
		if g.write(3500 * time.Millisecond); g.replica(1).Leads() == 0 {
			t.Error("the lead has stayed on the stolen core")
		}
		term := g.replica(1).Leads()
		if g.write(70 * time.Second); g.replica(1).Leads() != term {
			t.Error("the lead has moved again")
		}
		core.Stolen, core.Shared = 0, false
		if g.write(6 * time.Second); g.replica(0).Leads() == 0 {
			t.Error("the lead has not come back")
		}
	})
}

func TestWhenALeaderNeedsRelief(t *testing.T) {
	for name, c := range map[string]struct {
		in        leadSituation
		lateEvery int
		wantAt    int // the tick, or 0 for never
	}{
		"short of time":                {leadSituation{spare: 5, working: true}, 2000, shortTicks},
		"short of time, and late":      {leadSituation{spare: 5, working: true}, 1, reliefTicks / 2},
		"busy, and always late":        {leadSituation{spare: 20, working: true}, 1, reliefTicks},
		"late in one tick of five":     {leadSituation{spare: 20, working: true}, 5, 80},
		"seldom late":                  {leadSituation{spare: 20, working: true}, 20, 0},
		"late with time to spare":      {leadSituation{spare: 40, working: true}, 1, 0},
		"late just after other relief": {leadSituation{spare: 5, working: true, settling: true}, 1, 0},
		"in a group with no work":      {leadSituation{spare: 5}, 1, 0},
	} {
		var r relief
		at := 0
		for tick := 1; tick <= 1000 && at == 0; tick++ {
			in := c.in
			if in.leading = true; tick%c.lateEvery == 0 {
				in.delay = 2 * lateDelay
			}
			if r.next(in); r.needed() {
				at = tick
			}
		}
		if at != c.wantAt {
			t.Errorf("%s: it needs relief at tick %d, want %d", name, at, c.wantAt)
		}
	}
}

func TestAFollowerGrowsPatientWhileTermsFollowEachOtherClosely(t *testing.T) {
	var s succession
	for _, step := range []struct{ term, now, patience uint64 }{
		{2, 1, lostTicks}, {3, 100, lostTicks}, {4, 101, lostTicks}, {5, 110, 2 * lostTicks}, {6, 120, 4 * lostTicks},
		{6, 120 + unrestTicks, 4 * lostTicks}, {6, 121 + unrestTicks, lostTicks}, {7, 200, lostTicks},
	} {
		if s.hear(1, step.term, step.now, false, false); s.lostAt != step.now+step.patience {
			t.Errorf("%+v: the leader is lost after %d ticks", step, s.lostAt-step.now)
		}
	}
}

func TestTheOnsetOfASurgeMakesTheLeadsNoLessEven(t *testing.T) {
	for _, c := range []struct {
		own    spare
		bid    bid
		dueFor int
		want   bool
	}{
		{8, bid{spare: 24, leads: 2}, effectTicks, false},
		{8, bid{spare: 24, leads: 2}, effectTicks + 1, true},
		{8, bid{spare: 24, leads: 1}, 1, true},
		{2, bid{spare: easySpare, leads: 2}, 1, false},
		{11, bid{spare: 24, leads: 2}, 1, false},
	} {
		if got := c.bid.relieves(leadSituation{leads: 2, spare: c.own}, 370*ms, relief{dueFor: c.dueFor}); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestOnlyANodeThatHasLostTimeIsCrippled(t *testing.T) {
	for name, c := range map[string]struct {
		proposed, stored uint64 // in hundredths of the usual
		spare            spare
		want             bool
	}{
		"a stolen core":             {90, 40, 0, true},
		"an overload":               {130, 130, 0, false},
		"the onset of one":          {200, 40, 0, false},
		"a node that is just full":  {100, 100, 0, false},
		"a wait for the other node": {90, 40, 50, false},
	} {
		var o output
		var e examiner
		for tick := range 200 {
			if tick < 100 {
				o.proposed.note(100, 20*ms)
				o.stored.note(100, 20*ms)
				continue
			}
			o.proposed.note(c.proposed, 400*ms)
			o.stored.note(c.stored, 400*ms)
			if got := e.examine(symptoms{spare: c.spare, leads: leadHealth{output: o}}).crippled; tick >= 102 && got != c.want {
				t.Fatalf("%s: in tick %d, crippled is %v", name, tick, got)
			}
		}
	}
}
