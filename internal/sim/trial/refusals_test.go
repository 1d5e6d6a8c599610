package trial

import (
	"testing"
	"time"
)

func TestAConflictIsAnsweredWithoutWaitingForAFormerLeader(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		lines := []line{{entry: r.newPoint(r.meters[0], r.Now())}}
		write := func() error { return r.ask(r.writer, func() error { return r.write(r.writer, lines) }) }
		r.check("the writer", write())
		r.leaderOf(r.firstGroup()).process.Pause()
		r.check("the writer", write())
		lines[0].voltage = 1
		began := r.Elapsed()
		if err := write(); r.counts["points conflict"] != 1 || r.Elapsed()-began > 200*time.Millisecond {
			test.Errorf("after %v: %v", r.Elapsed()-began, err)
		}
	})
}
