package catalog

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// ErasureTable holds erasures in order of meter, and then of edit. It never changes, and the zero one is empty.
//
// A group may have a million. Each delete copies them within Apply, and several versions of the catalog are alive at once. So the
// table has no pointer for each, and keeps the terms, which are all but the meter, once for all that share them.
type ErasureTable struct {
	ids   string
	rows  []erasureRow
	terms Erasures // distinct, and in the order of compareTerms
}

// An erasureRow has where its id ends, and the index of its terms.
type erasureRow struct{ end, terms uint32 }

func compareErasures(a, b Erasure) int {
	return cmp.Or(strings.Compare(a.Meter, b.Meter), cmp.Compare(a.Edit, b.Edit))
}

func compareTerms(a, b Erasure) int {
	if a.Edit != b.Edit {
		return cmp.Compare(a.Edit, b.Edit)
	}
	return slices.Compare(a.appendTerms(make([]byte, 0, 64)), b.appendTerms(make([]byte, 0, 64)))
}

// Table returns a table of the erasures, which it sorts.
func (all Erasures) Table() ErasureTable {
	slices.SortFunc(all, compareErasures)
	return tableOf(slices.Values(all))
}

// tableOf takes erasures that are in order.
func tableOf(sorted iter.Seq[Erasure]) (t ErasureTable) {
	var ids strings.Builder
	var seen Erasures
	places := map[Erasure]uint32{}
	for e := range sorted {
		ids.WriteString(e.Meter)
		e.Meter = ""
		place, known := places[e]
		if !known {
			place, seen = uint32(len(seen)), append(seen, e)
			places[e] = place
		}
		t.rows = append(t.rows, erasureRow{uint32(ids.Len()), place})
	}
	t.ids, t.terms = ids.String(), slices.SortedFunc(slices.Values(seen), compareTerms)
	moved := make([]uint32, len(seen))
	for i, terms := range t.terms {
		moved[places[terms]] = uint32(i)
	}
	for i := range t.rows {
		t.rows[i].terms = moved[t.rows[i].terms]
	}
	return t
}

// with returns a table that also has some erasures whose edits are all later than its own.
func (t ErasureTable) with(later ErasureTable) ErasureTable {
	var ids strings.Builder
	ids.Grow(len(t.ids) + len(later.ids))
	rows, taken := make([]erasureRow, 0, t.Len()+later.Len()), 0
	takeUpTo := func(end int) {
		shift := uint32(ids.Len() - t.start(taken))
		ids.WriteString(t.ids[t.start(taken):t.start(end)])
		for ; taken < end; taken++ {
			rows = append(rows, erasureRow{t.rows[taken].end + shift, t.rows[taken].terms})
		}
	}
	for i, row := range later.rows {
		meter := later.meter(i)
		takeUpTo(sort.Search(t.Len(), func(i int) bool { return t.meter(i) > meter }))
		ids.WriteString(meter)
		rows = append(rows, erasureRow{uint32(ids.Len()), uint32(len(t.terms)) + row.terms})
	}
	takeUpTo(t.Len())
	return ErasureTable{ids.String(), rows, slices.Concat(t.terms, later.terms)}
}

// Without returns the erasures that another table lacks.
func (t ErasureTable) Without(other ErasureTable) ErasureTable {
	return tableOf(func(yield func(Erasure) bool) {
		next := 0
		for e := range t.All() {
			for next < other.Len() && compareErasures(other.at(next), e) < 0 {
				next++
			}
			if (next == other.Len() || compareErasures(other.at(next), e) != 0) && !yield(e) {
				return
			}
		}
	})
}

// Len returns the number of erasures.
func (t ErasureTable) Len() int { return len(t.rows) }

// Terms returns the distinct erasures as they are without their meters. The caller must not change them.
func (t ErasureTable) Terms() Erasures { return t.terms }

// LastPosted returns the latest date of any erasure, or 0.
func (t ErasureTable) LastPosted() (last int64) {
	for i := range t.terms {
		last = max(last, t.terms[i].Posted)
	}
	return last
}

func (t *ErasureTable) start(i int) int {
	if i == 0 {
		return 0
	}
	return int(t.rows[i-1].end)
}

