package annex

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// reposted yields a file's rows in the form that a rowWriter takes, with their dates counted from another origin. A piece that has a Row
// has all of mostHidden at the end of that.
type reposted struct {
	point.Cursor[block.Columns]
	file   *File
	fields int
	origin int64
	latest int64 // see latestDate
	out    block.Columns
	row    []point.Value
}

// reposted takes a cursor of all the file's rows and columns.
func (f *File) reposted(rows point.Cursor[block.Columns], origin, latest int64) *reposted {
	return &reposted{Cursor: rows, file: f, fields: f.Fields(), origin: origin, latest: latest}
}

// mergedRows returns the rows of some neighbouring annexes as block.Merge would, and as reposted does.
func mergedRows(files []*File, origin int64) point.Cursor[block.Columns] {
	var rows, meters int64
	for _, f := range files {
		rows, meters = rows+f.whole.Info().Rows, meters+f.whole.Meters()
	}
	cursors, lone := make([]point.Cursor[block.Columns], len(files)), rows < 2*meters
	for i, f := range files {
		if lone {
			cursors[i] = f.reposted(block.ScanRows(f.whole), origin, latestDate(f, files))
		} else {
			cursors[i] = f.reposted(block.AsColumns(f.whole).Scan(everything), origin, latestDate(f, files))
		}
	}
	if lone {
		return mergeInSlabs(cursors)
	}
	return block.Merge(cursors...)
}

var zeros [column.MaxRows]int64

func (r *reposted) Next() (*block.Columns, error) {
	in, err := r.Cursor.Next()
	if in == nil {
		return nil, err
	}
	out := &r.out
	out.Meter, out.Partition, out.Times, out.Fields = in.Meter, in.Partition, in.Times, in.Fields&point.FirstFields(r.fields)
	if in.Row != nil {
		r.row = withAllHidden(r.row[:0], in.Row, r.fields, in.Fields, point.Zero)
		posted := &r.row[len(r.row)-mostHidden+postedColumn]
		out.Row, *posted = r.row, number(r.repost(in.Times[0], numberIn(*posted)))
		return out, nil
	}
	out.Row, out.Columns = nil, withAllHidden(out.Columns[:0], in.Columns, r.fields, in.Fields, column.Scaled{Integers: zeros[:len(in.Times)]})
	posted := hiddenOf(out)[postedColumn].Integers
	for row, column := range posted {
		posted[row] = r.repost(in.Times[row], column)
	}
	return out, nil
}

func (r *reposted) repost(time, column int64) int64 {
	if column < 0 {
		return column
	}
	return (r.file.dateOf(time, column, r.latest) - r.origin) / catalog.PostedUnit
}

// withAllHidden appends the columns of a chunk, which has some of those of an annex with so many fields. It puts none in the place of each
// hidden one that the chunk lacks.
func withAllHidden[T any](dst, columns []T, fields int, present point.FieldSet, none T) []T {
	last := len(columns) - 1
	switch {
	case hiddenBeside(fields) == mostHidden:
		return append(dst, columns...)
	case present.Has(fields + versionColumn):
		return append(append(dst, columns...), none)
	}
	return append(append(dst, columns[:last]...), none, none, columns[last], none)
}
