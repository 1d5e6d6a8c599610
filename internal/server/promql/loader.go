package promql

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/promql"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const (
	millisecond = int64(time.Millisecond)
	// minSummedCell is the width, in milliseconds, from which one meter's summary is likely to cost less than its points.
	minSummedCell = 60_000
	// maxPooledCells keeps a sum over all meters within a query's memory.
	maxPooledCells = 100_000
	never          = math.MaxInt64
)

var errHuge = errors.New("a sum could overflow")

// loader turns one selector's rows into series. Its times are in milliseconds.
type loader struct {
	*querier
	*use
	grid     grid
	choice   choice
	settings *cluster.Settings
	// No evaluation tells apart the samples in one cell, so each cell keeps only one. Cells are this wide, and one ends
	// at cellEdge.
	cellWidth, cellEdge int64
	series, counts      []prom.Series
	// whole is set if each meter's series are folded into it, and then dropped.
	whole *fold

	// betweenMeters, if set, is called before the rows of each meter, when the series so far are whole.
	betweenMeters func(next []byte) error

	// The current meter has the last own of the series. It has one for each field in each of its variants, and variant is that of its last rows.
	own      int
	variants []variant
	variant  int
	// showing holds, for each field of the current meter, the series that has its last sample, or unwanted.
	showing []int

	labels labels.ScratchBuilder
	place  point.Selector
	answer *query.Answer
	// reduced is set if the answer's rows are cells, and not points and cold buckets.
	reduced bool
	zeros   zeroCells
	// atStart and atEnd are set once a window's edge has been the first or last millisecond of a cold bucket with points.
	atStart, atEnd bool
	// meanAt holds, for each field of the current meter, the evaluation that will show a bucket's mean unless a point
	// comes before it.
	meanAt []int64
	// widened holds, for each field of the current meter, the last bucket that a window has cut.
	widened          []bucket
	warnedOfWidening bool
	// magnitude is above any sum of the current meter's values.
	magnitude float64
}

// variant is a meter while the named labels have some values.
type variant struct {
	key string
	// first is the index of its first field's series, or unwanted if the selector refuses those values.
	first int
}

const unwanted = -1

func newLoader(q *querier, u *use, g grid, c choice) *loader {
	l := &loader{querier: q, use: u, grid: g, choice: c, settings: &q.reader.View().Settings, cellWidth: 1, cellEdge: g.first}
	switch u.need {
	case needLast:
		l.cellWidth = cmp.Or(g.step, g.reach)
	case needFigures:
		l.cellWidth = gcd(g.reach, g.step)
	}
	if u.folding != nil {
		l.whole = newFold(u, g, &q.budget)
	}
	return l
}

func gcd(a, b int64) int64 {
	if b == 0 {
		return a
	}
	return gcd(b, a%b)
}

// cellEnd returns the last millisecond of the cell that holds t.
func (l *loader) cellEnd(t int64) int64 {
	return l.cellEdge + point.AlignDown(t-1-l.cellEdge, l.cellWidth) + l.cellWidth
}

// after returns the first nanosecond whose sample is stamped later than the millisecond.
func after(ms int64) int64 { return min(max(ms, -1), math.MaxInt64/millisecond-1)*millisecond + 1 }

func (l *loader) load(ctx context.Context) error {
	for _, place := range l.choice.places {
		place.From, place.To, place.Skip = after(l.grid.first-l.grid.reach), after(l.grid.last), point.AllFields
		for _, field := range l.choice.fields {
			place.Skip &^= 1 << field
		}
		if place.From >= place.To {
			break
		}
		if err := l.loadPlace(ctx, place); err != nil {
			return err
		}
	}
	if l.whole != nil {
		l.series = l.whole.result()
	}
	l.series, l.counts = slices.DeleteFunc(l.series, isEmpty), slices.DeleteFunc(l.counts, isEmpty)
	return nil
}

func isEmpty(s prom.Series) bool { return len(s.Floats) == 0 }

