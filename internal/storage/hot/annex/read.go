package annex

import (
	"bytes"
	"io"
	"math"
	"path"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
)

type cursor = point.Cursor[point.Series]

// Version keeps the annexes of one moment readable for as long as it is held. It never changes.
type Version struct {
	held.Count
	// Files have each posting of the catalog's once, and are in order of posting. Where the replica lacks a merged annex of the
	// catalog's, they are what that was made from.
	Files []*File
	dir   string
}

// In returns the files that may have a point stamped in the selector's time, newest first.
func (v *Version) In(sel point.Selector) (files []*File) {
	for _, f := range slices.Backward(v.Files) {
		if sel.Overlaps(f.From, f.To) {
			files = append(files, f)
		}
	}
	return files
}

func amends(f *File) bool { return f.Amends > 0 }

// Join returns each selected point once and whole, given the cursors of the on-time points and the function that would merge those.
// The selector must say how many fields those have. It closes the cursors when it is closed.
func (v *Version) Join(sel point.Selector, onTime []cursor, merge func(...cursor) cursor) cursor {
	files := v.In(sel)
	if len(files) == 0 {
		return merge(onTime...)
	}
	var late []cursor
	for _, f := range files {
		late = append(late, f.Scan(sel))
	}
	if !slices.ContainsFunc(files, amends) {
		return merge(append(late, onTime...)...)
	}
	// Of rows with one timestamp, both kinds of merge give first that of a leading cursor which is no plain scan of a file.
	return firstOfEach(merge(append([]cursor{firstOfEach(block.Merge(late...))}, onTime...)...))
}

// JoinUnerased is Join for meters that have erasures. The cursor must have left out their hidden points already.
func (v *Version) JoinUnerased(sel point.Selector, erasures catalog.ErasureTable, onTime cursor) cursor {
	var out point.Series
	sel.Newest, sel.Milestones = false, false
	return &mapped{v.Changes(sel, point.Span{To: math.MaxInt64}, erasures, onTime), func(in *point.Series) *point.Series {
		out = *in
		out.Values = in.Values[:sel.Fields]
		return &out
	}}
}

// Changes returns the selected points that were posted in a span, and are not erased. They have three more columns: the posted time, in
// units of catalog.PostedUnit, and the version's halves. It takes in the cursor's points, for which those are Missing. Of a point's rows it gives the last.
// A span with no end is for those who need versions, so it also has the replaces that changed no value.
func (v *Version) Changes(sel point.Selector, posted point.Span, erasures catalog.ErasureTable, onTime cursor) cursor {
	return v.changes(sel, posted, erasures, onTime, false)
}

// LateChanges is Changes without the points that came on time.
func (v *Version) LateChanges(sel point.Selector, posted point.Span, erasures catalog.ErasureTable) cursor {
	return v.changes(sel, posted, erasures, block.Merge[point.Series](), true)
}

func (v *Version) changes(sel point.Selector, posted point.Span, erasures catalog.ErasureTable, onTime cursor, lateOnly bool) cursor {
	var cursors []cursor
	for _, f := range v.In(sel) {
		if latest := latestDate(f, v.Files); min(f.FedFrom(), latest) < posted.To && f.PostedTo > posted.From {
			cursors = append(cursors, f.postedIn(sel, posted, latest, erasures, lateOnly))
		}
	}
	var missing []point.Value
	var out point.Series
	return firstOfEach(block.Merge(append(cursors, &mapped{onTime, func(in *point.Series) *point.Series {
		for len(missing) < len(in.Times) {
			missing = append(missing, point.Missing)
		}
		out = point.Series{Meter: in.Meter, Partition: in.Partition, Times: in.Times, Values: append(out.Values[:0], in.Values...)}
		for range priorColumn { // as many hidden columns as postedIn gives
			out.Values = append(out.Values, missing[:len(in.Times)])
		}
		return &out
	}})...))
}

