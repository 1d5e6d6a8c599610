package window

import (
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
)

const (
	// sampleRows is how many points a layout is learnt from.
	sampleRows = 1 << 10
	// A layout gives up on one in outlierShare of them at each end of a field's range, rather than widen all entries.
	outlierShare = 256
	// headroomBits is how much a field's range may grow at least.
	headroomBits = 2
)

// sample holds some of the latest points.
type sample struct {
	run.Rows
	next int // the row to replace, once there are sampleRows
}

func (s *sample) add(time int64, values []point.Value) {
	if s.Len() < sampleRows {
		s.Insert(s.Len(), time, 0, values)
		return
	}
	s.Times[s.next] = time
	for field, value := range values {
		s.Values[field][s.next] = value
	}
	s.next = (s.next + 1) % sampleRows
}

// learn returns a layout for points like those of the sample, stamped in [from, to).
func (s *sample) learn(from, to int64) *layout {
	l, spared := &layout{unit: 1}, s.Len()/outlierShare
	for _, unit := range []int64{1e3, 1e6, 1e9} {
		others := 0
		for _, time := range s.Times {
			if time%unit != 0 {
				others++
			}
		}
		if others <= spared {
			l.unit = unit
		}
	}
	l.time.Shift, l.time.Base = 1, point.AlignDown(from, l.unit)
	// The spare bit keeps the mask below what pack makes of a time that is no multiple of the unit.
	width := min(bits.Len64(uint64((to-l.time.Base)/l.unit)), 63-bits.Len64(uint64(l.unit)))
	l.time.Mask = 1<<width - 1
	used, widths := []int{1 + width}, make([]int, len(s.Values)) // bits, by word and by field
	for field, values := range s.Values {
		var p place
		p, widths[field] = learnField(values, spared)
		p.word = slices.IndexFunc(used, func(n int) bool { return n+widths[field] <= 64 })
		if p.word < 0 {
			p.word, used = len(used), append(used, 0)
		}
		used[p.word] += widths[field]
		l.fields = append(l.fields, p)
	}
	l.words = len(used)
	for word := range used {
		l.spread(word, 64-used[word], widths)
	}
	return l
}

// learnField returns a field's scale and the bits that it needs. The base is the middle of its range.
func learnField(values []point.Value, spared int) (p place, width int) {
	for p.Scale = range point.MaxScale + 1 {
		var scaled []int64
		unfit := 0
		for _, value := range values {
			mantissa, own, ok := value.Decimal()
			if ok && own <= p.Scale && max(mantissa, -mantissa) < point.MantissaLimit/point.Pow10[p.Scale-own] {
				scaled = append(scaled, mantissa*point.Pow10[p.Scale-own])
			} else if value != point.Missing {
				unfit++
			}
		}
		if unfit > spared {
			continue
		}
		if len(scaled) == 0 {
			return p, 1
		}
		slices.Sort(scaled)
		ends := len(scaled) / outlierShare
		least, most := scaled[ends], scaled[len(scaled)-1-ends]
		p.Base = least + (most-least)/2
		return p, bits.Len64(uint64(most-least)+2) + headroomBits
	}
	return place{Field: bulk.Field{Scale: wholeValue}}, 64
}

// spread shares a word's spare bits among its fields, and places them with their ranges around their bases.
func (l *layout) spread(word, spare int, widths []int) {
	var sharing []int
	for field, p := range l.fields {
		if p.word == word && p.Scale != wholeValue {
			sharing = append(sharing, field)
		}
	}
	end := 64
	for i, field := range sharing {
		extra := spare / (len(sharing) - i)
		p, width := &l.fields[field], min(widths[field]+extra, 62)
		spare, end = spare-extra, end-width
		p.Shift, p.Mask, p.Base = uint(end), 1<<width-1, p.Base-1<<(width-1)
		p.WordStride = l.words
	}
}
