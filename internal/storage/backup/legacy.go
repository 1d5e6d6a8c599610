package backup

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// This file reads the backups of earlier releases. Those of cluster format 1 have no records, ids or numbers.

// ofFormat1 returns the whole backups of cluster format 1 in order, if the group's folder still begins with such a part. They
// have no records and no numbers, so it reads the other folders too.
func (b *Job) ofFormat1() ([]*catalog.Record, error) {
	own, err := b.to.ListManifests(b.folder)
	if err != nil || len(own) == 0 {
		return nil, err
	}
	if m, err := b.to.ReadManifest(own[0]); err == nil && m.Backup != nil && m.Backup.Number > 0 {
		return nil, nil
	}
	_, loose, err := b.to.readBackups(&holdings{clusterID: b.clusterID}, new([]string))
	whole, _ := assemble(slices.DeleteFunc(loose, func(p loosePart) bool { return p.Number > 0 }))
	return whole, err
}

// madeTooSoon returns an error for a part that may lack points which its rebuilt group had yet to take back from the cold store, and the
// time at which those begin. Backups of format 1 did not wait for that, and left no trace of stranded copies. Such copies hold hot time
// from before the rebuilding.
func madeTooSoon(group timeline.GroupID, m *catalog.Manifest) (from int64, err error) {
	if m.Survived == nil {
		from = m.Below
	}
	if m.Backup == nil || m.Backup.ID != "" || m.Cluster == nil || m.Cluster.Settings.ColdURL == "" || m.RebuiltAt <= from {
		return 0, nil
	}
	return from, fmt.Errorf("an earlier release backed up group %d soon after it was rebuilt, perhaps before it had taken its data back from the cold store", group)
}

// sitePrefix begins the name of the object by which cluster format 2 said which site backs up to a bucket.
const sitePrefix = "wattshed-site-"

// claimedEarlier reports whether an earlier release has given the bucket to a site, and fails if it has given it to another.
// Backups with no record, no claim and no such object are of cluster format 1, and count as those of site 0.
func claimedEarlier(b bucket.Bucket, clusterID string, site uint64) (claimed bool, err error) {
	own := fmt.Sprintf("%s%s-%d", sitePrefix, clusterID, site)
	err = b.List(sitePrefix+clusterID+"-", func(name string, _ int64) error {
		if claimed = name == own; !claimed {
			return otherSite(name)
		}
		return nil
	})
	if err != nil || claimed || site == 0 {
		return claimed, err
	}
	marked, err := objstore.Has(b, objstore.BackupPrefix+clusterID)
	for _, prefix := range []string{objstore.ClaimName, clusterID + recordPrefix} {
		if marked && err == nil {
			err = b.List(prefix, func(string, int64) error { return objstore.ErrFound })
		}
	}
	switch {
	case errors.Is(err, objstore.ErrFound):
		return false, nil
	case marked && err == nil:
		err = fmt.Errorf("%w; give another bucket or prefix or, if they are this one's, create the empty object %s in it", ErrOtherSite, own)
	}
	return false, err
}

// standInFor returns the index of the first of the parts that can take the place of a missing one, or -1. A store of format 1
// deleted its manifest once it had a later one, whether or not that backup became whole.
func standInFor(loose []loosePart, group timeline.GroupID, began int64) int {
	return slices.IndexFunc(loose, func(p loosePart) bool { return p.group == group && p.ID == "" && p.Began > began })
}

// wholeWithoutRecord reports which of the group's manifests belong to whole backups that an earlier release left with no record. Those
// releases wrote no closings, so if any part is from one, this has to read the other groups' folders too.
func (b *Job) wholeWithoutRecord(parts map[string]*part, closed func(id string) bool) (map[string]bool, error) {
	if !slices.ContainsFunc(slices.Collect(maps.Values(parts)), func(p *part) bool { return p.Draft == "" && !closed(p.ID) }) {
		return nil, nil
	}
	var damaged []string
	_, loose, err := b.to.readBackups(&holdings{clusterID: b.clusterID}, &damaged)
	whole, _ := assemble(loose)
	names := map[string]bool{}
	for name, p := range parts {
		// A manifest that cannot be read may be the one that makes a backup whole.
		names[name] = p.Draft == "" && (len(damaged) > 0 || slices.ContainsFunc(whole, func(r *catalog.Record) bool { return r.Parts[b.GroupID].Manifest == name }))
	}
	return names, err
}
