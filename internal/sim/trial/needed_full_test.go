package trial

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// needFullStore has a backlog outgrow the first of three stores, and after a pause kills the second. It returns the first.
func needFullStore(w *sim.World, rounds int, pause time.Duration) (*trial, *host) {
	t, stores := smallDisks(w, time.Hour, sixPartitions, 4<<20, 0, 0)
	first := t.Now() - int64(30*time.Minute)
	for round := range rounds {
		t.sendBacklog(first + int64(round)*int64(time.Second))
		w.Sleep(40 * time.Millisecond)
	}
	w.Sleep(pause)
	t.takeDown(stores[1], false)
	return t, stores[0]
}

func TestAFullStoreThatIsNeededLeavesRoomForItsLog(test *testing.T) {
	for rounds, pause := range map[int]time.Duration{60: time.Second, 90: 70 * time.Second} {
		inWorld(test, func(w *sim.World) {
			_, full := needFullStore(w, rounds, pause)
			for range 8000 {
				if free, total, _ := full.process.FS().Space(); free < (cluster.Usage{DiskTotal: total}).Reserve()/32 {
					w.Fail(fmt.Errorf("after a pause of %v, %s has %d bytes free", pause, full.Name, free))
				}
				w.Sleep(20 * time.Millisecond)
			}
		})
	}
}

func TestAReadFailsInTimeIfItsGroupsNewLeaderCannotCommit(test *testing.T) {
	inWorld(test, func(w *sim.World) {
		t, _ := needFullStore(w, 120, time.Second)
		w.Sleep(5 * time.Second)
		began := t.Elapsed()
		if err := t.readAll(); err == nil || t.Elapsed()-began > 8500*time.Millisecond {
			test.Errorf("after %v the read gives %v", t.Elapsed()-began, err)
		}
	})
}
