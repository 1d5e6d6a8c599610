package cold

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
)

// The first release left no mark, and the next two let the stores write it soon after init. Control has recorded none for a
// cluster that was upgraded before that happened, so its stores still have to find out which bucket is its own.

// errUnmarked stops the chores of a group that has no cold data, since it cannot tell whether an unmarked bucket is the cluster's.
var errUnmarked = errors.New("no group has recognised the bucket yet")

// vouchForUnmarked returns nil if a bucket with no mark is the cluster's: it has the group's objects, or no group has any.
// Otherwise it returns errUnmarked, or the given refusal.
func (k *Keeper) vouchForUnmarked(state cluster.BucketState, refusal error) error {
	err := objstore.Refuse(k.tier.Bucket.Bucket, objstore.BackupPrefix+k.clusterID, fmt.Errorf("%w: %w", objstore.ErrWrongBucket, objstore.ErrBackup))
	if err != nil || state == cluster.BucketUnused {
		return err
	}
	if !k.catalog.OwnsSegments() {
		return errUnmarked
	}
	err = k.tier.List(k.folder+"/", func(o objstore.Object) error {
		if k.catalog.InBucket(o.Owner) || o.Manifest && k.catalog.Committed(o.Stamp) {
			return objstore.ErrFound
		}
		return nil
	})
	if errors.Is(err, objstore.ErrFound) {
		return nil
	}
	return cmp.Or(err, refusal)
}

// markUpgraded marks a bucket that vouchForUnmarked has passed.
func (k *Keeper) markUpgraded() error {
	if k.group.Bucket() == cluster.BucketMarked { // Control has recorded a mark while the bucket answered.
		_, err := k.recognize()
		return err
	}
	_, err := objstore.Mark(k.tier.Bucket, k.clusterID, k.editor.Writer)
	return err
}

// Releases before cluster format 3 kept summaries in block files, with no totals and no tiles. Those are read as they are, until the
// leader has rewritten them. A rewrite is a merge of one window, so it is as safe as any other, and outlasts a change of leader.

// After rewriting a segment, the merger rests for rewriteRest times as long as that took. A sweep spares the old files for a day after a
// start, so this keeps the extra space to a small part of a full group's data.
const rewriteRest = 3

func tiled(s segment) bool   { return s.Tiled }
func untiled(s segment) bool { return !s.Tiled }

// UntiledBytes returns the size of the summaries that are yet to be rewritten.
func UntiledBytes(c *catalog.Catalog) int64 {
	return catalog.UsageOf(slices.DeleteFunc(slices.Clone(c.Segments), tiled)).SummaryBytes
}

// withUntiled merges the rows of those of the segments that are not tiled into the others'.
func (t *Tier) withUntiled(others point.Cursor[point.Summaries], segments []segment, sel point.Selector) point.Cursor[point.Summaries] {
	if segments = slices.DeleteFunc(segments, tiled); len(segments) == 0 {
		return others
	}
	return block.Merge(scanBlocks[point.Summaries](t, segments, sel), others)
}

// outdated reports whether a file is due to be rewritten. One from before cluster format 4 has no salt, so stale sectors can pass for its
// own. That is all of a cluster's history then, so it waits until the sweep may delete what it replaces.
func (k *Keeper) outdated(s segment) bool {
	return s.LabelVersion == 0 && untiled(s) || s.Salt == 0 && k.waited()
}

// rewritable returns the newest window with an outdated segment, among those that are sound and in the group's own bucket, or nil.
func (k *Keeper) rewritable() []segment {
	for _, window := range slices.Backward(windowsOf(k.catalog.Segments)) {
		if has := catalog.UsageOf(window); has.Damaged == 0 && has.BorrowedBytes == 0 && slices.ContainsFunc(window, k.outdated) {
			return window
		}
	}
	return nil
}

// rewriteLabels is the chore that replaces an outdated file of labels, by an import of nothing.
func (k *Keeper) rewriteLabels() (bool, error) {
	old := catalog.LabelsOf(k.catalog)
	if old.Name == "" || old.Damaged || old.Source != "" || !k.outdated(old) {
		return false, nil
	}
	_, _, err := k.tier.Relabel(k.group, k.editor, k.scheduler, labels.Import{Batches: []*labels.File{{}}}, false)
	return true, k.blame(err, old)
}

func (m *merger) restAfterRewrite(began time.Duration) {
	now := m.keeper.tier.Runtime.Elapsed()
	m.rewriteDue = now + rewriteRest*(now-began)
}

// scanAny returns the selected summaries of some segments of one window as they are stored, whatever their format.
func (k *Keeper) scanAny(l *objstore.Labour, window []segment, sel point.Selector, ahead block.ReadAhead) point.Cursor[point.Summaries] {
	sel.Flows = true
	return &windowCursor[point.Summaries]{later: window, open: func(s segment) (point.Cursor[point.Summaries], error) {
		if s.Tiled {
			return summary.Scan([][]summary.Source{k.sourcesOf(l, []segment{s})}, sel, summary.OnDemand(ahead)), nil
		}
		r, err := objstore.OpenFile[point.Summaries](l.ReaderOf(s), s, k.tier.pages)
		if err != nil {
			return nil, err
		}
		return r.WithReadAhead(ahead).Scan(sel), nil
	}}
}
