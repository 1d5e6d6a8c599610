package run

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sort"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

const testFields = 16

type reading struct {
	time      int64
	partition uint32
	values    [testFields]point.Value
}

// sample is a roster and a run, with what they hold.
type sample struct {
	ids         []string
	rows        map[string][]reading
	roster, run []byte
}

func drawValue(random *rand.Rand, kinds int) point.Value {
	switch random.IntN(kinds) {
	case 1:
		return point.Missing
	case 2:
		return point.FromFloat(random.NormFloat64())
	case 3:
		return point.FromDecimal((point.MantissaLimit-1)*int64(random.IntN(3)-1), random.IntN(point.MaxScale+1))
	}
	return point.FromDecimal(random.Int64N(2<<random.IntN(20))-8, random.IntN(3))
}

// source draws points, and writes each in a learnt frame if it suits that, and otherwise in a plain one.
type source struct {
	*rand.Rand
	fields, kinds      int
	grain, longestStep int64
	frames             [2]word.Frame
}

func (s *source) draw() (p point.Sparse) {
	for field := range testFields {
		if p.Values[field] = point.Missing; field < s.fields {
			p.Set(field, drawValue(s.Rand, s.kinds))
		}
	}
	return p
}

func newSource(seed uint64) *source {
	s := &source{Rand: rand.New(rand.NewPCG(seed, 0))}
	s.fields, s.kinds, s.longestStep, s.grain = 1+s.IntN(1+s.IntN(testFields)), 1+s.IntN(2), int64(1)<<s.IntN(50), 1+14*s.Int64N(2)
	fields := point.FirstFields(s.fields)
	learnt := word.NewSample(fields)
	for range 50 {
		learnt.Add(1, new(s.draw()))
	}
	s.frames, s.kinds = [2]word.Frame{{Layout: learnt.Learn(s.longestStep << s.IntN(12))}, {Layout: word.Plain(fields)}}, 1+s.IntN(5)
	return s
}

func (s *source) write(w *Writer, rank uint32) (rows []reading) {
	var packer word.Packer
	var piece word.Piece
	var words []uint64
	time := int64(0)
	for range 1 + s.IntN(1+s.IntN(6)+s.IntN(100)/99*3000) {
		time += s.grain * (1 + s.Int64N(s.longestStep/s.grain+1))
		values, partition := s.draw(), uint32(s.IntN(8)/7)*math.MaxUint32
		if !packer.One(s.frames[0], time, &values) {
			packer.One(s.frames[1], time, &values)
		}
		if len(words) > 0 && (packer.Frame != piece.Frame || partition != piece.Partition || len(words) >= MaxUnbroken) {
			w.Add(rank, piece.Partition, piece.Frame, words)
			w.Break()
			words = nil
		}
		piece.Frame, piece.Partition, words = packer.Frame, partition, append(words, packer.Rows...)
		rows = append(rows, reading{time, partition, [testFields]point.Value(values.Values[:])})
	}
	w.Add(rank, piece.Partition, piece.Frame, words)
	return rows
}

func drawSample(t testing.TB, seed uint64, meters int) sample {
	from, s := newSource(seed), sample{rows: map[string][]reading{}}
	var roster, run bytes.Buffer
	w, share := NewWriter(&run, meters), 1+from.IntN(8)
	for rank := range meters {
		id := fmt.Sprintf("%06d%0*d", 2*rank, from.IntN(point.MaxMeterLen-5), 0)
		if s.ids = append(s.ids, id); rank == 0 || from.IntN(share) == 0 {
			s.rows[id] = from.write(w, uint32(rank))
		}
	}
	left := s.ids
	err := WriteRoster(&roster, func() (id []byte) {
		if len(left) > 0 {
			id, left = []byte(left[0]), left[1:]
		}
		return id
	})
	if err = errors.Join(err, w.Close()); err != nil {
		t.Fatal(err)
	}
	s.roster, s.run = roster.Bytes(), run.Bytes()
	return s
}

