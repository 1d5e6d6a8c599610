package csvimport

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/veltra-grid/wattshed/internal/data/marks"
)

// Some files have a row for each field: one column holds the values, and another names their quantity. If only the
// first of those were imported, every quantity would be stored as one field.

// noColumn is what --column gives for the field, to say that no column names one.
const noColumn = "none"

var (
	// quantityNames are those of a column that says what each row measures.
	quantityNames = []string{"field", "field_name", "metric", "metric_name", "variable", "quantity", "parameter", "measure_name", "measure", "measurement"}
	// channelNames are also such names, but their cells are seldom the names of
	// fields.
	channelNames = []string{"channel", "register", "obis", "obis_code", "entity_id", "topic", "signal", "attribute", "property", "reading_type", "direction", "phase"}
	// measuredNames are those among them that a measurement may have too, as a signal's strength or the wind's direction has.
	measuredNames = []string{"register", "signal", "direction", "phase"}
	// vagueNames are also used for what describes a meter.
	vagueNames = []string{"key", "name", "type", "tag", "sensor"}

	// flowWord is a direction of energy, or the OBIS code of a register.
	flowWord = regexp.MustCompile(`(?i)^((active|grid)[ _]?)?((im|ex)port(ed)?|delivered|received|consum(ed|ption)|generat(ed|ion)|feed[ _-]?in|bezug|einspeisung|lieferung|` +
		`(\d-\d+:\d+\.\d+\.\d+|(1\.\d\.)?\d\d?\.([4-9]|29)\.\d)([*.]255)?)$`)
	// stateHeading is that of a column whose words tell of a row or a meter, though they could be those of a flow.
	stateHeading = regexp.MustCompile(`(?i)status|state|stage|quality|firmware|software|version|revision|release|build|(^|[^a-z])[fs]w($|[^a-z])`)
	quantityWord = regexp.MustCompile(`(?i)volt|power|current|energy|temperat|humid|pressure|frequen|consum|generat|(^|[^a-z])(temp|import|export)($|[^a-z])|\d+[-:.]\d+\.\d+(\*255)?$`)
)

// nameRows makes the header that of a file with a row for each field.
func (h *header) nameRows(field, value int) {
	h.field, h.fields = field, []fieldColumn{{"value", value}}
}

// findNamedRows reports whether the header is that of a file with a row for each field, and if so takes those two columns.
func (h *header) findNamedRows(options Options) bool {
	given := options.fieldColumn()
	if given == noColumn {
		return false
	}
	wide := *h
	wide.findFields(options)
	if given == "" {
		field := h.firstNamed(slices.Concat(quantityNames, channelNames, vagueNames))
		if len(wide.fields) > 0 || field < 0 {
			return false
		}
		h.field, h.byName = field, true
	} else {
		h.field = h.find("field", options)
	}
	h.nameRows(h.field, h.find("value", options))
	if h.fields[0].index < 0 && len(wide.fields) == 1 {
		h.fields[0].index = wide.fields[0].index
	}
	return h.field >= 0 && h.fields[0].index >= 0
}

// fieldColumn is what the options give as the column that names each row's field.
func (o *Options) fieldColumn() string {
	if slices.Contains(o.Fields, "field") {
		return ""
	}
	return o.Columns["field"]
}

// firstNamed returns the unused column that has the earliest of the names, or -1.
func (h *header) firstNamed(names []string) int {
	unused := h.unused()
	for _, name := range names {
		if i := slices.IndexFunc(unused, func(column int) bool { return sameName(h.names[column], name) }); i >= 0 {
			return unused[i]
		}
	}
	return -1
}

// fieldNamed returns the field that a cell names, by its own name or by the one that the options give, or "".
func (r *Reader) fieldNamed(cell string) string {
	own := ""
	for _, field := range r.options.Fields {
		given, renamed := r.options.Columns[field]
		if renamed && sameName(given, cell) {
			return field
		}
		// A field that has been given another quantity no longer takes the one of its own name.
		if (!renamed || r.header.isValueColumn(given, r.options)) && (field == cell || own == "" && sameName(field, cell)) {
			own = field
		}
	}
	return own
}

