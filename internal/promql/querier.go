package promql

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/veltra-grid/wattshed/internal/block"
	"github.com/veltra-grid/wattshed/internal/point"
	"github.com/veltra-grid/wattshed/internal/query"
)

const (
	millisecond = int64(time.Millisecond)
	// seriesSamples is what a series' labels and bookkeeping cost, counted in samples.
	seriesSamples = 20
)

var errTooManySamples = ExecutionError{fmt.Errorf("the query would load more than %d samples; choose fewer meters or a longer step", maxSamples)}

// querier loads the series of one query.
type querier struct {
	storage.Querier
	reader   *query.Reader
	lookback time.Duration
	// regular is set if each selector is evaluated only at the steps that its hints give.
	regular bool
	// counts holds the counts that were loaded together with sums. A mean must take both from one read,
	// since points may arrive between two.
	counts  map[string][]prom.Series
	samples int
	err     error
}

// Select implements storage.Querier.
func (q *querier) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	l := &loader{querier: q, statistic: query.Mean}
	matchers = slices.DeleteFunc(slices.Clone(matchers), func(m *labels.Matcher) bool {
		statistic, known := query.Statistics[m.Value]
		if known = known && m.Name == statisticLabel; known {
			l.statistic = statistic
		}
		return known
	})
	key := fmt.Sprint(hints.Start, hints.End, hints.Step, hints.Range, matchers)
	if counts, loaded := q.counts[key]; loaded && l.statistic == query.Count {
		return &seriesSet{rest: counts}
	}
	if q.err == nil {
		q.err = l.load(ctx, hints, choose(q.reader.View().Settings.Fields, matchers))
	}
	if q.err != nil {
		return storage.ErrSeriesSet(q.err)
	}
	if l.statistic == query.Sum {
		q.counts[key] = l.counts
	}
	return &seriesSet{rest: l.series}
}

// loader turns one selector's rows into series.
type loader struct {
	*querier
	statistic query.Statistic
	// No evaluation tells apart the samples in one cell, so each cell keeps only one. Cells are this many
	// milliseconds wide, and one ends at cellEdge.
	cellWidth, cellEdge int64
	series, counts      []prom.Series
}

func gcd(a, b int64) int64 {
	if b == 0 {
		return a
	}
	return gcd(b, a%b)
}

func (l *loader) shapeCells(hints *storage.SelectHints) {
	l.cellWidth, l.cellEdge = 1, hints.Start-1
	switch lookback := l.lookback.Milliseconds(); {
	case !l.regular:
	case hints.Range == 0:
		l.cellWidth, l.cellEdge = cmp.Or(hints.Step, lookback), l.cellEdge+lookback
	case l.statistic != query.Mean:
		l.cellWidth = gcd(hints.Range, hints.Step)
	}
}

func (l *loader) cell(t int64) int64 { return block.AlignDown(t-1-l.cellEdge, l.cellWidth) }

// after returns the first nanosecond whose sample is stamped later than the millisecond.
func after(ms int64) int64 { return min(max(ms, -1), math.MaxInt64/millisecond-1)*millisecond + 1 }

func (l *loader) load(ctx context.Context, hints *storage.SelectHints, c choice) error {
	l.shapeCells(hints)
	for _, place := range c.places {
		place.From, place.To = after(hints.Start-1), after(hints.End)
		answer, err := l.reader.Readings(ctx, query.Query{Selector: place})
		if err != nil {
			return err
		}
		if err := l.addAnswer(answer, c); err != nil {
			return err
		}
	}
	empty := func(s prom.Series) bool { return len(s.Floats) == 0 }
	l.series, l.counts = slices.DeleteFunc(l.series, empty), slices.DeleteFunc(l.counts, empty)
	return nil
}

func (l *loader) addAnswer(answer *query.Answer, c choice) error {
	defer answer.Close()
	for meter, wanted := "", false; l.samples <= maxSamples; {
		rows, err := answer.Next()
		if rows == nil {
			return err
		}
		if string(rows.Meter) != meter {
			meter = string(rows.Meter)
			if wanted = matchesAll(c.filters, meter); wanted {
				l.beginSeries(meter, answer.Fields, c.fields)
			}
		}
		if wanted {
			for i, field := range c.fields {
				l.addRows(len(l.series)-len(c.fields)+i, answer, rows, field)
			}
		}
	}
	return errTooManySamples
}

func (l *loader) beginSeries(meter string, names []string, fields []int) {
	for _, field := range fields {
		series := prom.Series{Metric: labels.FromStrings(model.MetricNameLabel, names[field], MeterLabel, meter)}
		if l.series, l.samples = append(l.series, series), l.samples+seriesSamples; l.statistic == query.Sum {
			l.counts = append(l.counts, series)
		}
	}
}

func (l *loader) addRows(series int, answer *query.Answer, rows *query.Rows, field int) {
	for i, t := range rows.Times {
		var value, count float64
		switch {
		case rows.Raw() && rows.Values[field][i] != point.Missing:
			// Rounding up keeps a point on the right side of a window's edges, which are open on the left.
			t, value, count = (t+millisecond-1)/millisecond, rows.Values[field][i].Float(), 1
			if l.statistic == query.Count {
				value = 1
			}
		case !rows.Raw() && rows.Fields[field].Counts[i] > 0:
			// A summary counts in the window that holds its last millisecond.
			summary := &rows.Fields[field]
			t, value, count = answer.End(t)/millisecond-1, l.statistic.Of(summary, i), float64(summary.Counts[i])
		default:
			continue
		}
		if l.addSample(&l.series[series], t, value); l.statistic == query.Sum {
			l.addSample(&l.counts[series], t, count)
		}
	}
}

func (l *loader) addSample(s *prom.Series, t int64, value float64) {
	n := len(s.Floats)
	if n == 0 || l.cell(t) != l.cell(s.Floats[n-1].T) {
		s.Floats, l.samples = append(s.Floats, prom.FPoint{T: t, F: value}), l.samples+1
		return
	}
	last := &s.Floats[n-1]
	switch last.T = t; l.statistic {
	case query.Min:
		last.F = min(last.F, value)
	case query.Max:
		last.F = max(last.F, value)
	case query.Sum, query.Count:
		last.F += value
	default:
		last.F = value
	}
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
