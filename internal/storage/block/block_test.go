package block

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

type row struct {
	meter     string
	time      int64
	partition uint32
	values    [2]point.Value
}

var everything = point.Selector{From: math.MinInt64, To: math.MaxInt64}

func randomRows(rng *rand.Rand, meters, mostPoints int) []row {
	ids := make([]string, meters)
	for i := range ids {
		ids[i] = fmt.Sprintf("%0*x", 1+rng.IntN(30), rng.Uint64()>>rng.IntN(64))
	}
	slices.Sort(ids)
	var rows []row
	for _, id := range slices.Compact(ids) {
		r := row{meter: id, time: rng.Int64N(1e6) - 5e5}
		for range 1 + rng.IntN(mostPoints) {
			r.time += 1 + rng.Int64N(1000)
			if rng.IntN(700) == 0 {
				r.partition = rng.Uint32()
			}
			r.values = [2]point.Value{point.FromDecimal(rng.Int64N(99), 1), point.FromFloat(rng.Float64())}
			if rng.IntN(9) == 0 {
				r.values[0] = point.Missing
			}
			rows = append(rows, r)
		}
	}
	return rows
}

// pieces is a cursor over rows, cut at random.
type pieces struct {
	rows []row
	rng  *rand.Rand
}

func (p *pieces) Next() (*point.Series, error) {
	if len(p.rows) == 0 {
		return nil, nil
	}
	first := p.rows[0]
	s := &point.Series{Meter: []byte(first.meter), Partition: first.partition, Values: make([][]point.Value, 2)}
	for limit := 1 + p.rng.IntN(1<<p.rng.IntN(13)); limit > 0 && len(p.rows) > 0; limit-- {
		r := p.rows[0]
		if r.meter != first.meter || r.partition != first.partition {
			break
		}
		s.Times, p.rows = append(s.Times, r.time), p.rows[1:]
		s.Values[0], s.Values[1] = append(s.Values[0], r.values[0]), append(s.Values[1], r.values[1])
	}
	return s, nil
}

func (*pieces) Close() {}

func encodeRows(t testing.TB, rows []row, rng *rand.Rand) []byte {
	var file bytes.Buffer
	w := NewWriter[point.Series](&file, 2)
	if err := w.AddAll(&pieces{rows, rng}); err != nil {
		t.Fatal(err)
	}
	if info, err := w.Close(); err != nil || info.Rows != int64(len(rows)) || info.Size != int64(file.Len()) {
		t.Fatalf("Close gave %+v, %v", info, err)
	}
	return file.Bytes()
}

func collect(cursor point.Cursor[point.Series]) (rows []row, err error) {
	err = Each(cursor, func(s *point.Series) error {
		for i, at := range s.Times {
			rows = append(rows, row{string(s.Meter), at, s.Partition, [2]point.Value{s.Values[0][i], s.Values[1][i]}})
		}
		return nil
	})
	return rows, err
}

type countedReads struct {
	io.ReaderAt
	reads, bytes int
}

func (c *countedReads) ReadAt(p []byte, offset int64) (int, error) {
	c.reads, c.bytes = c.reads+1, c.bytes+len(p)
	return c.ReaderAt.ReadAt(p, offset)
}

func mustOpen(t testing.TB, file []byte) (*Reader[point.Series], *countedReads) {
	source := &countedReads{ReaderAt: bytes.NewReader(file)}
	r, err := Open[point.Series](source, int64(len(file)), "test", NewCache(100<<10))
	if err != nil {
		t.Fatal(err)
	}
	return r, source
}

func randomSelector(rng *rand.Rand, rows []row) point.Selector {
	pick := func() row { return rows[rng.IntN(len(rows))] }
	sel := everything
	if a, b := pick().time, pick().time; rng.IntN(3) > 0 {
		sel.From, sel.To = min(a, b), max(a, b)+rng.Int64N(2)
	}
	if rng.IntN(2) == 0 {
		sel.Keys = point.KeyRange{Start: pick().meter, End: pick().meter}
		if rng.IntN(2) == 0 {
			sel.Keys = point.PrefixRange(sel.Keys.Start[:rng.IntN(len(sel.Keys.Start)+1)])
		}
		return sel
	}
	for range 1 + rng.IntN(8) {
		sel.Meters = append(sel.Meters, pick().meter+[]string{"", "", "x"}[rng.IntN(3)])
	}
	slices.Sort(sel.Meters)
	sel.Meters = slices.Compact(sel.Meters)
	return sel
}

