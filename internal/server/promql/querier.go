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

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const (
	millisecond = int64(time.Millisecond)
	// minSummedCell is the width, in milliseconds, from which a summary is likely to cost less than its points.
	minSummedCell = 60_000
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

// cellEnd returns the last millisecond of the cell that holds t.
func (l *loader) cellEnd(t int64) int64 {
	return l.cellEdge + point.AlignDown(t-1-l.cellEdge, l.cellWidth) + l.cellWidth
}

// after returns the first nanosecond whose sample is stamped later than the millisecond.
func after(ms int64) int64 { return min(max(ms, -1), math.MaxInt64/millisecond-1)*millisecond + 1 }

func (l *loader) load(ctx context.Context, hints *storage.SelectHints, c choice) error {
	l.shapeCells(hints)
	for _, place := range c.places {
		place.From, place.To = after(hints.Start-1), after(hints.End)
		answer, err := l.read(ctx, query.Query{Selector: place})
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

// read lets the stores reduce wide cells. A summary cannot stand for a cell's last point, and raw points that are
// kept in the cold tier are more exact than its summaries.
func (l *loader) read(ctx context.Context, q query.Query) (*query.Answer, error) {
	settings, hot := &l.reader.View().Settings, q.From >= l.reader.HotFrom()
	cells := query.Grouping{Step: time.Duration(l.cellWidth * millisecond), Origin: after(l.cellEnd(0)), ByMeter: true}
	if !settings.KeepRaw {
		cells.Lag = settings.ColdBucket - time.Millisecond
	}
	reduce := l.reader.Aggregate
	if l.statistic == query.Mean {
		reduce = l.reader.Sampled
	}
	coldFits := l.statistic != query.Mean && cells.Lag > 0 && cells.Step > settings.ColdBucket
	if l.cellWidth >= minSummedCell && (hot || coldFits) {
		if answer, err := reduce(ctx, q, cells); rpc.CodeOf(err) != rpc.Invalid {
			return answer, err
		}
	}
	return l.reader.Readings(ctx, q)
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

// addRows folds one field of the rows into a series, cell by cell.
func (l *loader) addRows(series int, answer *query.Answer, rows *query.Rows, field int) {
	var pending cell
	for i := range rows.Times {
		t, value, count := l.sample(answer, rows, field, i)
		switch {
		case count == 0:
		case pending.count > 0 && t <= pending.end:
			pending.T, pending.F, pending.count = t, l.fold(pending.F, value), pending.count+count
		default:
			l.addCell(series, pending)
			pending = cell{prom.FPoint{T: t, F: value}, count, l.cellEnd(t)}
		}
	}
	l.addCell(series, pending)
}

// cell is a sample that stands for count points up to end.
type cell struct {
	prom.FPoint
	count, end int64
}

// sample returns a row's time in milliseconds, its statistic, and how many values it stands for.
func (l *loader) sample(answer *query.Answer, rows *query.Rows, field, i int) (t int64, value float64, count int64) {
	if !rows.Raw() {
		// A summary counts in the window that holds its last millisecond.
		summary := &rows.Fields[field]
		return (answer.End(rows.Times[i]) - 1) / millisecond, l.statistic.Of(summary, i), summary.Counts[i]
	}
	v := rows.Values[field][i]
	if v == point.Missing {
		return 0, 0, 0
	}
	if value = 1; l.statistic != query.Count {
		value = v.Float()
	}
	// Rounding up keeps a point on the right side of a window's edges, which are open on the left.
	return (rows.Times[i] + millisecond - 1) / millisecond, value, 1
}

func (l *loader) fold(earlier, later float64) float64 {
	switch l.statistic {
	case query.Min:
		return min(earlier, later)
	case query.Max:
		return max(earlier, later)
	case query.Sum, query.Count:
		return earlier + later
	}
	return later
}

func (l *loader) addCell(series int, c cell) {
	if c.count == 0 {
		return
	}
	if l.extend(&l.series[series], c); l.statistic == query.Sum {
		c.F = float64(c.count)
		l.extend(&l.counts[series], c)
	}
}

// extend appends the cell, or folds it into the last sample if an earlier run of rows began that cell.
func (l *loader) extend(s *prom.Series, c cell) {
	if last := len(s.Floats) - 1; last >= 0 && s.Floats[last].T > c.end-l.cellWidth {
		s.Floats[last] = prom.FPoint{T: c.T, F: l.fold(s.Floats[last].F, c.F)}
	} else {
		s.Floats, l.samples = append(s.Floats, c.FPoint), l.samples+1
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
