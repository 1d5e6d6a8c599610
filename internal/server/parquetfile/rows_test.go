package parquetfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

func minuteAfter(start int64) int64 { return start + 60e9 }

// drawValue draws from a few values for field 0, from so many that no dictionary pays for field 1, and nothing for field 2.
func drawValue(rng *rand.Rand, field int) point.Value {
	switch {
	case field == 2 || rng.IntN(9) == 0:
		return point.Missing
	case rng.IntN(50) == 0:
		return []point.Value{point.Zero, point.NegativeZero, point.FromFloat(-math.MaxFloat64)}[rng.IntN(3)]
	case field == 0:
		return point.FromDecimal(rng.Int64N(600)-300, 1)
	}
	return point.FromFloat(rng.NormFloat64())
}

func cellOf(f float64) parquet.Value {
	if math.IsNaN(f) || math.IsInf(f, 0) {
		return parquet.NullValue()
	}
	return parquet.DoubleValue(f)
}

// drawRun returns points or summaries of three fields, and the cells that a file should have for them.
func drawRun(rng *rand.Rand, raw bool) (r *query.Rows, want []parquet.Row) {
	r = new(query.Rows)
	if r.Meter, r.Fields = fmt.Appendf(nil, "m%d", rng.IntN(500)), make([]point.FieldSummaries, 3); raw {
		r.Values = make([][]point.Value, 3)
	}
	for range 1 + rng.IntN(300) {
		at, row := rng.Int64N(1e18), make(parquet.Row, 19)
		r.Times, r.Counts, want = append(r.Times, at), append(r.Counts, 2), append(want, row)
		if row[0], row[1], row[3] = parquet.ByteArrayValue(r.Meter), parquet.Int64Value(at), parquet.Int64Value(1); !raw {
			row[2], row[3] = parquet.Int64Value(minuteAfter(at)), parquet.Int64Value(2)
		}
		for field := range 3 {
			v, f, count, sum := drawValue(rng, field), &r.Fields[field], int64(0), point.Missing
			if row[4+field] = cellOf(v.Float()); raw {
				r.Values[field] = append(r.Values[field], v)
				continue
			}
			if v != point.Missing {
				count, sum = 2, point.FromFloat(2*v.Float())
			}
			f.Counts, f.Min, f.Max, f.Sum = append(f.Counts, count), append(f.Min, v), append(f.Max, v), append(f.Sum, sum)
			copy(row[7+4*field:], parquet.Row{parquet.Int64Value(count), cellOf(v.Float()), cellOf(v.Float()), cellOf(sum.Float())})
		}
	}
	return r, want
}

// checkFile compares every cell bit for bit, and the statistics by which a reader skips row groups. It returns how many of those there are.
func checkFile(t *testing.T, text []byte, want []parquet.Row) int {
	t.Helper()
	file, err := parquet.OpenFile(bytes.NewReader(text), int64(len(text)))
	if err != nil || file.NumRows() != int64(len(want)) {
		t.Fatalf("the file does not have %d rows: %v", len(want), err)
	}
	for g, group := range file.RowGroups() {
		own, reader, got := want[:group.NumRows()], group.Rows(), make([]parquet.Row, 1)
		for i, row := range own {
			n, err := reader.ReadRows(got)
			if n != 1 || !slices.EqualFunc(got[0], row, func(a, b parquet.Value) bool { return a.Kind() == b.Kind() && bytes.Equal(a.Bytes(), b.Bytes()) }) {
				t.Fatalf("row %d of group %d is %v, not %v: %v", i, g, got[0], row, err)
			}
		}
		for c, chunk := range group.ColumnChunks() {
			var set []parquet.Value
			for _, row := range own {
				if !row[c].IsNull() {
					set = append(set, row[c])
				}
			}
			described, order := chunk.(*parquet.FileColumnChunk), chunk.Type().Compare
			least, greatest, bounded := described.Bounds()
			if int(described.NullCount()) != len(own)-len(set) || bounded && (order(least, slices.MinFunc(set, order)) != 0 || order(greatest, slices.MaxFunc(set, order)) != 0) {
				t.Errorf("column %d of group %d claims %d nulls, and values from %v to %v", c, g, described.NullCount(), least, greatest)
			}
		}
		want = want[len(own):]
	}
	return len(file.RowGroups())
}

