package block

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

const widest = point.FieldSetSize

func bytesOf[T Raw](t testing.TB, fields int, cursor point.Cursor[T]) []byte {
	var file bytes.Buffer
	w := NewWriter[T](&file, fields)
	if err := w.AddAll(cursor); err != nil {
		t.Fatal(err)
	}
	if _, err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func readerOf[T Raw](t testing.TB, file []byte) *Reader[T] {
	r, err := Open[T](bytes.NewReader(file), int64(len(file)), "test", NewCache(1<<20))
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func compacted[T Raw](t testing.TB, files []*Reader[T]) []byte {
	var file bytes.Buffer
	if _, _, err := Compact(&file, files, point.KeyRange{}, math.MaxInt64); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

// ownFields returns some points from a time on, of meters that each have a few of the fields at scales that need not be the least.
func ownFields(rng *rand.Rand, fields int, from int64) (pieces []Columns) {
	for meter := range 60 {
		at := from
		for range 1 + rng.IntN(3) {
			c := Columns{Meter: fmt.Appendf(nil, "m%02d", meter), Partition: 1}
			for range []int{1, 5, 20, 400}[rng.IntN(4)] {
				at += 1e8
				c.Times = append(c.Times, at)
			}
			c.Fields = []point.FieldSet{7, point.FieldSet(rng.Uint64() & rng.Uint64()), 1 << (fields - 1), point.FirstFields(widest)}[rng.IntN(4)] & point.FirstFields(fields)
			for range c.Fields.Len() {
				own, unit := column.Scaled{Scale: rng.IntN(7) - 1}, point.Pow10[rng.IntN(4)]
				for range c.Times {
					n := rng.Int64N(500) * unit
					if own.Scale == column.AsValues {
						n = int64([]point.Value{point.Missing, point.FromDecimal(n, 2), point.NegativeZero}[rng.IntN(1+int(unit%7%3))])
					}
					own.Integers = append(own.Integers, n)
				}
				c.Columns = append(c.Columns, own)
			}
			pieces = append(pieces, c)
		}
	}
	return pieces
}

func asSeries(pieces []Columns, fields int) *sliceCursor[point.Series] {
	var all []point.Series
	for _, c := range pieces {
		s, columns := point.Series{Meter: c.Meter, Partition: c.Partition, Times: c.Times}, c.Columns
		for field := range fields {
			values := slices.Clone(column.NoValues(len(c.Times)))
			if c.Fields.Has(field) {
				for row := range values {
					values[row] = columns[0].At(row)
				}
				columns = columns[1:]
			}
			s.Values = append(s.Values, values)
		}
		all = append(all, s)
	}
	return &sliceCursor[point.Series]{all}
}

type wideRow struct {
	meter  string
	time   int64
	values [widest]point.Value
}

func wideRows(t *testing.T, cursor point.Cursor[point.Series], sel point.Selector) (rows []wideRow) {
	err := Each(cursor, func(s *point.Series) error {
		for i, at := range s.Times {
			row := wideRow{meter: string(s.Meter), time: at}
			for field := range (point.FirstFields(sel.Fields) &^ sel.Skip).All() {
				row.values[field] = s.Values[field][i]
			}
			rows = append(rows, row)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

func TestFilesOfDifferentWidthsAreReadSummedAndJoined(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 3))
	var days [][]Columns
	var files []*Reader[point.Series]
	var columns []*Reader[Columns]
	for day, fields := range []int{3, 17, 63, widest} {
		pieces := ownFields(rng, fields, int64(day)*int64(24*time.Hour))
		file := bytesOf(t, fields, &sliceCursor[Columns]{pieces})
		if !bytes.Equal(file, bytesOf(t, fields, asSeries(pieces, fields))) {
			t.Fatalf("with %d fields, columns and series give different files", fields)
		}
		days, files, columns = append(days, pieces), append(files, readerOf[point.Series](t, file)), append(columns, readerOf[Columns](t, file))
	}
	all := func() point.Cursor[point.Series] {
		return Merge(asSeries(days[0], widest), asSeries(days[1], widest), asSeries(days[2], widest), asSeries(days[3], widest))
	}
	whole := bytesOf(t, widest, all())
	if !bytes.Equal(compacted(t, files), whole) || !bytes.Equal(compacted(t, columns), whole) {
		t.Fatal("a compaction differs from what a writer makes")
	}
	joined := readerOf[point.Series](t, whole)
	for range 10 {
		sel := point.Selector{To: math.MaxInt64, Fields: 1 + rng.IntN(widest), Skip: point.FieldSet(rng.Uint64()*rng.Uint64N(2)) &^ 1}
		want := wideRows(t, all(), sel)
		apart := Merge(files[0].Scan(sel), files[1].Scan(sel), files[2].Scan(sel), files[3].Scan(sel))
		if !slices.Equal(wideRows(t, joined.Scan(sel), sel), want) || !slices.Equal(wideRows(t, apart, sel), want) {
			t.Fatalf("%+v gives other rows", sel)
		}
		steps := stepsOf([]int64{TotalsGrain, 7e8}[rng.IntN(2)], 0)
		newSums := func() *Sums { return NewSums(sel.Fields, sel.Skip, steps, func(int) error { return nil }) }
		ofRows, ofJoined, ofFiles := newSums(), newSums(), newSums()
		_ = Each(all(), ofRows.AddSeries)
		sumByPlan(t, joined, sel, ofJoined)
		for _, file := range files {
			sumByPlan(t, file, sel, ofFiles)
		}
		if want := figuresOf(ofRows); !joined.hasTotals() || !reflect.DeepEqual(figuresOf(ofJoined), want) || !reflect.DeepEqual(figuresOf(ofFiles), want) {
			t.Fatalf("%+v gives other sums, or the file has no totals", sel)
		}
	}
}

func TestAMeterPaysOnlyForItsOwnFields(t *testing.T) {
	narrow := fileOf(t, &sliceCursor[point.Series]{fleetSeries(t, traffic[0].alter, 2000, 20)})
	if wide := len(bytesOf(t, widest, AsColumns(narrow).Scan(everything))); int64(wide) > narrow.Info().Size*1001/1000 {
		t.Errorf("the file has %d bytes with %d fields, and %d with 3", wide, widest, narrow.Info().Size)
	}
}
