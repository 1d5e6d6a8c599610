package meters

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// maxUnlisted bounds the new meters that are in no list. A range scan looks at each of them.
const maxUnlisted = 1 << 15

// walkAhead is how many ids of a list a Walk reads at a time.
const walkAhead = 32

// List holds the meters of a range of numbers. They are put in order of id when that is first needed, so that new
// meters cost Apply no sorting.
type List struct {
	from, to int
	sorting  sync.Once
	numbers  []uint32
}

// sortedList returns the List of some meters that are in order already. The lowest number is from.
func sortedList(from int, numbers []uint32) *List {
	l := &List{from: from, to: from + len(numbers), numbers: numbers}
	l.sorting.Do(func() {})
	return l
}

// View reads the ids of the meters that a table held at one moment. It may be used while the table changes.
type View struct {
	// Lists are in order of number, and no meter is in two.
	Lists  []*List
	listed int
	names
}

// View returns the table's present View.
func (t *Table) View() *View { return &View{t.lists, t.listed, t.names} }

// Sorted returns the meters of one of the Lists in order of id. They never change.
func (v *View) Sorted(l *List) []uint32 {
	l.sorting.Do(func() { l.numbers = v.inOrder(l.from, l.to, point.KeyRange{}) })
	return l.numbers
}

// ListAll puts the meters that are in no list into a new one.
func (t *Table) ListAll() {
	if t.listed < t.Len() {
		t.lists, t.listed = append(slices.Clip(t.lists), &List{from: t.listed, to: t.Len()}), t.Len()
	}
}

// ReplaceLists replaces the first n lists by sorted ones that hold the same meters.
func (t *Table) ReplaceLists(n int, sorted [][]uint32) {
	var lists []*List
	from := 0
	for _, numbers := range sorted {
		lists, from = append(lists, sortedList(from, numbers)), from+len(numbers)
	}
	t.lists = append(lists, t.lists[n:]...)
}

// Range returns the meters of a range, as lists that are each in order of id.
func (v *View) Range(keys point.KeyRange) [][]uint32 {
	lists := [][]uint32{v.inOrder(v.listed, v.Len(), keys)}
	for _, l := range v.Lists {
		lists = append(lists, v.Within(v.Sorted(l), keys))
	}
	return lists
}

// Within returns the part of a list in order of id that lies in a range.
func (v *View) Within(list []uint32, keys point.KeyRange) []uint32 {
	list = list[sort.Search(len(list), func(i int) bool { return string(v.ID(list[i])) >= keys.Start }):]
	if keys.End != "" {
		list = list[:sort.Search(len(list), func(i int) bool { return string(v.ID(list[i])) >= keys.End })]
	}
	return list
}

// Walk yields the meters of some lists in order of id.
type Walk struct {
	view *View
	heap []*walker // by id
}

// walker is the rest of one list. It copies a few ids at a time, so that their cache misses overlap, and so
// that the ids that hundreds of walkers compare lie in little memory.
type walker struct {
	key    uint64 // the leading bytes of id
	id     []byte
	list   []uint32
	copied []byte // the ids after id, each after a byte of length
	buffer []byte
}

// Merge walks through the given lists.
func (v *View) Merge(lists ...[]uint32) *Walk {
	w := &Walk{view: v}
	for _, list := range lists {
		if len(list) > 0 {
			w.heap = append(w.heap, &walker{list: list})
			w.heap[len(w.heap)-1].load(v)
		}
	}
	slices.SortFunc(w.heap, func(a, b *walker) int { return bytes.Compare(a.id, b.id) })
	return w
}

// load sets id to that of the list's first meter.
func (w *walker) load(v *View) {
	if len(w.copied) == 0 {
		var offsets [walkAhead]uint32
		var lengths [walkAhead]uint8
		next := w.list[:min(len(w.list), walkAhead)]
		for i, number := range next {
			offsets[i] = *v.offsets.At(number)
		}
		for i := range next {
			lengths[i] = *v.text.At(offsets[i])
		}
		w.buffer = w.buffer[:0]
		for i := range next {
			w.buffer = append(w.buffer, v.text.From(offsets[i])[:1+int(lengths[i])]...)
		}
		w.copied = w.buffer
	}
	end := 1 + int(w.copied[0])
	w.id, w.copied = w.copied[1:end], w.copied[end:]
	w.key = point.LeadKey(w.id)
}

func (w *walker) before(other *walker) bool {
	return w.key < other.key || w.key == other.key && string(w.id) < string(other.id)
}

// Next appends the next meters to numbers until it has the given length, or the walk ends.
func (w *Walk) Next(numbers []uint32, length int) []uint32 {
	for len(numbers) < length && len(w.heap) > 1 {
		top := w.heap[0]
		numbers, top.list = append(numbers, top.list[0]), top.list[1:]
		if len(top.list) > 0 {
			top.load(w.view)
		} else {
			last := len(w.heap) - 1
			w.heap[0], w.heap = w.heap[last], w.heap[:last]
		}
		w.sink()
	}
	if len(w.heap) == 1 { // no id has to be read any more
		top := w.heap[0]
		taken := min(length-len(numbers), len(top.list))
		numbers, top.list = append(numbers, top.list[:taken]...), top.list[taken:]
	}
	return numbers
}

// IDs sets ids to those of at most a Group of meters. It reads them in stages, so that their cache misses overlap.
func (v *View) IDs(ids [][]byte, numbers []uint32) [][]byte {
	var offsets [Group]uint32
	for i, number := range numbers {
		offsets[i] = *v.offsets.At(number)
	}
	ids = ids[:0]
	for _, offset := range offsets[:len(numbers)] {
		ids = append(ids, v.idAt(offset))
	}
	return ids
}

// sink moves the top of the heap down to its place.
func (w *Walk) sink() {
	heap := w.heap
	for at, child := 0, 1; child < len(heap); at, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1].before(heap[child]) {
			child++
		}
		if heap[at].before(heap[child]) {
			return
		}
		heap[at], heap[child] = heap[child], heap[at]
	}
}
