package cold

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// Plan is what a cluster that is restored from a bucket would hold.
type Plan struct {
	cluster.Restore
	// Until is the time before which it holds every point: by when each was acknowledged if FromBackup, and
	// otherwise by its stamp.
	Until      int64
	FromBackup bool
	// OnTimeUntil is the same for the points that were acknowledged within catalog.Grace of their stamps. It is never earlier.
	OnTimeUntil int64
	// Unknown are the groups that Until does not cover. They had partitions, and nothing in the bucket, so they may
	// have had points that were not sealed yet.
	Unknown []timeline.GroupID
	// Oldest is where its history begins.
	Oldest int64
	// Lacks says what the manifests name and the bucket does not have.
	Lacks []string

	backup  *catalog.Backup    // the oldest that any group is restored from
	holders []timeline.GroupID // those with data in the bucket
	// passedOver is set if some group has only later backups than the one asked for.
	passedOver bool
}

var errUnfinished = errors.New("the backup was never finished; run it again")

// PlanRestore reads the manifests of the bucket at a URL, which must be the Tier's. The id may be empty unless the bucket
// holds several clusters. It passes over the backups that began after a time, and over one that some group never finished.
func (t *Tier) PlanRestore(url, clusterID string, asOf int64) (*Plan, error) {
	folders, err := t.foldersOf(clusterID)
	if err != nil {
		return nil, err
	}
	p := &Plan{Until: math.MaxInt64, OnTimeUntil: math.MaxInt64, Oldest: math.MaxInt64}
	p.Origins = map[timeline.GroupID]*cluster.Origin{}
	for _, folder := range slices.Sorted(maps.Keys(folders)) {
		group, err := strconv.ParseUint(path.Base(folder), 10, 32)
		if err != nil {
			continue
		}
		name, m, err := t.lastManifest(folders[folder].manifests, asOf)
		if err == nil && len(folders[folder].manifests) == 0 && folders[folder].segments {
			err = fmt.Errorf("%w: %s has data, and no manifest of it", ErrDamaged, folder)
		}
		p.passedOver = p.passedOver || m == nil && len(folders[folder].manifests) > 0
		if err == nil && m != nil {
			err = p.add(timeline.GroupID(group), &cluster.Origin{URL: url, Manifest: name}, m, folders[folder])
		}
		if err != nil {
			return nil, err
		}
	}
	err = p.check()
	if errors.Is(err, errUnfinished) {
		earlier, failed := t.PlanRestore(url, clusterID, p.backup.Began-1)
		if failed == nil {
			return earlier, nil
		}
	}
	if p.FromBackup || len(p.holders) == 0 {
		p.OnTimeUntil = p.Until
	}
	return p, err
}

// foldersOf lists the groups' folders of one cluster.
func (t *Tier) foldersOf(clusterID string) (map[string]*inventory, error) {
	folders, clusters := map[string]*inventory{}, map[string]bool{}
	err := t.list(clusterID, func(o object) error {
		if folder := path.Dir(o.name); strings.Count(folder, "/") == 1 {
			if folders[folder] == nil {
				folders[folder], clusters[path.Dir(folder)] = new(newInventory()), true
			}
			folders[folder].add(o)
		}
		return nil
	})
	if err == nil && len(clusters) > 1 {
		err = fmt.Errorf("the bucket holds the clusters %s; choose one with --cluster", strings.Join(slices.Sorted(maps.Keys(clusters)), " and "))
	}
	return folders, err
}

// lastManifest returns the last of the history that was written last, or nil. It fails if a rival ran until then too.
func (t *Tier) lastManifest(manifests []object, asOf int64) (name string, last *catalog.Manifest, err error) {
	heads := map[string]*catalog.Manifest{}
	for _, o := range slices.Backward(manifests) {
		if slices.ContainsFunc(slices.Collect(maps.Values(heads)), func(m *catalog.Manifest) bool { return m.Committed(o.Stamp) }) {
			continue
		}
		m, err := t.readManifest(o)
		if err != nil {
			return "", nil, err
		}
		if m.Backup != nil && m.Backup.Began > asOf {
			continue
		}
		heads[o.name] = m
		if last == nil || m.Written > last.Written {
			name, last = o.name, m
		}
	}
	for _, other := range slices.Sorted(maps.Keys(heads)) {
		if other != name && last.Cluster != nil && last.Backup == nil &&
			time.Duration(last.Written-heads[other].Written) < quietBeats*agesOf(&last.Cluster.Settings).beat {
			return "", nil, fmt.Errorf("two copies of the cluster wrote to the bucket until the end, up to %s and %s; "+
				"remove the manifests of the one that is not wanted", name, other)
		}
	}
	return name, last, nil
}

