package csvimport

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/marks"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// labelCopy is the state of CopyLabels.
type labelCopy struct {
	*tableCopy
	dates  namedDays
	header labels.Header
	// seen is in the order of the header's Columns.
	seen []labelColumn
	// ignored are the places of the columns that are left out.
	ignored []int
	plain   []string
}

// CopyLabels reads a table of labels as people save it, and writes it as the plain CSV that a router takes. Of the options it uses
// those for times, Decimal, Ignore, Labels, IDSpaces, and the Columns "meter", "from" and "zone". Its error names the first rows that it cannot read.
func CopyLabels(out io.Writer, text io.Reader, options Options) error {
	c := &labelCopy{tableCopy: newTableCopy(out, text, options)}
	roles := map[string][]string{"meter": usualNames["meter"], "from": {"from", "valid_from"}}
	parse := func(names []string) error { return c.parseHeader(names, options.Ignore) }
	if err := c.findHeader(roles, options.Columns, "meter,from,feeder,region", parse); err != nil {
		return err
	}
	if c.header.From >= 0 {
		others := append([]int{c.header.Meter}, c.ignored...)
		for column, name := range c.names {
			if indexOfName([]string{name}, options.Labels) >= 0 {
				others = append(others, column)
			}
		}
		c.surveyTimes("from", c.header.From, -1, others)
	}
	if err := c.copyRows(append([]string{"meter", "from"}, c.header.Names...), c.header.Meter, c.convert, labels.ErrInvalid); err != nil {
		return err
	}
	return c.askAboutDates(options.Labels)
}

func (c *labelCopy) parseHeader(names, ignore []string) (err error) {
	for i, name := range names {
		if isIgnored(i, name, ignore) {
			names[i], c.ignored = "", append(c.ignored, i)
		}
	}
	c.header, err = labels.ParseHeader(names)
	c.seen = make([]labelColumn, len(c.header.Columns))
	return err
}

func (c *labelCopy) convert(cells []string) (_ []string, err error) {
	if slices.Contains(cells, c.names[c.header.Meter]) && slices.Contains(cells, c.names[c.header.Columns[0]]) {
		return nil, errors.New("this is a header, and differs from the first; import each table by itself")
	}
	for _, column := range c.ignored {
		if column < len(cells) {
			cells[column] = ""
		}
	}
	for _, cell := range cells {
		if err := checkText(cell); err != nil {
			return nil, err
		}
	}
	if cells, err = c.withPlainRate(cells); err != nil {
		return nil, err
	}
	from, err := "", cmp.Or(checkID(cells[c.header.Meter]), c.header.Check(cells))
	if err == nil && c.header.From >= 0 {
		from, err = c.date(cells)
	}
	if err == nil {
		c.noteDates(cells)
	}
	c.plain = append(c.plain[:0], cells[c.header.Meter], from)
	for _, column := range c.header.Columns {
		c.plain = append(c.plain, labels.Value(cells[column]))
	}
	return c.plain, err
}

// withPlainRate returns a row's cells with any rate spelled as a router takes it.
func (c *labelCopy) withPlainRate(cells []string) (_ []string, err error) {
	if i := slices.Index(c.header.Names, labels.RateName); i >= 0 && labels.Value(cells[c.header.Columns[i]]) != "" {
		cells = slices.Clone(cells) // The row may have to be read again.
		cells[c.header.Columns[i]], err = c.number(labels.RateName, cells[c.header.Columns[i]])
	}
	return cells, err
}

// date returns a row's from in RFC 3339, or "" if it has none, as R and Python spell that too.
func (c *labelCopy) date(cells []string) (string, error) {
	text := cells[c.header.From]
	if text == "" || text == "NA" || text == "None" || marks.IsNull(text) {
		return "", nil
	} else if marks.IsMissing(text) || marks.IsSheetError(text) {
		return "", fmt.Errorf("the from is %s, which is no date; give one, or leave the cell empty if the row has always held", text)
	}
	from, err := c.instant(cells)
	if errors.Is(err, errBefore1970) { // No reading is that old.
		return "", nil
	}
	return from, err
}
