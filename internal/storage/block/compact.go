package block

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Compaction joins files, which may overlap in time but share no row. The result is what a Writer makes of their merged rows,
// byte for byte but for the rounding in totals of long decimals. A chunk that the Writer would make again is copied without decoding.
type Compaction[T Raw] struct {
	writer *Writer[T]
	inputs []compactInput[T]
	meter  []byte             // the last one that was moved; nil before the first Step
	queue  []*compactInput[T] // those with rows of that meter left
	part   T
	summed Columns
}

type compactInput[T Raw] struct {
	*scan[T]
	chunk *record // nil at the end
	// Once the chunk is decoded into piece, times are those of its rows that are left.
	piece *T
	rows  int
	times []int64
}

// NewCompaction prepares to add all the rows of the files to w. It must be closed, and so must w.
func NewCompaction[T Raw](w *Writer[T], files []*Reader[T]) *Compaction[T] {
	return newCompaction(w, files, point.KeyRange{})
}

func newCompaction[T Raw](w *Writer[T], files []*Reader[T], keys point.KeyRange) *Compaction[T] {
	c := &Compaction[T]{writer: w}
	w.compacting = true
	if keys != (point.KeyRange{}) {
		w.totals = nil
	}
	for _, r := range files {
		if r.info.Rows == 0 {
			continue
		}
		if r.info.Fields > w.info.Fields {
			w.err = errors.New("a block to join has more fields than the result")
		}
		all := point.Selector{Keys: keys, From: math.MinInt64, To: math.MaxInt64, Fields: w.info.Fields}
		c.inputs = append(c.inputs, compactInput[T]{scan: newScan(r, all)})
	}
	return c
}

// Step moves whole meters until it has moved the given number of rows, or is done.
func (c *Compaction[T]) Step(rows int64) (done bool, err error) {
	w := c.writer
	for i := 0; c.meter == nil && i < len(c.inputs) && w.err == nil; i++ {
		w.err = c.inputs[i].advance()
		if f := c.inputs[i].chunks.file; w.err == nil && f.hasTotals() && w.keepsTotals() {
			w.err = w.totals.addFile(f)
		}
	}
	for before := w.info.Rows; w.err == nil && w.info.Rows-before < rows; {
		c.meter = leastMeter(c.meter, c.inputs)
		if len(c.meter) == 0 {
			return true, nil
		}
		c.moveMeter()
	}
	return false, w.err
}

// Close releases the scans of the files.
func (c *Compaction[T]) Close() {
	for _, input := range c.inputs {
		input.Close()
	}
}

// Compact writes one file of the meters in keys from one or more files. After the given number of rows it stops
// at a new meter, and returns its id as rest.
func Compact[T Raw](out io.Writer, files []*Reader[T], keys point.KeyRange, rows int64) (info Info, rest string, err error) {
	w := NewWriter[T](out, MostFields(files))
	c := newCompaction(w, files, keys)
	defer c.Close()
	if _, err := c.Step(rows); err != nil {
		return Info{}, "", err
	}
	rest = string(leastMeter(nil, c.inputs))
	if rest != "" {
		w.totals = nil
	}
	info, err = w.Close()
	return info, rest, err
}

// MostFields returns how many fields the widest of the files has.
func MostFields[T Raw](files []*Reader[T]) (fields int) {
	for _, r := range files {
		fields = max(fields, r.info.Fields)
	}
	return fields
}

func (in *compactInput[T]) advance() (err error) {
	in.chunk, err = in.chunks.next()
	return err
}

// leastMeter copies the lowest id that any input has next into dst, which is empty if they have all ended.
func leastMeter[T Raw](dst []byte, inputs []compactInput[T]) []byte {
	var least []byte
	for i := range inputs {
		if in := &inputs[i]; in.chunk != nil && (least == nil || bytes.Compare(in.chunk.key.meter, least) < 0) {
			least = in.chunk.key.meter
		}
	}
	return append(dst[:0], least...)
}

func (in *compactInput[T]) has(meter []byte) bool {
	return in.chunk != nil && bytes.Equal(in.chunk.key.meter, meter)
}

