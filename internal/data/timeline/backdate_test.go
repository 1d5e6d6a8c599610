package timeline

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

const hour = int64(time.Hour)

// backdatedAfter returns a long history in which a backdated scheme follows so many others, and ends at the first hour less a minute.
func backdatedAfter(t *testing.T, others int) *Timeline {
	schemes := longHistory(t, rand.New(rand.NewPCG(1, uint64(others))), 2*FoldStep+20).Schemes()
	line, _ := new(Timeline).Append(schemes[:others]...)
	dealt := line.Deal(hour/50, 0, hour-hour/60, hour/100, []string{"3", "6"}, []GroupID{1, 2, 3, 4, 5, 6})
	later := []Scheme{{Version: line.Version() + 1, Effective: max(hour-hour/100, line.LastThreshold()+ms), Backdated: dealt}}
	shifted := func(id PartitionID) PartitionID {
		if id >= line.NextID() {
			return id + PartitionID(len(dealt))
		}
		return id
	}
	for _, s := range schemes[others:] {
		s.Version, s.Ends, s.Begins = s.Version+1, slices.Clone(s.Ends), slices.Clone(s.Begins)
		for i := range s.Ends {
			s.Ends[i] = shifted(s.Ends[i])
		}
		for i := range s.Begins {
			s.Begins[i].ID = shifted(s.Begins[i].ID)
		}
		later = append(later, s)
	}
	line, err := line.Append(later...)
	if err != nil {
		t.Fatal(err)
	}
	return line
}

func TestABackdatedSchemeLeavesOneOwnerForEveryPointThroughFolds(t *testing.T) {
	for _, others := range []int{1, 5, FoldStep + 5, 2*FoldStep + 5} {
		whole := backdatedAfter(t, others)
		if whole.Founding()[1].Backdated != nil || whole.Cutovers() != 2*FoldStep+19 {
			t.Errorf("it counts as a change of the live layout")
		}
		var archive []Span
		for line, folds := whole, 0; folds <= 2; folds++ {
			for at := int64(0); at < 2*hour; at += hour / 120 {
				meter := fmt.Sprint(at / ms % 97)
				own := owners(whole, meter, at)
				held := slices.DeleteFunc(line.Backdating().Ceded(slices.Clone(archive)), func(s Span) bool {
					return !s.Keys.Contains([]byte(meter)) || at < s.From || at >= s.Until
				})
				if p := line.Place([]byte(meter), at); p != nil {
					held = append(held, p.Span())
				}
				touching := line.Touching(point.Selector{Meters: []string{meter}, From: at, To: at + 1})
				if len(own) != 1 || !slices.Equal(held, []Span{own[0].Span()}) ||
					!slices.ContainsFunc(touching, func(p *Partition) bool { return p.Group == own[0].Group }) || folds == 0 && len(touching) != 1 {
					t.Fatalf("after %d schemes and %d folds, %s at %d is owned by %v, placed in %v and read from %v", others, folds, meter, at, own, held, touching)
				}
			}
			if folds < 2 {
				next, volume, err := line.Fold()
				if err != nil || next.Hash() != whole.Hash() {
					t.Fatal(err)
				}
				line, archive = throughJSON(t, next), append(archive, volume.Ended...)
			}
		}
	}
}

func TestOneMetersHistorySpreadsOverAllGroups(t *testing.T) {
	line, share := backdatedAfter(t, 1), map[GroupID]int{}
	for at := int64(0); at < line.Backdating().Until; at += hour / 600 {
		share[line.Place([]byte("4"), at).Group]++
	}
	if len(share) != 6 || slices.Max(slices.Collect(maps.Values(share))) > 130 {
		t.Errorf("the groups have %v", share)
	}
}

func TestOnlyEmptyTimeOfTheFirstSchemeIsBackdatedOnce(t *testing.T) {
	plain := longHistory(t, rand.New(rand.NewPCG(1, 2)), 3)
	deal := func(line *Timeline, until int64) []Span {
		return line.Deal(0, 0, until, hour/4, []string{"5"}, []GroupID{1, 2})
	}
	once := backdatedAfter(t, 1)
	for name, c := range map[string]struct {
		line  *Timeline
		dealt []Span
	}{
		"twice": {once, deal(once, hour/2)}, "over a later scheme": {plain, deal(plain, 9*hour)}, "with a gap": {plain, deal(plain, hour/2)[:3]},
	} {
		if _, err := c.line.Append(Scheme{Version: c.line.Version() + 1, Effective: c.line.LastThreshold() + 10*hour, Backdated: c.dealt}); err == nil {
			t.Errorf("a scheme was backdated %s", name)
		}
	}
	none, err := plain.Append(Scheme{Version: 4, Effective: plain.LastThreshold() + ms, Backdated: deal(plain, 0)})
	if err != nil || throughJSON(t, none).Backdating().Version != 4 {
		t.Errorf("one with no time was not kept: %v", err)
	}
}
