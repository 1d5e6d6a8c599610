package plan

import "github.com/veltra-grid/wattshed/internal/data/point"

// Column describes a figure that a Reduce works out.
type Column struct {
	Name string
	Type Type
	// Words are what the numbers of a Word stand for.
	Words []string
	// Flagged is set if the figure means nothing in a row whose Flag is not set.
	Flagged bool
}

// Type says how a figure is spelled.
type Type uint8

// The types of a figure.
const (
	Number Type = iota // which is infinite if it has overflowed
	Integer
	Flag // 0 or 1
	Word
)

// Table describes an answer whose rows hold figures, and not the points' own fields.
type Table struct {
	// ByMeter is set if each row has a meter, and Timed if it has a step.
	ByMeter, Timed bool
	Columns        []Column
	// Totals describe the whole answer.
	Totals []Column
}

// The verdicts of Voltage.
const (
	Pass = iota
	Fail
	Unknown
)

// Table returns that of the plan's answer, or false if its rows are points or summaries. A plan of energy needs the kind of its field.
func (p *Plan) Table(kind point.FieldKind) (Table, bool) {
	count := func(name string) Column { return Column{Name: name, Type: Integer} }
	estimated := Column{Name: "estimated", Type: Flag}
	switch p.Reduce.(type) {
	case Census:
		return Table{Columns: []Column{count("meters"), count("silent"), {Name: "share"}}}, true
	case Voltage:
		verdict := Column{Name: "verdict", Type: Word, Words: []string{Pass: "pass", Fail: "fail", Unknown: "unknown"}}
		columns := []Column{count("windows"), count("missing"), count("interrupted"), count("outside"), count("beyond"), verdict}
		return Table{ByMeter: true, Columns: columns}, true
	case Breaks:
		return Table{ByMeter: true, Timed: true, Columns: []Column{{Name: "before"}, {Name: "after"}}, Totals: []Column{estimated}}, true
	case Energy:
		t := Table{ByMeter: p.ByMeter, Timed: true, Totals: []Column{estimated}}
		t.Columns = []Column{{Name: "meters"}, {Name: "value"}, {Name: "import"}, {Name: "export"}, estimated}
		if kind.Quantity.IsTotal() {
			t.Columns = append(t.Columns, count("breaks"), Column{Name: "estimated_part", Flagged: true})
			t.Totals = append(t.Totals, count("breaks"), Column{Name: "unplaced"})
		}
		return t, true
	}
	return Table{}, false
}

// Names returns those of the columns that follow a row's meter or labels.
func (t *Table) Names() (names []string) {
	if t.Timed {
		names = []string{"time", "end"}
	}
	for _, column := range t.Columns {
		names = append(names, column.Name)
	}
	return names
}
