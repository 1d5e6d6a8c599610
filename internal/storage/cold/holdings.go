package cold

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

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

// head is the manifest by which a folder of a cluster's own bucket is restored or checked.
type head struct {
	name string
	*catalog.Manifest
	// damaged are those that could not be read, and may be later. rival is the last of another history that ran until the end too.
	damaged []string
	rival   string
}

func (h *head) ambiguity() error {
	return fmt.Errorf("two copies of the cluster wrote to the bucket until the end, up to %s and %s; "+
		"remove the manifests of the one that is not wanted", h.name, h.rival)
}

// writtenAt returns the time that live points bore when a manifest was written. Written itself lags after a stop of all nodes.
func writtenAt(m *catalog.Manifest) int64 {
	if m.Cluster == nil {
		return m.Written
	}
	return max(m.Written, m.Cluster.Time)
}

// headOf returns the last sound manifest of the history that was written last, if there is any.
func (t *Tier) headOf(manifests []object) (last head, err error) {
	var heads []head
	var damaged []string
	for _, o := range slices.Backward(manifests) {
		if slices.ContainsFunc(heads, func(h head) bool { return h.Committed(o.Stamp) }) {
			continue
		}
		m, err := t.readManifest(o)
		if errors.Is(err, ErrDamaged) {
			damaged = append(damaged, err.Error())
			continue
		}
		if err != nil {
			return last, err
		}
		heads = append(heads, head{name: o.name, Manifest: m})
		if last.Manifest == nil || writtenAt(m) > writtenAt(last.Manifest) {
			last = heads[len(heads)-1]
		}
	}
	last.damaged = damaged
	for _, other := range heads {
		if other.name != last.name && last.Cluster != nil &&
			time.Duration(writtenAt(last.Manifest)-writtenAt(other.Manifest)) < quietBeats*agesOf(&last.Cluster.Settings).beat {
			last.rival = other.name
		}
	}
	return last, nil
}
