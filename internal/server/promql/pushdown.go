package promql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// Most questions about hot time have one shape: a function of each meter's window, some arithmetic or a threshold, and an aggregate
// by labels. Such an expression becomes one plan.Windows, which the stores evaluate where the points lie. If it is the whole query,
// Prometheus's engine does not run at all, and otherwise it reads the result as a part. What the stores refuse, such as time that has
// just gone cold, is evaluated from the points as any other expression is. journal/promql-on-the-stores.md has the costs.

// errNotPushed says that a query must be evaluated from its points.
var errNotPushed = errors.New("the stores cannot evaluate the query")

var pushedFunctions = map[string]plan.Function{
	"last_over_time": plan.LastValue, "present_over_time": plan.Present, "count_over_time": plan.CountOf,
	"min_over_time": plan.MinOf, "max_over_time": plan.MaxOf, "sum_over_time": plan.SumOf, "avg_over_time": plan.MeanOf,
	"stdvar_over_time": plan.VarianceOf, "stddev_over_time": plan.DeviationOf,
}

var pushedOperators = map[parser.ItemType]plan.Operator{
	parser.ADD: plan.Plus, parser.SUB: plan.Minus, parser.MUL: plan.Times, parser.DIV: plan.Over, parser.POW: plan.Power, parser.MOD: plan.Modulo,
	parser.EQLC: plan.Equal, parser.NEQ: plan.Unequal, parser.LSS: plan.Below, parser.LTE: plan.AtMost, parser.GTR: plan.Above, parser.GTE: plan.AtLeast,
}

// pushed is an expression that the stores can evaluate.
type pushed struct {
	choice  choice
	windows plan.Windows
	// offset is how long before its evaluation each window ends, in milliseconds.
	offset int64
	// folding is set if the stores aggregate the series. The operations in after then apply to each group.
	folding *folding
	after   []plan.Operation
	// metric is the name of its series, if they keep one.
	metric string
}

// pusher finds the expressions of one request that the stores can evaluate.
type pusher struct {
	*Engine
	request Request
	parts   []part
	// choices are kept, since a selector is looked at from each node above it.
	choices map[*parser.VectorSelector]choice
}

func (p *pusher) choiceOf(s *parser.VectorSelector) choice {
	if _, known := p.choices[s]; !known {
		p.choices[s] = p.choose(p.request.naming, s.LabelMatchers)
	}
	return p.choices[s]
}

// evaluateOnStores fails with errNotPushed if it has not used the result.
func (e *Engine) evaluateOnStores(ctx context.Context, r Request, use func(parser.Value, Notes)) error {
	expr, err := e.parse(r)
	if err != nil || !e.pushesDown || e.reader.View().Format < cluster.FormatPlans || namesAPart(expr) {
		return errNotPushed
	}
	p := &pusher{Engine: e, request: r, choices: map[*parser.VectorSelector]choice{}}
	if whole := p.recognize(expr); whole != nil && !p.hasPool(expr) {
		return e.evaluateWhole(ctx, r, whole, use)
	}
	if expr = p.cut(expr, false); len(p.parts) == 0 {
		return errNotPushed
	}
	r.Expr = expr.String()
	if err = e.evaluate(ctx, r, func(q *querier) { q.parts = p.parts }, use); isTooLarge(err) {
		return errNotPushed
	}
	return err
}

// cut returns the expression with selectors in the place of its parts. A series for each meter of a fleet would not fit the engine,
// so such a part is cut only if it is reduced as it is read.
func (p *pusher) cut(expr parser.Expr, reduced bool) parser.Expr {
	if node, ok := unwrapped(expr).(*parser.AggregateExpr); ok && p.isPool(node) {
		return expr
	}
	if found := p.recognize(expr); found != nil && !p.hasPool(expr) && (reduced || found.isSmall()) {
		return addPart(&p.parts, part{pushed: found})
	}
	if node, ok := unwrapped(expr).(*parser.AggregateExpr); ok {
		top := topOf(node)
		if found := p.recognize(node.Expr); top != nil && found != nil && !p.hasPool(node.Expr) {
			if found.folding == nil && top.keepsNone() {
				found.windows.Best = top.signedCount()
			}
			node.Expr = addPart(&p.parts, part{pushed: found, top: top})
		} else {
			node.Expr = p.cut(node.Expr, foldingOf(node) != nil)
		}
		return expr
	}
	cutOperands(expr, func(operand parser.Expr) parser.Expr { return p.cut(operand, false) })
	return expr
}

