package trail

import (
	"encoding/binary"
	"errors"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// uncertain is added to the number of fields of a change that is Uncertain.
const uncertain = point.MaxFields + 1

var errMalformed = errors.New("the history of readings is malformed")

// encoder spells a run of changes. Each leaves out what it shares with the earlier ones.
type encoder struct {
	out   []byte
	last  Position
	noted map[uint64]bool
}

// Encode spells some changes, for a message.
func Encode(changes []*Change) []byte {
	var e encoder
	for _, c := range changes {
		e.add(c)
	}
	return e.out
}

func appendText(dst []byte, text string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

func (e *encoder) add(c *Change) {
	meter := c.Meter
	if meter == e.last.Meter {
		meter = ""
	}
	out := binary.AppendVarint(appendText(e.out, meter), c.Time-e.last.Time)
	out = binary.AppendUvarint(binary.AppendUvarint(out, uint64(max(0, c.End-c.Time))), c.Edit)
	if !e.noted[c.Edit] {
		if e.noted == nil {
			e.noted = map[uint64]bool{}
		}
		out, e.noted[c.Edit] = appendText(appendText(binary.AppendVarint(out, c.Edited), c.Token), c.Reason), true
	}
	fields := uint64(len(c.Fields))
	if c.Uncertain {
		fields += uncertain
	}
	out = binary.AppendUvarint(out, fields)
	for _, f := range c.Fields {
		out = appendFigures(appendFigures(binary.AppendUvarint(out, uint64(f.Index)), f.Old), f.New)
	}
	e.out, e.last = out, c.Position
}

func appendFigures(dst []byte, f Figures) []byte {
	dst = binary.AppendUvarint(dst, uint64(f.Count))
	for _, value := range []point.Value{f.Sum, f.Min, f.Max}[:valuesOf(f.Count)] {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(value))
	}
	return dst
}

// valuesOf returns how many values are stored for the figures of so many.
func valuesOf(count int64) int {
	if count == 0 || count == 1 {
		return int(count)
	}
	return 3
}

// Decode reads what Encode has spelled.
func Decode(encoded []byte) (changes []*Change, _ error) {
	r, notes := varint.Reader{Rest: encoded}, map[uint64]Note{}
	for last := (Position{}); len(r.Rest) > 0; {
		if meter := r.Bytes(); len(meter) > 0 {
			last.Meter = string(meter)
		}
		last.Time += r.Int()
		c := &Change{Position: last}
		if width := int64(r.Uint()); width > 0 {
			c.End = c.Time + width
		}
		edit, noted := r.Uint(), false
		if c.Note, noted = notes[edit]; !noted {
			c.Note = Note{edit, r.Int(), string(r.Bytes()), string(r.Bytes())}
			notes[edit] = c.Note
		}
		fields := r.Below(2 * uncertain)
		c.Fields, c.Uncertain = make([]Field, fields%uncertain), fields >= uncertain
		for i := range c.Fields {
			c.Fields[i] = Field{r.Below(point.MaxFields), readFigures(&r), readFigures(&r)}
		}
		changes = append(changes, c)
	}
	if r.Bad {
		return nil, errMalformed
	}
	return changes, nil
}

func readFigures(r *varint.Reader) Figures {
	count := int64(r.Uint())
	var values [3]point.Value
	for i := range valuesOf(count) {
		if word := r.Take(8); len(word) == 8 {
			values[i] = point.Value(binary.LittleEndian.Uint64(word))
		}
	}
	if count == 1 {
		return Figures{1, values[0], values[0], values[0]}
	}
	return Figures{Count: count, Sum: values[0], Min: values[1], Max: values[2]}
}
