package consensus

import (
	"cmp"
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

const never = 0

type leadCase struct {
	state contender
	in    leadSituation
	move  leadMove
	at    uint64 // the first tick with a move
}

func TestWhenAFollowerAsksForTheLead(t *testing.T) {
	requireMoves(t, map[string]leadCase{
		"a preferred follower":                {in: leadSituation{preferred: true, ready: true}, move: ask, at: claimTicks},
		"one that was ready before":           {state: contender{readyTicks: claimTicks}, in: leadSituation{preferred: true, ready: true}, move: ask, at: 1},
		"one that has given way":              {state: contender{claimAt: firstProbation}, in: leadSituation{preferred: true, ready: true}, move: ask, at: firstProbation},
		"one that was deposed while late":     {state: contender{service: service{score: deposedTicks}}, in: leadSituation{preferred: true, ready: true, left: ampleSpare}, move: ask, at: 1 + firstProbation},
		"one that failed, and would be short": {state: contender{cause: failing}, in: leadSituation{preferred: true, ready: true}, at: never},
		"one that was only cut off":           {state: contender{cause: failing, claimAt: firstProbation, probation: firstProbation}, in: leadSituation{preferred: true, ready: true, leaderless: true}, move: ask, at: cutOffTicks},
		"one that was cut off again":          {state: contender{claimAt: firstProbation, probation: 2 * firstProbation}, in: leadSituation{preferred: true, ready: true, leaderless: true}, move: ask, at: firstProbation},
		"one that has less time":              {in: leadSituation{preferred: true, ready: true, leaders: easySpare}, at: never},
		"one that is robbed":                  {in: leadSituation{preferred: true, ready: true, robbed: true}, at: never},
		"one that was short, and would be":    {state: contender{cause: shortOfTime}, in: leadSituation{preferred: true, ready: true}, at: never},
		"the same beside a starved leader":    {state: contender{cause: shortOfTime}, in: leadSituation{preferred: true, ready: true, starved: true}, move: ask, at: claimTicks},
		"a robbed one, for maintenance":       {in: leadSituation{preferred: true, ready: true, robbed: true, leaders: easySpare, vacating: true}, move: ask, at: claimTicks},
		"one that was short, for that":        {state: contender{cause: shortOfTime, claimAt: firstProbation}, in: leadSituation{preferred: true, ready: true, vacating: true}, move: ask, at: claimTicks},
		"one that has failed, for that":       {state: contender{cause: failing, claimAt: firstProbation}, in: leadSituation{preferred: true, ready: true, vacating: true}, move: ask, at: firstProbation},
		"one whose node is catching up":       {state: contender{putOffFor: behindTicks - 100}, in: leadSituation{preferred: true, ready: true, behind: true, spare: 100, leaders: ampleSpare}, move: ask, at: 99 + claimTicks},
		"the same beside a busy leader":       {in: leadSituation{preferred: true, ready: true, behind: true, leaders: ampleSpare - 1}, move: ask, at: claimTicks},
		"one that is not ready":               {in: leadSituation{preferred: true}, at: never},
		"one that is not preferred":           {in: leadSituation{ready: true}, at: never},
	})
}

func TestWhenALeaderPassesTheLeadOn(t *testing.T) {
	only := func(a remark) func() []heir { return func() []heir { return []heir{{id: 2, remark: a}} } }
	var (
		none      = func() []heir { return nil }
		quick     = only(remark{standing: current, willing: true, sought: true, delay: 30 * ms})
		idle      = only(remark{standing: current, willing: true, delay: 30 * ms, spare: idleSpare})
		wary      = only(remark{standing: current, willing: true, delay: stallAfter, spare: ampleSpare, bid: bid{wary: true, lastResort: true}})
		doubtful  = only(remark{standing: current, willing: true, delay: doubtfulDelay})
		lagging   = only(remark{standing: behind, willing: true})
		spare     = only(remark{standing: unfit, willing: true, sought: true})
		unwilling = only(remark{standing: current, sought: true})
	)
	requireMoves(t, map[string]leadCase{
		"an idle leader":               {in: leadSituation{leading: true}, at: never},
		"a leader that is leaving":     {in: leadSituation{leading: true, leaving: true, heirs: lagging}, move: handOver, at: 1},
		"one that leaves with no heir": {in: leadSituation{leading: true, leaving: true, heirs: none}, at: never},
		"one that leaves only a spare": {in: leadSituation{leading: true, leaving: true, heirs: spare}, at: never},
		"a leader that replays":        {in: leadSituation{leading: true, replaying: true, heirs: doubtful}, move: handOver, at: 1},
		"one whose heir is no better":  {in: leadSituation{leading: true, replaying: true, heirs: lagging}, at: never},
		"one whose heir is shunned":    {in: leadSituation{leading: true, replaying: true, leaving: true, heirs: unwilling}, at: never},

		"a leader that is a little slow":  {in: leadSituation{leading: true, delay: lateDelay, heirs: quick}, at: never},
		"a leader that is late":           {in: leadSituation{leading: true, delay: 200 * ms, heirs: quick}, move: giveWay, at: lateTicks},
		"control's leader that is late":   {in: leadSituation{leading: true, delay: 200 * ms, patient: true, heirs: quick}, at: never},
		"one that is merely overloaded":   {in: leadSituation{leading: true, delay: time.Minute, full: true, heirs: quick}, at: never},
		"one that has lost its time":      {in: leadSituation{leading: true, delay: 250 * ms, full: true, crippled: true, heirs: idle}, move: giveWay, at: urgentTicks},
		"the same with no idle heir":      {in: leadSituation{leading: true, delay: 250 * ms, full: true, crippled: true, heirs: quick}, at: never},
		"one that takes in too little":    {in: leadSituation{leading: true, delay: 180 * ms, full: true, crippled: true, throttled: true, heirs: doubtful}, move: giveWay, at: lateTicks},
		"the same with a late heir":       {in: leadSituation{leading: true, delay: 180 * ms, full: true, crippled: true, throttled: true, heirs: wary}, at: never},
		"a choked one with a wary heir":   {in: leadSituation{leading: true, delay: 300 * ms, choked: true, heirs: wary}, move: giveWay, at: urgentTicks},
		"one whose heir has just filled":  {in: leadSituation{leading: true, delay: 250 * ms, choked: true, heirs: only(remark{standing: current, willing: true, delay: 300 * ms, bid: bid{lastResort: true}})}, at: never},
		"one whose disk stalls on top":    {in: leadSituation{leading: true, delay: stallAfter, full: true, diskDelay: stallAfter, heirs: quick}, move: giveWay, at: urgentTicks},
		"one whose group has stood still": {state: contender{excusedUntil: resumedTicks}, in: leadSituation{leading: true, delay: 2 * time.Second, heirs: quick}, move: giveWay, at: resumedTicks + urgentTicks - 1},
		"one whose group stands still":    {in: leadSituation{leading: true, delay: 2 * time.Second, stoodStill: stillTicks, heirs: quick}, at: never},
		"one that has stalled":            {in: leadSituation{leading: true, delay: 500 * ms, patient: true, heirs: quick}, move: giveWay, at: urgentTicks},
		"a late one whose heir is busy":   {in: leadSituation{leading: true, delay: 500 * ms, heirs: doubtful}, at: never},
		"a stalled one with that heir":    {in: leadSituation{leading: true, delay: 700 * ms, heirs: doubtful}, move: giveWay, at: urgentTicks},
		"one whose log has stalled":       {in: leadSituation{leading: true, delay: stallAfter, stalled: true, heirs: only(remark{standing: current, willing: true, delay: stallAfter})}, move: giveWay, at: urgentTicks},
		"one whose heir has far to go":    {in: leadSituation{leading: true, delay: time.Minute, heirs: lagging}, at: never},
		"a leader that is missed":         {in: leadSituation{leading: true, missed: true, heirs: quick}, move: giveWay, at: urgentTicks},
		"one that reaches only its spare": {in: leadSituation{leading: true, missed: true, heirs: spare}, move: giveWay, at: urgentTicks},
		"one whose heir no caller asks":   {in: leadSituation{leading: true, missed: true, heirs: doubtful}, at: never},
		"one whose heir was missed too":   {in: leadSituation{leading: true, missed: true, heirs: unwilling}, at: never},
	})
}

func requireMoves(t *testing.T, cases map[string]leadCase) {
	t.Helper()
	for name, c := range cases {
		move, to, at := stay, uint64(0), uint64(never)
		for c.in.now = 1; c.in.now <= 2*firstProbation && move == stay; c.in.now++ {
			if move, to = c.state.decide(c.in); move != stay {
				at = c.in.now
			}
		}
		if move != c.move || at != c.at || (to == 2) != (move == handOver || move == giveWay) {
			t.Errorf("%s makes move %d to member %d in tick %d, want move %d in tick %d", name, move, to, at, c.move, c.at)
		}
	}
}

func TestAProbationGrowsWhileTheTroubleKeepsComingBack(t *testing.T) {
	var c contender
	var lengths []uint64
	for _, gap := range []uint64{0, 20, 20, 20, 20, 20, lastProbation} {
		now := c.claimAt + gap
		c.gaveWay(now, failing)
		c.gaveWay(now+1, failing) // the transfer has taken more than a tick
		lengths = append(lengths, c.claimAt-now-1)
	}
	if want := []uint64{300, 600, 1200, 2400, 4800, 4800, 300}; !slices.Equal(lengths, want) {
		t.Errorf("the probations last %v ticks, want %v", lengths, want)
	}
}

func TestWhichDelaysMakeALeaderFail(t *testing.T) {
	for name, c := range map[string]struct {
		delays []time.Duration // in ms, by tick
		failAt int             // from 1, or 0 for never
	}{
		"one stall, and then its backlog":   {delays: []time.Duration{480, 400, 320, 240, 160, 80, 30}},
		"a long pause that is over":         {delays: []time.Duration{5000, 4000, 30, 30}},
		"a sync of 0.4 s in each second":    {delays: slices.Repeat([]time.Duration{100, 200, 300, 400, 250, 30, 30, 30, 30, 30}, 9)},
		"a disk that hangs":                 {delays: []time.Duration{100, 200, 300, 400, 500, 600}, failAt: 5},
		"a queue that stays":                {delays: slices.Repeat([]time.Duration{220}, 9), failAt: 7},
		"one that now and then looks short": {delays: slices.Repeat([]time.Duration{220, 220, 220, 100}, 9), failAt: 11},
	} {
		var s service
		if at := 1 + slices.IndexFunc(c.delays, func(d time.Duration) bool { return s.next(d*1e6, false, false) == failing }); at != c.failAt {
			t.Errorf("with %s it fails in tick %d, want %d", name, at, c.failAt)
		}
	}
}

func TestWhatDelayANodeExpects(t *testing.T) {
	serving := leadHealth{delay: 30 * ms}
	for name, c := range map[string]struct {
		ticks    []symptoms
		expected time.Duration
	}{
		"a node that serves promptly":        {[]symptoms{{leads: serving}}, 30 * ms},
		"one whose writes come now and then": {[]symptoms{{leads: serving}, {}, {}}, 30 * ms},
		"one that has long led no write":     {append([]symptoms{{leads: serving}}, make([]symptoms, ledTicks)...), doubtfulDelay},
		"a slow disk that rests":             {[]symptoms{{lastSync: 300 * ms}}, 2700 * ms},
		"a sync that is under way":           {[]symptoms{{backlog: 250 * ms, lastSync: ms, leads: serving}}, 750 * ms},
		"a node that has just been stopped":  {[]symptoms{{overslept: 450 * ms}, {leads: serving}}, 86 * ms},
		"one with little time to spare":      {[]symptoms{{spare: 20, leads: serving}}, doubtfulDelay},
		"one that is overloaded":             {[]symptoms{{spare: 1, leads: leadHealth{delay: 200 * ms}}}, 600 * ms},
		"one that has given way":             {[]symptoms{{leads: serving.with(leadHealth{failed: true})}}, stallAfter},
	} {
		var e examiner
		var health nodeHealth
		for _, in := range c.ticks {
			in.spare = cmp.Or(in.spare, 100)
			health = e.examine(in)
		}
		if health.expected != c.expected {
			t.Errorf("%s expects %v, want %v", name, health.expected, c.expected)
		}
	}
}
