package timeline

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// longHistory splits, merges and moves ranges among five groups, several times a day.
func longHistory(t testing.TB, rng *rand.Rand, schemes int) *Timeline {
	line, err := new(Timeline).Append(Scheme{Version: 1, Begins: []Partition{{ID: 1, Group: 1}}})
	for err == nil && int(line.Version()) < schemes {
		open := line.Current()
		first := rng.IntN(len(open))
		ended := open[first:min(len(open), first+1+rng.IntN(2))]
		keys := point.KeyRange{Start: ended[0].Keys.Start, End: ended[len(ended)-1].Keys.End}
		s := Scheme{Version: line.Version() + 1, Effective: line.LastThreshold() + int64(time.Duration(1+rng.IntN(8))*time.Hour)}
		for _, p := range ended {
			s.Ends = append(s.Ends, p.ID)
		}
		if cut := fmt.Sprint(rng.IntN(100)); cut != keys.Start && keys.Contains([]byte(cut)) {
			s.Begins = tile(line.NextID(), keys, cut)
		} else {
			s.Begins = tile(line.NextID(), keys)
		}
		for i := range s.Begins {
			s.Begins[i].Group = GroupID(1 + rng.IntN(5))
		}
		line, err = line.Append(s)
	}
	if err != nil {
		t.Fatal(err)
	}
	return line
}

func TestAFoldedTimelineStillLeadsEveryReadToItsGroups(t *testing.T) {
	for seed := range uint64(10) {
		rng := rand.New(rand.NewPCG(seed, 5))
		whole := longHistory(t, rng, 5*FoldStep+10)
		folded, ended := whole, 0
		for range 5 {
			var volume *Volume
			var err error
			folded, volume, err = folded.Fold()
			if err != nil {
				t.Fatal(err)
			}
			ended += len(volume.Ended)
		}
		folded = throughJSON(t, folded)
		if folded.Hash() != whole.Hash() || ended+len(folded.Partitions()) != len(whole.Partitions()) || len(folded.Past().Coarse) > ended/4 {
			t.Fatalf("seed %d: %d partitions were folded into %d, and %d are left of %d", seed, ended, len(folded.Past().Coarse),
				len(folded.Partitions()), len(whole.Partitions()))
		}
		requireCovered(t, rng, whole, folded)
	}
}

func TestTheCoarseMapStopsGrowing(t *testing.T) {
	const folds = 110 // about seven years
	rng := rand.New(rand.NewPCG(1, 5))
	whole := longHistory(t, rng, folds*FoldStep+1)
	folded, sizes := new(Timeline), []int{}
	for some := range slices.Chunk(whole.Schemes(), FoldStep) {
		var err error
		if folded, err = folded.Append(some...); err == nil && len(folded.Schemes()) > FoldStep {
			folded, _, err = folded.Fold()
		}
		if err != nil {
			t.Fatal(err)
		}
		sizes = append(sizes, len(folded.Past().Coarse))
	}
	if half, last := sizes[folds/2], sizes[folds]; last > half*5/4 {
		t.Errorf("the map has grown from %d spans to %d", half, last)
	}
	requireCovered(t, rng, whole, folded)
}

func requireCovered(t *testing.T, rng *rand.Rand, whole, folded *Timeline) {
	t.Helper()
	for _, scheme := range whole.Schemes()[1:] {
		for at := scheme.Effective - 1; at <= scheme.Effective; at++ {
			meter := fmt.Sprint(rng.IntN(100))
			owner := whole.Place([]byte(meter), at)
			asked := folded.Touching(point.Selector{Meters: []string{meter}, From: at, To: at + 1})
			if !slices.ContainsFunc(asked, func(p *Partition) bool { return p.Group == owner.Group }) {
				t.Fatalf("a read of %s at %d misses group %d", meter, at, owner.Group)
			}
			if p := folded.Place([]byte(meter), at); p != nil && p.Span() != owner.Span() || p == nil && at >= folded.Past().Effective {
				t.Fatalf("%s at %d is placed in %+v, not %+v", meter, at, p, owner)
			}
		}
	}
}

func throughJSON(t *testing.T, line *Timeline) *Timeline {
	var past Past
	text, err := json.Marshal(line.Past())
	if err == nil {
		err = json.Unmarshal(text, &past)
	}
	if err == nil {
		line, err = Restore(&past).Append(line.Schemes()...)
	}
	if err != nil {
		t.Fatal(err)
	}
	return line
}

// BenchmarkFoldedSize reports what a node is sent, and so holds and reads at its start, for a long history.
func BenchmarkFoldedSize(b *testing.B) {
	for _, schemes := range []int{2_000, 20_000} {
		whole := longHistory(b, rand.New(rand.NewPCG(1, 5)), schemes)
		b.Run(fmt.Sprint(schemes), func(b *testing.B) {
			folded := whole
			for b.Loop() {
				for folded = whole; len(folded.Schemes()) >= 1024+FoldStep; {
					folded, _, _ = folded.Fold()
				}
			}
			for name, line := range map[string]*Timeline{"whole-kB": whole, "folded-kB": folded} {
				text, _ := json.Marshal([]any{line.Past(), line.Schemes()})
				b.ReportMetric(float64(len(text))/1000, name)
			}
			b.ReportMetric(float64(whole.LastThreshold())/float64(24*time.Hour), "days")
		})
	}
}
