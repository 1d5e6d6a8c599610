package strip

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// A Sorter keeps its rows in trays of up to trayRows, so that growing copies nothing.
const trayRows = 1 << 12

// A meter whose rows would take over gatheredCells as columns is given back in pieces of gatheredRows.
const gatheredCells, gatheredRows = 1 << 20, 8 << 10

// A row may take spareWords more than twice its values. Once one would take more, the trays are ragged.
const spareWords = 8

// Sorter takes rows in any order, and gives them back by meter and time. It holds up to 2²⁰ trays. The zero Sorter is ready for use.
type Sorter struct {
	numbers map[string]uint32
	meters  []sortedMeter
	last    uint32 // the meter of the last row
	// bytes counts the ids and the trays in use. Further trays lie in the list's spare capacity.
	bytes int
	trays []tray
	open  *tray // the last of those, or nil
	// places has each row's tray times trayRows plus its place in that, meter by meter.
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

// A tray has rows of one layout: a word for the time, and one for each of the fields.
type tray struct {
	fields      point.FieldSet
	width, rows int
	words       []uint64
	meters      []uint32
	// tags says how far each row's tag is above the first.
	firstTag int
	tags     []uint16
	// The rows of a ragged tray begin at its starts, and each follows a word with its own fields.
	ragged bool
	starts []uint32
}

// row returns a row's fields, and its time followed by their values.
func (h *tray) row(row int) (point.FieldSet, []uint64) {
	if !h.ragged {
		return h.fields, h.words[row*h.width:][:h.width]
	}
	fields := point.FieldSet(h.words[h.starts[row]-1])
	return fields, h.words[h.starts[row]:][:1+fields.Len()]
}

func wastes(width int, fields point.FieldSet) bool { return width > 2*fields.Len()+spareWords }

// Bytes returns about how much memory the rows take.
func (s *Sorter) Bytes() int {
	const perMeter = 96
	return s.bytes + perMeter*len(s.meters)
}

// Meters returns how many meters the rows have.
func (s *Sorter) Meters() int { return len(s.meters) }

// Add takes a row, which has one value for each of its fields, and at least one. The tag is for the caller to know it by, and costs
// least if it rises slowly.
func (s *Sorter) Add(meter []byte, time int64, fields point.FieldSet, values []point.Value, tag int) {
	if len(s.meters) == 0 || s.meters[s.last].id != string(meter) {
		s.turnTo(meter)
	}
	m := &s.meters[s.last]
	m.rows, m.fields = m.rows+1, m.fields|fields
	s.put(time, fields, values, tag)
}

func (s *Sorter) put(time int64, fields point.FieldSet, values []point.Value, tag int) {
	h := s.open
	if h == nil || h.rows == trayRows || fields&^h.fields != 0 || wastes(h.width, fields) || uint(tag-h.firstTag) > math.MaxUint16 {
		h = s.beginTray(fields, tag)
	}
	row := h.words[h.rows*h.width:][:h.width]
	if h.ragged {
		h.words = append(h.words, uint64(fields))
		h.starts, s.bytes = append(h.starts, uint32(len(h.words))), s.bytes+4+8*(2+len(values))
		h.words = append(h.words, make([]uint64, 1+len(values))...)
		_, row = h.row(h.rows)
	}
	h.meters[h.rows], h.tags[h.rows], row[0] = s.last, uint16(tag-h.firstTag), uint64(time)
	if h.rows++; fields == h.fields || h.ragged {
		for i, v := range values {
			row[1+i] = uint64(v)
		}
		return
	}
	for i, all := 1, h.fields; i < len(row); i, all = i+1, all&(all-1) {
		if row[i] = uint64(point.Missing); fields&all&-all != 0 {
			row[i], values = uint64(values[0]), values[1:]
		}
	}
}

// beginTray begins one for a row. It has the fields of the last one too, so rows with different fields do not each need one.
func (s *Sorter) beginTray(fields point.FieldSet, tag int) *tray {
	n, ragged := len(s.trays), false
	if n > 0 {
		ragged = s.open.ragged || wastes(1+(fields|s.open.fields).Len(), fields) || n > point.MaxFields && s.open.rows < trayRows/2
		fields |= s.open.fields
	}
	s.trays = slices.Grow(s.trays, 1)[:n+1]
	h, width := &s.trays[n], 1+fields.Len()
	if ragged {
		fields, width = point.AllFields, 0
	}
	*h = tray{
		fields, width, 0, column.Resized(h.words, width*trayRows), column.Resized(h.meters, trayRows), tag, column.Resized(h.tags, trayRows),
		ragged, h.starts[:0],
	}
	const perRow = 4 + 2 + 4 // for its meter, its tag and its place
	s.open, s.bytes = h, s.bytes+(8*width+perRow)*trayRows
	return h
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
		number, s.bytes = uint32(len(s.meters)), s.bytes+len(meter)
		s.meters = append(s.meters, sortedMeter{id: string(meter)})
		s.numbers[s.meters[number].id] = number
	}
	s.meters[s.last].next, s.last = number, number
}

