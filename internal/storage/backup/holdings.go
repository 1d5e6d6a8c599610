package backup

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// holdings is the listing of one cluster's folders, in its own bucket or a backup's.
type holdings struct {
	clusterID string
	folders   map[timeline.GroupID]*objstore.Inventory
}

// longFolder is the number of objects from which a folder gets a listing of its own.
const longFolder = 2000

var errLongFolder = errors.New("the folder is to be listed apart")

// listHoldings returns those of each cluster whose id begins with prefix, in order. The pages of a listing come one after the
// other, so it passes over each long folder, and then lists all those at once.
func (t *Archive) listHoldings(prefix string) (all []*holdings, err error) {
	var longNames []string
	var long []*objstore.Inventory
	after, counts := "", map[*objstore.Inventory]int{}
	add := func(o objstore.Object) error {
		// Deeper folders are under the prefix of another cluster.
		parts := strings.Split(o.Name, "/")
		if len(parts) != 3 {
			return nil
		}
		if id, err := strconv.ParseUint(parts[1], 10, 32); err == nil {
			if len(all) == 0 || all[len(all)-1].clusterID != parts[0] {
				all = append(all, &holdings{parts[0], map[timeline.GroupID]*objstore.Inventory{}})
			}
			held := all[len(all)-1].folder(timeline.GroupID(id))
			held.Add(o)
			if counts[held]++; counts[held] == longFolder {
				long, longNames = append(long, held), append(longNames, path.Dir(o.Name))
				after = path.Dir(o.Name) + "0" // That is the byte after the slash.
				return errLongFolder
			}
		}
		return nil
	}
	for err = errLongFolder; errors.Is(err, errLongFolder); {
		err = t.ListAfter(prefix, after, add)
	}
	if err != nil {
		return nil, err
	}
	return all, sched.Parallel(t.Runtime, len(long), foldersAtOnce, func(i int) (err error) {
		*long[i], err = t.InventoryOf(longNames[i])
		return err
	})
}

// folder returns a group's listing, which is empty if the group has nothing in the bucket.
func (h *holdings) folder(group timeline.GroupID) *objstore.Inventory {
	if h.folders[group] == nil {
		h.folders[group] = new(objstore.NewInventory())
	}
	return h.folders[group]
}

func (h *holdings) groups() []timeline.GroupID { return slices.Sorted(maps.Keys(h.folders)) }

// isBackup reports whether the folders hold backups. It goes by the mark or, in a copy that lacks it, by the first manifest that is sound.
func (t *Archive) isBackup(h *holdings) (bool, error) {
	if marked, err := objstore.Has(t.Bucket, objstore.BackupPrefix+h.clusterID); marked || err != nil {
		return marked, err
	}
	for _, group := range h.groups() {
		for _, o := range slices.Backward(h.folders[group].Manifests) {
			if m, err := t.ReadManifest(o); !errors.Is(err, objstore.ErrDamaged) {
				return m != nil && m.Backup != nil, err
			}
		}
	}
	return false, nil
}

// lenders has the listings of the folders from which segments are borrowed, by URL and folder.
type lenders map[[2]string]*objstore.Inventory

// lacks returns an objstore.ErrDamaged unless all of a segment is listed: in own or, if it is borrowed, in its lender's folder.
func (all lenders) lacks(t *Archive, own *objstore.Inventory, s catalog.Segment) error {
	if s.Source == "" {
		return own.Lacks(s)
	}
	key := [2]string{s.Source, path.Dir(s.Name)}
	if all[key] == nil {
		source, err := t.OpenOther(s.Source)
		if err != nil {
			return err
		}
		held, err := NewArchive(t.Runtime, source).InventoryOf(key[1])
		if err != nil {
			return err
		}
		all[key] = &held
	}
	return inSource(s, all[key].LacksBytes(s.Name, s.SummaryBytes+s.RawBytes))
}

// inSource adds to an error where a borrowed segment is.
func inSource(s catalog.Segment, err error) error {
	if err == nil || s.Source == "" {
		return err
	}
	return fmt.Errorf("%w, in %s", err, s.Source)
}

// namedManifest reads one of a folder's manifests, with all of its timeline but for a coarse map that a backup has stored apart.
func (t *Archive) namedManifest(held *objstore.Inventory, name string) (*catalog.Manifest, error) {
	i := slices.IndexFunc(held.Manifests, func(o objstore.Object) bool { return o.Name == name })
	if i < 0 {
		return nil, fmt.Errorf("%w: %s is gone", objstore.ErrDamaged, name)
	}
	if m, err := t.ReadManifest(held.Manifests[i]); err != nil || m.Timeline == nil || m.Backup != nil {
		return m, err
	}
	return t.ReadWithTimeline(held.Manifests[i])
}
