package cold

import "time"

const (
	// A chore is stuck once it has failed at every attempt for stuckFor.
	stuckFor = time.Minute
	// An attempt that comes longestRest after the last one starts the count anew, as when a replica leads again.
	longestRest = 10 * time.Minute
)

// Failure is how long a chore has failed at every attempt. The zero value is for one that works.
type Failure struct {
	last         error
	since, until time.Duration
}

// Note takes the outcome of an attempt that has ended now.
func (f *Failure) Note(now time.Duration, outcome error) {
	if f.last == nil || now-f.until > longestRest {
		f.since = now
	}
	f.last, f.until = outcome, now
}

// Lasting returns the last error of a chore that is stuck, and otherwise nil.
func (f Failure) Lasting() error {
	if f.until-f.since < stuckFor {
		return nil
	}
	return f.last
}