func (l *loader) loadPlace(ctx context.Context, place point.Selector) error {
	place.Parts = true
	l.place = place
	if err := l.open(ctx, plan.Plan{Scan: place}); err != nil {
		return err
	}
	err := l.addAnswer(place)
	l.answer.Close()
	if err != nil {
		return err
	}
	if l.reduced && l.answer.ReadCold() && !l.settings.KeepRaw {
		// Cells that the stores make of cold buckets do not show which of those have points.
		l.atStart, l.atEnd = true, l.cellEdge%l.settings.ColdBucket.Milliseconds() != 0
	}
	edged := l.atEnd || l.atStart && l.answer.ReadWholeBuckets()
	if edged && (l.need == needFigures || !l.warnedOfMeans) {
		addOnce(&l.notes.Warnings, edgesWarning)
	}
	l.warnOfZeros()
	l.notes.add(l.answer)
	return l.settleZeros(ctx, place)
}

// open lets the stores reduce wide cells. A summary cannot stand for a cell's last point, nor for a part of its bucket, and raw
// points that are kept in the cold tier are more exact than its summaries.
func (l *loader) open(ctx context.Context, q plan.Plan) (err error) {
	pooled := l.pooled && l.choice.canPool() && (l.grid.last-l.grid.first+l.grid.reach)/l.cellWidth <= maxPooledCells
	cells := plan.Group{Step: time.Duration(l.cellWidth * millisecond), Origin: after(l.cellEnd(0)), ByMeter: !pooled}
	l.zeros = zeroCells{pooled: pooled}
	if l.need == needFigures && !l.settings.KeepRaw && l.cellsAreWholeBuckets() {
		cells.Lag = l.settings.ColdBucket - time.Millisecond
	}
	var reduce plan.Reduce = plan.Summary{WatchZeros: l.statistic == plan.Max}
	if l.need == needLast {
		reduce = plan.LastOfSteps{}
	}
	if q = q.Where(l.choice.tests...); !pooled && len(l.request.naming.labels) > 0 {
		// A cell may have points of two series. The points that a test refuses may end the meter's earlier series.
		q.ByMeter, q.By, q.Throughout = true, l.request.naming.labels, true
	} else if (pooled || l.cellWidth >= minSummedCell) && (cells.Lag > 0 || q.From >= l.reader.HotFrom() || l.settings.ColdURL == "") {
		l.answer, err = l.reader.Run(ctx, q.Grouped(cells, reduce))
		if rpc.CodeOf(err) != rpc.Invalid {
			l.reduced = true
			return err
		}
	}
	l.reduced = false
	l.answer, err = l.reader.Run(ctx, q)
	return err
}

func (l *loader) cellsAreWholeBuckets() bool {
	width := l.settings.ColdBucket.Milliseconds()
	return width > 0 && l.cellWidth%width == 0 && (l.cellEdge%width == 0 || (l.cellEdge+1)%width == 0)
}

func (l *loader) addAnswer(place point.Selector) error {
	for meter, begun, wanted := "", false, false; ; {
		rows, err := l.notes.next(l.answer)
		if err != nil {
			return err
		}
		if rows == nil {
			return l.endMeter(meter)
		}
		if !begun || string(rows.Meter) != meter {
			if err := l.endMeter(meter); err != nil {
				return err
			}
			if l.betweenMeters != nil {
				if err := l.betweenMeters(rows.Meter); err != nil {
					return err
				}
			}
			meter, begun = string(rows.Meter), true
			wanted = l.choice.exact || matchesAll(l.choice.filters, meter)
		}
		if wanted {
			// The rows of all the meters of a place have no id, but their series needs a label of its own.
			err = l.addRun(cmp.Or(meter, place.Keys.Start), rows)
		}
		if err := cmp.Or(err, l.budget.checkMemory()); err != nil {
			return err
		}
	}
}

