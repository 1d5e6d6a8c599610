// Package parquetfile writes the rows of answers as Parquet. The columns are the same for points and summaries.
package parquetfile

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math"
	"reflect"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
)

const (
	// batchRows are gathered before the columns are encoded.
	batchRows = 256
	// GroupBytes is the encoded size at which a row group is written, and groupRows its most rows.
	GroupBytes, groupRows = 4 << 20, 1 << 20
	// The columns' pages share allPageBytes, and each has mostPageBytes at most.
	allPageBytes, mostPageBytes = 4 << 20, 128 << 10
	// UsualMemory is about that of a new Writer with three fields.
	UsualMemory = 13 << 20
	// A column holds footerBytes for each row group until the end.
	footerBytes = 2 << 10
)

// These columns follow those of the meter or the labels. Each field's mean follows, and then figuresPerField for each field.
const (
	timeColumn = iota
	endColumn
	countColumn
	firstMeanColumn

	figuresPerField = 4
)

var codec = &zstd.Codec{Level: zstd.SpeedFastest}

// Columns says which a file has.
type Columns struct {
	Fields []string
	// IDsOnly leaves only the meter, and Posted adds that time.
	IDsOnly, Posted bool
	// If Labelled is set, Labels take the place of the meter. Figures, if set, take that of the fields.
	Labelled bool
	Labels   []string
	Figures  *query.Figures
}

func (c Columns) keys() []string {
	if c.Labelled {
		return c.Labels
	}
	return []string{"meter"}
}

// schema is derived from a struct type, because a parquet.Group would sort the columns by name.
func (c Columns) schema() *parquet.Schema {
	var columns []reflect.StructField
	add := func(name, options string, kind any) {
		columns = append(columns, reflect.StructField{
			Name: fmt.Sprint("C", len(columns)), Type: reflect.TypeOf(kind), Tag: reflect.StructTag(`parquet:"` + name + ",optional" + options + `"`),
		})
	}
	for _, name := range c.keys() {
		add(name, ",dict", "")
	}
	if !c.IDsOnly && (c.Figures == nil || c.Figures.Timed) {
		add("time", ",timestamp(nanosecond)", int64(0))
		add("end", ",timestamp(nanosecond)", int64(0))
	}
	if c.Figures != nil {
		for _, figure := range c.Figures.Columns {
			add(figure.Name, "", figureTypes[figure.Kind])
		}
	} else if !c.IDsOnly {
		add("count", "", int64(0))
		for _, name := range c.Fields {
			add(name, "", 0.0)
		}
		for _, name := range c.Fields {
			add(name+".count", "", int64(0))
			for _, part := range []string{".min", ".max", ".sum"} {
				add(name+part, "", 0.0)
			}
		}
	}
	if c.Posted {
		add("posted", ",timestamp(nanosecond)", int64(0))
	}
	return parquet.NewSchema("readings", parquet.SchemaOf(reflect.New(reflect.StructOf(columns)).Interface()))
}

// Writer writes one file. Until Close that has no footer, so no reader takes it.
type Writer struct {
	file    *parquet.GenericWriter[any]
	columns Columns
	keys    int // how many hold the meter or the labels
	// batch holds the rows that are not yet encoded, by column. A cell that is not set is null.
	batch   [][batchRows]parquet.Value
	batched int
	// The open row group has so many rows, and began at this size of the file.
	grouped          int
	groupStart, size int64
	groups           int
}

// NewWriter returns a Writer that writes each row group to out as it ends.
func NewWriter(out io.Writer, columns Columns) *Writer {
	schema := columns.schema()
	width := len(schema.Columns())
	// fastparquet cannot read all pages of version 2, nor timestamps coded as differences.
	file := parquet.NewGenericWriter[any](out, schema, parquet.Compression(codec), parquet.PageBufferSize(min(mostPageBytes, allPageBytes/width)), parquet.DataPageVersion(1))
	return &Writer{file: file, columns: columns, keys: len(columns.keys()), batch: make([][batchRows]parquet.Value, width)}
}

