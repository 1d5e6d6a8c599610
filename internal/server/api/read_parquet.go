package api

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"net/http"
	"reflect"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
)

const (
	// parquetBatchRows are gathered before the columns are encoded.
	parquetBatchRows = 1024
	// parquetGroupBytes is the encoded size at which a row group is sent, and parquetGroupRows its most rows.
	parquetGroupBytes = 4 << 20
	parquetGroupRows  = 1 << 20
	// A column holds parquetColumnBytes while it is written, and parquetFooterBytes for each row group until the end.
	parquetPageBytes   = 128 << 10
	parquetColumnBytes = 2 * parquetPageBytes
	parquetFooterBytes = 2 << 10
)

// The schema begins with these columns. Each field's mean follows, and then figuresPerField for each field.
const (
	meterColumn = iota
	timeColumn
	endColumn
	countColumn
	firstMeanColumn

	figuresPerField = 4
)

var parquetCodec = &zstd.Codec{Level: zstd.SpeedFastest}

// parquetFormat spells an answer with the columns of csvFormat. One that fails has no footer, so no reader takes it.
type parquetFormat struct {
	form   *readForm
	answer *query.Answer
	writer *parquet.GenericWriter[any]
	out    appender
	err    error

	// batch holds the rows that are not yet encoded, by column. A column's missing end stands for nulls.
	batch     [][]parquet.Value
	batchRows int
	groupRows int
	// groupStart is the file's size where the row group began.
	groupStart int64
}

// appender is a writer that appends to a slice.
type appender []byte

func (a *appender) Write(p []byte) (int, error) {
	*a = append(*a, p...)
	return len(p), nil
}

func newParquetFormat(form *readForm, answer *query.Answer) *parquetFormat {
	p := &parquetFormat{form: form, answer: answer}
	options := []parquet.WriterOption{
		parquetSchema(form.idsOnly, answer), parquet.Compression(parquetCodec), parquet.PageBufferSize(parquetPageBytes),
		// fastparquet cannot read all pages of version 2, nor timestamps coded as differences.
		parquet.DataPageVersion(1),
	}
	extent := http.Header{}
	setExtentHeaders(extent, form, answer)
	for name := range extent {
		options = append(options, parquet.KeyValueMetadata(name, strings.Join(extent[name], " ")))
	}
	p.writer = parquet.NewGenericWriter[any](&p.out, options...)
	p.batch = make([][]parquet.Value, len(p.writer.ColumnWriters()))
	p.err = answer.Reserve(len(p.batch)*parquetColumnBytes + 2*parquetGroupBytes)
	return p
}

// parquetSchema is derived from a struct type, because a parquet.Group would sort the columns by name.
func parquetSchema(idsOnly bool, answer *query.Answer) *parquet.Schema {
	fields := answer.Fields
	var columns []reflect.StructField
	add := func(name, options string, kind any) {
		columns = append(columns, reflect.StructField{
			Name: fmt.Sprint("C", len(columns)), Type: reflect.TypeOf(kind), Tag: reflect.StructTag(`parquet:"` + name + ",optional" + options + `"`),
		})
	}
	add("meter", ",dict", "")
	if !idsOnly {
		add("time", ",timestamp(nanosecond)", int64(0))
		add("end", ",timestamp(nanosecond)", int64(0))
		add("count", "", int64(0))
		for _, name := range fields {
			add(name, "", 0.0)
		}
		for _, name := range fields {
			add(name+".count", "", int64(0))
			for _, part := range []string{".min", ".max", ".sum"} {
				add(name+part, "", 0.0)
			}
		}
	}
	if answer.IsFeed() {
		add("posted", ",timestamp(nanosecond)", int64(0))
	}
	return parquet.NewSchema("readings", parquet.SchemaOf(reflect.New(reflect.StructOf(columns)).Interface()))
}

