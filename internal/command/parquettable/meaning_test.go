package parquettable

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/uncompressed"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"

	"github.com/veltra-grid/wattshed/internal/command/csvimport"
)

type reading[Meter, Time, Load any] struct {
	Meter   Meter   `parquet:"meter"`
	Time    Time    `parquet:"time"`
	Load    Load    `parquet:"load"`
	Voltage float64 `parquet:"voltage"`
}

// hadoopLZ4 marks pages with a compression that the library cannot read.
type hadoopLZ4 struct{ uncompressed.Codec }

func (*hadoopLZ4) CompressionCodec() format.CompressionCodec { return format.Lz4 }

func expect[Row any](t *testing.T, want string, rows []Row, options ...parquet.WriterOption) {
	t.Helper()
	var file bytes.Buffer
	if err := parquet.Write(&file, rows, options...); err != nil {
		t.Fatal(err)
	}
	if got := fmt.Sprint(readAll(file.Bytes(), time.FixedZone("", 7200))); !strings.Contains(got, want) {
		t.Errorf("%v gave %s, want %s", rows, got, want)
	}
}

func TestCellsGetTheChecksOfCSV(t *testing.T) {
	const at = 1782900000
	type texts = []reading[string, int64, string]
	expect(t, "{voltage 230.125} {load 1.25}", texts{{"a", at, "1,250", 230.125}, {"b", at, "0,5", 1}})
	expect(t, "--decimal", texts{{"a", at, "1,250", 230.5}})
	expect(t, "id is missing", texts{{"nan", at, "1", 1}})
	expect(t, "changed by a spreadsheet", texts{{"3002.0", at, "1", 1}})
	expect(t, "compression, LZ4, is not supported", texts{{"a", at, "1", 1}}, parquet.Compression(new(hadoopLZ4)))
	expect(t, `"3000" 2026-07-01T10:00:00Z [{load -0.005}]`, []struct {
		Meter int64 `parquet:"meter,decimal(10:18)"`
		Time  int64 `parquet:"time,decimal(3:18)"`
		Load  int64 `parquet:"load,decimal(4:18)"`
	}{{3000e10, at * 1000, -50}})
	expect(t, "several quantities", []struct {
		Meter         string
		Time, Channel int64
		Load          float64
	}{{"a", at, 1, 1.5}, {"a", at + 900, 2, 7.5}})
}

func TestTheFooterSaysWhetherA96BitTimeIsInUTC(t *testing.T) {
	rows := []reading[string, deprecated.Int96, float64]{{"a", deprecated.Int96{0, 0, unixJulianDay + 20635}, 1, 1}}
	expect(t, "2026-07-01T00:00:00Z", rows)
	expect(t, "2026-06-30T22:00:00Z", rows, parquet.KeyValueMetadata("pandas", `{"columns":[{"field_name":"time","pandas_type":"datetime"}]}`))
	expect(t, "2026-07-01T00:00:00Z", rows, parquet.KeyValueMetadata("org.apache.spark.version", "4.1.2"))
	expect(t, "2026-07-01T00:00:00Z", rows, parquet.KeyValueMetadata("pandas", `{"columns":[{"field_name":"time","pandas_type":"datetimetz"}]}`))
}

func TestADayMayEndAt24(t *testing.T) {
	expect(t, "2026-07-01T22:00:00Z", []struct {
		Meter string
		Date  int32 `parquet:"date,date"`
		Time  int64 `parquet:"time,time(microsecond)"`
		Load  float64
	}{{"a", 20635, day.Microseconds(), 1}})
}

// DuckDB 1.5.1 wrote this file. Its ids are 32-bit, and their deltas take 33.
func TestDeltasMayBeWiderThanTheirColumn(t *testing.T) {
	file, err := os.ReadFile("testdata/wide-deltas.parquet")
	if err != nil {
		t.Fatal(err)
	}
	got := fmt.Sprint(readAll(file, time.UTC))
	for i := range 300 {
		if want := fmt.Sprintf(`"%d" 2026-07-01T10:00:00Z [{load %d}]`, 1_000_000_000+i*i*7919*104729%3_000_000_000, i); !strings.Contains(got, want) {
			t.Fatalf("%s is not in %s", want, got)
		}
	}
}

func TestANestedColumnIsListedAsLeftOut(t *testing.T) {
	file := fileOf(t, []stored{{}})
	table, err := Open(t.Context(), bytes.NewReader(file), int64(len(file)))
	if err != nil {
		t.Fatal(err)
	}
	rows, err := csvimport.NewTableReader(table, csvimport.Options{Fields: []string{"voltage", "load", "energy", "pulses"}})
	if err != nil {
		t.Fatal(err)
	}
	if got := fmt.Sprint(rows.Unused()); got != "[notes]" {
		t.Errorf("the columns left out are %s", got)
	}
}

// fastparquet 2025.12.0 and pyarrow wrote these files. Each has rows of the meters a, b and c, and one whose meter is null.
func TestFilesOfOtherWriters(t *testing.T) {
	const rows = `[{load 1.5}] 2 "b" 2026-07-01T10:00:01Z [{load -0.25}] 3 "c" 2026-07-01T10:00:02Z [{load 2048}]] line 4: the meter id is empty`
	for name, want := range map[string]string{"padded": rows, "halves": rows, "nulls-in-a-required-column": "may have no nulls"} {
		file, err := os.ReadFile("testdata/" + name + ".parquet")
		if err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(readAll(file, time.UTC)); !strings.Contains(got, want) {
			t.Errorf("%s gave %s", name, got)
		}
	}
}
