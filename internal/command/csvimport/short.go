package csvimport

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Some programs leave out a row's last cells when they are empty. But a row is also short if it was cut off, or has
// lost a cell so that the later ones have moved. So short rows are read only where they are a habit of the file.

// Short rows count as a habit of the file if at least one row in shortShare is short.
const shortShare = 10

// widths sums up the rows that have been read, those ahead included.
type widths struct {
	rows, short int
	// fewest is the fewest cells in a short row that has a line end, or 0.
	fewest int
	// lastNumber is the last column that has had a number.
	lastNumber int
	// keepsEmpty is set once a row has ended in an empty cell.
	keepsEmpty bool
	// numbers has the extent of each column in the first whole rows.
	numbers []extent
	// longest has the most cells in any row of each meter.
	longest map[string]int
}

// An extent is the least and the greatest of some numbers.
type extent struct {
	low, high float64
	count     int
}

func (e *extent) add(v float64) {
	if e.count++; e.count == 1 {
		e.low, e.high = v, v
	}
	e.low, e.high = min(e.low, v), max(e.high, v)
}

func (e *extent) distance(v float64) float64 { return max(e.low-v, v-e.high, 0) }

// roughly reads a number with either decimal mark, well enough to compare it with its neighbours.
func roughly(cell string) (float64, bool) {
	if !startsLikeNumber(cell) {
		return 0, false
	}
	v, err := strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64)
	return v, err == nil
}

var errMayBeNarrower = errors.New("the row is short, and follows a line that could be the header of fewer columns; import the rest as a file of its own, or give --one-header")

// width is how many cells lie under the header's names.
func (r *Reader) width() int { return max(filled(r.header.names), r.lastUsed+1) }

func (w *widths) count(row *record, width int) {
	cells := row.cells
	w.rows++
	w.keepsEmpty = w.keepsEmpty || cells[len(cells)-1] == ""
	for i := min(len(cells), width) - 1; i > w.lastNumber; i-- {
		if startsLikeNumber(cells[i]) {
			w.lastNumber = i
		}
	}
	if len(cells) < width {
		w.short++
		if !row.unended && (w.fewest == 0 || len(cells) < w.fewest) {
			w.fewest = len(cells)
		}
	} else if w.rows-w.short <= surveyRows {
		w.numbers = append(w.numbers, make([]extent, max(0, width-len(w.numbers)))...)
		for i, cell := range cells[:width] {
			if v, ok := roughly(cell); ok {
				w.numbers[i].add(v)
			}
		}
	}
}

func (r *Reader) noteLength(cells []string) {
	w := &r.widths
	if len(cells) <= r.shape.rowNames+r.header.meter || w.short == 0 && w.rows > surveyRows {
		return
	} else if w.longest == nil || len(w.longest) >= maxLookAhead {
		w.longest = map[string]int{}
	}
	if meter := r.meterOf(cells[r.shape.rowNames:]); len(cells) > w.longest[meter] {
		w.longest[strings.Clone(meter)] = len(cells)
	}
}

// mayBeShifted reports whether a short row's last cell could as well be that of the next column, which its meter fills elsewhere.
func (r *Reader) mayBeShifted(cells []string) bool {
	w, next := &r.widths, len(cells)
	v, ok := roughly(cells[next-1])
	if !ok || next >= len(w.numbers) || w.longest[r.meterOf(cells[r.shape.rowNames:])] <= next {
		return false
	}
	later := w.numbers[next]
	return later.count > 0 && later.distance(v) <= max(later.high-later.low, math.Abs(v)/5)/10
}

// seemsShifted reports whether a short row's last cell is far from its column's numbers, and much nearer to those of a later column.
func (w *widths) seemsShifted(cells []string) bool {
	const fewestRows, nearer = 3, 4
	last := len(cells) - 1
	v, ok := roughly(cells[last])
	if !ok || last >= len(w.numbers) {
		return false
	}
	own := w.numbers[last]
	return own.count >= fewestRows && own.distance(v) > own.high-own.low && slices.ContainsFunc(w.numbers[last+1:], func(later extent) bool {
		return later.count >= fewestRows && nearer*later.distance(v) < own.distance(v)
	})
}

func startsLikeNumber(cell string) bool { return isNumeric(strings.TrimPrefix(cell, "-")) }

// explains reports whether a short row can be taken to lack only empty cells at its end. One such row is enough if
// it lacks nothing but notes.
func (w *widths) explains(row *record, lastUsed int) bool {
	if w.short*shortShare < w.rows || row.unended && (w.fewest == 0 || len(row.cells) < w.fewest) {
		return false
	}
	return w.short > 1 && !w.keepsEmpty || len(row.cells) > max(lastUsed, w.lastNumber)
}

// surveyShortRows reads ahead of a short row, so that it is judged among the rows after it too.
func (r *Reader) surveyShortRows() {
	if r.widths.short == 0 {
		return
	}
	row := r.peek(0)
	if row.err != nil || len(row.cells) >= r.width() || r.options.ShortRows || r.widths.rows >= surveyRows && r.widths.explains(row, r.lastUsed) {
		return
	}
	patience := surveyWait
	if r.widths.explains(row, r.lastUsed) {
		patience = 0
	}
	for i := 1; i < surveyRows && r.await(i, &patience); {
		i++
	}
}

// lengthen gives a short row its empty last cells.
func (r *Reader) lengthen(row *record, cells []string) ([]string, error) {
	h, width := &r.header, r.width()
	remedy := ""
	switch {
	case len(cells) <= max(h.meter, h.time, h.date, h.field) || !r.hasTime(row.cells):
	case !r.options.ShortRows && (r.widths.seemsShifted(row.cells) || r.mayBeShifted(row.cells)):
		remedy = ", and its last value is like those of a later column; mend it, or give --short-rows if it lacks only empty cells at its end"
	case r.options.ShortRows || r.widths.explains(row, r.lastUsed):
		return append(cells, make([]string, width-len(cells))...), nil
	default:
		remedy = "; if it lacks only empty cells at its end, give --short-rows"
	}
	return nil, fmt.Errorf("the row has %d cells separated by %q, but the header has %d%s", len(cells), h.delimiter, width, remedy)
}

// spillsOver reports whether the last value of a row may be a number that was cut at its comma, and so fills a cell
// that the file's short rows lack.
func (r *Reader) spillsOver(cells []string) bool {
	h, w := &r.header, &r.widths
	return w.fewest == r.lastUsed+1 && w.fewest < len(cells) && h.delimiter == ',' && !r.numbers.stated && w.short*shortShare >= w.rows &&
		h.mayBeCut(cells)
}
