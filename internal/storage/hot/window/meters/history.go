package meters

import "github.com/veltra-grid/wattshed/internal/storage/hot/window/region"

const (
	historyWords    = 3
	historySlots    = historyWords * 64
	historiesInPage = 64
	pageWords       = historiesInPage * historyWords
)

// history tells in which slots of time a meter has had points. Bit i stands for the slot that lies i before the
// newest point's, so the slots cover one late window. Bit 0 counts as set, whatever it holds.
type history [historyWords]uint64

// slotScale returns the factor that turns a time into its slot, as the high half of their product.
func slotScale(lateWindow int64) uint64 {
	return (1<<64 - 1) / uint64(lateWindow/(historySlots-2)+1)
}

// mark sets the slot of an age, and reports whether it may have been set already.
func (h *history) mark(age uint64) bool {
	if age == 0 || age >= historySlots {
		return true
	}
	word, bit := &h[age/64], uint64(1)<<(age%64)
	seen := *word&bit != 0
	*word |= bit
	return seen
}

func (h *history) advance(by uint64) {
	low, middle, high := h[0]|1, h[1], h[2]
	for by = min(by, historySlots); by >= 64; by -= 64 {
		low, middle, high = 0, low, middle
	}
	*h = history{low << by, middle<<by | low>>(64-by), high<<by | middle>>(64-by)}
}

// histories holds a history for each meter number. A page of them is touched only once one of its meters has a second
// point, so a new fleet takes this memory an interval later than the rest.
type histories struct {
	words region.Array[uint64] // the first page stays empty
	pages []uint32             // where each page starts in words, or 0
	used  int
}

func newHistories() histories {
	x := histories{words: region.New[uint64](maxMeters*historyWords + pageWords)}
	_ = x.words.Extend(pageWords) // so little comes from the heap, and cannot fail
	return x
}

// reserve makes sure that a page can be found for the meter with the next number.
func (x *histories) reserve(number int) error {
	if number/historiesInPage < len(x.pages) {
		return nil
	}
	err := x.words.Extend((len(x.pages) + 2) * pageWords)
	if err == nil {
		x.pages = append(x.pages, 0)
	}
	return err
}

// start returns where in words a meter's history is.
func (x *histories) start(number uint32) uint32 {
	return x.pages[number/historiesInPage] + number%historiesInPage*historyWords
}

// read returns a meter's history, which must not be changed.
func (x *histories) read(number uint32) *history { return (*history)(x.words.Items[x.start(number):]) }

// edit returns a meter's history.
func (x *histories) edit(number uint32) *history {
	if page := &x.pages[number/historiesInPage]; *page == 0 {
		x.used += pageWords
		*page = uint32(x.used)
	}
	return x.read(number)
}

func (x *histories) bytes() int64 { return int64(8*x.used + 4*len(x.pages)) }
