package annex

import (
	"bytes"
	"cmp"
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// The postings of a backlog in order of time have one row of each meter. block.Merge would turn to another of them for each row, which
// mispredicts its branches and misses the cache. So they are merged in slabs: each input is read for a while, and those rows are sorted.

// slabRows is about how many rows the inputs hold together, unless each would have under leastShare. They should fit in the processor's cache.
const slabRows, leastShare = 6 << 10, 64

// rows is some points of any fields. They have their values for those, and then all of mostHidden.
type rows struct {
	batch.Points // has no values
	fields       []point.FieldSet
	starts       []int32 // of each row's values
	values       []point.Value
}

func (r *rows) valuesOf(i int) []point.Value {
	return r.values[r.starts[i]:][:r.fields[i].Len()+mostHidden]
}

func (r *rows) add(in *block.Columns) {
	for row, time := range in.Times {
		r.Add(in.Partition, in.Meter, time, nil)
		r.fields, r.starts, r.values = append(r.fields, in.Fields), append(r.starts, int32(len(r.values))), append(r.values, in.Row...)
		for i := 0; in.Row == nil && i < len(in.Columns); i++ {
			r.values = append(r.values, in.Columns[i].At(row))
		}
	}
}

// extend appends the rows of src from one place up to another.
func (r *rows) extend(src *rows, from, to int) {
	if from == to {
		return
	}
	firstID, firstValue := src.IDEnds[from]-uint32(len(src.Meter(from))), src.starts[from]
	for i := from; i < to; i++ {
		r.IDEnds = append(r.IDEnds, src.IDEnds[i]-firstID+uint32(len(r.IDs)))
		r.starts = append(r.starts, src.starts[i]-firstValue+int32(len(r.values)))
	}
	r.IDs = append(r.IDs, src.IDs[firstID:src.IDEnds[to-1]]...)
	r.values = append(r.values, src.values[firstValue:int(src.starts[to-1])+len(src.valuesOf(to-1))]...)
	r.Partitions, r.Times, r.fields = append(r.Partitions, src.Partitions[from:to]...), append(r.Times, src.Times[from:to]...), append(r.fields, src.fields[from:to]...)
}

func (r *rows) reset() {
	r.Reset(0)
	r.fields, r.starts, r.values = r.fields[:0], r.starts[:0], r.values[:0]
}

func (r *rows) compare(i int, other *rows, j int) int {
	return cmp.Or(bytes.Compare(r.Meter(i), other.Meter(j)), cmp.Compare(r.Times[i], other.Times[j]))
}

// A slabInput has read some rows of a cursor, of which the first so many have been taken.
type slabInput struct {
	point.Cursor[block.Columns]
	rows
	taken int
	ended bool
}

type slabMerge struct {
	inputs []slabInput
	slab   rows
	spare  rows
	sorter sorter
	places []int32 // in the slab, sorted
	next   int     // of the places
	out    block.Columns
	values []point.Value
	err    error
}

// mergeInSlabs is block.Merge for reposted cursors.
func mergeInSlabs(cursors []point.Cursor[block.Columns]) point.Cursor[block.Columns] {
	m := &slabMerge{inputs: make([]slabInput, len(cursors))}
	for i, c := range cursors {
		m.inputs[i].Cursor = c
	}
	return m
}

// Next implements point.Cursor.
func (m *slabMerge) Next() (*block.Columns, error) {
	if m.next == len(m.places) && m.err == nil {
		m.err = m.takeSlab()
	}
	if m.next == len(m.places) {
		return nil, m.err
	}
	slab, out, first := &m.slab, &m.out, int(m.places[m.next])
	out.Meter, out.Partition, out.Fields, out.Times, m.values = slab.Meter(first), slab.Partitions[first], slab.fields[first], out.Times[:0], m.values[:0]
	for i := first; ; {
		out.Times, m.values = append(out.Times, slab.Times[i]), append(m.values, slab.valuesOf(i)...)
		if m.next++; m.next == len(m.places) || len(out.Times) == column.MaxRows {
			break
		}
		last := slab.Times[i]
		if i = int(m.places[m.next]); !bytes.Equal(slab.Meter(i), out.Meter) || slab.Times[i] == last || slab.Partitions[i] != out.Partition || slab.fields[i] != out.Fields {
			break
		}
	}
	out.SetRows(m.values)
	return out, nil
}

// takeSlab sorts the next rows: those up to the earliest that is the last to have been read of its input. There are none at the end.
func (m *slabMerge) takeSlab() error {
	var bound *rows
	for i := range m.inputs {
		in := &m.inputs[i]
		if err := m.topUp(in); err != nil {
			return err
		}
		if !in.ended && (bound == nil || in.compare(in.Len()-1, bound, bound.Len()-1) < 0) {
			bound = &in.rows
		}
	}
	m.slab.reset()
	for i := range m.inputs {
		in := &m.inputs[i]
		count := sort.Search(in.Len()-in.taken, func(n int) bool { return bound != nil && in.compare(in.taken+n, bound, bound.Len()-1) > 0 })
		m.slab.extend(&in.rows, in.taken, in.taken+count)
		in.taken += count
	}
	m.places, m.next = column.Resized(m.places, m.slab.Len()), 0
	for i := range m.places {
		m.places[i] = int32(i)
	}
	m.sorter.sortPlaces(&m.slab.Points, m.places)
	return nil
}

// topUp gives an input its share of rows that have not been taken, unless it ends before. One that still has half is left alone, or the
// rows of a small posting would be moved for each slab.
func (m *slabMerge) topUp(in *slabInput) error {
	share := max(slabRows/len(m.inputs), leastShare)
	if in.ended || in.Len()-in.taken >= share/2 {
		return nil
	}
	m.spare.reset()
	m.spare.extend(&in.rows, in.taken, in.Len())
	in.rows, in.taken, m.spare = m.spare, 0, in.rows
	for !in.ended && in.Len() < share {
		piece, err := in.Next()
		if err != nil {
			return err
		}
		if in.ended = piece == nil; !in.ended {
			in.add(piece)
		}
	}
	return nil
}

// Close implements point.Cursor.
func (m *slabMerge) Close() {
	for i := range m.inputs {
		m.inputs[i].Close()
	}
}
