package promql

import (
	"fmt"
	"iter"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A summary keeps the count, extremes and sum of a cold bucket. This file decides whether an evaluation meets one, and says
// why an answer is then inexact or refused. Times are in milliseconds.

// grid is the times at which a selector is evaluated, and how far back it then looks.
type grid struct {
	first, last int64
	step        int64 // 0 if there is one evaluation
	reach       int64
}

// after returns the first evaluation later than t, if there is one.
func (g grid) after(t int64) (_ int64, some bool) {
	switch {
	case t < g.first:
		return g.first, g.first <= g.last
	case g.step == 0:
		return 0, false
	}
	next := g.first + point.AlignDown(t-g.first, g.step) + g.step
	return next, next <= g.last
}

// bucket is the first and the last millisecond of a cold bucket.
type bucket struct{ first, last int64 }

// meets returns the first evaluation that looks into the bucket, if there is one.
func (g grid) meets(b bucket) (_ int64, some bool) {
	t, some := g.after(b.first)
	return t, some && t-g.reach < b.last
}

// cuts reports whether a window begins or ends inside the bucket.
func (g grid) cuts(b bucket) bool {
	end, ends := g.after(b.first)
	laterEnd, begins := g.after(b.first + g.reach)
	return ends && end < b.last || begins && laterEnd-g.reach < b.last
}

// endsWithin yields the ends of the windows that have only the start of the bucket, or its middle.
func (g grid) endsWithin(b bucket) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for end, some := g.after(b.first); some && end < b.last && yield(end); {
			end, some = g.after(end)
		}
	}
}

// endsAt reports whether a window ends at the millisecond.
func (g grid) endsAt(edge int64) bool {
	t, some := g.after(edge - 1)
	return some && t == edge
}

func (g grid) beginsAt(edge int64) bool { return g.endsAt(edge + g.reach) }

func meansWarning(width time.Duration) string {
	return fmt.Sprintf("cold data is shown as the mean of each %v bucket, which hides dips and peaks; "+
		"min_over_time, max_over_time, avg_over_time, sum_over_time and count_over_time of whole buckets are exact", model.Duration(width))
}

func wideningWarning(width time.Duration) string {
	return fmt.Sprintf("windows that cut a cold bucket were widened to whole buckets of %[1]v, so neighbouring steps share readings, "+
		"and sums and counts are too high; a window, start and step that are multiples of %[1]v are exact", model.Duration(width))
}

const edgesWarning = "a point within a millisecond of a window's edge may count on its other side, unlike a hot one, " +
	"if it went cold before the upgrade to cluster format 2, or if the edge is a bucket's last millisecond; " +
	"with offset 1ms, stamps in whole milliseconds count alike in both tiers"

func spellTime(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339Nano) }

// over spells the selector with a window.
func (u *use) over(window time.Duration) string {
	selector := *u.selector
	selector.LabelMatchers = unmarked(selector.LabelMatchers)
	return fmt.Sprintf("%.200s", (&parser.MatrixSelector{VectorSelector: &selector, Range: window}).String())
}

// cutError refuses a window that begins or ends inside the bucket.
func (u *use) cutError(window int64, b bucket, width time.Duration) error {
	whole := (time.Duration(window)*time.Millisecond + width - 1).Truncate(width)
	return ExecutionError{fmt.Errorf("a window cuts the cold bucket from %s to %s, whose summary cannot be divided; "+
		"use %s, and make the time, start, step and any offset multiples of %v",
		spellTime(b.first), spellTime(b.last+1), u.over(whole), model.Duration(width))}
}

// spoiltError refuses an operation that needs the points themselves.
func (u *use) spoiltError(width time.Duration) error {
	var operation, function string
	switch node := u.spoiler.(type) {
	case *parser.Call:
		operation = node.Func.Name
		function = extremeFor[operation]
	case *parser.AggregateExpr:
		operation = node.Op.String()
		function = extremeFor[operation]
	case *parser.BinaryExpr:
		operation = node.Op.String()
		function = extremeFor[operation]
		if !showsMeans(node.LHS) {
			function = opposite[function]
		}
	}
	form := "avg_over_time(%s), or min_over_time, max_over_time, sum_over_time or count_over_time,"
	if function != "" {
		form = function + "(%s) in the selector's place,"
	}
	return ExecutionError{fmt.Errorf("cold data keeps only a summary of each %[1]v bucket, on whose means %[2]q would be false; "+
		"use %[3]s at times that are multiples of %[1]v, or ask only for hot data",
		model.Duration(width), operation, fmt.Sprintf(form, u.over(width)))}
}

// extremeFor holds the exact function for operations that look for low or high values.
var extremeFor = map[string]string{
	"<": "min_over_time", "<=": "min_over_time", "min": "min_over_time", "bottomk": "min_over_time", "min_over_time": "min_over_time",
	">": "max_over_time", ">=": "max_over_time", "max": "max_over_time", "topk": "max_over_time", "max_over_time": "max_over_time",
}

var opposite = map[string]string{"min_over_time": "max_over_time", "max_over_time": "min_over_time"}
