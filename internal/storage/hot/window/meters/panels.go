package meters

import (
	"slices"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/storage/hot/window/region"
)

// A record of gaps suits the few meters that are often late. But after an outage every meter has a gap, and their records would take
// nearly as much memory as the meters do. Such gaps are short and shared by neighbours. So beyond a few records, gaps go into panels,
// each of which has a bit for each of some meters and some slots.

const (
	panelMeters, panelSlots = 256, 32
	// panelRing is enough panels for gapSlots, wherever those begin.
	panelRing = 8
	// A table that is short of memory has scantPanels for each meter at most.
	scantPanels = 2
)

// A panel has a word for each meter, whose bit i is set if that certainly has no point in the panel's ith slot.
type panel [panelMeters]uint32

// ring lists the panels of panelMeters meters. The one that begins with slot n*panelSlots lies at n%panelRing.
type ring [panelRing]listed

type listed struct {
	number int64
	place  uint32 // one more than its place among all, or 0 if there is none
}

// panels holds all those of a table.
type panels struct {
	rings []*ring // by number/panelMeters; nil if there is no panel
	all   region.Array[panel]
	free  []uint32 // as in a ring
}

// word returns a meter's word of the panel with a slot, or nil.
func (p *panels) word(meter uint32, slot int64) *uint32 {
	if r := p.ringOf(meter); r != nil {
		if own := &r[slot/panelSlots%panelRing]; own.place != 0 && own.number == slot/panelSlots {
			return &p.all.At(own.place - 1)[meter%panelMeters]
		}
	}
	return nil
}

func (p *panels) ringOf(meter uint32) *ring {
	if int(meter/panelMeters) >= len(p.rings) {
		return nil
	}
	return p.rings[meter/panelMeters]
}

// fill reports whether a meter's slot was empty, which it then no longer is.
func (p *panels) fill(meter uint32, slot int64) bool {
	word, bit := p.word(meter, slot), uint32(1)<<(slot%panelSlots)
	if word == nil || *word&bit == 0 {
		return false
	}
	*word &^= bit
	return true
}

// open marks a meter's slots in [from, to) as empty, as far as the newest panels of its ring reach. It may have so many.
func (p *panels) open(meter uint32, from, to int64, most int) {
	for from = max(from, to-gapSlots, 0); from < to; {
		first := max(from, (to-1)/panelSlots*panelSlots)
		if p.word(meter, first) != nil || p.add(meter, first/panelSlots, most) {
			*p.word(meter, first) |= uint32((uint64(1)<<(to-first) - 1) << (first % panelSlots))
		}
		to = first
	}
}

// add reports whether it could give a meter's ring the panel with a number. That may take the place of an older one.
func (p *panels) add(meter uint32, number int64, most int) bool {
	if p.ringOf(meter) == nil {
		p.rings = append(p.rings, make([]*ring, max(int(meter/panelMeters)+1-len(p.rings), 0))...)
		p.rings[meter/panelMeters] = new(ring)
	}
	r := p.ringOf(meter)
	own := &r[number%panelRing]
	if victim := r.victim(own, most); victim != nil && victim.number > number {
		return false
	} else if victim != nil {
		p.release(victim)
	}
	if len(p.free) == 0 {
		place, err := p.all.Take(1)
		if err != nil {
			return false
		}
		p.free = append(p.free, place+1)
	}
	last := len(p.free) - 1
	own.number, own.place, p.free = number, p.free[last], p.free[:last]
	*p.all.At(own.place - 1) = panel{}
	return true
}

// victim returns the panel that must go if the ring is to have one more at some place, and no more than most. It is nil if none must.
func (r *ring) victim(at *listed, most int) (oldest *listed) {
	if at.place != 0 {
		return at
	}
	for i := range r {
		if r[i].place != 0 {
			if most--; oldest == nil || r[i].number < oldest.number {
				oldest = &r[i]
			}
		}
	}
	if most > 0 {
		return nil
	}
	return oldest
}

func (p *panels) release(l *listed) { l.place, p.free = 0, append(p.free, l.place) }

// openRing is the panels that a ring has, for work on all its meters.
type openRing struct {
	count  int
	firsts [panelRing]int64 // the slot at which each begins
	panels [panelRing]*panel
}

// openRingOf returns those of a meter and its neighbours.
func (p *panels) openRingOf(meter uint32) (o openRing) {
	r := p.ringOf(meter)
	for i := 0; r != nil && i < len(r); i++ {
		if r[i].place != 0 {
			o.firsts[o.count], o.panels[o.count] = r[i].number*panelSlots, p.all.At(r[i].place-1)
			o.count++
		}
	}
	return o
}

// has reports whether any panel has an empty slot of a meter.
func (o *openRing) has(meter uint32) bool {
	var slots uint32
	for _, p := range o.panels[:o.count] {
		slots |= p[meter%panelMeters]
	}
	return slots != 0
}

// addTo marks a meter's empty slots in a record too, as far as that reaches.
func (o *openRing) addTo(g *gaps, meter uint32) {
	for i, p := range o.panels[:o.count] {
		g.openPanel(o.firsts[i], p[meter%panelMeters])
	}
}

func (p *panels) bytes() int64 {
	return p.all.Bytes() + int64(len(p.rings))*int64(unsafe.Sizeof(ring{}))
}

// ClosePanels looks at the panels of about count meters, starting at the ring from, and frees those in which no point above the floor is
// missing. It returns the ring at which to continue, or 0 after the last.
func (t *Table) ClosePanels(from, count int, floor int64) (next int) {
	p := &t.panels
	end, closed := min(from+count/panelMeters+1, len(p.rings)), t.tick(floor)/ticksPerSlot
	for at := from; at < end; at++ {
		r := p.rings[at]
		if r == nil {
			continue
		}
		open := p.openRingOf(uint32(at * panelMeters))
		for meter := at * panelMeters; meter < min((at+1)*panelMeters, t.Len()); meter++ {
			t.forgetIfFilled(&open, uint32(meter), closed)
		}
		for i := range r {
			if own := &r[i]; own.place != 0 && (own.number < closed/panelSlots || *p.all.At(own.place - 1) == panel{}) {
				p.release(own)
			}
		}
		if !slices.ContainsFunc(r[:], func(l listed) bool { return l.place != 0 }) {
			p.rings[at] = nil
		}
	}
	if end == len(p.rings) {
		return 0
	}
	return end
}

// forgetIfFilled clears a meter's words in the panels, unless they show a point missing from some slot on.
func (h *history) forgetIfFilled(open *openRing, meter uint32, from int64) {
	if !open.has(meter) {
		return
	}
	s := h.states.At(meter)
	g := gaps{anchor: h.tick(s.until-1) / ticksPerSlot}
	if open.addTo(&g, meter); g.hasHole(from, s.usualSilence()) {
		return
	}
	for _, p := range open.panels[:open.count] {
		p[meter%panelMeters] = 0
	}
}
