package control

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/control/editlog"
	"github.com/veltra-grid/wattshed/internal/role/shelving"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/shelf"
)

const shelveTimeout = 10 * time.Second

// shelve takes the meters of cold deletes out of the view, a volume at a time. The next call repeats whatever fails.
func (e editor) shelve() {
	for e.leads() {
		volume := editlog.NextVolume(e.view(), e.coldBelow())
		if volume == nil || !e.storeVolume(volume) {
			return
		}
		if err := e.amend(func(d *draft) error { d.changeEdits(editlog.Shelve(d.view, volume)); return nil }); err != nil {
			return
		}
	}
}

// storeVolume reports whether the bucket has a volume, and as many disks as make a majority of a group. The other stores fetch it once they see its name.
func (e editor) storeVolume(volume shelf.Volume) bool {
	name, wanted := volume.Name(), e.view().Settings.Replicas/2+1
	stores := shelving.Stores(e.agent)
	for _, store := range stores[:min(len(stores), mostStoresAsked)] {
		stored, err := rpc.AskJSON[cluster.VolumeName](e.agent.Endpoint, e.view().Callee(&store), rpc.KindShelve, shelveTimeout, volume)
		if err == nil && stored == name {
			wanted--
		}
		if wanted == 0 {
			return true
		}
	}
	return false
}
