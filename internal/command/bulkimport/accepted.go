package bulkimport

import (
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

// acceptedRows are those that one attempt at a slice has stored as hot. Later attempts leave them out: their time may have gone cold by
// then, and a summary cannot show that it has them. Each run has its first row and its last, counted from 1 among those that were sent.
type acceptedRows [][2]int

func (a acceptedRows) count() (rows int64) {
	for _, run := range a {
		rows += int64(run[1] - run[0] + 1)
	}
	return rows
}

// leftOutOf returns a function that takes the strips of that attempt in order, and passes on their other rows.
func (a acceptedRows) leftOutOf(visit func(*strip.Strip) error) func(*strip.Strip) error {
	var codec strip.Codec
	var points block.Columns
	passed := 0
	return func(s *strip.Strip) error {
		before := passed
		if passed += s.Points(); len(a) == 0 || a[0][0] > passed {
			return visit(s)
		}
		if err := codec.Decode(s, &points); err != nil {
			return err
		}
		var kept []byte
		from := 0
		for len(a) > 0 && a[0][0] <= passed {
			kept, from = codec.Append(kept, &points, from, a[0][0]-1-before), a[0][1]-before
			if a[0][1] > passed {
				break
			}
			a = a[1:]
		}
		return strip.Each(codec.Append(kept, &points, from, len(points.Times)), visit)
	}
}
