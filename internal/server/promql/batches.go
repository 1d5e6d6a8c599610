package promql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

const (
	// batchSamples is about what all the selectors of a part load for one batch.
	batchSamples = maxSamples / 32
	// A query evaluates batches on up to half of the router's cores, and at most maxBatches at once.
	maxBatches = 4
	// On a small router, a batch has one sample for each batchPart bytes of a query's memory.
	batchPart = 1024
)

var errNoMoreBatches = errors.New("no more batches are wanted")

// batches reads the selectors of one part. Each is a single answer from the stores, which go on reading ahead while a batch is evaluated.
type batches struct {
	ctx     context.Context // which outlasts that of each batch
	samples int64           // of a batch
	feeds   []*feed
	// selectors has the source of each, in the order in which the engine asks for them.
	selectors []selected
}

// selected is where a feed keeps the series of one selector.
type selected struct {
	feed   *feed
	series *[]prom.Series
}

// batch is one run of the engine over some of a part's meters. It has the feeds to itself until it has taken its series from them.
// The next batch is then loaded while this one is evaluated.
type batch struct {
	*batches
	sets []*batchSet // that the engine has asked for
	// end is the first meter after the batch, or "" for the last.
	end string
	// take ends its use of the feeds, and closes taken. It may be called again.
	take  func()
	taken chan struct{}
}

// feed is a loader that pauses between two meters.
type feed struct {
	*loader
	key    string
	resume func() (string, bool)
	stop   func()
	// next is the first meter that it has not loaded, or "" at the end.
	next string
	err  error
}

// evaluateInBatches passes each series of a part's result to keep, during which alone it is valid. The spoiler is that of
// the part's place in its query.
func (e *Engine) evaluateInBatches(ctx context.Context, r Request, spoiler parser.Node, notes *Notes, keep func(prom.Series) error) error {
	b := &batches{ctx: ctx, samples: min(e.batchSamples, int64(e.reader.QueryMemory()/batchPart))}
	defer func() {
		for _, f := range b.feeds {
			f.stop()
			f.budget.hold.Release()
			notes.join(f.notes)
		}
	}()
	// Each batch passes on the first error so far, once its series have been kept. So they are kept in order.
	outcome, places := make(chan error, 1), make(chan struct{}, min(maxBatches, (e.reader.Cores()+1)/2))
	outcome <- nil
	var failed atomic.Bool
	for more := true; more; {
		if places <- struct{}{}; failed.Load() {
			break
		}
		next, earlier, later := b.newBatch(), outcome, make(chan error, 1)
		awaitEarlier := sync.OnceValue(func() error { return <-earlier })
		go func() {
			err := next.evaluate(e, r, spoiler, func(result parser.Value, own Notes) error {
				if err := awaitEarlier(); err != nil {
					return err
				}
				notes.join(own)
				return eachSeries(result, keep)
			})
			failed.CompareAndSwap(false, err != nil)
			next.take()
			later <- cmp.Or(awaitEarlier(), err)
			<-places
		}()
		<-next.taken
		outcome, more = later, next.end != ""
	}
	return <-outcome
}

// evaluate runs the engine once. A panic ends only this query, as it would on the request's own task.
func (b *batch) evaluate(e *Engine, r Request, spoiler parser.Node, use func(parser.Value, Notes) error) error {
	return query.Contain(sched.Real{}, func() (useErr error) {
		err := e.evaluate(b.ctx, r, func(q *querier) { q.batch, q.outerSpoiler = b, spoiler }, func(result parser.Value, own Notes) { useErr = use(result, own) })
		return cmp.Or(err, useErr)
	})
}

func (b *batches) newBatch() *batch {
	next := &batch{batches: b, taken: make(chan struct{})}
	next.take = sync.OnceFunc(func() {
		defer close(next.taken)
		for i, set := range next.sets {
			loaded := *b.selectors[i].series
			set.rest = slices.DeleteFunc(slices.Clone(loaded[:before(loaded, next.end)]), isEmpty)
		}
		for _, f := range b.feeds {
			f.dropBefore(next.end)
		}
	})
	return next
}

