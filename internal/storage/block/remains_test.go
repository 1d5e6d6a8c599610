package block

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestTheRemainsOfAFileAreItsSoundPages(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	rows := randomRows(rng, 60_000, 8)
	file := encodeRows(t, rows, rng)
	for _, offset := range []int{-1, 0, len(file) / 2} {
		spoilt := slices.Clone(file)
		if offset >= 0 {
			spoilt[offset] ^= 1
		}
		r, _ := mustOpen(t, spoilt)
		var got []row
		err := r.Remains(func(s *point.Series) error {
			for i, at := range s.Times {
				got = append(got, row{string(s.Meter), at, s.Partition, [2]point.Value{s.Values[0][i], s.Values[1][i]}})
			}
			return nil
		})
		before, lost := 0, len(rows)-len(got)
		for before < len(got) && got[before] == rows[before] {
			before++
		}
		if err != nil || r.levels < 2 || (lost == 0) != (offset < 0) || lost > 500 || !slices.Equal(got[before:], rows[before+lost:]) {
			t.Errorf("with damage at %d, %d of %d rows remain under %d levels: %v", offset, len(got), len(rows), r.levels, err)
		}
	}
}
