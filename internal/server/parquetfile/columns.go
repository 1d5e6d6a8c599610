package parquetfile

import (
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

// These columns follow those of the meter or the labels. Each field's mean follows, and then figuresPerField for each field.
const (
	timeColumn = iota
	endColumn
	countColumn
	firstMeanColumn

	figuresPerField = 4
)

var (
	textType = parquet.String().Type()

	figureTypes = [...]parquet.Type{plan.Number: parquet.DoubleType, plan.Integer: parquet.Int(64).Type(), plan.Flag: parquet.BooleanType, plan.Word: textType}
)

// Columns says which a file has.
type Columns struct {
	Fields []string
	// IDsOnly leaves only the meter, and Posted adds that time.
	IDsOnly, Posted bool
	// Microseconds is set if the times are to count those, as Spark needs.
	Microseconds bool
	// Keys name the first columns, which by default are only the meter's. That comes before the labels', unless NoMeters is set.
	Keys     []string
	NoMeters bool
	// Figures, if set, take the place of the fields.
	Figures *query.Figures
}

func (c Columns) keys() []string {
	if c.NoMeters || len(c.Keys) > 0 {
		return c.Keys
	}
	return []string{"meter"}
}

// empty returns the file's columns in order, with no rows.
func (c Columns) empty() (all []column) {
	add := func(kind parquet.Type, names ...string) {
		for _, name := range names {
			all = append(all, column{name: name, kind: kind})
		}
	}
	number, integer := figureTypes[plan.Number], figureTypes[plan.Integer]
	timeType := parquet.Timestamp(parquet.Nanosecond).Type()
	if c.Microseconds {
		timeType = parquet.Timestamp(parquet.Microsecond).Type()
	}
	add(textType, c.keys()...)
	if !c.IDsOnly && (c.Figures == nil || c.Figures.Timed) {
		add(timeType, "time", "end")
	}
	if c.Figures != nil {
		for _, figure := range c.Figures.Columns {
			add(figureTypes[figure.Type], figure.Name)
		}
	} else if !c.IDsOnly {
		add(integer, "count")
		add(number, c.Fields...)
		for _, name := range c.Fields {
			add(integer, name+".count")
			add(number, name+".min", name+".max", name+".sum")
		}
	}
	if c.Posted {
		add(timeType, "posted")
	}
	return all
}

// schemaOf describes some columns for a footer. Any cell may be null.
func schemaOf(columns []column) []format.SchemaElement {
	schema := []format.SchemaElement{{Name: "readings", NumChildren: thrift.New(int32(len(columns)))}}
	for i := range columns {
		c := &columns[i]
		element := format.SchemaElement{Name: c.name, Type: thrift.New(c.physical()), RepetitionType: thrift.New(format.Optional)}
		if logical := c.kind.LogicalType(); logical != nil {
			element.LogicalType = *logical
		}
		if converted := c.kind.ConvertedType(); converted != nil {
			element.ConvertedType.Set(*converted)
		}
		schema = append(schema, element)
	}
	return schema
}
