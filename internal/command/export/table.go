// Package export spells an answer's rows in the forms that a router does not.
// Each function takes the cluster's fields, or none for a listing of ids, and
// returns an error if the answer turns out to be incomplete.
package export

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/veltra-grid/wattshed/client"
)

// alignedRows is how many rows are held back to align their columns.
const alignedRows = 1000

// Table writes the rows for people. A summary shows each field as mean (min..max).
func Table(out io.Writer, rows *client.Rows, fields []string) error {
	buffered := bufio.NewWriter(out)
	table := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	head := []string{"meter"}
	if len(fields) > 0 {
		head = slices.Concat(head, []string{"time", "end", "count"}, fields)
	}
	fmt.Fprintln(table, strings.ToUpper(strings.Join(head, "\t")))
	for n := 1; rows.Next(); n++ {
		fmt.Fprintln(table, strings.Join(cells(rows.Row(), fields), "\t"))
		if n%alignedRows == 0 {
			if err := table.Flush(); err != nil {
				return err
			}
		}
	}
	return cmp.Or(table.Flush(), buffered.Flush(), rows.Err())
}

func cells(row *client.Row, fields []string) []string {
	id := cmp.Or(row.Meter, "(all)")
	// An id may hold anything, even a terminal's control codes.
	if strings.ContainsFunc(id, func(r rune) bool { return !unicode.IsPrint(r) }) {
		id = strconv.Quote(id)
	}
	if len(fields) == 0 {
		return []string{id}
	}
	line := []string{id, instant(row.Time), "-", strconv.FormatInt(row.Count, 10)}
	if row.IsSummary() {
		line[2] = instant(row.End)
	}
	for _, name := range fields {
		switch f := field(row, name); {
		case f.Count == 0:
			line = append(line, "-")
		case row.IsSummary():
			line = append(line, fmt.Sprintf("%.6g (%v..%v)", f.Mean(), f.Min, f.Max))
		default:
			line = append(line, strconv.FormatFloat(f.Sum, 'g', -1, 64))
		}
	}
	return line
}

func instant(t time.Time) string {
	if t.Nanosecond()%int(time.Millisecond) == 0 {
		return t.UTC().Format("2006-01-02T15:04:05.000Z")
	}
	return t.UTC().Format("2006-01-02T15:04:05.000000000Z")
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
