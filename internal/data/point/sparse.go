package point

// Sparse is the values of one point. Those of the fields that it lacks are arbitrary.
type Sparse struct {
	Fields FieldSet
	Values [MaxFields]Value
}

// Set gives the point a field, unless the value is Missing.
func (p *Sparse) Set(field int, value Value) {
	if value != Missing {
		p.Fields, p.Values[field] = p.Fields.With(field), value
	}
}
