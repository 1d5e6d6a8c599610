package word

import (
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

const (
	// SampleRows is how many points a layout is learnt from.
	SampleRows = 1 << 10
	// A layout gives up on one in outlierShare of them at each end of a field's range, rather than widen all rows.
	outlierShare = 256
	// headroomBits is how much a field's range may grow at least.
	headroomBits = 2
	// maxFieldWidth keeps all the integers of a bit field within the range of a mantissa.
	maxFieldWidth = 46
)

// Sample holds some of the latest points that have one set of fields.
type Sample struct {
	fields []int
	times  []int64
	values [][]point.Value // in the order of fields
	next   int             // the row to replace, once there are SampleRows
}

// NewSample returns an empty Sample.
func NewSample(fields point.FieldSet) *Sample {
	return &Sample{fields: slices.Collect(fields.All()), values: make([][]point.Value, fields.Len())}
}

// Len returns the number of points.
func (s *Sample) Len() int { return len(s.times) }

// Add adds a point, in place of the oldest if there are SampleRows.
func (s *Sample) Add(time int64, p *point.Sparse) {
	row, rows := s.next, max(s.Len(), s.next+1)
	s.times, s.next = column.Resized(s.times, rows), (row+1)%SampleRows
	s.times[row] = time
	for i, field := range s.fields {
		s.values[i] = column.Resized(s.values[i], rows)
		s.values[i][row] = point.Missing
		if p.Fields.Has(field) {
			s.values[i][row] = p.Values[field]
		}
	}
}

// Misfits returns how many of the points do not suit a layout of their fields, whatever its frame.
func (s *Sample) Misfits(l *Layout) (count int) {
	var p Packer
	p.begin(Frame{Layout: l}, make([]int64, s.Len()))
	for i, values := range s.values {
		p.set(&l.BitFields[i], values)
	}
	for i, misfit := range p.Misfit {
		if misfit || s.times[i]%l.Unit != 0 {
			count++
		}
	}
	return count
}

// Learn returns a layout for points like those of the sample, whose frames cover at least a span of time.
func (s *Sample) Learn(span int64) *Layout {
	unit, spared := int64(1), s.Len()/outlierShare
	for _, larger := range []int64{1e3, 1e6, 1e9} {
		others := 0
		for _, time := range s.times {
			if time%larger != 0 {
				others++
			}
		}
		if others <= spared {
			unit = larger
		}
	}
	// The spare bit keeps the mask below what a Divisor makes of a time that is no multiple of the unit.
	timeWidth := min(bits.Len64(uint64(span/unit+1)), 63-bits.Len64(uint64(unit)))
	used, bitFields := []int{timeWidth}, make([]BitField, len(s.fields)) // bits by word
	for i, field := range s.fields {
		bitField := learnBitField(s.values[i], spared)
		word := slices.IndexFunc(used, func(n int) bool { return n+int(bitField.Width) <= 64 })
		if word < 0 {
			word, used = len(used), append(used, 0)
		}
		used[word] += int(bitField.Width)
		bitField.Field, bitField.Word = uint8(field), uint8(word)
		bitFields[i] = bitField
	}
	for word := range used {
		spread(bitFields, word, 64-used[word])
	}
	return newLayout(len(used), unit, timeWidth, bitFields)
}

// learnBitField returns a bit field with the scale and the width that some values need. Its base is the middle of their range.
func learnBitField(values []point.Value, spared int) BitField {
	scaled := make([]int64, 0, len(values))
	for scale := range point.MaxScale + 1 {
		unfit := 0
		scaled = scaled[:0]
		for _, value := range values {
			mantissa, own, ok := value.Decimal()
			if ok && own <= scale && max(mantissa, -mantissa) < point.MantissaLimit/point.Pow10[scale-own] {
				scaled = append(scaled, mantissa*point.Pow10[scale-own])
			} else if value != point.Missing {
				unfit++
			}
		}
		if unfit > spared {
			continue
		}
		if len(scaled) == 0 {
			return BitField{Width: 1}
		}
		slices.Sort(scaled)
		ends := len(scaled) / outlierShare
		least, most := scaled[ends], scaled[len(scaled)-1-ends]
		if width := bits.Len64(uint64(most-least)+2) + headroomBits; width <= maxFieldWidth {
			return BitField{Width: uint8(width), Scale: uint8(scale), Base: least + (most-least)/2}
		}
		break
	}
	return BitField{Width: 64, Scale: Whole}
}

// spread shares a word's spare bits among its bit fields, and places them with their ranges around their bases.
func spread(bitFields []BitField, word, spare int) {
	var sharing []*BitField
	for i := range bitFields {
		if int(bitFields[i].Word) == word && bitFields[i].Scale != Whole {
			sharing = append(sharing, &bitFields[i])
		}
	}
	end := 64
	for i, bitField := range sharing {
		extra := spare / (len(sharing) - i)
		width := min(int(bitField.Width)+extra, maxFieldWidth)
		spare, end = spare-extra, end-width
		bitField.Shift, bitField.Width = uint8(end), uint8(width)
		bitField.Base = min(max(bitField.Base-1<<(width-1), -point.MantissaLimit), point.MantissaLimit-1<<width)
	}
}
