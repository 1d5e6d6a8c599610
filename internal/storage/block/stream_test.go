package block

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestOnlyALongScanThatMissesTheCacheFetchesAhead(t *testing.T) {
	for name, c := range map[string]struct {
		size, within, between int64 // a round's bytes, and the bytes that it passes and that lie before it
		cached                bool
		lead                  int64
	}{
		"a scan":             {size: streamStep, lead: maxStreamLead},
		"a scan past guides": {size: streamStep - 32<<10, within: 16 << 10, between: 16 << 10, lead: maxStreamLead},
		"a cached scan":      {size: streamStep, cached: true},
		"scattered meters":   {size: streamStep, within: 1 << 20},
		"single look-ups":    {size: 4 << 10, between: 1 << 20},
	} {
		var s stream
		var fetched int64
		end := int64(1 << 30)
		for range 40 {
			round := span{offset: end + c.between, size: c.size}
			end = round.end() + c.within
			for at := range s.follow(round, end, !c.cached && end > fetched) {
				if at != max(fetched, end) {
					t.Errorf("%s: a step at %d follows one that ended at %d", name, at, fetched)
				}
				fetched = at + streamStep
			}
		}
		if lead := max(0, fetched-end); lead != c.lead {
			t.Errorf("%s ends with %d bytes fetched ahead; want %d", name, lead, c.lead)
		}
	}
}

// The silent meters lie every few meters, every few pages or far apart, and the last of them in one of the file's last pages.
func TestSilentMetersAreFoundHoweverFarApart(t *testing.T) {
	const meters, rows = 5000, 20
	rng := rand.New(rand.NewPCG(1, 1))
	blockOf := func(from int64, has func(meter int) bool) *Reader[point.Series] {
		var all []point.Series
		for meter := range meters {
			s := point.Series{Meter: fmt.Appendf(nil, "m%05d", meter), Values: make([][]point.Value, 1)}
			for row := range int64(rows) {
				s.Times, s.Values[0] = append(s.Times, from+row), append(s.Values[0], point.FromDecimal(rng.Int64N(1e9), 1))
			}
			if has(meter) {
				all = append(all, s)
			}
		}
		return readerOf[point.Series](t, bytesOf(t, 1, &sliceCursor[point.Series]{all}))
	}
	older := blockOf(0, func(int) bool { return true })
	for _, apart := range []int{3, 70, 150, 400, 1000, 2450} {
		silent := func(meter int) bool { return meter%apart == 0 || meter == meters-2 }
		newer, meter := blockOf(rows, func(meter int) bool { return !silent(meter) }), 0
		sel := point.Selector{To: 2 * rows, Newest: true}
		err := Each(Newest(nil, older.Scan(sel), newer.Scan(sel)), func(s *point.Series) error {
			if meter++; string(s.Meter) != fmt.Sprintf("m%05d", meter-1) || s.Times[0] == rows-1 != silent(meter-1) {
				return fmt.Errorf("row %d is that of %s at %d", meter-1, s.Meter, s.Times[0])
			}
			return nil
		})
		if err != nil || meter != meters || older.roster.size == 0 || newer.roster.size == 0 {
			t.Errorf("with silent meters %d apart, %d rows came: %v", apart, meter, err)
		}
	}
}
