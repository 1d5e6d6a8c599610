package parquettable

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

var errUnsupported = errors.New("is not supported")

// checkCodecs names a compression that the library lacks, which it would fail at as it does at damage.
func checkCodecs(f *parquet.File) error {
	for _, group := range f.Metadata().RowGroups {
		for _, chunk := range group.Columns {
			if codec := chunk.MetaData.Codec; codec == format.Lz4 || codec == format.LZO {
				return fmt.Errorf("the Parquet file's compression, %s, %w; write it with snappy, zstd, gzip, brotli or lz4_raw", codec, errUnsupported)
			}
		}
	}
	return nil
}

// holdsLocalTimes reports whether the footer shows that a column's 96-bit times have no zone, as pandas can. Otherwise they are in UTC.
func holdsLocalTimes(f *parquet.File, name string) bool {
	type pandasColumn struct {
		Name string `json:"field_name"`
		Type string `json:"pandas_type"`
	}
	return slices.ContainsFunc(f.Metadata().KeyValueMetadata, func(entry format.KeyValue) bool {
		var frame struct {
			Columns []pandasColumn `json:"columns"`
		}
		return entry.Key == "pandas" && json.Unmarshal([]byte(entry.Value), &frame) == nil && slices.Contains(frame.Columns, pandasColumn{name, "datetime"})
	})
}

// holdsHalves reports whether a column has floats of 16 bits. The library gives those as plain bytes, which could pass for digits.
func holdsHalves(f *parquet.File, name string) bool {
	return slices.ContainsFunc(f.Metadata().Schema, func(element format.SchemaElement) bool {
		_, isHalf := element.LogicalType.Value.(*format.Float16Type)
		return element.Name == name && isHalf
	})
}

// hasNulls reports whether the footer counts nulls in a column. If its schema allows none, its values would be read into the wrong rows.
func hasNulls(f *parquet.File, column int) bool {
	return slices.ContainsFunc(f.Metadata().RowGroups, func(group format.RowGroup) bool {
		return group.Columns[column].MetaData.Statistics.NullCount > 0
	})
}
