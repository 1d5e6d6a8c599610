package daemon

import (
	"testing"
	"time"
)

func TestIdleTimeIsTheLesserOfTheMachinesAndTheQuotas(t *testing.T) {
	for _, c := range []struct{ idle, used, want time.Duration }{{30, 2, 0}, {30, 1, 1}, {1, 0, 1}, {30, 3, 0}} {
		q := quotaMeter{cores: 2, at: time.Unix(0, 0)}
		if got := q.read(time.Unix(1, 0), c.idle*time.Second, c.used*time.Second); got != c.want*time.Second {
			t.Errorf("in a second with %d s idle and %d s used, 2 cores had %v to spare", c.idle, c.used, got)
		}
	}
}
