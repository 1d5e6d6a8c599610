package run

import (
	"bytes"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// remains returns how many rows the files still give. Each must be one that was written.
func (s sample) remains(t *testing.T) (rows int) {
	t.Helper()
	roster, err := OpenDamagedRoster(bytes.NewReader(s.roster), int64(len(s.roster)), "roster")
	if err != nil {
		t.Fatal(err)
	}
	r, err := OpenDamaged(bytes.NewReader(s.run), int64(len(s.run)), "run", roster)
	if err != nil {
		t.Fatal(err)
	}
	err = r.Remains(testFields, func(series *point.Series) error {
		from, to := series.Times[0], series.Times[len(series.Times)-1]+1
		if !slices.Equal(readingsOf(series), during(s.rows[string(series.Meter)], from, to)) {
			t.Fatalf("meter %s is given rows that are not its own", series.Meter)
		}
		rows += len(series.Times)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

func TestADamagedIndexCostsNoSoundPage(t *testing.T) {
	for seed := range uint64(8) {
		s := drawSample(t, seed, 3000)
		all := 0
		for _, rows := range s.rows {
			all += len(rows)
		}
		// Damage to pages costs the same with the indexes as without them.
		for _, pagesToo := range []bool{false, true} {
			s.roster, s.run = slices.Clone(s.roster), slices.Clone(s.run)
			if pagesToo {
				s.roster[len(s.roster)/2]++
				s.run[0]++
				s.run[len(s.run)/3]++
			}
			want := s.remains(t)
			if (want < all) != pagesToo || want < all/2 {
				t.Errorf("seed %d: %d of %d rows remain with sound indexes", seed, want, all)
			}
			noEnd := func(file []byte) []byte { return slices.Concat(file[:len(file)-20], make([]byte, 20)) }
			for _, spoilt := range [][2][]byte{{noEnd(s.roster), s.run}, {s.roster, noEnd(s.run)}, {noEnd(s.roster), noEnd(s.run)}} {
				if got := (sample{s.ids, s.rows, spoilt[0], spoilt[1]}).remains(t); got != want {
					t.Errorf("seed %d: %d rows remain without an index, and %d with it", seed, got, want)
				}
			}
		}
	}
}
