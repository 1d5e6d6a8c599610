package block

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Compaction joins files, each of whose times all lie before the next one's. The result is what a Writer makes
// of their merged rows, byte for byte but for the rounding in totals of long decimals. A chunk that the Writer would make again is copied without decoding.
type Compaction[T Piece] struct {
	writer *Writer[T]
	inputs []compactInput[T]
	meter  []byte // the last one that was moved; nil before the first Step
}

type compactInput[T Piece] struct {
	*scan[T]
	chunk *record // nil at the end
	// endsChunks is set if the next file starts in a later grain, so that no long chunk would grow into it.
	endsChunks bool
}

// NewCompaction prepares to add all the rows of the files to w. It must be closed, and so must w.
func NewCompaction[T Piece](w *Writer[T], files []*Reader[T]) *Compaction[T] {
	return newCompaction(w, files, point.KeyRange{})
}

func newCompaction[T Piece](w *Writer[T], files []*Reader[T], keys point.KeyRange) *Compaction[T] {
	c, grain := &Compaction[T]{writer: w}, w.shape.grain()
	w.compacting = true
	if keys != (point.KeyRange{}) {
		w.totals = nil
	}
	for _, r := range files {
		if r.info.Rows == 0 {
			continue
		}
		if n := len(c.inputs); n > 0 {
			end := c.inputs[n-1].chunks.file.info.To
			c.inputs[n-1].endsChunks = end <= point.AlignDown(r.info.From, grain)
			if end > r.info.From {
				w.err = errors.New("the blocks to join overlap in time")
			}
		}
		if r.info.Fields != w.info.Fields {
			w.err = errors.New("the blocks to join differ in their fields")
		}
		all := point.Selector{Keys: keys, From: math.MinInt64, To: math.MaxInt64}
		c.inputs = append(c.inputs, compactInput[T]{scan: newScan(r, all), endsChunks: true})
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
		if c.meter = leastMeter(c.meter, c.inputs); len(c.meter) == 0 {
			return true, nil
		}
		for i := range c.inputs {
			c.inputs[i].moveMeter(w, c.meter)
		}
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
func Compact[T Piece](out io.Writer, files []*Reader[T], keys point.KeyRange, rows int64) (info Info, rest string, err error) {
	w := NewWriter[T](out, files[0].info.Fields)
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

func (in *compactInput[T]) advance() (err error) {
	in.chunk, err = in.chunks.next()
	return err
}

// leastMeter copies the lowest id that any input has next into dst, which is empty if they have all ended.
func leastMeter[T Piece](dst []byte, inputs []compactInput[T]) []byte {
	var least []byte
	for _, in := range inputs {
		if in.chunk != nil && (least == nil || bytes.Compare(in.chunk.key.meter, least) < 0) {
			least = in.chunk.key.meter
		}
	}
	return append(dst[:0], least...)
}

// moveMeter leaves any error in the Writer.
func (in *compactInput[T]) moveMeter(w *Writer[T], meter []byte) {
	for w.err == nil && in.chunk != nil && bytes.Equal(in.chunk.key.meter, meter) {
		if rows := column.Rows(in.chunk.body); rows >= longChunk && in.endsChunks && w.wouldCut(in.chunk) {
			w.copyChunk(in.chunk, rows, in.chunks.file.info.To)
		} else if piece, err := in.decode(in.chunk); piece != nil {
			w.err = w.Add(piece)
		} else {
			w.err = cmp.Or(err, in.chunks.file.damaged(in.chunks.page, errMalformed))
		}
		if w.err == nil && !in.chunks.file.hasTotals() && w.keepsTotals() {
			w.err = in.addUp(w.totals.of(in.chunk.partition, meter, meter))
		}
		if w.err == nil {
			w.err = in.advance()
		}
	}
}

func (in *compactInput[T]) addUp(cells *Sums) error {
	if _, err := cells.addChunk(&in.codec, in.chunk, math.MinInt64, math.MaxInt64); err != nil {
		return in.chunks.file.damaged(in.chunks.page, err)
	}
	return nil
}

// wouldCut reports whether the chunk's first row would begin a chunk in w too.
func (w *Writer[T]) wouldCut(chunk *record) bool {
	held := w.shape.header(&w.pending)
	return len(held.times) == 0 || !bytes.Equal(held.meter, chunk.key.meter) || held.partition != chunk.partition ||
		w.room(held.times, []int64{chunk.key.time}) == 0
}

// copyChunk adds an encoded chunk of a file whose rows all lie below end.
func (w *Writer[T]) copyChunk(chunk *record, rows int, end int64) {
	w.cutChunk(header{meter: chunk.key.meter, partition: chunk.partition})
	w.addRecord(0, *chunk)
	w.count(rows, chunk.key.time, end-1)
	w.last = chunk.key.time
}
