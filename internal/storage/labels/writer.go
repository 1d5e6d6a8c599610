package labels

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"
)

// A block has at least usualBlockRows, and ends before the next id whose hash is a multiple of that. So the cuts depend on the ids
// nearby, and a change to one block seldom moves those of the others.
const usualBlockRows, maxBlockRows = 1 << 12, 1 << 15

// maxBlockBytes ends a block of long texts early.
const maxBlockBytes = 1 << 20

// Writer writes a file.
type Writer struct {
	out    io.Writer
	layout Layout
	places []int
	size   int64
	index  []byte
	// longest is the longest interval of the blocks so far, and blockLongest that of the open one. lastInterval is the cell that was read last.
	longest, blockLongest time.Duration
	lastInterval          []byte

	first  []byte
	rows   int
	bytes  int
	chunks [][]byte
	stored [][]byte
	// blockRows is usualBlockRows, unless an Import lowers it.
	blockRows int
}

// NewWriter returns a Writer of the layout's columns.
func NewWriter(out io.Writer, layout Layout) *Writer {
	return &Writer{
		out: out, layout: layout, places: layout.Places(), blockRows: usualBlockRows,
		chunks: make([][]byte, layout.chunks()), stored: make([][]byte, layout.chunks()),
	}
}

// The options are valid, so it cannot fail.
var encoder = sync.OnceValue(func() *zstd.Encoder {
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(maxBlockBytes))
	return e
})

// Add takes a meter's history, in order of time. Meters must come in order.
func (w *Writer) Add(meter []byte, rows []Row) error {
	if len(rows) > MaxRows {
		return errLongHistory(meter)
	}
	if err := w.cutBefore(meter); err != nil {
		return err
	}
	if w.rows == 0 {
		w.first = append(w.first[:0], meter...)
	}
	put := func(chunk int, text []byte) {
		w.chunks[chunk], w.bytes = append(append(w.chunks[chunk], byte(len(text))), text...), w.bytes+len(text)
	}
	for i := range rows {
		var date [8]byte
		dated := uint64(rows[i].From) << 1
		if !rows[i].hasLabels() {
			dated |= 1
		}
		binary.LittleEndian.PutUint64(date[:], dated)
		if cell := rows[i].Values[IntervalFact]; len(cell) > 0 && !bytes.Equal(cell, w.lastInterval) {
			interval, err := ParseInterval(string(cell))
			if err != nil {
				return Refusal(err.Error())
			}
			w.blockLongest, w.lastInterval = max(w.blockLongest, interval), append(w.lastInterval[:0], cell...)
		}
		put(meterChunk, meter)
		put(dateChunk, date[:(bits.Len64(dated)+7)/8])
		for column, place := range w.places {
			put(firstLabelChunk+column, rows[i].Values[place])
		}
	}
	w.rows += len(rows)
	return nil
}

func errLongHistory(meter []byte) error {
	return invalidf("meter %q would have more than the limit of %d rows", meter, MaxRows)
}

// cutBefore ends the open block if it should not have the meter.
func (w *Writer) cutBefore(meter []byte) error {
	if w.rows >= maxBlockRows || w.bytes >= maxBlockBytes || w.rows >= w.blockRows && xxhash.Sum64(meter)%uint64(w.blockRows) == 0 {
		return w.cut()
	}
	return nil
}

func (w *Writer) cut() error {
	if w.rows == 0 {
		return nil
	}
	for i, texts := range w.chunks {
		w.stored[i], w.chunks[i] = encoder().EncodeAll(texts, w.stored[i][:0]), texts[:0]
	}
	ref := blockRef{first: string(w.first), rows: w.rows, longest: w.blockLongest}
	w.rows, w.bytes, w.blockLongest, w.lastInterval = 0, 0, 0, w.lastInterval[:0]
	return w.writeBlock(&ref, w.stored)
}

func appendText(dst []byte, text string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

func appendNames(dst []byte, names []string) []byte {
	dst = append(dst, byte(len(names)))
	for _, name := range names {
		dst = appendText(dst, name)
	}
	return dst
}

func (w *Writer) writeBlock(ref *blockRef, chunks [][]byte) error {
	w.index = binary.AppendUvarint(appendText(w.index, ref.first), uint64(ref.rows))
	if len(w.layout.Facts) > 0 {
		w.index, w.longest = binary.AppendUvarint(w.index, uint64(ref.longest)), max(w.longest, ref.longest)
	}
	for _, chunk := range chunks {
		w.index = binary.AppendUvarint(binary.AppendUvarint(w.index, uint64(len(chunk))), xxhash.Sum64(chunk))
		if err := w.write(chunk); err != nil {
			return err
		}
	}
	return nil
}

// Close writes the rest of the file.
func (w *Writer) Close() error {
	if err := w.cut(); err != nil {
		return err
	}
	index, version := appendNames(nil, w.layout.Names), byte(plainVersion)
	if len(w.layout.Facts) > 0 {
		index, version = appendNames(index, w.layout.Facts), factsVersion
	}
	index = append(index, w.index...)
	footer := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(len(index))), indexHash(index, w.out))
	return w.write(slices.Concat(index, footer, []byte(magic), []byte{version}))
}

func (w *Writer) write(data []byte) error {
	n, err := w.out.Write(data)
	w.size += int64(n)
	return err
}
