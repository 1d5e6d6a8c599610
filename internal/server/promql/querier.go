package promql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

// Notes say how an answer is not exact.
type Notes struct{ Warnings, Infos []string }

func addOnce(notes *[]string, note string) {
	if !slices.Contains(*notes, note) {
		*notes = append(*notes, note)
	}
}

// add notes what an answer that has been read lacks.
func (n *Notes) add(answer *query.Answer) {
	n.join(Notes{Warnings: answer.Warnings()})
	if answer.RetainedFrom != 0 {
		addOnce(&n.Infos, "points from before "+spellTime(answer.RetainedFrom/millisecond)+" have expired")
	}
}

// next returns the next rows of an answer. A known loss ends it with a warning.
func (n *Notes) next(answer *query.Answer) (*query.Rows, error) {
	rows, err := answer.Next()
	if lost, ok := errors.AsType[*query.LostError](err); ok {
		addOnce(&n.Warnings, LostWarning(lost))
		return nil, nil
	}
	return rows, err
}

func (n *Notes) join(other Notes) {
	for _, warning := range other.Warnings {
		addOnce(&n.Warnings, warning)
	}
	for _, info := range other.Infos {
		addOnce(&n.Infos, info)
	}
}

// LostWarning names the first spans of a known loss.
func LostWarning(lost *query.LostError) string { return lost.Error() + query.NameSpans(lost.Spans) }

// querier loads the series of one query.
type querier struct {
	storage.Querier
	engine  *Engine
	request Request
	// parts are those that were cut out of the query, and batch is set if the query is one of them.
	parts        []part
	batch        *batch
	outerSpoiler parser.Node // of a part's place in its query
	reader       *query.Reader
	lookback     time.Duration
	uses         map[*labels.Matcher]*use
	// counts holds the counts that were loaded together with sums. A mean must take both from one read,
	// since points may arrive between two.
	counts map[string][]prom.Series
	// sumsMeans is set if a mean may be taken from a sum.
	sumsMeans bool
	budget    budget
	err       error
	// selected counts the selectors that have been loaded. giveTurn is set while it has a turn, and rest once it has begun to compute.
	selected       int
	giveTurn, rest func()

	notes         Notes
	warnedOfMeans bool
}

// Select implements storage.Querier.
func (q *querier) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	var set storage.SeriesSet
	if q.err == nil {
		set, q.err = q.load(ctx, hints, matchers)
	}
	if q.selected++; q.err == nil && q.selected == len(q.uses) && q.batch == nil {
		q.err = q.awaitTurn(ctx)
	}
	if q.err != nil {
		return storage.ErrSeriesSet(q.err)
	}
	return set
}

func (q *querier) load(ctx context.Context, hints *storage.SelectHints, matchers []*labels.Matcher) (storage.SeriesSet, error) {
	u := q.uses[matchers[0]]
	if u == nil {
		return nil, ExecutionError{errors.New("the query reads a selector that it does not spell out")}
	}
	if len(q.parts) > 0 && matchers[0].Name == partLabel {
		number, _ := strconv.Atoi(matchers[0].Value)
		series, err := q.loadPart(ctx, q.parts[number], u, q.gridOf(u, hints))
		return &seriesSet{rest: series}, cmp.Or(err, q.charge(u, series))
	}
	matchers = unmarked(matchers)
	l := newLoader(q, u, q.gridOf(u, hints), q.engine.choose(q.request.naming, matchers))
	if q.batch != nil {
		return q.batch.next(l, matchers)
	}
	key := fmt.Sprint(l.grid, u.pooled, matchers)
	series, loaded := q.counts[key]
	if !loaded || u.statistic != plan.Count {
		if err := l.load(ctx); err != nil {
			return nil, err
		}
		series = l.series
	}
	if u.statistic == plan.Sum {
		q.counts[key] = l.counts
	}
	return &seriesSet{rest: series}, q.charge(u, series)
}

// charge counts what the engine will spend on a selector's series.
func (q *querier) charge(u *use, series []prom.Series) error {
	for _, s := range series {
		q.budget.spend(u.workOfSeries + u.workOfSample*int64(len(s.Floats)))
	}
	return q.budget.check()
}

func (q *querier) gridOf(u *use, hints *storage.SelectHints) grid {
	g := grid{last: hints.End, step: hints.Step, reach: hints.Range}
	if g.reach == 0 {
		g.reach = q.lookback.Milliseconds()
	}
	g.first = hints.Start - 1 + g.reach
	switch {
	case u.selector.Timestamp != nil:
		g.step = 0
	case u.inSubquery:
		// A subquery is evaluated at the multiples of its step that lie after the start of its window.
		offset := u.selector.OriginalOffset.Milliseconds()
		g.first = point.AlignDown(g.first+offset, g.step) + g.step - offset
	case g.first == g.last:
		g.step = 0
	}
	return g
}

// seriesSet implements storage.SeriesSet.
type seriesSet struct {
	rest    []prom.Series
	current prom.Series
}

func (s *seriesSet) Next() bool {
	if len(s.rest) == 0 {
		return false
	}
	s.current, s.rest = s.rest[0], s.rest[1:]
	return true
}

func (s *seriesSet) At() storage.Series              { return prom.NewStorageSeries(s.current) }
func (*seriesSet) Err() error                        { return nil }
func (*seriesSet) Warnings() annotations.Annotations { return nil }
