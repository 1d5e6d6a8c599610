package reader

import (
	"cmp"
	"slices"
	"time"
)

// A zone has PostgreSQL's own rules, which may be older or newer than the routers', or have no name that they know.
type zone struct {
	Name string
	// Offsets has each Unix second at which an offset begins, with that offset in seconds. The first begins at 0.
	Offsets [][2]int64
}

// during returns the offsets that hold at any time of [from, to], in seconds.
func (z zone) during(from, to int64) [][2]int64 {
	holding := func(second int64) int {
		i, begins := slices.BinarySearchFunc(z.Offsets, second, func(o [2]int64, t int64) int { return cmp.Compare(o[0], t) })
		if begins {
			return i
		}
		return max(0, i-1)
	}
	return z.Offsets[holding(from) : holding(max(from, to))+1]
}

// isKnown reports whether Go has the zone under its name, with the same offsets during [from, to].
func (z zone) isKnown(from, to int64) bool {
	location, err := time.LoadLocation(z.Name)
	if err != nil || location == time.Local {
		return false
	}
	for _, o := range z.during(from, to) {
		if _, offset := time.Unix(max(o[0], from), 0).In(location).Zone(); int64(offset) != o[1] {
			return false
		}
	}
	return true
}

// midnight returns the first or the last Unix nanosecond at which the clocks pass on to a date, which counts days from the epoch.
func (z zone) midnight(date int64, first bool) int64 {
	local := date * daySeconds
	var crossings []int64
	offsets := z.during(local-daySeconds, local+daySeconds)
	for i, o := range offsets {
		at := local - o[1]
		if i > 0 && at <= o[0] {
			if jumpsOver := o[0]-1+offsets[i-1][1] < local; !jumpsOver {
				continue
			}
			at = o[0]
		}
		if i+1 == len(offsets) || at < offsets[i+1][0] {
			crossings = append(crossings, at)
		}
	}
	at := crossings[len(crossings)-1]
	if first {
		at = crossings[0]
	}
	if at >= endOfTime/int64(time.Second) {
		return endOfTime
	}
	return max(0, at) * int64(time.Second)
}
