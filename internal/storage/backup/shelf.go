package backup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/shelf"
)

const lostList = "the source of a restore had lost the list of its meters, so repeat it"

// copyShelf gives the target the volumes that a part's record of edits names. Any part's record may be the one that a restore takes.
// The groups begin at different volumes, and look again after each, so that they share the work.
func (b *Job) copyShelf(names []cluster.VolumeName) error {
	if len(names) == 0 {
		return nil
	}
	first := int(b.GroupID) * len(names) / (len(b.Request.Groups) + 1) % len(names)
	listing, err := shelf.ListBucket(b.to.Store)
	for _, name := range slices.Concat(names[first:], names[:first]) {
		if _, listed := listing.Sizes[name]; err == nil && !listed {
			listing, err = b.copyVolume(name)
		}
	}
	return err
}

// copyVolume puts a volume and reads it back. It returns a new listing of the target.
func (b *Job) copyVolume(name cluster.VolumeName) (listing shelf.Listing, _ error) {
	if err := b.Stopped(); err != nil {
		return listing, err
	}
	volume, err := b.Volume(name)
	if err != nil {
		return listing, err
	}
	if err := shelf.Put(b.to.Bucket, volume); err != nil {
		return listing, fmt.Errorf("%w: %w", objstore.ErrNotPut, err)
	}
	if listing, err = shelf.ListBucket(b.to.Store); err == nil {
		_, err = listing.Get(name)
	}
	if errors.Is(err, objstore.ErrDamaged) {
		_ = b.delete(shelf.ObjectName(name)) // The next attempt would take it for sound.
	}
	return listing, err
}

// lostVolumes returns why the bucket cannot give each of some volumes, if it cannot.
func (t *Archive) lostVolumes(names []cluster.VolumeName) (map[cluster.VolumeName]error, error) {
	if len(names) == 0 {
		return nil, nil
	}
	lost := map[cluster.VolumeName]error{}
	listing, err := shelf.ListBucket(t.Store)
	for i := 0; i < len(names) && err == nil; i++ {
		if _, err = listing.Get(names[i]); errors.Is(err, objstore.ErrDamaged) {
			lost[names[i]], err = err, nil
		}
	}
	return lost, err
}

// judgeShelf fails the deletes whose meters the source has lost. The groups that had taken them go on hiding their points, but a group
// that has not would wait for ever.
func (p *Plan) judgeShelf() error {
	edits := &p.Portrait.Edits
	lost, err := p.archive.lostVolumes(edits.Volumes())
	for _, name := range edits.Volumes() {
		if lost[name] != nil {
			p.Lacks = append(p.Lacks, fmt.Sprintf("%v. Repeat the deletes that `wattshed edits` will list as failed", lost[name]))
		}
	}
	for e := range edits.Deletes(0) {
		if e.Shelved != nil && lost[e.Shelved.Volume] != nil {
			e.Shelved, e.State, e.Reason = nil, cluster.EditFailed, lostList
		}
	}
	return err
}
