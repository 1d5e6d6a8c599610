package meters

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// A table is saved as pages, which docs/formats/runs.md draws. A dictionary holds the ids of one list, which has the
// meters of a range of numbers. A history holds what is known of all the meters' times.

// PageMeters is how many meters a page is about.
const PageMeters = 1 << 12

// The first byte of a dictionary's page.
const (
	idsPage = iota
	listPage
)

// ErrMalformed reports a page that no Table wrote.
var ErrMalformed = errors.New("a page of the saved meters makes no sense")

// WriteDictionary passes the pages for a list to add, which must not keep them. The list's lowest number is first.
func (v *View) WriteDictionary(list []uint32, first int, add func(page []byte) error) error {
	var page []byte
	for from := first; from < first+len(list); from += PageMeters {
		var previous []byte
		page = append(page[:0], idsPage)
		for number := from; number < min(from+PageMeters, first+len(list)); number++ {
			id := v.ID(uint32(number))
			shared := point.SharedPrefix(id, previous)
			page, previous = append(append(page, byte(shared), byte(len(id)-shared)), id[shared:]...), id
		}
		if err := add(page); err != nil {
			return err
		}
	}
	for ; len(list) > 0; list = list[min(PageMeters, len(list)):] {
		page = append(page[:0], listPage)
		for _, number := range list[:min(PageMeters, len(list))] {
			page = binary.LittleEndian.AppendUint32(page, number)
		}
		if err := add(page); err != nil {
			return err
		}
	}
	return nil
}

// AppendHistory appends the page for the meters numbered [from, to). It rounds their times outwards to ticks, and
// leaves out all that lies from until on.
func (t *Table) AppendHistory(page []byte, from, to int, until int64) []byte {
	last := t.tick(until - 1)
	page = binary.AppendUvarint(binary.AppendUvarint(page, t.scale), uint64(until))
	var held stretch
	var open openRing
	rewound := t.rewind.within(from, to)
	for number := uint32(from); int(number) < to; number++ {
		if number%panelMeters == 0 || int(number) == from {
			open = t.panels.openRingOf(number)
		}
		s := *t.states.At(number)
		if len(rewound) > 0 && rewound[0].number == number {
			s.until, rewound = rewound[0].until, rewound[1:]
		}
		next := stretch{meters: 1, lag: max(last-t.tick(s.until-1), 0), past: s.past()}
		switch {
		case t.hasGaps(&open, number):
			g := t.allGaps(&open, number)
			next.past = maxSpan + 1
			page = appendEdges(binary.AppendVarint(next.appendTo(held.appendTo(page)), last/ticksPerSlot-g.anchor), g.empty)
			held = stretch{}
		case next.lag == held.lag && next.past == held.past:
			held.meters++
		default:
			page, held = held.appendTo(page), next
		}
	}
	return held.appendTo(page)
}

// stretch is an entry of a history: some meters in a row that are alike.
type stretch struct {
	meters int
	lag    int64 // the ticks from their newest point to the page's last
	past   uint32
}

func (s stretch) appendTo(page []byte) []byte {
	if s.meters == 0 {
		return page
	}
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(page, uint64(s.meters-1)), uint64(s.lag)), uint64(s.past))
}

// maxEdges is the most edges that are listed. More would take more room than the bits.
const maxEdges = 8*gapWords - 1

// appendEdges appends how many of the bits differ from the one before, and their places. If they are many, it appends the bits.
func appendEdges(page []byte, empty [gapWords]uint64) []byte {
	start, before := len(page), uint64(0)
	page = append(page, 0)
	for i, word := range empty {
		for edges := word ^ (word<<1 | before); edges != 0; edges &= edges - 1 {
			page = append(page, byte(64*i+bits.TrailingZeros64(edges)))
		}
		before = word >> 63
	}
	if count := len(page) - start - 1; count <= maxEdges {
		page[start] = byte(count)
		return page
	}
	page = append(page[:start], maxEdges+1)
	for _, word := range empty {
		page = binary.LittleEndian.AppendUint64(page, word)
	}
	return page
}

func readEdges(d *varint.Reader) (empty [gapWords]uint64) {
	listed := d.Take(d.Below(maxEdges + 2))
	for i := range empty {
		if len(listed) > maxEdges {
			empty[i] = binary.LittleEndian.Uint64(listed[8*i:])
			continue
		}
		for _, edge := range listed {
			empty[i] ^= math.MaxUint64 << max(int(edge)-64*i, 0)
		}
	}
	return empty
}

// Loader fills an empty table from the pages of its dictionaries, and then of its history.
type Loader struct {
	*Table
	// Step is the saved table's UsualStep, or 0. A history does not have each meter's own.
	Step uint8

	list     []uint32
	restored int      // how many meters have their history
	surplus  []uint32 // the meters that the index had no room to pile
	indexed  bool
	ids      [][]byte
	text     [Group][point.MaxMeterLen]byte
}

