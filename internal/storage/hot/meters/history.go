package meters

import "math/bits"

const (
	historyWords = 3
	historySlots = historyWords * 64
)

// history is what a meter's record knows of the times of its points: the newest exactly, and of the others
// which slots they fell in. The slots cover one late window back from the newest point.
type history struct {
	until uint64               // just past the newest time; 0 if there is none
	slots [historyWords]uint64 // bit i stands for the slot that lies i before the newest point's
}

// slotScale returns the factor that turns a time into its slot, as the high half of their product.
func slotScale(lateWindow int64) uint64 {
	return (1<<64 - 1) / uint64(lateWindow/(historySlots-2)+1)
}

// note adds a time, and reports whether it may have been there already.
func (h *history) note(time int64, scale uint64) bool {
	until := uint64(time) + 1
	slot, _ := bits.Mul64(until, scale)
	newest, _ := bits.Mul64(h.until, scale)
	if until > h.until {
		h.until = until
		h.advance(slot - newest)
		return false
	}
	age := newest - slot
	if age >= historySlots {
		return true
	}
	word, bit := &h.slots[age/64], uint64(1)<<(age%64)
	seen := *word&bit != 0
	*word |= bit
	return seen
}

func (h *history) advance(by uint64) {
	low, middle, high := h.slots[0], h.slots[1], h.slots[2]
	for by = min(by, historySlots); by >= 64; by -= 64 {
		low, middle, high = 0, low, middle
	}
	h.slots = [historyWords]uint64{low<<by | 1, middle<<by | low>>(64-by), high<<by | middle>>(64-by)}
}
