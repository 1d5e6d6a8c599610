package annex

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Two histories of a group each correct another field of one point, and one is then salvaged into the other.
func TestSalvageKeepsTheCorrectionsOfAnyTwoFields(t *testing.T) {
	old, corrected := point.FromFloat(1), point.FromFloat(2)
	history := func(edit uint64, field int) (row []point.Value, s editState) {
		row, offered := slices.Repeat([]point.Value{old}, point.MaxFields), slices.Repeat([]point.Value{point.Missing}, point.MaxFields)
		offered[field] = corrected
		s.take(row, offered, Origin{Version: point.ReplacedBy(edit)})
		return row, s
	}
	for own := range point.MaxFields {
		for lost := range point.MaxFields {
			for _, lostEdit := range []uint64{3, 5} {
				row, s := history(4, own)
				salvaged, other := history(lostEdit, lost)
				outcome := s.take(row, salvaged, Origin{Version: other.version, Salvaged: true})
				if !outcome.Accepted() || row[own] != corrected || row[lost] != corrected {
					t.Fatalf("replace %d of field %d is %v beside replace 4 of field %d, and leaves %v and %v", lostEdit, lost, outcome, own, row[lost].Float(), row[own].Float())
				}
			}
		}
	}
}

// A version has no room for the rank of each of many fields, so salvage cannot always tell that a correction has been superseded.
// It must then change no value, and report the conflict that becomes a dispute.
func TestASupersededCorrectionThatCannotBeRankedIsAConflict(t *testing.T) {
	for name, fields := range map[string][]int{"four replaces": {0, 1, 1, 2, 3}, "a field beyond the 16th": {16, 0, 0}} {
		t.Run(name, func(t *testing.T) {
			row := slices.Repeat([]point.Value{point.FromFloat(0)}, point.MaxFields)
			var s, second editState
			var afterSecond []point.Value
			for i, field := range fields {
				offered := slices.Repeat([]point.Value{point.Missing}, point.MaxFields)
				offered[field] = point.FromFloat(float64(1 + i))
				if s.take(row, offered, Origin{Version: point.ReplacedBy(uint64(1 + i))}); i == 1 {
					second, afterSecond = s, slices.Clone(row)
				}
			}
			want := slices.Clone(row)
			switch outcome := s.take(row, afterSecond, Origin{Version: second.version, Salvaged: true}); {
			case !slices.Equal(row, want):
				t.Errorf("salvaging the second replace is %v, and changes a value", outcome)
			case outcome != point.Conflict:
				t.Errorf("salvaging the second replace is %v, though no rank shows that it was superseded", outcome)
			}
		})
	}
}

func TestTheRowOfAResumedHistoryBringsAllItsLaterCorrections(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		row, survivor := slices.Repeat([]point.Value{point.FromFloat(0)}, point.MaxFields), []point.Value(nil)
		var s, survived editState
		for i, parting := 0, rng.IntN(6); i < 7; i++ {
			offered := slices.Repeat([]point.Value{point.Missing}, point.MaxFields)
			offered[12+rng.IntN(6)] = point.FromFloat(float64(1 + i))
			if s.take(row, offered, Origin{Version: point.ReplacedBy(uint64(10 + i))}); i == parting {
				survived, survivor = s, slices.Clone(row)
			}
		}
		if outcome := survived.take(survivor, row, Origin{Version: s.version, Salvaged: true, Resumed: true}); outcome != point.Stored || !slices.Equal(survivor, row) {
			t.Fatalf("the row is %v, and leaves %v for %v", outcome, survivor[12:18], row[12:18])
		}
	}
}
