package csvimport

import (
	"slices"
	"strconv"
	"strings"
)

// An extent is the least and the greatest of some numbers.
type extent struct {
	low, high float64
	count     int
}

func (e *extent) add(v float64) {
	if e.count++; e.count == 1 {
		e.low, e.high = v, v
	}
	e.low, e.high = min(e.low, v), max(e.high, v)
}

func (e *extent) distance(v float64) float64 { return max(e.low-v, v-e.high, 0) }

// roughly reads a number with either decimal mark, well enough to compare it with its neighbours.
func roughly(cell string) (float64, bool) {
	if !startsLikeNumber(cell) {
		return 0, false
	}
	v, err := strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64)
	return v, err == nil
}

// A division sorts each meter's rows by their cell in a column that is left out. That shows several quantities whatever they are called.
type division struct {
	column int
	// isChannel is set if the column's name says that it tells series apart.
	isChannel bool
	// mayMeasure is set if it could hold a measurement all the same.
	mayMeasure bool
	bySeries   map[string]*divided
	series     []*divided
}

// divided is the rows of one meter.
type divided struct {
	parts []part
	// turns counts the rows that are in another part than the one before.
	rows, turns, last int
	lastTime          int64
	// restarts is set if the time has gone back at a turn, and rises if it has gone forward within a part.
	restarts, rises bool
	// ties is set if it has stood still at a turn, and strays unless the parts have taken strict turns.
	ties, strays bool
}

type part struct {
	cell   string
	values extent
}

// maxParts is the most quantities that a meter is taken to have. A column with more cells holds notes or measurements.
const maxParts = 32

func (d *division) add(r *Reader, cells []string) {
	cell, key := cells[d.column], r.seriesOf(cells)
	value, isNumber := roughly(cells[r.header.fields[0].index])
	if kind := r.kindOf(cell); kind == missing || kind == otherNumber || !isNumber && !d.isChannel {
		return
	}
	s := d.bySeries[key]
	if s == nil {
		if s = new(divided); d.bySeries == nil {
			d.bySeries = map[string]*divided{}
		}
		d.bySeries[key], d.series = s, append(d.series, s)
	}
	if len(s.parts) > maxParts {
		return
	}
	at := slices.IndexFunc(s.parts, func(p part) bool { return strings.EqualFold(p.cell, cell) })
	if at < 0 {
		at, s.parts = len(s.parts), append(s.parts, part{cell: cell})
	}
	s.parts[at].values.add(value)
	if s.strays = s.strays || s.rows > 0 && (at == s.last || at != (s.last+1)%len(s.parts)); at != s.last {
		s.turns++
	}
	if when, err := r.times.read(r.header.timeText(cells)); err == nil {
		now := when.at.UnixNano()
		s.restarts, s.rises = s.restarts || at != s.last && now < s.lastTime, s.rises || s.rows > 0 && at == s.last && now > s.lastTime
		s.ties, s.lastTime = s.ties || at != s.last && now == s.lastTime && when.again.IsZero(), now
	}
	s.rows, s.last = s.rows+1, at
}

// overlaps reports whether the parts cover the same time, as channels do. The values of a measurement follow each other.
func (s *divided) overlaps() bool {
	const rounds = 3
	return s.ties || s.rows >= rounds*len(s.parts) && (!s.strays || s.restarts && s.turns < len(s.parts))
}

// twoSeries returns two cells whose rows are separate series of one meter. Unless the column's name says so, those run side by side in
// time, and their values lie far apart. The rows of a tariff or a grade take longer turns.
func (d *division) twoSeries() (a, b string, found bool) {
	const fewestRows = 3
	for _, s := range d.series {
		if len(s.parts) < 2 || len(s.parts) > maxParts {
			continue
		} else if d.isChannel && (!d.mayMeasure || s.overlaps()) {
			return s.parts[0].cell, s.parts[1].cell, true
		}
		sideBySide := 3*s.turns >= 2*s.rows || s.restarts && s.rises
		for _, p := range s.parts {
			for _, q := range s.parts {
				x, y := p.values, q.values
				if sideBySide && min(x.count, y.count) >= fewestRows && y.low-x.high > min(x.high-x.low, y.high-y.low) {
					return p.cell, q.cell, true
				}
			}
		}
	}
	return "", "", false
}