func selected(rows []row, sel point.Selector) (chosen []row) {
	for _, r := range rows {
		if r.time >= sel.From && r.time < sel.To &&
			(slices.Contains(sel.Meters, r.meter) || len(sel.Meters) == 0 && sel.Keys.Contains([]byte(r.meter))) {
			chosen = append(chosen, r)
		}
	}
	return chosen
}

func TestScansReturnExactlyTheSelectedRows(t *testing.T) {
	for seed, size := range [][2]int{{1, 1}, {5, 3}, {8, 9000}, {20_000, 4}, {300, 400}} {
		rng := rand.New(rand.NewPCG(uint64(seed), 0))
		rows := randomRows(rng, size[0], size[1])
		r, _ := mustOpen(t, encodeRows(t, rows, rng))
		for range 150 {
			sel := randomSelector(rng, rows)
			got, err := collect(r.WithReadAhead(ReadAhead{1 << rng.IntN(22), 1 << rng.IntN(22), 1 << rng.IntN(16), inTurn}).Scan(sel))
			if want := selected(rows, sel); err != nil || !slices.Equal(got, want) {
				t.Fatalf("seed %d, %+v: got %d rows and %v, want %d rows", seed, sel, len(got), err, len(want))
			}
		}
	}
}

func TestADeepIndexFindsAMeterInOneReadALevel(t *testing.T) {
	rng := rand.New(rand.NewPCG(9, 0))
	rows := make([]row, 60_000)
	for i := range rows {
		rows[i] = row{meter: fmt.Sprintf("%06d%0120x", i, rng.Uint64()), time: 5}
	}
	r, source := mustOpen(t, encodeRows(t, rows, rng))
	if all, err := collect(r.Scan(everything)); r.levels != 2 || err != nil || !slices.Equal(all, rows) {
		t.Fatalf("%d levels gave %d rows and %v", r.levels, len(all), err)
	}
	for i := 0; i < len(rows); i += 7 {
		source.reads = 0
		got, err := collect(r.Scan(point.Selector{Meters: []string{rows[i].meter}, From: 5, To: 6}))
		if err != nil || !slices.Equal(got, rows[i:i+1]) || source.reads > 2 {
			t.Fatalf("meter %d gave %v and %v in %d reads", i, got, err, source.reads)
		}
	}
}

func TestBytesDoNotDependOnHowRowsWereCut(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	rows := randomRows(rng, 20, 5000)
	if a, b := encodeRows(t, rows, rng), encodeRows(t, rows, rng); !bytes.Equal(a, b) {
		t.Fatal("the same rows gave different files")
	}
}

func TestAFileMayHaveNoRows(t *testing.T) {
	r, _ := mustOpen(t, encodeRows(t, nil, nil))
	if rows, err := collect(r.Scan(everything)); len(rows) > 0 || err != nil {
		t.Fatalf("got %v, %v", rows, err)
	}
}

func TestRowsOutOfOrderAreRefused(t *testing.T) {
	for _, second := range []row{{meter: "a", time: 9}, {meter: "b", time: 5}, {meter: "b", time: 4, partition: 1}} {
		w := NewWriter[point.Series](io.Discard, 2)
		if w.AddAll(&pieces{[]row{{meter: "b", time: 5}, second}, rand.New(rand.NewPCG(1, 1))}) == nil {
			t.Errorf("%+v was accepted", second)
		}
	}
}

func readAll(file []byte) error {
	r, err := Open[point.Series](bytes.NewReader(file), int64(len(file)), "test", NewCache(1<<20))
	if err != nil {
		return err
	}
	return Each(r.Scan(everything), func(*point.Series) error { return nil })
}

func TestEveryDamagedOrLostByteIsNoticed(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	file := encodeRows(t, randomRows(rng, 40, 50), rng)
	for i := range file {
		damaged := slices.Clone(file)
		damaged[i] ^= 1 << rng.IntN(8)
		var corrupt *disk.CorruptError
		if !errors.As(readAll(damaged), &corrupt) || !errors.As(readAll(file[:i]), &corrupt) {
			t.Fatalf("damage at byte %d of %d was not reported", i, len(file))
		}
	}
}