func (s sample) open() (*Run, error) {
	roster, err := OpenRoster(bytes.NewReader(s.roster), int64(len(s.roster)), "roster")
	if err != nil {
		return nil, err
	}
	return Open(bytes.NewReader(s.run), int64(len(s.run)), "run", roster)
}

func readingsOf(series *point.Series) []reading {
	rows := make([]reading, len(series.Times))
	for i := range rows {
		rows[i].time, rows[i].partition = series.Times[i], series.Partition
		for field, values := range series.Values {
			rows[i].values[field] = values[i]
		}
	}
	return rows
}

func unpack(b *word.Batch, meter int) (all []reading) {
	var s word.Stretch
	for rows := b.Of(meter); len(rows) > 0; {
		s, rows = b.Cut(meter, rows)
		all = append(all, readingsOf(new(word.Unpacker).Series(nil, &s, testFields, 0))...)
	}
	return all
}

func during(rows []reading, from, to int64) []reading {
	first := sort.Search(len(rows), func(i int) bool { return rows[i].time >= from })
	return rows[first:sort.Search(len(rows), func(i int) bool { return rows[i].time >= to })]
}

// find reads a meter's rows in [from, to), a stretch after another.
func find(finder *Finder, r *Run, id []byte, from, to int64) (_ []reading, err error) {
	var found word.Batch
	finder.Choose(id)
	for sel := (point.Selector{From: from, To: to}); sel.From < to && err == nil; {
		sel.From, err = finder.Collect(&found, r, &sel)
	}
	found.Arrange(1, 0, math.MaxInt64)
	return unpack(&found, 0), err
}

// scan passes each meter that has rows to visit.
func scan(r *Run, visit func(id []byte, rows []reading) error) error {
	s := new(Scan)
	err := s.Start([]*Run{r}, point.Selector{To: math.MaxInt64})
	for more := true; more && err == nil; {
		more, err = s.Next()
		for meter := 0; more && meter < s.Meters() && err == nil; meter++ {
			var id []byte
			rows := unpack(&s.Batch, meter)
			if id, err = s.ID(meter); err == nil && s.Busy {
				rows, err = find(new(Finder), r, id, 0, math.MaxInt64)
			}
			if err == nil && len(rows) > 0 {
				err = visit(id, rows)
			}
		}
	}
	return err
}

// scanAll reports the first error or difference in a scan of the whole sample.
func (s sample) scanAll() error {
	r, err := s.open()
	if err != nil {
		return err
	}
	meters := 0
	err = scan(r, func(id []byte, rows []reading) error {
		if meters++; !slices.Equal(rows, s.rows[string(id)]) {
			return fmt.Errorf("the rows of %s differ", id)
		}
		return nil
	})
	if err == nil && meters != len(s.rows) {
		return fmt.Errorf("the scan ended after %d meters of %d", meters, len(s.rows))
	}
	return err
}

