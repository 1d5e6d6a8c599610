package store

import (
	"fmt"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
)

// The methods below make a machine a cold.Group and a sealed.Group.

func (m *machine) ID() (clusterID, folder string) {
	clusterID = m.store.agent.View().Cluster
	return clusterID, cold.Folder(clusterID, m.replica.Group)
}

func (m *machine) Bucket() cluster.BucketState { return m.store.agent.View().Bucket }

func (m *machine) group() *cluster.Group { return &m.store.agent.View().Groups[m.replica.Group] }

func (m *machine) RebuiltAt() int64 { return m.group().RebuiltAt }

func (m *machine) AwaitedFrom() int64 {
	from := int64(math.MaxInt64)
	for _, gap := range m.group().Gaps {
		from = min(from, gap.From)
	}
	return from
}

func (m *machine) Settings() *cluster.Settings { return &m.store.agent.View().Settings }

func (m *machine) Aged() int64 { return m.store.agent.View().Clock.Aged }

func (m *machine) Leading() bool { return !m.closed.Load() && m.replica.Leads() != 0 }

func (m *machine) Catalog() *catalog.Catalog { return m.engine.Catalog() }

func (m *machine) Snapshot() (cold.Snapshot, error) {
	snap, err := m.snapshot()
	if err != nil {
		return nil, err
	}
	return snap, nil
}

func (m *machine) Commit(edit []byte) (answer []byte, err error) {
	return m.replica.Commit(append([]byte{entryEdit}, edit...), commitTimeout)
}

func (m *machine) Obtain(name string) bool { return m.replica.Obtain(name) }

func (m *machine) HeldByMajority(names []string) bool { return m.replica.HeldByMajority(names) }

// coldHealth is empty unless the replica leads a group with a cold tier.
func (m *machine) coldHealth() cold.Health {
	if m.keeper == nil || !m.Leading() {
		return cold.Health{}
	}
	return m.keeper.Health()
}

// describeCold adds what a leader knows of the bucket to its node's report.
func (m *machine) describeCold(report *cluster.Report, replica *cluster.ReplicaReport) {
	health, usage := m.coldHealth(), m.Catalog().Usage()
	switch {
	case health.Marked:
		replica.Bucket = cluster.BucketMarked
	case usage.Segments == 0 && replica.CaughtUp:
		replica.Bucket = cluster.BucketUnused
	}
	problems := health.Problems()
	if usage.Damaged > 0 {
		problems = append(problems, cluster.Problem{Kind: "cold_damaged", Message: fmt.Sprintf(
			"The bucket lacks cold segments of group %d, or they are corrupt, so reads of their time fail. It may be an old copy. "+
				"What they were made from is not deleted. `wattshed check-cold --deep` names them.", m.replica.Group)})
	}
	for _, p := range problems {
		if !slices.Contains(report.Problems, p) {
			report.Problems = append(report.Problems, p)
		}
	}
}

// serveCatalog answers with the group's current catalog.
func (s *Store) serveCatalog(req *rpc.Request) {
	r, _, err := s.leaderFor(req)
	if err != nil {
		req.Reply(nil, err)
		return
	}
	s.rt.Go(func() {
		applied, err := r.Read(readTimeout)
		if err != nil {
			req.Reply(nil, err)
			return
		}
		req.Reply(applied.(*machine).Catalog().Encode(), nil)
	})
}

// ColdStats counts, among the groups that a node leads, those with each kind of trouble in the bucket.
type ColdStats struct{ Rivalled, WrongBucket, VersionsKept int64 }

func (c *ColdStats) add(h cold.Health) {
	if h.Rival != "" {
		c.Rivalled++
	}
	if h.WrongBucket() {
		c.WrongBucket++
	}
	if h.KeepsVersions() {
		c.VersionsKept++
	}
}
