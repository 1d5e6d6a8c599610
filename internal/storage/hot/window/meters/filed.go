package meters

import (
	"math"
	"math/bits"
)

// The newest time in a window's files is that of its most punctual sender, so it rules nothing out for a sender that is behind.
// The table therefore bounds each meter's own filed times, in two bytes.

// maxLag is the most units by which a meter's bound may lie below that of its page. That is over a late window.
const maxLag = math.MaxUint16

// filedPage bounds the filed times of PageMeters meters.
type filedPage struct {
	newest int64 // in units
	marked int   // how many of its meters have a lag
}

// lagShift turns a time into units, of which a tick has 32 to 64.
func (h *history) lagShift() uint8 { return uint8(max(bits.LeadingZeros64(h.scale)-5, 0)) }

func (p *filedPage) mark(states []state, lags []uint16, shift uint8) {
	newest, lags := int64(0), lags[:len(states)]
	for i := range states {
		newest = max(newest, states[i].until)
	}
	p.newest, p.marked = newest>>(shift%64), len(states)
	for i := range states {
		lags[i] = uint16(min(p.newest-states[i].until>>(shift%64), maxLag))
	}
}

// MarkFiled notes that all the points so far of one page of meters may go to files. It returns the next page, or 0 after the last.
// It changes only what MayBeFiled reads, so any other call that only reads may run beside it.
func (t *Table) MarkFiled(page int) (next int) {
	first := page * PageMeters
	count := min(t.Len()-first, PageMeters)
	if page == len(t.filed) {
		t.filed = append(t.filed, filedPage{})
	}
	if count > 0 {
		t.filed[page].mark(t.states.From(uint32(first))[:count], t.lags.From(uint32(first)), t.lagShift())
	}
	if first+count == t.Len() {
		return 0
	}
	return page + 1
}

// MarkAllFiled is MarkFiled for every page.
func (t *Table) MarkAllFiled() {
	for page := t.MarkFiled(0); page != 0; {
		page = t.MarkFiled(page)
	}
}

// MayBeFiled reports whether a meter may have had a point as new as the time when it was last marked.
func (t *Table) MayBeFiled(number uint32, time int64) bool {
	page, place := int(number/PageMeters), int(number%PageMeters)
	if page >= len(t.filed) || place >= t.filed[page].marked {
		return false
	}
	return time>>t.lagShift() <= t.filed[page].newest-int64(*t.lags.At(number))
}
