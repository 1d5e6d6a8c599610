package csvimport

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/internal/command/lines"
)

const (
	// A copy names up to shownFaults of the rows that it cannot read.
	shownFaults = 10
	// Up to mostWaiting rows wait for a later one to show how their dates or numbers are to be read.
	mostWaiting = 1 << 18
)

// tableCopy reads a table about meters as people save it, and writes it as the plain CSV that a router takes.
type tableCopy struct {
	text      source
	when      rowTimes
	numbers   numberReader
	out       *csv.Writer
	raw       *bufio.Writer // which out shares
	delimiter byte
	names     []string // as the file has them
	waiting   []record
	faults    []error
}

func newTableCopy(out io.Writer, text io.Reader, options Options) *tableCopy {
	raw := bufio.NewWriter(out)
	return &tableCopy{
		text: source{lines: lines.NewReader(text), stream: options.Stream, checked: options.Checked},
		when: rowTimes{judge: &Reader{options: options, times: newTimeReader(options), numbers: newNumberReader(options)}}, numbers: newNumberReader(options), out: csv.NewWriter(raw), raw: raw,
	}
}

// peek cuts a row into cells. A quoted cell may go on in the next line, unless that is as wide as a row.
func (c *tableCopy) peek(at int, cells []string) (record, int) {
	return c.text.peekRecord(at, cells, c.delimiter, func(cells []string) bool { return len(cells) >= len(c.names) })
}

