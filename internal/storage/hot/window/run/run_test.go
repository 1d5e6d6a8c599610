package run

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

// sample is a roster and a run, with what they hold.
type sample struct {
	fields      int
	ids         []string
	rows        map[string]*Rows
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

func drawRows(random *rand.Rand, fields, kinds int, longestStep int64) *Rows {
	rows, time := NewRows(fields), int64(0)
	for range 1 + random.IntN(1+random.IntN(4)+random.IntN(100)/99*3000) {
		time += 1 + random.Int64N(min(longestStep, (math.MaxInt64-time)/2+1))
		values := make([]point.Value, fields)
		for field := range values {
			values[field] = drawValue(random, kinds)
		}
		rows.Insert(rows.Len(), time, uint32(random.IntN(8)/7)*math.MaxUint32, values)
		if time > math.MaxInt64-10 {
			break
		}
	}
	return &rows
}

func drawSample(t testing.TB, seed uint64, meters int) sample {
	random := rand.New(rand.NewPCG(seed, 0))
	s := sample{fields: 1 + random.IntN(point.MaxFields), rows: map[string]*Rows{}}
	kinds, share, longestStep := 1+random.IntN(5), 1+random.IntN(8), int64(1)<<random.IntN(63)
	var roster, run bytes.Buffer
	w := NewWriter(&run, s.fields, meters)
	for rank := range meters {
		id := fmt.Sprintf("%06d%0*d", 2*rank, random.IntN(point.MaxMeterLen-5), 0)
		if s.ids = append(s.ids, id); rank == 0 || random.IntN(share) == 0 {
			s.rows[id] = drawRows(random, s.fields, kinds, longestStep)
			all := Batch{Rows: *s.rows[id]}
			all.InOrder()
			w.Add(uint32(rank), &all.Rows, all.Order)
			w.Release(&all.Rows)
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
	return Open(bytes.NewReader(s.run), int64(len(s.run)), "run", roster, s.fields)
}

func cellsOf(rows *Rows, from, to int64) (cells []uint64) {
	for i := 0; rows != nil && i < rows.Len(); i++ {
		if time := rows.Times[i]; time >= from && time < to {
			cells = append(cells, uint64(time), uint64(rows.Partitions[i]))
			for _, values := range rows.Values {
				cells = append(cells, uint64(Reduce(values[i])))
			}
		}
	}
	return cells
}

// find reads a meter's rows in [from, to), a stretch after another.
func find(finder *Finder, r *Run, id []byte, from, to int64) (rows Rows, err error) {
	finder.Choose(id)
	rows = NewRows(r.fields)
	for sel := (point.Selector{From: from, To: to}); sel.From < to && err == nil; {
		sel.From, err = finder.Collect(&rows, r, &sel)
	}
	return rows, err
}

// scan passes each meter that has rows to visit.
func scan(r *Run, visit func(id []byte, rows *Rows) error) error {
	s, err := NewScan([]*Run{r}, point.Selector{To: math.MaxInt64})
	for more := true; more && err == nil; {
		more, err = s.Next()
		for meter := 0; more && meter < len(s.Ends) && err == nil; meter++ {
			var id []byte
			rows := NewRows(r.fields)
			rows.Pick(&s.Rows, s.Of(meter), 0)
			if id, err = s.ID(meter); err == nil && s.Busy {
				rows, err = find(new(Finder), r, id, 0, math.MaxInt64)
			}
			if err == nil && rows.Len() > 0 {
				err = visit(id, &rows)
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
	err = scan(r, func(id []byte, rows *Rows) error {
		if meters++; !slices.Equal(cellsOf(rows, 0, math.MaxInt64), cellsOf(s.rows[string(id)], 0, math.MaxInt64)) {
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
		finder.Reset(seed%3 > 0)
		ids := slices.Concat(s.ids, []string{"0", "000001", "z"})
		ids = append(ids, ids...)
		slices.Reverse(ids[len(ids)/2:])
		for _, id := range ids {
			from, to := int64(0), int64(math.MaxInt64)
			if all := s.rows[id]; all != nil && seed%2 == 0 {
				from, to = all.Times[all.Len()/2], all.Times[all.Len()*3/4]+1
			}
			rows, err := find(&finder, r, []byte(id), from, to)
			if err != nil || !slices.Equal(cellsOf(&rows, 0, math.MaxInt64), cellsOf(s.rows[id], from, to)) {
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
	w := fileWriter{out: &out}
	w.addPage(slices.Clone(page), 0)
	w.index = append(w.index, key...)
	_ = w.close(magic, nil, figures...)
	return out.Bytes()
}

func FuzzPagesNeverPanic(f *testing.F) {
	for seed := range uint64(8) {
		s := drawSample(f, seed, 5)
		r, _ := s.open()
		f.Add(s.roster[headBytes:r.Roster.starts[1]-checksumBytes], []byte{1, '0'}, s.run[headBytes:r.starts[1]-checksumBytes], []byte{0}, uint8(s.fields-1))
	}
	f.Fuzz(func(_ *testing.T, rosterPage, rosterKey, runPage, runKey []byte, fields uint8) {
		s := sample{fields: 1 + int(fields)%point.MaxFields, roster: wrap(rosterMagic, rosterPage, rosterKey, 5)}
		s.run = wrap(runMagic, runPage, runKey, uint64(s.fields), 0, math.MaxInt64)
		r, err := s.open()
		if err != nil {
			return
		}
		_ = scan(r, func(id []byte, _ *Rows) error {
			_, err := find(new(Finder), r, id, 0, math.MaxInt64)
			return err
		})
		_ = r.Rows(&point.Selector{}, 0, 1, true, func(*Rows) error { return nil })
	})
}

func TestSettleSortsAndJoins(t *testing.T) {
	for _, count := range []int{2, 40, 5 * maxInsertedRows} {
		all, got, want := Batch{Rows: NewRows(2), Ends: []int32{int32(2 * count)}}, NewRows(2), NewRows(2)
		for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(2 * count) {
			values := []point.Value{point.Missing, point.Missing}
			values[i%2] = point.Value(i)
			all.Insert(all.Len(), int64(i/2), 7, values)
		}
		for i := range count {
			want.Insert(i, int64(i), 7, []point.Value{point.Value(2 * i), point.Value(2*i + 1)})
		}
		all.InOrder()
		all.Settle(0, math.MaxInt64)
		if got.Pick(&all.Rows, all.Of(0), 0); !slices.Equal(cellsOf(&got, 0, math.MaxInt64), cellsOf(&want, 0, math.MaxInt64)) {
			t.Errorf("%d rows were not settled", count)
		}
	}
}