func (l *loader) addRun(meter string, rows *query.Rows) (err error) {
	if len(l.variants) == 0 {
		l.widened = append(l.widened[:0], make([]bucket, len(l.answer.Fields))...)
		for range l.answer.Fields {
			l.meanAt, l.showing = append(l.meanAt, never), append(l.showing, unwanted)
		}
	}
	if len(l.variants) == 0 || l.variants[l.variant].key != string(rows.Labels) {
		if !l.plain {
			err = l.endMeans() // No later point replaces a mean in a window of the series before.
		}
		if l.variant = slices.IndexFunc(l.variants, func(v variant) bool { return v.key == string(rows.Labels) }); l.variant < 0 {
			l.beginVariant(meter, rows.Labels)
		}
	}
	for field := 0; err == nil && field < len(l.answer.Fields); field++ {
		switch first := l.variants[l.variant].first; {
		case first != unwanted:
			err = l.addRows(rows, field, first+field)
		case l.plain:
			err = l.passRows(rows, field)
		}
	}
	return err
}

func (l *loader) beginVariant(meter string, key []byte) {
	n := l.request.naming
	if l.variant = len(l.variants); !l.choice.acceptsLabels(n, key) {
		l.variants = append(l.variants, variant{string(key), unwanted})
		return
	}
	l.variants, l.own = append(l.variants, variant{string(key), len(l.series)}), l.own+len(l.answer.Fields)
	for _, name := range l.answer.Fields {
		var series prom.Series
		if l.whole == nil || !l.whole.keepsNone() {
			series.Metric = n.metric(&l.labels, name, meter, l.answer.By, key)
		}
		if l.whole != nil {
			// This reuses the memory of the last meter's samples.
			l.series = slices.Grow(l.series, 1)[:len(l.series)+1]
			l.series[len(l.series)-1].Metric = series.Metric
			continue
		}
		l.series = append(l.series, series)
		l.budget.addSeries(l.use, series.Metric)
		if l.statistic == plan.Sum {
			l.counts = append(l.counts, series)
		}
	}
}

// show notes which series has a field's sample at a time. A plain selector gives only the meter's last sample, so any other series ends then.
func (l *loader) show(field, series int, t int64) {
	if before := l.showing[field]; l.plain && before != unwanted && before != series {
		l.extend(&l.series[before], cell{prom.FPoint{T: t, F: stale}, 1, l.cellEnd(t)})
	}
	l.showing[field] = series
}

// passRows takes rows whose labels a plain selector refuses. They only end the series before them.
func (l *loader) passRows(rows *query.Rows, field int) error {
	for i := 0; i < len(rows.Times) && l.showing[field] != unwanted; i++ {
		t, _, count := l.sample(rows, field, i)
		if count == 0 {
			continue
		}
		l.show(field, unwanted, t)
		if !rows.Raw() && l.grid.cuts(bucket{rows.Times[i] / millisecond, t}) {
			return l.showMean() // The summary does not say when in its bucket the series ended.
		}
		return l.replaceMean(field, t, never)
	}
	return nil
}

// endMeans notes that no later point replaces the means so far.
func (l *loader) endMeans() (err error) {
	for field := range l.meanAt {
		err = cmp.Or(err, l.replaceMean(field, never, never))
	}
	return err
}

func (l *loader) endMeter(meter string) error {
	for i := len(l.series) - l.own; l.divided && i < len(l.series); i++ {
		for cell, count := range l.counts[i].Floats {
			l.series[i].Floats[cell].F /= count.F
		}
	}
	err := l.endMeans()
	l.meanAt, l.showing, l.variants, l.own, l.magnitude = l.meanAt[:0], l.showing[:0], l.variants[:0], 0, 0
	if err != nil || l.whole == nil {
		return err
	}
	for i := range l.series {
		s := &l.series[i]
		l.budget.spend(l.whole.add(meter, *s))
		l.budget.samples, s.Floats = l.budget.samples-int64(len(s.Floats)), s.Floats[:0]
	}
	l.series = l.series[:0]
	return cmp.Or(l.budget.checkMemory(), l.budget.check())
}

// showMean notes that a bucket's mean will stand in for points, or fails if it must not.
func (l *loader) showMean() error {
	if !l.sumsMeans {
		return ExecutionError{errors.New("a meter's values are too large to add, and cold buckets keep no other way to a mean; leave that meter out")}
	}
	if l.spoiler != nil {
		return l.spoiltError(l.settings.ColdBucket)
	}
	if !l.warnedOfMeans {
		l.notes.Warnings, l.warnedOfMeans = append(l.notes.Warnings, meansWarning(l.settings.ColdBucket)), true
	}
	return nil
}

