package block

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"sort"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Writer writes one file in bounded memory. Its bytes depend only on the rows, not on how they were cut
// into pieces. After an error, every call returns that error.
type Writer[T Raw] struct {
	pageSink
	shape rawShape[T]
	codec encoder
	info  Info

	pending T     // rows that are not yet a chunk
	holding bool  // there are some
	last    int64 // the time of the last row
	chunk   record
	row     []byte // the body of AddRow's chunk
	chunks  *treeBuilder

	guides *guidesBuilder // nil if the file will keep none
	totals *totalsBuilder // nil if the file will keep none
	// compacting is set if a Compaction gathers the totals.
	compacting bool
	mostRows   int64 // see ExpectAtMost
}

// NewWriter starts a file whose pieces have the given number of fields. It writes a page at a time.
func NewWriter[T Raw](out io.Writer, fields int) *Writer[T] {
	w := &Writer[T]{pageSink: pageSink{out: out, salt: SaltOf(out)}, shape: shapeOf[T]().(rawShape[T]), info: Info{Fields: fields}, mostRows: math.MaxInt64}
	w.chunks, w.codec.fields = newTreeBuilder(&w.pageSink, dataPageBytes, 0), fields
	w.totals, w.guides = newTotalsBuilder(), newGuidesBuilder(&w.pageSink, &w.codec.decoder)
	return w
}

// Link makes every page prove that it belongs to this file. A file needs it on a
// disk, whose stale sectors may hold sound pages of another. It must be called before Add.
func (w *Writer[T]) Link() { w.hash = xxhash.New() }

// WithoutGuides makes the file keep no guides. It must be called before Add.
func (w *Writer[T]) WithoutGuides() {
	w.guides.roster, w.guides.lasts, w.guides.chosen = nil, nil, true
}

// WithoutTotals makes the file keep no totals. It must be called before Add, and after any SetOverlap.
func (w *Writer[T]) WithoutTotals() { w.totals = nil }

// ExpectAtMost says that the file will have no more than so many rows. That changes none of its bytes, but lets the Writer stop
// gathering totals as soon as they have too many cells to be kept.
func (w *Writer[T]) ExpectAtMost(rows int64) { w.mostRows = rows }

// Add appends a piece, which it does not keep. Rows must rise strictly by meter, then time.
func (w *Writer[T]) Add(piece *T) error {
	meter, partition, times := w.shape.header(piece)
	if w.err != nil || len(times) == 0 {
		return w.err
	}
	_, lastPartition, held := w.shape.header(&w.pending)
	order := bytes.Compare(meter, w.lastMeter())
	if err := w.check(piece, meter, times, order); err != nil {
		w.err = err
		return err
	}
	if order != 0 || partition != lastPartition || !w.holding {
		w.cutChunk(meter, partition)
		held = nil
	}
	w.count(len(times), times[0], times[len(times)-1])
	for from := 0; ; held = nil {
		to := from + w.room(held, times[from:])
		w.shape.extend(&w.pending, piece, from, to)
		if w.holding = true; to == len(times) {
			return w.err
		}
		w.cutChunk(meter, partition)
		from = to
	}
}

// AddMeter is Add for a piece with all the rows of its meter, and may change the piece. It spares a short one from being copied.
func (w *Writer[T]) AddMeter(piece *T) error {
	meter, _, times := w.shape.header(piece)
	if w.err != nil || len(times) == 0 || len(times) > longChunk || bytes.Compare(meter, w.lastMeter()) <= 0 {
		return w.Add(piece)
	}
	if w.err = w.check(piece, meter, times, 1); w.err == nil {
		w.endChunk()
		w.count(len(times), times[0], times[len(times)-1])
		w.encode(piece)
	}
	return w.err
}

// AddRow is AddMeter for a meter with one row, given the values of its fields. It spares making columns of those. It adds nothing and
// reports false if the row needs them, or Add would refuse it.
func (w *Writer[T]) AddRow(meter []byte, partition uint32, time int64, fields point.FieldSet, values []point.Value) bool {
	fits := len(meter) <= point.MaxMeterLen && time < math.MaxInt64 && fields&^point.FirstFields(w.info.Fields) == 0 && w.info.Fields <= point.FieldSetSize
	if w.err != nil || w.totals != nil || !fits || bytes.Compare(meter, w.lastMeter()) <= 0 {
		return false
	}
	var short bool
	if w.row, short = column.AppendRow(w.row[:0], values); !short {
		return false
	}
	w.endChunk()
	var chunk record
	chunk.key.meter, chunk.key.time, chunk.partition, chunk.body = meter, time, partition, w.row
	chunk.setFields(fields, w.info.Fields)
	w.count(1, time, time)
	w.addChunkOf(&chunk, nil, true)
	return true
}

// lastMeter returns the meter of the last row, which is empty before the first.
func (w *Writer[T]) lastMeter() []byte {
	if !w.holding {
		return w.chunks.levels[0].last.meter
	}
	meter, _, _ := w.shape.header(&w.pending)
	return meter
}

// endChunk encodes the pending rows, if there are any.
func (w *Writer[T]) endChunk() {
	if w.holding {
		w.cutChunk(nil, 0)
	}
}

// longChunk is the length from which a chunk's header costs little. A chunk ends when it is full, or when it is
// long and reaches a new grain of time. Files that are cut at grains therefore have the same chunks as their
// union, which lets a Compaction copy them.
const longChunk, grain = 160, int64(time.Hour)

