package window

import (
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/region"
)

// A leader looks each id up once, before the log, and its sheets carry the numbers that it found. Replicas need not number alike. Every
// table in memory has a random identity and only grows, so an identity and a number stand for one meter for ever. A replica
// trusts such a pair only once it has itself seen the id that goes with it: in a sheet, or in the saved table that it has loaded.

// maxAhead bounds the numbers that are translated, to twice the size of the replica's own table and so many more.
const maxAhead = 1 << 20

// translation turns the numbers of another table into a table's own. Replicas that have followed one log mostly have the same.
type translation struct {
	identity uint64
	same     []uint64             // a bit for each number that is known to be the same in both
	own      region.Array[uint32] // for the others, one more than the table's own, or 0
}

// reset begins the translation of a table whose first so many numbers are the same.
func (t *translation) reset(identity uint64, same int) {
	t.own.Free()
	t.identity, t.same = identity, append(slices.Repeat([]uint64{math.MaxUint64}, same/64), 1<<(same%64)-1)
}

// translate sets the table's own number for each of a sheet's, or meters.Unresolved. It reports whether it knew them all.
func (t *table) translate(own, theirs []uint32, identity uint64) (all bool) {
	copy(own, theirs)
	all = true
	switch f := &t.foreign; identity {
	case 0:
		for i := range own {
			own[i] = meters.Unresolved
		}
		return false
	case t.identity:
		for i, count := 0, uint32(t.Len()); i < len(own); i++ {
			if own[i] >= count {
				own[i], all = meters.Unresolved, false
			}
		}
	default:
		if identity != f.identity {
			f.reset(identity, 0)
		}
		for i, same := 0, f.same; i < len(own); i++ {
			switch number := own[i]; {
			case int(number/64) < len(same) && same[number/64]>>(number%64)&1 != 0:
			case int(number) < f.own.Len() && *f.own.At(number) != 0:
				own[i] = *f.own.At(number) - 1
			default:
				own[i], all = meters.Unresolved, false
			}
		}
	}
	return all
}

// bind learns from the sheet that was translated last, now that its ids have been resolved. Without the memory for that, it learns less.
func (t *table) bind(own, theirs []uint32, identity uint64) {
	f := &t.foreign
	for i := 0; identity == f.identity && identity != 0 && i < len(theirs); i++ {
		switch number := theirs[i]; {
		case int(number) > 2*t.Len()+maxAhead || own[i] == meters.None:
		case own[i] == number:
			f.same = append(f.same, make([]uint64, max(int(number/64)+1-len(f.same), 0))...)
			f.same[number/64] |= 1 << (number % 64)
		default:
			for int(number) >= f.own.Len() {
				if _, err := f.own.Take(meters.Group); err != nil {
					return
				}
			}
			*f.own.At(number) = own[i] + 1
		}
	}
}

// Number implements sheet.Table.
func (w *Window) Number(pts *batch.Points, numbers []uint32) (identity uint64) {
	w.withTable(func(t *table) {
		if !t.naming.TryRLock() {
			return // Apply is adding meters, and the numbers only save time.
		}
		defer t.naming.RUnlock()
		if !t.Growing() { // Apply would look for each new meter again
			t.Number(pts, numbers)
			identity = t.identity
		}
	})
	return identity
}

// withTable calls read with the live table, if that has been loaded.
func (w *Window) withTable(read func(*table)) {
	if w.loaded.Load() {
		v := w.acquire()
		defer v.Release()
		read(v.live().table)
	}
}

// Strangers returns the places of the points whose meters the window certainly does not know.
func (w *Window) Strangers(call *sheet.Call) (places []int) {
	var buffer [sheet.MaxPoints]uint32
	for n := range call.Sheets {
		s := &call.Sheets[n]
		w.withTable(func(t *table) {
			t.naming.RLock()
			defer t.naming.RUnlock()
			numbers := buffer[:s.To-s.From]
			t.Number(call.MetersOf(s), numbers)
			for i, number := range numbers {
				if number == meters.None {
					places = append(places, s.From+i)
				}
			}
		})
	}
	return places
}

// SilentFrom sets, for each of at most meters.Group points, a time from which on the window has never had a point of its meter. It reads
// no file, and reports whether it could tell.
func (w *Window) SilentFrom(pts *batch.Points, times []int64) (told bool) {
	w.withTable(func(t *table) {
		var buffer [meters.Group]uint32
		numbers := buffer[:len(times)]
		w.readLocked(func() {
			t.Number(pts, numbers)
			for i, number := range numbers {
				times[i] = max(t.knownFrom, t.Until(number))
			}
		})
		told = true
	})
	return told
}

// Loaded reports whether Strangers can tell.
func (w *Window) Loaded() bool { return w.loaded.Load() }
