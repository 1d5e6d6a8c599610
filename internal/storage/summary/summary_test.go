package summary

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/block/blocktest"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// layouts returns the same summaries as they are handed over in some windows, with the first of those merged, and all merged.
func layouts(series []point.Series, rng *rand.Rand, all Window, windows int64, kinds ...point.FieldKind) [][][][]byte {
	var handed [][]byte
	width := (all.To - all.From) / windows
	for from := all.From; from < all.To; from += width {
		handed = append(handed, summarized(series, rng, Window{from, from + width, all.Bucket}, tiny, kinds...))
	}
	some := joined(handed[:windows-1], Window{all.From, all.To - width, all.Bucket}, tiny, math.MaxInt64)
	return [][][][]byte{slices.Collect(slices.Chunk(handed, 1)), {some, handed[windows-1:]}, {joined(append(some, handed[windows-1]), all, tiny, 20_000)}}
}

func randomSelector(rng *rand.Rand, w Window, meters int) point.Selector {
	id := func() string { return fmt.Sprintf("m%02d", rng.IntN(meters+1)) }
	grain := []int64{w.Bucket, 12 * w.Bucket, 12 * w.Bucket}[rng.IntN(3)]
	at := func() int64 { return w.From + (rng.Int64N(2*(w.To-w.From))-(w.To-w.From)/2)/grain*grain }
	a, b := at(), at()
	sel := point.Selector{From: min(a, b), To: max(a, b), Fields: fields, Parts: true, Skip: point.FieldSet(rng.IntN(2) * rng.IntN(1<<fields)), Milestones: rng.IntN(2) == 0}
	sel.FirstRead = []int{0, 1, 3000}[uint64(a/grain)%3]
	// The offsets are those of whole steps, of PromQL's windows with and without an offset of its own, and of a time zone.
	sel.Steps = every([]int64{1, 3, 12, 12, 288, 1e5 * 12}[rng.IntN(6)]*w.Bucket, []int64{0, 0, 1, 1 - millisecond, 9 * w.Bucket}[rng.IntN(5)])
	switch ids := []string{id(), id(), id(), id()}; rng.IntN(4) {
	case 0:
		slices.Sort(ids)
		sel.Meters = slices.Compact(ids)
	case 1, 2:
		sel.Keys = point.KeyRange{Start: min(ids[0], ids[1]), End: max(ids[0], ids[1])}
	}
	return sel
}

func TestAnswersAreTheSameWhicheverLevelServesThem(t *testing.T) {
	const meters = 40
	for seed := range breadth.Of[uint64](6, 18) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			// Short buckets make cells wider than a bucket, and slabs of many chunks. Long ones make slabs of many days.
			bucket, buckets := []int64{5 * minute, second, 3 * hour}[seed/2%3], []int64{6 * 288, 12_000, 600}[seed/2%3]
			rng, all, exact := rand.New(rand.NewPCG(seed, 1)), Window{origin, origin + buckets*bucket, bucket}, seed%2 == 0
			series := randomFleet(rng, meters, map[bool]int{true: exactKinds, false: len(valueKinds)}[exact], bucket, buckets)
			stored, s := layouts(series, rng, all, 6), newShelf()
			for n := range 40 {
				sel := randomSelector(rng, all, meters)
				// A bucket's sum of long decimals is rounded when it is stored, and by no level after that.
				reference := func() point.Cursor[point.Summaries] {
					if exact {
						return blocktest.SummarizeParts(&pieces{series: series, sel: sel}, bucket)
					}
					return Scan(s.windows(stored[0]), point.Selector{Meters: sel.Meters, Keys: sel.Keys, From: sel.From, To: sel.To}, s.ahead(1<<20))
				}
				byMeter, pooled := answer(t, reference(), sel, false), answer(t, reference(), sel, true)
				for i, windows := range stored {
					what, ahead := fmt.Sprintf("question %d, layout %d", n, i), s.ahead(1<<rng.IntN(24))
					sameRows(t, what, answer(t, Scan(s.windows(windows), sel, ahead), sel, false), byMeter)
					if sums := newSums(sel); sel.Meters == nil {
						must(Sum(s.sources(slices.Concat(windows...)...), sel, nil, ahead, sums))
						sameRows(t, what+", pooled", rowsOf("", sums, sel.Skip), pooled)
					}
				}
				checkNewest(t, s.windows(stored[n%len(stored)]), sel, reference(), s.ahead(1<<16), bucket)
			}
		})
	}
}