// room returns how many of the coming rows belong in the chunk that has the held ones.
func (w *Writer[T]) room(held, coming []int64) int {
	coming = coming[:min(len(coming), column.MaxRows-len(held))]
	short := longChunk - len(held)
	if max(short, 0) >= len(coming) {
		return len(coming)
	}
	var reached int64 // the time of a row at which the chunk is long
	if short > 0 {
		reached = coming[short-1]
	} else {
		reached = held[len(held)-1]
	}
	if point.AlignDown(coming[len(coming)-1], grain) <= reached {
		return len(coming)
	}
	return sort.Search(len(coming), func(i int) bool { return point.AlignDown(coming[i], grain) > reached })
}

// AddAll adds all that the cursor yields, and closes the cursor.
func (w *Writer[T]) AddAll(cursor point.Cursor[T]) error {
	return Each(cursor, w.Add)
}

// AddSome adds about so many more rows from the cursor, and reports whether that has ended.
func (w *Writer[T]) AddSome(cursor point.Cursor[T], rows int64) (done bool, _ error) {
	for before := w.info.Rows; w.info.Rows-before < rows; {
		piece, err := cursor.Next()
		if piece == nil {
			return err == nil, err
		}
		if err := w.Add(piece); err != nil {
			return false, err
		}
	}
	return false, nil
}

// check refuses a piece that would spoil the file. order compares its meter with the last one.
func (w *Writer[T]) check(piece *T, meter []byte, times []int64, order int) error {
	if len(meter) == 0 || len(meter) > point.MaxMeterLen || !w.shape.fits(piece, w.info.Fields) {
		return fmt.Errorf("meter %q or its fields do not fit a block of %d fields", meter, w.info.Fields)
	}
	risen := 1
	for risen < len(times) && times[risen] > times[risen-1] {
		risen++
	}
	if order < 0 || order == 0 && times[0] <= w.last || risen < len(times) || times[len(times)-1] == math.MaxInt64 {
		return fmt.Errorf("the rows of meter %q from time %d are out of order", meter, times[0])
	}
	return nil
}

func (w *Writer[T]) count(rows int, first, last int64) {
	if w.info.Rows == 0 {
		w.info.From, w.info.To = first, last+1
	}
	w.info.From, w.info.To = min(w.info.From, first), max(w.info.To, last+1)
	w.info.Rows += int64(rows)
	w.last = last
}

// cutChunk encodes the pending rows, and makes room for those of a meter and partition.
func (w *Writer[T]) cutChunk(nextMeter []byte, nextPartition uint32) {
	w.encode(&w.pending)
	w.holding = false
	w.shape.reset(&w.pending, nextMeter, nextPartition, w.info.Fields)
}

// encode makes a chunk of some rows, if there are any.
func (w *Writer[T]) encode(rows *T) {
	if meter, partition, times := w.shape.header(rows); len(times) > 0 {
		chunk := &w.chunk
		body, points := w.shape.write(&w.codec, chunk.body[:0], rows)
		chunk.key.meter, chunk.key.time, chunk.partition, chunk.body = meter, times[0], partition, body
		chunk.setFields(points.Fields, w.info.Fields)
		w.addChunk(chunk, points)
		if !w.compacting && w.keepsTotals() {
			w.totals.addPoints(partition, meter, points, w.codec.Sums(points))
		}
	}
}

// keepsTotals gives the totals up if they have grown too large.
func (w *Writer[T]) keepsTotals() bool {
	if w.totals != nil && (w.totals.tooLarge() || int64(w.totals.cells())*rowsPerCell >= w.mostRows) {
		w.totals = nil
	}
	return w.totals != nil
}

// addChunk takes an encoded chunk, and its points if they are at hand.
func (w *Writer[T]) addChunk(chunk *record, points *column.Points) {
	w.addChunkOf(chunk, points, !bytes.Equal(chunk.key.meter, w.chunks.levels[0].last.meter))
}

func (w *Writer[T]) addChunkOf(chunk *record, points *column.Points, newMeter bool) {
	w.chunks.add(0, chunk)
	if w.guides != nil {
		w.guides.add(chunk, points, newMeter)
	}
}

// Close writes the rest of the file, which may have no rows. It does not close the io.Writer.
func (w *Writer[T]) Close() (Info, error) {
	w.cutChunk(nil, 0)
	page, levels := w.chunks.closeBelowRoot()
	f := footer{Kind: w.shape.kind(), Fields: uint8(w.info.Fields), Levels: levels, Rows: w.info.Rows, From: w.info.From, To: w.info.To}
	var sums links
	if w.guides != nil {
		w.guides.close(&f, &sums)
	}
	if w.keepsTotals() && w.info.Rows > int64(w.totals.cells())*rowsPerCell {
		totals := w.totals.write(w.linked(), func(payload []byte) span { return w.writePage(&pageBuilder{bytes: payload}, 0) })
		f.TotalsAt, f.TotalsSize, sums.Totals = totals.offset, totals.size, totals.sum
	}
	root, version := w.writePage(page, 0), uint16(wideVersion)
	f.RootSize, sums.Root = uint32(root.size), root.sum
	page.bytes, _ = binary.Append(page.bytes, binary.LittleEndian, f) // It fails only for types of no fixed size.
	if w.linked() {
		version, sums.Anchor = linkedVersion, disk.AnchorOf(w.hash)
		page.bytes, _ = binary.Append(page.bytes, binary.LittleEndian, sums)
	}
	w.write(appendTrailer(nil, int(w.writePage(page, 0).size), version))
	w.info.Size = w.size
	return w.info, w.err
}
