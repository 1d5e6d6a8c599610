package cold

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// Prune follows a backup that has become whole. It deletes the group's backups that a later one replaced over
// Request.Keep ago, and then the objects that no backup names.
//
// It deletes only objects that it knew of before it took its snapshot. Those that the snapshot lacks have left the
// group for good, so no later backup can count on them, however stale this one has become.
func (b *Backup) Prune() error {
	if b.Request.Keep <= 0 {
		return nil
	}
	needed, err := b.pruneManifests()
	if err != nil {
		return err
	}
	var unneeded []string
	err = b.to.list(b.folder+"/", func(o object) error {
		if _, known := b.held.bytes[o.owner]; known && !needed[o.owner] {
			unneeded = append(unneeded, o.name)
		}
		return nil
	})
	for i := 0; i < len(unneeded) && err == nil; i++ {
		if err = b.Stopped(); err == nil {
			err = b.to.bucket.Delete(unneeded[i])
		}
	}
	return err
}

// pruneManifests returns the names of the segments and copies that the remaining ones need.
func (b *Backup) pruneManifests() (needed map[string]bool, err error) {
	listed, err := b.to.listManifests(b.folder)
	if err != nil {
		return nil, err
	}
	// The newest backup that is Keep old stays, and all after it.
	began, names, oldest := make([]int64, len(listed)), make([][]string, len(listed)), int64(0)
	for i, o := range listed {
		m, err := b.to.readManifest(o)
		if err == nil && m.Backup == nil {
			err = fmt.Errorf("%s is not of a backup", o.name)
		}
		if err != nil {
			return nil, err
		}
		began[i], names[i] = m.Backup.Began, catalog.Names(m.Segments)
		for _, copied := range m.AllCopies() {
			names[i] = append(names[i], copied.Object)
		}
		if time.Duration(b.Request.Began-began[i]) >= b.Request.Keep {
			oldest = max(oldest, began[i])
		}
	}
	if !slices.Contains(began, b.Request.Began) {
		return nil, fmt.Errorf("%w: %s does not list the manifest that was just written", ErrDamaged, b.folder)
	}
	needed = map[string]bool{}
	for i, o := range listed {
		if began[i] < oldest {
			if err := b.to.bucket.Delete(o.name); err != nil {
				return nil, err
			}
			continue
		}
		for _, name := range names[i] {
			needed[name] = true
		}
	}
	return needed, nil
}
