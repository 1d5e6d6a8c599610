package meters

// censusSample is about how many meters a census looks at.
const censusSample = 1 << 10

// left reports whether a meter has no point at or above the floor. Nothing needs to be known of it then.
func (h *history) left(number uint32, floor int64) bool { return h.states.At(number).until <= floor }

// LeftShare estimates the share of the meters that have left.
func (t *Table) LeftShare(floor int64) float64 {
	left, sampled := 0, 0
	for number := 0; number < t.Len(); number += t.Len()/censusSample | 1 {
		sampled++
		if t.left(uint32(number), floor) {
			left++
		}
	}
	return float64(left) / float64(max(sampled, 1))
}

// Thinning makes the successor of a table, which lacks the meters that have left and keeps the order of the others.
// The table stays in use meanwhile.
type Thinning struct {
	old, next *Table
	kept      []uint64 // a bit for each meter that has been visited
	visited   int
	ids       [][]byte
}

// Thin begins a Thinning, which must be finished or freed.
func (t *Table) Thin() *Thinning { return &Thinning{old: t, next: newTable(t.scale)} }

// Free gives up the Thinning.
func (t *Thinning) Free() { t.next.Free() }

// Visit reads the next Group of the table's meters, and reports whether there were any. Take must follow.
func (t *Thinning) Visit(floor int64) bool {
	from := t.visited
	t.ids = t.ids[:0]
	for ; t.visited < min(from+Group, t.old.Len()); t.visited++ {
		if t.visited%64 == 0 {
			t.kept = append(t.kept, 0)
		}
		if number := uint32(t.visited); !t.old.left(number, floor) {
			t.kept[number/64] |= 1 << (number % 64)
			t.ids = append(t.ids, t.old.ID(number))
		}
	}
	return t.visited > from
}

// Take adds the meters that Visit chose to the successor. The table may change meanwhile.
func (t *Thinning) Take() error {
	first := t.next.Len()
	if err := t.next.addAll(t.ids); err != nil {
		return err
	}
	for number := first; number < t.next.Len(); number++ {
		t.next.states.At(uint32(number)).until = 1 // takes the page of memory now, and not in Finish
	}
	listed := t.next.listIfDue()
	if listed {
		t.next.View().Sorted(t.next.lists[len(t.next.lists)-1]) // now, and not in the first scan
	}
	return nil
}

// Finish returns the successor, which knows all that the table knows of the times from the floor on. It takes a few
// nanoseconds for each meter, and more for those that have come or returned since they were due to be visited.
func (t *Thinning) Finish(floor int64) (*Table, error) {
	t.next.scant = t.old.scant
	kept := uint32(0)
	var open openRing
	for number := range uint32(t.old.Len()) {
		if number%panelMeters == 0 {
			open = t.old.panels.openRingOf(number)
		}
		renumbered := kept
		switch {
		case int(number) < t.visited && t.kept[number/64]>>(number%64)&1 != 0:
			kept++
		case t.old.left(number, floor):
			continue
		default:
			id := t.old.ID(number)
			var err error
			if renumbered, err = t.next.intern(id, t.next.hash(id)); err != nil {
				return nil, err
			}
		}
		s := t.old.states.At(number)
		*t.next.states.At(renumbered) = *s
		if t.old.hasGaps(&open, number) {
			t.next.adoptGaps(renumbered, t.old.allGaps(&open, number))
		}
	}
	t.next.MarkAllFiled()
	return t.next, nil
}
