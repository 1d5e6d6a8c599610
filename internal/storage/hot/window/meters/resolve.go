package meters

import "github.com/veltra-grid/wattshed/internal/data/batch"

const (
	// A guess may pass over this many meters that did not report.
	maxSkipped = 2
	// Each hitsPerSearch right guesses pay for one search that finds the trail again.
	hitsPerSearch = 8
)

// Resolve sets refs, at most a Group, to the meters of the points from first on, and adds the meters that
// are new. A point stamped below floor gets 0.
func (t *Table) Resolve(pts *batch.Points, first int, floor int64, refs []Ref) (err error) {
	var places [Group]uint8
	var hashes, slots [Group]uint32
	var found [Group]Ref
	left := t.guess(pts, first, floor, refs, places[:0])
	if len(left) == 0 {
		return nil
	}
	for i, place := range left {
		hashes[i] = t.hash(pts.Meter(first + int(place)))
	}
	t.probeAll(hashes[:len(left)], found[:len(left)], &slots, len(pts.Meter(first)))
	segments := len(t.index.segments)
	for i, place := range left {
		id, ref := pts.Meter(first+int(place)), found[i]
		if ref == 0 || !records(t.records.Items).is(ref, id) {
			if len(t.index.segments) != segments {
				slots[i] = t.index.home(hashes[i]) // a split has moved the slots
			}
			if ref, err = t.intern(id, hashes[i], slots[i]); err != nil {
				return err
			}
		}
		refs[place] = ref
	}
	return nil
}

// guess resolves the points that it can without the index, and appends the places of the others to left.
// Records lie in the order in which the meters first reported, and a collector tends to keep to its order.
func (t *Table) guess(pts *batch.Points, first int, floor int64, refs []Ref, left []uint8) []uint8 {
	all, expected, credit, misses := records(t.records.Items), t.expected, hitsPerSearch, 0
	for i := range refs {
		if refs[i] = 0; pts.Times[first+i] < floor {
			continue
		}
		if misses >= 2 && credit < hitsPerSearch {
			left = append(left, uint8(i))
			continue
		}
		id := pts.Meter(first + i)
		ref := all.near(expected, id)
		if ref != 0 {
			credit++
		} else if misses++; misses > 2 { // a miss or two are more likely to be late points
			ref, credit = t.Find(id), credit-hitsPerSearch
		}
		if ref == 0 {
			left = append(left, uint8(i))
			continue
		}
		refs[i], expected, misses = ref, ref+Ref(recordWords(len(id))), 0
	}
	t.expected = expected
	return left
}

// near returns the record of an id if it is at ref or soon after, and otherwise 0.
func (r records) near(ref Ref, id []byte) Ref {
	for skipped := 0; skipped <= maxSkipped && int(ref) < len(r); skipped++ {
		if r.is(ref, id) {
			return ref
		}
		ref += Ref(recordWords(int(r.at(ref).idLen)))
	}
	return 0
}

// probeAll sets found to the first record with each hash, or 0, and stops to the slots at which the searches
// ended. It brings those records into the cache.
func (t *Table) probeAll(hashes []uint32, found []Ref, stops *[Group]uint32, idLen int) {
	var homes [Group]uint32
	for i, hash := range hashes {
		homes[i] = t.index.home(hash)
	}
	slots, all, touched := t.index.slots.Items, t.records.Items, uint64(0)
	for _, home := range homes[:len(hashes)] {
		touched += slots[home] + slots[home&^segmentMask|(home+7)&segmentMask]
	}
	for i, hash := range hashes {
		found[i], stops[i] = t.index.probe(homes[i], hash)
	}
	if reach, last := recordWords(idLen)-1, len(all)-1; last >= 0 {
		for _, ref := range found {
			touched += all[ref] + all[min(int(ref)+reach/2, last)] + all[min(int(ref)+reach, last)]
		}
	}
	t.touched = touched
}
