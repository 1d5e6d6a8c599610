package query

import (
	"iter"

	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Batch holds copies of runs of an answer, so that another task can use them. The zero Batch is empty.
type Batch struct {
	points, summaries Rows   // those of all the runs, end to end
	meters            []byte // each followed by its run's labels
	runs              []batchRun
	cells             int
	// coded holds the runs that were taken from an answer as its stores sent them.
	coded   []byte
	answer  *Answer
	decoded Rows
	err     error
}

// batchRun says where a run ends in its Batch, or else where some coded runs do.
type batchRun struct {
	raw, coded               bool
	meterEnd, labelsEnd, end int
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
		all.ends = append(all.ends, r.ends...)
	} else {
		if len(all.Times) == 0 {
			all.reset(nil, len(r.Fields))
		}
		for f := range r.Fields {
			d, s := &all.Fields[f], &r.Fields[f]
			d.Counts, d.Min, d.Max, d.Sum = append(d.Counts, s.Counts...), append(d.Min, s.Min...), append(d.Max, s.Max...), append(d.Sum, s.Sum...)
		}
		all.Counts = append(all.Counts, r.Counts...)
	}
	all.Times, b.meters = append(all.Times, r.Times...), append(append(b.meters, r.Meter...), r.Labels...)
	b.runs = append(b.runs, batchRun{raw: r.Raw(), meterEnd: len(b.meters) - len(r.Labels), labelsEnd: len(b.meters), end: len(all.Times)})
	b.cells += cellsOf(len(r.Times), r.Meter, max(len(r.Values), len(r.Fields)), r.Raw())
}

// cellsOf returns about how many words some rows of points or of summaries have, if each is written out with its meter.
func cellsOf(rows int, meter []byte, fields int, raw bool) int {
	if !raw {
		fields *= 4
	}
	return rows * (fields + 3 + len(meter)/8)
}

// Cells returns about how many words the rows have, if each is written out with its meter.
func (b *Batch) Cells() int { return b.cells }

// Drain yields the runs in order, each of which is valid until the next, and empties the Batch. Err reports whether it
// ended early.
func (b *Batch) Drain() iter.Seq[*Rows] {
	return func(yield func(*Rows) bool) {
		var out Rows
		meter, points, summaries, coded := 0, 0, 0, 0
		b.err = nil
		for _, run := range b.runs {
			if run.coded {
				if !b.decode(b.coded[coded:run.end], yield) {
					break
				}
				coded = run.end
				continue
			}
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
			out.Meter, out.Labels = b.meters[meter:run.meterEnd], b.meters[run.meterEnd:run.labelsEnd]
			if meter = run.labelsEnd; !yield(&out) {
				break
			}
		}
		b.points.Times, b.points.Posted, b.summaries.Times = b.points.Times[:0], b.points.Posted[:0], b.summaries.Times[:0]
		b.points.Edits, b.meters, b.runs, b.cells = b.points.Edits[:0], b.meters[:0], b.runs[:0], 0
		b.points.ends, b.coded, b.answer = b.points.ends[:0], b.coded[:0], nil
	}
}

// decode yields coded runs, and reports whether Drain should go on.
func (b *Batch) decode(body []byte, yield func(*Rows) bool) bool {
	codec := rowCodecs.Get().(*rowCodec)
	defer rowCodecs.Put(codec)
	for r := new(run); len(body) > 0; {
		if body, b.err = r.cut(body); b.err == nil {
			b.err = b.answer.decode(codec, &b.decoded, r)
		}
		if b.err != nil || !yield(&b.decoded) {
			return false
		}
	}
	return true
}

// Err returns the error with which the last Drain ended early.
func (b *Batch) Err() error { return b.err }
