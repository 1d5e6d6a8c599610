package consensus

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

func TestOnlyAQueueThatHoldsUpEveryMessageCounts(t *testing.T) {
	var m linkMeter
	for i, period := range []struct {
		waits [][2]time.Duration // inward and outward
		want  time.Duration
	}{
		{nil, 0},
		{[][2]time.Duration{{90, 0}, {1, 70}, {80, 2}}, 3},
		{[][2]time.Duration{{90, 0}, {60, 0}}, 62},
		{nil, 62},
		{[][2]time.Duration{{1, 1}}, 2},
	} {
		for _, wait := range period.waits {
			m.note(wait[0], wait[1], false)
		}
		if got := m.endPeriod(); got != period.want {
			t.Errorf("period %d: the queue is %d, want %d", i, got, period.want)
		}
	}
}

func TestAPeerThatIsShortOfTimeShowsNoQueue(t *testing.T) {
	var m linkMeter
	m.note(90, 90, false)
	m.note(1, 1, true)
	if got := m.endPeriod(); got != 180 {
		t.Errorf("beside a peer with time, the queue is %d", got)
	}
	m.note(90, 90, true)
	if got := m.endPeriod(); got != 0 {
		t.Errorf("with no such peer, the queue is %d", got)
	}
}

func TestALittleTimeWillDoForALeaderThatStaysShort(t *testing.T) {
	in, little := leadSituation{leads: 2}, bid{spare: 12, leads: 2}
	if little.relieves(in, 70*ms, relief{shortFor: shortTicks - 1, dueFor: reliefTicks}) ||
		!little.relieves(in, 70*ms, relief{shortFor: shortTicks, dueFor: reliefTicks}) {
		t.Error("the length of the shortage makes no difference")
	}
}

func TestWhoTakesAGroupFromANodeThatIsLate(t *testing.T) {
	// Each group has a load of 1 on a follower.
	serving, wary := leadHealth{delay: 20 * ms, working: 3, load: 15}, leadHealth{delay: 20 * ms, working: 2, load: 12, wary: true}
	for name, c := range map[string]struct {
		own, other symptoms
		delay      time.Duration
		moves      bool
	}{
		"both are full":                                     {symptoms{}, symptoms{leads: serving}, 3 * time.Second, false},
		"and messages look held up":                         {symptoms{linkQueue: time.Second}, symptoms{leads: serving}, 300 * ms, false},
		"but its disk is slow":                              {symptoms{lastSync: 300 * ms}, symptoms{leads: serving}, time.Second, true},
		"the other has time":                                {symptoms{}, symptoms{spare: 40, leads: serving}, 200 * ms, true},
		"the other has a little":                            {symptoms{}, symptoms{spare: 25, leads: serving}, 200 * ms, false},
		"which is enough when callers wait long":            {symptoms{}, symptoms{spare: 25, leads: serving}, 500 * ms, true},
		"the other has time, but less than the group takes": {symptoms{}, symptoms{spare: 35, leads: leadHealth{delay: 20 * ms, working: 1, load: 5}}, time.Second, false},
		"which will do once the leader is far behind":       {symptoms{}, symptoms{spare: 35, leads: leadHealth{delay: 20 * ms, working: 1, load: 5}}, 2 * time.Second, true},
		"the other has time, but is late":                   {symptoms{}, symptoms{spare: 40, leads: leadHealth{delay: 1800 * ms, load: 15}}, 200 * ms, false},
		"the other has just shed a group":                   {symptoms{}, symptoms{spare: 40, leads: wary}, 200 * ms, false},
		"and leads far fewer":                               {symptoms{}, symptoms{spare: 40, leads: leadHealth{wary: true, working: 1, load: 9}}, 200 * ms, true},
		"it has time, and its link is choked":               {symptoms{spare: 50, linkQueue: time.Second}, symptoms{spare: 20, leads: serving}, 100 * ms, true},
	} {
		var leader contender
		var own, other examiner
		moved := false
		for now := uint64(1); now < shortTicks && !moved; now++ {
			c.own.leads.delay, c.other.unused = c.delay, c.other.spare
			health, heirs := own.examine(c.own), other.examine(c.other)
			in := leadSituation{
				now: now, leading: true, working: true, leads: 3, delay: c.delay,
				spare: health.spare, full: health.full, diskDelay: health.diskDelay, choked: health.choked,
			}
			in.heirs = func() []heir {
				return []heir{{id: 2, remark: remark{standing: current, willing: true, delay: heirs.expected, spare: heirs.spare, bid: heirs.bid.forGroup(pointRate{}, heirs.load)}}}
			}
			move, _ := leader.decide(in)
			moved = move == giveWay
		}
		if moved != c.moves {
			t.Errorf("%s: the lead has moved: %v", name, moved)
		}
	}
}

// A choked leader's messages come in bursts, so a follower that granted the pre-vote may have heard it again before the vote.
func TestAFollowerThatHearsItsLeaderAgainStillAnswersTheCandidate(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		g.write(time.Second)
		voter, candidate := g.replica(2), g.replica(1)
		term, end := voter.hard.Term+1, candidate.prover.end()
		g.processes[2].Go(func() {
			vote := &pb.Message{Type: pb.MsgVote.Enum(), From: &candidate.ID, To: &voter.ID, Term: &term, LogTerm: &end.Term, Index: &end.Index}
			if voter.step(vote, remark{}, "b", 0); voter.hard.Term != term || voter.hard.Vote != candidate.ID {
				t.Errorf("the follower's state is %+v", voter.hard)
			}
		})
		g.w.Sleep(time.Millisecond)
	})
}
