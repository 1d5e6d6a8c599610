package csvimport

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/marks"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// exchangeCopy is the state of CopyExchanges.
type exchangeCopy struct {
	*tableCopy
	header labels.ExchangeHeader
}

var atNames = slices.Concat([]string{"at"}, usualNames["time"], usualNames["date"])

// CopyExchanges is CopyLabels for a table of exchanges. Columns may name any of its five, and a "date" for times of day. It leaves out all others.
func CopyExchanges(out io.Writer, text io.Reader, options Options) error {
	c := &exchangeCopy{tableCopy: newTableCopy(out, text, options)}
	roles := map[string][]string{
		"meter": usualNames["meter"], "field": usualNames["field"], "at": atNames, "date": {},
		"final": {"final", "final_reading"}, "initial": {"initial", "initial_reading"},
	}
	if err := c.findHeader(roles, options.Columns, strings.Join(labels.ExchangeColumns, ","), c.parseHeader); err != nil {
		return err
	}
	c.findTimes(options.Columns, options.Ignore)
	return c.copyRows(labels.ExchangeColumns, c.header.Meter, c.convert, labels.ErrInvalidExchanges)
}

// findTimes finds the date that may go with a time of day.
func (c *exchangeCopy) findTimes(given map[string]string, ignore []string) {
	h, dateNames := &c.header, usualNames["date"]
	if given["date"] != "" && given["date"] != noColumn {
		dateNames = []string{given["date"]}
	}
	date, others := indexOfName(c.names, dateNames), []int{h.Meter, h.Field, h.Final, h.Initial}
	for column, name := range c.names {
		if isIgnored(column, name, ignore) || column == date && given["date"] == noColumn {
			others = append(others, column)
		}
	}
	c.when.chosen = given["at"] != "" || sameName(c.names[h.At], "at")
	first, _ := c.peek(0, nil)
	needsNone := c.when.chosen && given["date"] == "" && c.check(first) == nil && !isTimeOfDay(first.cells[h.At])
	if date == h.At || needsNone || slices.Contains(others, date) {
		date = -1
	}
	c.surveyTimes("at", h.At, date, others)
}

func (c *exchangeCopy) parseHeader(names []string) (err error) {
	if c.header, err = labels.ParseExchangeHeader(names); err != nil {
		return fmt.Errorf("%w; --column gives a column's name, as in --column at=Date", err)
	}
	return nil
}

func (c *exchangeCopy) convert(cells []string) ([]string, error) {
	h := &c.header
	meter, field := cells[h.Meter], cells[h.Field]
	if slices.Contains(cells, c.names[h.Meter]) && slices.Contains(cells, c.names[h.Final]) {
		return nil, errors.New("this is a header, and differs from the first; import each table by itself")
	}
	at, badTime := c.time(cells)
	final, badFinal := c.reading("final", cells[h.Final])
	initial, badInitial := c.reading("initial", cells[h.Initial])
	if err := cmp.Or(checkText(meter), checkText(field), checkID(meter), badTime, badFinal, badInitial); err != nil {
		return nil, err
	}
	_, err := labels.ParseExchange(meter, field, final, initial)
	return []string{meter, field, at, final, initial}, err
}

func (c *exchangeCopy) time(cells []string) (string, error) {
	if cells[c.header.At] == "" {
		return "", errors.New("the row does not say at what time the meter was exchanged")
	}
	if err := c.when.checkAlone(cells); err != nil {
		return "", err
	}
	return c.instant(cells)
}

// reading takes a database's NULL for an empty cell. Any other mark may mean that the meter could not be read, and withdraws nothing.
func (c *exchangeCopy) reading(column, cell string) (string, error) {
	if cell == "" || marks.IsNull(cell) {
		return "", nil
	}
	if isRounded(cell) && lacksWholeDigits(cell) {
		return "", fmt.Errorf("the %s %s has been rounded by a spreadsheet; widen that column, or format it as a number", column, cell)
	}
	return c.number(column, cell)
}

// lacksWholeDigits reports whether a number such as 1.23E+08 has fewer decimals than its exponent.
func lacksWholeDigits(cell string) bool {
	mantissa, exponent, _ := strings.Cut(strings.ToUpper(cell), "E")
	power, _ := strconv.Atoi(exponent)
	return len(mantissa)-len("1.") < power
}
