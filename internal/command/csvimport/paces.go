package csvimport

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"time"
)

// A column tells several series of a meter apart if the rows of each of its cells keep a pace of their own over the same time. That
// needs no knowledge of its name, its words or the values. Grades come at random, and tariffs take long turns.

// The rows of pacedMeters are looked at for that: the file's firstPaced, and those ahead when a second cell first comes.
const pacedMeters, firstPaced = 64, 24

// routeHeading is that of a column which says how a reading came. Its cells may take turns in one series.
var routeHeading = regexp.MustCompile(`(?i)^((data|source|src)[ _-]?)?(gateway|gw|collector|[ck]on[cz]entrator|dcu?|head.?end|hes|receiver|received.?by|` +
	`repeater|router|antenna|modem|broker|server|host|node|via|route)([ _-]?(id|name|no|nr|number|serial))?$`)

// paces has the rows of the first series.
type paces struct {
	// watched are the columns that could name series, for as long as all have only their cell of the sample.
	watched []int
	sample  []string
	// kept counts the first rows, up to a line.
	kept, line int
	index      map[string]int
	series     [][]timedRow
}

type timedRow struct {
	at    time.Duration
	cells []string
}

// mayDivide reports whether a column that is left out, and has some cell, could name series.
func (r *Reader) mayDivide(column int, cell string) bool {
	kind := r.kindOf(cell)
	return (kind == word || kind == wholeNumber) && (obisCode.MatchString(cell) || !looksLikeTime(cell)) && !clockAlone.MatchString(cell) &&
		!stateHeading.MatchString(r.header.names[column])
}

func (r *Reader) watchPaces(sample []string) {
	r.paces = paces{sample: sample, index: map[string]int{}}
	for _, column := range r.header.spare(len(sample)) {
		if r.options.fieldColumn() != noColumn && r.mayDivide(column, sample[column]) {
			r.paces.watched = append(r.paces.watched, column)
		}
	}
}

// wants reports whether checkPaces must see a row.
func (p *paces) wants(cells []string) bool {
	return len(p.watched) > 0 && (p.kept < firstPaced || p.isNew(cells))
}

func (p *paces) isNew(cells []string) bool {
	return slices.ContainsFunc(p.watched, func(column int) bool { return cells[column] != p.sample[column] })
}

// checkPaces fails if the current row is the first to show that a column tells series apart.
func (r *Reader) checkPaces() error {
	p, line := &r.paces, r.peek(0).line
	if len(p.watched) == 0 || p.line == line {
		return nil
	}
	if cells, _ := r.fit(r.peek(0)); cells == nil || !r.hasTime(r.peek(0).cells) || !p.wants(cells) {
		return nil
	} else if !p.isNew(cells) {
		p.add(r, cells)
		p.kept, p.line = p.kept+1, line
		return nil
	}
	if !r.gatherPaces() {
		return nil
	}
	p.sort(&r.header)
	for _, column := range p.watched {
		if a, b, found := p.twoSeries(r, column); found {
			return fmt.Errorf("line %d: %w", line, r.mixed(column, fmt.Sprintf("both %.60q and %.60q for one meter, side by side", a, b)))
		}
	}
	*p = paces{}
	return nil
}

// gatherPaces adds the rows ahead, and reports whether they are to be judged. It stops if the only columns that vary have too many cells.
func (r *Reader) gatherPaces() bool {
	p, varies, due := &r.paces, map[int]bool{}, 2*maxParts
	for i, cells := range r.following(surveyWait) {
		for _, column := range p.watched {
			varies[column] = varies[column] || cells[column] != p.sample[column]
		}
		if p.add(r, cells); i < due || len(p.series) == 0 {
			continue
		}
		due, p.kept = 2*due, firstPaced
		p.watched = slices.DeleteFunc(p.watched, func(column int) bool { return len(p.series[0]) > 0 && partsOf(p.series[0], column) == nil })
		if !slices.ContainsFunc(p.watched, func(column int) bool { return varies[column] }) {
			return false
		}
	}
	return true
}

func (p *paces) add(r *Reader, cells []string) {
	key := r.seriesOf(cells)
	i, known := p.index[key]
	if !known {
		if i = len(p.series); i == pacedMeters {
			return
		}
		p.index[key], p.series = i, append(p.series, nil)
	}
	if when, err := r.times.read(r.header.timeText(cells)); err == nil && when.again.IsZero() {
		p.series[i] = append(p.series[i], timedRow{time.Duration(when.at.UnixNano()), slices.Clone(cells)})
	}
}

