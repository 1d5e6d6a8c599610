package trial

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// requireDeclared requires that a read of each meter's point of a time lacks it, and says so.
func (s *saver) requireDeclared(at int64) {
	for _, meter := range []string{"a", "z"} {
		stamps, lost := s.readUntil(meter, at, at+1)
		s.require(len(stamps) == 0 && len(lost) > 0, "a read of %s has %d points, and calls %v lost", meter, len(stamps), lost)
	}
}

// restoredWithout restores the cluster from a cold store that took only the record of orders while unseen ran. The loss that this declares stands.
func (s *saver) restoredWithout(unseen func()) *saver {
	own := guard(s.cold)
	own.refuses = func(name string) bool { return !strings.HasPrefix(name, "wattshed-orders-") }
	unseen()
	target, _ := s.restored(s.cold, func(target *saver) { target.keepsCutOffs, own.refuses = true, func(string) bool { return false } })
	return target
}

func TestARestoreDeclaresAnEditOfAClusterThatTookNoLatePoints(t *testing.T) {
	inSaver(t, time.Hour, func(s *saver) {
		s.writeFor(30)
		s.restoredWithout(func() { s.replaceAt(s.acked[0] + 1) }).requireDeclared(s.acked[0] + 1)
	}, func(s *cluster.Settings) { s.MaxAge = s.LateWindow })
}

func TestARestoreDeclaresPointsThatWrongClocksLetInWhereverTheirMetersMove(t *testing.T) {
	inSaver(t, time.Hour, func(s *saver) {
		const ahead = time.Minute
		s.writeFor(15)
		var at int64
		target := s.restoredWithout(func() {
			for _, h := range s.hosts {
				h.machine.ClockError = ahead
			}
			s.Sleep(10 * time.Second)
			at = s.Now() + int64(ahead)
			s.writeAt(at, "")
		})
		added := target.addHost("", cluster.Store)
		s.Sleep(10 * time.Second)
		target.run("moving", func(h *host) error {
			_, err := h.node.Agent.Change(cluster.ChangeRequest{Changes: []cluster.Change{{Move: 1, To: added.Name}}})
			return err
		})
		s.Sleep(ahead)
		target.requireDeclared(at)
	})
}

func TestARestoreStatesNoTimeAfterSalvagedPointsThatItLacks(t *testing.T) {
	inPoster(t, time.Hour, posterURL, func(p *poster) {
		p.live(15)
		own := guard(p.cold)
		var salvaged []int64
		p.salvage(func() { salvaged = p.live(1) }, func() {
			p.live(20)
			p.Sleep(3 * posterWindow)
			own.refuses = func(name string) bool { return strings.Contains(name, ".block") }
		})
		p.Sleep(posterWindow)
		target, plan := p.restored(p.cold)
		stamps, _ := target.read("a", 0)
		p.require(!slices.Contains(stamps, salvaged[0]) && len(plan.Portrait.Losses) == 0, "the cold store has the point, or its loss")
		p.require(plan.Until <= salvaged[0], "the restore lacks the point of %s, and claims all before %s", clock(salvaged[0]), clock(plan.Until))
	})
}
