package cluster

import (
	"strings"
	"testing"
	"time"
)

func TestEachStateOfTheClocksHasItsProblem(t *testing.T) {
	const minute = time.Minute
	for _, c := range []struct {
		clock        Clock
		shared       bool
		state        ClockState
		kind, effect string
	}{
		{clock: Clock{Jump: SmallJump}, state: ClocksInStep},
		{Clock{Jump: day}, true, ClocksJumped, "clock", "wait until"},
		{Clock{Jump: -day, Adrift: true}, true, ClocksAdrift, "clock", "seem to be slow"},
		{Clock{Jump: -day}, true, ClocksBehind, "clock", "gone back"},
		{Clock{Jump: 80 * time.Second, Followed: 2 * minute}, true, ClocksBehind, "clock", "gone back"},
		{Clock{Jump: minute, Followed: minute, JumpFor: 20 * minute}, true, ClocksAhead, "time_lags", "follows them in 40m0s"},
		{Clock{Jump: day, Followed: day}, true, ClocksAhead, "time_lags", "will not make that up"},
		{Clock{Jump: day, Followed: day}, false, ClocksAhead, "clock", "will not make that up"},
	} {
		problems := (&View{Settings: DefaultSettings(), Clock: c.clock}).ClockProblems(c.shared)
		told := len(problems) == 0 && c.kind == "" || len(problems) == 1 && problems[0].Kind == c.kind &&
			strings.Contains(problems[0].Message, c.effect) && strings.Contains(problems[0].Message, "wattshed accept-clocks")
		if c.clock.State() != c.state || !told {
			t.Errorf("%+v is in state %d, with the problems %v", c.clock, c.clock.State(), problems)
		}
	}
}
