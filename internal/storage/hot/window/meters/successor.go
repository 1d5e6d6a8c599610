package meters

// censusSample is about how many meters a census looks at.
const censusSample = 1 << 10

// Need says which meters a table should keep. It changes only what is fast.
type Need struct {
	// Floor is the time below which points are refused. A meter with none above it has left.
	Floor int64
	// Moved reports whether a meter's new points go to another table. The partition is that of its newest point
	// here, or math.MaxUint32 if that is not known.
	Moved func(id []byte, partition uint32) bool
}

func (t *Table) needed(ref Ref, need Need) bool {
	rec := t.at(ref)
	return rec.until > uint64(need.Floor) && !need.Moved(records(t.records.Items).id(ref), rec.placed-1)
}

// IdleShare estimates the share of the meters that are not needed.
func (t *Table) IdleShare(need Need) float64 {
	idle, sampled := 0, 0
	for number := 0; number < t.Len(); number += t.Len()/censusSample | 1 {
		if sampled++; !t.needed(Ref(t.refs.Items[number]), need) {
			idle++
		}
	}
	return float64(idle) / float64(max(sampled, 1))
}

// Successor returns an empty table that knows all that t knows: it copies a meter's history when it adds the
// meter. No more points may be noted in t, and t must not be freed until Inherit is done.
func (t *Table) Successor() *Table {
	next := newTable(t.scale)
	next.seed, next.parent, next.forgotten = t.seed, t, t.forgotten
	return next
}

// Inherit takes over, from the next Group of the parent's meters, those that are needed. From then on, any meter
// that is added is suspected of every time up to the newest of the others. Inherit reports whether the parent is no
// longer needed.
func (t *Table) Inherit(need Need) (done bool, err error) {
	pts := &t.heirs
	pts.Reset(0)
	end := min(t.visited+Group, t.parent.Len())
	for _, ref := range t.parent.refs.Items[t.visited:end] {
		if t.parent.needed(Ref(ref), need) {
			pts.Add(0, records(t.parent.records.Items).id(Ref(ref)), 0, nil)
		} else {
			t.forgotten = max(t.forgotten, t.parent.at(Ref(ref)).until)
		}
	}
	var refs [Group]Ref
	if err := t.Resolve(pts, 0, 0, refs[:pts.Len()]); err != nil {
		return false, err
	}
	if t.visited = end; end == t.parent.Len() {
		t.parent = nil
	}
	return t.parent == nil, nil
}
