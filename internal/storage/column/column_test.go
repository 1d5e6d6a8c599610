package column

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// awkwardIntegers mixes the shapes that take different paths: constant, sparse, factored, tiny and extreme.
func awkwardIntegers(rng *rand.Rand, n int) []int64 {
	list := make([]int64, n)
	base, factor := int64(rng.Uint64())>>rng.IntN(65), []int64{1, 1, 2, 7, 1e6, 1 << 62, math.MinInt64}[rng.IntN(7)]
	usual, rare, rarity := rng.IntN(66), rng.IntN(65), 1+rng.IntN(40)
	for i := range list {
		width := usual * rng.IntN(2) * (usual % 3)
		if rng.IntN(rarity) == 0 {
			width = rare
		}
		list[i] = base + varint.Unzigzag(rng.Uint64()&mask(uint(width)))*factor
	}
	return list
}

func awkwardValues(rng *rand.Rand, n int) []point.Value {
	values, scale, rarity := make([]point.Value, n), rng.IntN(point.MaxScale+1), 1<<rng.IntN(14)
	for i, mantissa := range awkwardIntegers(rng, n) {
		values[i] = point.FromDecimal(mantissa%point.MantissaLimit, scale)
		if rng.IntN(rarity) == 0 {
			values[i] = []point.Value{
				point.Missing, point.FromFloat(rng.NormFloat64()), point.FromFloat(math.Copysign(0, -1)),
				point.FromFloat(-math.MaxFloat64), point.FromDecimal(point.MantissaLimit-1, rng.IntN(10)), point.FromDecimal(1, 9),
			}[rng.IntN(1+rarity%6)+rng.IntN(2)]
		}
	}
	return values
}

func awkwardRows(rng *rand.Rand) int {
	return []int{1, 2, MaxRows, 1 + rng.IntN(70), 1 + rng.IntN(packedRows), 1 + rng.IntN(MaxRows)}[rng.IntN(6)]
}

func awkwardSeries(rng *rand.Rand) *point.Series {
	n := awkwardRows(rng)
	s := &point.Series{Times: awkwardIntegers(rng, n), Values: [][]point.Value{awkwardValues(rng, n), awkwardValues(rng, n)}}
	for i := 1; i < n; i++ {
		s.Times[i] += s.Times[i-1]
	}
	if n <= packedRows && rng.IntN(2) == 0 {
		unit, jitter := thousands[rng.IntN(4)], 1+rng.Int64N(3)*5
		for i := 1; i < n; i++ {
			s.Times[i] = s.Times[i-1] + unit*(5+rng.Int64N(jitter))
		}
		for i, mantissa := range awkwardIntegers(rng, n) {
			s.Values[0][i] = point.FromDecimal(mantissa%point.MantissaLimit, rng.IntN(1+n%4))
			s.Values[1][i] = []point.Value{point.Missing, point.FromDecimal(rng.Int64N(1<<(n%40)), 1), s.Values[1][i]}[n%3]
		}
	}
	return s
}

func awkwardSummaries(rng *rand.Rand) *point.Summaries {
	n := awkwardRows(rng)
	f := point.FieldSummaries{Counts: awkwardIntegers(rng, n), Min: awkwardValues(rng, n), Max: awkwardValues(rng, n), Sum: awkwardValues(rng, n)}
	return &point.Summaries{Times: awkwardIntegers(rng, n), Counts: awkwardIntegers(rng, n), Fields: []point.FieldSummaries{f}}
}

func roundTrip(t *testing.T, c *Codec, rng *rand.Rand) {
	series, gotSeries := awkwardSeries(rng), &point.Series{Values: make([][]point.Value, 2)}
	chunk := c.AppendSeries([]byte("kept"), series)
	err := c.DecodeSeries(gotSeries, chunk[4:], series.Times[0], 0)
	if err != nil || !reflect.DeepEqual(gotSeries, series) || string(chunk[:4]) != "kept" || Rows(chunk[4:]) != len(series.Times) {
		t.Fatalf("%x came back as %x, %v", series, gotSeries, err)
	}
	summaries, gotSummaries := awkwardSummaries(rng), &point.Summaries{Fields: make([]point.FieldSummaries, 1)}
	chunk = c.AppendSummaries(chunk[:0], summaries)
	if err := c.DecodeSummaries(gotSummaries, chunk, summaries.Times[0]); err != nil || !reflect.DeepEqual(gotSummaries, summaries) {
		t.Fatalf("%v came back as %v, %v", summaries, gotSummaries, err)
	}
}

