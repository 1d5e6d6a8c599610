package csvimport

import (
	"fmt"
	"slices"
	"strings"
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
	// vagueNames are also used for what describes a meter.
	vagueNames = []string{"key", "name", "type", "tag", "sensor"}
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
	unused := h.unexplained(len(h.names))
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
		if len(r.namedFields) < maxNames {
			r.namedFields[cell] = field
		}
	}
	if field == "" {
		return "", fmt.Errorf("%.60q in the column %s is none of the fields %s; if it stands for one, give --column FIELD=%.60[1]q",
			cell, r.header.names[r.header.field], strings.Join(r.options.Fields, ", "))
	}
	return field, nil
}

// maxNames is how many different cells of a column of fields or zones are remembered.
const maxNames = 1000

// takeFieldColumn takes a column as the one that names each row's field, if both its name and one of its cells show that.
func (r *Reader) takeFieldColumn() {
	h := &r.header
	column := h.firstNamed(quantityNames)
	if column < 0 || h.field >= 0 || len(h.fields) > 1 || r.options.fieldColumn() == noColumn {
		return
	}
	for _, cells := range r.following(surveyWait) {
		if r.fieldNamed(cells[column]) != "" {
			h.nameRows(column, h.fields[0].index)
			return
		}
	}
}

// otherFieldThan returns the field of a file's one column of values if a cell names another, unless that column has its field's own name.
func (r *Reader) otherFieldThan(cell string) string {
	h, named := &r.header, r.fieldNamed(cell)
	field, heading := h.fields[0].field, h.names[h.fields[0].index]
	if named == "" || named == field || len(h.fields) > 1 || h.field >= 0 || r.options.fieldColumn() == noColumn || sameName(heading, field) && !sameName(heading, "value") {
		return ""
	}
	return field
}
