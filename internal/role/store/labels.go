package store

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/role/labelling"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// startLabels makes the store read labels for its pages, and serve the calls for the group that keeps them.
func (s *Store) startLabels() {
	service := labelling.NewService(s.rt, s.host.FS, s.tier.Labels)
	s.pages.OpenLabels = s.openLabels
	handle := func(kind rpc.Kind, serve func(labelling.Leader, []byte) ([]byte, error)) {
		s.agent.Endpoint.HandleBlocking(kind, func(req *rpc.Request) ([]byte, error) {
			r, body, err := s.leaderFor(req)
			if err != nil {
				return nil, err
			}
			if r.Group != labels.Group {
				return nil, rpc.Errorf(rpc.Invalid, "only group %d keeps labels", labels.Group)
			}
			answer, err := serve(labelLeader{s, r}, body)
			s.suspectLabels(err)
			return answer, err
		})
	}
	handle(rpc.KindLabels, service.List)
	handle(rpc.KindRelabel, service.Relabel)
}

// suspectLabels has the files of labels checked if a read has met damage there, and this store has their group.
func (s *Store) suspectLabels(outcome error) {
	if outcome == nil {
		return
	}
	if m := s.machine(labels.Group); m != nil {
		m.keeper.Suspect(outcome)
	}
}

// openLabels opens the version that a router names. A router may not send the store to a bucket that the cluster does not read from.
func (s *Store) openLabels(v labels.Version) (*labels.File, error) {
	g := &s.agent.View().Groups[labels.Group]
	lenders := g.Lenders
	if g.Origin != nil {
		lenders = g.Origin.Lenders
	}
	if v.Source != "" && !slices.ContainsFunc(lenders, func(l cluster.Lender) bool { return l.URL == v.Source }) {
		return nil, errors.New("the cluster was not restored from the bucket that is said to have them")
	}
	return s.tier.Labels(v)
}

// FirstLabels implements cold.Group. A group that has given up its loans had copied the files, and may have replaced them since. So they then
// count as missing from the cluster's own bucket.
func (m *machine) FirstLabels() (files catalog.FirstTables, err error) {
	g := m.group()
	if g.FirstLabels == nil {
		return files, nil
	}
	if err = json.Unmarshal(g.FirstLabels, &files); err == nil && g.Loans != cluster.LoansNeeded {
		files.Source, files.Damaged = "", true
		files.OfExchanges.Source, files.OfExchanges.Damaged = "", true
	}
	return files, err
}

// damagedTables returns a problem for each of the files of labels and of exchanges that is damaged.
func damagedTables(c *catalog.Catalog) (problems []cluster.Problem) {
	for _, file := range c.Labels {
		table, reads := "labels", "by label"
		switch {
		case !file.Damaged:
			continue
		case file.Exchanges:
			table, reads = "exchanges", "of a total's energy"
		case file.Facts:
			reads = "by label, and of energy,"
		}
		problems = append(problems, cluster.Problemf("cold_damaged", "The bucket lacks the file of %[1]s, or it is corrupt, so reads %[2]s fail. "+
			"Put it back, or run `wattshed %[1]s import --replace`.", table, reads))
	}
	return problems
}

// labelLeader implements labelling.Leader.
type labelLeader struct {
	store   *Store
	replica *consensus.Replica
}

// machine returns the replica's machine once it has applied all that is committed. It fails while the group may have forgotten an import
// of labels.
func (l labelLeader) machine() (*machine, error) {
	applied, err := l.replica.Read(readTimeout)
	if err != nil {
		return nil, err
	}
	m := applied.(*machine)
	if m.recovery.Searching(m.Catalog()) {
		return nil, rpc.Errorf(rpc.Unavailable, "group %d is still searching the cold store", l.replica.Group)
	}
	if err := doubtOfReads(m); err != nil {
		return nil, err
	}
	if len(m.Catalog().Labels) > 0 && m.mayLackImports(m.doubts.Load()) {
		if away := m.store.tier.Unreachable(); away != nil { // A router would retry until its patience is over.
			return nil, rpc.Errorf(rpc.Failed, "group %d has restarted without a member, and cannot check its labels with the cold store: %.300v", l.replica.Group, away)
		}
		return nil, errUncompared
	}
	return m, m.markLostTables()
}

func (l labelLeader) Catalog() (*catalog.Catalog, error) {
	m, err := l.machine()
	if err != nil {
		return nil, err
	}
	return m.Catalog(), nil
}

func (l labelLeader) Relabel(work labels.Import, replace bool) (version uint64, tally labels.Tally, _ error) {
	m, err := l.machine()
	if err == nil {
		err = l.store.announceFacts(work)
	}
	if err != nil {
		return 0, tally, err
	}
	version, tally, err = l.store.tier.Relabel(coldGroup{m, m.recovery}, m.engine.Editor(), l.store.host.Scheduler, work, replace)
	_, _ = m.keepTables() // This step does not need control, since a chore repeats this.
	return version, tally, err
}
