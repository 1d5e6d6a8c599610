package annex

import (
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/bloom"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

// Looking up a lone late point, or one of an invented id, reads a page of every annex of its time, and hardly ever finds it. So the leader
// builds a Bloom filter for an annex in which searches keep finding nothing. Each such search pays for about as much building as it
// has cost, so an annex that is soon merged, or seldom searched, gets little of that work.

const (
	// The filters may take one part in filterShare of the room for vacancies.
	filterShare = 3
	// Adding a page's points to a filter costs about as much as searching that page so often.
	filterCost = 2
	// The filter of an annex with over denseRows for each meter holds only its meters, and not its points.
	denseRows = 32
)

// filters holds those of one group's annexes.
type filters struct {
	room   int64 // in bytes
	byName map[string]*filter
}

// A filter tells most points that an annex lacks from those that it has. A nil filter admits all, and is never built.
type filter struct {
	all         *filters
	used        bool // since the last dropUnused
	rows, pages int64
	keys        int64 // rows, or the meters of a dense annex
	owed        int64 // the rows that build may still add, as paid for by missed

	points bloom.Filter // nil until it is begun
	next   string       // the meters below it have been added
	whole  bool
}

// of returns the filter of an annex.
func (fs *filters) of(annex *File) *filter {
	if fs.byName == nil {
		fs.byName = map[string]*filter{}
	}
	f := fs.byName[annex.Name]
	if f == nil {
		f = &filter{all: fs, rows: annex.points.Info().Rows, pages: annex.Bytes/disk.BlockBytes + 1}
		if f.keys = annex.points.Meters(); f.keys == 0 || f.rows <= denseRows*f.keys {
			f.keys = f.rows
		}
		fs.byName[annex.Name] = f
	}
	f.used = true
	return f
}

// dropUnused forgets the filters that have not been asked for since the last call.
func (fs *filters) dropUnused() {
	maps.DeleteFunc(fs.byName, func(_ string, f *filter) bool {
		unused := !f.used
		if f.used = false; unused {
			fs.room += 8 * int64(len(f.points))
		}
		return unused
	})
}

func (f *filter) keyOf(meterHash uint64, time int64) uint64 {
	if f.keys < f.rows {
		return meterHash
	}
	return meterHash + uint64(time)
}

// admits reports whether the annex may have a point of a meter at any of some times.
func (f *filter) admits(meterHash uint64, times []int64) bool {
	if f == nil || !f.whole {
		return true
	}
	if f.keys < f.rows {
		times = times[:1]
	}
	return slices.ContainsFunc(times, func(time int64) bool { return f.points.Admits(f.keyOf(meterHash, time)) })
}

// missed notes that one scan of the annex has looked for so many meters in vain.
func (f *filter) missed(meters int) {
	if f != nil && meters > 0 {
		f.owed += min(int64(meters), f.pages) * f.rows / f.pages / filterCost
	}
}

// build adds as many of the annex's rows as have been paid for, if there is room for the filter.
func (f *filter) build(annex *Source, job *admit.Job) error {
	if f == nil || f.whole || f.owed < min(f.rows, pauseRows) {
		return nil
	}
	if words := bloom.Words(int(f.keys)); f.points == nil {
		if 8*int64(words) > f.all.room {
			f.owed = 0
			return nil
		}
		f.points, f.all.room = make(bloom.Filter, words), f.all.room-8*int64(words)
	}
	rows := annex.Scan(point.Selector{Keys: point.KeyRange{Start: f.next}, To: math.MaxInt64, Skip: point.AllFields})
	defer rows.Close()
	for last, work := uint64(0), 0; ; {
		series, err := rows.Next()
		if series == nil {
			f.whole = err == nil
			return err
		}
		hash := xxhash.Sum64(series.Meter)
		if f.owed <= 0 && hash != last {
			f.next = string(series.Meter)
			return nil
		}
		for _, time := range series.Times {
			f.points.Add(f.keyOf(hash, time))
		}
		last, f.owed = hash, f.owed-int64(len(series.Times))
		if work += len(series.Times) + pieceWork; work >= pauseRows {
			work = 0
			job.Yield()
		}
	}
}
