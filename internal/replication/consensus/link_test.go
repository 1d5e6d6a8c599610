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
			m.note(wait[0], wait[1])
		}
		if got := m.endPeriod(); got != period.want {
			t.Errorf("period %d: the queue is %d, want %d", i, got, period.want)
		}
	}
}

func TestWhoRelievesANodeThatIsOftenLate(t *testing.T) {
	for name, c := range map[string]struct {
		busy, ownShare float64
		heirsShare     float64
		moves          bool
	}{
		"its processor is stolen":             {0.7, 0.25, 0.6, true},
		"and the other member is busy":        {0.7, 0.25, 0.8, false},
		"its own work fills its processor":    {0.85, 0.85, 0.6, false},
		"and the other member is nearly idle": {0.85, 0.85, 0.2, true},
	} {
		var leader contender
		var own, other examiner
		moved := false
		for now := uint64(1); now <= 100 && !moved; now++ {
			delay := 20 * time.Millisecond
			heirs := other.examine(symptoms{busy: c.heirsShare, ownShare: c.heirsShare, leads: leadHealth{delay: delay}})
			if now%3 == 0 {
				delay = 2 * lateDelay
			}
			health := own.examine(symptoms{busy: c.busy, ownShare: c.ownShare, leads: leadHealth{delay: delay}})
			move, _ := leader.decide(leadSituation{now: now, leading: true, delay: delay, ease: health.ease, heirs: func() []heir {
				return []heir{{id: 2, remark: remark{standing: current, willing: true, delay: heirs.expected, atEase: heirs.ease == atEase}}}
			}})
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
