package cluster

import (
	"testing"
	"time"
)

func TestAJumpThatGrowsALittleIsNoStepBackOfTheClocks(t *testing.T) {
	for followed, want := range map[time.Duration]Health{93 * time.Second: OK, 2 * time.Minute: Degraded} {
		v := &View{Settings: DefaultSettings(), Clock: Clock{Jump: 80 * time.Second, Followed: followed}}
		if problems := v.ClockProblems(true); HealthOf(problems) != want {
			t.Errorf("with %v followed, the problems are %v", followed, problems)
		}
	}
}
