package export

import (
	"cmp"
	"encoding/csv"
	"io"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/client"
)

// A Report is an answer whose columns the router chooses, such as one of energy or one by labels.
type Report struct {
	// CSV writes the answer, with exact ids and with times in nanoseconds.
	CSV func(io.Writer) (client.Extent, error)
	// Keys is how many of the first columns hold a meter or labels. Those are text, whatever they look like.
	Keys int
	Zone *time.Location
}

// each calls visit for the names of the columns, and then for each row.
func (r Report) each(visit func(names, cells []string) error) (client.Extent, error) {
	in, out := io.Pipe()
	defer in.Close()
	var extent client.Extent
	go func() {
		var err error
		extent, err = r.CSV(out)
		out.CloseWithError(err)
	}()
	var names []string
	for rows := csv.NewReader(in); ; {
		cells, err := rows.Read()
		if err == io.EOF { //nolint:errorlint // An answer that breaks off wraps an EOF.
			return extent, nil
		}
		if err == nil {
			err = visit(names, cells)
		}
		if err != nil {
			return client.Extent{}, err
		}
		if names == nil {
			names, rows.ReuseRecord = cells, true
		}
	}
}

// instant returns the time in a cell, if its column is one of times.
func (r Report) instant(names, cells []string, i int) (time.Time, bool) {
	if names == nil || i < r.Keys || names[i] != "time" && names[i] != "end" {
		return time.Time{}, false
	}
	nanoseconds, err := strconv.ParseInt(cells[i], 10, 64)
	return time.Unix(0, nanoseconds).In(r.Zone), err == nil
}

// number returns that in a cell, if it has one.
func (r Report) number(names, cells []string, i int) (float64, bool) {
	if names == nil || i < r.Keys {
		return 0, false
	}
	n, err := strconv.ParseFloat(cells[i], 64)
	return n, err == nil
}

// Table writes the report for people, with numbers rounded to nine digits.
func (r Report) Table(out io.Writer) (client.Extent, error) {
	t := new(table)
	extent, err := r.each(func(names, cells []string) error {
		if names == nil {
			t.widths = make([]int, len(cells))
		}
		for i, text := range cells {
			if at, ok := r.instant(names, cells, i); ok {
				t.cell(appendInstant(t.text, at))
			} else if n, ok := r.number(names, cells, i); ok && math.Abs(n) < 1e9 {
				t.cell(strconv.AppendFloat(t.text, n, 'g', 9, 64))
			} else if names == nil {
				t.textCell(strings.ToUpper(text))
			} else {
				t.textCell(cmp.Or(text, "-"))
			}
		}
		if len(t.cells) < alignedRows*len(cells) {
			return nil
		}
		return t.flush(out)
	})
	return extent, cmp.Or(t.flush(out), err)
}

// Workbook is the function of that name for the report.
func (r Report) Workbook(out io.Writer) (client.Extent, error) {
	b := newBook(r.Zone)
	extent, err := r.each(func(names, cells []string) error {
		if b.row == sheetRows {
			return errSheetFull
		}
		b.beginRow()
		for i, text := range cells {
			if at, ok := r.instant(names, cells, i); ok {
				b.timeCell(at)
			} else if n, ok := r.number(names, cells, i); ok {
				b.numberCell("", n)
			} else {
				b.idCell(text)
			}
		}
		b.write(`</row>`)
		return nil
	})
	if err != nil {
		return extent, err
	}
	return extent, b.finish(out, extent)
}