func TestRunsGiveBackWhatWasWritten(t *testing.T) {
	var finder Finder
	for seed := range uint64(60) {
		s := drawSample(t, seed, 1+int(seed*seed/3))
		if err := s.scanAll(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		r, _ := s.open()
		finder.Reset()
		ids := slices.Concat(s.ids, []string{"0", "000001", "z"})
		ids = append(ids, ids...)
		slices.Reverse(ids[len(ids)/2:])
		for _, id := range ids {
			from, to := int64(0), int64(math.MaxInt64)
			if all := s.rows[id]; all != nil && seed%2 == 0 {
				from, to = all[len(all)/2].time, all[len(all)*3/4].time+1
			}
			rows, err := find(&finder, r, []byte(id), from, to)
			if err != nil || !slices.Equal(rows, during(s.rows[id], from, to)) {
				t.Fatalf("seed %d: the rows of %s differ (%v)", seed, id, err)
			}
		}
	}
}

func TestAllDamageIsReported(t *testing.T) {
	s := drawSample(t, 3, 12)
	for _, file := range []*[]byte{&s.roster, &s.run} {
		sound := *file
		for at := range sound {
			flipped := slices.Clone(sound)
			flipped[at] ^= 1 << (at % 8)
			for _, *file = range [][]byte{flipped, sound[:at]} {
				if err := s.scanAll(); !errors.As(err, new(*disk.CorruptError)) {
					t.Fatalf("damage at byte %d gave %v", at, err)
				}
			}
		}
		*file = sound
	}
}

// wrap makes a file with sound checksums around any page, key and figures.
func wrap(magic string, page, key []byte, figures ...uint64) []byte {
	var out bytes.Buffer
	w := newFileWriter(&out)
	w.addPage(slices.Clone(page), 0)
	w.index = append(w.index, key...)
	_ = w.close(magic, nil, figures...)
	return out.Bytes()
}

func FuzzPagesNeverPanic(f *testing.F) {
	for seed := range uint64(8) {
		s := drawSample(f, seed, 5)
		r, _ := s.open()
		f.Add(s.roster[headBytes:r.Roster.starts[1]-checksumBytes], []byte{1, '0'}, s.run[headBytes:r.starts[1]-checksumBytes], []byte{0}, false)
	}
	released := releasedSample(f)
	r, _ := released.open()
	f.Add(released.roster[:r.Roster.starts[1]-checksumBytes], []byte{1, '0'}, released.run[:r.starts[1]-checksumBytes], []byte{0}, true)
	f.Fuzz(func(_ *testing.T, rosterPage, rosterKey, runPage, runKey []byte, legacy bool) {
		s := sample{roster: wrap(rosterMagic, rosterPage, rosterKey, 5)}
		s.run = wrap(runMagic, runPage, runKey, 3, 0, math.MaxInt64)
		r, err := s.open()
		if err != nil {
			return
		}
		if legacy {
			r.version = legacyVersion
		}
		_ = scan(r, func(id []byte, _ []reading) error {
			_, err := find(new(Finder), r, id, 0, math.MaxInt64)
			return err
		})
		_ = r.Rows(Ranks{{0, r.Roster.count}}, 0, 0, 1, func(word.Frame, []uint64) error { return nil })
	})
}

// releasedSample returns files that the last release of version 1 wrote, with a busy meter, patches and exceptions.
func releasedSample(t testing.TB) sample {
	s := sample{rows: map[string][]reading{}}
	var errs [2]error
	s.roster, errs[0] = os.ReadFile("testdata/roster-1")
	s.run, errs[1] = os.ReadFile("testdata/run-1")
	if err := errors.Join(errs[:]...); err != nil {
		t.Fatal(err)
	}
	for rank := range 200 {
		id, count := fmt.Sprintf("m%03d", rank), 1+rank%4
		if rank == 50 {
			count = 1300
		}
		for i := 0; i < count && rank%7 != 3; i++ {
			row := reading{time: 1e18 + int64(rank)*1e6 + int64(i)*15e9, partition: uint32(rank/100 + i/2%2*(rank%2))}
			copy(row.values[:], slices.Repeat([]point.Value{point.Missing}, testFields))
			row.values[0], row.values[1] = point.FromDecimal(int64(2300+rank*i%37), 1), point.FromDecimal(int64(i%5-2)<<(i%97/96*30), 3)
			if rank%10 == 0 && i < 3 {
				row.values[2] = point.FromFloat(float64(rank+i) / 3)
			}
			s.rows[id] = append(s.rows[id], row)
		}
	}
	return s
}

func TestAReleasedRunIsRead(t *testing.T) {
	s := releasedSample(t)
	if err := s.scanAll(); err != nil {
		t.Fatal(err)
	}
	r, _ := s.open()
	for id, all := range s.rows {
		from := all[len(all)/2].time
		if got, err := find(new(Finder), r, []byte(id), from, math.MaxInt64); err != nil || !slices.Equal(got, all[len(all)/2:]) {
			t.Fatalf("the later rows of %s differ (%v)", id, err)
		}
	}
}

func BenchmarkALookUpInAReleasedRun(b *testing.B) {
	r, _ := releasedSample(b).open()
	var finder Finder
	var found word.Batch
	for b.Loop() {
		finder.Reset()
		found.Reset()
		finder.Choose([]byte("m010"))
		_, _ = finder.Collect(&found, r, &point.Selector{To: math.MaxInt64})
	}
}
