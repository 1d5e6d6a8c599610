package promql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// batchSamples is about what all the selectors of a part load for one batch.
const batchSamples = maxSamples / 8

var errNoMoreBatches = errors.New("no more batches are wanted")

// batches reads the selectors of one part. Each is a single answer from the stores, which go on reading ahead while a batch is evaluated.
type batches struct {
	ctx     context.Context // which outlasts that of each batch
	samples int64           // of a batch
	feeds   []*feed
	// sets has the series of each selector, in the order in which the engine asks for them. It has asked for so many in this batch.
	sets  []*batchSet
	asked int
	// end is the first meter after the batch, or "" for the last.
	end string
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
	b := &batches{ctx: ctx, samples: e.batchSamples}
	defer func() {
		for _, f := range b.feeds {
			f.stop()
			notes.join(f.notes)
		}
	}()
	for more := true; more; more = b.end != "" {
		var unkept error
		b.asked, b.end = 0, ""
		err := e.evaluate(ctx, r, func(q *querier) { q.batches, q.outerSpoiler = b, spoiler }, func(result parser.Value, own Notes) {
			notes.join(own)
			unkept = eachSeries(result, keep)
		})
		if err := cmp.Or(err, unkept); err != nil {
			return err
		}
		for _, f := range b.feeds {
			f.dropBefore(b.end)
		}
	}
	return nil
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
func (b *batches) next(l *loader, matchers []*labels.Matcher) (storage.SeriesSet, error) {
	q, u := l.querier, l.use
	if b.asked == len(b.sets) {
		key := fmt.Sprint(l.grid, matchers)
		i := slices.IndexFunc(b.feeds, func(f *feed) bool { return f.key == key && f.statistic == query.Sum })
		if i >= 0 && l.statistic == query.Count {
			b.sets = append(b.sets, &batchSet{batches: b, feed: b.feeds[i], loaded: &b.feeds[i].counts})
		} else {
			b.feeds = append(b.feeds, newFeed(b.ctx, l, key, b.samples/int64(len(q.uses))))
			b.sets = append(b.sets, &batchSet{batches: b, feed: b.feeds[len(b.feeds)-1], loaded: &l.series})
		}
	}
	set := b.sets[b.asked]
	set.querier, set.use, b.asked = q, u, b.asked+1
	if f := set.feed; set.loaded == &f.series {
		f.next, _ = f.resume()
		b.end = block.LowerEnd(b.end, f.next)
	}
	return set, set.feed.err
}

// newFeed gives the loader a budget and notes of its own, and makes it pause whenever it holds so many samples.
func newFeed(ctx context.Context, l *loader, key string, samples int64) *feed {
	f := &feed{loader: l, key: key}
	l.querier = new(*l.querier)
	f.resume, f.stop = iter.Pull(func(yield func(string) bool) {
		l.betweenMeters = func(next []byte) error {
			for max(l.budget.samples, l.budget.room) >= samples && len(l.series) > 0 {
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
	f.budget.samples, f.budget.room = 0, 0
	for _, s := range f.series {
		f.budget.addSeries(f.use)
		f.budget.samples += int64(len(s.Floats))
	}
}

// batchSet is a selector's series in one batch. The engine reads it only after it has asked for all the selectors, and so once
// the batch's end is known.
type batchSet struct {
	seriesSet
	batches *batches
	feed    *feed
	loaded  *[]prom.Series
	// These are the batch's own. The querier is nil once the set has been begun.
	querier *querier
	use     *use
	err     error
}

func (s *batchSet) Next() bool {
	if q := s.querier; q != nil {
		s.rest, s.querier = slices.DeleteFunc(slices.Clone((*s.loaded)[:before(*s.loaded, s.batches.end)]), isEmpty), nil
		s.err = q.charge(s.use, s.rest)
		q.err = cmp.Or(q.err, s.err)
	}
	return s.err == nil && s.seriesSet.Next()
}

func (s *batchSet) Err() error { return s.err }
