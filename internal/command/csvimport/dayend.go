package csvimport

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A day's rows may run past midnight under that day's date, as when a spreadsheet shows 24:00 as 00:00. Only their order shows it.
// That is a habit of a whole file, so it is enough to follow some hundreds of its series, and any whose rows are adjacent.

// A trail is the last times of one series.
type trail struct {
	meter []byte
	field point.FieldSet
	// filled has the fields for which its rows have had values.
	filled point.FieldSet
	// times has the latest first, and known counts those that the series has had.
	times [3]int64
	known int
	first int64
	// run counts the steps forward since the last one back. rises and falls count those of earlier series too.
	run, rises, falls int
}

// orderlyRun is so many steps forward that they are no chance.
const orderlyRun = 8

func (t *trail) follows(meter []byte, field point.FieldSet) bool {
	return t.known > 0 && t.field == field && string(t.meter) == string(meter)
}

func (t *trail) add(meter []byte, row *plainRow) {
	field, at := row.named, row.time
	switch t.filled |= row.fields; {
	case !t.follows(meter, field):
		t.meter, t.field, t.known, t.first, t.run, t.filled = append(t.meter[:0], meter...), field, 0, at, 0, row.fields
	case at == t.times[0]:
		return
	case at > t.times[0]:
		t.run, t.rises = t.run+1, t.rises+1
	default:
		t.run, t.falls = 0, t.falls+1
	}
	t.times, t.known = [3]int64{at, t.times[0], t.times[1]}, t.known+1
}

// daysLater returns a time a day later: as it is under a fixed offset, and on the zone's clocks, whose days may have 23 or 25 hours.
func daysLater(at int64, zone *time.Location) []int64 {
	return []int64{at + int64(wholeDay), time.Unix(0, at).In(cmp.Or(zone, time.UTC)).AddDate(0, 0, 1).UnixNano()}
}

// wraps reports whether a time would be the very next of a rising series, were it a day later.
func (t *trail) wraps(at int64, zone *time.Location) bool {
	return t.run > 0 && t.falls == 0 && slices.Contains(daysLater(at, zone), 2*t.times[0]-t.times[1])
}

// wrapped reports whether the time before the last would fit a falling series, were it a day later.
func (t *trail) wrapped(at int64, zone *time.Location) bool {
	return t.run == 1 && t.rises == 1 && at > t.times[1] && (t.known == 2 || t.times[2] > t.times[0]) && slices.Contains(daysLater(t.times[1], zone), 2*t.times[0]-at)
}

// ends reports whether a time would soon follow the last of an orderly series, were it a day later. One that is merely late does not.
func (t *trail) ends(at int64, zone *time.Location) bool {
	const missedRows = 3
	reach := min(max(int64(2*time.Hour), (missedRows+1)*(t.times[0]-t.times[1])), int64(wholeDay/2))
	return t.run >= orderlyRun && slices.ContainsFunc(daysLater(at, zone), func(next int64) bool { return next != t.times[0] && next-t.times[0] <= reach })
}

// closes reports whether a time would come within an hour of the last of a series that has never gone back, were it a day later.
func (t *trail) closes(at int64, zone *time.Location) bool {
	return t.falls == 0 && slices.ContainsFunc(daysLater(at, zone), func(next int64) bool { return next > t.times[0] && next-t.times[0] <= int64(time.Hour) })
}

// trails are those of the file's latest series, and of the first that came with each hash.
type trails struct {
	zone    *time.Location
	latest  trail
	sampled [256]trail
	// first is that of the file's first series. Among so many others, a few rows could fit by chance.
	first *trail
}

// of returns the trails that may follow a series. The second is nil if another series has it.
func (ts *trails) of(meter []byte, field point.FieldSet) [2]*trail {
	if t := &ts.sampled[uint8(xxhash.Sum64(meter)+uint64(field))]; t.known == 0 || t.follows(meter, field) {
		ts.first = cmp.Or(ts.first, t)
		return [2]*trail{&ts.latest, t}
	}
	return [2]*trail{&ts.latest}
}

