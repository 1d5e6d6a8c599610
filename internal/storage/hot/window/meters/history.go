package meters

import (
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/storage/hot/window/region"
)

// A point is certainly new if it is newer than all its meter's others, older than all of them, or falls in a gap: a
// stretch in which the meter was silent for longer than usual. A steady meter has no gaps, and takes no memory for
// them. Time is counted in slots, of which gapSlots cover the late window, and each slot has ticksPerSlot ticks.
const (
	gapWords     = 3
	gapSlots     = 64 * gapWords
	ticksPerSlot = 4

	stepBits = 8
	maxStep  = 1<<stepBits - 1
	// A new meter has the longest step, so its second point sets its own at once. With any guess, a whole fleet that reports less often
	// would leave gaps until its steps had grown. See expectDisorder for the exception.
	firstStep = maxStep
	// A meter whose step has to be guessed has at least guessedStep: 19 s at the default late window.
	guessedStep = 16
	// maxSpan stands for any span that reaches beyond the late window.
	maxSpan = 1<<10 - 1
	maxGaps = 1<<(32-stepBits) - 1 - maxSpan

	// One meter in recordShare may have a record of its gaps, and fewRecords more. Those of the others go into panels.
	recordShare, fewRecords = 32, 16

	// Era is the grain of time that Marks.Novel goes by.
	Era = 1 << 40
)

// state is what is known of one meter's times.
type state struct {
	until  int64  // just past the newest time; 0 if there is none
	placed uint32 // one more than the partition of the newest point, or 0 if that is not known
	// pace packs two numbers. Its low stepBits are the step: the ticks that the meter usually leaves between two
	// points. The other bits are the past. A past of up to maxSpan is the ticks from the meter's oldest point to its
	// newest, and a higher one is maxSpan+1 plus the index of its gaps.
	pace uint32
}

func (s *state) past() uint32 { return s.pace >> stepBits }

func (s *state) setPast(past uint32) { s.pace = past<<stepBits | s.pace&maxStep }

// gaps tells in which slots a meter certainly has no point.
type gaps struct {
	empty  [gapWords]uint64 // bit i stands for the slot that lies i before anchor
	anchor int64
	owner  uint32 // None if these gaps are free
}

// open marks the slots in [from, to) as empty, none of which lies after the anchor.
func (g *gaps) open(from, to int64) {
	for word := range g.empty {
		low, high := g.anchor-to+1-64*int64(word), g.anchor-from+1-64*int64(word)
		if low < 64 && high > 0 && low < high {
			g.empty[word] |= (1<<high - 1) &^ (1<<max(low, 0) - 1)
		}
	}
}

// fill reports whether a slot was empty, which it then no longer is.
func (g *gaps) fill(slot int64) bool {
	age := uint64(g.anchor - slot)
	if age >= gapSlots {
		return false
	}
	word, bit := &g.empty[age/64], uint64(1)<<(age%64)
	empty := *word&bit != 0
	*word &^= bit
	return empty
}

// openPanel marks the slots that are set in a panel's word, but for those after the anchor. The panel begins at first.
func (g *gaps) openPanel(first int64, slots uint32) {
	ages, newest := uint64(bits.Reverse32(slots)), g.anchor-(first+panelSlots-1)
	if newest < 0 {
		ages, newest = ages>>-newest, 0
	}
	word, bit := newest/64, newest%64
	if word < gapWords {
		g.empty[word] |= ages << bit
	}
	if word+1 < gapWords {
		g.empty[word+1] |= ages >> (64 - bit)
	}
}

// advance moves the anchor to a later slot.
func (g *gaps) advance(anchor int64) {
	low, middle, high := g.empty[0], g.empty[1], g.empty[2]
	by := min(anchor-g.anchor, gapSlots)
	for ; by >= 64; by -= 64 {
		low, middle, high = 0, low, middle
	}
	g.empty, g.anchor = [gapWords]uint64{low << by, middle<<by | low>>(64-by), high<<by | middle>>(64-by)}, anchor
}

