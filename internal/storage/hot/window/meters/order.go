package meters

import (
	"math"
	"math/bits"
	"runtime"
	"slices"
	"sort"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// maxUnlisted bounds the new meters that are in no list. A range scan looks at each of them.
const maxUnlisted = 1 << 15

// usualID is the length up to which all of an id is read ahead.
const usualID = 20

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
		list := v.Sorted(l)
		list = list[sort.Search(len(list), func(i int) bool { return string(v.ID(list[i])) >= keys.Start }):]
		if keys.End != "" {
			list = list[:sort.Search(len(list), func(i int) bool { return string(v.ID(list[i])) >= keys.End })]
		}
		lists = append(lists, list)
	}
	return lists
}

// Walk yields the meters of some lists in order of id. It is a tournament among the lists' first meters.
type Walk struct {
	view    *View
	walkers []walker
	left    int // how many of them have meters
	depth   int // all the ids share so many bytes
	// matches has the winner, and then the loser of each match. The players of match n come from 2n and 2n+1, and
	// walker i stands at len(matches)+i.
	matches []player
}

// A player is a walker, with the point.LeadKey of its first id at the walk's depth.
type player struct {
	key    uint64
	walker int
}

// ended is the key of a walker that has no more meters. It is above all others.
const ended = math.MaxUint64

// walker is the rest of one list. It reads a few ids at a time, so that their cache misses overlap.
type walker struct {
	id      []byte // of the list's first meter
	list    []uint32
	next    int // the place of that meter in offsets
	offsets [walkAhead]uint32
}

// Merge walks through the given lists.
func (v *View) Merge(lists ...[]uint32) *Walk {
	w := &Walk{view: v, depth: point.MaxMeterLen}
	for _, list := range lists {
		if len(list) > 0 {
			w.walkers = append(w.walkers, walker{list: list, next: walkAhead})
			first := v.ID(w.walkers[0].list[0])
			w.depth = min(w.depth, point.SharedPrefix(first, v.ID(list[0])), point.SharedPrefix(first, v.ID(list[len(list)-1])))
		}
	}
	if w.left = len(w.walkers); w.left > 1 {
		w.matches = make([]player, w.left)
		w.matches[0] = w.play(1)
	} else {
		w.matches = make([]player, 1)
	}
	return w
}

// play holds a match and all those that lead to it, and returns the winner.
func (w *Walk) play(match int) player {
	if i := match - len(w.matches); i >= 0 {
		return player{w.load(&w.walkers[i]), i}
	}
	winner, loser := w.play(2*match), w.play(2*match+1)
	if loser.key < winner.key || loser.key == winner.key && w.before(loser.walker, winner.walker) {
		winner, loser = loser, winner
	}
	w.matches[match] = loser
	return winner
}

// before orders two walkers with the same key.
func (w *Walk) before(i, j int) bool { return string(w.walkers[i].id) < string(w.walkers[j].id) }

// load sets a walker's id, and returns its key.
func (w *Walk) load(at *walker) uint64 {
	if len(at.list) == 0 {
		return ended
	}
	if at.next == walkAhead {
		w.view.cache(at.offsets[:], at.list[:min(len(at.list), walkAhead)])
		at.next = 0
	}
	at.id = w.view.idAt(at.offsets[at.next])
	return point.LeadKey(at.id[w.depth:])
}

// Next appends the next meters to numbers until it has the given length, or the walk ends.
func (w *Walk) Next(numbers []uint32, length int) []uint32 {
	for len(numbers) < length && w.left > 1 {
		i := w.matches[0].walker
		top := &w.walkers[i]
		numbers, top.list, top.next = append(numbers, top.list[0]), top.list[1:], top.next+1
		if len(top.list) == 0 {
			w.left--
		}
		w.replay(w.load(top), i)
	}
	if w.left == 1 { // no id has to be read any more
		top := &w.walkers[w.matches[0].walker]
		taken := min(length-len(numbers), len(top.list))
		numbers, top.list = append(numbers, top.list[:taken]...), top.list[taken:]
	}
	return numbers
}

// replay holds the matches of the last winner again, now that it has a new key. It takes no branch on who wins, which cannot be foreseen.
func (w *Walk) replay(key uint64, walker int) {
	matches := w.matches
	for match := uint(len(matches)+walker) / 2; match > 0; match /= 2 {
		other := matches[match]
		_, lost := bits.Sub64(other.key, key, 0)
		if other.key == key && w.before(other.walker, walker) {
			lost = 1
		}
		keys, walkers := (key^other.key)&-lost, (walker^other.walker)&-int(lost)
		matches[match], key, walker = player{other.key ^ keys, other.walker ^ walkers}, key^keys, walker^walkers
	}
	matches[0] = player{key, walker}
}

// IDs sets ids to those of at most a Group of meters.
func (v *View) IDs(ids [][]byte, numbers []uint32) [][]byte {
	var offsets [Group]uint32
	v.cache(offsets[:], numbers)
	ids = ids[:0]
	for _, offset := range offsets[:len(numbers)] {
		ids = append(ids, v.idAt(offset))
	}
	return ids
}

// cache sets the offsets of some meters' ids, and brings those into the processor's cache. It works in stages, so that the misses
// of each overlap.
func (v *View) cache(offsets, numbers []uint32) {
	offsets = offsets[:len(numbers)]
	for i, number := range numbers {
		offsets[i] = *v.offsets.At(number)
	}
	var touched byte
	for _, offset := range offsets {
		text := v.text.From(offset)
		touched += text[0] + text[min(usualID, len(text)-1)]
	}
	runtime.KeepAlive(touched)
}
