package lineproto

import "github.com/veltra-grid/wattshed/internal/data/point"

// Learning a shape costs more than reading a line without one. So only one in learnEvery of the tails whose slots
// are taken replaces the shape that is there.
const learnEvery = 16

// A dialect is how fields are spelled on the lines whose field tags give one suffix.
type dialect struct {
	suffix  string
	keys    []literal              // each field's name less the suffix, with its equals sign
	order   [point.MaxFields]uint8 // which field the last line had at each position
	shapes  [1 << shapeBits]*shape
	last    *shape // that was found
	refused int    // tails that have not been learned since their slots were taken
}

// noShape matches no tail.
var noShape = shape{blocks: []block{{{text: 1}}}}

// find returns the tail of the given length at s[i:] and its shape, which is nil if it is not known.
func (d *dialect) find(s []byte, i, length int) (*shape, tail) {
	t, ok := tailAt(s, i, length)
	if !ok || length > maxTail {
		return nil, t
	}
	known := d.shapes[t.slot(length)]
	if known == nil || known.length != length || !known.matches(t) {
		return nil, t
	}
	d.last = known
	return known, t
}

// learn may keep the shape of the valid tail at s[i:], which is the last that was parsed.
func (d *dialect) learn(s []byte, i, length int) {
	t, ok := tailAt(s, i, length)
	if !ok || length > maxTail {
		return
	}
	slot := &d.shapes[t.slot(length)]
	if *slot == nil {
		*slot = new(shape)
	} else if d.refused++; d.refused%learnEvery != 0 {
		return
	}
	if d.last = *slot; !d.last.learn(s[i:i+length], d.order[:]) {
		d.last.blocks = append(d.last.blocks[:0], noShape.blocks...)
	}
}