func TestEveryCellComesBack(t *testing.T) {
	for _, size := range []struct{ runs, leastGroups int }{{0, 0}, {1, 1}, {2, 1}, {30, 1}, {1200, 2}} {
		var text bytes.Buffer
		var want []parquet.Row
		w, rng := NewWriter(&text, Columns{Fields: []string{"a", "b", "c"}}), rand.New(rand.NewPCG(1, uint64(size.runs)))
		for run := range size.runs {
			r, rows := drawRun(rng, run%3 == 1)
			taken := len(rows) - run%2
			if want = append(want, rows[:taken]...); w.Add(r, taken, func(r *query.Rows, i int) int64 { return minuteAfter(r.Times[i]) }) != nil {
				break
			}
		}
		if err := w.Close(); err != nil {
			t.Fatal(err)
		}
		if groups := checkFile(t, text.Bytes(), want); groups < size.leastGroups {
			t.Errorf("%d runs made %d row groups", size.runs, groups)
		}
	}
}

func TestFiguresKeepTheirKinds(t *testing.T) {
	words := []string{"low", "high"}
	figures := &query.Figures{Table: plan.Table{Columns: []plan.Column{
		{Name: "n", Type: plan.Number}, {Name: "i", Type: plan.Integer}, {Name: "f", Type: plan.Flag}, {Name: "w", Type: plan.Word, Words: words},
	}}}
	var text bytes.Buffer
	var want []parquet.Row
	r := &query.Rows{Values: make([][]point.Value, 4)}
	for i := range int64(21) {
		for c, n := range []int64{i - 5, -i, min(i%3, 1), i % 2} {
			r.Values[c] = append(r.Values[c], point.FromDecimal(n, 0))
		}
		want = append(want, parquet.Row{
			parquet.NullValue(), cellOf(float64(i - 5)), parquet.Int64Value(-i), parquet.BooleanValue(i%3 > 0), parquet.ByteArrayValue([]byte(words[i%2])),
		})
	}
	w := NewWriter(&text, Columns{Figures: figures})
	if err := w.Add(r, len(want), nil); err != nil || w.Close() != nil {
		t.Fatal("writing failed")
	}
	checkFile(t, text.Bytes(), want)
}

func TestMetersWithDifferentFieldsDoNotAddUpInMemory(t *testing.T) {
	const fields, rows = 24, 1000
	w := NewWriter(io.Discard, Columns{Fields: strings.Split("abcdefghijklmnopqrstuvwx", "")})
	for field := range fields {
		r := &query.Rows{Values: slices.Repeat([][]point.Value{slices.Repeat([]point.Value{point.Missing}, rows)}, fields)}
		r.Meter, r.Times, r.Values[field] = []byte("m"), make([]int64, rows), slices.Repeat([]point.Value{point.Zero}, rows)
		for len(w.footer.RowGroups) == field {
			if err := w.Add(r, rows, nil); err != nil {
				t.Fatal(err)
			}
		}
	}
	held := 0
	for i := range w.columns {
		held += 8 * cap(w.columns[i].words)
	}
	if held > w.Memory() {
		t.Errorf("the columns hold %d bytes, and the Writer claims %d", held, w.Memory())
	}
}

func TestMicrosecondsRoundTimesDownAndEndsUp(t *testing.T) {
	for _, c := range []struct {
		time, end int64
		want      string
	}{{5000, 8000, "5 8 false"}, {5000, 5001, "5 6 false"}, {5999, 8001, "5 9 true"}} {
		var text bytes.Buffer
		w := NewWriter(&text, Columns{Microseconds: true})
		rows := &query.Rows{Summaries: point.Summaries{Meter: []byte("a"), Times: []int64{c.time}, Counts: []int64{1}}}
		if err := errors.Join(w.Add(rows, 1, func(*query.Rows, int) int64 { return c.end }), w.Close()); err != nil {
			t.Fatal(err)
		}
		read, row := parquet.NewReader(bytes.NewReader(text.Bytes())), make([]parquet.Row, 1)
		if n, err := read.ReadRows(row); n != 1 {
			t.Fatal(err)
		}
		if got := fmt.Sprint(row[0][1].Int64(), row[0][2].Int64(), w.Rounded); got != c.want || !strings.Contains(read.Schema().String(), "MICROS") {
			t.Errorf("%+v gave %s in %v", c, got, read.Schema())
		}
	}
}
