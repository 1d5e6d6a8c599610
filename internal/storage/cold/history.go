package cold

import (
	"io"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// A segment's history follows its summaries in the same file. Each new segment takes that of its sources, less what is erased.

// historiesAtOnce is how many segments' histories a read opens side by side.
const historiesAtOnce = 16

// keptIn yields the changes that belong in a segment of some ids and time.
func keptIn(l *objstore.Labour, changes trail.Cursor, sel point.Selector, c *catalog.Catalog) trail.Cursor {
	return changes.Where(func(change *trail.Change) bool {
		l.Job.Yield()
		return sel.From <= change.Time && change.Time < sel.To && c.Shows(change)
	})
}

func havingChanges(segments []segment) []segment {
	return slices.DeleteFunc(slices.Clone(segments), func(s segment) bool { return s.HistoryBytes == 0 })
}

// writeHistory appends the selected changes of the old segments, and those that the piece makes. It returns their size.
func (r *revision) writeHistory(l *objstore.Labour, out io.Writer, sel point.Selector) (int64, error) {
	var cursors []trail.Cursor
	for _, s := range havingChanges(r.old) {
		f, err := objstore.OpenHistory(l.ReaderOf(s), s)
		if err != nil {
			return 0, err
		}
		cursors = append(cursors, f.Scan(sel))
	}
	w := trail.NewWriter(out, keptIn(l, trail.Merge(cursors...), sel, r.catalog).Where(func(c *trail.Change) bool {
		return !r.evicted.Overlaps(c.Time, c.Time+1) || !r.evicted.Keys.Contains([]byte(c.Meter))
	}))
	if r.piece.Note.Edit != 0 && r.staged.Points > 0 {
		if err := r.recordChanges(l, w); err != nil {
			return 0, err
		}
	}
	return w.Close()
}

// recordChanges compares the piece's points with the old rows once more. Keeping the changes from the first pass could take gigabytes.
func (r *revision) recordChanges(l *objstore.Labour, w *trail.Writer) error {
	sel, found := r.keeper.wholeBuckets(r.staged), &outcome{record: func(c *trail.Change) {
		c.Note, c.Uncertain = r.piece.Note, r.piece.Gaps.Touch([]byte(c.Meter), c.Span())
		w.Add(c)
	}}
	if r.keeper.settings.KeepRaw {
		return block.Each(r.revisedPoints(l, sel, found), func(*block.Columns) error { return nil })
	}
	return r.reviseSummaries(l, nil, sel, found)
}

// History yields the changes that segments have of the selected meters. It may give erased and expired ones, and those of other times.
func (t *Tier) History(c *catalog.Catalog, sel point.Selector) trail.Cursor {
	segments := havingChanges(Touched(c, sel))
	if len(segments) > 0 && t.Hangs() {
		return trail.Failing(ErrHangs)
	}
	cursors := make([]trail.Cursor, len(segments))
	err := sched.Parallel(t.Runtime, len(segments), historiesAtOnce, func(i int) error {
		s := segments[i]
		f, err := cachedAs(t, s.Name+".history", s, func(b bucket.Bucket) (*trail.File, error) { return objstore.OpenHistory(b, s) })
		if err == nil {
			cursors[i] = f.Scan(sel).Begun()
		}
		return err
	})
	if err != nil {
		return trail.Failing(err)
	}
	merged := trail.Merge(cursors...)
	return func() (*trail.Change, error) {
		change, err := merged()
		return change, objstore.BlameBucket(err)
	}
}
