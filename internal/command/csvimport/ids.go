package csvimport

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// These are ids that a program has taken for numbers.
var (
	roundedID = regexp.MustCompile(`^\d([.,]\d+)?[Ee]\+\d\d$`)
	alteredID = regexp.MustCompile(`^\d{4,}[.,]0+$`)
)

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
	case isMissingMark(id):
		return fmt.Errorf("the meter id is missing, and marked %s", id)
	case HasQuotes(id):
		return fmt.Errorf("the meter id %.140s begins or ends with a quote; remove it, or send line protocol if it is part of the id", id)
	case strings.IndexByte(id, '+') > 0 && roundedID.MatchString(id):
		return fmt.Errorf("the meter id %s has been rounded by a spreadsheet; save that column as text", id)
	case id[len(id)-1] == '0' && strings.ContainsAny(id, ".,") && alteredID.MatchString(id):
		return fmt.Errorf("the meter id %s seems to have been changed by a spreadsheet; save that column as plain text", id)
	}
	for _, c := range id {
		if (c < ' ' || c > '~') && (!unicode.IsPrint(c) || c == utf8.RuneError) {
			return fmt.Errorf("the meter id %.140q holds %U, which does not show; remove it", id, c)
		}
	}
	return nil
}