// hasHole reports whether more than so many slots in a row are empty, from one on. They must be fewer than 64.
func (g *gaps) hasHole(from, slots int64) bool {
	count := uint(max(g.anchor+1-from, 0))
	low, middle, high := g.empty[0]&(1<<count-1), g.empty[1]&(1<<(max(count, 64)-64)-1), g.empty[2]&(1<<(max(count, 128)-128)-1)
	// Each round leaves the bits at which a longer run begins, and can double that length.
	for length := uint(1); length <= uint(slots); {
		by := min(length, uint(slots)+1-length) % 64
		low, middle, high = low&(low>>by|middle<<(-by%64)), middle&(middle>>by|high<<(-by%64)), high&(high>>by)
		length += by
	}
	return low|middle|high != 0
}

// history holds the states of a table's meters.
type history struct {
	scale    uint64
	states   region.Array[state] // by number
	gaps     region.Array[gaps]
	freeGaps []uint32
	panels   panels
	scant    bool // see SaveMemory
	filed    []filedPage
	lags     region.Array[uint16] // by number, below the newest of its filedPage
	rewind   rewind
}

// SaveMemory sets whether the table is short of memory. It then forgets some gaps of a long outage, whose points are looked up.
func (t *Table) SaveMemory(scant bool) { t.scant = scant }

// Until returns a time above all that have been noted of a meter, which may be None.
func (t *Table) Until(number uint32) int64 {
	if number == None {
		return 0
	}
	return t.states.At(number).until
}

// UsualStep returns the step that nine in ten of the points keep within, by a sample. A loaded meter with too long a step has its late
// points looked up, so the meters that report most count most.
func (t *Table) UsualStep() uint8 {
	const sample = 256
	var rates [maxStep + 1]float64 // by step
	var total float64
	for number := 0; number < t.Len(); number += t.Len()/sample + 1 {
		// A meter with a step of 0 has just had a late point, or reports more often than any step shows.
		if s := t.states.At(uint32(number)); s.past() > 0 && s.pace&maxStep > 0 {
			rate := 1 / float64(s.pace&maxStep)
			rates[uint8(s.pace)], total = rates[uint8(s.pace)]+rate, total+rate
		}
	}
	step := uint8(maxStep)
	for slower := rates[step]; step > 0 && slower < total/10; slower += rates[step] {
		step--
	}
	return step
}

// tickScale returns the factor that turns a time into its tick, as the high half of their product.
func tickScale(lateWindow int64) uint64 {
	return (1<<64 - 1) / uint64(lateWindow/((gapSlots-2)*ticksPerSlot)+1)
}

func (h *history) tick(time int64) int64 {
	tick, _ := bits.Mul64(uint64(time), h.scale)
	return int64(tick)
}

// Marks lists the points that one call of Note has found to be suspects or novel, by their indexes in that call.
type Marks struct {
	// Suspects may have the same meter and time as an earlier point. All other points are certainly new.
	Suspects []uint8
	// Each point that is not Novel has the meter, the partition and the aligned Era of an earlier one that was.
	Novel []uint8
}

// Note records that at most a Group of meters have points at the given times, which must not be negative. It leaves out
// those numbered None.
func (t *Table) Note(numbers []uint32, times []int64, partitions []uint32, marks *Marks) {
	marks.Suspects, marks.Novel = marks.Suspects[:0], marks.Novel[:0]
	// The first loop brings the states into the processor's cache. Its loads do not wait for each other.
	var states [Group]*state
	touched := t.touched
	for i, number := range numbers {
		if number != None {
			s := t.states.At(number)
			states[i%Group], touched = s, touched+uint64(s.until)
		}
	}
	if t.touched = touched; t.rewind.room > 0 {
		t.rewind.keep(numbers, states[:])
	}
	newest := int64(-1) // of the times, once a new meter has needed it
	for i := 0; ; i++ {
		switch i += t.noteUsual(states[i:len(numbers)], times[i:], partitions[i:]); {
		case i == len(numbers):
			return
		case states[i] == nil:
		case states[i].until != 0:
			t.noteOther(numbers[i], times[i], partitions[i], uint8(i), marks)
		default:
			if newest < 0 {
				newest = slices.Max(times)
			}
			*states[i], marks.Novel = state{until: times[i] + 1, placed: partitions[i] + 1, pace: firstStep}, append(marks.Novel, uint8(i))
			if t.tick(newest)-t.tick(times[i]) > guessedStep {
				t.expectDisorder(numbers[i])
			}
		}
	}
}

