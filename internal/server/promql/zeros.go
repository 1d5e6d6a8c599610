package promql

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/promql"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

// Prometheus takes 0 and -0 for equal, so an extreme that is zero is the first zero: by time within a series, and by id
// among meters. The stores add up points in any order, and put -0 below 0. Where that may have changed a sign, the loader
// reads the rows in order until it has seen the first zeros. journal/bugs/promql-orders-the-two-zeros.md has the cost.

// zerosLabel tells apart the series that firstZeros makes. It never shows, since they are all aggregated into one.
const zerosLabel = "__zeros__"

// cellID names a cell of one series. The meter is empty if the cell pools all meters.
type cellID struct {
	meter string
	field int
	end   int64
}

// zeroCells holds those cells of one answer whose first zero is wanted.
type zeroCells struct {
	pooled bool
	// series has the index of each cell's series.
	series map[cellID]int
	// doubtful is set if the sign of any of them may be wrong.
	doubtful bool
	// straddled is set if the bounds of any summary whose extreme is zero leave room for both zeros.
	straddled bool
}

const zerosWarning = "an extreme of zero may be 0 where it was -0, or the reverse, since a cold bucket does not show which came first; " +
	"that is so if it went cold before the upgrade to cluster format 3, or if its meter left a group and came back within it"

// warnOfZeros is for the answer that has just been read.
func (l *loader) warnOfZeros() {
	older := l.zeros.straddled && l.answer.MayHaveOlderBuckets() && !l.settings.KeepRaw
	if older || l.isExtreme() && l.answer.GuessedAZero() {
		addOnce(&l.notes.Warnings, zerosWarning)
	}
}

// noteZero takes note of a cold bucket, or a cell that the stores have reduced, whose extreme is zero.
func (l *loader) noteZero(id cellID, series int, summaries *point.FieldSummaries, row int) {
	z, least, greatest := &l.zeros, summaries.Min[row], summaries.Max[row]
	z.straddled = z.straddled || math.Signbit(least.Float()) && !math.Signbit(greatest.Float())
	if !l.reduced {
		return
	}
	doubtful := math.Signbit(least.Float()) && (l.statistic == plan.Min || l.answer.MayHoldNegativeZero())
	// A window of pooled cells takes its zero from the lowest meter in any of them, so a cell with a sure sign counts too.
	if doubtful || z.pooled {
		if z.series == nil {
			z.series = map[cellID]int{}
		}
		z.series[id], z.doubtful = series, z.doubtful || doubtful
	}
}

// settleZeros gives the zeros of the place that was just loaded the signs that Prometheus would.
func (l *loader) settleZeros(ctx context.Context, place point.Selector) error {
	if !l.zeros.doubtful {
		return nil
	}
	if !l.zeros.pooled {
		return l.findZeros(ctx, place, func(series int, zero prom.FPoint) {
			samples := l.series[series].Floats
			i, _ := slices.BinarySearchFunc(samples, zero, byTime)
			samples[i] = zero
		})
	}
	var firsts firstZeros
	if err := l.findZeros(ctx, place, func(_ int, zero prom.FPoint) { firsts.add(zero) }); err != nil {
		return err
	}
	// These come before the pooled series, so they win a tie with it, and change nothing else.
	for i, samples := range firsts.series {
		slices.SortFunc(samples, byTime)
		last := len(l.series) - 1
		metric := labels.NewBuilder(l.series[last].Metric).Set(zerosLabel, strconv.Itoa(i)).Labels()
		l.series = slices.Insert(l.series, last, prom.Series{Metric: metric, Floats: samples})
		l.budget.addSeries(l.use, metric)
		l.budget.samples += int64(len(samples))
	}
	return l.budget.checkMemory()
}

// settleZerosSoFar is settleZeros for the meters of an answer that has more to come. Its cells must not be pooled.
func (l *loader) settleZerosSoFar(ctx context.Context) error {
	answer := l.answer
	l.warnOfZeros()
	err := l.settleZeros(ctx, l.place)
	l.answer, l.zeros = answer, zeroCells{}
	return err
}

func byTime(a, b prom.FPoint) int { return cmp.Compare(a.T, b.T) }

// findZeros reads the rows of the noted cells in order of meter, then time. It passes each cell's first zero to found, and
// stops once it has them all.
func (l *loader) findZeros(ctx context.Context, place point.Selector, found func(series int, zero prom.FPoint)) (err error) {
	wanted := l.zeros.series
	if l.answer, err = l.reader.Run(ctx, plan.Plan{Scan: l.narrowToZeros(place)}); err != nil {
		return err
	}
	defer l.answer.Close()
	defer l.warnOfZeros()
	for len(wanted) > 0 {
		rows, err := l.answer.Next()
		if _, lost := errors.AsType[*query.LostError](err); rows == nil && (lost || err == nil) {
			// The answer already warns of a known loss.
			break
		} else if err != nil {
			return err
		}
		var id cellID
		if !l.zeros.pooled {
			id.meter = string(rows.Meter)
		}
		for id.field = range l.answer.Fields {
			for i := range rows.Times {
				if t, value, count := l.sample(rows, id.field, i); count > 0 && value == 0 {
					id.end = l.cellEnd(t)
					if series, ok := wanted[id]; ok {
						delete(wanted, id)
						found(series, prom.FPoint{T: id.end, F: value})
					}
				}
			}
		}
	}
	return nil
}

// narrowToZeros cuts the place down to the meters and the span of time of the noted cells.
func (l *loader) narrowToZeros(place point.Selector) point.Selector {
	meters, first, last := map[string]bool{}, int64(math.MaxInt64), int64(math.MinInt64)
	for id := range l.zeros.series {
		meters[id.meter], first, last = true, min(first, id.end), max(last, id.end)
	}
	place.From, place.To = max(place.From, after(first-l.cellWidth)), min(place.To, after(last))
	if !l.zeros.pooled {
		place.Keys, place.Meters = point.KeyRange{}, slices.Sorted(maps.Keys(meters))
	}
	return place
}

// firstZeros arranges zeros into few series, so that the first zero which any window meets, series by series, has the
// sign of the one that was added first among those in the window.
type firstZeros struct {
	series [][]prom.FPoint
	// latest is the greatest time in the last series, and mixed is set if that has both signs.
	latest int64
	mixed  bool
}

func (z *firstZeros) add(zero prom.FPoint) {
	last := len(z.series) - 1
	mixed := last >= 0 && (z.mixed || math.Signbit(zero.F) != math.Signbit(z.series[last][0].F))
	if last < 0 || mixed && zero.T < z.latest {
		z.series, z.latest, z.mixed = append(z.series, []prom.FPoint{zero}), zero.T, false
		return
	}
	z.series[last], z.latest, z.mixed = append(z.series[last], zero), max(z.latest, zero.T), mixed
}
