package promql

import (
	prom "github.com/prometheus/prometheus/promql"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

// cell is a sample that stands for count points up to end.
type cell struct {
	prom.FPoint
	count, end int64
}

// sample returns a row's time, its statistic, and how many values it stands for.
func (l *loader) sample(rows *query.Rows, field, i int) (t int64, value float64, count int64) {
	if !rows.Raw() {
		// A summary counts in the window that holds its last millisecond.
		summary := &rows.Fields[field]
		return (l.answer.End(rows.Times[i]) - 1) / millisecond, l.statistic.Of(summary, i), summary.Counts[i]
	}
	v := rows.Values[field][i]
	if v == point.Missing {
		return 0, 0, 0
	}
	value = 1
	if l.statistic != plan.Count {
		value = v.Float()
	}
	// Rounding up keeps a point on the right side of a window's edges, which are open on the left.
	return (rows.Times[i] + millisecond - 1) / millisecond, value, 1
}

func (l *loader) isExtreme() bool { return l.statistic == plan.Min || l.statistic == plan.Max }

func (l *loader) fold(earlier, later float64) float64 {
	if earlier == later && l.isExtreme() {
		return earlier // Prometheus keeps the first of 0 and -0
	}
	switch l.statistic {
	case plan.Min:
		return min(earlier, later)
	case plan.Max:
		return max(earlier, later)
	case plan.Sum, plan.Count:
		return earlier + later
	}
	return later
}

func (l *loader) addCell(series int, c cell) {
	if c.count == 0 {
		return
	}
	l.extend(&l.series[series], c)
	if l.statistic == plan.Sum {
		c.F = float64(c.count)
		l.extend(&l.counts[series], c)
	}
}

// extend appends the cell, or folds it into the last sample if an earlier run of rows began that cell.
func (l *loader) extend(s *prom.Series, c cell) {
	if last := len(s.Floats) - 1; last >= 0 && s.Floats[last].T > c.end-l.cellWidth {
		s.Floats[last] = prom.FPoint{T: c.T, F: l.fold(s.Floats[last].F, c.F)}
	} else {
		s.Floats = append(s.Floats, c.FPoint)
		l.budget.samples++
	}
}
