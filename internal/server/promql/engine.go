// Package promql runs Prometheus's query engine over the cluster. Each field is a metric, and each meter a
// series of it with the label meter, and those of the cluster's labels that a query names.
package promql

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	prom "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const (
	// MeterLabel holds a series' meter id.
	MeterLabel = "meter"
	// Timeout bounds every query.
	Timeout = 2 * time.Minute

	// lookback is how long a sample stays current, unless cold buckets lie further apart.
	lookback = 5 * time.Minute
	// subqueryStep is the step of a subquery that names none.
	subqueryStep = time.Minute
)

// Engine evaluates PromQL. Its errors carry rpc.Invalid if the query itself is at fault.
type Engine struct {
	reader *query.Reader
	engine *prom.Engine
	// The parser rewrites what it reads, and the plain one does not.
	parser, plain parser.Parser
	// batchSamples starts as the constant, and tests lower it.
	batchSamples int64
	turns        turns
	// pushesDown lets the stores evaluate what they can. Tests turn it off, to compare the two ways.
	pushesDown bool
	// ofPoints takes each mean from the points themselves, for values whose sum could overflow.
	ofPoints *Engine
}

// NewEngine returns an Engine that reads through the reader.
func NewEngine(reader *query.Reader) *Engine {
	turns := newTurns(reader)
	e := newEngine(reader, turns, rewrites)
	e.ofPoints = newEngine(reader, turns, rewritesButMean())
	return e
}

func newEngine(reader *query.Reader, turns turns, rewrites map[string]string) *Engine {
	syntax := summaryParser{parser.NewParser(parser.Options{}), rewrites}
	return &Engine{reader: reader, parser: syntax, plain: syntax.Parser, batchSamples: batchSamples, pushesDown: true, turns: turns, engine: prom.NewEngine(prom.EngineOpts{
		Logger: slog.Default(), MaxSamples: maxSamples, Timeout: Timeout, Parser: syntax,
		EnableAtModifier: true, EnableNegativeOffset: true,
		NoStepSubqueryIntervalFn: func(int64) int64 { return subqueryStep.Milliseconds() },
	})}
}

// Request is an expression to evaluate at each Step from Start to End or, if Step is 0, once at End.
type Request struct {
	Expr       string
	Start, End time.Time
	Step       time.Duration
	Lookback   time.Duration // 0 for the default

	naming   naming
	warnings []string // of its names
	// parsed has the expression until an evaluation takes it, which may change it.
	parsed *parser.Expr
}

// ExecutionError is a fault of the query that showed only when it ran.
type ExecutionError struct{ error }

// Evaluate runs the request and passes its result to use, during which alone the result is valid.
func (e *Engine) Evaluate(ctx context.Context, r Request, use func(parser.Value, Notes)) error {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	useWarned := func(result parser.Value, notes Notes) {
		notes.Warnings = slices.Concat(r.warnings, notes.Warnings)
		use(result, notes)
	}
	err := e.evaluateAnySize(ctx, &r, useWarned)
	if errors.Is(err, errHuge) {
		return e.ofPoints.evaluateAnySize(ctx, &r, useWarned)
	}
	return err
}

// attempt runs one way of evaluating a request, with memory of its own. That may be more than once.
func (e *Engine) attempt(ctx context.Context, r *Request, way func(context.Context) error) error {
	return e.reader.Afford(ctx, func(ctx context.Context) error {
		patterns := query.NewHold(ctx)
		defer patterns.Release()
		err := checkText(patterns, r.Expr)
		if err == nil && r.parsed == nil {
			err = e.nameRequest(ctx, r)
		}
		if err != nil {
			return err
		}
		return way(ctx)
	})
}

// nameRequest parses a request, and sets its naming.
func (e *Engine) nameRequest(ctx context.Context, r *Request) error {
	expr, err := e.plain.ParseExpr(r.Expr)
	if err != nil {
		return rpc.Errorf(rpc.Invalid, "%v", err)
	}
	expected, made := namesIn(expr)
	if r.naming, r.warnings, err = e.name(ctx, expected, made...); err != nil {
		return err
	}
	r.parsed, r.warnings = &expr, append(r.warnings, e.confirmMetrics(ctx, parser.ExtractSelectors(expr))...)
	return nil
}

// parse returns a tree of the request's expression that the caller may change.
func (e *Engine) parse(r Request) (expr parser.Expr, _ error) {
	if r.parsed == nil || *r.parsed == nil {
		return e.plain.ParseExpr(r.Expr)
	}
	expr, *r.parsed = *r.parsed, nil
	return expr, nil
}

