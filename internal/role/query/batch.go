package query

import (
	"iter"

	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Batch holds copies of runs of an answer, so that another task can use them. The zero Batch is empty.
type Batch struct {
	points, summaries Rows // those of all the runs, end to end
	meters            []byte
	runs              []batchRun
	cells             int
}

// batchRun says where a run ends in its Batch.
type batchRun struct {
	raw           bool
	meterEnd, end int
}

// Add copies a run.
func (b *Batch) Add(r *Rows) {
	all := &b.summaries
	if r.Raw() {
		all = &b.points
		if len(all.Times) == 0 {
			all.Values = column.Resized(all.Values, len(r.Values))
		}
		for f, values := range r.Values {
			all.Values[f] = append(all.Values[f][:len(all.Times)], values...)
		}
		all.Posted, all.Edits = append(all.Posted, r.Posted...), append(all.Edits, r.Edits...)
		b.cells += len(r.Times) * len(r.Values)
	} else {
		if len(all.Times) == 0 {
			all.reset(nil, len(r.Fields))
		}
		for f := range r.Fields {
			d, s := &all.Fields[f], &r.Fields[f]
			d.Counts, d.Min, d.Max, d.Sum = append(d.Counts, s.Counts...), append(d.Min, s.Min...), append(d.Max, s.Max...), append(d.Sum, s.Sum...)
		}
		all.Counts, b.cells = append(all.Counts, r.Counts...), b.cells+len(r.Times)*4*len(r.Fields)
	}
	all.Times, b.meters = append(all.Times, r.Times...), append(b.meters, r.Meter...)
	b.runs, b.cells = append(b.runs, batchRun{r.Raw(), len(b.meters), len(all.Times)}), b.cells+len(r.Times)*(3+len(r.Meter)/8)
}

// Cells returns about how many words the rows have, if each is written out with its meter.
func (b *Batch) Cells() int { return b.cells }

// Drain yields the runs in order, each of which is valid until the next, and empties the Batch.
func (b *Batch) Drain() iter.Seq[*Rows] {
	return func(yield func(*Rows) bool) {
		var out Rows
		meter, points, summaries := 0, 0, 0
		for _, run := range b.runs {
			if run.raw {
				out.view(&b.points, points, run.end)
				if len(b.points.Posted) > 0 {
					out.Posted, out.Edits = b.points.Posted[points:run.end], b.points.Edits[points:run.end]
				}
				points = run.end
			} else {
				out.view(&b.summaries, summaries, run.end)
				summaries = run.end
			}
			if out.Meter, meter = b.meters[meter:run.meterEnd], run.meterEnd; !yield(&out) {
				break
			}
		}
		b.points.Times, b.points.Posted, b.summaries.Times = b.points.Times[:0], b.points.Posted[:0], b.summaries.Times[:0]
		b.points.Edits, b.meters, b.runs, b.cells = b.points.Edits[:0], b.meters[:0], b.runs[:0], 0
	}
}