func checkNewest(t *testing.T, windows [][]Source, sel point.Selector, reference point.Cursor[point.Summaries], ahead ReadAhead, bucket int64) {
	t.Helper()
	newest := func(cursor point.Cursor[point.Summaries]) []row {
		rows := answer(t, cursor, point.Selector{Skip: sel.Skip, Steps: every(bucket, 0), Newest: true}, false)
		slices.Reverse(rows)
		return slices.CompactFunc(rows, func(a, b row) bool { return a.meter == b.meter })
	}
	sel.Steps, sel.Newest = nil, true
	sameRows(t, "the newest", newest(Scan(windows, sel, ahead)), newest(reference))
}

func TestBucketsKeepBothTheirOrderedExtremesAndTheirFirstZeros(t *testing.T) {
	const buckets = 3000
	rng, series := rand.New(rand.NewPCG(6, 6)), point.Series{Meter: []byte("m"), Values: make([][]point.Value, fields)}
	for i := range int64(10 * buckets) {
		if rng.IntN(8) > 0 {
			series.Times = append(series.Times, origin+i*second/10)
			for f := range series.Values {
				series.Values[f] = append(series.Values[f], valueKinds[zerosKind](rng))
			}
		}
	}
	s, sel := newShelf(), point.Selector{To: math.MaxInt64}
	stored := s.windows(layouts([]point.Series{series}, rng, Window{origin, origin + buckets*second, second}, 3)[2])
	steps := point.Selector{Steps: every(second, 0)}
	sameRows(t, "whole buckets", answer(t, block.WholeBuckets(Scan(stored, sel, s.ahead(1<<20))), steps, false),
		answer(t, blocktest.Summarize(&pieces{series: []point.Series{series}, sel: sel}, second), steps, false))
	next := 0
	err := block.Each(block.WholeRests(Scan(stored, sel, s.ahead(1<<20))), func(s *point.Summaries) error {
		for i, count := range s.Counts {
			for f, got := range s.Fields {
				low, high := point.Missing, point.Missing
				for _, v := range series.Values[f][next : next+int(count)] {
					if low == point.Missing || v.Float() < low.Float() {
						low = v
					}
					if high == point.Missing || v.Float() > high.Float() {
						high = v
					}
				}
				if _, part := block.PartAt(s.Times[i]); part > block.Rest || got.Min[i] != low || got.Max[i] != high {
					t.Fatalf("field %d at %d has %v to %v, and should have %v to %v", f, s.Times[i], got.Min[i].Float(), got.Max[i].Float(), low.Float(), high.Float())
				}
			}
			next += int(count)
		}
		return nil
	})
	if err != nil || next != len(series.Times) {
		t.Errorf("%d of %d points are counted: %v", next, len(series.Times), err)
	}
}

func TestASumSaysWhereBucketsAreStoredWhole(t *testing.T) {
	series, window := randomFleet(rand.New(rand.NewPCG(3, 3)), 20, 2, second, 100), Window{origin, origin + 100*second, second}
	file := written(window, tiny, func(w *Writer) error {
		return block.Each(block.Merge(
			blocktest.Summarize(&pieces{series: series, sel: point.Selector{To: origin + 50*second}}, second),
			blocktest.SummarizeParts(&pieces{series: series, sel: point.Selector{From: origin + 50*second, To: window.To}}, second)), w.Add)
	})
	for from, want := range map[int64]bool{origin + 49*second: true, origin + 50*second: false} {
		s, sel := newShelf(), point.Selector{From: from, To: window.To, Steps: every(10*second, 0)}
		sums := newSums(sel)
		if got := must(Sum(s.sources(file), sel, nil, s.ahead(1<<20), sums)); got != want {
			t.Errorf("from %d on, it says %v", from-origin, got)
		}
		sameRows(t, "the sum", rowsOf("", sums, 0), answer(t, blocktest.Summarize(&pieces{series: series, sel: sel}, second), sel, true))
	}
}