// postedIn is Changes for one file. In place of a long stretch of rows of other postings it gives a milestone, if the selector allows.
func (f *File) postedIn(sel point.Selector, posted point.Span, latest int64, erasures catalog.ErasureTable, lateOnly bool) cursor {
	const rowsPerMilestone = 1 << 12
	fields, own, passed := sel.Fields, f.Fields(), 0
	allReplaces := posted.To == math.MaxInt64 && f.FirstDate != 0
	// rows has the columns of out that the annex has too.
	rows, out := point.Series{Values: make([][]point.Value, min(fields, own))}, point.Series{Values: make([][]point.Value, fields+priorColumn)}
	return &mapped{f.scanWhole(sel), func(in *point.Series) *point.Series {
		reset(&rows, in)
		hidden, erased := out.Values[fields:], erasures.Of(in.Meter)
		for i := range hidden {
			hidden[i] = hidden[i][:0]
		}
		for row := 0; row < len(in.Times) && in.Times[0] != point.Milestone; row++ {
			column, version := numberIn(in.Values[own+postedColumn][row]), versionIn(in, own, row)
			at := f.dateOf(in.Times[row], column, latest)
			wanted := at >= 0 && posted.Contains(at) || allReplaces && version.Replaces()
			if !wanted || lateOnly && column == punctual || erased.Hide(in.Times[row], version.Rank()) {
				continue
			}
			appendRow(&rows, in, row)
			first, second := version.Halves()
			values := [priorColumn]point.Value{number(at / catalog.PostedUnit), number(first), number(second)}
			for i, value := range values {
				if column == punctual {
					value = point.Missing
				}
				hidden[i] = append(hidden[i], value)
			}
		}
		out.Meter, out.Partition, out.Times, out.Values = rows.Meter, rows.Partition, rows.Times, out.Values[:fields]
		block.Pad(&out, copy(out.Values, rows.Values))
		out.Values = out.Values[:fields+priorColumn]
		if passed += len(in.Times); len(out.Times) == 0 {
			if in.Times[0] != point.Milestone && (!sel.Milestones || passed < rowsPerMilestone) {
				return nil
			}
			out.Times = append(out.Times, point.Milestone)
		}
		passed = 0
		return &out
	}}
}

// reset empties a series, and gives it the meter and partition of another.
func reset(s, like *point.Series) {
	s.Meter, s.Partition, s.Times = append(s.Meter[:0], like.Meter...), like.Partition, s.Times[:0]
	for i := range s.Values {
		s.Values[i] = s.Values[i][:0]
	}
}

// appendRow copies a row, with as many of its columns as dst has.
func appendRow(dst, src *point.Series, row int) {
	dst.Times = append(dst.Times, src.Times[row])
	for i := range dst.Values {
		dst.Values[i] = append(dst.Values[i], src.Values[i][row])
	}
}

// mapped is a cursor whose pieces are made from another's. A piece for which change returns nil is left out.
type mapped struct {
	cursor
	change func(*point.Series) *point.Series
}

func (m *mapped) Next() (*point.Series, error) {
	for {
		in, err := m.cursor.Next()
		if in == nil {
			return nil, err
		}
		if out := m.change(in); out != nil {
			return out, nil
		}
	}
}

// firstOfEach keeps the first of the rows that have one meter and timestamp. A merge gives those in separate pieces.
func firstOfEach(c cursor) cursor {
	var meter []byte
	var last int64
	var rest point.Series
	return &mapped{c, func(in *point.Series) *point.Series {
		if in.Times[0] == point.Milestone {
			return in
		}
		repeats := in.Times[0] == last && bytes.Equal(in.Meter, meter)
		meter, last = append(meter[:0], in.Meter...), in.Times[len(in.Times)-1]
		switch {
		case !repeats:
			return in
		case len(in.Times) == 1:
			return nil
		}
		rest = point.Series{Meter: in.Meter, Partition: in.Partition, Times: in.Times[1:], Values: rest.Values[:0]}
		for _, column := range in.Values {
			rest.Values = append(rest.Values, column[1:])
		}
		return &rest
	}}
}

// Readers returns the files of the selector's time, which a sum can take as it takes blocks. Of a point that was there before, each
// gives only the new fields.
func (v *Version) Readers(sel point.Selector) (readers []*block.Reader[point.Series]) {
	for _, f := range v.In(sel) {
		readers = append(readers, f.points)
	}
	return readers
}

// CountNew returns how many of the points stamped in [from, to) are in no block. It calls pause between pieces.
func (v *Version) CountNew(from, to int64, pause func()) (points int64, err error) {
	sel := point.Selector{From: from, To: to, Skip: point.AllFields}
	for _, f := range v.In(sel) {
		if from <= f.From && f.To <= to {
			points += f.Points
			continue
		}
		err := block.Each(f.scanWhole(sel), func(in *point.Series) error {
			pause()
			for row := range in.Times {
				if priorOf(in.Values[f.Fields():], row) == 0 {
					points++
				}
			}
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	return points, nil
}

// Copy writes the bytes of an annex, and then checks them against its name. It returns catalog.ErrOvertaken if the replica
// does not have that annex yet.
func (v *Version) Copy(w io.Writer, name string) error {
	for _, f := range v.Files {
		if f.Name == name {
			return disk.CopySealed(w, f.source, f.Bytes, path.Join(v.dir, name))
		}
	}
	return catalog.ErrOvertaken
}
