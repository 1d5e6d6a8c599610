package strip

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

type cell struct {
	meter string
	time  int64
	field int
}

func newFile(t *testing.T) *File {
	f, err := os.Create(filepath.Join(t.TempDir(), "strips"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Close() })
	return &File{Storage: f}
}

func drain(s *Sorter, clash func(int)) (strips []byte) {
	codec := new(Codec)
	s.Drain(func(p *block.Columns) { strips = codec.Append(strips, p, 0, len(p.Times)) }, clash)
	return strips
}

func write(t *testing.T, f *File, s *Sorter) Part {
	part, err := f.Write(drain(s, func(tag int) { t.Errorf("row %d clashes", tag) }))
	if err != nil {
		t.Fatal(err)
	}
	return part
}

func valueOf(c cell) point.Value {
	if c.field == 63 {
		return point.FromFloat(math.Sqrt(float64(c.time)))
	}
	return point.FromDecimal(c.time%1000-int64(len(c.meter)), c.field%4)
}

func cellsOf(t *testing.T, cursor point.Cursor[block.Columns]) map[cell]point.Value {
	cells, last := map[cell]point.Value{}, cell{}
	err := block.Each(cursor, func(p *block.Columns) error {
		for row, time := range p.Times {
			if string(p.Meter) < last.meter || string(p.Meter) == last.meter && time <= last.time {
				return fmt.Errorf("%s at %d follows %v", p.Meter, time, last)
			}
			last = cell{meter: string(p.Meter), time: time}
			for i, field := range slices.Collect(p.Fields.All()) {
				if v := p.Columns[i].At(row); v != point.Missing {
					cells[cell{last.meter, time, field}] = v
				}
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return cells
}

func TestRowsInAnyOrderComeBackSortedAndOnce(t *testing.T) {
	for seed := range uint64(12) {
		rng, f := rand.New(rand.NewPCG(seed, 0)), newFile(t)
		meters, times, rows := 1+rng.IntN(50), int64(1)<<(2*seed), 3000
		if seed == 9 {
			meters, rows = 1, tangledRows/2
		}
		sel := point.Selector{Keys: point.KeyRange{Start: "m0", End: "m3"}, From: times / 8, To: times - times/8}
		var parts []Part
		var sorter Sorter
		want := map[cell]point.Value{}
		for range 6 {
			for range rows {
				c := cell{fmt.Sprint("m", rng.IntN(meters)), rng.Int64N(times), []int{0, 1, 2, 63}[rng.IntN(4)]}
				sorter.Add([]byte(c.meter), c.time, 1<<c.field, []point.Value{valueOf(c)}, 0)
				if sel.Keys.Contains([]byte(c.meter)) && sel.Overlaps(c.time, c.time+1) {
					want[c] = valueOf(c)
				}
			}
			parts = append(parts, write(t, f, &sorter))
		}
		if got := cellsOf(t, Merge(parts, sel, func([]byte, int64) { t.Error("equal values clash") })); !maps.Equal(got, want) {
			t.Errorf("seed %d: got %d values, want %d", seed, len(got), len(want))
		}
		var bounds Bounds
		for c := range want {
			bounds.Add(Bounds{point.KeyRange{Start: c.meter, End: c.meter + "\x00"}, c.time, c.time + 1, 1})
		}
		found, err := Survey(parts, sel, func() {})
		if bounds.Points = found.Points; err != nil || found != bounds {
			t.Errorf("seed %d: the survey gave %+v, %v; want %+v", seed, found, err, bounds)
		}
	}
}

func TestMergedStripsAreTheMergedPoints(t *testing.T) {
	for seed := range uint64(40) {
		rng, f := rand.New(rand.NewPCG(seed, 0)), newFile(t)
		var parts []Part
		var sorter Sorter
		for part := range 1 + rng.IntN(7) {
			for meter := range 4 {
				// Runs of up to 2,001 points begin at whole hundreds, so some share only one time.
				first := 100 * rng.Int64N(30)
				for i := range 1 + 100*rng.Int64N([]int64{3, 21}[meter%2]) {
					sorter.Add(fmt.Append(nil, "m", meter), first+i, 1, []point.Value{point.FromDecimal(i+int64(part%2), 0)}, 0)
				}
			}
			parts = append(parts, write(t, f, &sorter))
		}
		sel, clashes := point.Selector{Keys: point.KeyRange{Start: "m1"}, To: math.MaxInt64}, 0
		want := cellsOf(t, Merge(parts, sel, func([]byte, int64) { clashes++ }))
		var strips []byte
		var last cell
		err := MergeStrips(parts, sel.Keys, func([]byte, int64) { clashes-- }, func(s *Strip) error {
			if string(s.Meter) < last.meter || string(s.Meter) == last.meter && s.First <= last.time {
				return fmt.Errorf("%s at %d follows %v", s.Meter, s.First, last)
			}
			strips, last = s.Append(strips), cell{meter: string(s.Meter), time: s.Last}
			return nil
		})
		merged, failure := f.Write(strips)
		if err != nil || failure != nil || clashes != 0 || !maps.Equal(cellsOf(t, Merge([]Part{merged}, sel, nil)), want) {
			t.Errorf("seed %d: the strips differ from the points, by %d clashes (%v, %v)", seed, clashes, err, failure)
		}
	}
}

func TestARowThatClashesIsLeftOutWhole(t *testing.T) {
	one, two, f := point.FromDecimal(1, 0), point.FromDecimal(2, 0), newFile(t)
	var s Sorter
	s.Add([]byte("a"), 5, 1, []point.Value{one}, 1)
	s.Add([]byte("a"), 4, 1, []point.Value{one}, 2)
	s.Add([]byte("a"), 5, 3, []point.Value{two, two}, 3)
	var tags []int
	first, err := f.Write(drain(&s, func(tag int) { tags = append(tags, tag) }))
	if err != nil || !slices.Equal(tags, []int{3}) {
		t.Fatalf("rows %v clash: %v", tags, err)
	}
	s.Add([]byte("a"), 4, 3, []point.Value{two, two}, 4)
	var times []int64
	got := cellsOf(t, Merge([]Part{first, write(t, f, &s)}, point.Selector{To: 9}, func(_ []byte, time int64) { times = append(times, time) }))
	if want := (map[cell]point.Value{{"a", 4, 0}: one, {"a", 5, 0}: one}); !maps.Equal(got, want) || !slices.Equal(times, []int64{4}) {
		t.Errorf("got %v, with clashes at %v", got, times)
	}
}

func TestADamagedPageIsNoticed(t *testing.T) {
	var s Sorter
	f := newFile(t)
	s.Add([]byte("a"), 5, 1, []point.Value{point.Zero}, 1)
	part := write(t, f, &s)
	if _, err := f.Storage.WriteAt([]byte("b"), 1); err != nil {
		t.Fatal(err)
	}
	_, err := Merge([]Part{part}, point.Selector{To: 9}, nil).Next()
	if _, unreadable := errors.AsType[*UnreadableError](err); !unreadable {
		t.Errorf("got %v", err)
	}
}

func TestUntrustedStripsHoldOnlyFiniteNumbersAtRisingTimes(t *testing.T) {
	for name, c := range map[string]struct {
		time  int64
		value point.Value
	}{
		"a repeated time": {1, point.Zero}, "infinity": {2, point.Value(math.Float64bits(math.Inf(1)))},
		"no value": {2, point.Missing}, "a second form of 1": {2, point.Value(math.Float64bits(1))},
	} {
		p, codec := &block.Columns{Meter: []byte("a")}, new(Codec)
		p.SetSeries(&point.Series{Times: []int64{1, c.time}, Values: [][]point.Value{{point.FromFloat(math.Pi), c.value}}})
		if Each(codec.Append(nil, p, 0, 2), func(s *Strip) error { return codec.DecodeUntrusted(s, new(block.Columns)) }) == nil {
			t.Errorf("a strip with %s was taken", name)
		}
	}
}

func FuzzWhatIsTakenCanBeCodedAgain(f *testing.F) {
	var s Sorter
	for i := range int64(40) {
		s.Add([]byte("a"), i*i, 1|1<<63, []point.Value{valueOf(cell{time: i}), valueOf(cell{time: i, field: 63})}, 0)
		s.Add([]byte("b"), i, 2, []point.Value{valueOf(cell{time: i * i, field: 1})}, 0)
	}
	f.Add(drain(&s, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var codec Codec
		var first, second block.Columns
		_ = Each(data, func(s *Strip) error {
			if err := codec.DecodeUntrusted(s, &first); err != nil {
				return err
			}
			err := Each(codec.Append(nil, &first, 0, len(first.Times)), func(s *Strip) error { return codec.DecodeUntrusted(s, &second) })
			first.Reduce()
			second.Reduce()
			same := func(a, b column.Scaled) bool { return a.Scale == b.Scale && slices.Equal(a.Integers, b.Integers) }
			if err != nil || !slices.Equal(first.Times, second.Times) || !slices.EqualFunc(first.Columns, second.Columns, same) {
				t.Fatalf("%+v came back as %+v: %v", first, second, err)
			}
			return nil
		})
	})
}
