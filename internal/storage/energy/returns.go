package energy

import (
	"math"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A total that reads a little low falls by a break, and returns by a step that may well be sound. One that reads a little high does
// the same in the other order. That step looks like any other of its size, so all those near the fall are in doubt. They are marked
// by the hour, since summaries and Links know their largest step but not its time. See journal/breaks.md.

// A fall is a break that a sound step could undo.
type fall struct {
	hour int64
	size float64
}

// hourOf returns the start of the hour that holds a time.
func hourOf(t int64) int64 { return t - t%hour }

// fallOf returns how large a sound step would undo a break, and whether any could.
func (n *chain) fallOf(before, l *Link) (size float64, could bool) {
	if l.Steps > 1 {
		return 0, true // A summary hides its size.
	}
	rise := riseOver(n.facts.exchangesIn(before.Time, l.Time), before.Value, l.Value, point.Zero).Float()
	if rise < 0 || n.Kind.Quantity == point.Net {
		return math.Abs(rise), true
	}
	return n.Kind.Modulus - rise, rise < n.Kind.Modulus
}

// markReturns marks the Links of each hour that lies within a day of a fall, and has a sound step of at least half its size.
func (n *chain) markReturns(links []Link) {
	n.falls = n.falls[:0]
	for _, i := range n.broken {
		size, could := n.fallOf(&links[i-1], &links[i])
		switch at, last := hourOf(links[i].Time), len(n.falls)-1; {
		case !could:
		case last >= 0 && n.falls[last].hour == at:
			n.falls[last].size = min(n.falls[last].size, size)
		default:
			n.falls = append(n.falls, fall{at, size})
		}
	}
	falls := n.falls
	for from, to := 1, 1; from < len(links) && len(falls) > 0; from = to {
		at, largest := hourOf(links[from].Time), 0.0
		for ; to < len(links) && hourOf(links[to].Time) == at; to++ {
			if links[to].Verdict == Sound {
				largest = max(largest, links[to].largest())
			}
		}
		for len(falls) > 0 && at-falls[0].hour > longestSpell {
			falls = falls[1:]
		}
		mayUndo := false
		for i := 0; i < len(falls) && falls[i].hour-at <= longestSpell; i++ {
			mayUndo = mayUndo || largest > 0 && 2*largest+tie >= falls[i].size
		}
		for i := from; mayUndo && i < to; i++ {
			links[i].doubted = true
		}
	}
}

// markNearUnread marks all the Links that a break could, if it lay in the time that could not be read.
func markNearUnread(r *Remainder) {
	links := r.Links
	for i, steps := 1, int64(0); r.Unread[0] && i < len(links); i++ {
		// The step to the first Link may be the break.
		links[i].doubted = links[i].doubted || steps < Guard || hourOf(links[i].Time)-hourOf(links[0].Time) <= longestSpell
		steps += links[i].Steps
	}
	for i, steps := len(links)-1, int64(0); r.Unread[1] && i > 0; i-- {
		links[i].doubted = links[i].doubted || steps < Guard || hourOf(r.Read.To)-hourOf(links[i].Time) <= longestSpell
		steps += links[i].Steps
	}
}
