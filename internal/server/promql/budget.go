package promql

import (
	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/promql"

	"github.com/veltra-grid/wattshed/internal/role/query"
)

// Prometheus's engine cannot ask for memory. So a query holds what the engine will take as it loads each series, and thus before that runs.
const (
	// A sample takes sampleBytes, and loadedBytes in a list that grows.
	sampleBytes, loadedBytes = 16, 20
	// An operation has its operands and its result at once.
	levels = 2
	// mostSampleBytes is for a query at the limits of samples and of room, which cannot use all of both at once.
	mostSampleBytes = 192 << 20
)

// budget counts what the series of one query will cost the engine.
type budget struct {
	staticCost
	samples int64
	// ranked counts the bare values that quantiles keep.
	ranked int64
	// labelled is the bytes of the series' labels, with those that the query will give them.
	labelled int64
	hold     *query.Hold
}

func (b *budget) addSeries(u *use, metric labels.Labels) {
	b.samples += seriesSamples + int64(max(0, b.madeBytes-usualLabelBytes))/sampleBytes
	b.room += u.roomOfSeries
	b.labelled += (1 + u.bredOfSeries) * (int64(metric.ByteSize()) + int64(b.madeBytes))
}

func (b *budget) addLoaded(u *use, series []prom.Series) {
	for _, s := range series {
		b.addSeries(u, s.Metric)
		b.samples += int64(len(s.Floats))
	}
}

// size is about the most that the query has of any kind, counted in samples.
func (b *budget) size() int64 { return max(b.samples, b.room, b.labelled/sampleBytes) }

// checkMemory fails if the query has passed a limit, or cannot have the memory for what it has counted.
func (b *budget) checkMemory() error {
	if b.samples > maxSamples || b.ranked > maxRanked {
		return errTooManySamples
	}
	if b.room > maxRoom {
		return errTooMuchRoom
	}
	return b.reserve()
}

func (b *budget) reserve() error {
	ofSamples := loadedBytes*(b.samples+b.ranked/2) + sampleBytes*min(levels*b.room, b.room+maxSamples)
	ofLabels := levels * (b.labelled + b.bred*int64(b.madeBytes))
	return b.hold.GrowTo(int(min(mostSampleBytes, ofSamples)+ofLabels), errTooMuchMemory)
}
