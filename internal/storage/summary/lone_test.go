package summary

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// cutPoints yields one meter's points in pieces of a length.
type cutPoints struct {
	all        point.Series
	at, length int
}

func (c *cutPoints) Next() (*point.Series, error) {
	from := c.at
	if c.at = min(from+c.length, len(c.all.Times)); c.at == from {
		return nil, nil
	}
	piece := &point.Series{Meter: []byte("a"), Times: c.all.Times[from:c.at]}
	for _, values := range c.all.Values {
		piece.Values = append(piece.Values, values[from:c.at])
	}
	return piece, nil
}

func (*cutPoints) Close() {}

func TestLonePointsGetTheSameRowsByColumnAsOneByOne(t *testing.T) {
	const bucket = int64(time.Second)
	kinds := []point.FieldKind{{Quantity: point.Power}, {Quantity: point.Register, Rate: 100, Slack: 1}}
	odd := []point.Value{point.Missing, point.NegativeZero, point.FromFloat(math.Pi), point.FromFloat(1e300), point.FromDecimal(1, 9), point.FromDecimal(point.MantissaLimit-1, 0)}
	for seed := range uint64(200) {
		rng, all, now := rand.New(rand.NewPCG(seed, 0)), point.Series{Values: make([][]point.Value, 3)}, 5*bucket
		for range 300 {
			if now += 3 * bucket; rng.IntN(12) == 0 {
				now -= rng.Int64N(12) * bucket / 4
			}
			all.Times = append(all.Times, now)
			for field := range all.Values {
				value := point.FromDecimal(rng.Int64N(2000)-100, field)
				if rng.IntN(150) == 0 {
					value = odd[rng.IntN(len(odd))]
				}
				all.Values[field] = append(all.Values[field], value)
			}
		}
		rowsOf := func(length int) (rows []string) {
			_ = newSummarizer(bucket, kinds, false).summarize(block.ColumnsOf(&cutPoints{all: all, length: length}), func(_ []byte, buckets *table) error {
				var s point.Summaries
				buckets.show(&s, 3)
				for row, time := range s.Times {
					for field, f := range s.Fields {
						rows = append(rows, fmt.Sprint(time, s.Counts[row], f.Counts[row], f.Min[row], f.Max[row], f.Sum[row], flowAt(&buckets.fields[field], row)))
					}
				}
				return nil
			})
			return rows
		}
		got, want := rowsOf(1+rng.IntN(300)), rowsOf(1)
		for i := range want {
			if len(got) != len(want) || got[i] != want[i] {
				t.Fatalf("seed %d: of %d figures, number %d is %s; of %d it should be %s", seed, len(got), i, got[i], len(want), want[i])
			}
		}
	}
}
