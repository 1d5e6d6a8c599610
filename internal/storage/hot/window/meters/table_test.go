package meters

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

func resolve(t testing.TB, table *Table, ids []string) []uint32 {
	numbers := slices.Repeat([]uint32{Unresolved}, len(ids))
	for first := 0; first < len(ids); first += Group {
		var pts batch.Points
		for _, id := range ids[first:min(first+Group, len(ids))] {
			pts.Add(0, []byte(id), 0, nil)
		}
		if err := table.Resolve(&pts, numbers[first:][:pts.Len()]); err != nil {
			t.Fatal(err)
		}
	}
	return numbers
}

// suspect notes one point.
func suspect(table *Table, number uint32, stamp int64) bool {
	var marks Marks
	table.Note([]uint32{number}, []int64{stamp}, []uint32{0}, &marks)
	return len(marks.Suspects) > 0
}

func inOrder(table *Table, keys point.KeyRange) (ids []string) {
	view := table.View()
	for _, number := range view.Merge(view.Range(keys)...).Next(nil, view.Len()) {
		ids = append(ids, string(view.ID(number)))
	}
	return ids
}

// Among this many ids, some share their 32-bit hash, and the table leaves the heap.
func TestEachMeterIsFoundOnceAndInOrder(t *testing.T) {
	random, table, known := rand.New(rand.NewPCG(1, 2)), New(time.Minute), map[string]uint32{}
	defer table.Free()
	ids := []string{"a", "a\x00", "abcdefg", "abcdefg\x00", "abcdefgh"}
	for range 200_000 {
		ids = append(ids, fmt.Sprintf("%0*x", random.IntN(40), random.Uint64()>>random.IntN(60)))
	}
	for round := range 4 {
		for i, number := range resolve(t, table, ids) {
			if old, ok := known[ids[i]]; ok && old != number || string(table.ID(number)) != ids[i] {
				t.Fatalf("round %d: %q has the wrong number", round, ids[i])
			}
			known[ids[i]] = number
		}
		ids = slices.DeleteFunc(ids, func(string) bool { return round == 1 && random.IntN(3) == 0 })
		for range len(ids) >> (6 - 6*(round/2)) {
			i, j := random.IntN(len(ids)), random.IntN(len(ids))
			ids[i], ids[j] = ids[j], ids[i]
		}
	}
	sorted := slices.Sorted(maps.Keys(known))
	for _, keys := range []point.KeyRange{{}, point.PrefixRange("000a"), point.PrefixRange("a"), {Start: "z"}} {
		want := slices.DeleteFunc(slices.Clone(sorted), func(id string) bool { return !keys.Contains([]byte(id)) })
		if got := inOrder(table, keys); !slices.Equal(got, want) {
			t.Errorf("%q has %d meters, want %d in order", keys, len(got), len(want))
		}
	}
}

// pagesOf returns the pages of a table's dictionaries, and that of its history below a time.
func pagesOf(table *Table, until int64) (dictionary [][]byte, history []byte) {
	table.ListAll()
	view, first := table.View(), 0
	for _, l := range view.Lists {
		list := view.Sorted(l)
		_ = view.WriteDictionary(list, first, func(page []byte) error {
			dictionary = append(dictionary, slices.Clone(page))
			return nil
		})
		first += len(list)
	}
	return dictionary, table.AppendHistory(nil, 0, table.Len(), until)
}

func load(t *testing.T, dictionary [][]byte, history []byte) *Table {
	loader := &Loader{Table: New(15 * time.Minute)}
	for _, page := range dictionary {
		if err := loader.Dictionary(page); err != nil {
			t.Fatal(err)
		}
	}
	if err := loader.History(history); err != nil || !loader.Whole() {
		t.Fatal("the table is not whole", err)
	}
	return loader.Table
}

