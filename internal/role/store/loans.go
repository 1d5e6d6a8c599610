package store

import (
	"errors"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

const (
	// loanPause is how often the leader of a restored group looks whether it may release its loans.
	loanPause = time.Second
	// loanRetry is the pause after a failure, which lasts if the stores' key may only read the source.
	loanRetry = 30 * time.Second
)

// loanStage returns what the replica can tell of its group's loans. A damaged segment still needs its loan, since an operator
// may put it back in the source. So may one that a rebuilt group has yet to find in its own bucket.
func (m *machine) loanStage() cluster.Loans {
	switch c := m.Catalog(); {
	case len(m.group().Lenders) == 0:
		return cluster.NoLoans
	case m.loansReleased.Load():
		return cluster.LoansReleased
	case m.borrower.owes() || m.recovery.Searching(c) || c.BorrowsStranded() || slices.ContainsFunc(catalog.FilesOf(c), func(s catalog.Segment) bool { return s.Source != "" }):
		return cluster.LoansNeeded
	}
	return cluster.LoansUnneeded
}

// startLoans has the leader of a restored group release its loans, once control has seen that no replica needs them.
func (m *machine) startLoans() {
	if len(m.group().Lenders) == 0 {
		return
	}
	pause := loanPause
	step := func() (more bool, err error) {
		if g := m.group(); m.Leading() && g.Loans == cluster.LoansUnneeded && !m.loansReleased.Load() {
			err, pause = m.releaseLoans(g.Lenders), loanRetry
			m.loansReleased.Store(err == nil)
		}
		return false, err
	}
	m.store.rt.Go(func() {
		m.repeat("release the loans in the source of the restore", step, func() time.Duration { return pause })
	})
}

var errMayBeACopy = errors.New("this site may be a copy of the cluster, whose original still needs them; if it is not, run `wattshed loans --release`")

// checkHome fails unless this is the restored cluster itself. Its copies share its id, and so its loans. Any of them can be at home in
// a bucket to which it has moved.
func (s *Store) checkHome() (err error) {
	view, site, home := s.agent.View(), s.agent.Site(), uint64(0)
	if view.Settings.ColdURL != "" {
		home, err = objstore.Home(s.tier.Bucket, view.Cluster)
	}
	if err == nil && (site != home || site != 0 && view.FormerColdURL != "") {
		return errMayBeACopy
	}
	return err
}

func (m *machine) releaseLoans(lenders []cluster.Lender) error {
	if err := m.store.checkHome(); err != nil {
		return err
	}
	borrower, _ := m.ID()
	for _, from := range lenders {
		source, err := m.store.tier.OpenOther(from.URL)
		if err == nil {
			err = backup.Release(source, objstore.LoanName(from.Folder, borrower))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
