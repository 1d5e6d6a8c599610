package groupcall

import (
	"testing"
	"time"
)

func TestQuestionsThinOutOnlyWhileTheyAreOfNoUse(t *testing.T) {
	var q pace
	now := time.Minute
	count := func(period time.Duration, useful bool) (asked int) {
		for end := now + period; now < end; now += time.Millisecond {
			if q.take(askPause, now) {
				if asked++; useful {
					q.usefulAt = now
				}
			}
		}
		return asked
	}
	for _, c := range []struct {
		name         string
		idle, period time.Duration
		useful       bool
		want         int
	}{
		{"a member that names a leader", 0, 10 * time.Second, true, 200},
		{"the length of an election", 0, 500 * time.Millisecond, false, 10},
		{"the next ten seconds", 0, 10 * time.Second, false, 25},
		{"a long outage", 0, time.Minute, false, 60},
		{"the next outage", time.Minute, 500 * time.Millisecond, false, 10},
	} {
		now += c.idle
		if got := count(c.period, c.useful); got != c.want {
			t.Errorf("%s: %d questions, want %d", c.name, got, c.want)
		}
	}
}
