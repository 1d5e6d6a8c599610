package batch

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestRecordsKeepEveryPointExactly(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		want := Points{Fields: 1 + rng.IntN(64)}
		for range 1 + rng.IntN(50) {
			values, digits := slices.Repeat([]point.Value{point.Missing}, want.Fields), rng.IntN(50)
			for range 1 + rng.IntN(1+rng.IntN(200)) {
				v := point.FromDecimal((1-2*rng.Int64N(2))*rng.Int64N(1<<min(digits, 46)), rng.IntN(point.MaxScale+1))
				if digits > 46 {
					v = point.FromFloat([]float64{rng.NormFloat64(), math.Copysign(0, -1), 1}[rng.IntN(3)])
				}
				values[rng.IntN(want.Fields)] = v
			}
			meter := strings.Repeat("m", rng.IntN(point.MaxMeterLen-1)) + []string{"1", "é", "\x00"}[rng.IntN(3)]
			want.Add(rng.Uint32(), []byte(meter), int64(rng.Uint64()), values)
		}
		var records Records
		if err := records.Read(slices.Clip(want.AppendRecords(nil))); err != nil {
			t.Fatal(err)
		}
		got := Points{Fields: want.Fields}
		if got.AddRecords(&records); !reflect.DeepEqual(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
		if records.Oldest != slices.Min(want.Times) || records.Newest != slices.Max(want.Times) {
			t.Fatalf("the times are from %d to %d", records.Oldest, records.Newest)
		}
	}
}

func TestARecordIsAsWideAsItsOwnFields(t *testing.T) {
	values := slices.Repeat([]point.Value{point.Missing}, 64)
	values[0], values[1], values[2] = point.FromFloat(230.1), point.FromFloat(1.234), point.FromFloat(-21.5)
	narrow, wide := AppendRecord(nil, 1, []byte("a"), 1, values[:3]), AppendRecord(nil, 1, []byte("a"), 1, values)
	if !bytes.Equal(narrow, wide) || len(wide) != 30 {
		t.Errorf("among 3 fields it is %x, and among 64 it is %x", narrow, wide)
	}
}

func TestReadRefusesInvalidRecords(t *testing.T) {
	record := func(meter string, v point.Value) []byte {
		return AppendRecord(nil, 1, []byte(meter), 1, []point.Value{v})
	}
	good := record("meter", point.Zero)
	with := func(at int, b byte) []byte { return slices.Concat(good[:at], []byte{b}, good[at+1:]) }
	for name, bad := range map[string][]byte{
		"cut short":              good[:len(good)-1],
		"no size":                with(sizeAt, 0),
		"no field":               with(maskAt, 0),
		"a field with no value":  with(maskAt, 3),
		"a mask of 15 bytes":     with(formAt, 0xf1),
		"no width":               with(formAt, 0x10),
		"a scale of 10":          with(maskAt+1, 10),
		"no id":                  record("", point.FromFloat(1234.5)),
		"a long id":              record(strings.Repeat("m", point.MaxMeterLen+1), point.Zero),
		"a short id in Latin-1":  record("\xe9", point.Zero),
		"a long id in Latin-1":   record("\xe90123456789abcdef", point.Zero),
		"infinity":               record("m", point.Value(math.Float64bits(math.Inf(1)))),
		"a float for a decimal":  record("m", point.Value(math.Float64bits(1.5))),
		"a record of only zeros": append(make([]byte, 4), 1, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0),
	} {
		for _, data := range [][]byte{bad, slices.Concat(good, bad)} {
			var records Records
			if err := records.Read(data); err == nil || records.Len() != 0 {
				t.Errorf("%s: got %d records and error %v", name, records.Len(), err)
			}
		}
	}
}

func FuzzReadRecords(f *testing.F) {
	f.Add(AppendRecord(AppendRecord(nil, 1, []byte("é"), 2, []point.Value{point.Zero, point.Missing}), 3, []byte("m"), 4, []point.Value{point.NegativeZero}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var records Records
		if records.Read(data) != nil {
			return
		}
		points := Points{Fields: 64}
		points.AddRecords(&records)
		for i := range points.Len() {
			present := slices.DeleteFunc(points.ValuesOf(i), func(v point.Value) bool { return v == point.Missing })
			if !utf8.Valid(points.Meter(i)) || len(present) == 0 || slices.ContainsFunc(present, func(v point.Value) bool { return !canonical(v) }) {
				t.Errorf("%q passes with the values %x", points.Meter(i), present)
			}
		}
	})
}

func BenchmarkReadRecords(b *testing.B) {
	const count = 5000
	var data []byte
	for i := range int64(count) {
		data = AppendRecord(data, 1, fmt.Appendf(nil, "r04/c0123/%09d", i), i, []point.Value{point.FromDecimal(2301, 1), point.FromDecimal(i, 3), point.Zero})
	}
	var records Records
	for b.Loop() {
		if err := records.Read(data); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/point")
}

func TestPointsOfAnyWidthCanShareAList(t *testing.T) {
	const none = point.Missing
	var p Points
	for _, values := range [][]point.Value{{1}, {2}, {3, 4, 5}, {6, 7}} {
		p.Widen(len(values))
		p.Add(0, []byte("m"), 0, values)
	}
	if want := []point.Value{1, none, none, 2, none, none, 3, 4, 5, 6, 7, none}; !slices.Equal(p.Values, want) {
		t.Errorf("got %x", p.Values)
	}
}