func TestTotalsThatOutgrowAnIntegerStayExact(t *testing.T) {
	const meters = 300_000
	file := written(Window{origin, origin + second, second}, Sizes{}, func(w *Writer) (err error) {
		for m := 0; m < meters && err == nil; m++ {
			v := []point.Value{point.FromDecimal(point.MantissaLimit/2-1, 0)}
			err = w.Add(&point.Summaries{Meter: fmt.Appendf(nil, "%06d", m), Times: []int64{origin + int64(block.Rest)}, Counts: []int64{1}, Fields: []point.FieldSummaries{{Counts: []int64{1}, Min: v, Max: v, Sum: v}}})
		}
		return err
	})
	s, sel := newShelf(), point.Selector{From: origin, To: origin + second, Steps: every(second, 0)}
	sums := newSums(sel)
	must(Sum(s.sources(file), sel, nil, s.ahead(1<<20), sums))
	sameRows(t, "the sum", rowsOf("", sums, 0), answer(t, Scan([][]Source{s.sources(file)}, sel, s.ahead(1<<20)), sel, true))
}

func TestAWriterRefusesRowsOutOfOrderOrOutOfItsTime(t *testing.T) {
	for _, c := range []struct {
		meter string
		time  int64
	}{{"a", origin + 2*second}, {"b", origin + second}, {"c", origin - second}, {"c", origin + hour}, {"c", origin + 5000}} {
		w := NewWriter(io.Discard, Window{origin, origin + hour, second})
		must(0, w.Add(&point.Summaries{Meter: []byte("b"), Times: []int64{origin + second}, Counts: []int64{1}}))
		if w.Add(&point.Summaries{Meter: []byte(c.meter), Times: []int64{c.time}, Counts: []int64{1}}) == nil {
			t.Errorf("%+v was taken", c)
		}
	}
}

func check(file []byte, c Check) (points int64, rest string, err error) {
	s := newShelf()
	f, err := s.sources(file)[0]()
	if err != nil {
		return 0, "", err
	}
	c.Pause = func() {}
	return f.Check(c, s.ahead(1<<16))
}

func TestACheckCountsEveryPointAndFindsDamageAnywhere(t *testing.T) {
	rng, window := rand.New(rand.NewPCG(2, 2)), Window{origin, origin + 3*day, 5 * minute}
	series := randomFleet(rng, 24, 2, window.Bucket, 3*288)
	file, want := summarized(series, rng, window, tiny), int64(0)
	for _, s := range series {
		want += int64(len(s.Times))
	}
	for start, steps := "", 0; start != "" || steps == 0; steps++ {
		points, rest, err := check(file, Check{Start: start, Points: 5000})
		if want, start = want-points, rest; err != nil || rest == "" && (want != 0 || steps < 3) {
			t.Fatalf("after %d steps, %d points are not counted: %v", steps, want, err)
		}
	}
	for at := len(file) - 1; at >= 0; at -= 1 + rng.IntN(min(len(file)-at, breadth.Of(2000, 200)))/2 {
		damaged := slices.Clone(file) // A check that fails leaves reads under way.
		damaged[at] ^= 4
		_, _, err := check(damaged, Check{Points: math.MaxInt64, Shallow: true})
		if _, corrupt := errors.AsType[*disk.CorruptError](err); !corrupt {
			t.Fatalf("damage at %d of %d gave %v", at, len(file), err)
		}
	}
}

// FuzzChunk requires that no bytes make the decoder, or what uses its table, panic.
func FuzzChunk(f *testing.F) {
	rng, s := rand.New(rand.NewPCG(4, 4)), newShelf()
	file := summarized(randomFleet(rng, 30, len(valueKinds), second, 12), rng, Window{origin, origin + 12*second, second}, tiny, testKinds...)
	must(newChunkScan(s.windows([][][]byte{{file}}), everything(point.KeyRange{}), s.ahead(1<<20)).eachChunk(func() bool { return false }, func(r *record, _ *File, _ *table) error {
		for range 20 {
			chunk := slices.Clone(r.chunk)
			chunk[rng.IntN(len(chunk))] ^= 1 << rng.IntN(8)
			f.Add(chunk)
		}
		return nil
	}))
	c := new(codec)
	f.Fuzz(func(_ *testing.T, chunk []byte) {
		if t, err := c.decode(chunk, new(everything(point.KeyRange{}))); err == nil {
			w := NewWriter(io.Discard, Window{origin, origin + 12*second, second})
			w.addTable([]byte("m"), t)
			_, _ = w.Close() // It may refuse the rows.
			t.show(new(point.Summaries), fields)
		}
	})
}
