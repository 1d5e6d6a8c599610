package summary

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// recorded returns the fields that a replace records, in which each side has kinds of its own.
func recorded(t *testing.T, old, fresh []point.Series, oldKinds, kinds []point.FieldKind) (changed []trail.Field) {
	window, s := Window{From: origin, To: origin + day, Bucket: 15 * minute}, newShelf()
	all := point.Selector{From: window.From, To: window.To}
	r := Revision{
		Bucket: window.Bucket, Kinds: kinds, Replace: true, Pause: func() {},
		Erased: func([]byte) []point.Span { return nil }, Posted: func([]byte, point.Span) []int64 { return nil },
		Refuse: func(_ []byte, _ point.Span, _ []int64, cause string) { t.Error(cause) },
		Record: func(c *trail.Change) { changed = append(changed, c.Fields...) },
	}
	stored := StoredIn([][]Source{s.sources(summarized(old, nil, window, Sizes{}, oldKinds...))}, all, s.ahead(16<<20))
	must(0, r.Apply(nil, stored, block.ColumnsOf(&pieces{series: fresh, sel: all}), new(Tally)))
	return changed
}

func TestASwapOfATotalsReadingsIsRecordedThoughItCutsTheBucketElsewhere(t *testing.T) {
	meter := func(a, b int) []point.Series {
		s := point.Series{Meter: []byte("a"), Values: make([][]point.Value, 2)}
		for i := range int64(60) {
			s.Times = append(s.Times, origin+i*minute/4)
			s.Values[0], s.Values[1] = append(s.Values[0], point.FromDecimal(10000+5*i, 1)), append(s.Values[1], point.FromDecimal(70+i, 1))
		}
		s.Values[0][a], s.Values[0][b] = s.Values[0][b], s.Values[0][a]
		return []point.Series{s}
	}
	for _, kind := range []string{"register", "net", "counter"} {
		kinds := slices.Repeat([]point.FieldKind{must(point.ParseFieldKind(kind))}, 2)
		for a := range 57 {
			right, wrong := meter(0, 0), meter(a, a+1+a%3)
			for _, sides := range [][2][]point.Series{{wrong, right}, {right, wrong}} {
				if got := recorded(t, sides[0], sides[1], kinds, kinds); len(got) != 1 || got[0].Index != 0 {
					t.Fatalf("a swap of reading %d of a %s recorded %+v", a, kind, got)
				}
			}
		}
	}
}

func TestTheSameReadingsAreNotRecordedWhateverKindsCutThem(t *testing.T) {
	choices := []point.FieldKind{{}}
	for _, kind := range []string{"power", "power_end", "energy", "register", "net", "counter", "net:rate=0,slack=1000"} {
		choices = append(choices, must(point.ParseFieldKind(kind)))
	}
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var kinds [2][fields]point.FieldKind
		for i := range 2 * fields {
			kinds[i%2][i/2] = choices[rng.IntN(len(choices))]
		}
		series := randomFleet(rng, 20, len(valueKinds), 15*minute, 8)
		for _, got := range recorded(t, series, series, kinds[0][:], kinds[1][:]) {
			// Other parts may round an inexact sum otherwise.
			if a, b := got.Old.Sum.Float(), got.New.Sum.Float(); got.Old.Sum == got.New.Sum || math.Abs(a-b) > 1e-12*max(1, math.Abs(a)) {
				t.Errorf("with seed %d and the kinds %v, a replace recorded %+v", seed, kinds, got)
			}
		}
	}
}
