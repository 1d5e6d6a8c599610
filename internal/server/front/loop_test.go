package front

import (
	"slices"
	"testing"
	"time"
)

func TestTheFirstRoundOfAStepHasTimeToSpare(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		step, work time.Duration
		leads      []time.Duration
	}{
		"a long step with little work":  {80 * ms, ms, []time.Duration{40 * ms, 20 * ms, 9 * ms, 4 * ms}},
		"a beat":                        {40 * ms, ms, []time.Duration{20 * ms, 9 * ms, 4 * ms, 3 * ms / 2}},
		"a short step with little work": {10 * ms, ms, []time.Duration{4 * ms, 3 * ms / 2}},
		"a short step with much work":   {10 * ms, 5 * ms, []time.Duration{9 * ms, 4 * ms, 3 * ms / 2}},
	} {
		var leads []time.Duration
		for sending := c.step - untilRound(c.step, c.step, c.work); sending > 0; sending -= untilRound(sending, c.step, c.work) {
			leads = append(leads, sending)
		}
		if !slices.Equal(leads, c.leads) {
			t.Errorf("%s: rounds begin %v before the sending, want %v", name, leads, c.leads)
		}
	}
	if pause := untilRound(0, 0, 0); pause != 0 {
		t.Errorf("a router that sends at once has a pause of %v", pause)
	}
}
