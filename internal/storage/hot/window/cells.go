package window

import (
	"iter"
	"runtime"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/region"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

const (
	pageMeters = 64
	// minRoom and maxRoom bound the words of a first cell. If nothing is known of its meter, it has room for minRoom
	// rows.
	minRoom, maxRoom = 3, 1<<usedBits - 1
	// mostGuessedRoom bounds that, since one wide row would otherwise take as much for each other meter of its page.
	mostGuessedRoom = 24
	// The weight of a further cell is its number of rows, and at least minWeight. A meter whose further cells weigh
	// over maxWeight in all is busy, and its rows move to a series.
	minWeight = 8
	maxWeight = run.MaxUnbroken - maxRoom
	// cachedCells is how many further cells of each meter a reader loads ahead.
	cachedCells = 3
	lineWords   = 8
)

// A cell is a head, and then some rows of one meter, partition and frame, in order of time. From its lowest bit up, the head has the
// words that are used, the place of the frame, the weight of the meter's further cells and the partition.
type cell struct{ head *uint64 }

const (
	usedBits, frameBits, weightBits = 8, 12, 12
	weightShift                     = usedBits + frameBits
	weightMask                      = (1<<weightBits - 1) << weightShift
	keyMask                         = 1<<64 - 1 - weightMask - maxRoom
)

// keyOf returns the bits of a head that the rows of its cell have in common.
func keyOf(partition uint32, frame int) uint64 {
	return uint64(partition)<<32 | uint64(frame)<<usedBits
}

func (c cell) used() int         { return int(*c.head & maxRoom) }
func (c cell) setUsed(words int) { *c.head = *c.head&^maxRoom | uint64(words) }
func (c cell) frame() int        { return int(*c.head >> usedBits & (1<<frameBits - 1)) }
func (c cell) partition() uint32 { return uint32(*c.head >> 32) }
func (c cell) busy() bool        { return *c.head&weightMask > maxWeight<<weightShift }
func (c cell) rows() []uint64    { return unsafe.Slice(c.word(1), c.used()) }

// only reports whether a first cell has all its meter's rows, and at least one.
func (c cell) only() bool { return c.head != nil && *c.head&(weightMask|maxRoom)-1 < maxRoom }

// word returns the nth word after the head.
func (c cell) word(n int) *uint64 { return (*uint64)(unsafe.Add(unsafe.Pointer(c.head), 8*n)) }

// page is the first cells of pageMeters meters, end to end.
type page struct {
	cells cell // that of its first meter; it has no head until the page is open
	// links is nil, or has the address of each meter's latest further cell. Each such cell begins with the address of
	// the one before it.
	links *[pageMeters]uint32
	room  uint32 // of each cell, in words. Until the page is open, that which it is to have, or 0.
	words uint32 // of all the rows that have come for its meters
}

func (p *page) cellOf(meter uint32) cell {
	return cell{p.cells.word(int(meter % pageMeters * (1 + p.room)))}
}

// cells holds rows by meter number. Each meter has one first cell, and rows that do not fit there move to a chain of
// further cells. Meters are numbered in the order in which they report, so Apply walks through the first cells in
// sequence. A flush reads them in order of id, and misses the processor's cache once for each meter.
type cells struct {
	words region.Arena
	pages []page
	// lean is set while memory is short. Flushes then come before a meter has reported minRoom times, and each costs by the meter. So
	// a first cell may have room for a single row.
	lean bool
	// full reports whether the memtables have used up their room. A few points open many pages, so those then get no room to spare.
	full func() bool
}

// leastRoom returns how many rows, or words, a first cell has room for at least.
func (s *cells) leastRoom() uint32 {
	if s.lean {
		return 1
	}
	return minRoom
}

// follow makes pages that are not open, with room for what the average meter of each has needed in some earlier ones.
func (s *cells) follow(earlier []page) {
	s.pages = make([]page, len(earlier))
	for i, p := range earlier {
		if p.words > 0 {
			s.pages[i].room = min(max((p.words+pageMeters*3/4)/pageMeters, s.leastRoom()), maxRoom)
		}
	}
}

// first returns a meter's first cell, if its page is open.
func (s *cells) first(meter uint32) (c cell, open bool) {
	if int(meter/pageMeters) >= len(s.pages) || s.pages[meter/pageMeters].cells.head == nil {
		return cell{}, false
	}
	return s.pages[meter/pageMeters].cellOf(meter), true
}

func (s *cells) isBusy(meter uint32) bool {
	c, open := s.first(meter)
	return open && c.busy()
}

// open returns a meter's first cell, and opens its page if necessary. rowWords is the length of the meter's rows.
func (s *cells) open(meter uint32, rowWords int) (cell, error) {
	if c, open := s.first(meter); open {
		return c, nil
	}
	s.pages = append(s.pages, make([]page, max(int(meter/pageMeters)+1-len(s.pages), 0))...)
	p := &s.pages[meter/pageMeters]
	switch {
	case s.full():
		p.room = 1
	case p.room == 0:
		p.room = min(s.leastRoom()*uint32(rowWords), mostGuessedRoom)
	}
	words, _, err := s.words.Take(pageMeters * int(1+p.room))
	if err != nil {
		return cell{}, err
	}
	p.cells = cell{&words[0]}
	return p.cellOf(meter), nil
}

// targets is the first cells of at most a sheet of points. One that is not to be appended to has no room.
type targets struct {
	cells [sheet.MaxPoints]cell
	rooms [sheet.MaxPoints]uint8
}

// aim sets t to the first cells of the numbered meters, whose rows have rowWords words. It brings the cells into the
// processor's cache, with loads that do not wait for each other, nor for a branch that shuffled numbers would mislead.
func (s *cells) aim(t *targets, numbers []uint32, rowWords int) error {
	for i := s.aimOpen(t, numbers, 0, uint32(rowWords)); i < len(numbers); i = s.aimOpen(t, numbers, i, uint32(rowWords)) {
		if numbers[i] == meters.None {
			t.rooms[i], i = 0, i+1
		} else if _, err := s.open(numbers[i], rowWords); err != nil {
			return err
		}
	}
	return nil
}

// aimOpen aims at the meters from a place on for as long as their pages are open, and returns the place of the first whose page is not.
//
//go:noinline
func (s *cells) aimOpen(t *targets, numbers []uint32, i int, rowWords uint32) int {
	var touched uint64
	for pages := s.pages; uint(i) < uint(len(numbers)); i++ {
		place := int(numbers[i] / pageMeters)
		if place >= len(pages) || pages[place].cells.head == nil {
			break
		}
		p := &pages[place]
		c := p.cellOf(numbers[i])
		t.cells[uint8(i)], t.rooms[uint8(i)], touched = c, uint8(p.room), touched+*c.head
		p.words += rowWords
	}
	runtime.KeepAlive(touched)
	return i
}

// append stores the points from a place on for as long as each can follow the rows of its meter's first cell, and returns the place
// of the first that cannot.
func (t *targets) append(p *packed, i int) int {
	if p.Words == 1 {
		return t.appendWords(p.Rows, p.partitions, i, p.frame, p.TimeMask)
	}
	for words := p.Words; i < len(p.partitions) && t.rooms[i] > 0; i++ {
		c, key, row := t.cells[i], keyOf(p.partitions[i], p.frame), p.Rows[i*words:][:words]
		used := c.used()
		if used+words > int(t.rooms[i]) || *c.head != 0 && (*c.head&keyMask != key || used == 0 || row[0]&p.TimeMask < *c.word(1 + used - words)&p.TimeMask) {
			break
		}
		*c.head = *c.head | key + uint64(words)
		for w, bits := range row {
			*c.word(1 + used + w) = bits
		}
	}
	return i
}

// appendWords is append for rows of one word.
//
//go:noinline
func (t *targets) appendWords(rows []uint64, partitions []uint32, i, frame int, timeMask uint64) int {
	partitions = partitions[:len(rows)]
	for ; uint(i) < uint(len(rows)) && t.rooms[uint8(i)] > 0; i++ {
		c, key := t.cells[uint8(i)], keyOf(partitions[i], frame)
		head := *c.head
		used := uint8(head)
		if used >= t.rooms[uint8(i)] || head != 0 && (head&keyMask != key || used == 0 || rows[i]&timeMask < *c.word(int(used))&timeMask) {
			break
		}
		*c.head, *c.word(1 + int(used)) = head|key+1, rows[i]
	}
	return i
}

// insert stores a row of any time. The meter's page must be open, and the meter must not be busy. It may be busy
// afterwards.
func (s *cells) insert(meter uint32, key uint64, f word.Frame, row []uint64) error {
	p := &s.pages[meter/pageMeters]
	first := p.cellOf(meter)
	if len(row) > int(p.room) {
		return s.addFurther(meter, key, row, 1)
	}
	moved, count := first.used(), first.used() // they have at most so many rows, if those are of another frame
	if *first.head&keyMask == key {
		// A cell that has too little room mostly lacks only a little, so only its oldest rows move.
		moved, count = 0, 0
		if first.used()+len(row) > int(p.room) {
			all := first.used() / len(row)
			count = min(all, max(minRoom, all/4))
			moved = count * len(row)
		}
	}
	if rows := first.rows(); moved > 0 {
		if err := s.addFurther(meter, *first.head&keyMask, rows[:moved], count); err != nil {
			return err
		}
		first.setUsed(copy(rows, rows[moved:]))
	}
	at := f.Search(first.rows(), f.Time(row[0]))
	*first.head = *first.head&^keyMask | key + uint64(len(row))
	rows := first.rows()
	copy(rows[at+len(row):], rows[at:])
	copy(rows[at:], row)
	return nil
}

// addFurther gives a meter a further cell that holds rows, of which there are count.
func (s *cells) addFurther(meter uint32, key uint64, rows []uint64, count int) error {
	p := &s.pages[meter/pageMeters]
	if p.links == nil {
		words, _, err := s.words.Take(pageMeters / 2)
		if err != nil {
			return err
		}
		p.links = (*[pageMeters]uint32)(unsafe.Pointer(&words[0]))
	}
	words, address, err := s.words.Take(2 + len(rows))
	if err != nil {
		return err
	}
	words[0], words[1], p.links[meter%pageMeters] = uint64(p.links[meter%pageMeters]), key|uint64(len(rows)), address
	copy(words[2:], rows)
	*p.cellOf(meter).head += uint64(max(count, minWeight)) << weightShift
	return nil
}

// cellsOf yields a meter's cells that have rows, the oldest first. They no longer count once the meter is busy.
func (s *cells) cellsOf(meter uint32) iter.Seq[cell] {
	return func(yield func(cell) bool) {
		first, open := s.first(meter)
		if !open || *first.head&weightMask != 0 && !s.eachFurther(s.pages[meter/pageMeters].links[meter%pageMeters], yield) {
			return
		}
		if first.used() > 0 {
			yield(first)
		}
	}
}

func (s *cells) eachFurther(address uint32, yield func(cell) bool) bool {
	words := s.words.From(address)
	c := cell{&words[1]}
	return (words[0] == 0 || s.eachFurther(uint32(words[0]), yield)) && (c.used() == 0 || yield(c))
}

// cache brings the cells of at most a readGroup of meters into the processor's cache, and sets their first cells as first gives them.
// It works in stages, so that the misses of each overlap.
func (s *cells) cache(firsts *[readGroup]cell, numbers []uint32) {
	var heads, ends [readGroup]*uint64
	var touched uint64
	for _, meter := range numbers {
		if int(meter/pageMeters) < len(s.pages) {
			touched += uint64(s.pages[meter/pageMeters].room)
		}
	}
	opened, linked := 0, 0
	for i, meter := range numbers {
		c, open := s.first(meter)
		if firsts[i] = c; open {
			p := &s.pages[meter/pageMeters]
			heads[opened], ends[opened], opened = c.head, c.word(int(min(p.room, 2*lineWords-1))), opened+1
		}
	}
	for i, head := range heads[:opened] {
		touched += *head + *ends[i]
	}
	var further [readGroup]uint32
	for i, meter := range numbers {
		if c := firsts[i]; c.head != nil && *c.head&weightMask != 0 {
			further[linked], linked = meter, linked+1
		}
	}
	for i, meter := range further[:linked] {
		further[i] = s.pages[meter/pageMeters].links[meter%pageMeters]
	}
	for range cachedCells {
		count := 0
		for _, address := range further[:linked] {
			further[count] = address
			count += int(min(address, 1))
		}
		linked = count
		for i, address := range further[:linked] {
			further[i] = uint32(s.words.From(address)[0])
		}
	}
	runtime.KeepAlive(touched)
}
