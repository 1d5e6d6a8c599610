package cold

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
)

// These rewrites change only how rows are cut into segments.

// gathered is how many neighbouring segments become one, in a window that has over twice fanIn of them.
const gathered = 8

func canReshape(c *catalog.Catalog, segments []segment) bool {
	return !slices.ContainsFunc(segments, func(s segment) bool { return s.Damaged || catalog.MustPurge(c, s) })
}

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
			if (inputs == nil || catalog.UsageOf(some).Rows < catalog.UsageOf(inputs).Rows) && canReshape(k.catalog, some) {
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
	for i := range outputs {
		outputs[i].Erased = k.catalog.ErasedOfJoined(inputs)
	}
	edit := catalog.Edit{Inputs: catalog.Names(inputs), Rewriting: &catalog.Rewriting{Outputs: outputs}}
	return k.blame(k.rewrite(edit, func(l *objstore.Labour, s *segment) error {
		err := k.uploadSummaries(l, s, func(w *summary.Writer) error {
			return block.Each(objstore.Yielding(k.scanAny(l, inputs, selectorOf(*s), l.ReadAhead(objstore.ScanBytes)), l.Job), w.Add)
		})
		if err != nil || !k.settings.KeepRaw {
			return err
		}
		return k.uploadRaw(l, s, objstore.WriteAll(k.scanRaw(l, inputs, selectorOf(*s)), len(k.settings.Fields)))
	}), inputs...)
}
