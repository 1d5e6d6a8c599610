package recovery

import (
	"slices"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/doubt"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
)

// A group that was rebuilt takes back what its lost history left in the bucket. Until it has, no read of that time may
// claim to be complete.

var errReclaiming = rpc.Errorf(rpc.Unavailable, "the group was rebuilt or restored, and is taking the points of that time back from a bucket")

// Replica is the part of recovery that belongs to one open state machine.
type Replica struct {
	*Service
	replica   *consensus.Replica
	engine    *hot.Engine
	storeLate func(_ *batch.Points, _ point.Version, resumed bool) ([]point.Outcome, error)

	doubts func() *doubt.Record

	expected   expected
	undeclared atomic.Pointer[cluster.KnownLoss] // what a stranded copy has left
}

// NewReplica returns the Replica for a state machine that has opened an engine. storeLate has the group store points below its floor,
// whatever their age, and returns their outcomes.
func (s *Service) NewReplica(
	r *consensus.Replica, engine *hot.Engine, storeLate func(_ *batch.Points, _ point.Version, resumed bool) ([]point.Outcome, error), doubts func() *doubt.Record,
) *Replica {
	return &Replica{Service: s, replica: r, engine: engine, storeLate: storeLate, doubts: doubts}
}

func (m *Replica) group() *cluster.Group { return &m.agent.View().Groups[m.replica.Group] }

// Searching reports whether the group has yet to look for its lost history.
func (m *Replica) Searching(c *catalog.Catalog) bool {
	return m.agent.View().Settings.ColdURL != "" && c.SurvivedAt(m.group().RebuiltAt) != nil
}

// HoldsLate reports whether ordinary late points must wait, since the snapshot may lack what they should be compared with.
func (m *Replica) HoldsLate(snap *hot.Snapshot) bool {
	return m.Searching(snap.Catalog()) || len(snap.Catalog().Stranded) > 0
}

// Whole fails if the snapshot may lack selected points that are on their way back, unless the answer will say so.
func (m *Replica) Whole(snap *hot.Snapshot, sel point.Selector) error {
	g, c := m.group(), snap.Catalog()
	awaited := m.Searching(c) && sel.From < g.RebuiltAt || c.StrandedIn(sel.From, sel.To) || snap.Lacks(sel.From, sel.To)
	// A known loss in the log has the time of all that the lost history stored. One that a single copy left does not.
	declared := g.LossChangedAt >= g.RebuiltAt && slices.ContainsFunc(g.Losses, func(loss cluster.KnownLoss) bool { return loss.Shown.Index != 0 || len(loss.GivenUp) > 0 })
	// Imports change cold time too, where no known loss of entries reaches.
	if m.Searching(c) && !slices.ContainsFunc(g.Losses, func(loss cluster.KnownLoss) bool { return loss.From <= max(0, sel.From) }) {
		declared = false
	}
	// The owner of a stray may have stored its points again.
	doubled := slices.ContainsFunc(c.Strays, func(s catalog.Stray) bool {
		rows, due := givenUp(m.agent.View(), s)
		return due && sel.From < rows.To && rows.From < sel.To && sel.Touches(rows.Keys)
	})
	if awaited && !declared || doubled {
		return errReclaiming
	}
	return nil
}

// Accounts implements cold.Group.
func (m *Replica) Accounts(lastAck cluster.LastAck) bool { return m.replica.Accounts(lastAck) }

// Heed implements cold.Group.
func (m *Replica) Heed(lastAck cluster.LastAck) { m.replica.Heed(lastAck) }

// SeamSince implements cold.Group.
func (m *Replica) SeamSince(earlier *cluster.Ancestry) uint64 {
	for _, l := range slices.Backward(m.replica.Lineage()) {
		if earlier != nil && slices.ContainsFunc(earlier.Leaderships, func(a cluster.Ancestor) bool { return a.ID == l.ID }) {
			break
		} else if !l.Seamless() {
			return l.ID
		}
	}
	return 0
}

// Declare implements cold.Group. The node's reports take the known loss to control.
func (m *Replica) Declare(loss cluster.KnownLoss) bool {
	m.undeclared.Store(&loss)
	return m.group().Knows(loss.ID)
}

// Describe adds to a leader's report the known loss that waits to be declared, if the log has none of its own to show.
func (m *Replica) Describe(replica *cluster.ReplicaReport) {
	switch loss := m.undeclared.Load(); {
	case loss == nil:
	case m.group().Knows(loss.ID):
		m.undeclared.CompareAndSwap(loss, nil)
	case replica.Lacks.ID == 0:
		replica.Lacks = *loss
	}
	replica.Reclaimed = reclaimed(m.group().Losses, m.engine.Catalog())
}

// reclaimed returns the known losses that can begin later. Nothing goes cold past the start of a rebuilding's loss, so a cold tier
// that reaches further is the lost history's, which had it whole. That history may itself have lost the entry that another loss stands for,
// which its ancestry shows. With an earlier loss beside the rebuilding's, nothing is proved.
func reclaimed(losses []cluster.KnownLoss, c *catalog.Catalog) (notices []cluster.Reclaimed) {
	if len(losses) == 0 || len(losses[0].GivenUp) == 0 {
		return nil
	}
	for i, loss := range losses {
		below := c.Below
		if i > 0 {
			below = min(below, c.LostAncestry.WholeBelow(loss.Shown))
		}
		if (i == 0 || loss.Shown.Index != 0) && loss.From < min(below, loss.Until-1) {
			notices = append(notices, cluster.Reclaimed{Loss: loss.ID, Below: below})
		}
	}
	return notices
}
