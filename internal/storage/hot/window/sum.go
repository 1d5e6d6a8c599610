package window

import (
	"math"
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
)

// Sum adds one of so many shares of the selected points, which must be of a range of meters, less those of Blocks. It takes
// each run and memtable by itself, and reads no id. Only the time in which a point may be in two places goes through a scan.
//
// The shares of one sum must use one Snapshot.
func (s Snapshot) Sum(sel point.Selector, share, shares int, into *block.Sums) error {
	sel.From, sel.Newest = max(sel.From, s.version.sealed), false
	if amended := min(s.mixedBelow(), sel.To); sel.From < amended {
		early := sel
		early.To, sel.From = amended, amended
		if share == 0 {
			if err := block.Each(s.Scan(early), into.AddSeries); err != nil {
				return err
			}
		}
	}
	for _, p := range s.version.partsOf(sel.From, sel.To) {
		a := &adder{sel: p.within(sel), into: into}
		visit, timed := a.add, true
		if step := a.stepOfAll(p.First, p.Last); step != nil {
			visit, timed = func(rows *run.Rows) error { return a.addTo(step, rows) }, false
		}
		if err := p.Rows(&a.sel, share, shares, timed, visit); err != nil {
			return err
		}
	}
	a := &adder{sel: sel, into: into}
	for _, m := range s.version.memtables {
		if m.overlaps(sel.From, sel.To) {
			if err := s.sumMemtable(a, m, share, shares); err != nil {
				return err
			}
		}
	}
	return nil
}

// sumMemtable adds a share of a memtable's points. The table's lists change, so the shares go by the meters' numbers.
func (s Snapshot) sumMemtable(a *adder, m *memtable, share, shares int) error {
	var view *meters.View
	s.window.readLocked(func() { view = m.table.View() })
	chosen := make([]uint64, view.Len()/64+1)
	for _, list := range view.Range(a.sel.Keys) {
		for _, number := range list {
			chosen[number/64] |= 1 << (number % 64)
		}
	}
	cells, numbers := newCellReader(m), make([]uint32, 0, readGroup)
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
		if err := s.sumCells(a, cells, view, numbers); err != nil {
			return err
		}
	}
	return nil
}

func (s Snapshot) sumCells(a *adder, cells *cellReader, view *meters.View, numbers []uint32) error {
	m := cells.memtable
	var amended bool
	s.window.readLocked(func() {
		cells.copy(numbers)
		amended = m.amended
	})
	cells.decode(a.sel.Skip)
	if amended || s.window.amendedBelow.Load() > s.amendedBelow {
		cells.Settle(a.sel.From, a.sel.To)
		times := slices.Clone(cells.Times)
		for row := range cells.Times {
			cells.Times[row] = leftOut
		}
		for meter, number := range numbers {
			for _, row := range cells.Of(meter) {
				cells.Times[row] = times[row]
				if err := s.leaveOutIfOlder(m, view.ID(number), &cells.Times[row]); err != nil {
					return err
				}
			}
		}
	}
	if err := a.add(&cells.Rows); err != nil {
		return err
	}
	for _, meter := range slices.Clone(cells.busy) {
		for sel := a.sel; sel.From < a.sel.To; {
			cells.Reset()
			s.window.readLocked(func() { sel.From = m.busy[numbers[meter]].collect(&cells.Rows, &sel) })
			for row := range cells.Times {
				if err := s.leaveOutIfOlder(m, view.ID(numbers[meter]), &cells.Times[row]); err != nil {
					return err
				}
			}
			if err := a.add(&cells.Rows); err != nil {
				return err
			}
		}
	}
	return nil
}

// leftOut is a time that no sum selects.
const leftOut = math.MinInt64

// leaveOutIfOlder leaves out a memtable's row if it has been written again since the snapshot was taken, for a point that a
// file or the frozen memtable has.
func (s Snapshot) leaveOutIfOlder(m *memtable, id []byte, time *int64) error {
	if m != s.version.live() || *time >= s.window.amendedBelow.Load() {
		return nil
	}
	older := Snapshot{window: s.window, version: &version{contents: s.version.contents}}
	older.version.memtables = s.version.memtables[:len(s.version.memtables)-1]
	sel := point.Selector{Meters: []string{string(id)}, From: *time, To: *time + 1}
	c := older.withBlocks(newCursor(older, sel), sel)
	defer c.Close()
	found, err := c.Next()
	if found != nil {
		*time = leftOut
	}
	return err
}

// adder adds rows to Sums.
type adder struct {
	sel  point.Selector
	into *block.Sums
}

// stepOfAll returns the step that holds all the times from first to last, if there is one and they are all selected.
func (a *adder) stepOfAll(first, last int64) *block.Step {
	if first < a.sel.From || last >= a.sel.To {
		return nil
	}
	if step := a.into.At(first); last < step.End {
		return step
	}
	return nil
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

// addTo adds all the rows, whose times need not be set, to one step.
func (a *adder) addTo(step *block.Step, rows *run.Rows) error {
	clear(rows.Times)
	a.addPart(step, rows, 0, rows.Len(), bulk.Sieve{Length: 1})
	return a.into.Spent(rows.Len())
}

// add adds the selected rows.
func (a *adder) add(rows *run.Rows) error {
	a.into.Divide(rows.Times, a.sel.From, a.sel.To, func(step *block.Step, from, to int, sieve bulk.Sieve) {
		a.addPart(step, rows, from, to, sieve)
	})
	return a.into.Spent(rows.Len())
}

// addPart adds to one step those of the rows [from, to) whose times the sieve passes.
func (a *adder) addPart(step *block.Step, rows *run.Rows, from, to int, sieve bulk.Sieve) {
	times, passed := rows.Times[from:to], 0
	for field, values := range rows.Values {
		if a.sel.Skip.Has(field) {
			continue
		}
		values = values[from:to]
		lead, scale := leading(values)
		sieve.Bits, sieve.Like = mantissaBits, uint64(lead)
		var sum bulk.Sum
		passed, sum = bulk.SumWhere(times, values, &sieve)
		step.Fields[field].AddScaled(sum.Count, sum.Least, sum.Greatest, sum.Total, scale)
		for row := 0; sum.Count < int64(passed) && row < len(values); row++ {
			if (values[row]^lead)>>mantissaBits != 0 && uint64(times[row]-sieve.Low) < sieve.Length {
				step.Fields[field].Add([]point.Value{run.Reduce(values[row])})
			}
		}
	}
	step.Count += int64(passed)
}