func (p *Plan) add(group timeline.GroupID, origin *cluster.Origin, m *catalog.Manifest, held *inventory) error {
	if m.Cluster != nil && (p.Portrait == nil || m.Cluster.Revision > p.Portrait.Revision) {
		p.Portrait = m.Cluster
	}
	for _, s := range m.Segments {
		if s.Source != "" {
			return fmt.Errorf("the cluster had not finished its own restore; restore from %s instead", s.Source)
		}
		if err := held.lacks(s); err != nil {
			p.Lacks = append(p.Lacks, err.Error())
		}
		p.Oldest = min(p.Oldest, max(s.From, m.RetainedFrom))
	}
	origin.Sealed, origin.Early = max(m.Mirrored, m.Below), m.MirroredOnTime()
	for _, copied := range m.AllCopies() {
		p.Oldest = min(p.Oldest, max(copied.From, m.Below))
		if err := held.lacksCopy(copied); err != nil && m.Backup != nil {
			return err
		} else if err != nil && copied.From < origin.Early {
			p.Lacks, origin.Early = append(p.Lacks, err.Error()), max(m.StackFrom(copied), m.Below)
			origin.Sealed = min(origin.Sealed, origin.Early)
		}
	}
	switch {
	case m.Backup != nil && (p.backup == nil || m.Backup.Began < p.backup.Began):
		p.backup, p.FromBackup, p.Until = m.Backup, true, m.Backup.Began
	case m.Backup == nil && holdsData(&m.Catalog):
		p.Until, p.holders = min(p.Until, origin.Sealed), append(p.holders, group)
		p.OnTimeUntil = min(p.OnTimeUntil, origin.Early)
	}
	p.Origins[group] = origin
	return nil
}

func (p *Plan) check() error {
	switch {
	case len(p.Origins) == 0 && p.passedOver:
		return errors.New("no backup that the bucket still has began by that time; give a later one")
	case len(p.Origins) == 0:
		return errors.New("the bucket holds no data to restore")
	case p.Portrait == nil:
		return errors.New("the first release wrote these manifests, and they lack the timeline")
	}
	for group := range p.Origins {
		p.Portrait.Groups = max(p.Portrait.Groups, int(group)+1)
	}
	if p.backup == nil {
		return p.findUnknown()
	}
	if slices.ContainsFunc(p.backup.Groups, func(group timeline.GroupID) bool { return p.Origins[group] == nil }) {
		return errUnfinished
	}
	return nil
}

func (p *Plan) findUnknown() error {
	if len(p.holders) == 0 {
		// All the sealed data had expired, and nothing is known of the time since the last manifests.
		for _, origin := range p.Origins {
			p.Until = min(p.Until, origin.Sealed)
		}
	}
	line, err := p.Portrait.Timeline()
	if err != nil {
		return err
	}
	retained := p.Until - int64(p.Portrait.Settings.ColdRetention)
	for _, partition := range line.Partitions() {
		known := slices.Contains(p.holders, partition.Group) || slices.Contains(p.Unknown, partition.Group)
		if !known && partition.From < p.Until && partition.Until > retained {
			p.Unknown = append(p.Unknown, partition.Group)
		} else if !known && partition.From >= p.Until {
			p.OnTimeUntil = min(p.OnTimeUntil, partition.From)
		}
	}
	slices.Sort(p.Unknown)
	return nil
}

// Image is what one replica of a restored group begins with.
type Image struct {
	*catalog.Manifest
	// First is the group's first catalog.
	First  *catalog.Catalog
	source *Tier
}

// OpenImage reads the manifest of a restored group.
func (t *Tier) OpenImage(origin *cluster.Origin) (*Image, error) {
	source, err := t.other(origin.URL)
	if err != nil {
		return nil, err
	}
	image := &Image{source: NewTier(t.rt, source, 0)}
	err = image.source.list(origin.Manifest, func(o object) (err error) {
		if o.name == origin.Manifest {
			image.Manifest, err = image.source.readManifest(o)
		}
		return err
	})
	if err == nil && image.Manifest == nil {
		err = fmt.Errorf("%w: %s is gone", ErrDamaged, origin.Manifest)
	}
	if err == nil {
		image.First, err = image.Restored(origin)
	}
	return image, err
}

// ScanTail visits the points that a backup took from the open window, in order of meter.
func (i *Image) ScanTail(visit func(*point.Series) error) error {
	if i.Backup == nil || i.Backup.Tail == nil {
		return nil
	}
	return (&labour{Tier: i.source}).scanCopy(*i.Backup.Tail, visit)
}
