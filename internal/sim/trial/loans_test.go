package trial

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// borrow takes the loans of a restore, unless an earlier attempt has made the groups.
func (s *site) borrow(plan *backup.Plan, source *sim.Bucket) {
	h, settings := s.hosts[0], cluster.DefaultSettings()
	var view *cluster.View
	s.await("beginning", recoveryLimit, func() error {
		return s.ask(h, func() (err error) {
			if err = h.node.Agent.As("").Begin(cluster.InitRequest{Settings: settings, Stores: settings.Replicas}); err == nil {
				view, err = h.node.Agent.Fresh(time.Second)
			}
			return err
		})
	})
	if len(view.Groups) > 1 {
		return
	}
	archive := backup.NewArchive(s, source.Objects)
	archive.Open = func(url string) (bucket.Bucket, error) { return s.buckets[url].Objects, nil }
	if err := archive.Borrow(plan, view.Cluster, catalog.Loan{}); err != nil {
		s.Fail(err)
	}
}

func noLoansIn(source *sim.Bucket) error {
	if loans := named(source.Objects, objstore.LoanPrefix); len(loans) > 0 {
		return fmt.Errorf("the source has %v", loans)
	}
	return nil
}

func (s *site) acceptLoss() {
	s.await("accepting the loss", recoveryLimit, func() error {
		return s.ask(s.hosts[0], func() error {
			_, err := s.hosts[0].node.Agent.Recover(cluster.RecoverRequest{AcceptLoss: true})
			return err
		})
	})
}

// acceptCutOffs requires a cluster that was restored from the cold store to call lost each acknowledged point that the restore
// does not claim, and nothing before those. Its operator then accepts that.
func (t *trial) acceptCutOffs(target *site) {
	view := target.hosts[0].node.Agent.View()
	retained := t.ago(t.settings.ColdRetention)
	for _, e := range t.ledger.all {
		owed := e.stored != never && e.time > retained && !t.disaster.claimed(e)
		if owed && len(view.Lost(point.Selector{Meters: []string{e.meter}, From: e.time, To: e.time + 1})) == 0 {
			t.Fail(fmt.Errorf("lost: the restore does not claim %v, and reads call its time complete", e.identity))
		}
	}
	t.check("the restored cluster", target.noLossDeclared())
	target.acceptLoss()
}

// requireCutOff requires that a read of a meter calls lost just the time that is not cold by any manifest in the source.
func (s *saver) requireCutOff(source *sim.Bucket, meter string) {
	begin, to := s.Now()-int64(time.Hour), s.Now()+int64(time.Hour)
	from := begin
	for name, m := range contentsOf(source.Objects).manifests() {
		if strings.Contains(name, map[string]string{"a": "/1/", "z": "/2/"}[meter]) {
			from = max(from, m.Below)
		}
	}
	_, lost := s.readUntil(meter, begin, to)
	s.require(len(lost) == 1 && lost[0].From == from && lost[0].Until == to, "%s is cold below %d, and a read calls %v lost", meter, from, lost)
}

func TestARestoreFromTheColdStoreCallsItsShortEndLostAndStillGoesCold(t *testing.T) {
	inSaver(t, 12*time.Second, func(s *saver) {
		s.writeFor(30)
		target, plan := s.restored(s.cold, func(target *saver) { target.keepsCutOffs = true })
		for _, meter := range []string{"a", "z"} {
			stamps, lost := target.read(meter, 0)
			s.require(len(stamps) < len(s.acked) && len(lost) == 1, "meter %s has %d of %d points, and %v are lost", meter, len(stamps), len(s.acked), lost)
			for _, at := range s.acked {
				s.require(slices.Contains(stamps, at) || lost[0].From <= at && at < lost[0].Until, "a missing point is outside %v", lost)
			}
			s.require(lost[0].From > s.acked[0] && s.acked[len(stamps)] >= plan.Until, "%v is lost, and all before %d is claimed", lost, plan.Until)
			s.require(slices.Equal(stamps, s.acked[:len(stamps)]), "meter %s lacks more than its last points", meter)
			target.requireCutOff(s.cold, meter)
		}
		s.Sleep(10 * time.Second)
		target.acked = nil
		target.writeFor(3)
		s.Sleep(40 * time.Second)
		for _, meter := range []string{"a", "z"} {
			stamps, _ := target.read(meter, target.acked[0])
			s.require(slices.Equal(stamps, target.acked), "while the loss stands, meter %s has %d of %d new points", meter, len(stamps), len(target.acked))
		}
		cold := 0
		for _, m := range contentsOf(target.cold.Objects).manifests() {
			if m.Below > target.acked[0] {
				cold++
			}
		}
		s.require(cold > 0 && target.hasProblem("points_lost"), "nothing new has gone cold, or the loss has ended by itself")
		target.acceptLoss()
		target.holdsAll(target.acked[0])
		_, lost := target.read("a", 0)
		s.require(len(lost) == 0, "%v are still lost", lost)
	})
}

func TestALoanStandsUntilEveryReplicaCanDoWithoutIt(t *testing.T) {
	inSaver(t, 12*time.Second, func(s *saver) {
		s.writeFor(10)
		s.Sleep(18 * time.Second)
		target, own, _ := s.restoredSlowly()
		s.Sleep(10 * time.Second)
		loans := named(s.cold.Objects, objstore.LoanPrefix)
		target.hosts[2].process.Pause()
		own.refuses = func(string) bool { return false }
		s.Sleep(30 * time.Second)
		s.require(len(loans) == 2 && len(named(own, ".sum.")) > 0, "the source has %v, or nothing was copied", loans)
		s.require(slices.Equal(named(s.cold.Objects, objstore.LoanPrefix), loans), "a loan has ended while a store still reads from the source")
		target.hosts[2].process.Resume()
		target.await("releasing the loans", time.Minute, func() error { return noLoansIn(s.cold) })
		s.cold.Failure = 1
		target.holdsAll(0)
	})
}

func (t *trial) hadWrongClocks() bool {
	return t.counts["fault: clock jump"]+t.counts["fault: clock jump on all of control"]+t.counts["fault: long jump of many clocks"] > 0
}