func (h *header) isValueColumn(given string, options Options) bool {
	return slices.Contains(h.named(given, options), h.fields[0].index) && (position(given) == 0 || options.Columns["value"] == "")
}

// fieldOf returns the field of a row's value in a column.
func (r *Reader) fieldOf(column fieldColumn, cells []string) (string, error) {
	if r.header.field < 0 {
		return column.field, nil
	}
	cell := cells[r.header.field]
	field, known := r.namedFields[cell]
	if !known {
		field = r.fieldNamed(cell)
		if len(r.namedFields) < maxLabels {
			r.namedFields[cell] = field
		}
	}
	if field == "" {
		return "", fmt.Errorf("%.60q in the column %s is none of the fields %s; if it stands for one, give --column FIELD=%.60[1]q",
			cell, r.header.names[r.header.field], strings.Join(r.options.Fields, ", "))
	}
	return field, nil
}

// maxLabels is the most texts that a column of quantities is taken to have.
const maxLabels = 1000

// A label is a column that is left out, and may tell one quantity from another.
type label struct {
	column int
	seen   map[string]bool
	last   string
	// quantity is the first cell that named a quantity.
	quantity string
	// flowOnly is set if the values' own columns name their quantities, so that only a direction can differ.
	flowOnly bool
}

// surveyLabels looks for a column that names each row's field, if only one column of values is imported.
// It takes that column where both its name and a cell show what it is, and fails on other signs of several quantities.
func (r *Reader) surveyLabels(first []string) error {
	h := &r.header
	if r.options.fieldColumn() == noColumn {
		return nil
	}
	// A column under its field's own name says what it measures, but not in which direction or on which channel.
	name, single := h.names[h.fields[0].index], len(h.fields) == 1 && h.field < 0
	vague := single && (!sameName(name, h.fields[0].field) || sameName(name, "value"))
	var splits []*division
	for _, column := range h.spare(len(first)) {
		cell := first[column]
		switch {
		case vague && (r.namesQuantities(column) || r.kindOf(cell) == word && !looksLikeTime(cell) && !clockAlone.MatchString(cell)):
			r.labels = append(r.labels, label{column: column, seen: map[string]bool{}})
			splits = append(splits, &division{column: column})
		case h.field < 0 && flowWord.MatchString(cell) && !stateHeading.MatchString(h.names[column]):
			if !r.describesMeters(column) {
				r.labels = append(r.labels, label{column: column, seen: map[string]bool{}, flowOnly: true})
			}
		case isNamed(h.names[column], channelNames):
			_, isNumber := roughly(cell)
			mayMeasure := isNumber && isNamed(h.names[column], measuredNames) || sameName(h.names[column], "signal")
			splits = append(splits, &division{column: column, isChannel: true, mayMeasure: mayMeasure})
		}
	}
	field, earlier := -1, map[[2]string][]string{}
	if single {
		field = h.firstNamed(quantityNames)
	}
	if field < 0 && r.labels == nil && splits == nil {
		return nil
	}
	for i, cells := range r.following(surveyWait) {
		if field >= 0 && r.fieldNamed(cells[field]) != "" {
			h.nameRows(field, h.fields[0].index)
			r.labels = nil
			return r.surveyLabels(first)
		}
		key := [2]string{r.seriesOf(cells), h.timeText(cells)}
		if err := cmp.Or(r.checkLabels(cells), r.checkTwins(earlier[key], cells)); err != nil {
			return fmt.Errorf("line %d: %w", r.peek(i).line, err)
		}
		earlier[key] = cells
		for _, d := range splits {
			d.add(r, cells)
		}
	}
	for _, d := range splits {
		if a, b, found := d.twoSeries(); found {
			return fmt.Errorf("line %d: %w", r.peek(0).line, r.mixed(d.column, fmt.Sprintf("both %.60q and %.60q for one meter", a, b)))
		}
	}
	return nil
}

