package member

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// BeginEdit has control record an edit, and returns its number.
func (a Admin) BeginEdit(req cluster.EditRequest) (uint64, error) {
	if req.RequestID == "" {
		req.RequestID = a.newRequestID()
	}
	return decide[uint64](a, rpc.KindBeginEdit, req)
}

// ContinueEdit tells control that an import or a replace is still getting calls.
func (a Admin) ContinueEdit(number uint64) error { return order(a, rpc.KindContinueEdit, number) }

// FinishEdit has control record that an import or a replace is done.
func (a Admin) FinishEdit(number uint64) error { return order(a, rpc.KindFinishEdit, number) }

// WithEdit returns a view that is new enough to know of an edit, if that has begun. After an error it returns the node's own.
func (a *Agent) WithEdit(number uint64, timeout time.Duration) (*cluster.View, error) {
	if view := a.View(); view.Edits.Last >= number {
		return view, nil
	}
	return a.Fresh(timeout)
}

// Purging returns why control has last found deletes to be still purging.
func (a *Agent) Purging() (cluster.PurgeReport, error) {
	return callControl[cluster.PurgeReport](a, rpc.KindPurging, statusTimeout, struct{}{})
}

// RecordTables tells control of the versions of the labels and the exchanges.
func (a *Agent) RecordTables(tables cluster.Tables) error {
	_, err := callControl[struct{}](a, rpc.KindTables, statusTimeout, tables)
	return err
}

// SuspectTables tells control of versions that only a manifest shows, so that it asks an operator.
func (a *Agent) SuspectTables(tables cluster.Tables, manifest *cluster.Portrait) (err error) {
	if a.View().Format >= cluster.FormatSuspectedTables {
		news := cluster.TablesNews{Tables: tables, Manifest: &cluster.Portrait{Slot: manifest.Slot, Revision: manifest.Revision}}
		_, err = callControl[struct{}](a, rpc.KindTables, statusTimeout, news)
	}
	return err
}

// RecordLull has control publish a group's lull.
func (a *Agent) RecordLull(lull cluster.Lull) error {
	_, err := callControl[struct{}](a, rpc.KindLull, statusTimeout, lull)
	return err
}
