package reader

import (
	"fmt"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/client"
)

// maxTitleBytes is the longest name that PostgreSQL keeps whole.
const maxTitleBytes = 63

// systemTitles are the columns that every table has already.
var systemTitles = []string{"tableoid", "xmin", "cmin", "xmax", "cmax", "ctid"}

// A titled column has a name in SQL.
type titled struct {
	title string
	column
}

func plain(holds ...content) (columns []titled) {
	for _, h := range holds {
		columns = append(columns, titled{string(h), column{Holds: h}})
	}
	return columns
}

func named(holds content, names ...string) (columns []titled) {
	for _, name := range names {
		columns = append(columns, titled{name, column{Holds: holds, Name: name}})
	}
	return columns
}

// tablesOf returns the columns of each table. Its own come first, then the fields and then the labels, which is the order in which they
// get their titles.
func tablesOf(schema client.Schema) map[string][]titled {
	values, labels := named(holdsValue, schema.Fields...), named(holdsLabel, schema.Labels...)
	summaries := append(plain(holdsMeter, holdsTime), titled{"count", column{Holds: holdsPoints}})
	for _, field := range schema.Fields {
		for _, statistic := range []content{holdsCount, holdsMin, holdsMax, holdsSum} {
			suffix := "_" + string(statistic)
			summaries = append(summaries, titled{shortened(field, suffix), column{Holds: statistic, Name: field}})
		}
	}
	energy := slices.Concat(
		plain(holdsMeter, holdsField, holdsStep, holdsTime), named(holdsFigure, "value", "import", "export"),
		[]titled{{"covered", column{Holds: holdsFigure, Name: "meters"}}}, plain(holdsEstimated), named(holdsFigure, "estimated_part"),
	)
	return map[string][]titled{
		"readings":  slices.Concat(plain(holdsMeter, holdsTime, holdsTimeNS), values, labels),
		"summaries": slices.Concat(summaries, labels),
		"energy":    slices.Concat(energy, labels),
		"latest":    slices.Concat(plain(holdsMeter, holdsTime, holdsIsSummary), values, labels),
		"labels":    slices.Concat(plain(holdsMeter, holdsValidFrom, holdsValidTo), named(holdsLabel, facts...), labels),
	}
}

// shortened returns as much of a name as leaves room for a suffix, with that suffix.
func shortened(name, suffix string) string {
	return strings.ToValidUTF8(name[:min(len(name), maxTitleBytes-len(suffix))], "") + suffix
}

// distinctTitles gives a number to each title that is taken, or is once it has been shortened.
func distinctTitles(columns []titled) {
	taken := slices.Clone(systemTitles)
	isAnothers := func(title string) bool {
		return slices.ContainsFunc(columns, func(c titled) bool { return c.title == title })
	}
	for i, c := range columns {
		title := shortened(c.title, "")
		for n := 2; slices.Contains(taken, title) || title != c.title && isAnothers(title); n++ {
			title = shortened(c.title, fmt.Sprint("_", n))
		}
		columns[i].title, taken = title, append(taken, title)
	}
}

// listColumns sends the table, title, content and name of each column.
func (s *scan) listColumns() error {
	schema, err := s.api.Schema(s.ctx)
	if err != nil {
		return err
	}
	for table, columns := range tablesOf(schema) {
		distinctTitles(columns)
		for _, c := range columns {
			copy(s.out.addRows(1, 4), []uint64{s.out.text(table), s.out.text(c.title), s.out.text(string(c.Holds)), s.out.text(c.Name)})
		}
	}
	return nil
}