// expectDisorder takes a new meter whose first point is well behind those that came with it. Its second may leap over others that are
// still on their way. If that set its step, the leap would leave no gap, and each of those would be looked up in the files.
// It needs a record, so only a few meters can be mistaken for such ones.
func (h *history) expectDisorder(number uint32) {
	if h.gapsOf(number) != nil {
		s := h.states.At(number)
		s.pace = s.pace&^maxStep | guessedStep
	}
}

// noteUsual takes the first points as long as each is its meter's newest, leaves no gap and is not novel. It returns how many.
func (h *history) noteUsual(states []*state, times []int64, partitions []uint32) int {
	times, partitions = times[:len(states)], partitions[:len(states)]
	for i, s := range states {
		time := times[i]
		if s == nil || time < s.until || s.novel(time, partitions[i]) {
			return i
		}
		ticks := h.tick(time) - h.tick(s.until-1)
		if s.leavesGap(ticks) {
			return i
		}
		s.advance(time, ticks)
	}
	return len(states)
}

func (s *state) novel(time int64, partition uint32) bool {
	return uint64(s.placed) != uint64(partition)+1 || uint64(time^(s.until-1)) >= Era
}

// leavesGap is false for a meter with the longest step. That has three points in a late window at most, so looking those up costs less
// than to keep and save every silence between them.
func (s *state) leavesGap(ticks int64) bool {
	step := s.pace & maxStep
	return ticks > int64(max(step+step/2, ticksPerSlot+1)) && step < maxStep
}

// usualSilence returns a number of empty slots in a row that one missing point would exceed.
func (s *state) usualSilence() int64 {
	step := int64(s.pace & maxStep)
	return max(min(step/ticksPerSlot, 2*(step-1)/ticksPerSlot-2), 0)
}

// advance takes a meter's newest time, which comes so many ticks after the one before.
func (s *state) advance(time, ticks int64) {
	past, step, passed := s.pace>>stepBits, s.pace&maxStep, uint32(min(ticks, maxSpan))
	// The step follows a meter that speeds up at once, and one that slows down only by degrees.
	s.until, s.pace = time+1, max(past, min(past+passed, maxSpan))<<stepBits|min(passed, step+step/8+1, maxStep)
}

// noteOther takes any point but a meter's first.
func (h *history) noteOther(number uint32, time int64, partition uint32, place uint8, marks *Marks) {
	s := h.states.At(number)
	if s.novel(time, partition) {
		marks.Novel = append(marks.Novel, place)
		if time >= s.until {
			s.placed = partition + 1
		}
	}
	switch {
	case time < s.until:
		if h.noteLate(number, time) {
			s.pace &^= maxStep // More may follow, so for a while every empty slot that the meter leaves is a gap.
		} else {
			marks.Suspects = append(marks.Suspects, place)
		}
	default:
		ticks := h.tick(time) - h.tick(s.until-1)
		if s.leavesGap(ticks) {
			h.noteGap(number, time)
		}
		s.advance(time, ticks)
	}
}

// noteLate takes a time that is not after the meter's newest, and reports whether it is certainly new.
func (h *history) noteLate(number uint32, time int64) bool {
	s, tick := h.states.At(number), h.tick(time)
	oldest := h.tick(s.until-1) - int64(s.past())
	beforeAll := s.past() < maxSpan && tick < oldest
	if beforeAll && h.gapsOf(number) == nil {
		s.setPast(maxSpan)
		h.openInPanels(number, tick/ticksPerSlot, oldest/ticksPerSlot)
		h.openInPanels(number, h.tick(s.until-1)/ticksPerSlot-gapSlots, tick/ticksPerSlot)
	}
	// The slot may be marked in both places, and must be filled in each.
	inPanel := h.panels.fill(number, tick/ticksPerSlot)
	g := h.recordOf(s)
	return g != nil && g.fill(tick/ticksPerSlot) || inPanel || beforeAll
}

