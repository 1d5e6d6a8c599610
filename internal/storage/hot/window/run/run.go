package run

import (
	"encoding/binary"
	"io"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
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
	picked      []int32  // the places of the page's last rows, which are yet to be copied
	ranks       []uint32 // for the filter, and one more once there are too many
	maxFiltered int
	pageRank    uint32 // of the first row of the last page begun
	pageGap     uint32 // from the page before that
	rank        uint32 // of the last row
	first, last int64
}

// NewWriter starts a run for a roster of the given length.
func NewWriter(out io.Writer, fields, rosterLen int) *Writer {
	w := &Writer{file: fileWriter{out: out}, maxFiltered: rosterLen / sparseShare, first: math.MaxInt64}
	w.encoder.values = make([][pageRows]point.Value, fields)
	return w
}

// Add appends some rows, at least one, of a meter. Ranks must not fall, and a meter's times must rise. The rows must stay
// as they are until Release.
func (w *Writer) Add(rank uint32, rows *Rows, places []int32) {
	if len(w.ranks) <= w.maxFiltered && (len(w.ranks) == 0 || rank != w.rank) {
		w.ranks = append(w.ranks, rank)
	}
	w.first, w.last = min(w.first, rows.Times[places[0]]), max(w.last, rows.Times[places[len(places)-1]])
	e := &w.encoder
	for _, place := range places {
		partition := uint64(rows.Partitions[place])
		if e.rows == 0 {
			w.pageGap, w.pageRank, w.rank = rank-w.pageRank, rank, rank
		}
		if e.rows == 0 || rank != w.rank || partition != e.partitions[(e.pieces-1)&(pageRows-1)] {
			piece := e.pieces & (pageRows - 1)
			e.gaps[piece], e.partitions[piece], e.starts[piece] = uint64(rank-w.rank), partition, uint16(e.rows)
			e.pieces, w.rank = e.pieces+1, rank
		} else {
			e.stepped[(e.rows-e.pieces)&(pageRows-1)] = uint16(e.rows)
		}
		w.picked = append(w.picked, place)
		if e.rows++; e.rows == pageRows {
			w.Release(rows)
			w.endPage()
		}
	}
}

// Release copies what the Writer still needs of the rows that Add was given.
func (w *Writer) Release(rows *Rows) {
	e := &w.encoder
	start := e.rows - len(w.picked)
	gather(e.times[start:], rows.Times, w.picked)
	for field := range e.values {
		gather(e.values[field][start:], rows.Values[field], w.picked)
	}
	w.picked = w.picked[:0]
}

func (w *Writer) endPage() {
	w.buffer = w.encoder.encode(w.buffer[:0])
	w.file.addPage(w.buffer, w.pageRank)
	w.file.index = binary.AppendUvarint(w.file.index, uint64(w.pageGap))
}

// Close writes the rest of the run. It does not close the io.Writer.
func (w *Writer) Close() error {
	if w.encoder.rows > 0 {
		w.endPage()
	}
	if len(w.ranks) > w.maxFiltered {
		w.ranks = nil
	}
	return w.file.close(runMagic, newFilter(w.ranks), uint64(len(w.encoder.values)), uint64(w.first), uint64(w.last))
}

// Run reads a run. It is safe for concurrent use.
type Run struct {
	file
	Roster      *Roster
	First, Last int64 // the oldest and the newest time
	fields      int
	firstRanks  []uint32 // of each page
}

// Open reads the index of a run that must have the given number of fields. The name is for errors.
func Open(source io.ReaderAt, size int64, name string, roster *Roster, fields int) (*Run, error) {
	r := &Run{file: file{source: source, name: name}, Roster: roster, fields: fields}
	rank := 0
	return r, r.open(size, runMagic, maxPageBytes, func(d *varint.Reader) {
		rank += d.Below(int(roster.count) - rank)
		r.firstRanks = append(slices.Grow(r.firstRanks, r.pages()-len(r.firstRanks)), uint32(rank))
	}, func(d *varint.Reader) bool {
		written := d.Uint()
		r.First, r.Last = int64(d.Uint()), int64(d.Uint())
		return written == uint64(fields) && r.pages() > 0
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
