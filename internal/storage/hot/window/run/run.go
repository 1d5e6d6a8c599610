package run

import (
	"encoding/binary"
	"io"
	"math"
	"slices"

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
	ranks       []uint64 // for the filter, and one more once there are too many
	maxFiltered int
	pageRank    uint32 // of the first row of the last page begun
	pageGap     uint32 // from the page before that
	rank        uint32 // of the last row
	first, last int64
}

// NewWriter starts a run for a roster of the given length.
func NewWriter(out io.Writer, fields, rosterLen int) *Writer {
	w := &Writer{file: fileWriter{out: out}, maxFiltered: rosterLen / sparseShare, first: math.MaxInt64}
	w.encoder.rows = NewRows(fields)
	return w
}

// Add appends the rows [from, to), at least one, of a meter whose rows are settled. Ranks must rise.
func (w *Writer) Add(rank uint32, rows *Rows, from, to int) {
	if len(w.ranks) <= w.maxFiltered {
		w.ranks = append(w.ranks, uint64(rank))
	}
	w.first, w.last = min(w.first, rows.time(from)), max(w.last, rows.time(to-1))
	for e := &w.encoder; from < to; {
		if e.rows.Len() == 0 {
			w.pageGap, w.pageRank, w.rank = rank-w.pageRank, rank, rank
		}
		e.gaps, e.starts, w.rank = append(e.gaps, uint64(rank-w.rank)), append(e.starts, uint16(e.rows.Len())), rank
		end := rows.pieceEnd(from, min(to, from+pageRows-e.rows.Len()))
		e.rows.Append(rows, from, end)
		if from = end; e.rows.Len() == pageRows {
			w.endPage()
		}
	}
}

func (w *Writer) endPage() {
	w.buffer = w.encoder.encode(w.buffer[:0])
	w.file.addPage(w.buffer)
	w.file.index = binary.AppendUvarint(w.file.index, uint64(w.pageGap))
}

// Close writes the rest of the run. It does not close the io.Writer.
func (w *Writer) Close() error {
	if w.encoder.rows.Len() > 0 {
		w.endPage()
	}
	if len(w.ranks) > w.maxFiltered {
		w.ranks = nil
	}
	fields := w.encoder.rows.width - valueCells
	return w.file.close(runMagic, newFilter(w.ranks), uint64(fields), uint64(w.first), uint64(w.last))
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
	return r, r.open(size, runMagic, func(d *varint.Reader) {
		rank += d.Below(int(roster.count) - rank)
		r.firstRanks = append(slices.Grow(r.firstRanks, r.pages()-len(r.firstRanks)), uint32(rank))
	}, func(d *varint.Reader) bool {
		written := d.Uint()
		r.First, r.Last = int64(d.Uint()), int64(d.Uint())
		return written == uint64(fields) && r.pages() > 0
	})
}

// Overlaps reports whether the run may hold points stamped in [from, to).
func (r *Run) Overlaps(from, to int64) bool { return r.First < to && r.Last >= from }

// Memory returns about how many bytes the Run holds.
func (r *Run) Memory() int64 { return r.memory() + 4*int64(len(r.firstRanks)) }
