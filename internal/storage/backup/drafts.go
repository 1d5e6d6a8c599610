package backup

import (
	"fmt"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// Pruning deletes whatever no kept manifest names, and in a full bucket also the parts of unfinished backups. Another backup may be under
// way under another leader, and rely on those objects. Two kinds of empty object, drafts and closings, settle that race. A pruner writes
// neither, so it needs no room.
//
//   - A group puts a draft before it looks at the bucket. Its part can get into a record only while that draft is there.
//   - The recorder puts the backup's closing, and then checks that all the drafts are there.
//   - A pruner deletes a draft, and then looks for the closing.
//
// So either the pruner sees the closing, and spares the part, or the recorder misses the draft, and has the part made again.

const (
	draftPrefix   = "/draft-"
	closingPrefix = "/closing-"
)

// DroppedError lists the groups that have to make their parts again.
type DroppedError []timeline.GroupID

func (e DroppedError) Error() string {
	return fmt.Sprintf("the bucket has lost the part of %s, as when another backup prunes", cluster.Named("group", e))
}

// putDraft gives each attempt a name of its own, so that a request which arrives late cannot bring a deleted draft back.
func (b *Job) putDraft() error {
	b.Part = cluster.BackupPart{Draft: fmt.Sprintf("%s%s%016x", b.folder, draftPrefix, b.Own.Runtime.Rand())}
	return b.put(b.Part.Draft, nil)
}

// close puts a backup's closing. Once it has succeeded, no pruner can delete that backup's parts as unfinished.
func (b *Job) close(r *catalog.Record) error {
	// A backup that cannot be recorded should leave no closing, which would keep its other parts.
	err := b.requireParts(func(part cluster.BackupPart) []string { return []string{part.Manifest, part.Draft} })
	if err == nil {
		err = b.put(b.clusterID+closingPrefix+stemOf(r), nil)
	}
	if err != nil {
		return err
	}
	return b.requireParts(func(part cluster.BackupPart) []string { return []string{part.Draft} })
}

// requireParts returns a DroppedError unless the bucket has all the objects that the function names for each part.
func (b *Job) requireParts(objects func(cluster.BackupPart) []string) error {
	groups := b.Request.Groups
	missing := make([]bool, len(groups))
	err := sched.Parallel(b.Own.Runtime, len(groups), objstore.ReadsAtOnce, func(i int) (err error) {
		for _, name := range objects(b.Request.Parts[groups[i]]) {
			there := false
			if name != "" {
				there, err = objstore.Has(b.to.Bucket, name)
			}
			if missing[i] = !there; missing[i] {
				break
			}
		}
		return err
	})
	var dropped DroppedError
	for i, group := range groups {
		if missing[i] {
			dropped = append(dropped, group)
		}
	}
	if err == nil && dropped != nil {
		return dropped
	}
	return err
}

// revokeDrafts deletes all the folder's drafts but the spared.
func (b *Job) revokeDrafts(spared []string) error {
	return b.deleteListed(b.folder+draftPrefix, func(name string) bool { return !slices.Contains(spared, name) })
}

// closedBackups returns a function that reports whether the backup with some id has a closing or a record.
func (t *Archive) closedBackups(clusterID string) (func(id string) bool, error) {
	var names []string
	for _, prefix := range []string{closingPrefix, recordPrefix} {
		err := t.Bucket.List(clusterID+prefix, func(name string, _ int64) error {
			names = append(names, name)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return func(id string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, hashOfID(id)) })
	}, nil
}

// givenUp reports whether a manifest is of a part that can never get into a record, and whose objects pruning has begun to delete. Such a
// manifest can still arrive afterwards: from an upload that seemed to fail, or from a leader that was paused.
func (t *Archive) givenUp(h *holdings, group timeline.GroupID, m *catalog.Manifest) (bool, error) {
	held := h.folders[group]
	lacking := slices.ContainsFunc(m.AllCopies(), func(c catalog.Copy) bool { return held.LacksCopy(c) != nil }) ||
		slices.ContainsFunc(catalog.FilesOf(&m.Catalog), func(s catalog.Segment) bool { return !s.Damaged && held.Lacks(s) != nil })
	if !lacking || m.Backup == nil || m.Backup.Draft == "" {
		return false, nil
	}
	// A whole backup gets its closing before its drafts go, so the draft is looked for first.
	if drafted, err := objstore.Has(t.Bucket, m.Backup.Draft); drafted || err != nil {
		return false, err
	}
	closed, err := t.closedBackups(h.clusterID)
	return err == nil && !closed(m.Backup.ID), err
}
