package query

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// sparseRows returns points or summaries that have only some of the columns.
func sparseRows(rng *rand.Rand, columns, rows int, has func(column int) bool) *Rows {
	points := &Rows{Summaries: point.Summaries{Meter: []byte("m")}}
	for row := range rows {
		points.Times = append(points.Times, int64(row)*1e9)
	}
	for column := range columns {
		values := slices.Repeat([]point.Value{point.Missing}, rows)
		for row, own := 0, has(column); own && row < rows; row++ {
			values[row] = point.FromDecimal(rng.Int64N(999), 1)
		}
		points.Values = append(points.Values, values)
	}
	if columns > point.FieldSetSize || rng.IntN(2) == 0 {
		return points
	}
	summaries, sum := new(Rows), newTally(columns)
	summaries.reset(points.Meter, columns)
	for row, time := range points.Times {
		sum.add(points, row, row+1)
		sum.moveTo(summaries, time)
	}
	return summaries
}

func TestARunComesBackWithTheFieldsThatItLacks(t *testing.T) {
	var codec rowCodec
	rng, got := rand.New(rand.NewPCG(1, 1)), new(Rows)
	for range 500 {
		// Changes have more columns than there can be fields.
		columns, rarity := []int{1, 3, 64, 65, 64 + feedColumns}[rng.IntN(5)], 1+rng.IntN(9)
		want := sparseRows(rng, columns, []int{1, 2, 100}[rng.IntN(3)], func(int) bool { return rng.IntN(rarity) == 0 })
		var encoded run
		_, err := encoded.cut(codec.appendRun(nil, want))
		if err == nil {
			err = codec.decodeRows(got, &encoded, columns)
		}
		if err != nil || !slices.Equal(got.Times, want.Times) || !slices.EqualFunc(got.Values, want.Values, slices.Equal) ||
			!want.Raw() && !reflect.DeepEqual(got.Summaries, want.Summaries) {
			t.Fatalf("%+v came back as %+v: %v", want, got, err)
		}
	}
}

func TestARunTakesNoBytesForTheFieldsThatItLacks(t *testing.T) {
	for seed := range uint64(8) {
		size := func(columns int) int {
			rows := sparseRows(rand.New(rand.NewPCG(seed, 1)), columns, 1+int(seed%2)*20, func(column int) bool { return column < 3 })
			return len(new(rowCodec).appendRun(nil, rows))
		}
		if narrow, wide := size(3), size(64); wide != narrow {
			t.Errorf("a run takes %d bytes with 64 fields, and %d with 3", wide, narrow)
		}
	}
}