// describesMeters reports whether a column's cells differ between the meters ahead, but not among the rows of any one.
func (r *Reader) describesMeters(column int) bool {
	cellOf, rows, differ, last := map[string]string{}, 0, false, ""
	for _, cells := range r.following(surveyWait) {
		meter, cell := r.meterOf(cells), cells[column]
		if marks.IsMissing(cell) {
			continue
		} else if known, has := cellOf[meter]; has && known != cell {
			return false
		}
		cellOf[meter], rows, differ, last = cell, rows+1, differ || rows > 0 && cell != last, cell
	}
	return differ && (rows >= 2*len(cellOf) || len(r.ahead) < maxLookAhead && !r.gaveUp)
}

func (r *Reader) namesQuantities(column int) bool {
	return isNamed(r.header.names[column], quantityNames) || isNamed(r.header.names[column], channelNames)
}

// checkLabels fails if a row names a second quantity, or a field other than the one that its value would go to.
func (r *Reader) checkLabels(cells []string) error {
	for i := range r.labels {
		l := &r.labels[i]
		cell := cells[l.column]
		if cell == l.last || len(l.seen) >= maxLabels {
			continue
		}
		if l.flowOnly && r.hasSignOrNothing(cells) {
			continue
		}
		if l.last = cell; l.seen[cell] {
			continue
		}
		l.seen[cell] = true
		field := r.fieldNamed(cell)
		switch {
		case l.flowOnly && !flowWord.MatchString(cell) && !r.namesQuantities(l.column):
		case !l.flowOnly && field != "" && field != r.header.fields[0].field:
			return r.mixed(l.column, fmt.Sprintf("%q", cell))
		case field == "" && !r.standsForQuantity(l.column, cell):
		case l.quantity == "":
			l.quantity = cell
		case !sameName(l.quantity, cell):
			return r.mixed(l.column, fmt.Sprintf("both %.60q and %.60q", l.quantity, cell))
		}
	}
	return nil
}

// standsForQuantity reports whether a cell of a column names a quantity or a unit. Outside a column
// of units, it takes no single letter but V and W for one, since such letters also grade a reading.
func (r *Reader) standsForQuantity(column int, cell string) bool {
	if r.kindOf(cell) == missing {
		return false
	}
	mayBeUnit := !strings.ContainsFunc(cell, unicode.IsDigit) && len(cell) <= len("fahrenheit") &&
		(len(cell) > 1 || cell == "V" || cell == "W" || isNamed(r.header.names[column], unitNames))
	return r.namesQuantities(column) || quantityWord.MatchString(cell) || flowWord.MatchString(cell) || mayBeUnit && isUnit(cell)
}

// checkTwins fails if two rows of one meter and time have different values, and a label tells them apart.
func (r *Reader) checkTwins(a, b []string) error {
	if value := r.header.fields[0].index; a == nil || a[value] == b[value] {
		return nil
	}
	if s, err := r.times.read(r.header.timeText(a)); err == nil && !s.again.IsZero() {
		return nil
	}
	for _, l := range r.labels {
		if a[l.column] != b[l.column] {
			return r.mixed(l.column, fmt.Sprintf("both %.60q and %.60q for one meter and time", a[l.column], b[l.column]))
		}
	}
	return nil
}

func (r *Reader) mixed(column int, has string) error {
	h := &r.header
	value := h.fields[0]
	if len(h.fields) > 1 || h.field >= 0 {
		remedy := "add --column field=" + noColumn
		if h.field >= 0 {
			remedy = "remove that column"
		}
		return fmt.Errorf("the rows seem to hold several quantities: the column %q has %s. Import each by itself, or %s if they are one", h.names[column], has, remedy)
	}
	return fmt.Errorf("the rows seem to hold several quantities: the column %q has %s. If it names each row's field, give --column field=%d,value=%d and %s=TEXT for what it calls the %[5]s. "+
		"If all the values are of one field, add --column field=%s", h.names[column], has, column+1, value.index+1, value.field, noColumn)
}

// hasSignOrNothing reports whether a row's values need no word for their direction, since one is negative or all are zero.
func (r *Reader) hasSignOrNothing(cells []string) bool {
	nothing := true
	for _, c := range r.header.fields {
		if strings.HasPrefix(cells[c.index], "-") {
			return true
		}
		nothing = nothing && strings.Trim(cells[c.index], "0.,") == ""
	}
	return nothing
}
