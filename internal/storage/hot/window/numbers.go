package window

import (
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

// translation turns the numbers of another table into a table's own.
type translation struct {
	identity uint64
	same     uint32               // the numbers below this are the same in both
	own      region.Array[uint32] // for each number from there on, the table's own less meters.Unresolved, and so 0 at first
}

func (t *translation) reset(identity uint64, same int) {
	t.own.Free()
	t.identity, t.same = identity, uint32(same)
}

// translate sets the table's own number for each of a sheet's, or meters.Unresolved. It reports whether it knew them all.
func (t *table) translate(own, theirs []uint32, identity uint64) (all bool) {
	same, known := uint32(t.Len()), uint32(0)
	switch f := &t.foreign; identity {
	case t.identity:
	case 0:
		same = 0
	default:
		if identity != f.identity {
			f.reset(identity, 0)
		}
		same, known = f.same, uint32(f.own.Len())
	}
	own = own[:len(theirs)]
	var highest uint32
	var bound []uint32 // from the number that is expected next
	for i, expected := 0, uint32(0); i < len(theirs); i++ {
		number := theirs[i]
		if number >= same {
			if number != expected || len(bound) == 0 {
				if bound = unbound[:]; number-same < known {
					bound = t.foreign.own.From(number - same)
				}
			}
			number, bound, expected = bound[0]+meters.Unresolved, bound[1:], number+1
		}
		own[i], highest = number, max(highest, number)
	}
	return highest < meters.Unresolved
}

var unbound [1]uint32

// bind learns from the sheet that was translated last, now that its ids have been resolved. Without the memory for that, it learns less.
func (t *table) bind(own, theirs []uint32, identity uint64) {
	f := &t.foreign
	for i := 0; identity == f.identity && identity != 0 && i < len(theirs); i++ {
		if theirs[i] < f.same || int(theirs[i]) > 2*t.Len()+maxAhead || own[i] == meters.None {
			continue
		}
		place := theirs[i] - f.same
		for int(place) >= f.own.Len() {
			if _, err := f.own.Take(meters.Group); err != nil {
				return
			}
		}
		*f.own.At(place) = own[i] - meters.Unresolved
	}
}

// Number implements sheet.Table.
func (w *Window) Number(pts *batch.Points, numbers []uint32) (identity uint64) {
	w.withTable(func(t *table) {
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
		w.readLocked(func() { read(v.live().table) })
	}
}

// Strangers returns the places of the points whose meters the window certainly does not know.
func (w *Window) Strangers(records *batch.Records) (places []int) {
	var some batch.Transposed
	var buffer [sheet.MaxPoints]uint32
	for from := 0; from < records.Len(); from += sheet.MaxPoints {
		some.Set(records, from, min(from+sheet.MaxPoints, records.Len()))
		w.withTable(func(t *table) {
			numbers := buffer[:some.Len()]
			t.Number(&some.Points, numbers)
			for i, number := range numbers {
				if number == meters.None {
					places = append(places, from+i)
				}
			}
		})
	}
	return places
}

// Loaded reports whether Strangers can tell.
func (w *Window) Loaded() bool { return w.loaded.Load() }
