package hot

import (
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// lender gives a follower the files of a leader, while that can be reached.
type lender struct {
	leader, follower *replica
	away             bool
	lent             int
}

func (l *lender) Leading() bool { return false }

func (l *lender) Borrow(label string) string {
	names, err := l.leader.process.FS().List(testDir)
	i := slices.IndexFunc(names, func(name string) bool { return disk.LabelOf(name) == label })
	if check(err); i < 0 || l.away {
		return ""
	}
	w, err := disk.CreateSealed(l.follower.process.FS(), testDir, label)
	check(err)
	check(disk.ReadSealed(l.leader.process.FS(), path.Join(testDir, names[i]), w))
	name, err := w.Seal()
	check(err)
	l.lent++
	return name
}

func TestAFollowerCopiesBlocksOrBuildsThemWhenNoneCome(t *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		traffic := &traffic{Rand: rand.New(rand.NewPCG(1, 1)), window: testWindow, grain: 1e6, fleet: 50}
		leader, follower := &replica{world: w, machine: w.NewMachine("leader")}, &replica{world: w, machine: w.NewMachine("follower")}
		peers := &lender{leader: leader, follower: follower}
		follower.peers = peers
		leader.boot()
		follower.boot()
		m, log := newModel(), []entry{}
		for step := range 400 {
			w.Sleep(testWindow / 30)
			peers.away = step >= 200
			next := traffic.entry(m, w.Now())
			m.floor, m.dropped = w.Now()-int64(testWindow), 0
			next.floor, next.drop = m.floor, 0
			log = append(log, next)
			leader.catchUp(log)
			follower.catchUp(log)
		}
		follower.verify(m, everything)
		follower.settle()
		if sealed := follower.engine.current.sealed; peers.lent < 5 || sealed < m.floor-2e9 {
			t.Errorf("the follower copied %d blocks, and has sealed up to %d with the floor at %d", peers.lent, sealed, m.floor)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
