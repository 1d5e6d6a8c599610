package annex

import "math/bits"

// A gap is time in which a meter has no stored point: all after top and before until, and some slots below top. Those are for points
// that overtake each other. Timestamps are never negative.
type gap struct {
	top, until int64
	// holes has a bit for each empty slot, of which the lowest is top's own. Its highest grainBits say that a slot is 2ⁿ ns long.
	holes uint64
}

const (
	grainBits = 6
	holeSlots = 64 - grainBits
)

// take notes a point, and reports whether the gap shows it to be new.
func (g *gap) take(time int64) bool {
	if time >= g.until {
		return false
	}
	grain := g.holes >> holeSlots
	if time <= g.top {
		age := uint64(g.top>>grain - time>>grain)
		if age >= holeSlots || g.holes>>age&1 == 0 {
			return false
		}
		g.holes &^= 1 << age
		return true
	}
	// A meter's step is to be two slots at least, so that a point which is left out has one to itself. Slots grow only when no hole would be left.
	holes, slots := g.holes, uint64(time>>grain-g.top>>grain)
	if slots < 2 || slots >= holeSlots {
		grain = uint64(max(bits.Len64(uint64(time-g.top))-2, 0))
		holes, slots = 0, uint64(time>>grain-g.top>>grain)
	}
	g.top, g.holes = time, (holes<<slots|(1<<slots-2))&(1<<holeSlots-1)|grain<<holeSlots
	return true
}

// reach adds the time in [from, until), which must have no point and end after the gap does.
func (g *gap) reach(from, until int64) {
	if from > g.until || g.top >= g.until {
		*g = gap{top: from - 1}
	}
	g.until = until
}
