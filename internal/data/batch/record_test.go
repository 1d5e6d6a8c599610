package batch

import (
	"bytes"
	"math"
	"math/bits"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// valuesOf returns those of a record, up to its last field.
func valuesOf(r Record) []point.Value {
	values, k := slices.Repeat([]point.Value{point.Missing}, bits.Len64(r.Fields())), 0
	for field := range point.FieldSet(r.Fields()).All() {
		code := r.Code(k)
		if values[field], k = point.Value(code), k+1; r.Coded() {
			values[field] = point.FromReduced(Mantissa(code), Scale(code))
		}
	}
	return values
}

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
		records.Set(slices.Clip(want.AppendRecords(nil)))
		got := Points{Fields: want.Fields}
		for i := range records.Len() {
			r := records.At(i)
			got.Add(r.Partition(), r.Meter(), r.Time(), valuesOf(r))
		}
		if err := want.Validate(); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %v, want %v (%v)", got, want, err)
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

func TestValidateRefusesInvalidPoints(t *testing.T) {
	for name, bad := range map[string]struct {
		meter string
		value point.Value
	}{
		"no value":              {"m", point.Missing},
		"a scale of 10":         {"m", point.FromReduced(1, 10)},
		"no id":                 {"", point.Zero},
		"a long id":             {strings.Repeat("m", point.MaxMeterLen+1), point.Zero},
		"a short id in Latin-1": {"\xe9", point.Zero},
		"a long id in Latin-1":  {"\xe9" + strings.Repeat("m", 60), point.Zero},
		"infinity":              {"m", point.Value(math.Float64bits(math.Inf(1)))},
		"a float for a decimal": {"m", point.Value(math.Float64bits(1.5))},
	} {
		points := Points{Fields: 1}
		points.Add(1, []byte("meter"), 1, []point.Value{point.Zero})
		if points.Add(1, []byte(bad.meter), 1, []point.Value{bad.value}); points.Validate() == nil {
			t.Errorf("a point with %s passes", name)
		}
	}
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
