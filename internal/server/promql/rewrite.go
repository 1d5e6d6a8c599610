package promql

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

// statisticLabel tells the querier which figure of a summary to give as its sample.
const statisticLabel = "__statistic__"

// rewrites holds, for each function that a summary can answer exactly, an expression that does so. The
// arguments are the function's selector for the min, max, sum and count. The clamp changes nothing: it lets a
// quotient take the place of a call.
var rewrites = map[string]string{
	"min_over_time":   "min_over_time(%[1]s)",
	"max_over_time":   "max_over_time(%[2]s)",
	"sum_over_time":   "sum_over_time(%[3]s)",
	"count_over_time": "sum_over_time(%[4]s)",
	"avg_over_time":   "clamp_min(sum_over_time(%[3]s) / sum_over_time(%[4]s), -Inf)",
}

func rewritesButMean() map[string]string {
	rest := maps.Clone(rewrites)
	delete(rest, "avg_over_time")
	return rest
}

// summaryParser parses PromQL, and rewrites it to stay right where one sample stands for many points.
type summaryParser struct {
	parser.Parser
	rewrites map[string]string
}

// ParseExpr implements parser.Parser.
func (p summaryParser) ParseExpr(input string) (parser.Expr, error) {
	if err := checkText(nil, input); err != nil {
		return nil, err
	}
	expr, err := p.Parser.ParseExpr(input)
	if err != nil {
		return nil, err
	}
	var calls []*parser.Call
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if call, ok := node.(*parser.Call); ok && p.rewrites[call.Func.Name] != "" {
			calls = append(calls, call)
		}
		// These look beyond their windows, at samples that are not loaded.
		if selector, ok := node.(*parser.VectorSelector); ok && (selector.Anchored || selector.Smoothed) {
			err = errors.New("anchored and smoothed selectors are not supported")
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, call := range calls {
		if window, ok := unwrapped(call.Args[0]).(*parser.MatrixSelector); ok {
			rewritten, err := p.Parser.ParseExpr(fill(p.rewrites[call.Func.Name], window))
			if err != nil {
				return nil, err
			}
			call.Func, call.Args = rewritten.(*parser.Call).Func, rewritten.(*parser.Call).Args
		}
	}
	return expr, nil
}

// fill spells one of the rewrites for a window.
func fill(rewrite string, window *parser.MatrixSelector) string {
	return fmt.Sprintf(rewrite, reading(window, "min"), reading(window, "max"), reading(window, "sum"), reading(window, "count"))
}

// sumOfMean returns the call and the window of the sum in a mean that has been rewritten, and nil for any other call.
func sumOfMean(call *parser.Call) (*parser.Call, *parser.MatrixSelector) {
	if call.Func.Name != "clamp_min" {
		return nil, nil
	}
	quotient, _ := call.Args[0].(*parser.BinaryExpr)
	if quotient == nil {
		return nil, nil
	}
	sum, _ := quotient.LHS.(*parser.Call)
	if sum == nil || sum.Func.Name != "sum_over_time" {
		return nil, nil
	}
	window, _ := sum.Args[0].(*parser.MatrixSelector)
	if window == nil || call.String() != fill(rewrites["avg_over_time"], window) {
		return nil, nil
	}
	return sum, window
}

// unwrapped returns the expression without its parentheses, and without what the engine puts around it.
func unwrapped(expr parser.Expr) parser.Expr {
	switch wrapper := expr.(type) {
	case *parser.ParenExpr:
		return unwrapped(wrapper.Expr)
	case *parser.StepInvariantExpr:
		return unwrapped(wrapper.Expr)
	}
	return expr
}

// markedStatistic returns the figure that a rewritten selector asks for.
func markedStatistic(selector *parser.VectorSelector) plan.Statistic {
	for _, m := range slices.Backward(selector.LabelMatchers) {
		if m.Name == statisticLabel {
			return plan.Statistics[m.Value]
		}
	}
	return plan.Mean
}

func unmarked(matchers []*labels.Matcher) []*labels.Matcher {
	return slices.DeleteFunc(slices.Clone(matchers), func(m *labels.Matcher) bool { return m.Name == statisticLabel })
}

// reading spells the window with a matcher for the statistic.
func reading(window *parser.MatrixSelector, statistic string) string {
	marked, selector := *window, *window.VectorSelector.(*parser.VectorSelector)
	selector.LabelMatchers = append(unmarked(selector.LabelMatchers), labels.MustNewMatcher(labels.MatchEqual, statisticLabel, statistic))
	marked.VectorSelector = &selector
	return marked.String()
}
