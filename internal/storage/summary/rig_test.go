package summary

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

const (
	origin, minute = 20000 * day, int64(time.Minute)
	fields         = 5
)

// tiny gives a few meters many tiles, leaves and levels of totals.
var tiny = Sizes{PageBytes: 8 << 10, TileMeters: 3, MaxTileBytes: 96 << 10, LeafBytes: 64, IndexBytes: 128, BandRows: 4, FanOut: 2}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// shelf holds files, and counts what is read of them.
type shelf struct {
	cache                   *Cache
	requests, bytes, rounds atomic.Int64
}

func newShelf() *shelf { return &shelf{cache: NewCache(1 << 20)} }

type counted struct {
	*shelf
	file []byte
}

func (c counted) ReadAt(p []byte, offset int64) (int, error) {
	c.requests.Add(1)
	c.bytes.Add(int64(len(p)))
	return bytes.NewReader(c.file).ReadAt(p, offset)
}

func (s *shelf) sources(files ...[]byte) (sources []Source) {
	for _, file := range files {
		sources = append(sources, func() (*File, error) { return Open(counted{s, file}, int64(len(file)), "test", s.cache) })
	}
	return sources
}

func (s *shelf) windows(windows [][][]byte) (sources [][]Source) {
	for _, files := range windows {
		sources = append(sources, s.sources(files...))
	}
	return sources
}

func (s *shelf) ahead(bytes int64) ReadAhead {
	return ReadAhead{Bytes: bytes, Gap: min(bytes/64, 64<<10), Start: func(reads int, _ int64, read func(int) error) func() error {
		s.rounds.Add(1)
		done := make(chan error, 1)
		go func() { done <- sched.Parallel(sched.Real{}, reads, 2, read) }()
		return func() error { return <-done }
	}}
}

// pieces yields the selected points of some series, cut at random if it has a source of that.
type pieces struct {
	series []point.Series
	sel    point.Selector
	rng    *rand.Rand
	taken  int
	out    point.Series
}

func (p *pieces) Next() (*point.Series, error) {
	for ; len(p.series) > 0; p.series, p.taken = p.series[1:], 0 {
		s := &p.series[0]
		from, _ := slices.BinarySearch(s.Times, p.sel.From)
		to, _ := slices.BinarySearch(s.Times, p.sel.To)
		if from = max(from, p.taken); from >= to || !p.sel.Touches(point.KeyRange{Start: string(s.Meter), End: string(s.Meter) + "\x00"}) {
			continue
		}
		if to = min(to, from+240); p.rng != nil {
			to = min(to, from+1+p.rng.IntN(1<<p.rng.IntN(9)))
		}
		p.out, p.taken = point.Series{Meter: s.Meter, Partition: s.Partition, Times: s.Times[from:to], Values: p.out.Values[:0]}, to
		for _, values := range s.Values {
			p.out.Values = append(p.out.Values, values[from:to])
		}
		return &p.out, nil
	}
	return nil, nil
}

func (*pieces) Close() {}

func written(window Window, sizes Sizes, fill func(*Writer) error) []byte {
	var file bytes.Buffer
	w := NewWriter(&file, window)
	if sizes != (Sizes{}) {
		w.Sizes = sizes
	}
	must(0, fill(w))
	must(w.Close())
	return file.Bytes()
}

func summarized(series []point.Series, rng *rand.Rand, window Window, sizes Sizes, kinds ...point.FieldKind) []byte {
	return written(window, sizes, func(w *Writer) error {
		w.Kinds = kinds
		return w.AddPoints(block.ColumnsOf(&pieces{series: series, sel: point.Selector{From: window.From, To: window.To}, rng: rng}))
	})
}

// joined merges files of neighbouring times into files of so many rows.
func joined(files [][]byte, window Window, sizes Sizes, rows int64) (merged [][]byte) {
	s := newShelf()
	for start := ""; start != "" || merged == nil; {
		merged = append(merged, written(window, sizes, func(w *Writer) (err error) {
			start, err = w.Join(s.sources(files...), point.KeyRange{Start: start}, rows, s.ahead(16<<20), func() {})
			return err
		}))
	}
	return merged
}

// valueKinds are the ways in which a meter's field may behave. The sums of the first exactKinds have no rounding.
var valueKinds = []func(rng *rand.Rand) point.Value{
	func(*rand.Rand) point.Value { return point.Missing },
	func(rng *rand.Rand) point.Value { return point.FromDecimal(2300+rng.Int64N(30), 1) },
	func(rng *rand.Rand) point.Value { return point.FromDecimal(rng.Int64N(9000)-2000, 3) },
	func(rng *rand.Rand) point.Value { return point.FromDecimal(rng.Int64N(99), rng.IntN(400)/399*5) },
	func(rng *rand.Rand) point.Value {
		return []point.Value{point.Missing, point.FromDecimal(rng.Int64N(999), 2)}[rng.IntN(4)/3]
	},
	func(rng *rand.Rand) point.Value { return point.FromDecimal(point.MantissaLimit>>9-rng.Int64N(999), 0) },
	func(rng *rand.Rand) point.Value { return point.FromDecimal(rng.Int64N(1e9), point.MaxScale) },
	func(rng *rand.Rand) point.Value {
		return []point.Value{point.Zero, point.NegativeZero, point.Zero, point.NegativeZero, point.Missing, point.FromFloat(1), point.FromFloat(-1)}[rng.IntN(7)]
	},
	func(rng *rand.Rand) point.Value { return point.FromFloat(rng.NormFloat64()) },
	func(rng *rand.Rand) point.Value {
		return point.FromDecimal(point.MantissaLimit-1-rng.Int64N(999), rng.IntN(4))
	},
}

