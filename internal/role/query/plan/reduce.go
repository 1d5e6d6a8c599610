package plan

import "time"

// Reduce says what becomes of the chosen points. It is one of the types in this package. With none, the answer has each point, as
// a raw row or counted in one cold summary.
type Reduce interface{ reduce() }

// Summary gives the count, extremes and sum of each field, for each group that has a point.
type Summary struct {
	// WatchZeros makes the stores look out for -0, which a maximum of 0 may hide.
	WatchZeros bool
}

// Last gives each meter's last row.
type Last struct {
	// Unheard adds a row with no time for each meter that has the chosen labels, and no point.
	Unheard bool
}

// IDs gives one row for each meter that has a point. Only its id has a meaning.
type IDs struct{}

// LastOfSteps gives hot points, but may leave out any that has no field's last value in a step. It is refused if it meets cold data.
type LastOfSteps struct{}

// Changes takes the range for one of posted time, and gives the points that were posted in it, whole and with that time.
type Changes struct {
	// Cluster, if set, is the id of the cluster that gave the range's start.
	Cluster string
	// LateOnly leaves out the points that came on time.
	LateOnly bool
	// UpToFinal makes the range end at the newest final time if that is before To, but not before From.
	UpToFinal bool
	// Unit is what such an end is a multiple of, so that the caller can spell it exactly. It is at least a millisecond.
	Unit time.Duration
}

// Census counts, for each group, all meters and those that have had no point from Since on. A meter counts if it has a label or
// a point.
type Census struct {
	Since int64
	// Overdue takes a meter that has an interval for silent only once its next reading is overdue.
	Overdue bool
}

// Energy gives that of one field, for each group that has any. Its Group has no Origin and no Lag. docs/feeders.md has the rules.
type Energy struct {
	Field int
	// Hold is the longest that a power lasts, and the longest step that is spread over several rows. If it is 0, each meter has its own.
	Hold time.Duration
	// PerHour divides each row by its hours, which gives its mean load.
	PerHour bool
}

// Breaks gives a row for each unsettled break of one field whose step overlaps the range, by meter and then by time. The answer is
// "estimated" if some time around the range could not be read, so that it may lack a break.
type Breaks struct{ Field int }

// Voltage judges each meter that has a point by the voltage variations of EN 50160. docs/feeders.md has the rules.
type Voltage struct {
	Field   int
	Nominal float64
}

func (Summary) reduce()     {}
func (Last) reduce()        {}
func (IDs) reduce()         {}
func (LastOfSteps) reduce() {}
func (Changes) reduce()     {}
func (Census) reduce()      {}
func (Energy) reduce()      {}
func (Breaks) reduce()      {}
func (Voltage) reduce()     {}
