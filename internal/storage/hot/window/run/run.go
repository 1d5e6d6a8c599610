package run

import (
	"encoding/binary"
	"io"
	"math"
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/bloom"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

const (
	runMagic = "WSRU"
	// A run has a filter if it holds at most one in sparseShare of its roster's meters.
	sparseShare = 4
)

// Writer writes a run. Errors of the underlying writer are reported by Close.
type Writer struct {
	file        fileWriter
	encoder     pageEncoder
	buffer      []byte
	ranks       []uint32 // for the filter, and one more once there are too many
	maxFiltered int
	pageRank    uint32 // at which the last page written begins
	rank        uint32 // of the last piece
	fields      point.FieldSet
	first, last int64
}

// NewWriter starts a run for a roster of the given length.
func NewWriter(out io.Writer, rosterLen int) *Writer {
	return &Writer{file: newFileWriter(out), maxFiltered: rosterLen / sparseShare, rank: End, first: math.MaxInt64}
}

// Add appends some rows, at least one, whose times rise. Ranks must not fall, and no point may come twice.
func (w *Writer) Add(rank, partition uint32, f word.Frame, rows []uint64) {
	if rank != w.rank {
		if w.rank = rank; len(w.ranks) <= w.maxFiltered {
			w.ranks = append(w.ranks, rank)
		}
		w.Break()
	}
	w.first, w.last = min(w.first, f.Time(rows[0])), max(w.last, f.Time(rows[len(rows)-f.Words]))
	if w.encoder.rows == 0 {
		w.encoder.begin(rank, f.Time(rows[0]))
	}
	w.encoder.add(rank, partition, f, rows)
}

// Break lets a page end here, as it may between two meters. The further rows of the last meter must be later than all its rows so far.
func (w *Writer) Break() {
	if w.encoder.rows >= pageRows || w.encoder.words >= pageWords {
		w.endPage()
	}
}

func (w *Writer) endPage() {
	for _, s := range w.encoder.sections {
		w.fields |= s.Fields
	}
	rank := w.encoder.firstRank
	w.buffer = w.encoder.encode(w.buffer[:0])
	w.file.addPage(w.buffer, rank)
	w.file.index, w.pageRank = binary.AppendUvarint(w.file.index, uint64(rank-w.pageRank)), rank
}

// Close writes the rest of the run. It does not close the io.Writer.
func (w *Writer) Close() error {
	if w.encoder.rows > 0 {
		w.endPage()
	}
	if len(w.ranks) > w.maxFiltered {
		w.ranks = nil
	}
	return w.file.close(runMagic, bloom.Of(w.ranks), uint64(bits.Len64(uint64(w.fields))), uint64(w.first), uint64(w.last))
}

// Run reads a run. It is safe for concurrent use.
type Run struct {
	file
	Roster      *Roster
	First, Last int64        // the oldest and the newest time
	Fields      int          // no row has a field from this number on
	firstRanks  []uint32     // of each page
	plain       *word.Layout // for the pages of an earlier release
}

// Open reads the index of a run. The name is for errors.
func Open(source io.ReaderAt, size int64, name string, roster *Roster) (*Run, error) {
	r := &Run{file: file{source: source, name: name}, Roster: roster}
	rank := 0
	return r, r.open(size, runMagic, maxPageBytes, func(d *varint.Reader) {
		rank += d.Below(int(roster.count) - rank)
		r.firstRanks = append(slices.Grow(r.firstRanks, r.pages()-len(r.firstRanks)), uint32(rank))
	}, func(d *varint.Reader) bool {
		r.Fields = d.Below(point.MaxFields + 1)
		r.plain = word.Plain(point.FirstFields(r.Fields))
		r.First, r.Last = int64(d.Uint()), int64(d.Uint())
		return r.pages() > 0
	})
}

// pageOf returns the first page that may have rows of a rank or a later one: the last that begins below it, if any does.
// Ranks are spread about evenly, so it searches outwards from a guess, and misses the cache only once or twice.
func (r *Run) pageOf(rank uint32) int {
	ranks := r.firstRanks
	low := min(int(uint64(rank)*uint64(len(ranks))/(uint64(r.Roster.count)+1)), len(ranks)-1)
	high := low + 1
	for reach := 4; low > 0 && ranks[low] >= rank; reach *= 4 {
		low, high = max(low-reach, 0), low
	}
	for reach := 4; high < len(ranks) && ranks[high] < rank; reach *= 4 {
		low, high = high, min(high+reach, len(ranks))
	}
	below, _ := slices.BinarySearch(ranks[low:high], rank)
	return max(low+below-1, 0)
}

// Overlaps reports whether the run may hold points stamped in [from, to).
func (r *Run) Overlaps(from, to int64) bool { return r.First < to && r.Last >= from }

// Memory returns about how many bytes the Run holds.
func (r *Run) Memory() int64 { return r.memory() + 4*int64(len(r.firstRanks)) }
