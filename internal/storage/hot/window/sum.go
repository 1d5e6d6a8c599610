package window

import (
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

// Sum divides the selected points into shares parts, and adds the part numbered share to into. The selector must be for
// a range of meters. Sum leaves out the meters in without, and the points of the blocks that Blocks returns. It adds
// each run and memtable by itself, and reads no id. Only the time in which a point may be in two places goes through a
// scan.
//
// The shares of one sum must use one Snapshot.
func (s Snapshot) Sum(sel point.Selector, without point.KeyRanges, share, shares int, into *block.Sums) error {
	sel.From, sel.Newest = max(sel.From, s.version.sealed), false
	if amended := min(s.mixedBelow(), sel.To); sel.From < amended {
		early := sel
		early.To, sel.From = amended, amended
		if share == 0 {
			if err := s.sumScanned(early, without, into); err != nil {
				return err
			}
		}
	}
	kept, ranks := sel.Keys.Without(without), map[*run.Roster]run.Ranks{}
	for _, p := range s.version.partsOf(sel.From, sel.To) {
		if ranks[p.Roster] == nil {
			var err error
			if ranks[p.Roster], err = p.Roster.Ranks(kept); err != nil {
				return err
			}
		}
		a := &adder{sel: p.within(sel), into: into}
		a.stepOfAll(p.First, p.Last)
		if err := p.Rows(ranks[p.Roster], sel.Skip, share, shares, a.add); err != nil {
			return err
		}
	}
	a := &adder{sel: sel, into: into}
	for _, m := range s.version.memtables {
		if m.overlaps(sel.From, sel.To) {
			if err := s.sumMemtable(a, m, kept, share, shares); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s Snapshot) sumScanned(sel point.Selector, without point.KeyRanges, into *block.Sums) error {
	return block.Each(s.Scan(sel), func(piece *point.Series) error {
		if without.Contains(piece.Meter) {
			return into.Spent(len(piece.Times))
		}
		return into.AddSeries(piece)
	})
}

// sumMemtable adds a share of a memtable's points of some ranges of ids. The table's lists change, so the shares go by the meters' numbers.
func (s Snapshot) sumMemtable(a *adder, m *memtable, kept []point.KeyRange, share, shares int) error {
	var view *meters.View
	s.window.readLocked(func() { view = m.table.View() })
	chosen := make([]uint64, view.Len()/64+1)
	for _, list := range view.Range(a.sel.Keys) {
		for _, keys := range kept {
			for _, number := range view.Within(list, keys) {
				chosen[number/64] |= 1 << (number % 64)
			}
		}
	}
	rows, numbers := new(word.Batch), make([]uint32, 0, readGroup)
	for first := share * readGroup; first < view.Len(); first += shares * readGroup {
		numbers = numbers[:0]
		for word := first / 64; word < min((first+readGroup)/64, len(chosen)); word++ {
			for rest := chosen[word]; rest != 0; rest &= rest - 1 {
				numbers = append(numbers, uint32(word*64+bits.TrailingZeros64(rest)))
			}
		}
		if len(numbers) == 0 {
			continue
		}
		if err := s.sumCells(a, m, rows, view, numbers); err != nil {
			return err
		}
	}
	return nil
}

func (s Snapshot) sumCells(a *adder, m *memtable, rows *word.Batch, view *meters.View, numbers []uint32) error {
	var busy []int
	rows.Reset()
	s.window.readLocked(func() { busy = m.read(rows, numbers, nil) })
	err := s.sumPieces(a, m, rows, view, numbers)
	for _, place := range busy {
		for sel := a.sel; sel.From < a.sel.To && err == nil; {
			rows.Reset()
			s.window.readLocked(func() { sel.From = m.collect(rows, numbers[place], &sel) })
			err = s.sumPieces(a, m, rows, view, numbers[place:])
		}
	}
	return err
}

// sumPieces adds the pieces of some meters of a memtable. It leaves out a row that has been written again since the snapshot was taken,
// for a point that a file or the frozen memtable has.
func (s Snapshot) sumPieces(a *adder, m *memtable, rows *word.Batch, view *meters.View, numbers []uint32) (err error) {
	amendedBelow := s.window.amendedBelow.Load()
	for pieces := rows.Pieces; len(pieces) > 0 && err == nil; {
		p, alike := &pieces[0], 1
		if m != s.version.live() || amendedBelow == s.amendedBelow {
			for alike < len(pieces) && pieces[alike].Frame == p.Frame {
				alike++
			}
			last := &pieces[alike-1]
			err, pieces = a.add(p.Frame, rows.Words[p.At:int(last.At)+len(rows.WordsOf(last))]), pieces[alike:]
			continue
		}
		for row := range slices.Chunk(rows.WordsOf(p), p.Words) {
			var older bool
			if time := p.Time(row[0]); time < amendedBelow && time >= a.sel.From && err == nil {
				older, err = s.hasOlder(view.ID(numbers[p.Meter]), time)
			}
			if !older && err == nil {
				err = a.add(p.Frame, row)
			}
		}
		pieces = pieces[1:]
	}
	return err
}

// hasOlder reports whether the snapshot has a point elsewhere than in its live memtable.
func (s Snapshot) hasOlder(id []byte, time int64) (bool, error) {
	older := Snapshot{window: s.window, version: &version{contents: s.version.contents}}
	older.version.memtables = s.version.memtables[:len(s.version.memtables)-1]
	sel := point.Selector{Meters: []string{string(id)}, From: time, To: time + 1}
	c := older.withBlocks(newCursor(older, sel), sel)
	defer c.Close()
	found, err := c.Next()
	return found != nil, err
}

// adder adds rows to Sums.
type adder struct {
	sel    point.Selector
	into   *block.Sums
	step   *block.Step // that of all the rows, if that is known
	times  []int64
	values []point.Value
}

// stepOfAll sets a.step if the times from first to last, which bound all the rows, are selected and lie in one step.
// The rows' times then need not be read.
func (a *adder) stepOfAll(first, last int64) {
	if first >= a.sel.From && last < a.sel.To {
		if step := a.into.At(first); last < step.End {
			a.step = step
		}
	}
}

// add adds the selected ones of some rows, at least one.
func (a *adder) add(f word.Frame, rows []uint64) error {
	a.times = column.Resized(a.times, len(rows)/f.Words)
	addPart := func(step *block.Step, from, to int, sieve bulk.Sieve) {
		a.addPart(step, f.Layout, rows[from*f.Words:to*f.Words], a.times[from:to], sieve)
	}
	if a.step != nil {
		addPart(a.step, 0, len(a.times), bulk.Sieve{Length: 1}) // the times stay 0
	} else {
		f.Times(a.times, rows)
		a.into.Divide(a.times, a.sel.From, a.sel.To, addPart)
	}
	return a.into.Spent(len(a.times))
}

// mantissaBits lie below the scale of a decimal point.Value.
const mantissaBits = 47

// leading returns the first decimal among some values, and its scale.
func leading(values []point.Value) (point.Value, int) {
	for _, value := range values {
		if _, scale, ok := value.Decimal(); ok {
			return value, scale
		}
	}
	return point.FromReduced(0, 0), 0
}

// addPart adds to one step those of some rows whose times the sieve passes.
func (a *adder) addPart(step *block.Step, l *word.Layout, rows []uint64, times []int64, sieve bulk.Sieve) {
	a.values = column.Resized(a.values, len(times))
	values, passed := a.values, -1
	for i := 0; i < len(l.BitFields) && len(times) > 0; i++ {
		field := int(l.BitFields[i].Field)
		if a.sel.Skip.Has(field) || field >= len(step.Fields) {
			continue
		}
		if a.step != nil {
			if sum, ok := l.Sum(rows, &l.BitFields[i]); ok {
				step.Fields[field].AddScaled(sum.Count, sum.Least, sum.Greatest, sum.Total, int(l.BitFields[i].Scale))
				passed = len(times)
				continue
			}
		}
		l.LooseValues(values, rows, &l.BitFields[i])
		lead, scale := leading(values)
		sieve.Bits, sieve.Like = mantissaBits, uint64(lead)
		var sum bulk.Sum
		passed, sum = bulk.SumWhere(times, values, &sieve)
		step.Fields[field].AddScaled(sum.Count, sum.Least, sum.Greatest, sum.Total, scale)
		others := values[:0] // they are missing, or from a bit field of whole values, and so not loose
		for row := 0; sum.Count < int64(passed) && row < len(values); row++ {
			if (values[row]^lead)>>mantissaBits != 0 && uint64(times[row]-sieve.Low) < sieve.Length {
				others = append(others, values[row])
			}
		}
		if len(others) > 0 {
			step.Fields[field].Add(others)
		}
	}
	if passed < 0 {
		passed, _ = bulk.SumWhere(times, times, &sieve)
	}
	step.Count += int64(passed)
}
