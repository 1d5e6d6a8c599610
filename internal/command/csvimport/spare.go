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
// If it has the same cell in all rows of a field it cannot, so that is checked for every row. Any other column has to be ignored by name.

// describingNames are those of columns that only describe a meter, and so may differ from one to the next.
var describingNames = []string{"address", "street", "city", "postcode", "zip", "customer", "account", "feeder", "region", "tariff", "note", "notes", "comment", "remark"}

// Spare is what the inputs of one command have held in the columns that are left out, and their units.
type Spare struct {
	// Input names the one that is being read.
	Input string
	// Deferred has readers go on past a column that varies, so that Err can name them all. Their points must wait for that.
	Deferred bool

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
	// firsts has its first cell, by the key of the rows that must agree.
	firsts map[uint64]spareCell
	// doubt says why the column cannot be left out unasked, once that is so.
	doubt string
}

type spareCell struct {
	text string
	hash uint32
}

// A watch is a column of the present input that has to be constant.
type watch struct {
	*spareColumn
	index int
	// numbersRows is set for the column in which R and pandas count the rows. Its numbers may rise instead.
	numbersRows bool
	describes   bool // it has one of the describingNames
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
	c := &spareColumn{name: name, twin: twin, firsts: map[uint64]spareCell{}}
	s.columns = append(s.columns, c)
	return c
}

// rowKeys are the hashes of a row's series, and of what it calls its field, if it names one.
type rowKeys struct{ series, quantity uint64 }

func (r *Reader) keysOf(cells []string) rowKeys {
	keys := rowKeys{series: xxhash.Sum64String(r.seriesOf(cells))}
	if r.header.field >= 0 {
		keys.quantity = xxhash.Sum64String(cells[r.header.field])
	}
	return keys
}

func (w *watch) key(of rowKeys) uint64 {
	if w.describes {
		return of.series
	}
	return of.quantity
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
		r.watches = append(r.watches, watch{spareColumn: r.spare.column(name, twin), index: index, numbersRows: numbersRows, describes: isNamed(name, describingNames)})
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
	keys := r.keysOf(cells)
	for i := range r.watches {
		if w := &r.watches[i]; w.doubt == "" {
			r.noteCell(w, w.key(keys), cells, line)
		}
		inDoubt = inDoubt || r.watches[i].doubt != ""
	}
	return inDoubt
}

func (r *Reader) noteCell(w *watch, key uint64, cells []string, line int) {
	cell := cells[w.index]
	hash := w.hash(cell)
	switch first, known := w.firsts[key]; {
	case hash == first.hash || w.counts(hash, line):
	case hash < firstTextHash:
		w.doubt = fmt.Sprintf("has %s after %d, in %s", cell, w.number-1, r.spare.place(line))
	case !known:
		w.firsts[key] = spareCell{strings.Clone(cell), hash}
		if field := r.otherFieldThan(cell); field != "" {
			w.doubt = fmt.Sprintf("has %.60q beside a %s, in %s", cell, field, r.spare.place(line))
		}
	case namesUnit(w.name, first.text) && namesUnit(w.name, cell) && !marks.IsMissing(first.text) && !marks.IsMissing(cell):
		r.spare.compareUnits(r.fieldsWithValues(cells)[0], first.text, cell, w.name, line)
	default:
		w.doubt = fmt.Sprintf("has both %.60q and %.60q, in %s", first.text, cell, r.spare.place(line))
	}
}

func (s *Spare) place(line int) string {
	return strings.TrimSuffix(fmt.Sprintf("line %d of %s", line, s.Input), " of ")
}

// agreesPlainly takes a plain row's hashes of the watched cells, and reports whether that spares the row a look at its text.
func (r *Reader) agreesPlainly(keys rowKeys, hashes []uint32, line int) bool {
	for i, hash := range hashes {
		if w := &r.watches[i]; (w.doubt == "" || !r.spare.Deferred) && hash != w.firsts[w.key(keys)].hash && !w.counts(hash, line) {
			return false
		}
	}
	return true
}
