package store

import (
	"errors"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// A group that was rebuilt takes back what its lost history left in the bucket. Until it has, no read of that time may
// pass for whole.

var errReclaiming = rpc.Errorf(rpc.Unavailable, "the group was rebuilt, and is taking the points of that time back from the cold store")

// searching reports whether the group has yet to look for its lost history.
func (m *machine) searching(c *catalog.Catalog) bool {
	return m.Settings().ColdURL != "" && c.SurvivedAt(m.RebuiltAt()) != nil
}

// whole fails if the snapshot may lack selected points that are on their way back, unless the answer will say so.
func (m *machine) whole(snap *snapshot, sel point.Selector) error {
	g, c := m.group(), snap.catalog
	awaited := m.searching(c) && sel.From < g.RebuiltAt || c.StrandedIn(sel.From, sel.To) || snap.Lacks(sel.From, sel.To)
	// A gap in the log has the time of all that the lost history stored. One that a single copy left does not.
	declared := g.ReckonedAt >= g.RebuiltAt && slices.ContainsFunc(g.Gaps, func(gap cluster.Gap) bool { return gap.Shown.Index != 0 || len(gap.GivenUp) > 0 })
	if awaited && !declared {
		return errReclaiming
	}
	if err := m.doubt(); err != nil && (!errors.Is(err, errUncompared) || m.awaitsComparison()) {
		return err
	}
	return nil
}

// Obtain turns to the bucket for a block that no peer gives, if it is or was stranded.
func (m *machine) Obtain(name string) bool {
	if m.replica.Obtain(name) {
		return true
	}
	c := m.Catalog()
	copies := slices.Concat(c.Stranded, slices.DeleteFunc(slices.Clone(c.Copies), func(c catalog.Copy) bool { return !c.Reclaimed }))
	i := slices.IndexFunc(copies, func(c catalog.Copy) bool { return c.Name == name })
	return i >= 0 && m.store.tier.Source("").Download(copies[i], m.store.host.FS, m.dir, m.store.host.Scheduler, m.stopped) == nil
}

// AddClosed implements cold.Group.
func (m *machine) AddClosed(points *batch.Points) ([]point.Outcome, error) {
	snap, err := m.snapshot()
	if err != nil {
		return nil, err
	}
	defer snap.Release()
	outcomes := slices.Repeat([]point.Outcome{point.TooOld}, points.Len())
	job := m.store.host.Scheduler.Begin(sched.CatchUp, salvageTimeout/4)
	closed, err := snap.Compare(points, outcomes, job)
	job.End()
	if err != nil {
		return nil, err
	}
	return outcomes, closed.Add(!m.store.agent.View().HasRoom(m.group()))
}

// Receipt implements cold.Group.
func (m *machine) Receipt() catalog.Receipt {
	return catalog.Receipt{Site: m.store.agent.Site(), Clock: m.store.rt.Now(), Echo: cluster.Echo{Stamp: m.replica.Stamp(), ReckonedAt: m.group().ReckonedAt}}
}

// Accounts implements cold.Group.
func (m *machine) Accounts(echo cluster.Echo) bool { return m.replica.Accounts(echo) }

// Heed implements cold.Group. The replica's refusal has the loss declared.
func (m *machine) Heed(echo cluster.Echo) { _ = m.replica.Admit(echo, false) }

// Declare implements cold.Group. The node's reports take the gap to control.
func (m *machine) Declare(gap cluster.Gap) bool {
	m.undeclared.Store(&gap)
	return m.group().Knows(gap.ID)
}

// describeGap adds to a leader's report the gap that waits to be declared, if the log has none of its own to show.
func (m *machine) describeGap(replica *cluster.ReplicaReport) {
	switch gap := m.undeclared.Load(); {
	case gap == nil:
	case m.group().Knows(gap.ID):
		m.undeclared.CompareAndSwap(gap, nil)
	case replica.Lacks.ID == 0:
		replica.Lacks = *gap
	}
	// Nothing goes cold past the start of a gap. So a cold tier that reaches further is the lost history's, which had it whole.
	if gaps, below := m.group().Gaps, m.Catalog().Below; replica.Lacks.ID == 0 && m.Format() >= cluster.Format2 &&
		len(gaps) > 0 && len(gaps[0].GivenUp) > 0 && gaps[0].From < min(below, gaps[0].Until-1) {
		replica.Reclaimed = cluster.Reclaimed{Loss: gaps[0].ID, Below: below}
	}
	replica.Mending = m.mending.Load()
}
