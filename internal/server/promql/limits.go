package promql

import (
	"fmt"
	"regexp/syntax"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// Prometheus's engine bounds only the samples that it holds, and looks at its deadline only between two series. These
// limits bound the rest before it starts.
const (
	// maxTokens bounds the depth of an expression, and the parser's time.
	maxTokens = 2000
	// maxPatternSize bounds the instructions that all of an expression's patterns compile to.
	maxPatternSize = 1 << 20
	// maxSubquerySteps bounds the steps of all subqueries together. Three years by 2 minutes fit.
	maxSubquerySteps = 1_000_000
	// maxLabelBytes bounds what label_replace and label_join could make. Up to usualLabelBytes cost nothing more.
	maxLabelBytes, usualLabelBytes = 16 << 10, 1 << 10

	// Work is counted in looks at one sample, of 2 to 5 ns each. A step of one series costs stepWork, and a look by a
	// function that sorts its window sortWork.
	stepWork, sortWork = 10, 30
	// maxSeriesWork bounds the work between two looks at the deadline, and maxWork that of a query.
	maxSeriesWork, maxWork = 200_000_000, 4_000_000_000

	// maxSamples bounds what one query loads, and separately what the engine holds while it computes.
	maxSamples = 4_000_000
	// maxRanked bounds the values that are kept for quantiles. They take half as much as a sample.
	maxRanked = 2 * maxSamples
	// seriesSamples is what a series' labels and bookkeeping cost, counted in samples.
	seriesSamples = 20
	// The engine makes room for each step of a series, up to roomySteps, however few samples it has.
	roomySteps, maxRoom = 5000, 2 * maxSamples
)

var (
	errTooManySamples = ExecutionError{fmt.Errorf("the query would load more than %d samples; choose fewer meters or a longer step", maxSamples)}
	errTooMuchRoom    = ExecutionError{fmt.Errorf("the query's series times its steps could pass %d, where count_values and a join that copies labels "+
		"can make a series at every step; choose fewer meters or a longer step", maxRoom)}
	errTooMuchWork = ExecutionError{fmt.Errorf(
		"the query's windows would look at over %d million samples of one series, or %d million in all; choose a longer step, a shorter window or fewer meters",
		maxSeriesWork/1_000_000, maxWork/1_000_000)}
)

// checkText refuses PromQL that would cost too much to parse.
func checkText(texts ...string) error {
	tokens, size := 0, 0
	for _, text := range texts {
		var token, previous parser.Item
		for lexer := parser.Lex(text); token.Typ != parser.EOF && token.Typ != parser.ERROR; previous = token {
			lexer.NextItem(&token)
			tokens++
			if token.Typ == parser.STRING && previous.Typ != parser.EQL && previous.Typ != parser.NEQ {
				size += patternSize(token.Val)
			}
			if tokens > maxTokens {
				return rpc.Errorf(rpc.Invalid, "the query has more than %d names, numbers and signs", maxTokens)
			}
			if size > maxPatternSize {
				return rpc.Errorf(rpc.Invalid, "the query's patterns have more than %d characters, with their repeats written out", maxPatternSize)
			}
		}
	}
	return nil
}

// patternSize returns about how many instructions a quoted pattern compiles to. The parser reports a bad one.
func patternSize(quoted string) int {
	if len(quoted) > maxPatternSize {
		return len(quoted)
	}
	text, _ := strutil.Unquote(quoted)
	if !strings.Contains(text, "{") { // Only a counted repeat makes it longer.
		return len(text)
	}
	pattern, err := syntax.Parse(text, syntax.Perl)
	if err != nil {
		return len(text)
	}
	return max(len(text), expandedSize(pattern))
}

func expandedSize(re *syntax.Regexp) int {
	size := 0
	for _, sub := range re.Sub {
		size += expandedSize(sub)
	}
	switch re.Op {
	case syntax.OpRepeat:
		return size * max(1, re.Min, re.Max)
	case syntax.OpLiteral:
		return len(re.Rune)
	}
	return max(1, size)
}

func workOfVisit(function string) int64 {
	if function == "quantile_over_time" {
		return sortWork
	}
	return 1
}

// staticCost is what a query costs whatever its data.
type staticCost struct {
	subquerySteps, work, mostWork, room int64
	labelBytes                          int
}

// addSubquery reports whether the steps are within their limit.
func (c *staticCost) addSubquery(steps int64) bool {
	c.subquerySteps += steps
	return c.subquerySteps <= maxSubquerySteps
}

// spend counts the work of one operation on one series.
func (c *staticCost) spend(work int64) { c.work, c.mostWork = c.work+work, max(c.mostWork, work) }

func (c *staticCost) check() error {
	switch {
	case c.subquerySteps > maxSubquerySteps:
		return rpc.Errorf(rpc.Invalid, "the subqueries have more than %d steps; give them a longer step, as in [30d:5m]", maxSubquerySteps)
	case c.labelBytes > maxLabelBytes:
		return rpc.Errorf(rpc.Invalid, "label_replace and label_join could make a label of more than %d bytes", maxLabelBytes)
	case c.room > maxRoom:
		return errTooMuchRoom
	case c.mostWork > maxSeriesWork || c.work > maxWork:
		return errTooMuchWork
	}
	return nil
}

// longestLabel returns a bound on the length of a label's value in the result of the node.
func longestLabel(node parser.Node) int {
	longest := point.MaxMeterLen
	for _, child := range parser.Children(node) {
		longest = max(longest, longestLabel(child))
	}
	call, _ := node.(*parser.Call)
	if call == nil || !strings.HasPrefix(call.Func.Name, "label_") || longest > maxLabelBytes {
		return longest
	}
	text := unwrapped(call.Args[2]).(*parser.StringLiteral).Val
	if call.Func.Name == "label_join" {
		return max(longest, (len(call.Args)-3)*(longest+len(text)))
	}
	return max(longest, len(text)+strings.Count(text, "$")*longest)
}

// budget counts what the series of one query will cost the engine.
type budget struct {
	staticCost
	samples int64
	// ranked counts the bare values that quantiles keep.
	ranked int64
}

func (b *budget) addSeries(u *use) {
	b.samples += seriesSamples + int64(max(0, b.labelBytes-usualLabelBytes))/16
	b.room += u.roomOfSeries
}

func (b *budget) checkMemory() error {
	if b.samples > maxSamples || b.ranked > maxRanked {
		return errTooManySamples
	}
	if b.room > maxRoom {
		return errTooMuchRoom
	}
	return nil
}
