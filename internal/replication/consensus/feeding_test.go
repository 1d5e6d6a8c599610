package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
)

func TestANodeWithNoRoomFeedsOneReturningFollowerAtATime(t *testing.T) {
	const groups, entryBytes, missed = 3, 64 << 10, 3 * cacheBytes >> 16
	runTrio(t, 1, func(g *trio) {
		leader, view := g.hosts[0], *g.hosts[0].view.Load()
		for view.Revision++; len(view.Groups) <= groups; {
			more := view.Groups[1]
			more.ID = timeline.GroupID(len(view.Groups))
			view.Groups = append(slices.Clone(view.Groups), more)
		}
		for i, p := range g.processes {
			p.Go(func() { g.hosts[i].Follow(&view) })
		}
		g.w.Sleep(2 * time.Second)
		var used time.Duration // by the writes, which fill the core
		leader.Scheduler = admit.NewScheduler(leader.Runtime, admit.Machine{Idle: func() time.Duration { return 0 }, Used: func() time.Duration { return used }})
		write := func(n int) {
			for range n {
				next := g.w.Elapsed() + 30*time.Millisecond
				for _, r := range leader.Replicas() {
					if _, err := r.Commit(make([]byte, entryBytes), time.Second); err != nil {
						t.Fatal(err)
					}
				}
				used += 30 * time.Millisecond
				leader.Scheduler.Busy()
				g.w.Sleep(next - g.w.Elapsed())
			}
		}
		logged := func(h *Host) (entries int) {
			for _, r := range h.Replicas() {
				entries += int(r.Report().LastIndex)
			}
			return entries
		}
		mend := g.w.Cut("a", "c")
		write(missed)
		mend()
		write(missed / 8)
		before := logged(g.hosts[2])
		write(missed / 4)
		// The group that has the turn takes two for each of its new entries, and the least room gives a little more.
		if fed, fresh := logged(g.hosts[2])-before, groups*missed/4; fed > fresh*5/4 || fed < fresh/2 {
			t.Errorf("the follower got %d entries beside %d new ones", fed, fresh)
		}
		if g.w.Sleep(20 * time.Second); logged(g.hosts[2]) != logged(leader) {
			t.Error("the follower does not catch up once there is room")
		}
	})
}

func TestNoGroupWaitsForItsTurnToFeedWithoutEnd(t *testing.T) {
	var turn feeding
	var first, second feeder
	for now := time.Duration(0); now < 2*longestTurn; now += turnLapse / 2 {
		if !turn.allows(&first, now) || turn.allows(&second, now) != (now >= longestTurn) {
			t.Fatalf("the turn is wrong at %v", now)
		}
	}
	if later := 3 * longestTurn; !turn.allows(&second, later) || turn.allows(&first, later) {
		t.Error("the turn does not pass on once its holder has ceased to ask")
	}
}