// Drain visits the points in order of meter and time, and empties the Sorter. Rows of one meter and time make one point. A row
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
	s.places = column.Resized(s.places, int(end))
	for n := range s.trays {
		for row, meter := range s.trays[n].meters[:s.trays[n].rows] {
			s.places[ends[meter]] = uint32(n*trayRows + row)
			ends[meter]++
		}
	}
	for _, number := range order {
		m := &s.meters[number]
		s.drainMeter(m, s.places[ends[number]-m.rows:ends[number]], visit, clash)
	}
	clear(s.numbers)
	s.meters, s.last, s.bytes, s.trays, s.open = s.meters[:0], 0, 0, s.trays[:0], nil
}

func (s *Sorter) row(at uint32) (point.FieldSet, []uint64) {
	return s.trays[at/trayRows].row(int(at % trayRows))
}

func (s *Sorter) drainMeter(m *sortedMeter, places []uint32, visit func(*block.Columns), clash func(tag int)) {
	rows, p := len(places), &s.points
	if rows*m.fields.Len() > gatheredCells {
		rows = gatheredRows
		slices.SortFunc(places, func(a, b uint32) int {
			_, first := s.row(a)
			_, second := s.row(b)
			return cmp.Or(cmp.Compare(int64(first[0]), int64(second[0])), cmp.Compare(a, b))
		})
	}
	for {
		s.gather(m, places[:min(rows, len(places))])
		s.settler.settle(&p.Points, func(row int, _ int64) {
			h := &s.trays[places[row]/trayRows]
			clash(h.firstTag + int(h.tags[places[row]%trayRows]))
		})
		if len(places) <= rows {
			visit(p)
			return
		}
		// More rows may have the time of the last point, so that becomes the first row of the next piece.
		last, values := len(p.Times)-1, make([]point.Value, len(p.Columns))
		for i := range values {
			values[i] = p.Columns[i].At(last)
		}
		s.put(p.Times[last], m.fields, values, s.open.firstTag)
		places = places[rows-1:]
		places[0] = uint32((len(s.trays)-1)*trayRows + s.open.rows - 1)
		if p.View(&p.Points, 0, last); last > 0 {
			visit(p)
		}
	}
}

// gather makes columns of some of a meter's rows.
func (s *Sorter) gather(m *sortedMeter, places []uint32) {
	times, columns := column.Resized(s.series.Times, len(places)), column.Resized(s.series.Values, m.fields.Len())
	for i := range columns {
		columns[i] = column.Resized(columns[i], len(places))
	}
	for row, at := range places {
		fields, words := s.row(at)
		if times[row] = int64(words[0]); fields == m.fields {
			for i, word := range words[1:] {
				columns[i][row] = point.Value(word)
			}
			continue
		}
		for i, all := 0, m.fields; i < len(columns); i, all = i+1, all&(all-1) {
			if columns[i][row] = point.Missing; fields&all&-all != 0 {
				columns[i][row] = point.Value(words[1+(fields&(all&-all-1)).Len()])
			}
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
