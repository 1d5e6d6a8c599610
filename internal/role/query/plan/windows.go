package plan

import (
	"math"
	"time"
)

// Windows evaluates a function of one field's recent points at each of some times, for each series, as PromQL does. A series is a
// meter while its labels in Group.By and Apart stay the same. With Group.ByMeter the answer has each series' samples, and otherwise
// the aggregate of each group's. It is refused if it meets cold data, or a meter with too many points.
//
// The Scan's range is taken from the windows.
type Windows struct {
	Field int
	// There are Count windows. The first ends at First, which it includes, and each Reach is open at its start.
	First       int64
	Count       int
	Step, Reach time.Duration
	Function    Function
	// Apart names the labels that tell a meter's series apart, besides those of the group.
	Apart []string
	// Then is done to each sample, in order.
	Then []Operation
	// Across joins the samples of a group.
	Across Aggregate
	// Best, unless it is 0, lets an answer by meter leave out each sample that so many earlier series of its window equal or beat.
	// A negative one counts the lowest as the best.
	Best int
}

func (Windows) reduce() {}

// End returns that of a window.
func (w *Windows) End(window int) int64 { return w.First + int64(window)*int64(w.Step) }

// Function says what a window's points come to. A window with none has no sample.
type Function uint8

// The functions.
const (
	// Current is the meter's last value, which only the series that has that point gets. So no meter counts twice.
	Current Function = iota
	LastValue
	Present // 1
	CountOf
	MinOf
	MaxOf
	SumOf
	MeanOf
	// These take only the last of the points that share a millisecond.
	VarianceOf
	DeviationOf
	Functions
)

// TakesLastPoint reports whether the function needs no other.
func (f Function) TakesLastPoint() bool { return f <= Present }

// Aggregate joins the samples that several series have at one time.
type Aggregate struct {
	Kind AggregateKind
	// Rank is the share of the samples that lie below a Quantile, from 0 to 1.
	Rank float64
}

// AggregateKind names an Aggregate.
type AggregateKind uint8

// The aggregates.
const (
	Total AggregateKind = iota
	Average
	Least
	Greatest
	Size
	Exists // 1
	Variance
	Deviation
	Quantile
	AggregateKinds
)

// An Operation joins a sample with a constant.
type Operation struct {
	Operator Operator
	Constant float64
	// Swapped puts the constant on the left.
	Swapped bool
	// Flag makes a comparison give 1 or 0. Otherwise it drops the samples that fail.
	Flag bool
}

// Operator names an Operation.
type Operator uint8

// The operators.
const (
	Plus Operator = iota
	Minus
	Times
	Over
	Power
	Modulo
	Equal
	Unequal
	Below
	AtMost
	Above
	AtLeast
)

// Drops reports whether the operation only drops samples, and changes none.
func (o Operation) Drops() bool { return o.Operator >= Equal && !o.Flag }

// Apply returns what some operations make of a sample, and whether it is kept.
func Apply(operations []Operation, sample float64) (_ float64, kept bool) {
	for _, o := range operations {
		left, right := sample, o.Constant
		if o.Swapped {
			left, right = right, left
		}
		switch {
		case o.Operator < Equal:
			sample = o.Operator.compute(left, right)
		case !o.Flag && !o.Operator.holds(left, right):
			return 0, false
		case !o.Flag:
		case o.Operator.holds(left, right):
			sample = 1
		default:
			sample = 0
		}
	}
	return sample, true
}

func (o Operator) compute(left, right float64) float64 {
	switch o {
	case Plus:
		return left + right
	case Minus:
		return left - right
	case Times:
		return left * right
	case Over:
		return left / right
	case Power:
		return math.Pow(left, right)
	}
	return math.Mod(left, right)
}

func (o Operator) holds(left, right float64) bool {
	switch o {
	case Equal:
		return left == right
	case Unequal:
		return left != right
	case Below:
		return left < right
	case AtMost:
		return left <= right
	case Above:
		return left > right
	}
	return left >= right
}
