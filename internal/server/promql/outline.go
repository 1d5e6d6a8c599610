package promql

import (
	"cmp"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

// need is what an expression takes from a selector's points.
type need uint8

const (
	needLast    need = iota // the last one before each evaluation
	needFigures             // a figure of each window that summaries keep too
	needPoints              // every one in each window
)

// use is how an expression uses one of its selectors.
type use struct {
	selector *parser.VectorSelector
	need     need
	// statistic is the figure that stands for a summary.
	statistic plan.Statistic
	// divided is set if each window is one cell, whose sum is to be divided by its count.
	divided bool
	// spoiler is the operation that a bucket's mean would make false, or nil if means can stand in for points.
	spoiler parser.Node
	// pooled is set if only the figure over all meters is used, so that stores can add them up.
	pooled bool
	// folding is the aggregation that is made while the series are read, if any.
	folding *folding
	// plain is set if the selector has no window.
	plain      bool
	inSubquery bool
	// steps is how often the selector is evaluated, and workOfSample and workOfSeries what the engine spends on each.
	steps, workOfSample, workOfSeries int64
	// roomOfSeries is the room for samples that the engine may make because of each series, and bredOfSeries how many others it may make of each.
	roomOfSeries, bredOfSeries int64
}

// outline holds what can be told of a query before it reads anything.
type outline struct {
	// uses is keyed by a selector's first matcher, which is all that the engine shows of the selector.
	uses map[*labels.Matcher]*use
	cost staticCost
	// folded lists the aggregations that the engine will get one series for each group of.
	folded []*parser.AggregateExpr
	// unfolded lists the others.
	unfolded []*parser.AggregateExpr
}

// scope is what the operations above a node make of it.
type scope struct {
	// The node is evaluated every step over span, both in milliseconds. The step of a single evaluation is 0.
	span, step int64
	inSubquery bool
	spoiler    parser.Node
	// workOfSeries is what the subqueries above spend on each series of the node.
	workOfSeries int64
	// offspring is the room that the operations above may take for the series that they make of each one, and bred how many those are.
	offspring, bred int64
	// pool is the aggregation over all series that lies directly above, if any.
	pool parser.ItemType
	// stamped is set directly below timestamp().
	stamped bool
}

func (s scope) steps() int64 { return s.span/max(1, s.step) + 1 }

// overlap returns how many of the scope's windows of that width hold one moment.
func (s scope) overlap(window int64) int64 { return min(s.steps(), window/max(1, s.step)+1) }

// breeding is the scope below an operation that may make a new series of each one at every step.
func (s scope) breeding() scope {
	s.offspring, s.bred = s.offspring+s.steps()*min(s.steps(), roomySteps), s.bred+s.steps()
	return s
}

func (s scope) spoiltBy(node parser.Node) scope {
	s.spoiler = node
	return s
}

// newOutline may change the statement to suit the series that the engine will get.
func newOutline(statement *parser.EvalStmt, spoiler parser.Node) *outline {
	p := &outline{uses: map[*labels.Matcher]*use{}, cost: labelCost(statement.Expr)}
	p.visit(statement.Expr, scope{span: statement.End.UnixMilli() - statement.Start.UnixMilli(), step: statement.Interval.Milliseconds(), spoiler: spoiler})
	for _, node := range p.folded {
		node.Op, node.Param = parser.MAX, nil // which leaves a single series as it is
	}
	return p
}

func (p *outline) visit(expr parser.Expr, s scope) {
	pool, stamped := s.pool, s.stamped
	s.pool, s.stamped = 0, false
	p.cost.spend(s.steps() * stepWork)
	switch node := unwrapped(expr).(type) {
	case *parser.VectorSelector:
		u := use{need: needLast, plain: true}
		if stamped && node.Timestamp != nil && node.OriginalOffset < 0 {
			u.need = needPoints // The engine's timestamp() ignores the offset, and so looks at an earlier point.
		}
		p.note(node, s, u)
	case *parser.MatrixSelector, *parser.SubqueryExpr:
		p.visitWindow(node, s, "", 0)
	case *parser.UnaryExpr:
		p.visit(node.Expr, s)
	case *parser.AggregateExpr:
		p.visitAggregate(node, s)
	case *parser.BinaryExpr:
		p.visitBinary(node, s)
	case *parser.Call:
		p.visitCall(node, s, pool)
	}
}

func (p *outline) note(selector *parser.VectorSelector, s scope, u use) {
	u.selector, u.spoiler, u.inSubquery = selector, s.spoiler, s.inSubquery
	u.steps, u.workOfSeries = s.steps(), s.workOfSeries+s.steps()*stepWork
	u.roomOfSeries, u.bredOfSeries = min(u.steps, roomySteps)+s.offspring, s.bred
	p.uses[selector.LabelMatchers[0]] = &u
}

func (p *outline) visitAggregate(node *parser.AggregateExpr, s scope) {
	if node.Param != nil {
		p.visit(node.Param, s.spoiltBy(node))
	}
	switch node.Op {
	case parser.SUM, parser.AVG:
	case parser.COUNT, parser.GROUP:
		s.spoiler = nil
	case parser.COUNT_VALUES:
		s = s.spoiltBy(node).breeding()
	default:
		s.spoiler = new(*node) // A folded node is changed.
	}
	if node.Param == nil && !node.Without && len(node.Grouping) == 0 {
		s.workOfSeries, s.pool = 0, node.Op
	}
	p.visit(node.Expr, s)
	if selector, plain := unwrapped(node.Expr).(*parser.VectorSelector); plain && foldingOf(node) != nil && !s.inSubquery {
		p.uses[selector.LabelMatchers[0]].folding, p.folded = foldingOf(node), append(p.folded, node)
	} else {
		p.unfolded = append(p.unfolded, node)
	}
}

// visitBinary lets means through an operation whose result is then the mean of the true results.
func (p *outline) visitBinary(node *parser.BinaryExpr, s scope) {
	if node.VectorMatching != nil && len(node.VectorMatching.Include) > 0 {
		s = s.breeding()
	}
	left, right := s, s
	switch node.Op {
	case parser.ADD, parser.SUB, parser.LOR:
	case parser.LAND, parser.LUNLESS:
		right.spoiler = nil
	case parser.MUL:
		if showsMeans(node.LHS) && showsMeans(node.RHS) {
			left.spoiler, right.spoiler = node, node
		}
	case parser.DIV:
		right.spoiler = node
	default:
		left.spoiler, right.spoiler = node, node
	}
	p.visit(node.LHS, left)
	p.visit(node.RHS, right)
}

// showsMeans reports whether the values of the expression would be made from bucket means.
func showsMeans(expr parser.Node) bool {
	switch node := expr.(type) {
	case *parser.VectorSelector:
		return true
	case *parser.AggregateExpr:
		return node.Op != parser.COUNT && node.Op != parser.GROUP && showsMeans(node.Expr)
	case *parser.Call:
		if node.Func.Name == "last_over_time" {
			return true
		}
	case *parser.MatrixSelector:
		return false
	}
	for _, child := range parser.Children(expr) {
		if showsMeans(child) {
			return true
		}
	}
	return false
}

// These functions pass means on as means.
var keepsMeans = map[string]bool{
	"avg_over_time": true, "sum_over_time": true, "last_over_time": true, "label_join": true, "label_replace": true,
	"scalar": true, "vector": true, "sort": true, "sort_desc": true,
}

// These functions look only at whether there is a sample.
var ignoresValues = map[string]bool{"absent": true, "absent_over_time": true, "present_over_time": true, "count_over_time": true}

func (p *outline) visitCall(node *parser.Call, s scope, pool parser.ItemType) {
	// Joining each meter's sum with its count is most of what a mean costs the engine. Where a window is one cell, the loader divides.
	if sum, window := sumOfMean(node); sum != nil && !s.inSubquery && s.step%max(1, window.Range.Milliseconds()) == 0 {
		node.Func, node.Args = sum.Func, sum.Args
		p.visitCall(node, s, 0)
		p.uses[window.VectorSelector.(*parser.VectorSelector).LabelMatchers[0]].divided = true
		return
	}
	if name := node.Func.Name; name == "vector" || name == "absent" || name == "absent_over_time" || len(node.Args) == 0 {
		// These make a series out of nothing.
		p.cost.room, p.cost.bred = p.cost.room+s.offspring, p.cost.bred+s.bred
	}
	switch name := node.Func.Name; {
	case ignoresValues[name]:
		s.spoiler = nil
	case !keepsMeans[name]:
		s.spoiler = node
	}
	s.stamped = node.Func.Name == "timestamp"
	for _, arg := range node.Args {
		if arg.Type() == parser.ValueTypeMatrix {
			p.visitWindow(unwrapped(arg), s, node.Func.Name, pool)
		} else {
			p.visit(arg, s)
		}
	}
}

// pools holds, for each function of a window, the aggregation that is the same function of all the meters' points.
var pools = map[string]parser.ItemType{"min_over_time": parser.MIN, "max_over_time": parser.MAX, "sum_over_time": parser.SUM}

// visitWindow visits a range selector or a subquery that is given to the function, if it has a name.
func (p *outline) visitWindow(expr parser.Expr, s scope, function string, pool parser.ItemType) {
	switch node := expr.(type) {
	case *parser.SubqueryExpr:
		inner := s
		inner.step, inner.inSubquery = max(1, cmp.Or(node.Step, subqueryStep).Milliseconds()), true
		inner.span = s.span + node.Range.Milliseconds()
		if !p.cost.addSubquery(inner.steps()) {
			return
		}
		work := inner.steps() * s.overlap(node.Range.Milliseconds()) * workOfVisit(function)
		p.cost.spend(work)
		inner.workOfSeries += work
		p.visit(node.Expr, inner)
	case *parser.MatrixSelector:
		u := use{need: needPoints, workOfSample: s.overlap(node.Range.Milliseconds()) * workOfVisit(function)}
		selector := node.VectorSelector.(*parser.VectorSelector)
		switch {
		case function == "last_over_time":
			u.need = needLast
		case ignoresValues[function]:
			u.need, u.statistic = needFigures, plan.Count
		case pools[function] != 0:
			u.need, u.statistic, u.pooled = needFigures, markedStatistic(selector), pools[function] == pool
		}
		p.note(selector, s, u)
	}
}