// Expect makes room for about so many meters, which spares the index its growing.
func (l *Loader) Expect(meters int) error { return l.index.expect(meters) }

// Dictionary takes the next page of a dictionary.
func (l *Loader) Dictionary(page []byte) error {
	switch {
	case len(page) > 0 && page[0] == idsPage && len(l.list) == 0 && !l.indexed:
		return l.addIDs(page[1:])
	case len(page)%4 != 1 || page[0] != listPage:
		return ErrMalformed
	}
	if l.list == nil {
		l.list = make([]uint32, 0, l.Len()-l.listed)
	}
	for page = page[1:]; len(page) > 0; page = page[4:] {
		number := binary.LittleEndian.Uint32(page)
		if int(number) < l.listed || int(number) >= l.Len() {
			return ErrMalformed
		}
		l.list = append(l.list, number)
	}
	if len(l.list) == l.Len()-l.listed {
		l.lists, l.list, l.listed = append(l.lists, sortedList(l.listed, l.list)), nil, l.Len()
	}
	return nil
}

func (l *Loader) addIDs(page []byte) error {
	for previous := []byte(nil); len(page) > 0; {
		for l.ids = l.ids[:0]; len(page) > 0 && len(l.ids) < Group; {
			if len(page) < 2 {
				return ErrMalformed
			}
			shared, rest := int(page[0]), int(page[1])
			if shared > len(previous) || 2+rest > len(page) || shared+rest == 0 || shared+rest > point.MaxMeterLen {
				return ErrMalformed
			}
			previous = append(append(l.text[len(l.ids)][:0], previous[:shared]...), page[2:2+rest]...)
			l.ids, page = append(l.ids, previous), page[2+rest:]
		}
		if err := l.pileAll(); err != nil {
			return err
		}
	}
	return nil
}

func (l *Loader) pileAll() error {
	var hashes [Group]uint32
	first := uint32(l.Len())
	for i, id := range l.ids {
		hashes[i] = l.hash(id)
	}
	for i, id := range l.ids {
		if _, err := l.add(id, hashes[i]); err != nil {
			return err
		}
	}
	for i, hash := range hashes[:len(l.ids)] {
		if !l.index.pile(hash, first+uint32(i)) {
			l.surplus = append(l.surplus, first+uint32(i))
		}
	}
	return nil
}

// finishIndex makes the meters of all the dictionaries searchable.
func (l *Loader) finishIndex() error {
	l.index.spread()
	l.indexed = true
	for _, number := range l.surplus {
		if err := l.index.insert(l.hash(l.ID(number)), number); err != nil {
			return err
		}
	}
	return nil
}

// History takes the next page of the history.
func (l *Loader) History(page []byte) error {
	if !l.indexed {
		if err := l.finishIndex(); err != nil {
			return err
		}
	}
	d := varint.Reader{Rest: page}
	if d.Uint() != l.scale {
		return ErrMalformed // it counts in the ticks of another late window
	}
	until := int64(d.Below(math.MaxInt64))
	last := l.tick(max(until-1, 0))
	for len(d.Rest) > 0 {
		alike, newest, past := 1+d.Below(l.Len()-l.restored), last-int64(d.Below(int(last)+1)), uint32(d.Below(maxSpan+2))
		if d.Bad {
			break
		}
		end, _ := bits.Div64(uint64(newest+1), 0, l.scale) // at least the last time of that tick
		s := state{until: int64(min(end, uint64(max(until-1, 0)))) + 1, pace: min(past, maxSpan)<<stepBits | uint32(max(l.Step, guessedStep))}
		if later := l.tick(s.until-1) - newest; past < maxSpan {
			s.setPast(uint32(min(int64(past)+later, maxSpan)))
		}
		for range alike {
			*l.states.At(uint32(l.restored)) = s
			l.restored++
		}
		if past > maxSpan {
			l.restoreGaps(&d, last/ticksPerSlot)
		}
	}
	if d.Bad {
		return ErrMalformed
	}
	return nil
}

// restoreGaps reads the gaps of the meter that was restored last. They may have been saved later than its newest time,
// so those after that time are left out.
func (l *Loader) restoreGaps(d *varint.Reader, lastSlot int64) {
	number := uint32(l.restored - 1)
	anchor, empty := lastSlot-d.Int(), readEdges(d)
	newest := l.tick(l.states.At(number).until-1) / ticksPerSlot
	l.states.At(number).pace &^= maxStep // Its step was not saved, and it may well leave further gaps.
	saved := gaps{empty: empty, anchor: anchor}
	if anchor <= newest && anchor >= 0 {
		l.adoptGaps(number, saved)
		return
	}
	g := gaps{anchor: newest}
	for slot := max(newest-gapSlots+1, 0); slot < newest; slot++ {
		if saved.fill(slot) {
			g.open(slot, slot+1)
		}
	}
	l.adoptGaps(number, g)
}

// Whole reports whether every meter has been listed, and has its history.
func (l *Loader) Whole() bool { return l.listed == l.Len() && l.restored == l.Len() }
