package csvimport

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// These tell by its name what a column of dates in a table of labels is.
var (
	endHeading   = regexp.MustCompile(`(?i:(^|[^a-z])(to|till|thru|through|bis|fin|end|ended|ende|stop)($|[^a-z]|dat|time)|until|expir)|[a-z](To|End)($|[^a-z])`)
	startHeading = regexp.MustCompile(`(?i)from|since|start|begin|effective|(^|[^a-z])(ab|von)($|[^a-z])`)
	factHeading  = regexp.MustCompile(`(?i)info|install|commission|inspect|calibrat|certif|built|manufact|creat|updat|modif|load|export|last|next|peak`)
)

// labelOf returns the value that a cell gives its label. NA and none stay, since they also name regions and tariffs.
func labelOf(cell string) string {
	if isNull(cell) || isMissingMark(cell) && !strings.EqualFold(cell, "NA") && !strings.EqualFold(cell, "none") {
		return ""
	}
	return cell
}

// checkValues fails at a label that is unknown, or that seems to say when its row holds. The row's from is in RFC 3339, or empty.
func (c *labelCopy) checkValues(cells []string, from string) error {
	for _, column := range c.header.Columns {
		cell, name := cells[column], c.names[column]
		if cell == "?" || isSheetError(cell) {
			return fmt.Errorf("the %s is %s, which is no value; give one, or leave the cell empty to end the label", name, cell)
		}
		if len(cell) < len("1/1/27") && !isTimeOfDay(cell) || !isDigit(cell[0]) && monthNamed(cell[:min(len(cell), 3)]) == 0 {
			continue
		}
		date, _, _ := strings.Cut(cell, ":")
		if date != cell {
			date = strings.TrimRight(strings.TrimRight(date, "0123456789"), "T, ")
		}
		days := c.dates.of(date)
		isLater := func(day time.Time) bool { return day.Add(-wholeDay).UTC().Format(time.RFC3339) >= from }
		switch {
		case from != "" && isTimeOfDay(cell) && !strings.Contains(cell, "-") && clockAlone.MatchString(cell) && !factHeading.MatchString(name):
			return fmt.Errorf("the time of day %s in the column %q would become a label; put it in the cell of the from, or add \"info\" to the column's name if it is one", cell, name)
		case len(days) == 0 || factHeading.MatchString(name):
		case endHeading.MatchString(name) || from != "" && !looksLikeCode(cell) && slices.ContainsFunc(days, isLater):
			return fmt.Errorf("the date %s in the column %q would become a label, and end nothing; to end a meter's labels, add a row with that from and empty cells, "+
				"or add \"info\" to the column's name if it is a label", cell, name)
		case c.header.From < 0 && startHeading.MatchString(name):
			return fmt.Errorf("the date %s in the column %q would become a label, and the row would hold for all time; give --column from=%[2]q, "+
				"or add \"info\" to the column's name if it is a label", cell, name)
		}
	}
	return nil
}

var spelledYear = regexp.MustCompile(`^(19|2\d|99)\d\d\D|\D(19|2\d|99)\d\d($|\D)`)

// looksLikeCode reports whether what could be a date is as likely a serial number or a version.
func looksLikeCode(cell string) bool { return !spelledYear.MatchString(cell) }
