package consensus

import "testing"

func TestWhenTheLeadMoves(t *testing.T) {
	heirIs := func(s standing) func() heir { return func() heir { return heir{2, s} } }
	none := func() heir { return heir{} }
	const never = 0
	for name, c := range map[string]struct {
		state  contender
		in     leadSituation
		writes bool // come to the node in every tick
		move   leadMove
		at     uint64 // the first tick with a move
	}{
		"a preferred follower":          {in: leadSituation{preferred: true, ready: true}, move: ask, at: claimTicks},
		"one that was ready before":     {state: contender{readyTicks: claimTicks}, in: leadSituation{preferred: true, ready: true}, move: ask, at: 1},
		"one that has given way":        {state: contender{claimAt: givenTicks}, in: leadSituation{preferred: true, ready: true}, move: ask, at: givenTicks},
		"one that is not ready":         {in: leadSituation{preferred: true}, at: never},
		"one that is not preferred":     {in: leadSituation{ready: true}, at: never},
		"an idle leader":                {in: leadSituation{leading: true}, at: never},
		"a leader that is leaving":      {in: leadSituation{leading: true, leaving: true, heir: heirIs(behind)}, move: handOver, at: 1},
		"one that leaves with no heir":  {in: leadSituation{leading: true, leaving: true, heir: none}, at: never},
		"a leader that hinders":         {in: leadSituation{leading: true, hinders: true, heir: heirIs(current)}, move: handOver, at: 1},
		"one whose heir is no better":   {in: leadSituation{leading: true, hinders: true, heir: heirIs(behind)}, at: never},
		"a leader that is missed":       {in: leadSituation{leading: true, followerSought: true, heir: heirIs(current)}, move: giveWay, at: uncalledTicks},
		"one that others still reach":   {in: leadSituation{leading: true, followerSought: true, heir: heirIs(current)}, writes: true, at: never},
		"one whose heir has far to go":  {in: leadSituation{leading: true, followerSought: true, heir: heirIs(behind)}, at: never},
		"one that has given way lately": {state: contender{claimAt: givenTicks}, in: leadSituation{leading: true, followerSought: true, heir: heirIs(current)}, move: giveWay, at: givenTicks},
	} {
		move, to, at := stay, uint64(0), uint64(never)
		for c.in.now = 1; c.in.now <= 2*givenTicks && move == stay; c.in.now++ {
			if c.writes {
				c.in.calls++
			}
			if move, to = c.state.decide(c.in); move != stay {
				at = c.in.now
			}
		}
		if move != c.move || at != c.at || (to == 2) != (move == handOver || move == giveWay) {
			t.Errorf("%s makes move %d to member %d in tick %d, want move %d in tick %d", name, move, to, at, c.move, c.at)
		}
	}
}

func TestAMissedLeaderGivesWayOnlyOnceInAWhileAndCallsForAnHeir(t *testing.T) {
	var c contender
	next := heir{}
	in := leadSituation{leading: true, followerSought: true, heir: func() heir { return next }}
	for in.now = 1; in.now <= uncalledTicks; in.now++ {
		c.decide(in)
	}
	if c.heirlessUntil <= in.now {
		t.Error("it does not tell its followers that it has no heir")
	}
	next, moves := heir{2, current}, 0
	for end := in.now + 2*givenTicks; in.now < end; in.now++ {
		if move, _ := c.decide(in); move != stay {
			moves++
		}
	}
	if moves != 2 {
		t.Errorf("it gave way %d times", moves)
	}
}