// findHeader passes over any titles and the first line that names a column of meters beside others. roles has the usual names of some
// columns, and given has other names for them. parse gets the header with each such column named by its role.
func (c *tableCopy) findHeader(roles map[string][]string, given map[string]string, example string, parse func(names []string) error) error {
	for role, name := range given {
		if role == "zone" && name == noColumn {
			continue
		} else if roles[role] == nil {
			return fmt.Errorf("--column %s is not one of %s", role, strings.Join(slices.Sorted(maps.Keys(roles)), ", "))
		}
		roles[role] = []string{name}
	}
	for at := 0; at < maxTitleLines && c.text.peek(at).err == nil; at++ {
		for _, c.delimiter = range []byte(delimiters) {
			row, _ := c.peek(at, nil)
			if filled(row.cells) < 2 || indexOfName(row.cells, roles["meter"]) < 0 {
				continue
			}
			names, err := nameRoles(row.cells, roles, given)
			if err == nil {
				err = parse(names)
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
	return fmt.Errorf("no header names a column meter beside others, as %s does; name that column with --column meter=NAME", example)
}

func nameRoles(cells []string, roles map[string][]string, given map[string]string) ([]string, error) {
	names := slices.Clone(cells)
	for _, role := range slices.Sorted(maps.Keys(roles)) {
		if i := indexOfName(cells, roles[role]); i >= 0 {
			names[i] = role
		} else if given[role] != "" && (role != "date" || given[role] != noColumn) {
			return nil, fmt.Errorf("the header has no column %q", given[role])
		}
	}
	return names, nil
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

// isIgnored reports whether a list has a column's name, or its position.
func isIgnored(column int, name string, ignore []string) bool {
	return indexOfName([]string{name}, ignore) >= 0 || slices.Contains(ignore, strconv.Itoa(column+1))
}

// A converter returns the plain cells of a row that is as wide as the header.
type converter func(cells []string) ([]string, error)

// copyRows writes a header, and then every row, whose id is in the column meter. Its error is a *Question, or wraps refusal and names
// the first rows that it cannot read.
func (c *tableCopy) copyRows(header []string, meter int, convert converter, refusal error) error {
	_ = c.out.Write(header) // Error reports a failure.
	for row, n := c.peek(0, nil); !errors.Is(row.err, io.EOF) && len(c.faults) < shownFaults; row, n = c.peek(0, row.cells[:0]) {
		if row.err != nil && !errors.Is(row.err, errOpenQuote) {
			return fmt.Errorf("line %d: %w", row.line, row.err)
		}
		if !c.isHeader(row) {
			if err := c.when.judge.options.IDSpaces.settle(row, meter); err != nil {
				return err
			}
		}
		c.text.skip(n)
		c.copy(row, convert, len(c.waiting) < mostWaiting)
	}
	for _, row := range c.waiting {
		c.copy(row, convert, false)
	}
	if c.out.Flush(); len(c.faults) > 0 {
		return fmt.Errorf("%w:\n%w", refusal, errors.Join(c.faults[:min(len(c.faults), shownFaults)]...))
	}
	return c.out.Error()
}

func (c *tableCopy) isHeader(row record) bool {
	return slices.Equal(row.cells[:filled(row.cells)], c.names)
}

// copy writes a row or notes its fault. If it may wait, a row that cannot be read yet is kept for later.
func (c *tableCopy) copy(row record, convert converter, mayWait bool) {
	if row.err == nil && (filled(row.cells) == 0 || c.isHeader(row)) {
		return
	}
	var plain []string
	err := c.check(row)
	if err == nil {
		plain, err = convert(row.cells)
	}
	switch _, isEarly := errors.AsType[undecided](err); {
	case isEarly && mayWait:
		row.cells = slices.Clone(row.cells)
		c.waiting = append(c.waiting, row)
	case err != nil:
		c.faults = append(c.faults, fmt.Errorf("line %d: %w", row.line, err))
	default:
		c.write(plain)
	}
}

// write takes a row that begins with its meter. It quotes an id that ends in a space, which a csv.Writer would not.
func (c *tableCopy) write(plain []string) {
	if id := plain[0]; id != strings.TrimSpace(id) {
		_, _ = c.raw.WriteString(`"` + strings.ReplaceAll(id, `"`, `""`) + `"`)
		plain[0] = ""
	}
	_ = c.out.Write(plain) // Error reports a failure.
}

func (c *tableCopy) check(row record) error {
	switch {
	case row.err != nil:
		return row.err
	case len(row.garbled) > 0:
		return fmt.Errorf("the cell %.60s has text after its closing quote", row.cells[row.garbled[0]])
	case len(row.cells) < len(c.names) || filled(row.cells) > len(c.names):
		return fmt.Errorf("the row has %d cells, and the header %d", len(row.cells), len(c.names))
	case slices.ContainsFunc(row.cells, func(cell string) bool { return !utf8.ValidString(cell) }):
		return errors.New("the row " + notUTF8)
	}
	return nil
}

// checkText fails if a cell of text has several lines, or a spreadsheet has taken it for a number.
func checkText(cell string) error {
	if strings.Contains(cell, "\n") {
		return fmt.Errorf("the cell %.60q has a line break", cell)
	}
	if isRounded(cell) {
		return fmt.Errorf("%s has been rounded by a spreadsheet; save that column as text", cell)
	}
	return nil
}

// instant returns a row's time in RFC 3339.
func (c *tableCopy) instant(cells []string) (string, error) {
	at, err := c.when.read(cells)
	switch {
	case errors.Is(err, errBefore1970):
		return "", err
	case err != nil && at.IsZero() && c.when.judge.times.order == "":
		return "", undecided{error: err}
	case err != nil:
		return "", err
	case at.After(time.Unix(0, math.MaxInt64)):
		return "", fmt.Errorf("the time %.60q is after the year 2262", c.when.judge.header.timeText(cells))
	}
	return at.UTC().Format(time.RFC3339Nano), nil
}

// number returns a number with a decimal point and no other mark.
func (c *tableCopy) number(column, cell string) (string, error) {
	value, present, err := c.numbers.read(cell, c.delimiter)
	switch {
	case errors.Is(err, errNoNumber) || err == nil && !present:
		return "", fmt.Errorf("the %s %.40q is not a number", column, cell)
	case err != nil:
		return "", fmt.Errorf("the %s %w", column, err)
	}
	return strconv.FormatFloat(value, 'f', -1, 64), nil
}
