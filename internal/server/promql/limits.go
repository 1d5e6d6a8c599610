package promql

import (
	"errors"
	"fmt"
	"regexp/syntax"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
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
	// maxLabelBytes bounds what label_replace and label_join could make. Up to usualLabelBytes of all such labels count as no samples.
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
	errTooMuchMemory  = ExecutionError{errors.New("the query needs more than its memory; choose fewer meters, fewer labels or a longer step")}
	errLargePatterns  = rpc.Errorf(rpc.Invalid, "the query's patterns need more than its memory; choose the meters by a label, or ask for fewer at a time")
	errTooMuchRoom    = ExecutionError{fmt.Errorf("the query's series times its steps could pass %d, where count_values and a join that copies labels "+
		"can make a series at every step; choose fewer meters or a longer step", maxRoom)}
	errTooMuchWork = ExecutionError{fmt.Errorf(
		"the query's windows would look at over %d million samples of one series, or %d million in all; choose a longer step, a shorter window or fewer meters",
		maxSeriesWork/1_000_000, maxWork/1_000_000)}
)

// checkText refuses PromQL that would cost too much to parse. Any hold grows to what its patterns will take.
func checkText(hold *query.Hold, texts ...string) error {
	tokens, cost := 0, patternCost{hold: hold}
	for _, text := range texts {
		var token, previous parser.Item
		for lexer := parser.Lex(text); token.Typ != parser.EOF && token.Typ != parser.ERROR; previous = token {
			lexer.NextItem(&token)
			if tokens++; tokens > maxTokens {
				return rpc.Errorf(rpc.Invalid, "the query has more than %d names, numbers and signs", maxTokens)
			}
			if token.Typ == parser.STRING && previous.Typ != parser.EQL && previous.Typ != parser.NEQ {
				if err := cost.add(token.Val); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// patternCost has about how many instructions some patterns compile to, and the memory of that.
type patternCost struct {
	size, bytes int
	hold        *query.Hold
}

// add counts a quoted pattern. The parser reports a bad one.
func (c *patternCost) add(quoted string) error {
	// A list of plain texts is never compiled, and each of Unicode's classes is a table.
	const listBytes, instructionBytes, classBytes = 4, 200, 32 << 10
	if len(quoted) > maxPatternSize {
		return c.grow(len(quoted), 0)
	}
	text, _ := strutil.Unquote(quoted)
	if !strings.ContainsAny(text, `\.+*?()[]{}^$`) {
		return c.grow(len(text), listBytes*len(text))
	}
	classes := strings.Count(text, `\p`) + strings.Count(text, `\P`)
	// Only a counted repeat makes it longer.
	if err := c.grow(len(text), instructionBytes*len(text)+classBytes*classes); err != nil || !strings.Contains(text, "{") {
		return err
	}
	more := 0
	if pattern, err := syntax.Parse(text, syntax.Perl); err == nil {
		more = max(0, expandedSize(pattern)-len(text))
	}
	return c.grow(more, instructionBytes*more)
}

func (c *patternCost) grow(size, bytes int) error {
	if c.size, c.bytes = c.size+size, c.bytes+bytes; c.size > maxPatternSize {
		return rpc.Errorf(rpc.Invalid, "the query's patterns have more than %d characters, with their repeats written out", maxPatternSize)
	} else if c.hold == nil {
		return nil
	}
	return c.hold.GrowTo(c.bytes, errLargePatterns)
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
	// labelBytes bounds the longest label, and madeBytes all those that the query gives one series.
	labelBytes, madeBytes int
	// bred is how many series it may make from none.
	bred int64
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

// measureLabels returns a bound on the length of a label's value in the result of the node. It notes that of each label that is made.
func measureLabels(node parser.Node, made map[string]int) int {
	longest := point.MaxMeterLen
	for _, child := range parser.Children(node) {
		longest = max(longest, measureLabels(child, made))
	}
	var name parser.Expr
	length := 0
	switch node := node.(type) {
	case *parser.AggregateExpr:
		if node.Op == parser.COUNT_VALUES {
			name, length = node.Param, len("-1.7976931348623157e+308")
		}
	case *parser.Call:
		if !strings.HasPrefix(node.Func.Name, "label_") || longest > maxLabelBytes {
			break
		}
		text := unwrapped(node.Args[2]).(*parser.StringLiteral).Val
		if name, length = node.Args[1], len(text)+strings.Count(text, "$")*longest; node.Func.Name == "label_join" {
			length = (len(node.Args) - 3) * (longest + len(text))
		}
	}
	for _, name := range textsOf(name) {
		made[name] = max(made[name], length)
	}
	return max(longest, length)
}

// labelCost returns what an expression's labels cost.
func labelCost(expr parser.Expr) (c staticCost) {
	made := map[string]int{}
	c.labelBytes = measureLabels(expr, made)
	for name, length := range made {
		c.madeBytes += len(name) + length
	}
	return c
}
