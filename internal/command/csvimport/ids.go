package csvimport

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// These are ids that a program has taken for numbers, or marked as text.
var (
	roundedID = regexp.MustCompile(`^\d([.,]\d+)?[Ee]\+\d\d$`)
	alteredID = regexp.MustCompile(`^(\d{4,}[.,]0+|'\d+)$`)
)

// checkID refuses an id that only looks like the one that was meant, and so would make another meter.
func checkID(id string) error {
	switch {
	case id == "":
		return errors.New("the meter id is empty")
	case isMissingMark(id):
		return fmt.Errorf("the meter id is missing, and marked %s", id)
	case strings.IndexByte(id, '+') > 0 && roundedID.MatchString(id):
		return fmt.Errorf("the meter id %s has been rounded by a spreadsheet; save that column as text", id)
	case (id[0] == '\'' || id[len(id)-1] == '0' && strings.ContainsAny(id, ".,")) && alteredID.MatchString(id):
		return fmt.Errorf("the meter id %s seems to have been changed by a spreadsheet; save that column as plain text", id)
	}
	for _, c := range id {
		if (c < ' ' || c > '~') && (!unicode.IsPrint(c) || c == utf8.RuneError) {
			return fmt.Errorf("the meter id %.140q holds %U, which does not show; remove it", id, c)
		}
	}
	return nil
}
