package csvimport

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/marks"
)

// A column that is left out may tell one quantity from another, and its name, its words and its rhythm do not show whether it does.
// If it is constant for each meter it cannot, so that is checked for every row. Any other column has to be ignored by name.

// maxTexts is how many different cells of a column are kept. Of the others only a hash is.
const maxTexts = 1 << 16

// Spare is what the inputs of one command have held in the columns that are left out, and their units.
type Spare struct {
	// Input names the one that is being read.
	Input string
	// Deferred has readers go on past a column that varies, so that Err can name them all. Their points must wait for that.
	Deferred bool

	// series numbers the series, by their hashes.
	series  map[uint64]uint32
	columns []*spareColumn
	// units has the unit in which each field first came, and mismatch is set once one has come in another.
	units    map[string]string
	mismatch error
}

// A spareColumn is the columns of one name, in all the inputs.
type spareColumn struct {
	// name is its position if it has no other. twin counts the columns of that name before it.
	name string
	twin int
	// cells has the hash of each series' cell, or 0 before its first row.
	cells []uint32
	texts map[uint32]string
	// measures has, by field, the first cell that named a quantity or a unit.
	measures map[string]string
	// doubt says why the column cannot be left out unasked, once that is so.
	doubt string
}

// A watch is a column of the present input that has to be constant.
type watch struct {
	*spareColumn
	index int
	// numbersRows is set for the column in which R and pandas count the rows. Its numbers may rise instead.
	numbersRows bool
	number      uint32
	line        int
}

// Err says why the points that were read must not be sent, or returns nil. It is a *Question unless units differ.
func (s *Spare) Err() error {
	var doubts, names []string
	for _, c := range s.columns {
		if c.doubt != "" {
			doubts, names = append(doubts, fmt.Sprintf("  %.70q %s", c.name, c.doubt)), append(names, c.name)
		}
	}
	if s.mismatch != nil || doubts == nil {
		return s.mismatch
	}
	return &Question{
		Doubt: "these columns are not imported, and may tell several quantities apart:\n" + strings.Join(doubts, "\n") +
			"\nIf one is a field, give --column FIELD=NAME. If one names each row's field, give --column field=NAME,value=NAME, and FIELD=TEXT for what it calls a field",
		Answers: []Answer{{"they do not matter", []string{"--ignore", asList(slices.Compact(names))}}},
	}
}

func (s *Spare) column(name string, twin int) *spareColumn {
	for _, c := range s.columns {
		if c.twin == twin && sameName(c.name, name) {
			return c
		}
	}
	c := &spareColumn{name: name, twin: twin, texts: map[uint32]string{}, measures: map[string]string{}}
	s.columns = append(s.columns, c)
	return c
}

func (s *Spare) numberOf(series uint64) uint32 {
	number, known := s.series[series]
	if !known {
		if s.series == nil {
			s.series = map[uint64]uint32{}
		}
		number = uint32(len(s.series))
		s.series[series] = number
	}
	return number
}

// cellOf returns the place of the hash of a series' cell.
func (c *spareColumn) cellOf(series uint32) *uint32 {
	if lacking := int(series) + 1 - len(c.cells); lacking > 0 {
		c.cells = append(c.cells, make([]uint32, lacking)...)
	}
	return &c.cells[series]
}

// hash is never 0, and is the same for all the marks of a missing value. For a row's number it is one more than that number.
func (w *watch) hash(cell string) uint32 {
	if w.numbersRows {
		if n, err := strconv.ParseUint(cell, 10, 31); err == nil {
			return uint32(n) + 1
		}
	}
	if marks.IsMissing(cell) {
		cell = ""
	}
	return uint32(xxhash.Sum64String(cell)) | firstTextHash
}

const firstTextHash = 1 << 31

// counts reports whether a cell's hash is that of a row's number, and above those of the lines before it.
func (w *watch) counts(hash uint32, line int) bool {
	if hash >= firstTextHash || line > w.line && hash <= w.number {
		return false
	}
	w.number, w.line = max(w.number, hash), max(w.line, line)
	return true
}

// watchSpare chooses the columns that have to be constant: all that are not imported, ignored, or checked against those that are.
func (r *Reader) watchSpare(width int) {
	h := &r.header
	checked := slices.Concat(r.timeHints.halves, r.timeHints.offsets, []int{h.unit, h.end})
	for _, index := range h.unexplained(width) {
		if slices.Contains(checked, index) || h.restatesRow(index) {
			continue
		}
		name, twin := cmp.Or(h.names[index], strconv.Itoa(index+1)), 0
		for _, earlier := range r.watches {
			if sameName(earlier.name, name) {
				twin++
			}
		}
		numbersRows := index == 0 && h.names[0] == "" || slices.Contains([]string{"Unnamed: 0", "__index_level_0__", "index"}, name)
		r.watches = append(r.watches, watch{spareColumn: r.spare.column(name, twin), index: index, numbersRows: numbersRows})
	}
	for _, name := range r.nested() {
		r.spare.column(name, 0).doubt = "holds lists or groups, which are not read"
	}
}

