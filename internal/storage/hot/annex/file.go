// Package annex holds a replica's late points: those that came after the group's floor had passed their timestamps.
//
// The leader compares a batch of them with a snapshot, and commits the new rows as one posting, which carries a small annex in the
// log. Annexes are merged with their neighbours in order of posting, and never with blocks. The package knows nothing of the
// open window or of blocks, but for their cursors. docs/formats/annexes.md has the layout and the rules.
package annex

import (
	"bytes"
	"fmt"
	"io"
	"math"

	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/column"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// An annex is a block file whose rows have these columns after the fields. All hold whole numbers.
const (
	// postedColumn is the row's date, in units of catalog.PostedUnit after the annex's Origin, or else punctual or unchanged.
	postedColumn = iota
	// versionColumn and laterVersionColumn are the halves of the row's point.Version. In an annex of up to priorBits fields, a chunk in
	// which all are 0 lacks them.
	versionColumn
	laterVersionColumn
	// priorColumn is the first priorBits of the point.FieldSet that the point had before the annex's first posting. That set is
	// empty for a new point.
	priorColumn
	// laterPriorColumn is the rest of that set. Only an annex of more than priorBits fields has it.
	laterPriorColumn
	mostHidden
)

const priorBits = 32

// hiddenBeside returns how many hidden columns an annex of so many fields has.
func hiddenBeside(fields int) int {
	if fields > priorBits {
		return mostHidden
	}
	return laterPriorColumn
}

// FieldsAmong returns how many fields an annex of so many columns has.
func FieldsAmong(columns int) int { return columns - hiddenBeside(columns-mostHidden) }

// priorOf returns the prior fields of a row, given the hidden columns.
func priorOf(hidden [][]point.Value, row int) point.FieldSet {
	prior := point.FieldSet(numberIn(hidden[priorColumn][row]))
	if len(hidden) > laterPriorColumn {
		prior |= point.FieldSet(numberIn(hidden[laterPriorColumn][row])) << priorBits
	}
	return prior
}

// overlapOf is priorOf for the pieces of an annex of so many fields.
func overlapOf(fields int) block.Overlap {
	count := hiddenBeside(fields)
	return func(rows *column.Points, row int) (prior point.FieldSet) {
		for i, part := range rows.Columns[len(rows.Columns)-count+priorColumn:] {
			prior |= point.FieldSet(part.Integers[row]) << (i * priorBits)
		}
		return prior
	}
}

func number(n int64) point.Value { return point.FromReduced(n, 0) }

func numberIn(v point.Value) int64 {
	n, _ := v.Parts()
	return n
}

// everything selects all the rows of a file.
var everything = point.Selector{To: math.MaxInt64}

// File is an open annex.
type File struct {
	held.Count
	catalog.Annex
	// whole has the hidden columns, and points has only the fields.
	whole, points *block.Reader[point.Series]
	history       *trail.File // may be nil
	source        io.ReaderAt
	body          []byte // nil unless the file is only in memory
	after         uint64 // the After of its posting, if it has a body
}

// Fields returns how many fields the annex has. The cluster may have more.
func (f *File) Fields() int { return f.points.Info().Fields }

// scanWhole returns the selected rows with the annex's own fields, and the hidden columns after those.
func (f *File) scanWhole(sel point.Selector) cursor {
	sel.Fields, sel.Skip = 0, sel.Skip&point.FirstFields(f.Fields())
	return f.whole.Scan(sel)
}

// Open returns the annex that a source has, with one holder. The source stays the caller's.
func Open(a catalog.Annex, source io.ReaderAt, where string, cache *block.Cache) (*File, error) {
	rows := source
	if a.HistoryBytes > 0 {
		rows = struct{ io.ReaderAt }{source} // The history proves whose the block is, so it must not pass for a whole sealed file.
	}
	reader, err := block.Open[point.Series](rows, a.Bytes-a.HistoryBytes, where, cache)
	if err != nil {
		return nil, err
	}
	changes, err := trail.Open(source, a.Bytes, a.HistoryBytes, where)
	if err != nil {
		return nil, err
	}
	f := &File{Annex: a, whole: reader, points: reader.Narrowed(FieldsAmong(reader.Info().Fields)), history: changes, source: source}
	if amends(f) {
		f.points = f.points.WithOverlap(overlapOf(f.Fields()))
	}
	f.Free = func() {}
	f.Retain()
	return f, nil
}

// Of returns the annex of a posting, in memory of its own and with one holder. It fails if the posting is malformed.
func Of(p entry.Posting, cache *block.Cache) (*File, error) {
	body := bytes.Clone(p.Body)
	sizes := catalog.Block{Bytes: int64(len(body)), HistoryBytes: trail.SizeIn(body)}
	f, err := Open(catalog.Annex{Block: sizes, Amends: p.Amends}, bytes.NewReader(body), "a posting", cache)
	if err != nil {
		// The log has its own checksums, so this is no damage that a peer's file could mend.
		return nil, fmt.Errorf("a posting is malformed: %s", err.Error())
	}
	info := f.points.Info()
	if info.Fields < 1 || info.Rows != p.Points+p.Amends {
		return nil, fmt.Errorf("a posting has %d rows of %d fields, and should have %d rows", info.Rows, info.Fields, p.Points+p.Amends)
	}
	f.Annex, f.body, f.after = describe(p, info), body, p.After
	return f, nil
}

// describe returns what a catalog lists for a posting, given the description of its body.
func describe(p entry.Posting, body block.Info) catalog.Annex {
	a := catalog.Annex{PostedFrom: p.Posted, PostedTo: p.Posted + catalog.PostedUnit, Amends: p.Amends}
	a.From, a.To, a.Points, a.Bytes = body.From, body.To, p.Points, int64(len(p.Body))
	a.HistoryBytes = trail.SizeIn(p.Body)
	a.Dates = catalog.Dates{FirstDate: p.Date, LastDate: p.Date, PunctualFrom: p.PunctualFrom}
	a.Name = disk.NameOf(a.Label(), p.Body)
	return a
}

// Scan returns the selected rows as whole points, whatever a later annex has for them.
func (f *File) Scan(sel point.Selector) point.Cursor[point.Series] {
	return f.points.Scan(sel)
}

// A Visit takes whole points of one version.
type Visit = func(*point.Series, point.Version) error

// Each passes on all the file's rows, with at least so many fields.
func (f *File) Each(fields int, visit Visit) error {
	return block.Each(f.scanWhole(everything), Unpack(fields, visit))
}

// Unpack returns a function that takes pieces with all the columns of an annex, and passes on their points with at least so many fields.
func Unpack(fields int, visit Visit) func(*point.Series) error {
	return func(rows *point.Series) error {
		own := FieldsAmong(len(rows.Values))
		return ByVersion(rows, own, max(fields, own), visit)
	}
}

// ByVersion passes on each run of rows with one version, padded to some width. The rows have so many fields, and then the posted time and
// the version.
func ByVersion(rows *point.Series, fields, width int, visit Visit) (err error) {
	for from, to := 0, 1; from < len(rows.Times) && err == nil; to++ {
		if to < len(rows.Times) && versionIn(rows, fields, to) == versionIn(rows, fields, from) {
			continue
		}
		run := point.Series{Meter: rows.Meter, Partition: rows.Partition, Times: rows.Times[from:to], Values: make([][]point.Value, width)}
		for field := range fields {
			run.Values[field] = rows.Values[field][from:to]
		}
		block.Pad(&run, fields)
		err, from = visit(&run, versionIn(rows, fields, from)), to
	}
	return err
}

// versionIn returns the version of a row, whose hidden columns follow so many fields.
func versionIn(rows *point.Series, fields, row int) point.Version {
	first, second := rows.Values[fields+versionColumn][row], rows.Values[fields+laterVersionColumn][row]
	if first == point.Missing {
		return point.Version{}
	}
	return point.VersionOf(numberIn(first), numberIn(second))
}

// Remains passes on the points of every sound page of a damaged annex, with at least so many fields, and returns how many rows
// those were.
func Remains(source io.ReaderAt, size int64, fields int, visit Visit) (rows int64, err error) {
	unpack := Unpack(fields, visit)
	err = block.Remains(source, size, 0, func(series *point.Series) error {
		rows += int64(len(series.Times))
		return unpack(series)
	})
	return rows, err
}
