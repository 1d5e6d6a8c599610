package cold

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// holdings is the listing of one cluster's folders, in its own bucket or a backup's.
type holdings struct {
	clusterID string
	folders   map[timeline.GroupID]*inventory
}

// listHoldings returns those of each cluster whose id begins with prefix, in order.
func (t *Tier) listHoldings(prefix string) (all []*holdings, err error) {
	err = t.list(prefix, func(o object) error {
		// Deeper folders are under the prefix of another cluster.
		path := strings.Split(o.name, "/")
		if len(path) != 3 {
			return nil
		}
		if id, err := strconv.ParseUint(path[1], 10, 32); err == nil {
			if len(all) == 0 || all[len(all)-1].clusterID != path[0] {
				all = append(all, &holdings{path[0], map[timeline.GroupID]*inventory{}})
			}
			all[len(all)-1].folder(timeline.GroupID(id)).add(o)
		}
		return nil
	})
	return all, err
}

// folder returns an empty listing for a group that has nothing there.
func (h *holdings) folder(group timeline.GroupID) *inventory {
	if h.folders[group] == nil {
		h.folders[group] = new(newInventory())
	}
	return h.folders[group]
}

func (h *holdings) groups() []timeline.GroupID { return slices.Sorted(maps.Keys(h.folders)) }

// isBackup goes by the mark or, in a copy that lacks it, by the first manifest that is sound.
func (t *Tier) isBackup(h *holdings) (bool, error) {
	if marked, err := has(t.bucket, backupPrefix+h.clusterID); marked || err != nil {
		return marked, err
	}
	for _, group := range h.groups() {
		for _, o := range slices.Backward(h.folders[group].manifests) {
			if m, err := t.readManifest(o); !errors.Is(err, ErrDamaged) {
				return m != nil && m.Backup != nil, err
			}
		}
	}
	return false, nil
}

// lenders has the listings of the folders from which segments are borrowed, by URL and folder.
type lenders map[[2]string]*inventory

// lacks is that of the listing in which a segment should be: own, unless it is borrowed.
func (all lenders) lacks(t *Tier, own *inventory, s segment) error {
	if s.Source == "" {
		return own.lacks(s)
	}
	key := [2]string{s.Source, path.Dir(s.Name)}
	if all[key] == nil {
		source, err := t.other(s.Source)
		if err != nil {
			return err
		}
		held, err := NewTier(t.rt, source, 0).inventoryOf(key[1])
		if err != nil {
			return err
		}
		all[key] = &held
	}
	return inSource(s, all[key].lacksBytes(s.Name, s.SummaryBytes+s.RawBytes))
}

// inSource adds to an error where a borrowed segment is.
func inSource(s segment, err error) error {
	if err == nil || s.Source == "" {
		return err
	}
	return fmt.Errorf("%w, in %s", err, s.Source)
}

// namedManifest reads one of a folder's manifests.
func (t *Tier) namedManifest(held *inventory, name string) (*catalog.Manifest, error) {
	i := slices.IndexFunc(held.manifests, func(o object) bool { return o.name == name })
	if i < 0 {
		return nil, fmt.Errorf("%w: %s is gone", ErrDamaged, name)
	}
	return t.readManifest(held.manifests[i])
}