func TestMergeOrdersRowsThatInterleave(t *testing.T) {
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 3))
		shares := make([][]row, 1+rng.IntN(9))
		var want []row
		share := 0
		for _, r := range randomRows(rng, 10, 200) {
			if rng.IntN(1+int(seed)) == 0 {
				share = rng.IntN(len(shares))
			}
			shares[share], want = append(shares[share], r), append(want, r)
			r.values[0] = 0
			if share+1 < len(shares) && rng.IntN(10) == 0 {
				shares[share+1], want = append(shares[share+1], r), append(want, r)
			}
		}
		var cursors []point.Cursor[point.Series]
		for _, rows := range shares {
			cursors = append(cursors, &pieces{rows, rng})
		}
		if got, err := collect(Merge(cursors...)); err != nil || !slices.Equal(got, want) {
			t.Fatalf("seed %d: got %d rows and %v, want %d rows", seed, len(got), err, len(want))
		}
	}
}

func TestACompactionWritesWhatAWriterWould(t *testing.T) {
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 4))
		rows, hour := randomRows(rng, 6, 3000), int64(time.Hour)
		stretch := hour / 500 / (50 << rng.IntN(6)) // An hour then holds 50 to 1,600 rows.
		for i := range rows {
			rows[i].time *= stretch
		}
		var readers []*Reader[point.Series]
		for from := -5e5 * stretch; from < 4e6*stretch; {
			to := point.AlignDown(from, hour) + hour*(1+rng.Int64N(3)) + rng.Int64N(hour)*(rng.Int64N(5)/4)
			// Some spans have a layer with a few of their rows, or with half.
			var layers [2][]row
			late := []float64{0, 0, 0.002, 0.5}[rng.IntN(4)]
			for _, r := range selected(rows, point.Selector{From: from, To: to}) {
				layer := &layers[int(rng.Float64()+late)]
				*layer = append(*layer, r)
			}
			for _, layer := range layers {
				r, _ := mustOpen(t, encodeRows(t, layer, rng))
				readers = append(readers, r)
			}
			from = to
		}
		var file bytes.Buffer
		w := NewWriter[point.Series](&file, 2)
		c := NewCompaction(w, readers)
		for done := false; !done && w.err == nil; {
			done, _ = c.Step(1 + rng.Int64N(5000))
		}
		c.Close()
		if _, err := w.Close(); err != nil || !bytes.Equal(file.Bytes(), encodeRows(t, rows, rng)) {
			t.Fatalf("seed %d: the files differ (%v)", seed, err)
		}
		if _, _, err := Compact(io.Discard, append(readers, readers...), point.KeyRange{}, math.MaxInt64); err == nil {
			t.Fatalf("seed %d: files with the same rows were joined", seed)
		}
	}
}

func lastOfEach(rows []row) []row {
	slices.Reverse(rows)
	return slices.CompactFunc(rows, func(a, b row) bool { return a.meter == b.meter })
}

func TestTheNewestHintKeepsEachMetersLastRow(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 5))
	rows := randomRows(rng, 8, 9000)
	r, _ := mustOpen(t, encodeRows(t, rows, rng))
	for range 200 {
		sel := randomSelector(rng, rows)
		sel.Newest = true
		if got, err := collect(r.Scan(sel)); err != nil || !slices.Equal(lastOfEach(got), lastOfEach(selected(rows, sel))) {
			t.Fatalf("%+v lost a newest row: %v", sel, err)
		}
	}
}

// FuzzRead changes some bytes of a page and mends the page's checksum, so that the parsers meet the damage.
func FuzzRead(f *testing.F) {
	rng := rand.New(rand.NewPCG(6, 6))
	sound := encodeRows(f, randomRows(rng, 100, 40), rng)
	r, _ := mustOpen(f, sound)
	end, _ := parseTail(sound, int64(len(sound)), 0)
	root := end.root
	pages := []span{root, {offset: root.end(), size: int64(len(sound)-trailerBytes) - root.end()}}
	for parser := (pageParser{rest: r.root.payload}); len(parser.rest) > 0 && parser.advance(); {
		pages = append(pages, r.root.child(parser.body))
	}
	for range 300 {
		f.Add(rng.Uint32(), rng.Uint32(), []byte{byte(rng.Uint32())})
	}
	f.Fuzz(func(t *testing.T, which, at uint32, patch []byte) {
		file, page := slices.Clone(sound), pages[int(which)%len(pages)]
		payload := file[page.offset : page.end()-checksumBytes]
		copy(payload[int(at)%len(payload):], patch)
		binary.LittleEndian.PutUint32(file[page.end()-checksumBytes:], Checksum(payload, page.offset))
		if err := readAll(file); err != nil && !errors.As(err, new(*disk.CorruptError)) {
			t.Fatalf("damage was reported as %v", err)
		}
	})
}
