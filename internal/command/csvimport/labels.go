package csvimport

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/internal/command/lines"
	"github.com/veltra-grid/wattshed/internal/data/marks"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

const (
	// CopyLabels names up to shownFaults of the rows that it cannot read.
	shownFaults = 10
	// Up to mostUndated rows wait for a later date to show how theirs is to be read.
	mostUndated = 1 << 18
)

// labelCopy is the state of CopyLabels.
type labelCopy struct {
	text      source
	times     timeReader
	dates     namedDays
	out       *csv.Writer
	delimiter byte
	names     []string // as the file has them
	header    labels.Header
	undated   []record
	faults    []error
	plain     []string
}

// CopyLabels reads a table of labels as people save it, and writes it as the plain CSV that a router takes. Of the options it uses
// those for times, and the Columns "meter", "from" and "zone". Its error names the first rows that it cannot read.
func CopyLabels(out io.Writer, text io.Reader, options Options) error {
	c := &labelCopy{
		text: source{lines: lines.NewReader(text), stream: options.Stream, checked: options.Checked}, times: newTimeReader(options), out: csv.NewWriter(out),
	}
	if err := c.findHeader(options.Columns); err != nil {
		return err
	}
	if c.header.From >= 0 {
		c.times.head(c.names[c.header.From], options.Columns)
	}
	_ = c.out.Write(append([]string{"meter", "from"}, c.header.Names...)) // Error reports a failure.
	for row, n := c.peek(0, nil); !errors.Is(row.err, io.EOF) && len(c.faults) < shownFaults; row, n = c.peek(0, row.cells[:0]) {
		if row.err != nil && !errors.Is(row.err, errOpenQuote) {
			return fmt.Errorf("line %d: %w", row.line, row.err)
		}
		c.text.skip(n)
		c.copy(row, c.times.order == "" && len(c.undated) < mostUndated)
	}
	for _, row := range c.undated {
		c.copy(row, false)
	}
	if c.out.Flush(); len(c.faults) > 0 {
		return fmt.Errorf("%w:\n%w", labels.ErrInvalid, errors.Join(c.faults[:min(len(c.faults), shownFaults)]...))
	}
	return c.out.Error()
}

// peek cuts a line into cells. No label has a line break, so no cell goes on in the next line.
func (c *labelCopy) peek(at int, cells []string) (record, int) {
	return c.text.peekRecord(at, cells, c.delimiter, func([]string) bool { return true })
}

// findHeader passes over any titles and the first line that names a column of meters beside others.
func (c *labelCopy) findHeader(given map[string]string) (err error) {
	roles := map[string][]string{"meter": usualNames["meter"], "from": {"from", "valid_from"}}
	for role, name := range given {
		if role == "zone" && name == noColumn {
			continue
		} else if roles[role] == nil {
			return fmt.Errorf("--column %s is not meter or from", role)
		}
		roles[role] = []string{name}
	}
	for at := 0; at < maxTitleLines && c.text.peek(at).err == nil; at++ {
		for _, c.delimiter = range []byte(delimiters) {
			row, _ := c.peek(at, nil)
			names := slices.Clone(row.cells)
			for role, wanted := range roles {
				if i := indexOfName(row.cells, wanted); i >= 0 {
					names[i] = role
				}
			}
			if filled(names) < 2 || indexOfName(row.cells, roles["meter"]) < 0 {
				continue
			}
			if c.header, err = labels.ParseHeader(names); err == nil && given["from"] != "" && indexOfName(row.cells, roles["from"]) < 0 {
				err = fmt.Errorf("the header has no column %q", given["from"])
			}
			if err != nil {
				return fmt.Errorf("line %d: %w", row.line, err)
			}
			c.text.skip(at + 1)
			c.names = row.cells[:filled(row.cells)]
			return nil
		}
	}
	if err := c.text.peek(0).err; err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	return errors.New("no header names a column meter beside the labels, as meter,from,feeder,region does; name that column with --column meter=NAME")
}

// indexOfName returns the place of the first of some names that the cells have, whatever its case and its marks between words, or -1.
func indexOfName(cells, wanted []string) int {
	bare := strings.NewReplacer(" ", "", "_", "", "-", "").Replace
	for _, name := range wanted {
		if i := slices.IndexFunc(cells, func(cell string) bool { return strings.EqualFold(bare(cell), bare(name)) }); i >= 0 {
			return i
		}
	}
	return -1
}

// copy writes a row or notes its fault. If it may wait, a row whose date cannot be read yet is kept for later.
func (c *labelCopy) copy(row record, mayWait bool) {
	if row.err == nil && (filled(row.cells) == 0 || slices.Equal(row.cells[:filled(row.cells)], c.names)) {
		return
	}
	from, err := "", c.check(row)
	if err == nil && c.header.From >= 0 {
		if from, err = c.date(row.cells[c.header.From]); err != nil && mayWait {
			row.cells = slices.Clone(row.cells)
			c.undated = append(c.undated, row)
			return
		}
	}
	if err == nil {
		err = c.checkValues(row.cells, from)
	}
	if err != nil {
		c.faults = append(c.faults, fmt.Errorf("line %d: %w", row.line, err))
		return
	}
	c.plain = append(c.plain[:0], row.cells[c.header.Meter], from)
	for _, column := range c.header.Columns {
		c.plain = append(c.plain, labels.Value(row.cells[column]))
	}
	_ = c.out.Write(c.plain) // Error reports a failure.
}

func (c *labelCopy) check(row record) error {
	switch {
	case row.err != nil:
		return row.err
	case len(row.garbled) > 0:
		return fmt.Errorf("the cell %.60s has text after its closing quote", row.cells[row.garbled[0]])
	case len(row.cells) < len(c.names) || filled(row.cells) > len(c.names):
		return fmt.Errorf("the row has %d cells, and the header %d", len(row.cells), len(c.names))
	case slices.Contains(row.cells, c.names[c.header.Meter]) && slices.Contains(row.cells, c.names[c.header.Columns[0]]):
		return errors.New("this is a header, and differs from the first; import each table by itself")
	}
	for _, cell := range row.cells {
		if !utf8.ValidString(cell) {
			return errors.New("the row " + notUTF8)
		}
		if isRounded(cell) {
			return fmt.Errorf("%s has been rounded by a spreadsheet; save that column as text", cell)
		}
	}
	return cmp.Or(checkID(row.cells[c.header.Meter]), c.header.Check(row.cells))
}

// date returns a row's from in RFC 3339, or "" if it has none, as R and Python spell that too.
func (c *labelCopy) date(text string) (string, error) {
	if text == "" || text == "NA" || text == "None" || marks.IsNull(text) {
		return "", nil
	} else if marks.IsMissing(text) || marks.IsSheetError(text) {
		return "", fmt.Errorf("the from is %s, which is no date; give one, or leave the cell empty if the row has always held", text)
	}
	when, err := c.times.read(text)
	switch {
	case errors.Is(err, errBefore1970): // No reading is that old.
		return "", nil
	case err != nil:
		return "", err
	case !when.again.IsZero():
		return "", fmt.Errorf("the clocks showed the time %.60q twice; give its offset", text)
	case when.at.After(time.Unix(0, math.MaxInt64)):
		return "", fmt.Errorf("the time %.60q is after the year 2262", text)
	}
	return when.at.UTC().Format(time.RFC3339Nano), nil
}
