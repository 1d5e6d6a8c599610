package store

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/doubt"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Doubts implements query.Source. Each cause of doubt that a store can see adds its own here.
func (p *pageSource) Doubts(sel point.Selector) []cluster.Doubt {
	doubts := slices.Concat(p.doubts.Doubts(sel), p.machine.store.rollCalls.Doubts())
	unverified := p.machine.unverified(p.doubts)
	if p.machine.mayLackImports(p.doubts) {
		unverified.From = 0
	}
	for _, span := range []point.Span{unverified, p.imported} {
		if !span.Empty() {
			doubts = append(doubts, cluster.Doubt{Kind: cluster.Unverified, From: span.From, To: span.To})
		}
	}
	return doubts
}

// Doubts leaves a result only if the change does not fit.
func (a *applier) Doubts(e entry.Doubts) error {
	next, fits := a.m.doubts.Load().With(e.Change)
	if a.m.keepDoubts(next); !fits {
		a.result = []byte("it has too many")
	}
	a.m.changed.Changed()
	return nil
}

// keepDoubts makes a record the machine's, less what has been erased or has expired. Only Apply may call it.
func (m *machine) keepDoubts(record *doubt.Record) {
	c := m.engine.Catalog()
	m.doubts.Store(record.Without(func(d doubt.Dispute) bool {
		return d.Time < c.RetainedFrom || c.Erasures.Of([]byte(d.Meter)).Hide(d.Time, d.OtherVersion().Rank())
	}))
}

func (m *machine) changeDoubts(change doubt.Change) error {
	_, err := m.replica.Commit(entry.Doubts{Change: change}.Encode(), commitTimeout)
	return err
}

// doubtProblems returns a leader's problems for the cluster's status.
func (m *machine) doubtProblems() (problems []cluster.Problem) {
	record := m.doubts.Load()
	if awaited := m.checker.lastAwaited(); !record.Unverified.Empty() && len(awaited) > 0 {
		problems = append(problems, cluster.Problemf("unverified", "Some groups have restarted without %s, and cannot check that their disks are not old copies. "+
			"Reads of earlier hot time say so. Start what is missing, or add a store to take its place.", cluster.Named("store", awaited)))
	}
	if n := len(record.Disputes); n > 0 {
		problems = append(problems, cluster.Problemf("disputed", "Group %d has %d points with a value that it could not store, and that may have been acknowledged. "+
			"Reads of them say so until you choose. `wattshed disputes` lists them.", m.replica.Group, n))
	}
	return problems
}
