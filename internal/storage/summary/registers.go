package summary

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
)

// stopAtLeap returns up to which index, at most to, the open row's flows have room. Half of a bucket's pieces are kept for other needs.
func (s *summarizer) stopAtLeap(p *column.Points, from, to int) int {
	columns := p.Columns
	for field := range p.Fields.All() {
		if c := columns[0]; s.declared.Has(field) && 2*s.pieces < block.LastPiece-block.FirstPiece {
			to = from + s.flows[field].Room(p.Times[from:to], column.Scaled{Integers: c.Integers[from:to], Scale: c.Scale})
		}
		columns = columns[1:]
	}
	return to
}

// doubtFlows marks the flows that energy.MayBeWrong or IsAbrupt, unless their rows have stamps in a section, and so were made by this release.
func (c *codec) doubtFlows(t *table, section []byte) {
	var firsts []int64
	for field := range t.has.All() {
		f := &t.fields[field]
		lows := column.Scaled{Integers: f.columns[least], Scale: f.scale}
		for i, row := range c.halves[0] {
			if row >= len(f.flows) {
				continue
			}
			flow := &f.flows[row]
			wrong, abrupt := energy.MayBeWrong(flow, lows.At(row)), energy.IsAbrupt(flow)
			if !wrong && !abrupt {
				continue
			}
			if section != nil && firsts == nil {
				firsts = c.scratch[0][:len(c.halves[0])]
				c.lists.Open(section)
				c.lists.ReadLevel(firsts)
			}
			if section == nil || firsts[i] == 0 {
				flow.Doubted, flow.Abrupt = wrong, abrupt
			}
		}
	}
}

// doubted returns the fields that have a flow with such a mark. Hours could not show that.
func (t *table) doubted() (fields point.FieldSet) {
	for field := range t.has.All() {
		if slices.ContainsFunc(t.fields[field].flows, func(flow point.Flow) bool { return flow.Doubted || flow.Abrupt }) {
			fields = fields.With(field)
		}
	}
	return fields
}