// SetMetadata puts a text into the footer.
func (w *Writer) SetMetadata(key, value string) { w.file.SetKeyValueMetadata(key, value) }

// Size returns about how long the file is so far.
func (w *Writer) Size() int64 { return w.size }

// Memory returns about the most that the Writer holds until its next row group begins.
func (w *Writer) Memory() int {
	return 2*min(allPageBytes, len(w.batch)*mostPageBytes) + 2*GroupBytes + w.groups*len(w.batch)*footerBytes
}

// Add writes the first n rows of a run. End returns where the summary that starts at a time ends.
func (w *Writer) Add(r *query.Rows, n int, end func(start int64) int64) error {
	key := bytes.Clone(r.Meter)
	for i := range n {
		switch w.setKey(key); {
		case w.columns.IDsOnly:
		case w.columns.Figures != nil:
			w.setFigures(r, i, end)
		case r.Unheard():
			w.set(w.keys+countColumn, parquet.Int64Value(0))
		default:
			w.setRow(r, i, end)
		}
		if w.batched++; w.batched == batchRows {
			if err := w.encodeBatch(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *Writer) setRow(r *query.Rows, i int, end func(start int64) int64) {
	w.set(w.keys+timeColumn, parquet.Int64Value(r.Times[i]))
	if r.Posted != nil {
		w.set(len(w.batch)-1, parquet.Int64Value(r.Posted[i]))
	}
	if r.Raw() {
		w.set(w.keys+countColumn, parquet.Int64Value(1))
		for f, values := range r.Values {
			if values[i] != point.Missing {
				w.set(w.keys+firstMeanColumn+f, parquet.DoubleValue(values[i].Float()))
			}
		}
		return
	}
	w.set(w.keys+endColumn, parquet.Int64Value(end(r.Times[i])))
	w.set(w.keys+countColumn, parquet.Int64Value(r.Counts[i]))
	for f := range r.Fields {
		field, figures := &r.Fields[f], w.keys+firstMeanColumn+len(r.Fields)+figuresPerField*f
		w.set(figures, parquet.Int64Value(field.Counts[i]))
		if field.Counts[i] == 0 {
			continue
		}
		w.setFigure(w.keys+firstMeanColumn+f, query.Mean.Of(field, i))
		for n, v := range [...]point.Value{field.Min[i], field.Max[i], field.Sum[i]} {
			w.setFigure(figures+1+n, v.Float())
		}
	}
}

// setFigure leaves one that has overflowed null.
func (w *Writer) setFigure(column int, figure float64) {
	if math.Abs(figure) <= math.MaxFloat64 {
		w.set(column, parquet.DoubleValue(figure))
	}
}

// set gives the current row its value in a column.
func (w *Writer) set(column int, value parquet.Value) {
	w.batch[column][w.batched] = value.Level(0, 1, column)
}

func (w *Writer) encodeBatch() error {
	rows := w.batched
	w.batched, w.grouped = 0, w.grouped+rows
	for i, column := range w.file.ColumnWriters() {
		if _, err := column.WriteRowValues(w.batch[i][:rows]); err != nil {
			return err
		}
		clear(w.batch[i][:rows])
	}
	if w.size = w.file.Size(); w.grouped < groupRows && w.size-w.groupStart < GroupBytes {
		return nil
	}
	err := w.file.Flush()
	w.grouped, w.groupStart, w.groups = 0, w.file.Size(), w.groups+1
	return err
}

// Close writes the rest of the file.
func (w *Writer) Close() error { return cmp.Or(w.encodeBatch(), w.file.Close()) }

// ReadFooter returns how many rows a file has, and the text under a key of its metadata.
func ReadFooter(source io.ReaderAt, size int64, key string) (rows int64, value string, _ error) {
	file, err := parquet.OpenFile(source, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.SkipMagicBytes(true))
	if err != nil {
		return 0, "", err
	}
	value, _ = file.Lookup(key)
	return file.NumRows(), value, nil
}
