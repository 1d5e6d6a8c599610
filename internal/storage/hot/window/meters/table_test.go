package meters

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

func resolve(t *testing.T, table *Table, ids []string) []Ref {
	var pts batch.Points
	for _, id := range ids {
		pts.Add(0, []byte(id), 0, nil)
	}
	refs := make([]Ref, len(ids))
	for first := 0; first < len(ids); first += Group {
		if err := table.Resolve(&pts, first, 0, refs[first:min(first+Group, len(ids))]); err != nil {
			t.Fatal(err)
		}
	}
	return refs
}

// Among this many ids, some share their 32-bit hash, and the table leaves the heap.
func TestEachMeterIsFoundOnceAndInOrder(t *testing.T) {
	random, table, known := rand.New(rand.NewPCG(1, 2)), New(time.Minute), map[string]Ref{}
	defer table.Free()
	ids := []string{"a", "a\x00", "abcdefg", "abcdefg\x00", "abcdefgh"}
	for range 200_000 {
		ids = append(ids, fmt.Sprintf("%0*x", random.IntN(40), random.Uint64()>>random.IntN(60)))
	}
	for round := range 3 {
		for i, ref := range resolve(t, table, ids) {
			if old, ok := known[ids[i]]; ok && old != ref || string(records(table.records.Items).id(ref)) != ids[i] {
				t.Fatalf("round %d: %q has the wrong record", round, ids[i])
			}
			known[ids[i]] = ref
		}
		for range len(ids) >> (6 - 6*min(round, 1)) {
			i, j := random.IntN(len(ids)), random.IntN(len(ids))
			ids[i], ids[j] = ids[j], ids[i]
		}
	}
	sorted := slices.Sorted(maps.Keys(known))
	for _, keys := range []point.KeyRange{{}, point.PrefixRange("000a"), point.PrefixRange("a"), {Start: "z"}} {
		var got []string
		walk := table.View().Range(keys)
		for _, id := walk.NextID(); id != nil; _, id = walk.NextID() {
			got = append(got, string(id))
		}
		if want := slices.DeleteFunc(slices.Clone(sorted), func(id string) bool { return !keys.Contains([]byte(id)) }); !slices.Equal(got, want) {
			t.Errorf("%q has %d meters, want %d in order", keys, len(got), len(want))
		}
	}
}

func TestHistoryAdmitsLatePointsAndForgetsNone(t *testing.T) {
	random, table := rand.New(rand.NewPCG(3, 4)), New(15*time.Minute)
	defer table.Free()
	ref := resolve(t, table, []string{"m"})[0]
	var sent []int64
	for window := range int64(50) {
		for _, i := range random.Perm(170) {
			stamp := 19e17 + (window*200+int64(i))*5e9 + random.Int64N(80e6)
			if table.Note(ref, stamp) {
				t.Fatalf("a new point of a meter that reports every 5 s is suspect in window %d", window)
			}
			if sent = append(sent, stamp); !table.Note(ref, sent[len(sent)-1-random.IntN(min(len(sent), 400))]) {
				t.Fatalf("a repeat passes as new in window %d", window)
			}
		}
	}
}

func TestHistoriesTakeMemoryOnlyWithASecondPointAndStayApart(t *testing.T) {
	const second = int64(time.Second)
	table, ids := New(time.Minute), make([]string, 1000)
	defer table.Free()
	for i := range ids {
		ids[i] = fmt.Sprint(i)
	}
	refs := resolve(t, table, ids)
	for i, ref := range refs {
		table.Note(ref, int64(i%7)*second)
	}
	if table.histories.used != 0 {
		t.Errorf("first points took %d words", table.histories.used)
	}
	for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(len(refs)) {
		table.Note(refs[i], 10*second)
	}
	for i, ref := range refs {
		for at := range 7 {
			if table.Note(ref, int64(at)*second) != (at == i%7) {
				t.Fatalf("meter %d is wrong about second %d", i, at)
			}
		}
	}
}

func TestSuccessorKeepsOnlyNeededMetersAndSuspectsTheTimesOfOthers(t *testing.T) {
	const second = int64(time.Second)
	old := New(time.Minute)
	for i, ref := range resolve(t, old, []string{"left", "early", "stayed", "moved"}) {
		old.Note(ref, (99+int64(i))*second)
	}
	need := Need{100 * second, func(id []byte, _ uint32) bool { return string(id) == "moved" }}
	next := old.Successor()
	defer next.Free()
	early := resolve(t, next, []string{"early"})[0]
	if done, err := next.Inherit(need); !done || err != nil || old.IdleShare(need) != 0.5 {
		t.Fatal(done, err)
	}
	old.Free()
	if next.Len() != 2 || !next.Note(early, 100*second) || !next.Note(next.Find([]byte("stayed")), 101*second) {
		t.Error("the successor does not know just the meters that are needed")
	}
	if back := resolve(t, next, []string{"moved"})[0]; next.Note(back, 103*second) || !next.Note(back, 102*second) {
		t.Error("a meter that comes back is not suspected of just its old times")
	}
}

func TestPlaceNamesEachPartitionAndEraOfAMeterButFewPoints(t *testing.T) {
	random, table := rand.New(rand.NewPCG(5, 6)), New(time.Minute)
	defer table.Free()
	ref, named, novel := resolve(t, table, []string{"m"})[0], map[[2]int64]bool{}, 0
	for i := range int64(20_000) {
		stamp, partition := i*Era/1000+random.Int64N(Era/100), i/700
		if random.IntN(100) == 0 {
			stamp, partition = random.Int64N(stamp+1), random.Int64N(partition+2)
		}
		if random.IntN(200) == 0 {
			table.Recall(ref, stamp+Era/100)
			continue
		}
		key := [2]int64{stamp / Era, partition}
		if table.Place(ref, stamp, uint32(partition)) {
			named[key], novel = true, novel+1
		}
		if table.Note(ref, stamp); !named[key] {
			t.Fatalf("point %d is the first of its partition and era, and is not novel", i)
		}
	}
	if novel > 3000 {
		t.Errorf("%d points were novel", novel)
	}
}

func BenchmarkNewMeters(b *testing.B) {
	const count = 1 << 22
	random := rand.New(rand.NewPCG(1, 2))
	var pts batch.Points
	for range count {
		pts.Add(0, fmt.Appendf(nil, "%016x-a1", random.Uint64()), 0, nil)
	}
	var refs [Group]Ref
	var merging time.Duration
	for b.Loop() {
		table := New(time.Minute)
		for first := 0; first < count; first += Group {
			if err := table.Resolve(&pts, first, 0, refs[:]); err != nil {
				b.Fatal(err)
			}
		}
		start, view := b.Elapsed(), table.View()
		for walk, more := view.Merge(view.Lists...), true; more; {
			_, more = walk.Next()
		}
		merging += b.Elapsed() - start
		table.Free()
	}
	b.ReportMetric(float64(b.Elapsed()-merging)/float64(b.N*count), "add-ns/meter")
	b.ReportMetric(float64(merging)/float64(b.N*count), "merge-ns/meter")
}
