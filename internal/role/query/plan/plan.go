// Package plan says what a read asks for. A Plan is a value with no behaviour of its own: the HTTP endpoints, PromQL and exports only
// build one, and query.Reader runs it. Whoever stands between them, such as a check of access, can read a Plan and narrow it.
package plan

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Plan is one read. Its parts apply in the order in which they stand here, and the zero value of each does nothing.
type Plan struct {
	Scan
	Filter
	Group
	Reduce Reduce
	// Keep drops reduced rows.
	Keep Condition
	// Order puts the rows of a Summary in order of rank. It needs a Limit. Without one, rows come by meter or labels, and then by time.
	Order *Ranking
	// Limit ends the answer after so many rows. Without an Order, each meter must have only one.
	Limit int

	Terms
}

// Scan chooses the stored points by id and time, which decides the groups that are asked. The answer has no columns for the
// fields in Skip, which must leave at least one. With Parts, a cold bucket's row may begin a nanosecond late, and a point at its
// start then has a row of its own.
type Scan = point.Selector

// Terms say how a Plan is run. They change no row.
type Terms struct {
	// Timeout bounds the whole answer. Zero stands for the reader's default.
	Timeout time.Duration
	// Memory is about how much the caller will reserve, so that a large read is admitted only if that is free too.
	Memory int
	// Wanted, if set, is about how many rows the caller will read, so that stores send little more.
	Wanted int
}

// Group says which points share a row. With no Step or Period, a step is the whole range.
type Group struct {
	Step   time.Duration
	Origin int64 // a time, not negative, at which a Step begins
	Period Period
	Zone   *time.Location // of the Period
	// Lag, if set, lets a Step cut cold buckets. Each counts whole in the step that holds its start plus Lag, which must be less
	// than a bucket.
	Lag time.Duration

	// ByMeter keeps the meters apart.
	ByMeter bool
	// By names labels. Each combination of their values has rows of its own. Beside ByMeter, each meter's rows carry them, and
	// a step within which they change has a row for each combination.
	By []string
}

// Period is a step of the local calendar.
type Period uint8

// The periods. The zero Period is none.
const (
	Day  Period = iota + 1
	Week        // from Monday
	Month
	Year
)

// Periods maps the public name of each Period to it.
var Periods = map[string]Period{"day": Day, "week": Week, "month": Month, "year": Year}

// Reduced returns the plan with another Reduce.
func (p Plan) Reduced(to Reduce) Plan {
	p.Reduce = to
	return p
}

// Grouped returns the plan with another Group and Reduce.
func (p Plan) Grouped(g Group, to Reduce) Plan {
	p.Group = g
	return p.Reduced(to)
}

// Only returns the Skip of a Scan that reads one field.
func Only(field int) point.FieldSet { return point.AllFields &^ (1 << field) }
