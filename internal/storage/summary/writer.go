package summary

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

const (
	// DayOfTileBytes is about the most that a tile has for each day of its window, unless one meter's day alone is more.
	DayOfTileBytes = 32 << 10
	// These are the usual Sizes. With its last meter, a month's tile then stays under 1 MiB.
	pageBytes        = 28 << 10
	bandRows, fanOut = 128, 16
)

// Sizes say where a Writer cuts a file. Readers do not depend on them.
type Sizes struct {
	// A tile ends once it has PageBytes for each slab of the window, or PageBytes in all and TileMeters.
	PageBytes, TileMeters int
	// MaxTileBytes ends a tile even within a meter.
	MaxTileBytes int
	// The entries of tiles fill leaves of LeafBytes, which are written side by side in batches of IndexBytes.
	LeafBytes, IndexBytes int
	// The lowest totals stand for BandRows times as many rows as they have. Each higher node adds up FanOut nodes.
	BandRows, FanOut int
}

// Writer writes one file in bounded memory. After an error, every call returns that error.
type Writer struct {
	// Sizes may be changed before the first row, as tests do to give small files every part.
	Sizes Sizes
	// Kinds are those of the first fields, and may be set before the first row. New buckets and all hours keep the flows of those.
	Kinds []point.FieldKind
	// Bare is set if new flows must be bare. Changed has the fields whose bare flows were made by another kind.
	Bare    bool
	Changed point.FieldSet
	// Unstamped makes a file as cluster format 3 had them, so that tests can read one. It is set before the first row.
	Unstamped bool

	pageWriter
	footer footer
	window Window
	codec  codec
	chunk  []byte
	coded  bool // some chunk was not copied

	meter   []byte
	last    int64 // the time of the meter's last row
	pending table // its rows that are not yet a chunk; they lie in one slab
	loaded  table

	tiles  tileWriter
	totals totalsWriter
}

// pageWriter adds pages to a file.
type pageWriter struct {
	out  io.Writer
	salt int64 // see block.Salted
	size int64
	err  error
}

// writePage may scribble on the payload's spare capacity. An empty payload takes no room.
func (w *pageWriter) writePage(payload []byte) span {
	at := w.size
	if len(payload) > 0 {
		w.write(binary.LittleEndian.AppendUint32(payload, block.Checksum(payload, at+w.salt)))
	}
	return span{at, w.size - at}
}

func (w *pageWriter) write(p []byte) {
	if w.size += int64(len(p)); w.err == nil {
		_, w.err = w.out.Write(p)
	}
}

// NewWriter starts a file for a window that begins at or after the epoch.
func NewWriter(out io.Writer, window Window) *Writer {
	w := &Writer{
		Sizes:      Sizes{PageBytes: pageBytes, TileMeters: 16, MaxTileBytes: 4 << 20, LeafBytes: 4 << 10, IndexBytes: 1 << 20, BandRows: bandRows, FanOut: fanOut},
		pageWriter: pageWriter{out: out, salt: block.SaltOf(out)}, window: window,
		footer: footer{Window: window, Slab: window.slab(), Hourly: window.hourly(), Cell: window.cell()},
	}
	w.tiles.file, w.totals.file = w, w
	return w
}

// Rows returns how many rows have been added.
func (w *Writer) Rows() int64 { return w.footer.Rows }

// Add appends a piece, which it does not keep. Rows must rise by meter and then by time, and a piece has all the parts of its buckets.
func (w *Writer) Add(piece *point.Summaries) error {
	// Each slab is loaded apart, so that a long decimal costs only the rows beside it.
	for from := 0; from < len(piece.Times) && w.err == nil; {
		to := from + w.withinSlab(piece.Times[from:])
		w.loaded.load(piece, from, to)
		w.addTable(piece.Meter, &w.loaded)
		from = to
	}
	return w.err
}

// withinSlab returns how many of the times, at least one, lie in the slab of the first.
func (w *Writer) withinSlab(times []int64) int {
	n, _ := slices.BinarySearch(times, point.AlignDown(times[0], w.footer.Slab)+w.footer.Slab)
	return max(n, 1)
}

// addTable is Add for a table, which it may rescale.
func (w *Writer) addTable(meter []byte, t *table) {
	if len(t.times) == 0 || !w.admit(meter, t) {
		return
	}
	for from := 0; from < len(t.times); {
		if held := w.pending.times; len(held) > 0 && w.footer.slabOf(held[0]) != w.footer.slabOf(t.times[from]) {
			w.cutChunk()
		}
		rows, room := w.withinSlab(t.times[from:]), column.MaxRows-len(w.pending.times)
		full := rows > room
		if full {
			// The parts of a bucket stay in one chunk.
			start, _ := block.PartAt(t.times[from+room])
			rows, _ = slices.BinarySearch(t.times[from:], start)
		}
		w.pending.extend(t, from, from+rows)
		if from += rows; full {
			w.cutChunk()
		}
	}
}

// admit counts the rows of a table, and reports whether they may come next.
func (w *Writer) admit(meter []byte, t *table) bool {
	order := bytes.Compare(meter, w.meter)
	if order > 0 {
		w.endMeter()
		w.meter, w.last = append(w.meter[:0], meter...), w.window.From-1
	}
	fits := order >= 0 && len(meter) > 0 && len(meter) <= point.MaxMeterLen
	for _, stored := range t.times {
		_, part := block.PartAt(stored)
		if fits, w.last = fits && stored > w.last && part <= block.LastPiece, stored; part == block.Whole {
			w.footer.UnpartedUntil = max(w.footer.UnpartedUntil, stored+1)
		}
	}
	if w.err == nil && (!fits || w.last >= w.window.To) {
		w.err = fmt.Errorf("the summaries of meter %q from time %d are out of order, or outside their file's time", meter, t.times[0])
	}
	w.footer.Rows, w.footer.Points = w.footer.Rows+int64(len(t.times)), w.footer.Points+addUp(t.counts)
	w.footer.Fields = max(w.footer.Fields, int64(bits.Len64(uint64(t.has))))
	return w.err == nil
}

func (w *Writer) cutChunk() {
	if w.Unstamped {
		w.pending.stamps = w.pending.stamps[:0]
	}
	if len(w.pending.times) > 0 {
		w.chunk, w.coded = w.codec.encode(w.chunk[:0], &w.pending), true
		w.addChunk(w.chunk, &w.pending)
		w.pending.reset()
	}
}

// copyChunk is addTable for a table that lies in one slab, and has been coded already. It uses the table up.
func (w *Writer) copyChunk(meter, chunk []byte, t *table) {
	if w.admit(meter, t) {
		w.cutChunk()
		w.addChunk(chunk, t)
	}
}

func (w *Writer) addChunk(chunk []byte, t *table) {
	w.totals.add(w.meter, t)
	w.tiles.add(w.meter, chunk, t)
}

func (w *Writer) endMeter() {
	w.cutChunk()
	w.tiles.endMeter()
	w.totals.endMeter()
}

// Close writes the rest of the file, which may have no rows. It does not close the io.Writer.
func (w *Writer) Close() (Info, error) {
	w.endMeter()
	w.tiles.cut()
	root := w.totals.close()
	leaves := w.tiles.close()
	head, _ := binary.Append(nil, binary.LittleEndian, w.footer) // It fails only for types of no fixed size.
	size := w.writePage(append(appendSection(head, root), leaves...)).size
	written := uint16(version)
	if w.Unstamped {
		written = unstampedVersion
	}
	w.write(append(binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(nil, uint32(size)), written), magic...))
	return Info{w.size, w.footer.Rows, w.footer.Points, !w.coded}, w.err
}