func TestChunksComeBackBitForBit(t *testing.T) {
	c, rng := new(Codec), rand.New(rand.NewPCG(1, 2))
	for range breadth.Of(2000, 10_000) {
		roundTrip(t, c, rng)
	}
}

func TestAFieldReadsTheSameHoweverTheOthersArePassed(t *testing.T) {
	c, rng, packed := new(Codec), rand.New(rand.NewPCG(9, 9)), 0
	for range 10_000 {
		s, got := awkwardSeries(rng), &point.Series{Values: make([][]point.Value, 2)}
		chunk := c.AppendSeries(nil, s)
		if isPacked(chunk) {
			packed++
		}
		if err := c.DecodeSeries(got, chunk, s.Times[0], 1); err != nil || !slices.Equal(got.Values[1], s.Values[1]) {
			t.Fatalf("%x came back as %x, %v", s, got, err)
		}
		row := rng.IntN(len(c.Begin(nil, chunk, 0)))
		if c.ReadOne(row) != s.Values[0][row] || c.ReadOne(row) != s.Values[1][row] || c.Verdict() != nil {
			t.Fatalf("row %d of %x is misread", row, s)
		}
	}
	if packed < 500 {
		t.Errorf("only %d chunks were packed", packed)
	}
}

func TestBytesDoNotDependOnWhatACodecDidBefore(t *testing.T) {
	used, rng, buffer := new(Codec), rand.New(rand.NewPCG(3, 4)), []byte(nil)
	for range 500 {
		s := awkwardSeries(rng)
		if buffer = used.AppendSeries(buffer[:0], s); !slices.Equal(buffer, new(Codec).AppendSeries(nil, s)) {
			t.Fatalf("%x has two encodings", s)
		}
	}
}

func TestAChunkThatIsCutShortIsRefused(t *testing.T) {
	c, rng := new(Codec), rand.New(rand.NewPCG(5, 6))
	for range 2000 {
		s := awkwardSeries(rng)
		chunk := c.AppendSeries(nil, s)
		if size := rng.IntN(len(chunk)); c.DecodeSeries(s, chunk[:size], 0, 0) == nil {
			t.Fatalf("%d of %d bytes were accepted", size, len(chunk))
		}
	}
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(uint64(1))
	f.Fuzz(func(t *testing.T, seed uint64) { roundTrip(t, new(Codec), rand.New(rand.NewPCG(seed, 0))) })
}

// FuzzDecode requires that no bytes cause a panic, in the decoder or in a user of its values.
func FuzzDecode(f *testing.F) {
	c, rng := new(Codec), rand.New(rand.NewPCG(7, 8))
	for range 20 {
		f.Add(c.AppendSeries(nil, awkwardSeries(rng)))
		f.Add(c.AppendSummaries(nil, awkwardSummaries(rng)))
	}
	f.Fuzz(func(t *testing.T, chunk []byte) {
		series := &point.Series{Values: make([][]point.Value, 2)}
		_ = c.DecodeSeries(series, chunk, 0, 1)
		if c.DecodeSeries(series, chunk, 0, 0) == nil {
			for _, v := range slices.Concat(series.Values...) {
				v.Float()
			}
		}
		summaries := &point.Summaries{Fields: make([]point.FieldSummaries, 1)}
		if c.DecodeSummaries(summaries, chunk, 0) == nil && len(summaries.Times) != Rows(chunk) {
			t.Fatalf("Rows gives %d for a chunk of %d", Rows(chunk), len(summaries.Times))
		}
	})
}
