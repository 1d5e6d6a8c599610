package strip

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// A row of a Sorter is these words, and then its values.
const (
	timeWord = iota
	fieldsWord
	tagWord
	headWords
)

// Sorter takes rows in any order, and gives them back by meter and time. It holds up to 32 GiB. The zero Sorter is ready for use.
type Sorter struct {
	numbers map[string]uint32
	meters  []sortedMeter
	last    uint32 // the meter of the last row
	idBytes int

	words []uint64
	rows  []rowPlace
	// places has where each row begins among the words, meter by meter.
	places []uint32

	series  point.Series
	points  block.Columns
	settler settler
}

type sortedMeter struct {
	id string
	// next is the meter that last followed this one. Most files name their meters in the same order at each time.
	next, rows uint32
	fields     point.FieldSet
}

type rowPlace struct{ meter, word uint32 }

// Bytes returns about how much memory the rows take.
func (s *Sorter) Bytes() int {
	const perRow, perMeter = 12, 96
	return 8*len(s.words) + perRow*len(s.rows) + perMeter*len(s.meters) + s.idBytes
}

// Meters returns how many meters the rows have.
func (s *Sorter) Meters() int { return len(s.meters) }

// Add takes a row, which has one value for each of its fields, and at least one. The tag is for the caller to know it by.
func (s *Sorter) Add(meter []byte, time int64, fields point.FieldSet, values []point.Value, tag int) {
	if len(s.meters) == 0 || s.meters[s.last].id != string(meter) {
		s.turnTo(meter)
	}
	m := &s.meters[s.last]
	m.rows, m.fields = m.rows+1, m.fields|fields
	s.rows = append(s.rows, rowPlace{s.last, uint32(len(s.words))})
	words := append(s.words, uint64(time), uint64(fields), uint64(tag)) //nolint:gocritic // It is stored below.
	for _, v := range values {
		words = append(words, uint64(v))
	}
	s.words = words
}

func (s *Sorter) turnTo(meter []byte) {
	if len(s.meters) > 0 {
		if next := s.meters[s.last].next; s.meters[next].id == string(meter) {
			s.last = next
			return
		}
	}
	number, known := s.numbers[string(meter)]
	if !known {
		if s.numbers == nil {
			s.numbers = map[string]uint32{}
		}
		number, s.idBytes = uint32(len(s.meters)), s.idBytes+len(meter)
		s.meters = append(s.meters, sortedMeter{id: string(meter)})
		s.numbers[s.meters[number].id] = number
	}
	s.meters[s.last].next, s.last = number, number
}

// Drain visits all the points of each meter, in order, and empties the Sorter. Rows of one meter and time make one point. A row
// that gives a field another value than an earlier row did is left out, and clash gets its tag.
func (s *Sorter) Drain(visit func(*block.Columns), clash func(tag int)) {
	order := make([]uint32, len(s.meters))
	for i := range order {
		order[i] = uint32(i)
	}
	slices.SortFunc(order, func(a, b uint32) int { return strings.Compare(s.meters[a].id, s.meters[b].id) })
	ends, end := make([]uint32, len(s.meters)), uint32(0)
	for _, number := range order {
		ends[number], end = end, end+s.meters[number].rows
	}
	s.places = column.Resized(s.places, len(s.rows))
	for _, row := range s.rows {
		s.places[ends[row.meter]] = row.word
		ends[row.meter]++
	}
	for _, number := range order {
		m := &s.meters[number]
		places := s.places[ends[number]-m.rows : ends[number]]
		s.gather(m, places)
		s.settler.settle(&s.points.Points, func(row int, _ int64) { clash(int(s.words[places[row]+tagWord])) })
		visit(&s.points)
	}
	clear(s.numbers)
	s.meters, s.last, s.idBytes, s.words, s.rows = s.meters[:0], 0, 0, s.words[:0], s.rows[:0]
}

// gather makes columns of a meter's rows, in the order in which they came.
func (s *Sorter) gather(m *sortedMeter, places []uint32) {
	times, columns := column.Resized(s.series.Times, len(places)), column.Resized(s.series.Values, m.fields.Len())
	// This short loop has many rows on their way from memory at once, and leaves them in the cache for the next.
	for row, at := range places {
		times[row] = int64(s.words[at+timeWord])
	}
	for i := range columns {
		columns[i] = column.Resized(columns[i], len(places))
	}
	for row, at := range places {
		own, all, values := s.words[at+fieldsWord], uint64(m.fields), s.words[at+headWords:]
		for _, c := range columns {
			if c[row] = point.Missing; own>>bits.TrailingZeros64(all)&1 != 0 {
				c[row], values = point.Value(values[0]), values[1:]
			}
			all &= all - 1
		}
	}
	s.series.Times, s.series.Values = times, columns
	s.points.SetSeries(&s.series)
	s.points.Meter, s.points.Fields = append(s.points.Meter[:0], m.id...), m.fields
}

// settler holds the scratch space for putting one meter's rows in order.
type settler struct {
	order []timedRow
	moved []int64
}

type timedRow struct {
	time int64
	row  int
}

// settle sorts the rows by time, and makes one of those that share a time. A row that gives a field another value than an earlier
// one did is left out, and clash gets the index that it had.
func (s *settler) settle(p *column.Points, clash func(row int, time int64)) {
	if rises(p.Times) {
		return
	}
	s.order, s.moved = column.Resized(s.order, len(p.Times)), column.Resized(s.moved, len(p.Times))
	for row, time := range p.Times {
		s.order[row] = timedRow{time, row}
	}
	slices.SortFunc(s.order, func(a, b timedRow) int {
		if a.time != b.time {
			return cmp.Compare(a.time, b.time)
		}
		return a.row - b.row
	})
	s.permute(p.Times)
	for i := range p.Columns {
		s.permute(p.Columns[i].Integers)
	}
	if !rises(p.Times) {
		s.join(p, clash)
	}
}

func (s *settler) permute(list []int64) {
	for i, from := range s.order {
		s.moved[i] = list[from.row]
	}
	copy(list, s.moved)
}

// join makes one row of those that share a time, in sorted rows.
func (s *settler) join(p *column.Points, clash func(row int, time int64)) {
	columns := make([][]point.Value, len(p.Columns))
	for i := range p.Columns {
		if p.Columns[i].Scale != column.AsValues {
			p.Columns[i].ToValues()
		}
		columns[i] = p.Columns[i].Values()
	}
	last := 0
	for row := 1; row < len(p.Times); row++ {
		differs := func(c []point.Value) bool {
			return c[row] != c[last] && c[row] != point.Missing && c[last] != point.Missing
		}
		fresh := p.Times[row] != p.Times[last]
		if fresh {
			last++
			p.Times[last] = p.Times[row]
		} else if slices.ContainsFunc(columns, differs) {
			clash(s.order[row].row, p.Times[row])
			continue
		}
		for _, c := range columns {
			if fresh || c[row] != point.Missing {
				c[last] = c[row]
			}
		}
	}
	p.View(p, 0, last+1)
}
