package block

import (
	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// A meter has only a few recent points in each step, and finding where they end costs more than adding them. So the rows of many
// meters are laid end to end, and added in one pass if they lie in one step.

const (
	// A heap takes chunks of up to shortRows, until it has heapRows.
	shortRows, heapRows = 32, 512
)

// Divide finds the steps of the times that lie in [from, to), in any order. It gives add a step and some rows, of which it
// must take those that the sieve's Low and Length pass. Each such time is passed once.
func (s *Sums) Divide(times []int64, from, to int64, add func(step *Step, first, end int, sieve bulk.Sieve)) {
	if len(times) == 0 {
		return
	}
	sieveOf := func(step *Step) bulk.Sieve {
		low := max(step.Start, from)
		return bulk.Sieve{Low: low, Length: uint64(min(step.End, to) - low)}
	}
	earliest, latest := bulk.Extremes(times)
	t, last := max(earliest, from), min(latest, to-1)
	if t > last {
		return
	}
	only := s.At(t)
	if only.End > last {
		add(only, 0, len(times), sieveOf(only))
		return
	}
	for first, end := 0, 1; first < len(times); first, end = end, end+1 {
		if from <= times[first] && times[first] < to {
			step := s.At(times[first])
			sieve := sieveOf(step)
			for end < len(times) && uint64(times[end]-sieve.Low) < sieve.Length {
				end++
			}
			add(step, first, end, sieve)
		}
	}
}

// heap gathers short chunks whose wanted fields are all short decimals.
type heap struct {
	into     *Sums
	from, to int64
	times    []int64
	columns  []column.Scaled // by field, up to the last that is wanted; each has room for all the times
}

func newHeap(into *Sums, from, to int64) *heap {
	h := &heap{into, from, to, make([]int64, 0, heapRows+shortRows), make([]column.Scaled, column.WantedFields(into.fields, into.skip))}
	for f := range h.columns {
		h.columns[f].Integers = make([]int64, cap(h.times))
	}
	return h
}

// add takes a chunk's points in [from, to), now or by the next flush, and returns how many rows it decoded.
func (h *heap) add(c *column.Codec, chunk *record, own point.FieldSet) (int, error) {
	if point.FirstFields(len(h.columns))&^own != 0 {
		return h.into.addChunk(c, chunk, own, h.from, h.to)
	}
	if len(h.times) >= heapRows {
		h.flush()
	}
	held := len(h.times)
	if rows := column.UnpackOnto(h.times[:cap(h.times)], h.columns, held, chunk.body, chunk.key.time, h.into.skip); rows > 0 {
		h.times = h.times[:held+rows]
		return rows, nil
	}
	if rows := column.Rows(chunk.body); rows <= shortRows && h.take(c, chunk) {
		return rows, nil
	}
	return h.into.addChunk(c, chunk, own, h.from, h.to)
}

// take reports false, and keeps nothing of the chunk, if a field does not fit.
func (h *heap) take(c *column.Codec, chunk *record) bool {
	held := len(h.times)
	rows := len(c.Begin(h.times[held:held], chunk.body, chunk.key.time))
	for f := range h.columns {
		if h.into.skip.Has(f) {
			c.SkipField()
			continue
		}
		own := &h.columns[f]
		read, _ := c.ReadScaledInto(own.Integers[held:])
		if len(read.Integers) == 0 {
			return false
		}
		if read.Scale > own.Scale && held > 0 {
			h.flush()
			return h.take(c, chunk)
		}
		own.Scale = max(own.Scale, read.Scale)
		for i := held; read.Scale < own.Scale && i < held+rows; i++ {
			own.Integers[i] *= point.Pow10[own.Scale-read.Scale]
		}
	}
	if c.Err() != nil {
		return false
	}
	h.times = h.times[:held+rows]
	return true
}

func (h *heap) flush() {
	h.into.Divide(h.times, h.from, h.to, func(step *Step, first, end int, sieve bulk.Sieve) {
		rows, times := 0, h.times[first:end]
		sieve.Bits = 64
		for f, own := range h.columns {
			if !h.into.skip.Has(f) {
				rows = step.Fields[f].addSieved(times, own.Integers[first:end], own.Scale, &sieve)
			}
		}
		step.Count += int64(rows)
	})
	h.times = h.times[:0]
}
