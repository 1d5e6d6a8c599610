package query

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

type onePiece struct{ left *point.Series }

func (*onePiece) Close() {}

func (c *onePiece) Next() (piece *point.Series, _ error) {
	piece, c.left = c.left, nil
	return piece, nil
}

func TestStepsOfIntegersMatchATallyOfValues(t *testing.T) {
	const fields, rows = 4, 300
	rng, series := rand.New(rand.NewPCG(1, 1)), &point.Series{Meter: []byte("m"), Values: make([][]point.Value, fields)}
	for i := range int64(rows) {
		series.Times = append(series.Times, 3*i+rng.Int64N(3))
		// The sums of the third field are too large for decimals.
		for f, v := range [fields]point.Value{
			point.FromDecimal(rng.Int64N(2000)-1000, 2), point.Missing, point.FromDecimal(point.MantissaLimit-1-rng.Int64N(99), rng.IntN(4)), point.FromFloat(rng.Float64()),
		} {
			series.Values[f] = append(series.Values[f], v)
		}
	}
	var values Rows
	values.setSeries(series, 0)
	for _, width := range []int64{1, 7, 30, 1000} {
		want, sum := new(Rows), newTally(fields)
		want.reset(series.Meter, fields)
		for from, to := 0, 0; from < rows; from = to {
			start := roundDown(series.Times[from], width)
			to = values.reach(from, start+width)
			sum.add(&values, from, to)
			sum.moveTo(want, start)
		}
		got, err := sumByMeter(new(tiers).integers(block.ColumnsOf(&onePiece{series}), fields), &steps{width: width}, fields)()
		if err != nil || !reflect.DeepEqual(got.Summaries, want.Summaries) {
			t.Errorf("steps of %d differ: %v", width, err)
		}
	}
}
