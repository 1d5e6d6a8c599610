package promql

import (
	"cmp"
	"math"
	"slices"
	"sync"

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
	// their count before that, which is a string if it stands for a computed one.
	highestFunction = newFunction("__highest__", keepBest(false))
	lowestFunction  = newFunction("__lowest__", keepBest(true))
	oneZeroFunction = newFunction("__one_zero__", keepOneZero)
	// countFunction takes a computed count and that string, and passes the count on to the aggregation.
	countFunction = func() *parser.Function {
		f := newFunction("__count__", noteCount)
		f.ReturnType = parser.ValueTypeScalar
		return f
	}()
)

// computedCounts has the count at each step, as a map[int64]float64, by the *parser.StringLiteral that stands for it. The engine
// evaluates a count before its operand. It cannot evaluate one twice, since that uses up its subqueries.
var computedCounts sync.Map

func noteCount(vectors []prom.Vector, _ prom.Matrix, args parser.Expressions, h *prom.EvalNodeHelper) (prom.Vector, annotations.Annotations) {
	countsOf(args[1])[h.Ts] = vectors[0][0].F
	return append(h.Out, vectors[0]...), nil
}

func countsOf(key parser.Expr) map[int64]float64 {
	counts, _ := computedCounts.Load(key)
	return counts.(map[int64]float64)
}

// shareCount returns the argument that stands for the count of an aggregation, until release is called.
func shareCount(node *parser.AggregateExpr) (_ parser.Expr, release func()) {
	if node.Param == nil {
		return &parser.NumberLiteral{Val: 1}, func() {}
	}
	if count, known := constantOf(node.Param); known {
		return &parser.NumberLiteral{Val: count}, func() {}
	}
	key := new(parser.StringLiteral)
	computedCounts.Store(key, map[int64]float64{})
	node.Param = &parser.Call{Func: countFunction, Args: parser.Expressions{node.Param, key}, PosRange: node.Param.PositionRange()}
	return key, func() { computedCounts.Delete(key) }
}

// countAt returns the count that a call has at a step, but no more than its samples. The aggregation itself refuses a bad one.
func countAt(vectors []prom.Vector, args parser.Expressions, t int64) int {
	var count float64
	if constant, known := args[1].(*parser.NumberLiteral); known {
		count = constant.Val
	} else {
		count = countsOf(args[1])[t]
	}
	if !(count >= 1) {
		return 0
	}
	return int(min(count, float64(len(vectors[0]))))
}

func newFunction(name string, call prom.FunctionCall) *parser.Function {
	prom.FunctionCalls[name] = call
	return &parser.Function{Name: name, ReturnType: parser.ValueTypeVector}
}

// breakTies changes an aggregation whose result could depend on the order of its series. Call release after the evaluation.
func breakTies(node *parser.AggregateExpr) (release func()) {
	release = func() {}
	call := &parser.Call{Args: parser.Expressions{node.Expr}, PosRange: node.Expr.PositionRange()}
	switch node.Op {
	case parser.QUANTILE:
		call.Func = oneZeroFunction
	case parser.MIN, parser.MAX, parser.TOPK, parser.BOTTOMK:
		var count parser.Expr
		count, release = shareCount(node)
		call.Func, call.Args = highestFunction, append(call.Args, count)
		if node.Op == parser.MIN || node.Op == parser.BOTTOMK {
			call.Func = lowestFunction
		}
	default:
		return release
	}
	g, keyword := groupingOf(node), "by"
	if g.without {
		keyword = "without"
	}
	for _, text := range slices.Concat([]string{keyword}, g.names) {
		call.Args = append(call.Args, &parser.StringLiteral{Val: text})
	}
	node.Expr = call
	return release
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
		t, groupOf := top{count: countAt(vectors, args, h.Ts), lowest: lowest}, groupNumbers(args[2:])
		if t.count == 0 {
			return h.Out, nil
		}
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
