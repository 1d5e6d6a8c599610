package export

import (
	"cmp"
	"fmt"
	"io"
	"reflect"
	"slices"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"

	"github.com/veltra-grid/wattshed/client"
)

const (
	rowsPerWrite = 1 << 12
	// rowsPerGroup bounds what the writer holds in memory.
	rowsPerGroup = 1 << 20
)

// Parquet writes the columns of a router's CSV: meter, time, end, count, each
// field's value or mean, and then each field's count, min, max and sum, which only
// summaries have. An incomplete answer leaves the file without its footer, so no reader takes it.
func Parquet(out io.Writer, rows *client.Rows, fields []string) error {
	writer := parquet.NewWriter(out, schema(fields), parquet.Compression(&parquet.Zstd))
	// One batch is gathered while the columns of the other are encoded, side by side.
	width := len(writer.ColumnWriters())
	batches := [2]columns{make(columns, width), make(columns, width)}
	var encoding errgroup.Group
	for turn, n := 0, rowsPerWrite; n == rowsPerWrite; turn++ {
		batch := batches[turn%2]
		n = batch.gather(rows, fields)
		err := encoding.Wait()
		if err == nil && turn*rowsPerWrite%rowsPerGroup == 0 {
			err = writer.Flush()
		}
		if err != nil {
			return err
		}
		for i, values := range batch {
			values = values[:n]
			encoding.Go(func() error { return encode(writer.ColumnWriters()[i], i, values) })
		}
	}
	if err := cmp.Or(encoding.Wait(), rows.Err()); err != nil {
		return err
	}
	return writer.Close()
}

func encode(writer *parquet.ColumnWriter, column int, values []parquet.Value) error {
	null := parquet.NullValue().Level(0, 0, column)
	for i := range values {
		if values[i].IsNull() {
			values[i] = null
		} else {
			values[i] = values[i].Level(0, 1, column)
		}
	}
	_, err := writer.WriteRowValues(values)
	return err
}

// columns holds the values of some rows, by column. Those that no row has set are null.
type columns [][]parquet.Value

// gather replaces the rows by the next ones, at most rowsPerWrite, and returns how many those are.
func (c columns) gather(rows *client.Rows, fields []string) (n int) {
	for i := range c {
		c[i] = slices.Grow(c[i][:0], rowsPerWrite)[:rowsPerWrite]
		clear(c[i])
	}
	for ; n < rowsPerWrite && rows.Next(); n++ {
		c.setRow(n, rows.Row(), fields)
	}
	return n
}

// schema is derived from a struct type, because a parquet.Group would sort the columns by name.
func schema(fields []string) *parquet.Schema {
	var columns []reflect.StructField
	add := func(tag string, kind any) {
		columns = append(columns, reflect.StructField{
			Name: fmt.Sprint("C", len(columns)), Type: reflect.TypeOf(kind), Tag: reflect.StructTag(`parquet:"` + tag + `"`),
		})
	}
	add("meter,optional,dict", "")
	if len(fields) > 0 {
		add("time,optional,delta,timestamp(nanosecond)", int64(0))
		add("end,optional,delta,timestamp(nanosecond)", int64(0))
		add("count,optional,delta", int64(0))
	}
	for _, name := range fields {
		add(name+",optional", 0.0)
	}
	for _, name := range fields {
		add(name+".count,optional,delta", int64(0))
		for _, part := range []string{".min", ".max", ".sum"} {
			add(name+part+",optional", 0.0)
		}
	}
	return parquet.NewSchema("readings", parquet.SchemaOf(reflect.New(reflect.StructOf(columns)).Interface()))
}

// The schema begins with these columns. Each field's mean follows, and then figuresPerField for each field.
const (
	meterColumn = iota
	timeColumn
	endColumn
	countColumn
	firstMeanColumn

	figuresPerField = 4
)

// setRow fills row n of the columns.
func (c columns) setRow(n int, row *client.Row, fields []string) {
	if row.Meter != "" {
		c[meterColumn][n] = parquet.ValueOf(row.Meter)
	}
	if len(fields) == 0 {
		return
	}
	c[timeColumn][n], c[countColumn][n] = parquet.Int64Value(row.Time.UnixNano()), parquet.Int64Value(row.Count)
	if row.IsSummary() {
		c[endColumn][n] = parquet.Int64Value(row.End.UnixNano())
	}
	for i, name := range fields {
		f, figures := field(row, name), c[firstMeanColumn+len(fields)+figuresPerField*i:]
		if f.Count > 0 {
			c[firstMeanColumn+i][n] = parquet.DoubleValue(f.Mean())
		}
		if !row.IsSummary() {
			continue
		}
		figures[0][n] = parquet.Int64Value(f.Count)
		if f.Count > 0 {
			figures[1][n], figures[2][n], figures[3][n] = parquet.DoubleValue(f.Min), parquet.DoubleValue(f.Max), parquet.DoubleValue(f.Sum)
		}
	}
}
