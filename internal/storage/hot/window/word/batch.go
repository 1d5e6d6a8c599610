package word

import (
	"cmp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Piece is some rows, at least one, of one meter, partition and frame. Their times rise.
type Piece struct {
	Frame
	Meter     uint32 // counted from the first of its Batch
	Partition uint32
	At, Rows  uint32 // where it begins in the Batch's words, and how many rows it has
}

// Row is the place of a point in a Batch.
type Row struct {
	Time      int64
	At, Piece uint32
}

// Batch holds the points of a few meters. They are added as pieces, in any order, and then arranged by meter and time.
type Batch struct {
	Words  []uint64
	Pieces []Piece
	rows   []Row
	lists  []list // by meter
}

// list is where one meter's rows lie.
type list struct {
	from, to uint32
	last     uint32 // its latest piece, once it has a row
	unsorted bool
	mixed    bool // its pieces may differ in layout or partition
}

// Reset leaves no pieces and no meters.
func (b *Batch) Reset() { b.Words, b.Pieces, b.lists = b.Words[:0], b.Pieces[:0], b.lists[:0] }

// Add adds a piece, unless it has no rows.
func (b *Batch) Add(meter int, partition uint32, f Frame, rows []uint64) {
	count := uint32(len(rows))
	if f.Words > 1 {
		count /= uint32(f.Words)
	}
	if count > 0 {
		b.Pieces = append(b.Pieces, Piece{f, uint32(meter), partition, uint32(len(b.Words)), count})
		b.Words = append(b.Words, rows...)
	}
}

// AddSelected adds those of a piece's rows that lie in the selector's time, or with Newest the last of them, as points of meter 0.
// It reports whether the piece has later rows.
func (b *Batch) AddSelected(partition uint32, f Frame, rows []uint64, sel *point.Selector) (later bool) {
	from := f.Search(rows, sel.From)
	to := from + f.Search(rows[from:], sel.To)
	if sel.Newest {
		from = max(from, to-f.Words)
	}
	b.Add(0, partition, f, rows[from:to])
	return to < len(rows)
}

// AddRows adds some rows of another Batch, which are in order, as points of meter 0.
func (b *Batch) AddRows(other *Batch, rows []Row) {
	for len(rows) > 0 {
		p, count := &other.Pieces[rows[0].Piece], 1
		words := uint32(p.Words)
		for count < len(rows) && rows[count].Piece == rows[0].Piece && rows[count].At == rows[count-1].At+words {
			count++
		}
		b.Add(0, p.Partition, p.Frame, other.Words[rows[0].At:rows[count-1].At+words])
		rows = rows[count:]
	}
}

// WordsOf returns the rows of one of the Pieces.
func (b *Batch) WordsOf(p *Piece) []uint64 { return b.Words[p.At:][:int(p.Rows)*p.Words] }

// Meters returns the number of meters that Arrange has listed.
func (b *Batch) Meters() int { return len(b.lists) }

// Of returns the rows of a meter, as Arrange has listed them.
func (b *Batch) Of(meter int) []Row { return b.rows[b.lists[meter].from:b.lists[meter].to] }

// Arrange lists, for each of so many meters, the rows stamped in [from, to), by time. Of the rows of a point that gained
// fields it lists the latest, which has them all.
func (b *Batch) Arrange(meters int, from, to int64) {
	b.lists = column.Resized(b.lists, meters)
	lists := b.lists
	clear(lists)
	for i := range b.Pieces {
		lists[b.Pieces[i].Meter].to += b.Pieces[i].Rows
	}
	total := uint32(0)
	for i := range lists {
		lists[i].from, lists[i].to, total = total, total, total+lists[i].to
	}
	b.rows = column.Resized(b.rows, int(total))
	b.list(from, uint64(max(to, from)-from))
	for i := range lists {
		if l := &lists[i]; l.unsorted {
			l.to = l.from + uint32(b.sort(b.rows[l.from:l.to]))
		}
	}
}

// list appends the selected rows of each piece to its meter's list.
func (b *Batch) list(from int64, span uint64) {
	rows := b.rows
	for i := range b.Pieces {
		p := &b.Pieces[i]
		l := &b.lists[p.Meter]
		start, end := l.to, l.to
		for at, stop := p.At, p.At+p.Rows*uint32(p.Words); at < stop; at += uint32(p.Words) {
			if time := p.Time(b.Words[at]); uint64(time-from) < span {
				rows[end], end = Row{time, at, uint32(i)}, end+1
			}
		}
		if end == start {
			continue
		}
		if start > l.from {
			if rows[start-1].Time >= rows[start].Time {
				l.unsorted = true
			}
			if last := &b.Pieces[l.last]; last.Layout != p.Layout || last.Partition != p.Partition {
				l.mixed = true
			}
		}
		l.to, l.last = end, uint32(i)
	}
}

// maxInsertedRows is the most rows that are sorted by insertion, which is quickest when few are out of place.
const maxInsertedRows = 256

// sort orders rows by time, keeps only the fuller of two with the same time, and returns how many are left.
func (b *Batch) sort(rows []Row) int {
	if len(rows) > maxInsertedRows {
		slices.SortFunc(rows, func(x, y Row) int { return cmp.Compare(x.Time, y.Time) })
	}
	sorted := 0
	for _, row := range rows {
		at := sorted
		for at > 0 && rows[at-1].Time > row.Time {
			at--
		}
		if at > 0 && rows[at-1].Time == row.Time {
			rows[at-1] = b.fuller(rows[at-1], row)
			continue
		}
		copy(rows[at+1:], rows[at:sorted])
		rows[at], sorted = row, sorted+1
	}
	return sorted
}

// fuller takes two rows of one point, and returns the one that has all the other's fields.
func (b *Batch) fuller(x, y Row) Row {
	var ofX, ofY point.Sparse
	b.Join(&ofX, x)
	if b.Join(&ofY, y); ofY.Fields&^ofX.Fields != 0 {
		return y
	}
	return x
}

// Join gives a point the fields of a row, and returns its partition.
func (b *Batch) Join(p *point.Sparse, row Row) (partition uint32) {
	piece := &b.Pieces[row.Piece]
	piece.Join(p, b.Words[row.At:])
	return piece.Partition
}
