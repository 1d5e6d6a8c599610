package cold

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// These rewrites change how rows are cut into segments, and leave out the erased ones.

// Once a window has over twice fanIn segments, gather joins this many neighbours into one.
const gathered = 8

// divide replaces a window by windows of the next smaller width.
func (k *Keeper) divide(window []segment) error {
	from, to, width := window[0].From, window[0].To, k.ages.widths[0]
	for _, wider := range k.ages.widths {
		if wider < to-from {
			width = wider
		}
	}
	var outputs []segment
	for ; from < to; from = outputs[len(outputs)-1].To {
		outputs = append(outputs, segment{From: from, To: min(to, point.AlignDown(from, width)+width)})
	}
	return k.reshape(window, outputs)
}

// gather makes one segment of the smallest neighbours in a window to which imports have added many.
func (k *Keeper) gather() (bool, error) {
	var inputs []segment
	for _, window := range windowsOf(k.catalog.Segments) {
		for i := 0; len(window) > 2*fanIn && i+gathered <= len(window) && !isMerging(k.catalog, window[0]); i++ {
			some := window[i : i+gathered]
			if (inputs == nil || catalog.UsageOf(some).Rows < catalog.UsageOf(inputs).Rows) && !inDamagedWindow(k.catalog, some[0]) {
				inputs = some
			}
		}
	}
	if inputs == nil {
		return false, nil
	}
	output := boundsOf(inputs[0])
	output.End = inputs[gathered-1].End
	return k.withUploadTurn(func() (bool, error) { return true, k.reshape(inputs, []segment{output}) })
}

// reshape moves the rows of some segments of one window into others that cover the same ids and time.
func (k *Keeper) reshape(inputs, outputs []segment) error {
	edit, c := catalog.Edit{Inputs: catalog.Names(inputs), Rewriting: &catalog.Rewriting{Outputs: outputs}}, k.catalog
	return k.blame(k.rewrite(edit, func(l *objstore.Labour, s *segment) error {
		err := k.uploadUnerased(l, s, c, inputs, 0)
		edit.Rewriting.Gained, s.Purged = edit.Rewriting.Gained-s.Purged, 0
		return err
	}), inputs...)
}
