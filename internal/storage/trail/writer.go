package trail

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"
)

const (
	// A page ends with the change that takes it to pageBytes, so it stays below maxPageBytes.
	pageBytes, maxPageBytes = 64 << 10, 128 << 10
	magic                   = "WSHIST\x00\x01"
	// A footer has the size of the index with its link, that of the whole, the checksum of the former and the magic.
	footerBytes = 32
)

var compressor = sync.OnceValue(func() *zstd.Encoder {
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(maxPageBytes))
	return e
})

// saltOf returns what a segment's file adds to its checksums, or 0.
func saltOf(file any) uint64 {
	if salted, ok := file.(interface{ Salt() int64 }); ok {
		return uint64(salted.Salt())
	}
	return 0
}

// Writer appends a history to a file. It holds one page and the index.
type Writer struct {
	out io.Writer
	// earlier has the stored changes, among which the added ones go. next is the one that has been read ahead.
	earlier  Cursor
	next     *Change
	held     *Change // the last, which another may yet join
	page     encoder
	first    string // the meter with which the page begins
	index    []byte
	size     int64
	blockSum uint64 // see Linker
	err      error
}

// NewWriter begins a history that has the changes of a cursor, and those that are added.
func NewWriter(out io.Writer, earlier Cursor) *Writer {
	w := &Writer{out: out, earlier: earlier}
	if l, linked := out.(*Linker); linked {
		w.blockSum = xxhash.Sum64(l.tail)
	}
	w.next, w.err = earlier()
	return w
}

// Add takes the next change, unless that has no field. Any error is kept for Close.
func (w *Writer) Add(c *Change) {
	if len(c.Fields) > 0 {
		w.copyUpTo(c)
		w.put(c)
	}
}

// copyUpTo writes the earlier changes up to one. Given nil, it writes all.
func (w *Writer) copyUpTo(c *Change) {
	for w.err == nil && w.next != nil && (c == nil || Compare(w.next, c) <= 0) {
		if w.put(w.next); w.err == nil {
			w.next, w.err = w.earlier()
		}
	}
}

func (w *Writer) put(c *Change) {
	switch {
	case w.err != nil:
	case w.held == nil:
		w.held = c
	case Compare(w.held, c) == 0:
		w.held = w.held.followedBy(c)
	case Compare(w.held, c) > 0:
		w.err = fmt.Errorf("a change to %q at %d is out of order", c.Meter, c.Time)
	default:
		w.encodeHeld()
		if w.held = c; len(w.page.out) >= pageBytes {
			w.endPage()
		}
	}
}

func (w *Writer) encodeHeld() {
	if len(w.page.out) == 0 {
		w.first = w.held.Meter
	}
	w.page.add(w.held)
}

func (w *Writer) endPage() {
	page := compressor().EncodeAll(w.page.out, nil)
	w.index = binary.LittleEndian.AppendUint64(binary.AppendUvarint(appendText(w.index, w.first), uint64(len(page))), xxhash.Sum64(page))
	w.page = encoder{out: w.page.out[:0]}
	w.write(page)
}

func (w *Writer) write(p []byte) {
	if w.size += int64(len(p)); w.err == nil {
		_, w.err = w.out.Write(p)
	}
}

// Close returns the size of the history. With no change it writes nothing.
func (w *Writer) Close() (size int64, _ error) {
	if w.copyUpTo(nil); w.held == nil || w.err != nil {
		return 0, w.err
	}
	w.encodeHeld()
	w.endPage()
	w.write(w.index)
	end := w.link()
	covered := slices.Concat(w.index, end)
	for _, word := range []uint64{uint64(len(covered)), uint64(w.size) + uint64(linkBytes) + footerBytes, xxhash.Sum64(covered) + saltOf(w.out)} {
		end = binary.LittleEndian.AppendUint64(end, word)
	}
	w.write(append(end, magic...))
	return w.size, w.err
}
