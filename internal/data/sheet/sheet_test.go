package sheet

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

func drawValue(random *rand.Rand, kinds int) point.Value {
	switch random.IntN(kinds) {
	case 1:
		return point.Missing
	case 2:
		return point.FromDecimal((point.MantissaLimit-1)>>random.IntN(20)*int64(random.IntN(3)-1), random.IntN(point.MaxScale+1))
	case 3:
		return []point.Value{point.FromFloat(random.NormFloat64()), point.NegativeZero}[random.IntN(2)]
	}
	return point.FromDecimal(random.Int64N(2<<random.IntN(20))-8, random.IntN(3))
}

func drawPoints(seed uint64) *batch.Points {
	random := rand.New(rand.NewPCG(seed, 0))
	pts := &batch.Points{Fields: 1 + random.IntN(1+random.IntN(point.MaxFields))}
	kinds, grain := 1+random.IntN(4), []int64{1, 1e6}[random.IntN(2)]
	format := []string{"%019x", "r7/%d", "é%0120d", "%X-of-many-letters"}[random.IntN(4)]
	values := make([]point.Value, pts.Fields)
	for range 1 + random.IntN(1<<random.IntN(11)) {
		for field := range values {
			values[field] = drawValue(random, kinds)
		}
		values[0] = drawValue(random, 1)
		pts.Add(uint32(random.Uint64()>>(seed%64)), fmt.Appendf(nil, format, random.Uint32()), random.Int64N(math.MaxInt64>>(seed%40))/grain*grain, values)
	}
	return pts
}

// randomTable gives numbers that mostly rise by one, and keeps them.
type randomTable struct {
	*rand.Rand
	given []uint32
}

func (t *randomTable) Number(_ *batch.Points, numbers []uint32) uint64 {
	next := uint32(0)
	for i := range numbers {
		if t.IntN(8) == 0 {
			next = t.Uint32() >> (1 + t.IntN(31))
		}
		if numbers[i], next = next, next+1; t.IntN(4) == 0 {
			numbers[i] = Unnumbered
		}
	}
	t.given = append(t.given, numbers...)
	return 7
}

func TestSheetsGiveBackTheirPointsAndNumbers(t *testing.T) {
	var sheets Points
	for seed := range uint64(400) {
		var call Call
		var got batch.Points
		want, table := drawPoints(seed), &randomTable{Rand: rand.New(rand.NewPCG(seed, 1))}
		if err := call.Read(slices.Clip(AppendCall(nil, want.AppendRecords(nil)))); err != nil {
			t.Fatal(err)
		}
		encoded := slices.Clip(call.AppendNumbered(nil, table, nil))
		if sheets.Decode(encoded[:len(encoded)-1]) == nil {
			t.Fatalf("seed %d: sheets that are cut short pass", seed)
		}
		if err := sheets.Decode(encoded); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		sheets.Spread(&got, want.Fields)
		if !slices.Equal(got.AppendRecords(nil), want.AppendRecords(nil)) || !slices.Equal(sheets.Numbers, table.given) || sheets.Sheets[0].Identity != 7 {
			t.Fatalf("seed %d: the points or their numbers differ", seed)
		}
	}
}

func FuzzDecodeNeverPanics(f *testing.F) {
	for seed := range uint64(8) {
		encoded, _ := AppendPoints(nil, drawPoints(seed))
		f.Add(encoded)
	}
	f.Fuzz(func(_ *testing.T, data []byte) {
		var sheets Points
		if sheets.Decode(slices.Clip(data)) == nil {
			sheets.Spread(new(batch.Points), 1)
		}
	})
}

func TestWhatIDsShareAtEitherEndIsWrittenOnce(t *testing.T) {
	for _, format := range []string{"%04d" + strings.Repeat("x", 116), "plant/north/%04d/electricity/active-energy"} {
		pts := batch.Points{Fields: 1}
		for i := range MaxPoints {
			pts.Add(1, fmt.Appendf(nil, format, 37*i), 0, []point.Value{point.Zero})
		}
		if encoded, err := AppendPoints(nil, &pts); err != nil || len(encoded) > 4*MaxPoints {
			t.Errorf("ids like %s take %d bytes each (%v)", pts.Meter(1), len(encoded)/MaxPoints, err)
		}
	}
}
