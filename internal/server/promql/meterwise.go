package promql

import (
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// Prometheus's engine holds all of a query's series at once, which a fleet's do not fit. But most questions about a fleet compute
// something for each meter by itself, and then keep little of it: an aggregate, the top few, or those that pass a test. A query that is
// too large has such parts cut out. Each is evaluated for one batch of meters after another, and the rest reads what was kept.

// partLabel has a part's number, in the selector that takes its place.
const partLabel = "__part__"

// part is an expression whose result for a meter depends on that meter alone.
type part struct {
	text string
	// If top is set, only so many of the highest values at each step are used, or of the lowest.
	top    int
	lowest bool
}

// cutParts returns the expression with selectors in the place of its parts, which it appends to a list.
func cutParts(expr parser.Expr, parts *[]part, trustPools bool) parser.Expr {
	cut := func(inner parser.Expr, p part) parser.Expr {
		p.text = inner.String()
		*parts = append(*parts, p)
		return &parser.VectorSelector{LabelMatchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, partLabel, strconv.Itoa(len(*parts)-1))}}
	}
	if expr.Type() == parser.ValueTypeVector && isMeterwise(expr) && filters(expr) {
		return cut(expr, part{})
	}
	switch node := unwrapped(expr).(type) {
	case *parser.AggregateExpr:
		n, literal := unwrapped(node.Param).(*parser.NumberLiteral)
		switch overAll := !node.Without && len(node.Grouping) == 0 && isMeterwise(node.Expr); {
		case overAll && foldable[node.Op] && !isFoldedAsItIs(node, trustPools):
			node.Expr = cut(node.Expr, part{})
		case overAll && (node.Op == parser.TOPK || node.Op == parser.BOTTOMK) && literal && 1 <= n.Val && n.Val <= maxSamples:
			node.Expr = cut(node.Expr, part{top: int(n.Val), lowest: node.Op == parser.BOTTOMK})
		default:
			node.Expr = cutParts(node.Expr, parts, trustPools)
		}
	case *parser.BinaryExpr:
		node.LHS, node.RHS = cutParts(node.LHS, parts, trustPools), cutParts(node.RHS, parts, trustPools)
	case *parser.UnaryExpr:
		node.Expr = cutParts(node.Expr, parts, trustPools)
	case *parser.Call:
		for i, arg := range node.Args {
			// The labels of absent come from its selector, and info takes only a selector.
			if node.Func.Name != "absent" && node.Func.Name != "info" {
				node.Args[i] = cutParts(arg, parts, trustPools)
			}
		}
	}
	return expr
}

// isFoldedAsItIs reports whether the stores or the loader make an aggregate over all series by themselves.
func isFoldedAsItIs(node *parser.AggregateExpr, trustPools bool) bool {
	switch inner := unwrapped(node.Expr).(type) {
	case *parser.VectorSelector:
		return true
	case *parser.Call:
		_, plain := unwrapped(inner.Args[0]).(*parser.MatrixSelector)
		return trustPools && plain && pools[strings.Replace(inner.Func.Name, "count_", "sum_", 1)] == node.Op
	}
	return false
}

// filters reports whether the expression has an operator that drops samples.
func filters(node parser.Node) bool {
	binary, _ := node.(*parser.BinaryExpr)
	return binary != nil && (binary.Op.IsComparisonOperator() && !binary.ReturnBool || binary.Op == parser.LAND || binary.Op == parser.LUNLESS) ||
		slices.ContainsFunc(parser.Children(node), filters)
}

func selects(node parser.Node) bool {
	_, selector := node.(*parser.VectorSelector)
	return selector || slices.ContainsFunc(parser.Children(node), selects)
}

// Functions whose names begin so look at several series together, or change their labels.
var acrossSeries = []string{"absent", "histogram_", "info", "label_", "scalar", "sort", "vector"}

// isMeterwise reports whether each series of the result has the label of one meter, and is made from that meter's series alone.
func isMeterwise(node parser.Node) bool {
	switch node := node.(type) {
	case *parser.VectorSelector:
		return true
	case *parser.Call:
		if slices.ContainsFunc(acrossSeries, func(start string) bool { return strings.HasPrefix(node.Func.Name, start) }) {
			return false
		}
	case *parser.BinaryExpr:
		if m := node.VectorMatching; m != nil && (m.On != slices.Contains(m.MatchingLabels, MeterLabel) || len(m.Include) > 0) {
			return false
		}
	case *parser.AggregateExpr:
		if node.Without == slices.Contains(node.Grouping, MeterLabel) || node.Op == parser.COUNT_VALUES {
			return false
		}
	}
	return selects(node) && !slices.ContainsFunc(parser.Children(node), func(child parser.Node) bool {
		return !isMeterwise(child) && (selects(child) || child.(parser.Expr).Type() != parser.ValueTypeScalar)
	})
}
