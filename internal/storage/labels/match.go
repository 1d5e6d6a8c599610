package labels

import (
	"bytes"
	"math"
	"slices"
	"sort"
)

// Match has, for each label by its place, the values of which a Row must have one. They are in order. A label with none is free.
type Match [MaxLabels][]string

// Has reports whether a row matches.
func (m *Match) Has(row *Row) bool {
	for label := range m {
		if len(m[label]) > 0 && !isAmong(m[label], row.Values[label]) {
			return false
		}
	}
	return true
}

func isAmong(values []string, value []byte) bool {
	i := sort.Search(len(values)-1, func(i int) bool { return values[i] >= string(value) })
	return values[i] == string(value)
}

// searchable yields the labels that have few enough values to search for.
func (m *Match) searchable(yield func(label int, values []string) bool) {
	const mostValues = 32
	for label, values := range m {
		if len(values) > 0 && len(values) <= mostValues && !yield(label, values) {
			return
		}
	}
}

// likelyRows appends, in order, the rows of a block that match by whichever label is the rarest there. It reports false if no label
// has few enough values to search for.
func (m *Match) likelyRows(rows []int, b *openBlock) ([]int, bool) {
	rarest, fewest := -1, math.MaxInt
	for label, values := range m.searchable {
		count := 0
		for _, value := range values {
			count += bytes.Count(b.chunks[firstLabelChunk+label].tags, []byte{tagOf([]byte(value))})
		}
		if count < fewest {
			rarest, fewest = label, count
		}
	}
	if rarest < 0 {
		return rows, false
	}
	c := &b.chunks[firstLabelChunk+rarest]
	for _, value := range m[rarest] {
		for row, tag := 0, tagOf([]byte(value)); ; row++ {
			ahead := bytes.IndexByte(c.tags[row:], tag)
			if ahead < 0 {
				break
			}
			if row += ahead; string(c.at(row)) == value {
				rows = append(rows, row)
			}
		}
	}
	slices.Sort(rows)
	return rows, true
}
