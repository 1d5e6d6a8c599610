package csvimport

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/marks"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// A column of dates may say since or until when its row holds. As a label it would put energy on the wrong feeder, and no list of
// names tells the two apart. So it is a label only if the user names it as one.

var (
	spelledYear = regexp.MustCompile(`^(19|2\d|99)\d\d\D|\D(19|2\d|99)\d\d($|\D)`)
	// recentEpoch is a Unix time of 2014 to 2033, in seconds or less.
	recentEpoch = regexp.MustCompile(`^1[4-9]\d{8}(\d{3}){0,3}$`)
)

// A labelColumn is what the cells of a label have looked like.
type labelColumn struct {
	// example is the first cell that could be a date or a time of day, and sure is set once one could be nothing else.
	example string
	sure    bool
	// other is set once a cell was neither, so that those which could be are serial numbers or versions.
	other bool
}

// noteDates looks at a row's labels.
func (c *labelCopy) noteDates(cells []string) {
	for i, column := range c.header.Columns {
		cell, seen := cells[column], &c.seen[i]
		if seen.sure || marks.IsMissing(cell) || labels.Value(cell) == "" {
			continue
		}
		isClock := c.header.From >= 0 && (isTimeOfDay(cell) && !strings.Contains(cell, "-") && clockAlone.MatchString(cell) || spokenClock.MatchString(cell))
		if !isClock && !c.mayBeDate(cell) {
			seen.other = true
			continue
		}
		if seen.sure = isClock || spelledYear.MatchString(cell); seen.sure || seen.example == "" {
			seen.example = strings.Clone(cell)
		}
	}
}

func (c *labelCopy) mayBeDate(cell string) bool {
	if layout := c.when.judge.times.format.layout; layout != nil && layout.MatchString(cell) || c.when.judge.times.format.unit != 0 && countTime.MatchString(cell) {
		return true
	}
	if len(cell) < len("1/1/27") || !strings.ContainsAny(cell, "0123456789") {
		return false
	}
	text, _ := plainTime(cell)
	if hasClock := strings.Contains(text, ":") || basicTime.MatchString(text); hasClock {
		return looksLikeTime(text)
	}
	return recentEpoch.MatchString(text) || looksLikeTime(text) && len(c.dates.of(text)) > 0
}

// askAboutDates returns a *Question if a column of dates is not named as a label, by the options or with "info" in its heading.
func (c *labelCopy) askAboutDates(named []string) error {
	var doubts, names []string
	for i, seen := range c.seen {
		name := c.names[c.header.Columns[i]]
		isNamed := indexOfName([]string{name}, named) >= 0 || strings.Contains(strings.ToLower(name), "info") || slices.Contains([]string{labels.RateName, labels.IntervalName}, c.header.Names[i])
		if (seen.sure || seen.example != "" && !seen.other) && !isNamed {
			doubts, names = append(doubts, fmt.Sprintf("the column %q has %s", name, seen.example)), append(names, name)
		}
	}
	if names == nil {
		return nil
	}
	q := &Question{Doubt: strings.Join(doubts, ", and ") + ". As a label, a date or a time of day would begin and end nothing."}
	if c.header.From >= 0 {
		q.Doubt += " Put a time of day in the cell of the from. To end a meter's labels, add a row with that from and empty cells."
	} else {
		q.Doubt += " Each row would hold for all time."
		for _, name := range names {
			q.Answers = append(q.Answers, Answer{fmt.Sprintf("%q says since when its row holds", name), []string{"--column", "from=" + name}})
			if others := slices.DeleteFunc(slices.Clone(names), func(other string) bool { return other == name }); len(others) > 0 {
				last := &q.Answers[len(q.Answers)-1]
				last.If, last.Arguments = last.If+", and the rest are labels", append(last.Arguments, "--label", asList(others))
			}
		}
	}
	q.Answers = append(q.Answers, Answer{"they are labels", []string{"--label", asList(names)}}, Answer{"they do not matter", []string{"--ignore", asList(names)}})
	return q
}
