// Package export spells an answer's rows in the forms that a router does not.
// Each function takes the cluster's fields, or none for a listing of ids, and
// returns an error if the answer turns out to be incomplete.
package export

import (
	"cmp"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/client"
)

// alignedRows is how many rows are held back to align their columns.
const alignedRows = 1000

// Table writes the rows for people. A summary shows each field as mean (min..max).
func Table(out io.Writer, rows *client.Rows, fields []string, zone *time.Location) error {
	head := []string{"meter"}
	if len(fields) > 0 {
		head = slices.Concat(head, []string{"time", "end", "count"}, fields)
	}
	if rows.HasPosted() {
		head = append(head, "posted")
	}
	t := &table{zone: zone, widths: make([]int, len(head))}
	for _, name := range head {
		t.cell(append(t.text, strings.ToUpper(name)...))
	}
	for n := 1; rows.Next(); n++ {
		t.addRow(rows.Row(), fields)
		if rows.HasPosted() {
			t.cell(appendInstant(t.text, rows.Row().Posted.In(zone)))
		}
		if n%alignedRows == 0 {
			if err := t.flush(out); err != nil {
				return err
			}
		}
	}
	return cmp.Or(t.flush(out), rows.Err())
}

// table holds cells until they are aligned. It is several times as fast as text/tabwriter.
type table struct {
	zone   *time.Location
	text   []byte
	cells  []cell
	widths []int // of each column; they only grow
	lines  []byte
}

type cell struct{ end, width int }

// cell takes t.text with one more cell appended.
func (t *table) cell(text []byte) {
	width, widest := utf8.RuneCount(text[len(t.text):]), &t.widths[len(t.cells)%len(t.widths)]
	t.text, t.cells, *widest = text, append(t.cells, cell{len(text), width}), max(*widest, width)
}

func (t *table) flush(out io.Writer) error {
	const gap = 2
	start, column, lines := 0, 0, t.lines[:0]
	for _, c := range t.cells {
		lines, start = append(lines, t.text[start:c.end]...), c.end
		if column == len(t.widths)-1 {
			lines, column = append(lines, '\n'), 0
			continue
		}
		for range t.widths[column] - c.width + gap {
			lines = append(lines, ' ')
		}
		column++
	}
	t.text, t.cells, t.lines = t.text[:0], t.cells[:0], lines
	_, err := out.Write(lines)
	return err
}

// textCell adds an id, which may hold anything, even a terminal's control codes.
func (t *table) textCell(id string) {
	if strings.ContainsFunc(id, func(r rune) bool { return !unicode.IsPrint(r) }) {
		t.cell(strconv.AppendQuote(t.text, id))
	} else {
		t.cell(append(t.text, id...))
	}
}

func (t *table) addRow(row *client.Row, fields []string) {
	if t.textCell(cmp.Or(row.Meter, "(all)")); len(fields) == 0 {
		return
	}
	t.cell(appendInstant(t.text, row.Time.In(t.zone)))
	t.cell(appendInstant(t.text, row.End.In(t.zone)))
	t.cell(strconv.AppendInt(t.text, row.Count, 10))
	for _, name := range fields {
		switch f := field(row, name); {
		case f.Count == 0:
			t.cell(append(t.text, '-'))
		case row.IsSummary():
			text := append(strconv.AppendFloat(t.text, f.Mean(), 'g', 6, 64), " ("...)
			text = append(strconv.AppendFloat(text, f.Min, 'g', -1, 64), ".."...)
			t.cell(append(strconv.AppendFloat(text, f.Max, 'g', -1, 64), ')'))
		default:
			t.cell(strconv.AppendFloat(t.text, f.Sum, 'g', -1, 64))
		}
	}
}

// appendInstant spells the time to the millisecond, or to the nanosecond if it has any.
func appendInstant(dst []byte, t time.Time) []byte {
	if t.IsZero() {
		return append(dst, '-')
	}
	// This layout is far faster than any with a fraction. The leading 1 keeps the zeros, and becomes the point.
	dst, fraction := t.AppendFormat(dst, time.RFC3339), int64(1e9+t.Nanosecond())
	if fraction%1e6 == 0 {
		fraction /= 1e6
	}
	point := len(dst) - 1
	if dst[point] != 'Z' {
		point = len(dst) - len("+01:00")
	}
	var digits [10]byte
	dst = slices.Insert(dst, point, strconv.AppendInt(digits[:0], fraction, 10)...)
	dst[point] = '.'
	return dst
}

// field has a Count of zero if the row has no such value.
func field(row *client.Row, name string) client.Field {
	for _, f := range row.Fields {
		if f.Name == name {
			return f
		}
	}
	return client.Field{}
}
