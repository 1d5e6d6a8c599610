package store

import (
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const claimNote = "claim"

// serveClaim keeps the first name that it is offered for the cluster's first measurement, and answers with that.
func (w *witness) serveClaim(_ string, req cluster.ClaimRequest) (kept string, err error) {
	if req.Disk == 0 || req.Disk != w.host.Disk() || !w.turn.Acquire(1, witnessWait) {
		return "", errDiskNotReady
	}
	defer w.turn.Release(1)
	if !w.agent.View().Settings.Unclaimed() || req.Name != "" && !cluster.Listable(req.Name) {
		return "", rpc.Errorf(rpc.Conflict, "the cluster has its first measurement, or that name cannot be it")
	}
	if err := w.host.LoadNote(claimNote, &kept); err != nil || kept != "" || req.Name == "" {
		return kept, err
	}
	w.host.SaveNote(claimNote, req.Name)
	return req.Name, nil
}

// forgetClaims drops the name whenever the settings have one, since an operator may empty their list again.
func (w *witness) forgetClaims() {
	for {
		w.agent.Await(sched.Forever, func(view *cluster.View) bool { return !view.Settings.Unclaimed() })
		w.turn.Acquire(1, sched.Forever)
		var kept string
		if _ = w.host.LoadNote(claimNote, &kept); kept != "" {
			w.host.SaveNote(claimNote, "")
		}
		w.turn.Release(1)
		w.agent.Await(sched.Forever, func(view *cluster.View) bool { return view.Settings.Unclaimed() })
	}
}
