package labels

import (
	"encoding/binary"
	"io"
	"math/bits"
	"slices"
	"sync"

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
	out   io.Writer
	names []string
	size  int64
	index []byte

	first  []byte
	rows   int
	bytes  int
	chunks [][]byte
	stored [][]byte
	// blockRows is usualBlockRows, unless an Import lowers it.
	blockRows int
}

// NewWriter returns a Writer of the named labels.
func NewWriter(out io.Writer, names []string) *Writer {
	chunks := firstLabelChunk + len(names)
	return &Writer{out: out, names: names, chunks: make([][]byte, chunks), stored: make([][]byte, chunks), blockRows: usualBlockRows}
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
		if rows[i].sameValues(new(Row)) {
			dated |= 1
		}
		binary.LittleEndian.PutUint64(date[:], dated)
		put(meterChunk, meter)
		put(dateChunk, date[:(bits.Len64(dated)+7)/8])
		for label := range w.names {
			put(firstLabelChunk+label, rows[i].Values[label])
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
	rows := w.rows
	w.rows, w.bytes = 0, 0
	return w.writeBlock(string(w.first), rows, w.stored)
}

func appendText(dst []byte, text string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

func (w *Writer) writeBlock(first string, rows int, chunks [][]byte) error {
	w.index = binary.AppendUvarint(appendText(w.index, first), uint64(rows))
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
	index := []byte{byte(len(w.names))}
	for _, name := range w.names {
		index = appendText(index, name)
	}
	index = append(index, w.index...)
	footer := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(len(index))), indexHash(index, w.out))
	return w.write(slices.Concat(index, footer, []byte(magic), []byte{formatVersion}))
}

func (w *Writer) write(data []byte) error {
	n, err := w.out.Write(data)
	w.size += int64(n)
	return err
}