// follow adds a row to its trails. If its time takes one back by up to a day, after its rows were in order, suspect may refuse that.
func (ts *trails) follow(meter []byte, row *plainRow, suspect func(*trail) bool) (ok bool) {
	at, own := row.time, ts.of(meter, row.named)
	for _, t := range own {
		if t != nil && at < t.times[0] && t.times[0]-at < int64(wholeDay+time.Hour) && t.filled&row.fields != 0 && t.follows(meter, row.named) &&
			(t.ends(at, ts.zone) || t == ts.first && t.closes(at, ts.zone) ||
				(t.wraps(at, ts.zone) || t.wrapped(at, ts.zone)) && (t == ts.first || t == &ts.latest || t.known > orderlyRun)) && suspect(t) {
			return false
		}
	}
	for _, t := range own {
		if t != nil {
			t.add(meter, row)
		}
	}
	return true
}

// passesPlainly follows a plain row, unless it needs checkDayEnd.
func (r *Reader) passesPlainly(meter []byte, row *plainRow) bool {
	return r.trails.follow(meter, row, func(*trail) bool { return true })
}

// checkDayEnd follows the current row, and fails if its series passes midnight and keeps its date.
func (r *Reader) checkDayEnd(cells []string, at int64) error {
	h, row := &r.header, plainRow{time: at}
	for _, column := range h.fields {
		name, _ := r.fieldOf(column, cells)
		if name == "" {
			return nil
		}
		field := point.FieldSet(0).With(slices.Index(r.options.Fields, name))
		if h.field >= 0 {
			row.named = field
		}
		if !r.numbers.isMissing(cells[column.index]) {
			row.fields |= field
		}
	}
	if r.trails.follow([]byte(r.meterOf(cells)), &row, func(t *trail) bool { return r.passesMidnight(t, cells, at) }) {
		return nil
	}
	remedy := "sort the rows"
	if min(h.date, h.time) < 0 {
		remedy = "give --column date=" + noColumn
	}
	return fmt.Errorf("the meter's rows pass midnight near %q and keep their date, so some would be a day early; "+
		"write a day's end as 24:00 or with the next date, or %s if their dates are right", h.timeText(cells), remedy)
}

func (r *Reader) passesMidnight(t *trail, cells []string, at int64) bool {
	if r.times.kind != dates && r.times.format.layout == nil || r.options.Columns["date"] == noColumn {
		return false
	}
	text, zone := r.header.timeText(cells), r.trails.zone
	switch wraps := t.wraps(at, zone); {
	case t.wrapped(at, zone), wraps && at < t.first && min(r.header.date, r.header.time) >= 0:
		return true
	case withoutMidnight(text) == text:
		return false
	case wraps, t.ends(at, zone):
		return !r.startsOver(cells, at, t.times[0])
	}
	// So few rows may be in order by chance. Any later one that goes back shows that.
	for next := range r.timesAhead(cells) {
		if next != at && next <= t.times[0] {
			return false
		}
	}
	return true
}

// startsOver reports whether the next time of the current row's series lies between two others, as where a day is in a file twice.
func (r *Reader) startsOver(current []string, from, to int64) bool {
	for next := range r.timesAhead(current) {
		if next != from {
			return next > from && next <= to
		}
	}
	return false
}

// timesAhead yields the coming times of the current row's series.
func (r *Reader) timesAhead(current []string) iter.Seq[int64] {
	series := r.seriesOf(current)
	return func(yield func(int64) bool) {
		for _, cells := range r.following(maxWait) {
			if r.seriesOf(cells) != series {
				continue
			}
			if s, err := r.times.read(r.header.timeText(cells)); err == nil && !yield(s.at.UnixNano()) {
				return
			}
		}
	}
}