func thinned(t *testing.T, table *Table, floor int64) *Table {
	thinning := table.Thin()
	for thinning.Visit(floor) {
		if err := thinning.Take(); err != nil {
			t.Fatal(err)
		}
	}
	next, err := thinning.Finish(floor)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

// A meter reports every 5 s, with jitter, and a tenth of its points come up to 10 minutes late.
func TestHistoryAdmitsLatePointsAndForgetsNone(t *testing.T) {
	random, table := rand.New(rand.NewPCG(3, 4)), New(15*time.Minute)
	resolve(t, table, []string{"m"})
	var sent []int64
	arriving, late, suspected := map[int][]int64{}, 0, 0
	for step := range 20_000 {
		now, delay := 19e17+int64(step)*5e9, 0
		if random.IntN(10) == 0 {
			delay, late = random.IntN(120), late+1
		}
		arriving[step+delay] = append(arriving[step+delay], now+random.Int64N(80e6))
		for _, stamp := range arriving[step] {
			if sent = append(sent, stamp); suspect(table, 0, stamp) {
				suspected++
			}
		}
		if len(sent) == 0 {
			continue
		}
		switch random.IntN(100) {
		case 0:
			dictionary, history := pagesOf(table, slices.Max(sent)+1)
			table = load(t, dictionary, history)
		case 1:
			table = thinned(t, table, now-900e9)
		case 2:
			table.CloseGaps(0, 1, now-900e9)
		}
		if again := sent[len(sent)-1-random.IntN(min(len(sent), 300))]; !suspect(table, 0, again) {
			t.Fatalf("step %d: a repeat passes for new", step)
		}
	}
	if suspected > late/20 {
		t.Errorf("%d points are suspects, and %d were late", suspected, late)
	}
}

// A history is written while Apply goes on. The points that it has seen too early are then applied again.
func TestAHistorySavedAfterItsCheckpointHidesNoRepeat(t *testing.T) {
	for seed := range uint64(1200) {
		random, table := rand.New(rand.NewPCG(seed, 0)), New(15*time.Minute)
		resolve(t, table, []string{"m"})
		stamps := make([]int64, 40)
		saved := 1 + random.IntN(len(stamps))
		for i := range stamps {
			if i == saved && seed%2 == 0 {
				table.BeginRewind()
			}
			stamps[i] = 19e17 + int64(i)*10e9 - random.Int64N(1<<(30+random.IntN(9)))
			suspect(table, 0, stamps[i])
		}
		dictionary, history := pagesOf(table, slices.Max(stamps[:saved])+1)
		table = load(t, dictionary, history)
		for range 20 {
			stamps = append(stamps[:saved], 19e17+random.Int64N(500e9))
			suspect(table, 0, stamps[saved])
			saved++
		}
		if slices.ContainsFunc(stamps, func(stamp int64) bool { return !suspect(table, 0, stamp) }) {
			t.Fatalf("seed %d: a repeat passes for new", seed)
		}
	}
}

func TestPointsThatComeWhileAHistoryIsSavedAreNoSuspectsInAReplay(t *testing.T) {
	table := New(15 * time.Minute)
	numbers := resolve(t, table, []string{"a", "b", "c"})
	for _, number := range numbers {
		suspect(table, number, 19e17)
	}
	suspect(table, 0, 19e17+16e9)
	table.BeginRewind()
	suspect(table, 2, 19e17+14e9)
	suspect(table, 2, 19e17+15e9)
	dictionary, history := pagesOf(table, 19e17+16e9+1)
	table = load(t, dictionary, history)
	if suspect(table, 2, 19e17+14e9) || !suspect(table, 2, 19e17) || !suspect(table, 0, 19e17+16e9) {
		t.Error("a point from after the freeze is a suspect, or one from before it is not")
	}
}

func TestASteadyMeterHasNoGaps(t *testing.T) {
	table := New(15 * time.Minute)
	for number, interval := range []int64{1e6, 1e9, 5e9, 15e9, 60e9, 300e9, 900e9, 3600e9} {
		resolve(t, table, []string{fmt.Sprint(number)})
		for i := range int64(1000) {
			suspect(table, uint32(number), 19e17+i*interval+i%3*interval/20)
		}
	}
	if table.gaps.Len() > 0 {
		t.Errorf("%d meters have gaps", table.gaps.Len())
	}
}

func TestASlowFleetHasNoGapsAfterALoad(t *testing.T) {
	table := New(15 * time.Minute)
	resolve(t, table, []string{"m"})
	suspect(table, 0, 19e17)
	suspect(table, 0, 19e17+60e9)
	dictionary, history := pagesOf(table, 19e17+61e9)
	loader := &Loader{Table: New(15 * time.Minute), Step: table.UsualStep()}
	if err := errors.Join(loader.Dictionary(dictionary[0]), loader.Dictionary(dictionary[1]), loader.History(history)); err != nil {
		t.Fatal(err)
	}
	if suspect(loader.Table, 0, 19e17+120e9); loader.gaps.Len() > 0 {
		t.Error("its next point leaves a gap")
	}
}

func TestTheUsualStepIsThatOfMostPoints(t *testing.T) {
	table := New(15 * time.Minute)
	for number, interval := range []int64{15e9, 15e9, 900e9, 900e9, 900e9} {
		resolve(t, table, []string{fmt.Sprint(number)})
		suspect(table, uint32(number), 19e17)
		suspect(table, uint32(number), 19e17+interval)
	}
	if step := table.UsualStep(); step > guessedStep {
		t.Errorf("it is %d ticks", step)
	}
}

func TestWordsOfGapsAgreeWithTheirSlots(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for range 20_000 {
		g, empty := gaps{anchor: 1000}, map[int64]bool{}
		for range random.IntN(8) {
			first, slots := int64(23+random.IntN(11))*panelSlots-int64(random.IntN(2)*7), ^uint32(0)>>random.IntN(4)&^(1<<random.IntN(64))
			g.openPanel(first, slots)
			for i := range int64(panelSlots) {
				empty[first+i] = empty[first+i] || slots>>i&1 != 0
			}
		}
		from, silence := 780+random.Int64N(240), random.Int64N(64)
		longest, length, filled := int64(0), int64(0), g
		for slot := g.anchor - gapSlots + 1; slot <= g.anchor; slot++ {
			if filled.fill(slot) != empty[slot] {
				t.Fatalf("slot %d is wrong in %x", slot, g.empty)
			}
			if length++; !empty[slot] || slot < from {
				length = 0
			}
			longest = max(longest, length)
		}
		if g.hasHole(from, silence) != (longest > silence) {
			t.Fatalf("%x has %d empty slots in a row from %d on, and hasHole errs on %d", g.empty, longest, from, silence)
		}
	}
}

func FuzzSavedPagesNeverPanic(f *testing.F) {
	table := New(15 * time.Minute)
	for _, number := range resolve(f, table, []string{"b", "ab", "abc"}) {
		suspect(table, number, 19e17)
		suspect(table, number, 19e17+int64(number)*40e9)
	}
	dictionary, history := pagesOf(table, 2e18)
	f.Add(dictionary[0], dictionary[1], history)
	f.Fuzz(func(_ *testing.T, ids, list, history []byte) {
		loader := &Loader{Table: New(15 * time.Minute)}
		if loader.Dictionary(ids) != nil || loader.Dictionary(list) != nil || loader.History(history) != nil || !loader.Whole() {
			return
		}
		inOrder(loader.Table, point.KeyRange{})
		for number := range uint32(loader.Len()) {
			suspect(loader.Table, number, 19e17)
			suspect(loader.Table, number, 21e17)
		}
	})
}

func BenchmarkNewMeters(b *testing.B) {
	const count = 1 << 22
	groups := make([]batch.Points, count/Group)
	for i := range uint64(count) {
		groups[i/Group].Add(0, fmt.Appendf(nil, "%019x", i*0x9e3779b97f4a7c15), 0, nil)
	}
	for b.Loop() {
		table := New(time.Minute)
		for i := range groups {
			if err := table.Resolve(&groups[i], slices.Repeat([]uint32{Unresolved}, Group)); err != nil {
				b.Fatal(err)
			}
		}
		table.Free()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/meter")
}

func TestEachPartitionAndEraOfAMeterIsNovelButFewPoints(t *testing.T) {
	random, table := rand.New(rand.NewPCG(5, 6)), New(time.Minute)
	numbers, named, novel := resolve(t, table, []string{"m"}), map[[2]int64]bool{}, 0
	for i := range int64(20_000) {
		stamp, partition := i*Era/1000+random.Int64N(Era/100), i/700
		if random.IntN(100) == 0 {
			stamp, partition = random.Int64N(stamp+1), random.Int64N(partition+2)
		}
		var marks Marks
		table.Note(numbers, []int64{stamp}, []uint32{uint32(partition)}, &marks)
		key := [2]int64{stamp / Era, partition}
		if len(marks.Novel) > 0 {
			named[key], novel = true, novel+1
		}
		if !named[key] {
			t.Fatalf("point %d is the first of its partition and era, and is not novel", i)
		}
	}
	if novel > 3000 {
		t.Errorf("%d points were novel", novel)
	}
}

func BenchmarkLoad(b *testing.B) {
	const count = 2_500_000
	saved, random := New(time.Hour), rand.New(rand.NewPCG(1, 2))
	for range count {
		id := fmt.Appendf(nil, "%019x", random.Uint64())
		_, _ = saved.intern(id, saved.hash(id))
	}
	var pages [][]byte
	_ = saved.View().WriteDictionary(make([]uint32, count), 0, func(page []byte) error {
		pages = append(pages, slices.Clone(page))
		return nil
	})
	for b.Loop() {
		loader := &Loader{Table: New(time.Hour)}
		err := loader.Expect(count)
		for _, page := range pages {
			err = cmp.Or(err, loader.Dictionary(page))
		}
		if err = cmp.Or(err, loader.History(saved.AppendHistory(nil, 0, 1, 1))); err != nil || loader.Find(saved.ID(7)) != 7 {
			b.Fatal(err)
		}
		loader.Free()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/meter")
}

// Far more meters are late than may have records, so their gaps move between records and panels.
func TestManyLateMetersHaveNoRepeatPassForNew(t *testing.T) {
	const meters = 300
	for _, scant := range []bool{false, true} {
		random, table := rand.New(rand.NewPCG(5, 6)), New(15*time.Minute)
		for meter := range meters {
			resolve(t, table, []string{fmt.Sprint("m", meter)})
		}
		type sending struct {
			meter uint32
			stamp int64
		}
		var sent []sending
		arriving, late, suspected := map[int][]sending{}, 0, 0
		for step := range 400 {
			now := 19e17 + int64(step)*15e9
			for meter := range uint32(meters) {
				delay := 0
				if step > 0 && random.IntN(10) == 0 {
					delay, late = random.IntN(40), late+1
				}
				arriving[step+delay] = append(arriving[step+delay], sending{meter, now + random.Int64N(2e9)})
			}
			table.SaveMemory(scant)
			for _, s := range arriving[step] {
				if sent = append(sent, s); suspect(table, s.meter, s.stamp) {
					suspected++
				}
			}
			switch random.IntN(20) {
			case 0:
				dictionary, history := pagesOf(table, now+2e9)
				table = load(t, dictionary, history)
			case 1:
				table = thinned(t, table, now-900e9)
			case 2:
				table.CloseGaps(0, meters, now-900e9)
				table.ClosePanels(0, meters, now-900e9)
			}
			for range 2000 {
				if again := sent[len(sent)-1-random.IntN(min(len(sent), 70*meters))]; !suspect(table, again.meter, again.stamp) {
					t.Fatalf("step %d: a repeat passes for new", step)
				}
			}
		}
		if !scant && suspected > late/20 {
			t.Errorf("%d points are suspects, and %d were late", suspected, late)
		}
	}
}

func TestANewMeterThatComesLateHasNoSuspects(t *testing.T) {
	table, marks := New(15*time.Minute), new(Marks)
	numbers := resolve(t, table, []string{"punctual", "late"})
	const now = 19e17
	for i, behind := range []int64{600e9, 30e9, 300e9, 15e9, 0, 450e9} {
		table.Note(numbers, []int64{now + int64(i)*15e9, now - behind}, []uint32{1, 1}, marks)
		if len(marks.Suspects) > 0 {
			t.Errorf("the point from %d s ago is a suspect", behind/1e9)
		}
	}
	if !suspect(table, numbers[1], now-600e9) || !suspect(table, numbers[1], now-300e9) {
		t.Error("a repeat passes for new")
	}
}
