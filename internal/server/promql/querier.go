package promql

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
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
	if answer.RetainedFrom != 0 {
		addOnce(&n.Infos, "points from before "+spellTime(answer.RetainedFrom/millisecond)+" have expired")
	}
}

// LostWarning names the first spans that are known to lack points.
func LostWarning(lost *query.LostError) string {
	const named = 3
	text := lost.Error()
	for _, span := range lost.Spans[:min(named, len(lost.Spans))] {
		text += fmt.Sprintf("; ids from %q up to %q, from %s until %s",
			span.Keys.Start, span.Keys.End, spellTime(span.From/millisecond), spellTime(span.Until/millisecond))
	}
	if len(lost.Spans) > named {
		text += fmt.Sprintf("; and %d more spans", len(lost.Spans)-named)
	}
	return text
}

// querier loads the series of one query.
type querier struct {
	storage.Querier
	reader   *query.Reader
	lookback time.Duration
	uses     map[*labels.Matcher]*use
	// counts holds the counts that were loaded together with sums. A mean must take both from one read,
	// since points may arrive between two.
	counts map[string][]prom.Series
	// sumsMeans is set if a mean may be taken from a sum.
	sumsMeans bool
	budget    budget
	err       error

	notes         Notes
	warnedOfMeans bool
}

// Select implements storage.Querier.
func (q *querier) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	var series []prom.Series
	if q.err == nil {
		series, q.err = q.load(ctx, hints, matchers)
	}
	if q.err != nil {
		return storage.ErrSeriesSet(q.err)
	}
	return &seriesSet{rest: series}
}

func (q *querier) load(ctx context.Context, hints *storage.SelectHints, matchers []*labels.Matcher) ([]prom.Series, error) {
	u := q.uses[matchers[0]]
	if u == nil {
		return nil, ExecutionError{errors.New("the query reads a selector that it does not spell out")}
	}
	matchers = unmarked(matchers)
	l := newLoader(q, u, q.gridOf(u, hints), choose(q.reader.View().Settings.Fields, matchers))
	key := fmt.Sprint(l.grid, u.pooled, matchers)
	series, loaded := q.counts[key]
	if !loaded || u.statistic != query.Count {
		if err := l.load(ctx); err != nil {
			return nil, err
		}
		series = l.series
	}
	if u.statistic == query.Sum {
		q.counts[key] = l.counts
	}
	for _, s := range series {
		q.budget.spend(u.workOfSeries + u.workOfSample*int64(len(s.Floats)))
	}
	return series, q.budget.check()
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
