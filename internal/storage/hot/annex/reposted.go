package annex

import (
	"bytes"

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

// loneRows passes on the pieces of a merge, and joins those that have only a Row. A backlog in order of time has little else, and a meter's
// rows are made into columns far more cheaply together.
type loneRows struct {
	pass   func(*block.Columns)
	held   block.Columns // has only their meter, partition, fields and times
	values []point.Value // a row after a row
}

func (l *loneRows) add(in *block.Columns) {
	held := &l.held
	if n := len(held.Times); n > 0 && (in.Row == nil || n == column.MaxRows || in.Times[0] <= held.Times[n-1] ||
		in.Partition != held.Partition || in.Fields != held.Fields || !bytes.Equal(in.Meter, held.Meter)) {
		l.flush()
	}
	if in.Row == nil {
		l.pass(in)
		return
	}
	if len(held.Times) == 0 {
		held.Meter, held.Partition, held.Fields = append(held.Meter[:0], in.Meter...), in.Partition, in.Fields
	}
	held.Times, l.values = append(held.Times, in.Times[0]), append(l.values, in.Row...)
}

func (l *loneRows) flush() {
	if held := &l.held; len(held.Times) > 0 {
		held.SetRows(l.values)
		l.pass(held)
		held.Times, l.values = held.Times[:0], l.values[:0]
	}
}
