package parquettable

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/veltra-grid/wattshed/internal/command/csvimport"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

type typed struct {
	Meter   string   `parquet:"meter"`
	Time    int64    `parquet:"time,timestamp(millisecond)"`
	Double  *float64 `parquet:"double"`
	Float   float32  `parquet:"float"`
	Decimal int64    `parquet:"decimal,decimal(3:18)"`
	Integer int64    `parquet:"integer"`
	Count   uint32   `parquet:"pulses"`
}

func someTyped(rng *rand.Rand, row int) typed {
	number := func() float64 {
		odd := []float64{math.NaN(), math.Inf(1), math.Copysign(0, -1), rng.NormFloat64(), math.Float64frombits(rng.Uint64())}
		if rng.IntN(10) == 0 {
			return odd[rng.IntN(len(odd))]
		}
		return float64(int32(rng.Uint32())>>rng.IntN(32)) / math.Pow10(rng.IntN(12))
	}
	integer := func() int64 { return int64(rng.Uint64()) >> rng.IntN(64) }
	return typed{
		Meter: fmt.Sprint("m", rng.IntN(3)), Time: 1.7e12 + int64(row/2)*900_000 + int64(rng.IntN(9)/8), Double: []*float64{nil, new(number())}[rng.IntN(2)],
		Float: float32(number()), Decimal: integer(), Integer: integer(), Count: rng.Uint32(),
	}
}

// transcript returns all that reading a file gives, and how many of its rows were read as plain ones.
func transcript(t *testing.T, file []byte, options csvimport.Options, plainly bool) (events []string, plain int) {
	table, err := Open(t.Context(), bytes.NewReader(file), int64(len(file)))
	if err != nil {
		t.Fatal(err)
	}
	r, err := csvimport.NewTableReader(table, options)
	if err != nil {
		t.Fatal(err)
	}
	for {
		if plainly {
			r.ReadPlain(func(meter []byte, time int64, fields point.FieldSet, values []point.Value, row int) {
				events, plain = append(events, fmt.Sprint(row, string(meter), time, fields, values)), plain+1
			})
		}
		p, row, err := r.Next()
		if err != nil {
			if events = append(events, err.Error()); !errors.As(err, new(*csvimport.RowError)) {
				return events, plain
			}
			continue
		}
		var fields point.FieldSet
		var values []point.Value
		for _, v := range p.Values {
			fields, values = fields.With(slices.Index(options.Fields, v.Field)), append(values, point.FromFloat(v.Value))
		}
		events = append(events, fmt.Sprint(row, p.Meter, p.Time.UnixNano(), fields, values))
	}
}

func TestNumbersAreReadAsTheirTextsAre(t *testing.T) {
	rng, rows := rand.New(rand.NewPCG(1, 2)), make([]typed, 10_000)
	for i := range rows {
		rows[i] = someTyped(rng, i)
	}
	file := fileOf(t, rows)
	for _, missing := range [][]string{nil, {"-1"}} {
		options := csvimport.Options{Fields: []string{"double", "float", "decimal", "integer", "pulses"}, Missing: missing}
		want, _ := transcript(t, file, options, false)
		got, plain := transcript(t, file, options, true)
		if len(got) != len(rows)+1 || len(want) != len(got) || plain < len(rows)*3/4 {
			t.Fatalf("%d rows gave %d events, %d of them plain, and %d from Next alone", len(rows), len(got), plain, len(want))
		}
		for i := range want {
			if got[i] != want[i] {
				t.Fatalf("got %s where Next alone gives %s", got[i], want[i])
			}
		}
	}
}

func TestATimeIsSpeltAlikeWhateverCameBeforeIt(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for _, layout := range []string{time.RFC3339Nano, localLayout, "15:04:05.999999999"} {
		spell := timeSpeller(time.Millisecond, layout)
		for i := range 10_000 {
			count := []int64{1.7e12, 0, 1e18, -1e18}[i/100%4] + 1000*(rng.Int64N(200_000)-100_000) + rng.Int64N(9)/8
			if got, want := string(spell(nil, parquet.Int64Value(count))), time.UnixMilli(count).UTC().Format(layout); got != want {
				t.Fatalf("%d is spelt %s, and not %s", count, got, want)
			}
		}
	}
}
