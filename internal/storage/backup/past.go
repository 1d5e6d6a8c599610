package backup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// The coarse map of the folded schemes is the one part of the timeline that grows with a cluster's age, and it changes only with a fold.
// So a manifest leaves out a long one, and names a stored past that has it. Each group stores its own, and later backups use it again.

// maxCarriedSpans is the longest coarse map that a backup's manifest carries itself.
const maxCarriedSpans = 500

// storePast takes a long coarse map out of a manifest, and sees that the target has it.
func (b *Job) storePast(m *catalog.Manifest) error {
	past := m.Cluster.Past
	if past == nil || len(past.Coarse) <= maxCarriedSpans {
		return nil
	}
	data := catalog.EncodeTimeline(&cluster.Portrait{Past: past})
	stamp := catalog.Stamp{Revision: uint64(past.Version), Writer: xxhash.Sum64(data)}
	m.Timeline, m.Cluster.Past = objstore.TimelineIn(b.folder, stamp, 0, data), new(*past)
	if m.Cluster.Past.Coarse = nil; b.to.HoldsTimeline(m.Timeline, data) {
		return nil
	}
	_, err := b.to.PutTimeline(b.folder, stamp, 0, data)
	return err
}

// restorePast gives a plan's portrait its coarse map, given the stored pasts that the parts name, by the hash of each.
func (t *Archive) restorePast(p *Plan, byFold map[uint64][]*catalog.StoredTimeline) (err error) {
	if p.Portrait == nil || p.Portrait.Past == nil || len(p.Portrait.Past.Coarse) > 0 {
		return nil
	}
	for _, named := range byFold[p.Portrait.Past.Hash] {
		stored, failure := t.ReadTimeline(named)
		if failure == nil {
			p.Portrait.Past = stored.Past
		}
		if !errors.Is(failure, objstore.ErrDamaged) {
			return failure
		}
		err = fmt.Errorf("no group's copy of the timeline can be read: %w", failure)
	}
	return err
}

// outdatedPasts returns those of some stored pasts that no backup can come to use any more, since the cluster has folded further.
func (b *Job) outdatedPasts(listed []objstore.Object) ([]objstore.Object, error) {
	if len(listed) == 0 {
		return nil, nil
	}
	now, err := b.Portrait()
	if err != nil || now.Past == nil {
		return nil, err
	}
	return slices.DeleteFunc(listed, func(o objstore.Object) bool { return o.Revision >= uint64(now.Past.Version) }), nil
}
