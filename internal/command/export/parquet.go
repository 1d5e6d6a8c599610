package export

import (
	"fmt"
	"io"
	"reflect"

	"github.com/parquet-go/parquet-go"

	"github.com/veltra-grid/wattshed/client"
)

const (
	rowsPerWrite = 1024
	// rowsPerGroup bounds what the writer holds in memory.
	rowsPerGroup = 1 << 20
)

// Parquet writes the columns of a router's CSV: meter, time, end, count, each
// field's value or mean, and then each field's count, min, max and sum, which only
// summaries have. An incomplete answer leaves the file without its footer, so no reader takes it.
func Parquet(out io.Writer, rows *client.Rows, fields []string) error {
	writer := parquet.NewWriter(out, schema(fields), parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(rowsPerGroup))
	held := make([]parquet.Row, rowsPerWrite)
	for more := true; more; {
		n := 0
		for ; n < len(held) && rows.Next(); n++ {
			held[n] = appendRow(held[n][:0], rows.Row(), fields)
		}
		if _, err := writer.WriteRows(held[:n]); err != nil {
			return err
		}
		more = n == len(held)
	}
	if rows.Err() != nil {
		return rows.Err()
	}
	return writer.Close()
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

func appendRow(dst parquet.Row, row *client.Row, fields []string) parquet.Row {
	add := func(present bool, value parquet.Value) {
		if present {
			dst = append(dst, value.Level(0, 1, len(dst)))
		} else {
			dst = append(dst, parquet.NullValue().Level(0, 0, len(dst)))
		}
	}
	add(row.Meter != "", parquet.ByteArrayValue([]byte(row.Meter)))
	if len(fields) > 0 {
		add(true, parquet.Int64Value(row.Time.UnixNano()))
		add(row.IsSummary(), parquet.Int64Value(row.End.UnixNano()))
		add(true, parquet.Int64Value(row.Count))
	}
	for _, name := range fields {
		f := field(row, name)
		add(f.Count > 0, parquet.DoubleValue(f.Mean()))
	}
	for _, name := range fields {
		f := field(row, name)
		add(row.IsSummary(), parquet.Int64Value(f.Count))
		for _, value := range [...]float64{f.Min, f.Max, f.Sum} {
			add(row.IsSummary() && f.Count > 0, parquet.DoubleValue(value))
		}
	}
	return dst
}
