package member

import (
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A router's view can show control that its disks are not old, but only if the router did not get all of it from those
// very disks. So a router notes in its folder that a control which was sure of its state has confirmed its view.

const witnessFile = "witness"

// becomeWitness ends once the node is one. stored is the view that it started with.
func (a *Agent) becomeWitness(stored *cluster.View) {
	if file, err := a.FS.Open(witnessFile); err == nil {
		_ = file.Close()
		if stored.Formed() {
			a.witness.Store(true)
			return
		}
	}
	a.Await(sched.Forever, (*cluster.View).Formed)
	for _, err := a.Fresh(freshTimeout); err != nil; _, err = a.Fresh(freshTimeout) {
		sched.Sleep(a.Runtime, reportPause)
	}
	a.witness.Store(true)
	if err := disk.WriteFile(a.FS, witnessFile, nil); err != nil {
		a.Log.Warn("cannot note that control has confirmed the view", "error", err)
	}
}
