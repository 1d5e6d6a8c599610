package annex

import (
	"bytes"
	"io"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// A merge keeps only the last row of a point, so the values that a replace has changed follow the rows, as a history.
// An annex has a row for each of its changes. So its bounds, its copies and its purge cover those too.

// recorder gathers the changes of one posting.
type recorder struct {
	given   []*trail.Change // the batch's History
	changes []*trail.Change
	before  []point.Value
}

// take is editState.take for a point that has a History.
func (r *recorder) take(s *editState, at trail.Position, row, values []point.Value, origin Origin) point.Outcome {
	given := r.given[origin.History-1]
	if origin.Salvaged {
		// A change comes back only after its point, and not if that was erased or lost.
		if given.Edit < s.erased || given.Edit > s.version.Rank() {
			return point.Repeat
		}
		r.changes = append(r.changes, given)
		return point.Stored
	}
	r.before = append(r.before[:0], row...)
	outcome, change := s.take(row, values, origin), &trail.Change{Position: at, Note: given.Note, Uncertain: given.Uncertain}
	for field, old := range r.before {
		change.AddValue(field, old, row[field])
	}
	if len(change.Fields) > 0 {
		r.changes = append(r.changes, change)
	}
	return outcome
}

func (r *recorder) appendTo(body *bytes.Buffer) error {
	if len(r.changes) == 0 {
		return nil
	}
	trail.Sort(r.changes)
	_, err := trail.NewWriter(trail.NewLinker(body, body.Bytes()), trail.Of(r.changes...)).Close()
	return err
}

// History yields the changes of the selected meters, whatever their time, erased ones included.
func (f *File) History(sel point.Selector) trail.Cursor { return f.history.Scan(sel) }

// History is File.History for the files that may have some of the selected time.
func (v *Version) History(sel point.Selector) trail.Cursor {
	files := v.In(sel)
	slices.Reverse(files)
	return historyOf(files, sel)
}

func historyOf(files []*File, sel point.Selector) trail.Cursor {
	var cursors []trail.Cursor
	for _, f := range files {
		if f.history != nil {
			cursors = append(cursors, f.History(sel))
		}
	}
	return trail.Merge(cursors...)
}

// writeMergedHistory appends the changes of some annexes that are not purged, and returns their size.
func writeMergedHistory(out io.Writer, inputs []*File, purged catalog.Purged, erasures catalog.ErasureTable, pause func() error) (int64, error) {
	w, count := trail.NewWriter(out, trail.Of()), 0
	err := historyOf(inputs, everything).Each(func(c *trail.Change) error {
		if !purged.Clears(erasures.Of([]byte(c.Meter)), c.Time, c.Edit) {
			w.Add(c)
		}
		if count++; count%pauseRows != 0 {
			return nil
		}
		return pause()
	})
	if err != nil {
		return 0, err
	}
	return w.Close()
}
