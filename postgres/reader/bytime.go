package reader

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/client"
)

// The cluster gives points by meter. To give them by time, the reader fetches a window of time from the wanted end, and sorts it. Windows
// grow while they hold little, and shrink when they hold too much.

const (
	// The room for a window's rows doubles with each that is well filled, so that a query which reads on needs few windows.
	firstRoom, mostRoom = 1 << 20, 128 << 20

	firstWindow = int64(time.Second)
	microsecond = int64(time.Microsecond)
)

// A search goes through the chosen time from one end. The rows before done have been sent, or with backwards those from it on.
type search struct {
	*scan
	chosen    choice
	backwards bool
	done      int64
	room      int
}

func (s *scan) pointsByTime(chosen choice) error {
	p := search{scan: s, chosen: chosen, backwards: s.First == "newest", done: chosen.from, room: firstRoom}
	end, width := chosen.to, firstWindow
	if p.backwards {
		// The first window takes in all the future, which has next to no points.
		p.done, end = chosen.to, chosen.from
		width += max(0, chosen.to-time.Now().UnixNano())
	} else if chosen.from == 0 {
		width = endOfTime // Nothing says where history begins.
	}
	for p.done != end {
		until := p.towards(end, width)
		rows, covered, err := p.advance(until)
		if err != nil {
			return err
		}
		if width = min(covered, endOfTime/64); p.backwards {
			width = min(width, max(firstWindow, time.Now().UnixNano()-p.done))
		}
		bytes := p.bytesOf(rows)
		if bytes > p.room/8 {
			p.room = min(2*p.room, mostRoom)
		}
		switch {
		case rows == 0 && p.done != until: // It has passed a gap, and many rows lie just beyond.
			width = firstWindow
		case rows == 0:
			width *= 32
		case bytes < p.room/8:
			width *= 4
		case bytes < p.room/3:
			width *= 2
		}
	}
	return nil
}

func (p *search) bytesOf(rows int) int { return 8 * rows * (2 + len(p.Outputs)) }

// towards returns the time that lies a width on from what is done, but not past an end.
func (p *search) towards(end, width int64) int64 {
	if p.backwards {
		return max(end, p.done-width)
	}
	return p.done + min(width, end-p.done)
}

// advance sends the rows up to a time, or as far towards it as it can. It returns how many, and the width of time that they cover.
func (p *search) advance(until int64) (rows int, covered int64, _ error) {
	for {
		window := p.chosen.during(min(p.done, until), max(p.done, until))
		if window.from/microsecond == (window.to-1)/microsecond {
			// To SQL these all have one time, so any number of them are in order.
			p.done = until
			return 1, firstWindow, cmp.Or(p.points(window), p.out.flush())
		}
		held, nearest, err := p.fetch(window)
		cold, isCold := errors.AsType[*coldError](err)
		switch {
		case err == nil:
			p.done = until
			return len(held.times), window.to - window.from, p.send(held)
		case errors.Is(err, errEnough):
			// A quarter of the window is tried, unless that is likely to be empty.
			short, quarter := p.shortOf(nearest), p.towards(until, (window.to-window.from)/4)
			if until = max(short, quarter); p.backwards {
				until = min(short, quarter)
			}
			until = min(max(until, window.from), window.to)
		case isCold && p.backwards && cold.end < p.done:
			until = max(cold.end, p.done-(p.done-window.from)/2)
		default:
			return 0, 0, err
		}
	}
}

// shortOf returns the end of a window that is sure to have fewer rows than one which had too many, whose nearest was at some time.
func (p *search) shortOf(nearest int64) int64 {
	start := roundDown(nearest, time.Microsecond)
	near, far := start, start+microsecond
	if p.backwards {
		near, far = far, near
	}
	if isAtHand := p.backwards && near >= p.done || !p.backwards && near <= p.done; isAtHand {
		return far
	}
	return near
}

// heldRows have not been sent yet.
type heldRows struct {
	*wire
	times []int64
}

// fetch returns a window's rows. If they are too many it fails with errEnough, and returns the nearest time that it has seen.
func (p *search) fetch(window choice) (held heldRows, nearest int64, _ error) {
	inner := *p.scan
	inner.out = p.out.holding()
	held.wire = inner.out
	c := copier{scan: &inner}
	c.seen = func(run *client.Run) (first, end int, _ error) {
		if run.IsSummary() {
			return 0, 0, c.missedPoints(window, run)
		}
		first, end = within(window, run)
		if held.times = append(held.times, run.Times[first:end]...); p.bytesOf(len(held.times)) > p.room {
			return 0, 0, errEnough
		}
		return first, end, nil
	}
	err := c.copyPoints(window)
	if errors.Is(err, errEnough) {
		if nearest = slices.Min(held.times); p.backwards {
			nearest = slices.Max(held.times)
		}
	}
	return held, nearest, err
}

func (p *search) send(held heldRows) error {
	order, width := make([]int, len(held.times)), len(p.Outputs)
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(held.times[a], held.times[b]) })
	if p.backwards {
		slices.Reverse(order)
	}
	for _, row := range order {
		words := p.out.addRows(1, width)
		copy(words, held.words[headWords+row*width:])
		for i, output := range p.Outputs {
			if isText := output.Holds == holdsMeter || output.Holds == holdsLabel; isText {
				words[i] = p.out.text(held.textAt(words[i]))
			}
		}
		if err := p.out.flushIfFull(); err != nil {
			return err
		}
	}
	return p.out.flush()
}
