// Package batch holds points in transit: as records, which a router sorts by group, and as columns.
package batch

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Points is a decoded batch. Its slices are reused from one batch to the next.
type Points struct {
	Fields     int // values per point
	Partitions []uint32
	Times      []int64
	Values     []point.Value // point i has Values[i*Fields : (i+1)*Fields]
	IDs        []byte        // the meter ids, end to end
	IDEnds     []uint32      // where each point's id ends in IDs
	scratch    *scratch
}

// Len returns the number of points.
func (p *Points) Len() int { return len(p.Times) }

// Meter returns the id of point i.
func (p *Points) Meter(i int) []byte {
	if i == 0 {
		return p.IDs[:p.IDEnds[0]]
	}
	return p.IDs[p.IDEnds[i-1]:p.IDEnds[i]]
}

// ValuesOf returns the values of point i.
func (p *Points) ValuesOf(i int) []point.Value { return p.Values[i*p.Fields : (i+1)*p.Fields] }

// Reset empties p for points of the given number of fields.
func (p *Points) Reset(fields int) {
	p.Fields = fields
	p.Truncate(0)
}

// Widen gives the points at least so many fields.
func (p *Points) Widen(fields int) {
	if fields <= p.Fields {
		return
	}
	values := extend(p.Values, p.Len()*(fields-p.Fields))
	for i := p.Len() - 1; i >= 0; i-- {
		row := values[i*fields:][:fields]
		for field := copy(row, values[i*p.Fields:][:p.Fields]); field < fields; field++ {
			row[field] = point.Missing
		}
	}
	p.Fields, p.Values = fields, values
}

// Add appends one point, which lacks the fields beyond its values.
func (p *Points) Add(partition uint32, meter []byte, time int64, values []point.Value) {
	p.Partitions = append(p.Partitions, partition)
	p.Times = append(p.Times, time)
	for _, v := range values { //nolint:staticcheck // A few values are moved faster without a call.
		p.Values = append(p.Values, v)
	}
	for range p.Fields - len(values) {
		p.Values = append(p.Values, point.Missing)
	}
	p.IDs = appendShort(p.IDs, meter)
	p.IDEnds = append(p.IDEnds, uint32(len(p.IDs)))
}

// Extend adds n points with arbitrary contents, and so many bytes of ids. The caller sets the first of them, and then calls Truncate.
func (p *Points) Extend(n, idBytes int) {
	p.Partitions, p.Times, p.Values = extend(p.Partitions, n), extend(p.Times, n), extend(p.Values, n*p.Fields)
	p.IDs, p.IDEnds = extend(p.IDs, idBytes), extend(p.IDEnds, n)
}

// idBytes returns the length of the ids of the first n points.
func (p *Points) idBytes(n int) int {
	if n == 0 {
		return 0
	}
	return int(p.IDEnds[n-1])
}

// Truncate keeps only the first n points.
func (p *Points) Truncate(n int) {
	*p = Points{p.Fields, p.Partitions[:n], p.Times[:n], p.Values[:n*p.Fields], p.IDs[:p.idBytes(n)], p.IDEnds[:n], p.scratch}
}