func (p *pushed) isSmall() bool {
	isListed := len(p.choice.places) == 1 && len(p.choice.places[0].Meters) > 0
	return p.folding != nil || isListed || slices.ContainsFunc(p.windows.Then, plan.Operation.Drops)
}

// isPool reports whether the loader makes an aggregate from the totals that files keep, which is far cheaper than any scan.
func (p *pusher) isPool(node *parser.AggregateExpr) bool {
	pool := poolOf(node)
	return pool != nil && p.choiceOf(pool).canPool()
}

func (p *pusher) hasPool(expr parser.Node) bool {
	node, _ := expr.(*parser.AggregateExpr)
	return node != nil && p.isPool(node) || slices.ContainsFunc(parser.Children(expr), p.hasPool)
}

// recognize returns nil unless the stores can evaluate all of an expression.
func (p *pusher) recognize(expr parser.Expr) *pushed {
	switch node := unwrapped(expr).(type) {
	case *parser.VectorSelector:
		return p.selector(node, plan.Current, p.lookbackOf(p.request))
	case *parser.Call:
		function, known := pushedFunctions[node.Func.Name]
		if !known {
			return nil
		}
		if window, _ := unwrapped(node.Args[0]).(*parser.MatrixSelector); window != nil && window.RangeExpr == nil {
			return p.selector(window.VectorSelector.(*parser.VectorSelector), function, window.Range)
		}
	case *parser.BinaryExpr:
		operation, operand := operationOf(node)
		if operand != nil {
			return p.recognize(operand).followedBy(operation)
		}
	case *parser.AggregateExpr:
		if f := foldingOf(node); f != nil && !p.request.naming.keepsSeries(f.grouping) {
			return p.recognize(node.Expr).foldedBy(f)
		}
	}
	return nil
}

func (p *pusher) selector(s *parser.VectorSelector, function plan.Function, reach time.Duration) *pushed {
	if s.Timestamp != nil || s.StartOrEnd != 0 || s.OriginalOffsetExpr != nil || s.Anchored || s.Smoothed {
		return nil
	}
	r, found := p.request, &pushed{choice: p.choiceOf(s), offset: s.OriginalOffset.Milliseconds()}
	first, step, count := r.End.UnixMilli(), r.Step.Milliseconds(), int64(1)
	if step > 0 {
		first, count = r.Start.UnixMilli(), (r.End.UnixMilli()-r.Start.UnixMilli())/step+1
	}
	if len(found.choice.fields) != 1 || first-found.offset != after(first-found.offset)/millisecond {
		return nil
	}
	found.windows = plan.Windows{
		Field: found.choice.fields[0], Function: function, Reach: reach.Truncate(time.Millisecond),
		First: (first - found.offset) * millisecond, Count: int(count), Step: r.Step.Truncate(time.Millisecond),
	}
	if !query.CanEvaluate(found.windows) || p.reader.MayBeCold(found.windows.First-int64(reach)+1) {
		return nil
	}
	if function == plan.Current || function == plan.LastValue {
		found.metric = p.reader.View().Settings.Fields[found.windows.Field]
	}
	return found
}

// operationOf returns an operation with a constant, and its other operand. That is nil for any other.
func operationOf(node *parser.BinaryExpr) (o plan.Operation, operand parser.Expr) {
	operator, known := pushedOperators[node.Op]
	if !known {
		return o, nil
	}
	if constant, ok := constantOf(node.RHS); ok {
		return plan.Operation{Operator: operator, Constant: constant, Flag: node.ReturnBool}, node.LHS
	}
	if constant, ok := constantOf(node.LHS); ok {
		return plan.Operation{Operator: operator, Constant: constant, Flag: node.ReturnBool, Swapped: true}, node.RHS
	}
	return o, nil
}

// constantOf returns the value of an expression that has only numbers.
func constantOf(expr parser.Expr) (_ float64, isConstant bool) {
	switch node := unwrapped(expr).(type) {
	case *parser.NumberLiteral:
		return node.Val, true
	case *parser.BinaryExpr:
		operator, known := pushedOperators[node.Op]
		if !known || node.Type() != parser.ValueTypeScalar {
			return 0, false
		}
		left, hasLeft := constantOf(node.LHS)
		right, hasRight := constantOf(node.RHS)
		value, _ := plan.Apply([]plan.Operation{{Operator: operator, Constant: right, Flag: true}}, left)
		return value, hasLeft && hasRight
	}
	return 0, false
}

