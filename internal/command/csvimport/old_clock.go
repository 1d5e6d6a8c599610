package csvimport

import (
	"slices"
	"time"
)

// A file that stamps intervals at their ends may end the last one before the clocks go back by the old clock. That is the very end of
// the hour that came twice, a time that the new clock shows too, an hour later. If the meter has rows within that hour before it, their
// order tells which is meant. Otherwise only the even step of its rows can, and this file looks for that.

// cadence is a step between a meter's rows that leads to the instant of a change. It is negative if the newest row comes first.
type cadence struct {
	change int64
	step   time.Duration
}

// stepsToChange returns the instant of the change, if that is what the current row means.
func (r *Reader) stepsToChange(series string, cells []string, s stamp) (change time.Time, meant bool) {
	change, ends := r.times.endsRepeatedHour(s)
	if !ends {
		return change, false
	}
	// A row with the very same cells as the last may be that row sent twice, so it shows nothing of the file's habit.
	repeats := slices.Equal(cells, r.lastEnds[series])
	r.lastEnds[series] = slices.Clone(cells)

	c := r.courses[series]
	to := cadence{change.Unix(), change.Sub(c.last)}
	if c.last.IsZero() || c.wasWithin || to.step == 0 || c.step != 0 && c.step != to.step {
		return change, false
	}
	if _, known := r.cadences[to]; !known && !repeats {
		r.cadences[to] = r.keepsCadence(s.at, change, to.step)
	}
	return change, r.cadences[to]
}

// keepsCadence looks ahead for a meter that has a row at some time, and then goes on from the change by two steps. If the file ends first,
// one step will do. The first meter that shows either way decides for the file.
func (r *Reader) keepsCadence(at, change time.Time, step time.Duration) bool {
	const enough = 2
	steps, most := map[string]int{}, 0
	for _, row := range r.farAhead {
		cells, err := r.fit(row)
		if err != nil {
			continue
		}
		s, err := r.times.read(r.header.timeText(cells))
		series := r.seriesOf(cells)
		taken, begun := steps[series]
		next := change.Add(time.Duration(taken+1) * step)
		switch {
		case err != nil:
		case !begun && s.at.Equal(at) && r.courses[series].last.Add(step).Equal(change):
			steps[series] = 0
		case !begun:
		case !s.at.Equal(next):
			return false
		case taken+1 == enough:
			return true
		default:
			steps[series], most = taken+1, taken+1
		}
	}
	return most > 0
}