func (t *ErasureTable) meter(i int) string { return t.ids[t.start(i):t.rows[i].end] }

func (t *ErasureTable) at(i int) Erasure {
	e := t.terms[t.rows[i].terms]
	e.Meter = t.meter(i)
	return e
}

// Of returns the erasures of one meter.
func (t ErasureTable) Of(meter []byte) (own Erasures) {
	for i := sort.Search(t.Len(), func(i int) bool { return t.meter(i) >= string(meter) }); i < t.Len() && t.meter(i) == string(meter); i++ {
		own = append(own, t.at(i))
	}
	return own
}

// All yields the erasures in order.
func (t ErasureTable) All() iter.Seq[Erasure] {
	return t.Where(point.KeyRange{}, func(*Erasure) bool { return true })
}

// Where yields, in order, the erasures of some ids whose terms pass a test.
func (t ErasureTable) Where(keys point.KeyRange, test func(terms *Erasure) bool) iter.Seq[Erasure] {
	return func(yield func(Erasure) bool) { t.each(keys, test, yield) }
}

// Has reports whether Where yields any.
func (t ErasureTable) Has(keys point.KeyRange, test func(terms *Erasure) bool) bool {
	return !t.each(keys, test, func(Erasure) bool { return false })
}

func (t *ErasureTable) rowsOf(keys point.KeyRange) (first, end int) {
	first = sort.Search(t.Len(), func(i int) bool { return t.meter(i) >= keys.Start })
	return first, max(first, sort.Search(t.Len(), func(i int) bool { return keys.End != "" && t.meter(i) >= keys.End }))
}

// termsIn returns the indexes of those wanted terms that some ids have, and unmarks them.
func (t *ErasureTable) termsIn(keys point.KeyRange, wanted []bool) (found []uint32) {
	if !slices.Contains(wanted, true) {
		return nil
	}
	first, end := t.rowsOf(keys)
	for _, row := range t.rows[first:end] {
		if wanted[row.terms] {
			found, wanted[row.terms] = append(found, row.terms), false
		}
	}
	return found
}

// each is Where, and reports whether it came to the end.
func (t *ErasureTable) each(keys point.KeyRange, test func(*Erasure) bool, yield func(Erasure) bool) bool {
	first, end := t.rowsOf(keys)
	if end-first > len(t.terms) && !t.anyTerms(test) {
		return true
	}
	for i := first; i < end; i++ {
		if test(&t.terms[t.rows[i].terms]) && !yield(t.at(i)) {
			return false
		}
	}
	return true
}

// anyTerms begins with the latest, since most tests are for those.
func (t *ErasureTable) anyTerms(test func(*Erasure) bool) bool {
	for i := len(t.terms) - 1; i >= 0; i-- {
		if test(&t.terms[i]) {
			return true
		}
	}
	return false
}

// selected is each for a selector's meters.
func (t *ErasureTable) selected(sel point.Selector, test func(*Erasure) bool, yield func(Erasure) bool) bool {
	if len(sel.Meters) == 0 || t.Len() == 0 {
		return t.each(sel.Keys, test, yield)
	}
	for _, meter := range sel.Meters {
		for i := sort.Search(t.Len(), func(i int) bool { return t.meter(i) >= meter }); i < t.Len() && t.meter(i) == meter; i++ {
			if test(&t.terms[t.rows[i].terms]) && !yield(t.at(i)) {
				return false
			}
		}
	}
	return true
}

// Touching yields, in order, the erasures that have some of a selector's meters and time.
func (t ErasureTable) Touching(sel point.Selector) iter.Seq[Erasure] { return t.TouchingFrom(sel, 0) }

// TouchingFrom is Touching for those of the deletes from some number on.
func (t ErasureTable) TouchingFrom(sel point.Selector, edit uint64) iter.Seq[Erasure] {
	return func(yield func(Erasure) bool) {
		t.selected(sel, func(e *Erasure) bool { return e.Edit >= edit && e.overlaps(sel.From, sel.To) }, yield)
	}
}

// Touch reports whether Touching yields any.
func (t ErasureTable) Touch(sel point.Selector) bool {
	return !t.selected(sel, func(e *Erasure) bool { return e.overlaps(sel.From, sel.To) }, func(Erasure) bool { return false })
}