const zerosKind, exactKinds = 7, 8

// randomFleet returns meters of all habits over some buckets from the origin, as a series for each stay in a partition.
func randomFleet(rng *rand.Rand, meters, kinds int, bucket, buckets int64) (all []point.Series) {
	for m := range meters {
		var own [fields]int
		for f := range own {
			// Most meters are ordinary, so that their tiles keep hours.
			if own[f] = rng.IntN(5); rng.IntN(20) == 0 {
				own[f] = rng.IntN(kinds)
			}
		}
		gap := []int64{bucket / 4, bucket / 4, bucket / 5, bucket/3 + 1, bucket, 7 * bucket}[rng.IntN(6)]
		t, end := origin+rng.Int64N(2)*rng.Int64N(gap)+rng.Int64N(4)/3*rng.Int64N(buckets)*bucket, origin+(buckets-rng.Int64N(4)/3*rng.Int64N(buckets))*bucket
		for partition := uint32(1); t < end; partition++ {
			s := point.Series{Meter: fmt.Appendf(nil, "m%02d", m), Partition: partition, Values: make([][]point.Value, fields)}
			for n := 1 + rng.IntN(1<<rng.IntN(14)); n > 0 && t < end; n, t = n-1, t+gap*(1+rng.Int64N(200)/199*rng.Int64N(50)) {
				s.Times = append(s.Times, t)
				for f, kind := range own {
					s.Values[f] = append(s.Values[f], valueKinds[kind](rng))
				}
			}
			all = append(all, s)
		}
	}
	return all
}

// benchFleet returns a day of the benchmark's meters from the origin.
func benchFleet(alter func(*fleet.Config), meters int) []point.Series {
	config := fleet.Defaults()
	config.Meters, config.LateShare, config.Start, config.Duration = meters, 0, time.Unix(0, origin), time.Duration(day)
	alter(&config)
	roster, all := must(fleet.New(config)).Roster(fleet.Whole, 1), make([]point.Series, meters)
	for m := range all {
		all[m] = point.Series{Meter: roster.Meter(m).AppendID(nil), Values: make([][]point.Value, 3)}
		for report := range roster.Meter(m).Reports(0, math.MaxInt64) {
			all[m].Times = append(all[m].Times, report.Stamp())
			for f, value := range report.Values() {
				all[m].Values[f] = append(all[m].Values[f], point.FromFloat(value))
			}
		}
	}
	return all
}

// row is one summary of an answer.
type row struct {
	meter       string
	time, count int64
	fields      [fields][4]point.Value // the count, and the figures
}

func rowsOf(meter string, sums *block.Sums, skip point.FieldSet) (rows []row) {
	for _, step := range sums.Steps() {
		r := row{meter: meter, time: step.Start, count: step.Count}
		for f := range (point.FirstFields(fields) &^ skip).All() {
			count, low, high, total := step.Fields[f].Result()
			r.fields[f] = [4]point.Value{point.Value(count), low, high, total}
		}
		rows = append(rows, r)
	}
	return rows
}

func newSums(sel point.Selector) *block.Sums {
	return block.NewSums(fields, sel.Skip, sel.Steps, func(int) error { return nil })
}

// answer adds up a cursor's rows one by one, by the selector's steps: for each meter, or pooled. If the selector asks for the
// newest, only the last step of each piece counts.
func answer(t *testing.T, cursor point.Cursor[point.Summaries], sel point.Selector, pooled bool) (rows []row) {
	t.Helper()
	meter, sums := "", newSums(sel)
	err := block.Each(cursor, func(s *point.Summaries) error {
		if !pooled && string(s.Meter) != meter {
			rows, meter, sums = append(rows, rowsOf(meter, sums, sel.Skip)...), string(s.Meter), newSums(sel)
		}
		from := int64(math.MinInt64)
		if sel.Newest && len(s.Counts) > 0 {
			from = sums.At(block.FirstTimeOf(slices.Max(s.Times))).Start
		}
		for i := range s.Counts {
			if block.FirstTimeOf(s.Times[i]) < from {
				continue
			}
			step := sums.At(block.FirstTimeOf(s.Times[i]))
			step.Count += s.Counts[i]
			for field, f := range s.Fields {
				step.Fields[field].AddSummary(f.Counts[i], f.Min[i], f.Max[i], f.Sum[i])
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return append(rows, rowsOf(meter, sums, sel.Skip)...)
}

func sameRows(t *testing.T, what string, got, want []row) {
	t.Helper()
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			t.Fatalf("%s: row %d is\n%x, and should be\n%x", what, i, got[i], want[i])
		}
	}
	if len(got) != len(want) {
		t.Fatalf("%s: there are %d rows, and should be %d", what, len(got), len(want))
	}
}

func every(width, offset int64) steps {
	return func(t int64) (int64, int64) {
		start := point.AlignDown(t-offset, width) + offset
		return start, start + width
	}
}

// Join adds a range of the meters of some files, which are in order of time. Once the Writer has the given number of rows, it stops at
// a new meter and returns its id. A chunk that has a whole slab is copied as it is. Pause is called after each chunk.
func (w *Writer) Join(sources []Source, keys point.KeyRange, rows int64, ahead ReadAhead, pause func()) (rest string, _ error) {
	windows := make([][]Source, len(sources))
	for i := range sources {
		windows[i] = sources[i : i+1]
	}
	r, tally := Revision{Erased: func([]byte) []point.Span { return nil }, Pause: pause, EnoughRows: rows}, new(Tally)
	err := r.Apply(w, StoredIn(windows, everything(keys), ahead), block.Merge[block.Columns](), tally)
	return tally.Rest, err
}
