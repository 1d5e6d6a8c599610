package csvimport

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/internal/data/marks"
)

// These are ids that a program has taken for numbers.
var (
	roundedID = regexp.MustCompile(`^\d([Ee]\+\d{1,3}|[.,]\d+[Ee]\+?\d{1,3})$`)
	alteredID = regexp.MustCompile(`^(\d{4,}[.,]0+|[1-9]\d{0,2}(,\d{3})+(\.0+)?)$`)
)

func isRounded(id string) bool { return strings.ContainsAny(id, "+.,") && roundedID.MatchString(id) }

// isOwn reports whether the columns begin as those of Wattshed's own exports do.
func (h *header) isOwn() bool { return h.meter == 0 && h.time == 1 && h.end == 2 }

// keepOwnID gives a row that is spelt just as Wattshed exports it the spaces and apostrophes of its id back.
func (h *header) keepOwnID(text string, cells []string) {
	if !h.isOwn() {
		return
	}
	id, _, found := strings.Cut(text, ","+cells[h.time]+",,1,")
	if len(id) > 1 && id[0] == '"' && closingQuote(id) == len(id)-1 {
		id = strings.ReplaceAll(id[1:len(id)-1], `""`, `"`)
	}
	if found && !strings.HasPrefix(id, `="`) {
		cells[h.meter] = id
	}
}

// Spaces is a choice for the spaces at the ends of a quoted id. They may belong to it, or only fill a column of fixed width.
type Spaces string

// The choices.
const (
	KeepSpaces Spaces = "keep"
	DropSpaces Spaces = "drop"
)

// settle applies the choice to a row's id. It returns a *Question if one is needed and none was made.
func (s Spaces) settle(row record, meter int) error {
	for _, cell := range row.padded {
		switch {
		case cell.column != meter || s == DropSpaces:
		case s == KeepSpaces:
			row.cells[meter] = cell.text
		default:
			return &Question{
				Doubt: fmt.Sprintf("line %d: the meter id %.140q has spaces inside its quotes, and is another meter without them.", row.line, cell.text),
				Answers: []Answer{
					{"its readings were sent with those spaces", []string{"--id-spaces", string(KeepSpaces)}},
					{"they were sent without, or as CSV, which drops them", []string{"--id-spaces", string(DropSpaces)}},
				},
			}
		}
	}
	return nil
}

// HasQuotes reports whether an id begins or ends with a quote of any kind.
func HasQuotes(id string) bool {
	first, _ := utf8.DecodeRuneInString(id)
	last, _ := utf8.DecodeLastRuneInString(id)
	isQuote := func(c rune) bool {
		return c == '"' || c == '\'' || c == '`' || c > unicode.MaxASCII && unicode.Is(unicode.Quotation_Mark, c)
	}
	return isQuote(first) || isQuote(last)
}

// checkID refuses an id that only looks like the one that was meant, and so would make another meter.
func checkID(id string) error {
	switch {
	case id == "":
		return errors.New("the meter id is empty")
	case marks.IsMissing(id) || marks.IsNull(id) || marks.IsSheetError(id):
		return fmt.Errorf("the meter id is missing, and marked %s", id)
	case HasQuotes(id):
		return fmt.Errorf("the meter id %.140s begins or ends with a quote; remove it, or send line protocol if it is part of the id", id)
	case isRounded(id):
		return fmt.Errorf("the meter id %s has been rounded by a spreadsheet; save that column as text", id)
	case (id[len(id)-1] == '0' && strings.Contains(id, ".") || strings.Contains(id, ",")) && alteredID.MatchString(id):
		return fmt.Errorf("the meter id %s seems to have been changed by a spreadsheet; save that column as plain text", id)
	}
	for _, c := range id {
		if (c < ' ' || c > '~') && (!unicode.IsPrint(c) || c == utf8.RuneError) {
			return fmt.Errorf("the meter id %.140q holds %U, which does not show; remove it", id, c)
		}
	}
	return nil
}