func (e *Engine) evaluateAnySize(ctx context.Context, r *Request, use func(parser.Value, Notes)) error {
	err := e.attempt(ctx, r, func(ctx context.Context) error { return e.evaluateOnStores(ctx, *r, use) })
	if !errors.Is(err, errNotPushed) {
		return err
	}
	var source *querier
	err = e.attempt(ctx, r, func(ctx context.Context) error { return e.evaluate(ctx, *r, func(q *querier) { source = q }, use) })
	if refusal := err; isTooLarge(refusal) && source.budget.samples > 0 {
		source = nil // Its series are not held any more.
		return e.attempt(ctx, r, func(ctx context.Context) error { return e.evaluateInParts(ctx, *r, refusal, use) })
	}
	return err
}

// isTooLarge reports whether the loader or Prometheus's engine has refused a query for its samples.
func isTooLarge(err error) bool {
	failed, _ := errors.AsType[ExecutionError](err)
	_, inEngine := errors.AsType[prom.ErrTooManySamples](failed.error)
	return inEngine || errors.Is(err, errTooManySamples) || errors.Is(err, errTooMuchRoom) || errors.Is(err, errTooMuchMemory)
}

// evaluateInParts is for a query that is too large, and returns that refusal if it has no parts. Aggregates that the stores can pool
// are cut only if nothing else helps, since whether they do depends on the matchers and the steps.
func (e *Engine) evaluateInParts(ctx context.Context, r Request, refusal error, use func(parser.Value, Notes)) error {
	whole := r.Expr
	for _, trustPools := range []bool{true, false} {
		expr, err := e.plain.ParseExpr(whole)
		if err != nil || namesAPart(expr) || !isTooLarge(refusal) {
			break
		}
		var parts []part
		if cut := cutParts(expr, &parts, trustPools).String(); len(parts) > 0 && cut != r.Expr {
			r.Expr = cut
			refusal = e.evaluate(ctx, r, func(q *querier) { q.parts = parts }, use)
		}
	}
	return refusal
}

// evaluate runs Prometheus's engine once, on a querier that prepare may change.
func (e *Engine) evaluate(ctx context.Context, r Request, prepare func(*querier), use func(parser.Value, Notes)) error {
	source := &querier{
		engine: e, request: r, sumsMeans: e.ofPoints != nil,
		Querier: storage.NoopQuerier(), reader: e.reader, counts: map[string][]prom.Series{},
		lookback: e.lookbackOf(r), budget: budget{hold: query.NewHold(ctx)},
	}
	defer source.close()
	prepare(source)
	q, err := e.prepare(ctx, r, source, source.lookback)
	if err != nil {
		return rpc.Errorf(rpc.Invalid, "%v", err)
	}
	defer q.Close()
	statement := q.Statement().(*parser.EvalStmt)
	if hasTinyStep(statement.Expr) {
		return rpc.Errorf(rpc.Invalid, "a subquery's step must be at least a millisecond")
	}
	p := newOutline(statement, source.outerSpoiler)
	if err := p.cost.check(); err != nil {
		return err
	}
	for _, node := range p.unfolded {
		// The loader gives a pool its zeros in order.
		if pool := poolOf(node); pool == nil || !e.choose(r.naming, unmarked(pool.LabelMatchers)).canPool() {
			defer breakTies(node)()
		}
	}
	source.uses, source.budget.staticCost = p.uses, p.cost
	if len(p.uses) == 0 {
		if err := source.awaitTurn(ctx); err != nil {
			return err
		}
	}
	result := q.Exec(ctx)
	switch source.endTurn(); {
	case source.err != nil:
		return source.err
	case result.Err == nil:
		warnings, infos := result.Warnings.AsStrings("", 0, 0)
		use(result.Value, Notes{append(source.notes.Warnings, warnings...), append(source.notes.Infos, infos...)})
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	}
	return ExecutionError{result.Err}
}

func (e *Engine) lookbackOf(r Request) time.Duration {
	return cmp.Or(r.Lookback, max(lookback, e.reader.View().Settings.ColdBucket))
}

// hasTinyStep reports whether the engine, which counts in milliseconds, would divide by zero.
func hasTinyStep(expr parser.Expr) (tiny bool) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		subquery, ok := node.(*parser.SubqueryExpr)
		tiny = tiny || ok && subquery.Step != 0 && subquery.Step < time.Millisecond
		return nil
	})
	return tiny
}

func (e *Engine) prepare(ctx context.Context, r Request, source storage.Querier, lookback time.Duration) (prom.Query, error) {
	queryable := storage.QueryableFunc(func(_, _ int64) (storage.Querier, error) { return source, nil })
	options := prom.NewPrometheusQueryOpts(false, lookback, nil)
	if r.Step == 0 {
		return e.engine.NewInstantQuery(ctx, queryable, options, r.Expr, r.End)
	}
	return e.engine.NewRangeQuery(ctx, queryable, options, r.Expr, r.Start, r.End, r.Step)
}
