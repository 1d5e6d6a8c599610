package block

import (
	"bytes"
	"errors"
	"io"
	"math"

	"github.com/veltra-grid/wattshed/internal/column"
	"github.com/veltra-grid/wattshed/internal/point"
)

// copyRows is the length from which a chunk's own header costs too little to be worth encoding it again.
const copyRows = 160

// Compact writes one file with the rows, stamped at or after from, of one or more files. Each file's times
// must all lie before the next one's. Long chunks are copied without decoding, so the bytes depend on the
// input files, and may differ from what a Writer makes of the same rows.
func Compact[T Piece](out io.Writer, files []*Reader[T], from int64) (Info, error) {
	inputs, end := make([]compactInput[T], 0, len(files)), int64(math.MinInt64)
	for _, r := range files {
		if r.info.Rows == 0 {
			continue
		}
		if r.info.From < end || r.info.Fields != files[0].info.Fields {
			return Info{}, errors.New("the blocks to compact overlap in time or differ in their fields")
		}
		input := compactInput[T]{scan: newScan(r, point.Selector{From: from, To: math.MaxInt64})}
		defer input.Close()
		if err := input.advance(); err != nil {
			return Info{}, err
		}
		inputs, end = append(inputs, input), r.info.To
	}
	w := NewWriter[T](out, files[0].info.Fields)
	for meter := leastMeter(nil, inputs); len(meter) > 0; meter = leastMeter(meter, inputs) {
		for i := range inputs {
			if err := inputs[i].moveMeter(w, meter); err != nil {
				return Info{}, err
			}
		}
	}
	return w.Close()
}

type compactInput[T Piece] struct {
	*scan[T]
	chunk *record // nil at the end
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

func (in *compactInput[T]) moveMeter(w *Writer[T], meter []byte) (err error) {
	for err == nil && in.chunk != nil && bytes.Equal(in.chunk.key.meter, meter) {
		if rows := column.Rows(in.chunk.body); rows >= copyRows && in.chunk.key.time >= in.chunks.sel.From {
			w.copyChunk(in.chunk, rows, in.chunks.file.info.To)
		} else if piece, err := in.decode(in.chunk); err != nil {
			return err
		} else if piece != nil {
			_ = w.Add(piece) // The Writer keeps its error.
		}
		err = errors.Join(w.err, in.advance())
	}
	return err
}

// copyChunk adds an encoded chunk of a file whose rows all lie below end.
func (w *Writer[T]) copyChunk(chunk *record, rows int, end int64) {
	w.cutChunk(header{meter: chunk.key.meter, partition: chunk.partition})
	w.addRecord(0, *chunk)
	w.count(rows, chunk.key.time, end-1)
	w.last = chunk.key.time
}
