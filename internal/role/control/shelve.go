package control

import (
	"slices"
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
	return e.putVolume(volume, shelving.Stores(e.agent), e.view().Settings.Replicas/2+1)
}

// putVolume reports whether the bucket has a volume, and the wanted number of some stores.
func (s *Service) putVolume(volume shelf.Volume, stores []cluster.Node, wanted int) bool {
	name := volume.Name()
	for _, store := range stores[:min(len(stores), mostStoresAsked)] {
		stored, err := rpc.AskJSON[cluster.VolumeName](s.agent.Endpoint, s.agent.View().Callee(&store), rpc.KindShelve, shelveTimeout, volume)
		if err == nil && stored == name {
			wanted--
		}
		if wanted == 0 {
			return true
		}
	}
	return false
}

// fitterFor returns a function that keeps each page of the record from adding more meters to a view than that has room for. If orders
// may be taken, it stores their volumes. One disk does, since a recovery may have no more, and the record has those meters too.
func (s *Service) fitterFor(view *cluster.View, takes bool) func(page []cluster.Order) error {
	room, stores := editlog.RoomIn(view), storesToAsk(view)
	return func(page []cluster.Order) error {
		volume := room.Fit(page)
		if len(volume) == 0 || !takes {
			return nil
		}
		answered := int(s.recordStore.Load() % int64(max(1, len(stores))))
		if !s.putVolume(volume, slices.Concat(stores[answered:], stores[:answered]), 1) {
			return rpc.Errorf(rpc.Unavailable, "no store can keep the meters of delete %d on its disk and in the cold store", volume[0].Edit)
		}
		return nil
	}
}
