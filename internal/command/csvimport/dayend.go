package csvimport

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A day's rows may run past midnight under that day's date, as when a spreadsheet shows 24:00 as 00:00. Only their order shows it.
// That is a habit of a whole file, so it is enough to follow its first series, and any whose rows are adjacent.

// A trail is the last times of one series.
type trail struct {
	meter []byte
	field point.FieldSet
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

func (t *trail) add(meter []byte, field point.FieldSet, at int64) {
	switch {
	case !t.follows(meter, field):
		t.meter, t.field, t.known, t.first, t.run = append(t.meter[:0], meter...), field, 0, at, 0
	case at == t.times[0]:
		return
	case at > t.times[0]:
		t.run, t.rises = t.run+1, t.rises+1
	default:
		t.run, t.falls = 0, t.falls+1
	}
	t.times, t.known = [3]int64{at, t.times[0], t.times[1]}, t.known+1
}

// wraps reports whether a time would be the very next of a rising series, were it a day later.
func (t *trail) wraps(at int64) bool {
	return t.run > 0 && t.falls == 0 && at+int64(wholeDay)-t.times[0] == t.times[0]-t.times[1]
}

// wrapped reports whether the time before the last would fit a falling series, were it a day later.
func (t *trail) wrapped(at int64) bool {
	return t.run == 1 && t.rises == 1 && t.times[1]+int64(wholeDay)-t.times[0] == t.times[0]-at && at > t.times[1] && (t.known == 2 || t.times[2] > t.times[0])
}

// trails are those of the file's first series and of its latest.
type trails [2]trail

// turning returns the trail that a time takes back by up to a day, after its rows were in order, or nil.
func (ts *trails) turning(meter []byte, field point.FieldSet, at int64) *trail {
	for i := range ts {
		t := &ts[i]
		if at < t.times[0] && t.times[0]-at < int64(wholeDay+time.Hour) && t.follows(meter, field) && (t.run >= orderlyRun || t.wraps(at) || t.wrapped(at)) {
			return t
		}
	}
	return nil
}

func (ts *trails) add(meter []byte, field point.FieldSet, at int64) {
	if ts[0].known == 0 || ts[0].follows(meter, field) {
		ts[0].add(meter, field, at)
	}
	ts[1].add(meter, field, at)
}

// passesPlainly follows a plain row, unless it needs checkDayEnd.
func (r *Reader) passesPlainly(meter []byte, row *plainRow) bool {
	if r.trails.turning(meter, row.named, row.time) != nil {
		return false
	}
	r.trails.add(meter, row.named, row.time)
	return true
}

// checkDayEnd follows the current row, and fails if its series passes midnight and keeps its date.
func (r *Reader) checkDayEnd(cells []string, at int64) error {
	var field point.FieldSet
	h, meter := &r.header, []byte(r.meterOf(cells))
	if h.field >= 0 {
		name, _ := r.fieldOf(h.fields[0], cells)
		if name == "" {
			return nil
		}
		field = field.With(slices.Index(r.options.Fields, name))
	}
	if t := r.trails.turning(meter, field, at); t != nil && (r.times.kind == dates || r.times.format.layout != nil) {
		text := h.timeText(cells)
		if t.wrapped(at) || t.wraps(at) && at < t.first && min(h.date, h.time) >= 0 ||
			withoutMidnight(text) != text && t.times[0]-at != int64(wholeDay) && !r.startsOver(cells, at, t.times[0]) {
			return fmt.Errorf("the meter's rows pass midnight near %q and keep their date, so some would be a day early; "+
				"write a day's end as 24:00 or with the next date, or sort the rows if their dates are right", text)
		}
	}
	r.trails.add(meter, field, at)
	return nil
}

// startsOver reports whether the next time of the current row's series lies between two others, as where a day is in a file twice.
func (r *Reader) startsOver(current []string, from, to int64) bool {
	series := r.seriesOf(current)
	for _, cells := range r.following(maxWait) {
		if r.seriesOf(cells) != series {
			continue
		}
		if s, err := r.times.read(r.header.timeText(cells)); err == nil && s.at.UnixNano() != from {
			return s.at.UnixNano() > from && s.at.UnixNano() <= to
		}
	}
	return false
}