// time returns that of the input's next row.
func (in *compactInput[T]) time() int64 {
	if len(in.times) > 0 {
		return in.times[0]
	}
	return in.chunk.key.time
}

// moveMeter leaves any error in the Writer.
func (c *Compaction[T]) moveMeter() {
	c.queue = c.queue[:0]
	for i := len(c.inputs) - 1; i >= 0; i-- {
		if in := &c.inputs[i]; in.has(c.meter) {
			c.enqueue(in)
		}
	}
	for w := c.writer; w.err == nil && len(c.queue) > 0; {
		last, runnerUp := len(c.queue)-1, int64(math.MaxInt64)
		in := c.queue[last]
		if last > 0 {
			runnerUp = c.queue[last-1].time()
		}
		c.queue = c.queue[:last]
		if err := c.moveBefore(in, runnerUp); err != nil {
			w.err = err
		}
		if in.has(c.meter) {
			c.enqueue(in)
		}
	}
}

// enqueue keeps the input with the earliest row last.
func (c *Compaction[T]) enqueue(in *compactInput[T]) {
	c.queue = append(c.queue, in)
	for i := len(c.queue) - 1; i > 0 && c.queue[i-1].time() < in.time(); i-- {
		c.queue[i-1], c.queue[i] = in, c.queue[i-1]
	}
}

// moveBefore moves the rows of the input's chunk that come before another input's next. A row that both have fails in the Writer.
func (c *Compaction[T]) moveBefore(in *compactInput[T], runnerUp int64) (err error) {
	w, f := c.writer, in.chunks.file
	if len(in.times) == 0 {
		if !f.hasTotals() && w.keepsTotals() {
			if err := c.addUp(in); err != nil {
				return err
			}
		}
		// A long chunk would grow into a row of the same grain.
		if rows := column.Rows(in.chunk.body); rows >= longChunk && f.info.To <= point.AlignDown(runnerUp, grain) && w.wouldCut(in.chunk) {
			w.copyChunk(in.chunk, rows, f.info)
			return in.advance()
		}
		in.piece, err = in.decode(in.chunk)
		if in.piece == nil {
			return cmp.Or(err, in.chunks.damaged(errMalformed))
		}
		_, _, in.times = w.shape.header(in.piece)
		in.rows = len(in.times)
	}
	all, rows, part := in.rows, len(in.times), in.piece
	if in.times[rows-1] >= runnerUp {
		rows, _ = slices.BinarySearch(in.times[1:], runnerUp)
		rows++
	}
	if from := all - len(in.times); rows < all {
		part = &c.part
		w.shape.view(part, in.piece, from, from+rows)
	}
	in.times = in.times[rows:]
	if err := w.Add(part); err != nil || len(in.times) > 0 {
		return err
	}
	return in.advance()
}

// addUp adds the chunk of an input that has no totals to those of the result.
func (c *Compaction[T]) addUp(in *compactInput[T]) error {
	if err := (columnsShape{}).read(&in.codec, &c.summed, in.chunk, &in.chunks.sel); err != nil {
		return in.chunks.damaged(err)
	}
	c.writer.totals.addPoints(in.chunk.partition, c.meter, &c.summed.Points, nil)
	return nil
}

// wouldCut reports whether the chunk's first row would begin a chunk in w too.
func (w *Writer[T]) wouldCut(chunk *record) bool {
	meter, partition, held := w.shape.header(&w.pending)
	return len(held) == 0 || !bytes.Equal(meter, chunk.key.meter) || partition != chunk.partition || w.room(held, []int64{chunk.key.time}) == 0
}

// copyChunk adds an encoded chunk of another file.
func (w *Writer[T]) copyChunk(chunk *record, rows int, from Info) {
	w.cutChunk(chunk.key.meter, chunk.partition)
	copied := *chunk
	copied.setFields(chunk.fieldsOf(from.Fields), w.info.Fields)
	w.addChunk(&copied, nil)
	w.count(rows, chunk.key.time, from.To-1)
	w.last = chunk.key.time
}
