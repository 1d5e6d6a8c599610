// Package shelving gives nodes the meters of the deletes that control has taken out of the view. Every store keeps each volume of the
// shelf on its disk, and the bucket has one more copy. Whoever needs a volume and can get no copy waits, and never goes on without it.
package shelving

import (
	"errors"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/shelf"
)

const (
	askTimeout = 5 * time.Second
	// One question goes to storesAsked stores at most, and names metersAsked meters and volumesAsked volumes at most.
	storesAsked, metersAsked, volumesAsked = 4, 1 << 16, 256
)

// question asks a store for some volumes. If it has Meters, it asks only for those.
type question struct {
	Volumes []cluster.VolumeName `json:"volumes"`
	Meters  []string             `json:"meters,omitempty"`
}

// Stores returns the stores that are up, beginning with any.
func Stores(agent *member.Agent) []cluster.Node {
	stores := slices.DeleteFunc(slices.Clone(agent.View().Nodes), func(n cluster.Node) bool { return !n.Has(cluster.Store) || n.Retired || n.Down })
	first := agent.Runtime.Rand() % uint64(max(1, len(stores)))
	return slices.Concat(stores[first:], stores[:first])
}

// ask returns a volume for each that a question names.
func ask(agent *member.Agent, q question) ([]shelf.Volume, error) {
	stores, err := Stores(agent), errors.New("none is up")
	for _, store := range stores[:min(len(stores), storesAsked)] {
		var volumes []shelf.Volume
		if volumes, err = rpc.CallJSON[[]shelf.Volume](agent.Endpoint, store.Addr, rpc.KindShelved, askTimeout, q); err == nil && len(volumes) == len(q.Volumes) {
			return volumes, nil
		}
	}
	return nil, rpc.Errorf(rpc.Failed, "no store can give the meters of some old deletes: %.300v", err)
}

// Fetch returns a whole volume from some store.
func Fetch(agent *member.Agent, name cluster.VolumeName) (shelf.Volume, error) {
	volumes, err := ask(agent, question{Volumes: []cluster.VolumeName{name}})
	if err != nil {
		return nil, err
	}
	if volumes[0].Name() != name {
		return nil, rpc.Errorf(rpc.Failed, "a store gave other meters for %s", shelf.ObjectName(name))
	}
	return volumes[0], nil
}

// Deletes are some shelved ones, each with the part of its time that matters to the caller.
type Deletes struct {
	volumes []cluster.VolumeName
	spans   map[shelved]point.Span
}

// shelved identifies a list. A volume may also have that of a delete which an operator has dropped.
type shelved struct {
	volume cluster.VolumeName
	edit   uint64
}

// Add takes a delete, if it is shelved and the span is not empty.
func (d *Deletes) Add(e *cluster.Edit, span point.Span) {
	if e.Shelved == nil || span.Empty() {
		return
	}
	if d.spans == nil {
		d.spans = map[shelved]point.Span{}
	}
	d.spans[shelved{e.Shelved.Volume, e.Number}] = span
	if last := len(d.volumes) - 1; last < 0 || d.volumes[last] != e.Shelved.Volume {
		d.volumes = append(d.volumes, e.Shelved.Volume)
	}
}

// Any reports whether a delete has been taken.
func (d *Deletes) Any() bool { return len(d.volumes) > 0 }

// Search visits each span that the deletes have erased of some meters.
func (d *Deletes) Search(agent *member.Agent, meters []string, visit func(meter string, erased point.Span)) error {
	for names := range slices.Chunk(d.volumes, volumesAsked) {
		for some := range slices.Chunk(meters, metersAsked) {
			volumes, err := ask(agent, question{names, some})
			if err != nil {
				return err
			}
			for i, volume := range volumes {
				d.visitLists(names[i], volume, visit)
			}
		}
	}
	return nil
}

func (d *Deletes) visitLists(name cluster.VolumeName, volume shelf.Volume, visit func(string, point.Span)) {
	for _, list := range volume {
		if span, taken := d.spans[shelved{name, list.Edit}]; taken {
			for _, meter := range list.Meters {
				visit(meter, span)
			}
		}
	}
}
