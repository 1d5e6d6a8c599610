package csvimport

import (
	"errors"
	"fmt"
	"time"
)

// A file that stamps intervals at their ends may end the last one before the clocks go forward by the old clock: at 02:00, which the
// clocks skipped. So would a file in another zone, but that also has later times of the skipped hour, or the new clock's 03:00.

// skippedTime is the error of a time that the clocks skipped.
type skippedTime struct {
	// change is when they went forward, and isChange is set if the old clock would have shown the time just then.
	change   time.Time
	isChange bool
}

func (e skippedTime) Error() string {
	return fmt.Sprintf("was skipped in %s, when the clocks went forward; is that the file's zone?", e.change.Location())
}

// readSkipped returns the stamp of the current row, whose time has given an error, if it ends an interval by the old clock.
func (r *Reader) readSkipped(cells []string, err error) (stamp, error) {
	skipped, is := errors.AsType[skippedTime](err)
	if !is || r.isBlankRow(cells) {
		return stamp{}, err
	}
	change := skipped.change.Unix()
	if _, known := r.endsByOldClock[change]; !known || !skipped.isChange {
		r.endsByOldClock[change] = skipped.isChange && !r.contradictsOldClock(r.seriesOf(cells), skipped.change)
	}
	if !r.endsByOldClock[change] {
		return stamp{}, err
	}
	return stamp{at: skipped.change, nearChange: true, local: true}, nil
}

// noteNewClock remembers a row that gives the instant of a change by the new clock.
func (r *Reader) noteNewClock(s stamp) {
	if change, _ := s.at.In(r.times.zone).ZoneBounds(); change.Equal(s.at) {
		r.endsByOldClock[change.Unix()] = false
	}
}

// contradictsOldClock looks ahead for such a row, or one within the skipped hour, until a series has left the change behind.
func (r *Reader) contradictsOldClock(series string, change time.Time) bool {
	for _, cells := range r.following(maxWait) {
		s, err := r.times.read(r.header.timeText(cells))
		skipped, isSkipped := errors.AsType[skippedTime](err)
		switch {
		case r.isBlankRow(cells):
		case isSkipped && !skipped.isChange, err == nil && s.at.Equal(change):
			return true
		case err == nil && r.seriesOf(cells) == series:
			return false
		}
	}
	return false
}