// restatesRow reports whether a column of Wattshed's own export only sums up a reading's value, or says when it was posted.
func (h *header) restatesRow(column int) bool {
	field, statistic, _ := strings.Cut(h.names[column], ".")
	isStatistic := slices.Contains([]string{"count", "min", "max", "sum"}, statistic) && slices.Contains(h.names, field)
	return h.isOwn() && (isStatistic || h.names[column] == "posted")
}

// Watches reports whether rows after the first may yet give Spare an error.
func (r *Reader) Watches() bool { return !r.watching || len(r.watches) > 0 || r.header.unit >= 0 }

// checkSpare notes the current row, which has a reading. Unless the verdict is deferred it also notes the rows ahead: at the first row,
// so that none is sent from a short input, and before it fails, so that the error names all their columns.
func (r *Reader) checkSpare(cells []string) error {
	isFirst := !r.checkedSpare
	r.checkedSpare = true
	inDoubt := r.noteSpare(cells, r.peek(0).line)
	if r.spare.mismatch != nil || r.spare.Deferred || !isFirst && !inDoubt {
		return r.spare.mismatch
	}
	if r.Watches() {
		for i, later := range r.following(surveyWait) {
			if r.holdsReading(later) {
				r.noteSpare(later, r.peek(i).line)
			}
		}
	}
	return r.spare.Err()
}

func (r *Reader) holdsReading(cells []string) bool {
	isWord := func(c fieldColumn) bool { return r.kindOf(cells[c.index]) == word }
	return r.times.recognises(r.header.timeText(cells)) && !slices.ContainsFunc(r.header.fields, isWord) && len(r.fieldsWithValues(cells)) > 0
}

// fieldsWithValues returns the fields for which a row has more than a mark of a missing value.
func (r *Reader) fieldsWithValues(cells []string) (fields []string) {
	for _, column := range r.header.fields {
		if field, err := r.fieldOf(column, cells); err == nil && !r.numbers.isMissing(cells[column.index]) {
			fields = append(fields, field)
		}
	}
	return fields
}

// noteSpare compares a row with the earlier ones, and reports whether a column is in doubt.
func (r *Reader) noteSpare(cells []string, line int) (inDoubt bool) {
	if unit := r.header.unit; unit >= 0 {
		field, _ := r.fieldOf(r.header.fields[0], cells) // The row has a reading.
		r.spare.noteUnit(field, cells[unit], r.header.names[unit], line)
	}
	if len(r.watches) == 0 {
		return false
	}
	series := r.spare.numberOf(xxhash.Sum64String(r.seriesOf(cells)))
	for i := range r.watches {
		if w := &r.watches[i]; w.doubt == "" {
			r.noteCell(w, series, cells, line)
		}
		inDoubt = inDoubt || r.watches[i].doubt != ""
	}
	return inDoubt
}

func (r *Reader) noteCell(w *watch, series uint32, cells []string, line int) {
	cell := cells[w.index]
	hash, earlier := w.hash(cell), w.cellOf(series)
	if hash == *earlier || w.counts(hash, line) {
		return
	}
	doubt := r.noteMeasure(w, cells, line)
	switch text, kept := w.texts[*earlier]; {
	case hash < firstTextHash:
		doubt = fmt.Sprintf("has %s after %d", cell, w.number-1)
	case *earlier != 0 && kept:
		doubt = fmt.Sprintf("has both %.60q and %.60q for the meter %.60q", text, cell, r.meterOf(cells))
	case *earlier != 0:
		doubt = fmt.Sprintf("changes to %.60q for the meter %.60q", cell, r.meterOf(cells))
	}
	if doubt != "" {
		w.doubt = doubt + ", in " + r.spare.place(line)
	}
	if *earlier = hash; len(w.texts) < maxTexts {
		w.texts[hash] = strings.Clone(cell)
	}
}

func (s *Spare) place(line int) string {
	return strings.TrimSuffix(fmt.Sprintf("line %d of %s", line, s.Input), " of ")
}

// agreesPlainly takes a plain row's hashes of the watched cells, and reports whether that spares the row a look at its text.
func (r *Reader) agreesPlainly(series uint64, hashes []uint32, line int) bool {
	number := r.spare.numberOf(series)
	for i, hash := range hashes {
		w := &r.watches[i]
		if w.doubt != "" && r.spare.Deferred {
			continue
		}
		earlier := w.cellOf(number)
		if hash == *earlier || w.counts(hash, line) {
			continue
		}
		// A text that another meter has had was measured then, if for the same field.
		if _, measured := w.texts[hash]; *earlier != 0 || !measured || r.header.field >= 0 || len(w.measures) > 0 {
			return false
		}
		*earlier = hash
	}
	return true
}