// sort also drops the rows that repeat another's time and values.
func (p *paces) sort(h *header) {
	for i, rows := range p.series {
		slices.SortStableFunc(rows, func(a, b timedRow) int { return cmp.Compare(a.at, b.at) })
		unique := slices.CompactFunc(slices.Clone(rows), func(a, b timedRow) bool {
			return a.at == b.at && !slices.ContainsFunc(h.fields, func(c fieldColumn) bool { return a.cells[c.index] != b.cells[c.index] })
		})
		// Two quantities may agree now and then.
		if !slices.Contains(gapsOf(unique), 0) {
			p.series[i] = unique
		}
	}
}

// twoSeries returns two cells of a column whose rows are separate series, if that is so in most meters that have several cells.
func (p *paces) twoSeries(r *Reader, column int) (a, b string, found bool) {
	votes := 0
	for _, rows := range p.series {
		if parts := partsOf(rows, column); len(parts) > 1 && r.areSeries(rows, parts, column) {
			a, b, votes = parts[0][0].cells[column], parts[1][0].cells[column], votes+1
		} else if len(parts) != 1 {
			votes--
		}
	}
	return a, b, votes > 0
}

// partsOf divides rows by their cell in a column, with the largest part first. It returns nil if there are too many.
func partsOf(rows []timedRow, column int) (parts [][]timedRow) {
	for _, row := range rows {
		i := slices.IndexFunc(parts, func(part []timedRow) bool { return part[0].cells[column] == row.cells[column] })
		if i < 0 {
			if i, parts = len(parts), append(parts, nil); i == maxParts {
				return nil
			}
		}
		parts[i] = append(parts[i], row)
	}
	slices.SortStableFunc(parts, func(a, b []timedRow) int { return len(b) - len(a) })
	return parts
}

// areSeries reports whether the parts of a meter's rows are steady, and the first two give one field over the same time.
func (r *Reader) areSeries(rows []timedRow, parts [][]timedRow, column int) bool {
	steady := 0
	for _, part := range parts {
		if paceOf(part) > 0 {
			steady += len(part)
		}
	}
	a, b := parts[0], parts[1]
	pace, other := paceOf(a), paceOf(b)
	shared := min(a[len(a)-1].at, b[len(b)-1].at) - max(a[0].at, b[0].at)
	bothGive := func(c fieldColumn) bool {
		gives := func(row timedRow) bool { return r.kindOf(row.cells[c.index]) != missing }
		return slices.ContainsFunc(a, gives) && slices.ContainsFunc(b, gives)
	}
	turns := 0
	for i := range rows[1:] {
		if rows[i].cells[column] != rows[i+1].cells[column] {
			turns++
		}
	}
	if 10*steady < 9*len(rows) || min(pace, other) == 0 || shared < max(pace, other) || 4*turns < 5*len(b) || !slices.ContainsFunc(r.header.fields, bothGive) {
		return false
	}
	if gaps := gapsOf(rows); gaps[len(b)/2] < min(pace/(4*maxParts), time.Minute) {
		// They are read together.
		return true
	}
	if paceOf(rows) > 0 && routeHeading.MatchString(r.header.names[column]) {
		return false
	}
	// The cells of one series may come round with the calendar, or count its rows.
	isWord := func(part []timedRow) bool { return r.kindOf(part[0].cells[column]) == word }
	return other < 23*time.Hour && (paceOf(rows) == 0 || isWord(a) && isWord(b) && (len(parts) != 4 || pace != time.Hour) && 2*len(b) > len(a))
}

// gapsOf returns the times between rows, from the shortest.
func gapsOf(rows []timedRow) (gaps []time.Duration) {
	for i := 1; i < len(rows); i++ {
		gaps = append(gaps, rows[i].at-rows[i-1].at)
	}
	slices.Sort(gaps)
	return gaps
}

// paceOf returns the time that lies between nearly all of some rows, or 0.
func paceOf(rows []timedRow) time.Duration {
	gaps := gapsOf(rows)
	if n := len(gaps); n < 2 || 4*gaps[n-1-n/10] > 5*gaps[n/10] {
		return 0
	}
	return gaps[len(gaps)/2]
}
