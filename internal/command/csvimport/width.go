package csvimport

import (
	"fmt"
	"regexp"
	"slices"
	"time"
)

// A row with more cells than the header has had a cell cut in two, which shifts the values after it. That is so even
// if the last cell is empty. The exceptions are habits of the whole file, which its first rows show.

// surveyRows is how many rows show a file's habits, or as many as a stream gives within surveyWait.
const surveyRows, surveyWait = 1000, 500 * time.Millisecond

// shape is how a file's rows differ from its header.
type shape struct {
	surveyed bool
	// rowNames is 1 if rows begin with a name that the header has no cell for, as R writes them.
	rowNames int
	// padding is how many more delimiters end every row than end the header.
	padding int
}

// cutNumber matches two cells that may be one number with a comma in it.
var cutNumber = regexp.MustCompile(`^[-+]?(\d+,\d+|\d{1,3},\d{3}\.\d+)$`)

// survey learns the shape at the first row that is more than a title.
func (r *Reader) survey() error {
	h, first := &r.header, *r.peek(0)
	if len(first.cells) < filled(h.names) || filled(first.cells) < 2 {
		return nil
	}
	r.shape.surveyed = true
	if len(first.cells) <= len(h.names) {
		return nil
	}
	if r.beginsWithRowName(first) {
		r.shape.rowNames = 1
	}
	padding, allCut := len(first.cells), h.delimiter == ',' && !r.numbers.stated
	patience := surveyWait
	for i := 0; i < surveyRows && padding > 0 && r.await(i, &patience); i++ {
		if cells := r.peek(i).cells; len(cells) >= r.shape.rowNames+filled(h.names) && filled(cells) >= 2 {
			cells = cells[r.shape.rowNames:]
			padding, allCut = min(padding, len(cells)-len(h.names)), allCut && h.mayBeCut(cells)
		}
	}
	r.shape.padding = max(padding, 0)
	if padding > 0 && allCut && filled(first.cells) <= r.shape.rowNames+len(h.names) {
		return fmt.Errorf("line %d: the row %.40q has more cells than the header; if rows just end with a comma give --decimal . and if a number holds one, quote it",
			first.line, first.cells)
	}
	return nil
}

// beginsWithRowName reports whether a row with too many cells begins with a row name, and no cell
// that was cut in two explains it as well. R either quotes both the row names and the header, or
// numbers the rows from 1.
func (r *Reader) beginsWithRowName(row record) bool {
	h, cells := &r.header, row.cells
	cut := h.delimiter == ',' && h.mayBeCut(cells[:max(h.time, h.date)+1]) && r.numbers.mark != '.'
	numbered := cells[0] == "1" && filled(cells) > filled(h.names)
	return h.timeIsLate(cells) && !cut && (row.opensQuoted && h.opensQuoted || numbered)
}

// timeIsLate reports whether a row with too many cells has its time one place late.
func (h *header) timeIsLate(cells []string) bool {
	return !looksLikeTime(h.timeText(cells)) && looksLikeTime(h.timeText(cells[1:]))
}

// mayBeCut reports whether a value and the cell after it could be one number.
func (h *header) mayBeCut(cells []string) bool {
	return slices.ContainsFunc(h.fields, func(c fieldColumn) bool {
		return c.index+1 < len(cells) && cutNumber.MatchString(cells[c.index]+","+cells[c.index+1])
	})
}

// fit returns the cells that lie under the header's names.
func (r *Reader) fit(row *record) ([]string, error) {
	if row.err != nil {
		return nil, row.err
	}
	h := &r.header
	cells, width := row.cells[r.shape.rowNames:], r.width()
	if len(cells) < width {
		return r.lengthen(row, cells)
	}
	tooMany := len(cells) > len(h.names)+r.shape.padding || filled(cells) > len(h.names) ||
		filled(cells) > width && h.delimiter == ',' && (h.mayBeCut(cells) || cutNumber.MatchString(cells[width-1]+","+cells[width]))
	if tooMany {
		return nil, fmt.Errorf("the row has %d cells separated by %q, but the header has %d; quote a cell that holds the separator", len(cells), h.delimiter, width)
	}
	if r.spillsOver(cells) {
		return nil, fmt.Errorf("the row %.40q is longer than others, and may have a number that is cut at its comma; quote that, or give --decimal . if it has none", cells)
	}
	return cells[:width], nil
}
