package trial

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

func TestOnlyTheBucketsHomeReleasesALoan(t *testing.T) {
	inSaver(t, 12*time.Second, func(s *saver) {
		s.writeFor(10)
		s.Sleep(18 * time.Second)
		target, own, _ := s.restoredSlowly()
		s.Sleep(10 * time.Second)
		loans, id := named(s.cold.Objects, objstore.LoanPrefix), target.hosts[0].node.Agent.View().Cluster
		own.refuses = func(string) bool { return false }
		s.must(objstore.MoveHome(own, id, 5))
		s.Sleep(time.Minute)
		s.require(len(loans) == 2 && len(named(own, ".sum.")) > 0, "the source had %v, or nothing was copied", loans)
		s.require(slices.Equal(named(s.cold.Objects, objstore.LoanPrefix), loans), "a copy of the cluster has ended a loan")
		s.must(objstore.MoveHome(own, id, 0))
		target.await("releasing the loans", time.Minute, func() error { return noLoansIn(s.cold) })
	})
}
