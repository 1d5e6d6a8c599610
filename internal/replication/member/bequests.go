package member

import (
	"encoding/json"
	"io"
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// bequestsFile has the bequests of a node that has stopped as forked, since the operator then removes its view file.
const bequestsFile = "bequests"

// forkTimeout bounds how long a forked node runs on to tell control.
const forkTimeout = 2 * time.Second

// leaveBequests writes that file, and gives control the same.
func (a *Agent) leaveBequests() {
	view := a.View()
	a.bequestTurn.Acquire(1, sched.Forever)
	defer a.bequestTurn.Release(1)
	left := view.Bequeath()
	left[len(left)-1].Fork = view.Fork(a.Identity.Name)
	text, err := json.Marshal(left)
	if err == nil {
		err = disk.WriteFile(a.FS, bequestsFile, text)
	}
	if err != nil {
		a.Log.Warn("cannot store the orders that only this node may know", "error", err)
	}
	if _, err := callControl[struct{}](a, rpc.KindFork, forkTimeout, left); err != nil && rpc.CodeOf(err) != rpc.Denied {
		a.Log.Warn("cannot tell control what only this node may know; start the node again to repeat that", "error", err)
	}
}

// readBequests returns what the file holds. If it cannot be read, the node is like any that has lost its view.
func readBequests(fsys disk.FS) (left []cluster.Bequest) {
	file, err := fsys.Open(bequestsFile)
	if err != nil {
		return nil
	}
	defer file.Close()
	if json.NewDecoder(io.NewSectionReader(file, 0, math.MaxInt64)).Decode(&left) != nil {
		return nil
	}
	return left
}

// ServeBequests lets a recovered control ask what this node knew before it joined, and any control what a recovery would find here.
func (a *Agent) ServeBequests() {
	rpc.HandleJSON(a.Endpoint, rpc.KindSavedView, func(string, struct{}) (uint64, error) { return a.saved.Load(), nil })
	rpc.HandleJSON(a.Endpoint, rpc.KindBequests, func(_ string, asker cluster.Incarnation) ([]cluster.Bequest, error) {
		view := a.View()
		if view.Incarnation != asker {
			return nil, rpc.Errorf(rpc.Unavailable, "%s follows another incarnation of control", a.Identity.Name)
		}
		return view.Bequests, nil
	})
}

// DeclareLosses gives control the losses that follow from the manifest of a lost history.
func (a *Agent) DeclareLosses(losses map[timeline.GroupID][]cluster.KnownLoss) error {
	_, err := callControl[struct{}](a, rpc.KindPortrait, pullTimeout, cluster.Bequest{Losses: losses})
	return err
}