// next is the answer's Next, but fails once the file cannot be written.
func (p *parquetFormat) next() (*query.Rows, error) {
	if p.err != nil {
		return nil, p.err
	}
	return p.answer.Next()
}

func (p *parquetFormat) begin(dst []byte, header http.Header) []byte {
	header.Set("Content-Type", "application/vnd.apache.parquet")
	setExtentHeaders(header, p.form, p.answer)
	return dst
}

func (*parquetFormat) fork() rowFormat { return nil }

func (p *parquetFormat) appendRows(dst []byte, r *query.Rows) []byte {
	p.out = dst
	meter := parquet.ByteArrayValue(bytes.Clone(r.Meter))
	for i := range r.Times {
		if len(r.Meter) > 0 {
			p.set(meterColumn, meter)
		}
		if !p.form.idsOnly {
			p.setRow(r, i)
		}
		p.batchRows++
		if p.batchRows == parquetBatchRows {
			p.err = cmp.Or(p.err, p.encodeBatch())
		}
		if p.form.idsOnly {
			break
		}
	}
	return p.out
}

func (p *parquetFormat) setRow(r *query.Rows, i int) {
	p.set(timeColumn, parquet.Int64Value(r.Times[i]))
	if r.Posted != nil {
		p.set(len(p.batch)-1, parquet.Int64Value(r.Posted[i]))
	}
	if r.Raw() {
		p.set(countColumn, parquet.Int64Value(1))
		for f, values := range r.Values {
			if values[i] != point.Missing {
				p.set(firstMeanColumn+f, parquet.DoubleValue(values[i].Float()))
			}
		}
		return
	}
	p.set(endColumn, parquet.Int64Value(p.answer.End(r.Times[i])))
	p.set(countColumn, parquet.Int64Value(r.Counts[i]))
	for f := range r.Fields {
		field, figures := &r.Fields[f], firstMeanColumn+len(r.Fields)+figuresPerField*f
		p.set(figures, parquet.Int64Value(field.Counts[i]))
		if field.Counts[i] == 0 {
			continue
		}
		p.setFigure(firstMeanColumn+f, query.Mean.Of(field, i))
		for n, v := range [...]point.Value{field.Min[i], field.Max[i], field.Sum[i]} {
			p.setFigure(figures+1+n, v.Float())
		}
	}
}

// setFigure leaves one that has overflowed null.
func (p *parquetFormat) setFigure(column int, figure float64) {
	if !math.IsInf(figure, 0) && !math.IsNaN(figure) {
		p.set(column, parquet.DoubleValue(figure))
	}
}

// set gives the current row a value.
func (p *parquetFormat) set(column int, v parquet.Value) {
	values := p.batch[column]
	if len(values) < p.batchRows {
		values = append(values, parquetNulls[len(values):p.batchRows]...)
	}
	p.batch[column] = append(values, v.Level(0, 1, column))
}

var parquetNulls [parquetBatchRows]parquet.Value

func (p *parquetFormat) encodeBatch() error {
	rows := p.batchRows
	p.batchRows, p.groupRows = 0, p.groupRows+rows
	for i, column := range p.writer.ColumnWriters() {
		values := p.batch[i]
		p.batch[i] = values[:0]
		for _, part := range [...][]parquet.Value{values, parquetNulls[len(values):rows]} {
			if _, err := column.WriteRowValues(part); err != nil {
				return err
			}
		}
	}
	if p.groupRows < parquetGroupRows && p.writer.Size()-p.groupStart < parquetGroupBytes {
		return nil
	}
	err := cmp.Or(p.answer.Reserve(len(p.batch)*parquetFooterBytes), p.writer.Flush())
	p.groupRows, p.groupStart = 0, p.writer.Size()
	return err
}

func (p *parquetFormat) end(dst []byte, err error) []byte {
	p.out = dst
	if err == nil && cmp.Or(p.encodeBatch(), p.writer.Close()) != nil {
		panic(http.ErrAbortHandler)
	}
	return p.out
}