// noteGap takes a time that is well after the meter's newest.
func (h *history) noteGap(number uint32, time int64) {
	from, to := h.tick(h.states.At(number).until-1)/ticksPerSlot+1, h.tick(time)/ticksPerSlot
	if g := h.gapsOf(number); g != nil {
		g.advance(to)
		g.open(from, to)
	} else {
		h.openInPanels(number, from, to)
	}
}

func (h *history) openInPanels(number uint32, from, to int64) {
	most := panelRing
	if h.scant {
		most = scantPanels
	}
	h.panels.open(number, from, to, most)
}

// recordOf returns a meter's record of gaps, or nil.
func (h *history) recordOf(s *state) *gaps {
	if s.past() <= maxSpan {
		return nil
	}
	return h.gaps.At(s.past() - maxSpan - 1)
}

// gapsOf returns a meter's record of gaps, and gives it one if it can. That begins with the time before its oldest point.
func (h *history) gapsOf(number uint32) *gaps {
	s := h.states.At(number)
	if g := h.recordOf(s); g != nil {
		return g
	}
	before := *s
	g := h.newGaps(number)
	if g != nil {
		h.beginGaps(g, &before)
	}
	return g
}

// beginGaps anchors an empty record at a meter's newest point, and marks the time before its oldest.
func (h *history) beginGaps(g *gaps, s *state) {
	newest := h.tick(s.until - 1)
	if g.anchor = newest / ticksPerSlot; s.past() < maxSpan {
		g.open(0, (newest-int64(s.past()))/ticksPerSlot)
	}
}

// newGaps gives a meter a record with no empty slot, or returns nil if enough meters have one.
func (h *history) newGaps(number uint32) *gaps {
	if len(h.freeGaps) == 0 && h.gaps.Len() < min(h.states.Len()/recordShare+fewRecords, maxGaps) {
		if place, err := h.gaps.Take(1); err == nil {
			h.freeGaps = append(h.freeGaps, place)
		}
	}
	if len(h.freeGaps) == 0 {
		return nil
	}
	place := h.freeGaps[len(h.freeGaps)-1]
	h.freeGaps = h.freeGaps[:len(h.freeGaps)-1]
	h.states.At(number).setPast(maxSpan + 1 + place)
	g := h.gaps.At(place)
	*g = gaps{owner: number}
	return g
}

// hasGaps reports whether a meter has a record, or empty slots in a panel.
func (h *history) hasGaps(open *openRing, number uint32) bool {
	return h.states.At(number).past() > maxSpan || open.has(number)
}

// allGaps returns what is known of a meter's empty slots, wherever that is kept.
func (h *history) allGaps(open *openRing, number uint32) (all gaps) {
	s := h.states.At(number)
	if g := h.recordOf(s); g == nil {
		h.beginGaps(&all, s)
	} else if all = *g; open.has(number) {
		all.advance(max(all.anchor, h.tick(s.until-1)/ticksPerSlot))
	}
	open.addTo(&all, number)
	return all
}

// adoptGaps gives a meter that has no gaps those of a record.
func (h *history) adoptGaps(number uint32, from gaps) {
	if g := h.newGaps(number); g != nil {
		g.empty, g.anchor = from.empty, from.anchor
		return
	}
	h.states.At(number).setPast(maxSpan)
	for i, word := range from.empty {
		newest := from.anchor - 64*int64(i)
		for ; word != 0; word &= word + word&-word {
			h.openInPanels(number, newest+1-int64(bits.TrailingZeros64(word+word&-word)), newest+1-int64(bits.TrailingZeros64(word)))
		}
	}
}

// CloseGaps looks at up to count records of gaps, starting at the index from, and frees those in which no point above
// the floor is missing. It returns the index at which to continue, or 0 after the last.
func (t *Table) CloseGaps(from, count int, floor int64) (next int) {
	end, closed := min(from+count, t.gaps.Len()), t.tick(floor)/ticksPerSlot
	for place := uint32(from); int(place) < end; place++ {
		if g := t.gaps.At(place); g.owner != None && !g.hasHole(closed, t.states.At(g.owner).usualSilence()) {
			t.states.At(g.owner).setPast(maxSpan)
			g.owner, t.freeGaps = None, append(t.freeGaps, place)
		}
	}
	if end == t.gaps.Len() {
		return 0
	}
	return end
}
