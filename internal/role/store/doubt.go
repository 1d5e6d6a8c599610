package store

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/doubt"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// After all of a group's disks were put back, only the cold store shows what they have forgotten.

// comparePatience is how long a leader holds reads up for a cold store that is slow or failing. A router tries for over twice as long.
const comparePatience = 3 * time.Second

var (
	errUncompared = rpc.Errorf(rpc.Unavailable, "the group's leader has yet to compare its log with the cold store")
	errDoubt      = rpc.Errorf(rpc.Unavailable, "the cold store shows data that the group lacks, and it has yet to tell a rollback from a copy of the cluster")
)

// comparison bounds how long the reads of one term wait for the leader to compare its log with the cold store.
type comparison struct {
	term     uint64
	patience sched.Deadline
}

// doubt fails while the group may have forgotten points for which no known loss has been declared. It does not fail because the cold store is away.
func (m *machine) doubt() error {
	switch health := m.keeper.Health(); {
	case health.Doubts:
		return errDoubt
	case health.Searching() && m.Settings().ColdURL != "" && m.store.tier.Unreachable() == nil && !m.keeper.Vouched(m.Catalog()):
		return errUncompared
	}
	return nil
}

// mayLackImports reports whether the group may have forgotten an import that neither the cold store nor an absent member has been asked about.
func (m *machine) mayLackImports(record *doubt.Record) bool {
	return !m.unverified(record).Empty() && m.Settings().ColdURL != "" && m.keeper.Health().Searching() && !m.keeper.Vouched(m.Catalog())
}

// awaitsComparison reports whether a read should still wait for the leader to compare its log with the cold store. The first call in a
// term wakes the Keeper.
func (m *machine) awaitsComparison() bool {
	term := m.replica.Leads()
	if last := m.awaited.Load(); last != nil && last.term == term {
		return last.patience.Left() > 0
	}
	m.awaited.Store(&comparison{term, sched.After(m.store.rt, comparePatience)})
	m.prompt()
	return true
}