func (p *pushed) followedBy(o plan.Operation) *pushed {
	if p == nil {
		return nil
	}
	if !o.Drops() {
		p.metric = ""
	}
	if p.folding != nil {
		p.after = append(p.after, o)
	} else {
		p.windows.Then = append(p.windows.Then, o)
	}
	return p
}

// foldedBy needs the meters to lie in one place, since each place is a plan of its own.
func (p *pushed) foldedBy(f *folding) *pushed {
	if p == nil || p.folding != nil || len(p.choice.places) > 1 {
		return nil
	}
	p.folding, p.windows.Across, p.metric = f, f.Aggregate, ""
	return p
}

// planOf returns the plan for one of the places.
func (p *pushed) planOf(place plan.Scan, r Request) plan.Plan {
	group, windows := plan.Group{ByMeter: p.folding == nil}, p.windows
	for _, name := range r.naming.labels {
		switch {
		case p.folding == nil || p.folding.keeps(name):
			group.By = append(group.By, name)
		case windows.Function != plan.Current:
			windows.Apart = append(windows.Apart, name)
		}
	}
	return plan.Plan{Scan: place}.Where(p.choice.tests...).Grouped(group, windows)
}

// each passes every series of the result to keep, during which alone its samples are valid.
func (p *pushed) each(ctx context.Context, reader *query.Reader, r Request, notes *Notes, keep func(prom.Series) error) error {
	for _, place := range p.choice.places {
		answer, err := reader.Run(ctx, p.planOf(place, r))
		if err == nil {
			err = p.eachOf(answer, r.naming, notes, keep)
			notes.add(answer)
			answer.Close()
		}
		if rpc.CodeOf(err) == rpc.Invalid {
			return fmt.Errorf("%w: %s", errNotPushed, err.Error())
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (p *pushed) eachOf(answer *query.Answer, n naming, notes *Notes, keep func(prom.Series) error) error {
	var builder labels.ScratchBuilder
	var series prom.Series
	var key []byte
	flush := func() error {
		if len(series.Floats) == 0 {
			return nil
		}
		defer func() { series.Floats = series.Floats[:0] }()
		return keep(series)
	}
	for {
		rows, err := notes.next(answer)
		if rows == nil {
			return cmp.Or(err, flush())
		}
		// The samples of a group may come in several runs.
		if p.folding == nil || string(rows.Labels) != string(key) {
			if err := flush(); err != nil {
				return err
			}
			key = append(key[:0], rows.Labels...)
		}
		begun := len(series.Floats) > 0
		for i, sample := range rows.Samples {
			if sample, kept := plan.Apply(p.after, sample); kept {
				series.Floats = append(series.Floats, prom.FPoint{T: rows.Times[i]/millisecond + p.offset, F: sample})
			}
		}
		if !begun && len(series.Floats) > 0 {
			series.Metric = n.metric(&builder, p.metric, string(rows.Meter), answer.By, rows.Labels)
		}
	}
}

// evaluateWhole answers a query that is one pushed expression.
func (e *Engine) evaluateWhole(ctx context.Context, r Request, whole *pushed, use func(parser.Value, Notes)) error {
	var notes Notes
	spent := budget{hold: query.NewHold(ctx)}
	defer spent.hold.Release()
	vector, matrix := prom.Vector{}, prom.Matrix{}
	err := whole.each(ctx, e.reader, r, &notes, func(s prom.Series) error {
		if r.Step == 0 {
			vector = append(vector, prom.Sample{Metric: s.Metric, T: s.Floats[0].T, F: s.Floats[0].F})
		} else {
			matrix = append(matrix, prom.Series{Metric: s.Metric, Floats: slices.Clone(s.Floats)})
		}
		spent.samples, spent.labelled = spent.samples+seriesSamples+int64(len(s.Floats)), spent.labelled+int64(s.Metric.ByteSize())
		return spent.checkMemory()
	})
	defer spent.hold.Busy()()
	switch {
	case err != nil:
		return err
	case r.Step == 0:
		use(vector, notes)
	default:
		sort.Sort(matrix)
		use(matrix, notes)
	}
	return nil
}