func eachSeries(result parser.Value, visit func(prom.Series) error) (err error) {
	vector, _ := result.(prom.Vector)
	matrix, _ := result.(prom.Matrix)
	one := make([]prom.FPoint, 1)
	for i := 0; i < len(vector) && err == nil; i++ {
		one[0] = prom.FPoint{T: vector[i].T, F: vector[i].F}
		err = visit(prom.Series{Metric: vector[i].Metric, Floats: one})
	}
	for i := 0; i < len(matrix) && err == nil; i++ {
		err = visit(matrix[i])
	}
	return err
}

// next returns the series of the selector that the engine asks for next. The loader is a new one for that.
func (b *batch) next(l *loader, matchers []*labels.Matcher) (storage.SeriesSet, error) {
	q, u := l.querier, l.use
	if len(b.sets) == len(b.selectors) {
		key := fmt.Sprint(l.grid, matchers)
		i := slices.IndexFunc(b.feeds, func(f *feed) bool { return f.key == key && f.statistic == plan.Sum })
		if i >= 0 && l.statistic == plan.Count {
			b.selectors = append(b.selectors, selected{b.feeds[i], &b.feeds[i].counts})
		} else {
			b.feeds = append(b.feeds, newFeed(b.ctx, l, key, b.samples/int64(len(q.uses))))
			b.selectors = append(b.selectors, selected{b.feeds[len(b.feeds)-1], &l.series})
		}
	}
	source, set := b.selectors[len(b.sets)], &batchSet{querier: q, use: u}
	b.sets = append(b.sets, set)
	if f := source.feed; source.series == &f.series {
		f.next, _ = f.resume()
		b.end = block.LowerEnd(b.end, f.next)
	}
	return set, source.feed.err
}

// newFeed gives the loader a budget and notes of its own, and makes it pause whenever it holds so many samples.
func newFeed(ctx context.Context, l *loader, key string, samples int64) *feed {
	f := &feed{loader: l, key: key}
	l.querier = new(*l.querier)
	l.budget.hold = query.NewHold(ctx)
	f.resume, f.stop = iter.Pull(func(yield func(string) bool) {
		l.betweenMeters = func(next []byte) error {
			for l.budget.size() >= samples && len(l.series) > 0 {
				if err := l.settleZerosSoFar(ctx); err != nil {
					return err
				}
				wanted := false
				if l.answer.Aside(func() { wanted = yield(string(next)) }); !wanted {
					return errNoMoreBatches
				}
			}
			return nil
		}
		f.err = l.load(ctx)
	})
	return f
}

// before returns how many of the series, which are in order of meter, lie before an end.
func before(series []prom.Series, end string) int {
	return sort.Search(len(series), func(i int) bool { return end != "" && series[i].Metric.Get(MeterLabel) >= end })
}

// dropBefore forgets the series of a batch that has been evaluated.
func (f *feed) dropBefore(end string) {
	f.series, f.counts = slices.Delete(f.series, 0, before(f.series, end)), slices.Delete(f.counts, 0, before(f.counts, end))
	f.budget.samples, f.budget.room, f.budget.labelled = 0, 0, 0
	f.budget.addLoaded(f.use, f.series)
}

// batchSet is a selector's series in one batch. The engine reads it only after it has asked for all the selectors, and so once
// the batch's end is known.
type batchSet struct {
	seriesSet
	// These are the batch's own. The querier is nil once the set has been begun.
	querier *querier
	use     *use
	err     error
}

func (s *batchSet) Next() bool {
	if q := s.querier; q != nil {
		q.batch.take()
		q.budget.addLoaded(s.use, s.rest)
		if s.querier, s.err = nil, cmp.Or(q.charge(s.use, s.rest), q.budget.reserve()); s.err == nil && q.rest == nil {
			s.err = q.awaitTurn(q.batch.ctx)
		}
		q.err = cmp.Or(q.err, s.err)
	}
	return s.err == nil && s.seriesSet.Next()
}

func (s *batchSet) Err() error { return s.err }
