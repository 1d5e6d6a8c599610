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

// part is an expression that the engine does not evaluate with the rest of its query.
type part struct {
	// Either the stores evaluate it, or it has a text whose result for a meter depends on that meter alone.
	pushed *pushed
	text   string
	// If top is set, only the best values at each step are used.
	top *top
}

// addPart appends a part to a list, and returns the selector that takes its place.
func addPart(parts *[]part, p part) parser.Expr {
	*parts = append(*parts, p)
	return &parser.VectorSelector{LabelMatchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, partLabel, strconv.Itoa(len(*parts)-1))}}
}

// namesAPart reports whether a user's expression has a selector that would be taken for that of a part.
func namesAPart(expr parser.Expr) bool {
	expected, _ := namesIn(expr)
	return slices.Contains(expected, partLabel)
}

// cutParts returns the expression with selectors in the place of its parts, which it appends to a list.
func cutParts(expr parser.Expr, parts *[]part, trustPools bool) parser.Expr {
	if expr.Type() == parser.ValueTypeVector && isMeterwise(expr) && filters(expr) {
		return addPart(parts, part{text: expr.String()})
	}
	if node, ok := unwrapped(expr).(*parser.AggregateExpr); ok && isMeterwise(node.Expr) {
		_, isFoldedAsItIs := unwrapped(node.Expr).(*parser.VectorSelector)
		isFoldedAsItIs = isFoldedAsItIs || trustPools && poolOf(node) != nil
		if top := topOf(node); top != nil || foldingOf(node) != nil && !isFoldedAsItIs {
			node.Expr = addPart(parts, part{text: node.Expr.String(), top: top})
			return expr
		}
	}
	cutOperands(expr, func(operand parser.Expr) parser.Expr { return cutParts(operand, parts, trustPools) })
	return expr
}

// cutOperands replaces each operand of an expression that may have a part, or be one.
func cutOperands(expr parser.Expr, cut func(parser.Expr) parser.Expr) {
	switch node := unwrapped(expr).(type) {
	case *parser.AggregateExpr:
		node.Expr = cut(node.Expr)
	case *parser.BinaryExpr:
		node.LHS, node.RHS = cut(node.LHS), cut(node.RHS)
	case *parser.UnaryExpr:
		node.Expr = cut(node.Expr)
	case *parser.Call:
		for i, arg := range node.Args {
			// The labels of absent come from its selector, info takes only a selector, and timestamp sees when a selector's point was taken.
			_, isSelector := unwrapped(arg).(*parser.VectorSelector)
			if name := node.Func.Name; name != "absent" && name != "info" && (name != "timestamp" || !isSelector) {
				node.Args[i] = cut(arg)
			}
		}
	}
}

// poolOf returns the selector of an aggregate that is the same function of all the meters' points, so that stores may add those up.
// It returns nil for any other.
func poolOf(node *parser.AggregateExpr) *parser.VectorSelector {
	inner, _ := unwrapped(node.Expr).(*parser.Call)
	if inner == nil || node.Without || len(node.Grouping) > 0 || pools[strings.Replace(inner.Func.Name, "count_", "sum_", 1)] != node.Op {
		return nil
	}
	if window, plain := unwrapped(inner.Args[0]).(*parser.MatrixSelector); plain {
		return window.VectorSelector.(*parser.VectorSelector)
	}
	return nil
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

// Functions whose names begin so look at several series together.
var acrossSeries = []string{"absent", "histogram_", "info", "scalar", "sort", "vector"}

// isMeterwise reports whether each series of the result has the label of one meter, and is made from that meter's series alone.
func isMeterwise(node parser.Node) bool {
	switch node := node.(type) {
	case *parser.VectorSelector:
		return true
	case *parser.Call:
		if slices.ContainsFunc(acrossSeries, func(start string) bool { return strings.HasPrefix(node.Func.Name, start) }) {
			return false
		}
		if strings.HasPrefix(node.Func.Name, "label_") {
			// A kept series counts for as many samples as one whose labels have the usual size.
			return textsOf(node.Args[1])[0] != MeterLabel && isMeterwise(node.Args[0]) && labelCost(node).labelBytes <= usualLabelBytes
		}
	case *parser.BinaryExpr:
		if m := node.VectorMatching; m != nil && (m.On != slices.Contains(m.MatchingLabels, MeterLabel) || len(m.Include) > 0) {
			return false
		}
	case *parser.AggregateExpr:
		if !keepsMeters(node) || node.Op == parser.COUNT_VALUES {
			return false
		}
	}
	return selects(node) && !slices.ContainsFunc(parser.Children(node), func(child parser.Node) bool {
		return !isMeterwise(child) && (selects(child) || child.(parser.Expr).Type() != parser.ValueTypeScalar)
	})
}
