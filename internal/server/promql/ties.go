package promql

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// Among equal values, such as 0 and -0, Prometheus's engine chooses by the order of its series. Over a range that is a map's order, so
// its answer would change from run to run, and differ from that of the stores. So the operand of an aggregation that chooses is put in
// a function that leaves it no choice. The parser does not know these functions, so no query can call them.

var (
	// Each takes the operand, and then the aggregation's grouping as strings: "by" or "without", and the names. The first two take
	// their count before that.
	highestFunction = newFunction("__highest__", keepBest(false))
	lowestFunction  = newFunction("__lowest__", keepBest(true))
	oneZeroFunction = newFunction("__one_zero__", keepOneZero)
)

func newFunction(name string, call prom.FunctionCall) *parser.Function {
	prom.FunctionCalls[name] = call
	return &parser.Function{Name: name, ReturnType: parser.ValueTypeVector}
}

// breakTies changes an aggregation whose result could depend on the order of its series.
func breakTies(node *parser.AggregateExpr) {
	call := &parser.Call{Args: parser.Expressions{node.Expr}, PosRange: node.Expr.PositionRange()}
	switch node.Op {
	case parser.QUANTILE:
		call.Func = oneZeroFunction
	case parser.MIN, parser.MAX, parser.TOPK, parser.BOTTOMK:
		count, known := 1.0, true
		if node.Param != nil {
			count, known = constantOf(node.Param)
		}
		if !known || !(1 <= count && count <= maxSamples) {
			return
		}
		call.Func, call.Args = highestFunction, append(call.Args, &parser.NumberLiteral{Val: count})
		if node.Op == parser.MIN || node.Op == parser.BOTTOMK {
			call.Func = lowestFunction
		}
	default:
		return
	}
	g, keyword := groupingOf(node), "by"
	if g.without {
		keyword = "without"
	}
	for _, text := range slices.Concat([]string{keyword}, g.names) {
		call.Args = append(call.Args, &parser.StringLiteral{Val: text})
	}
	node.Expr = call
}

// groupNumbers returns what numbers the groups of a call's series from 0, in the order in which they come.
func groupNumbers(args parser.Expressions) func(labels.Labels) int {
	g := grouping{without: args[0].(*parser.StringLiteral).Val == "without"}
	for _, name := range args[1:] {
		g.names = append(g.names, name.(*parser.StringLiteral).Val)
	}
	if g.keepsNone() {
		return func(labels.Labels) int { return 0 }
	}
	var key []byte
	numbers := map[string]int{}
	return func(metric labels.Labels) int {
		key = g.keyOf(key, metric)
		number, known := numbers[string(key)]
		if !known {
			number, numbers[string(key)] = len(numbers), len(numbers)
		}
		return number
	}
}

// keepBest returns a function that leaves each group only the samples that a top takes.
func keepBest(lowest bool) prom.FunctionCall {
	return func(vectors []prom.Vector, _ prom.Matrix, args parser.Expressions, h *prom.EvalNodeHelper) (prom.Vector, annotations.Annotations) {
		t, groupOf := top{count: int(vectors[1][0].F), lowest: lowest}, groupNumbers(args[2:])
		var groups [][]ranked
		for i, s := range vectors[0] {
			group := groupOf(s.Metric)
			if group == len(groups) {
				groups = append(groups, nil)
			}
			groups[group] = t.offer(groups[group], ranked{s.F, i, s.Metric})
		}
		for _, best := range groups {
			for _, r := range t.cut(best) {
				h.Out = append(h.Out, vectors[0][r.series])
			}
		}
		return h.Out, nil
	}
}

// keepOneZero turns -0 into 0 in each group that has both.
func keepOneZero(vectors []prom.Vector, _ prom.Matrix, args parser.Expressions, h *prom.EvalNodeHelper) (prom.Vector, annotations.Annotations) {
	groupOf, hasPlainZero := groupNumbers(args[1:]), map[int]bool{}
	for _, s := range vectors[0] {
		if s.F == 0 && !math.Signbit(s.F) {
			hasPlainZero[groupOf(s.Metric)] = true
		}
	}
	for _, s := range vectors[0] {
		if s.F == 0 && hasPlainZero[groupOf(s.Metric)] {
			s.F = 0
		}
		h.Out = append(h.Out, s)
	}
	return h.Out, nil
}

// compareTied orders equal values by meter, then 0 before -0, and then by labels.
func compareTied(a, b ranked) int {
	if order := cmp.Compare(a.metric.Get(MeterLabel), b.metric.Get(MeterLabel)); order != 0 {
		return order
	}
	if a.value == 0 && math.Signbit(a.value) != math.Signbit(b.value) {
		return cmp.Compare(math.Float64bits(a.value), math.Float64bits(b.value))
	}
	return labels.Compare(a.metric, b.metric)
}
