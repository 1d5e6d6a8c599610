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
	endHeading = regexp.MustCompile(`(?i:(^|[^a-z])(to|till|thru|through|bis|fin|end|ended|ende|stop)($|[^a-z]|dat|time)|until|expir|` +
		`(de|un)-?(install|commission)|last[ _-]?($|day|date|valid|activ))|[a-z](To|End)($|[^a-z])`)
	startHeading = regexp.MustCompile(`(?i)from|since|start|begin|effective|(^|[^a-z])(ab|von)($|[^a-z])`)
	// otherHeading is of something whose end is not that of the row, as a certificate's is not.
	otherHeading = regexp.MustCompile(`(?i)info|inspect|calibrat|certif|warrant|peak|firmware|(^|[^a-z])ratio|(?-i:Ratio)`)
	// eventHeading is of something that happened to the meter or its row, unless it names an end too.
	eventHeading = regexp.MustCompile(`(?i)install|commission|built|manufact|creat|updat|modif|load|export|last|next|version`)
)

func isFact(heading string) bool {
	return otherHeading.MatchString(heading) || eventHeading.MatchString(heading) && !endHeading.MatchString(heading)
}

// checkValues fails at a label that seems to say when its row holds. The row's from is in RFC 3339, or empty.
func (c *labelCopy) checkValues(cells []string, from string) error {
	for _, column := range c.header.Columns {
		cell, name := cells[column], c.names[column]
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
		case from != "" && isTimeOfDay(cell) && !strings.Contains(cell, "-") && clockAlone.MatchString(cell) && !isFact(name):
			return fmt.Errorf("the time of day %s in the column %q would become a label; put it in the cell of the from, or add \"info\" to the column's name if it is one", cell, name)
		case len(days) == 0 || isFact(name):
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
