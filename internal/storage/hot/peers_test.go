package hot

import (
	"bytes"
	"math/rand/v2"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// lender gives a follower the files of a leader, while that can be reached.
type lender struct {
	leader, follower *replica
	away             bool
	runs             int // how many were lent
}

func (l *lender) Flushed(patience time.Duration) []byte {
	sched.Sleep(l.follower.process, patience/2)
	if l.follower.cut != [2]int{l.leader.since, l.leader.index} {
		return nil
	}
	return l.leader.state
}

func (l *lender) Fetch(name string) bool {
	var file bytes.Buffer
	if l.away || l.leader.world.Chance(0.1) || disk.ReadSealed(l.leader.process.FS(), path.Join(testDir, name), &file) != nil {
		return false
	}
	w, err := disk.CreateSealed(l.follower.process.FS(), testDir, disk.LabelOf(name))
	check(err)
	_, _ = file.WriteTo(w)
	_, err = w.Seal()
	check(err)
	if strings.HasPrefix(name, "run") {
		l.runs++
	}
	return true
}

func TestAFollowerCopiesFlushesOrMakesThemWhenNoneCome(t *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		traffic := &traffic{Rand: rand.New(rand.NewPCG(1, 1)), window: testWindow, grain: 1e6, fleet: 50}
		leader, follower := &replica{world: w, machine: w.NewMachine("leader")}, &replica{world: w, machine: w.NewMachine("follower")}
		peers := &lender{leader: leader, follower: follower}
		follower.group = peers
		leader.flushesAt = func(index int) bool { return index%4 == 0 }
		follower.flushesAt = func(index int) bool { return index%4 == 0 || index%50 == 1 }
		leader.boot()
		follower.boot()
		m, log := newModel(), []step{}
		for step := range 400 {
			w.Sleep(testWindow / 30)
			peers.away = step >= 200
			next := traffic.entry(m, w.Now())
			m.floor, m.dropped = w.Now()-int64(testWindow), 0
			next.floor, next.drop = m.floor, 0
			log = append(log, next)
			leader.catchUp(log)
			follower.catchUp(log)
			follower.verify(m, traffic.selector(w.Now()))
		}
		follower.flushesAt = nil
		follower.verify(m, everything)
		follower.settle()
		if peers.runs < 20 {
			t.Errorf("the follower copied %d runs", peers.runs)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
