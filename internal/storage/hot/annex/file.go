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

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
)

// An annex is a block file whose rows have these columns after the fields. Both hold whole numbers.
const (
	// postedColumn is when the row was posted, in units of catalog.PostedUnit after the annex's PostedFrom.
	postedColumn = iota
	// priorColumn is the point.FieldSet that the point had before the annex's first posting. It is empty for a new point.
	priorColumn
	// HiddenColumns is how many such columns there are.
	HiddenColumns
)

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
	reader *block.Reader[point.Series]
	source io.ReaderAt
	body   []byte // nil unless the file is only in memory
}

func (f *File) fields() int { return f.reader.Info().Fields - HiddenColumns }

// Open returns the annex that a source has, with one holder. The source stays the caller's.
func Open(a catalog.Annex, source io.ReaderAt, where string, cache *block.Cache) (*File, error) {
	reader, err := block.Open[point.Series](source, a.Bytes, where, cache)
	if err != nil {
		return nil, err
	}
	f := &File{Annex: a, reader: reader, source: source}
	f.Free = func() {}
	f.Retain()
	return f, nil
}

// Of returns the annex of a posting, in memory of its own and with one holder. It fails if the posting is malformed.
func Of(p entry.Posting, fields int, cache *block.Cache) (*File, error) {
	body := bytes.Clone(p.Body)
	a := catalog.Annex{PostedFrom: p.Posted, PostedTo: p.Posted + catalog.PostedUnit, Amends: p.Amends}
	a.Points, a.Bytes = p.Points, int64(len(body))
	f, err := Open(a, bytes.NewReader(body), "a posting", cache)
	if err != nil {
		// The log has its own checksums, so this is no damage that a peer's file could mend.
		return nil, fmt.Errorf("a posting is malformed: %s", err.Error())
	}
	info := f.reader.Info()
	if f.fields() != fields || info.Rows != p.Points+p.Amends {
		return nil, fmt.Errorf("a posting has %d rows of %d fields, and should have %d of %d", info.Rows, f.fields(), p.Points+p.Amends, fields)
	}
	f.From, f.To, f.body = info.From, info.To, body
	f.Name = disk.NameOf(f.Label(), body)
	return f, nil
}

// Scan returns the selected rows as whole points, whatever a later annex has for them.
func (f *File) Scan(sel point.Selector) point.Cursor[point.Series] {
	return Narrow(f.reader.Scan(sel), f.fields())
}

// Rows returns all the file's rows as whole points.
func (f *File) Rows() (*batch.Points, error) {
	points, values := &batch.Points{Fields: f.fields()}, make([]point.Value, f.fields())
	return points, block.Each(f.Scan(everything), func(series *point.Series) error {
		for row, time := range series.Times {
			for field := range values {
				values[field] = series.Values[field][row]
			}
			points.Add(series.Partition, series.Meter, time, values)
		}
		return nil
	})
}

// Remains passes on the points of every sound page of a damaged annex, and returns how many rows those were.
func Remains(source io.ReaderAt, size int64, fields int, visit func(*point.Series) error) (rows int64, err error) {
	err = block.Remains(source, size, fields+HiddenColumns, func(series *point.Series) error {
		narrowed := *series
		rows, narrowed.Values = rows+int64(len(series.Times)), series.Values[:fields]
		return visit(&narrowed)
	})
	return rows, err
}