// addRows folds one field of the rows into its series, cell by cell.
func (l *loader) addRows(rows *query.Rows, field, series int) error {
	var pending cell
	coldRows := !rows.Raw() && !l.reduced
	for i := range rows.Times {
		t, value, count := l.sample(rows, field, i)
		if count == 0 {
			continue
		}
		if l.showing[field] != series {
			l.show(field, series, t)
		}
		if value == 0 && !rows.Raw() && l.isExtreme() {
			l.noteZero(cellID{string(rows.Meter), field, t}, series, &rows.Fields[field], i)
		}
		if l.statistic == plan.Sum && l.sumsMeans {
			if l.magnitude += math.Abs(value); !(l.magnitude <= math.MaxFloat64) {
				return errHuge
			}
		}
		if cut := l.widened[field]; t <= cut.last && cut.last > 0 {
			// The rest of that bucket is hot, and its points would come after the samples that stand for it.
			return l.cutError(l.grid.reach, cut, l.settings.ColdBucket)
		}
		var err error
		// The summary of a bucket's first nanosecond is the point itself.
		if coldRows && l.answer.End(rows.Times[i]) > rows.Times[i]+1 {
			err = l.checkBucket(field, bucket{rows.Times[i] / millisecond, t})
		} else if l.meanAt[field] != never {
			err = l.replaceMean(field, t, never)
		}
		if err != nil {
			return err
		}
		if cut := l.widened[field]; cut.last == t {
			for end := range l.grid.endsWithin(cut) {
				l.addSample(series, &pending, prom.FPoint{T: end, F: value}, count)
			}
		}
		l.addSample(series, &pending, prom.FPoint{T: t, F: value}, count)
	}
	l.addCell(series, pending)
	return nil
}

// addSample folds a sample into the pending cell, or else adds that cell to its series and begins the next.
func (l *loader) addSample(series int, pending *cell, sample prom.FPoint, count int64) {
	if pending.count > 0 && sample.T <= pending.end {
		pending.T, pending.F, pending.count = sample.T, l.fold(pending.F, sample.F), pending.count+count
		return
	}
	l.addCell(series, *pending)
	*pending = cell{sample, count, l.cellEnd(sample.T)}
}

// mayWiden reports whether a window that cuts a bucket can take all of it. A chart's steps are not the user's choice, so that is better
// than a refusal. The summary is then a sample at the end of each such window too, and a sum must not meet it twice.
func (l *loader) mayWiden() bool {
	isChart := l.grid.step > 0 && !l.inSubquery
	return isChart && (l.isExtreme() || l.grid.reach <= l.grid.step)
}

// checkBucket fails if a summary of the bucket would make the answer false.
func (l *loader) checkBucket(field int, b bucket) error {
	at, met := l.grid.meets(b)
	l.atStart = l.atStart || l.grid.endsAt(b.first) || l.need == needFigures && l.grid.beginsAt(b.first)
	// A window that begins at the last millisecond does not meet the bucket, but had its latest points while they were hot.
	l.atEnd = l.atEnd || l.grid.endsAt(b.last) || l.grid.beginsAt(b.last)
	switch {
	case !met:
	case l.need == needLast:
		return l.replaceMean(field, b.first+1, at)
	case l.need == needPoints:
		return l.showMean()
	case l.grid.cuts(b) && l.mayWiden():
		if l.widened[field] = b; !l.warnedOfWidening {
			l.warnedOfWidening = true
			addOnce(&l.notes.Warnings, wideningWarning(l.settings.ColdBucket))
		}
	case l.grid.cuts(b):
		return l.cutError(l.grid.reach, b, l.settings.ColdBucket)
	}
	return nil
}

// replaceMean notes that the field has a later row from time t on, and the evaluation that will show that row's mean.
func (l *loader) replaceMean(field int, t, meanAt int64) error {
	shown := l.meanAt[field] < t
	l.meanAt[field] = meanAt
	if shown {
		return l.showMean()
	}
	return nil
}
