package block

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// An Overlap returns the fields of a row that some other file has too, given all the columns of its piece. Sums leave out those
// values, and count a row as a point only if it has none.
type Overlap func(rows *column.Points, row int) point.FieldSet

// SetOverlap makes the file's totals leave out an overlap, and all columns but the first few fields. It must come before the first Add.
func (w *Writer[T]) SetOverlap(overlap Overlap, fields int) {
	w.totals.overlap, w.totals.summed = overlap, point.FirstFields(fields)
}

// WithOverlap returns a Reader of the same file whose sums leave out the overlap that it was written with.
func (r *Reader[T]) WithOverlap(overlap Overlap) *Reader[T] {
	other := *r
	other.overlap = overlap
	return &other
}

// addOwn adds the wanted fields of some rows, each in its slot, but for an overlap. That may be nil.
func (s *Sums) addOwn(rows *column.Points, overlap Overlap, wanted point.FieldSet, slot func(field int) int) {
	for from, to := 0, 0; from < len(rows.Times); from = to {
		var shared point.FieldSet
		if to = len(rows.Times); overlap != nil {
			for shared, to = overlap(rows, from), from+1; to < len(rows.Times) && overlap(rows, to) == shared; {
				to++
			}
		}
		s.count(rows.Times, from, to)
		for i := 0; shared != 0 && i < len(s.runs); i++ {
			s.runs[i].step.Count -= int64(s.runs[i].to - s.runs[i].from)
		}
		columns := rows.Columns
		for field := range rows.Fields.All() {
			if (wanted &^ shared).Has(field) {
				s.addScaled(slot(field), columns[0])
			}
			columns = columns[1:]
		}
	}
}

// addOverlapping is addScanned for a file with an overlap.
func (p *SumPlan) addOverlapping(sel point.Selector, into *Sums, wanted func(partition uint32, meter []byte) bool) error {
	fields := point.FirstFields(p.file.info.Fields)
	sel.Fields, sel.Skip = 0, sel.Skip&fields
	whole := AsColumns(p.file)
	whole.info.Fields = whole.columns
	return Each(whole.Scan(sel), func(piece *Columns) error {
		if wanted(piece.Partition, piece.Meter) {
			into.addOwn(&piece.Points, p.file.overlap, into.wanted()&fields, func(field int) int { return field })
		}
		return into.Spent(len(piece.Times))
	})
}
