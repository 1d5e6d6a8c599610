package lineproto

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// A line's head is its text up to the meter id, and its foot is the tags after the id. The settings are applied only
// when one of the two differs from the last line's in more than the values of tags that choose no field.

// A part is a head or a foot, with what its tags come to. Its slices are valid until Reset.
type part struct {
	pieces  []literal // its text between those values; none if it is not known
	start   int       // where in the line the piece that is being learned begins
	fault   Fault     // the first setting that it breaks
	culprit []byte
	tagged  bool                         // it has a tag beside the meter's
	chosen  [cluster.MaxFieldTags][]byte // its value for each field tag
}

// forget starts to learn a new part, at the given place in its line.
func (t *part) forget(start int) {
	t.pieces, t.start, t.fault, t.culprit, t.tagged = t.pieces[:0], start, 0, nil, false
	clear(t.chosen[:])
}

// cut ends a piece at one place in the line, and begins the next at another.
func (t *part) cut(s []byte, end, next int) {
	t.pieces = append(t.pieces, newLiteral(s[t.start:end]))
	t.start = next
}

// match returns where the part ends if s[i:] starts with it, and otherwise 0.
func (t *part) match(s []byte, i int) int {
	for n := range t.pieces {
		if n > 0 {
			value := i
			if i = nameEnd(s, i); i == value {
				return 0
			}
		}
		if !t.pieces[n].starts(s, i) {
			return 0
		}
		i += len(t.pieces[n].text)
		if n == len(t.pieces)-1 {
			return i
		}
	}
	return 0
}

func (t *part) refuse(fault Fault, culprit []byte) {
	if t.fault == 0 {
		t.fault, t.culprit = fault, culprit
	}
}

// adopt makes the parser follow the settings. It keeps what it has learned if they have not changed.
func (p *Parser) adopt(settings *cluster.Settings) {
	if !slices.Equal(p.fields, settings.Fields) {
		p.fields, p.Values, p.dialects = settings.Fields, p.values[:len(settings.Fields)], nil
		p.values, p.Fields = noValues, 0
	}
	p.settings, p.Dropped = settings, nil
	p.head.forget(0)
	p.foot.forget(0)
}

func indexOf(names []string, name []byte) int {
	for i := range names {
		if names[i] == string(name) {
			return i
		}
	}
	return -1
}

func covers(names []string, name []byte) bool {
	return indexOf(names, name) >= 0 || slices.Contains(names, cluster.Every)
}

// takeMeasurement applies the settings to the head's measurement. A cluster that has none yet takes any.
func (p *Parser) takeMeasurement(name []byte) {
	p.Measurement = name
	switch {
	case string(name) == cluster.NoMeasurement:
	case p.settings.Unclaimed():
		if !cluster.Listable(string(name)) || string(name) == cluster.Every {
			p.head.refuse(BadMeasurement, name)
		}
	case covers(p.settings.Measurements, name):
		p.drop(cluster.DroppedMeasurements, name)
	default:
		p.head.refuse(OtherMeasurement, name)
	}
}

// takeTag applies the settings to a tag that is not the meter's, and reports whether its value matters.
func (p *Parser) takeTag(t *part, key, value []byte) bool {
	t.tagged = true
	i := indexOf(p.settings.FieldTags, key)
	switch {
	case i >= 0 && t.chosen[i] != nil:
		t.refuse(RepeatedTag, key)
	case i >= 0:
		t.chosen[i] = value
	case covers(p.settings.IgnoreTags, key):
		p.drop(cluster.DroppedTags, key)
	default:
		t.refuse(UnknownTag, key)
	}
	return i >= 0
}

// drop notes a name that is not stored, if the cluster keeps a list of those and it is not there yet.
func (p *Parser) drop(kind string, name []byte) {
	if p.settings.Dropping == nil {
		return
	}
	listed, open := p.settings.Dropping[kind]
	noted := p.Dropped[kind]
	if !open || len(listed)+len(noted) >= cluster.MaxNames || indexOf(listed, name) >= 0 || indexOf(noted, name) >= 0 ||
		!cluster.Listable(string(name)) {
		return
	}
	if p.Dropped == nil {
		p.Dropped = map[string]cluster.Names{}
	}
	p.Dropped[kind] = append(noted, string(name))
}

// judge works out what the head and the foot come to together.
func (p *Parser) judge() {
	p.verdict, p.blamed = p.head.fault, p.head.culprit
	if p.verdict == 0 {
		p.verdict, p.blamed = p.foot.fault, p.foot.culprit
	}
	p.Suffix = p.Suffix[:0]
	for i, tag := range p.settings.FieldTags {
		value := p.head.chosen[i]
		if value == nil {
			value = p.foot.chosen[i]
		} else if p.foot.chosen[i] != nil && p.verdict == 0 {
			p.verdict, p.blamed = RepeatedTag, []byte(tag)
		}
		if value != nil {
			p.Suffix = append(append(p.Suffix, '_'), value...)
		}
	}
	p.dialect = p.dialectOf(p.Suffix)
}

// mute is the suffix of the one dialect that has no fields. No line can have it.
const mute = "\n"

// dialectOf makes a dialect only for a suffix that some field has, so lines cannot make the list grow.
func (p *Parser) dialectOf(suffix []byte) *dialect {
	for _, d := range p.dialects {
		if d.suffix == string(suffix) {
			return d
		}
	}
	stem := func(field string) int {
		if n := len(field) - len(suffix); n > 0 && field[n:] == string(suffix) {
			return n
		}
		return 0
	}
	if string(suffix) != mute && !slices.ContainsFunc(p.settings.Fields, func(field string) bool { return stem(field) > 0 }) {
		return p.dialectOf([]byte(mute))
	}
	d := &dialect{suffix: string(suffix), last: &noShape, keys: make([]literal, len(p.settings.Fields))}
	for i, field := range p.settings.Fields {
		d.keys[i] = nothing
		if stem(field) > 0 {
			d.keys[i] = newLiteral([]byte(field[:stem(field)] + "="))
		}
	}
	p.dialects = append(p.dialects, d)
	return d
}

// BySettings reports whether the line's Fault could go away if an operator changed a setting.
func (p *Parser) BySettings() bool {
	switch p.Fault {
	case UnknownTag, OtherMeasurement, BadMeasurement, RepeatedTag, UnknownField:
		return true
	}
	return false
}
