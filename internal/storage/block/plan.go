package block

import (
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Adding rowOfCells bytes of cells costs about as much as scanning a row.
const rowOfCells = 8

// SumPlan adds up the points of one file that a selector chooses by a range of ids. The file's totals give the partitions
// that lie wholly in the range, and stretches of its pages are scanned for the rest. Its parts may run side by side.
type SumPlan struct {
	file    *Reader[point.Series]
	sel     point.Selector
	covered []partition // in order of id
	scanned []point.KeyRange
}

// PlanSum plans a sum by the steps that span gives.
func PlanSum(r *Reader[point.Series], sel point.Selector, span func(t int64) (start, end int64)) (*SumPlan, error) {
	p := &SumPlan{file: r, sel: sel}
	switch {
	case max(sel.From, r.info.From) >= min(sel.To, r.info.To):
		return p, nil
	case !r.hasTotals() || !p.cellsFit(span):
		p.scanned = []point.KeyRange{sel.Keys}
		return p, nil
	}
	partitions, err := r.partitions()
	for _, part := range partitions {
		keys := part.keys()
		if sel.Keys.Contains([]byte(part.first)) && sel.Keys.Contains([]byte(part.last)) && r.subtractable(&part) {
			p.covered = append(p.covered, part)
		} else if sel.Keys.Overlaps(keys) {
			p.scanned = append(p.scanned, point.KeyRange{Start: max(keys.Start, sel.Keys.Start), End: LowerEnd(keys.End, sel.Keys.End)})
		}
	}
	p.scanned = point.JoinRanges(p.scanned)
	return p, err
}

// LowerEnd returns the lower of two ends of ranges of ids.
func LowerEnd(a, b string) string {
	if a == "" || b == "" {
		return a + b
	}
	return min(a, b)
}

// cellsFit reports whether no bound of the range or of a step cuts the file's part of a cell.
func (p *SumPlan) cellsFit(span func(t int64) (start, end int64)) bool {
	info := p.file.info
	for t := max(p.sel.From, info.From); t < info.To; {
		if t > info.From && !IsCellEdge(t) {
			return false
		}
		if t == p.sel.To {
			break
		}
		_, end := span(t)
		t = min(end, p.sel.To)
	}
	return true
}

// Scans reports whether any pages must be scanned.
func (p *SumPlan) Scans() bool { return len(p.scanned) > 0 }

// Stretches returns up to most of the ranges that must be scanned, in order and of about so many bytes each, and whether
// there are more.
func (p *SumPlan) Stretches(bytes int64, most int) (stretches []point.KeyRange, more bool, _ error) {
	for _, rest := range p.scanned {
		for whole := false; !whole; {
			if len(stretches) == most {
				return stretches, true, nil
			}
			end, err := p.file.meterAfter(rest.Start, bytes)
			if err != nil {
				return nil, false, err
			}
			end = LowerEnd(end, rest.End)
			stretches = append(stretches, point.KeyRange{Start: rest.Start, End: end})
			rest.Start, whole = end, end == rest.End
		}
	}
	return stretches, false, nil
}

// meterAfter returns an id above start that lies about so many bytes further on, or "" if the file ends before.
func (f *file) meterAfter(start string, bytes int64) (string, error) {
	var search indexSearch
	first, err := search.locate(f, key{[]byte(start), math.MaxInt64}, 0)
	if err == nil {
		err = search.passOffset(f, first.offset+bytes)
	}
	if len(search.following.meter) == 0 {
		return "", err
	}
	return max(string(search.following.meter), start+"\x00"), err
}

// AddTotals adds what need not be scanned.
func (p *SumPlan) AddTotals(into *Sums) error {
	var mixed []*partition
	for i := range p.covered {
		part := &p.covered[i]
		if len(p.file.unsummed.Within(part.keys())) > 0 {
			mixed = append(mixed, part)
		} else if err := p.file.addCells(part, p.sel.From, p.sel.To, into); err != nil {
			return err
		}
		if err := into.Spent(int(part.page.size) / rowOfCells); err != nil {
			return err
		}
	}
	// These come last, since the others' extremes may spare them a scan.
	for _, part := range mixed {
		if err := p.addWithout(part, p.file.unsummed.Within(part.keys()), into); err != nil {
			return err
		}
	}
	return nil
}

// AddStretch scans one of the stretches.
func (p *SumPlan) AddStretch(keys point.KeyRange, into *Sums) error {
	sel := p.sel
	sel.Keys = keys
	return p.addScanned(sel, into, func(partition uint32, meter []byte) bool {
		return !p.covers(partition) && (p.file.unsummed == nil || !p.file.unsummed.Contains(meter))
	})
}

// addScanned adds the selected points of the partitions and meters that are wanted.
func (p *SumPlan) addScanned(sel point.Selector, into *Sums, wanted func(partition uint32, meter []byte) bool) error {
	const pauseRows, chunkWork = 1 << 12, 8
	if p.file.overlap != nil {
		return p.addOverlapping(sel, into, wanted)
	}
	from, to := max(sel.From, p.file.info.From), min(sel.To, p.file.info.To)
	if from >= to {
		return nil
	}
	s, grid := newScan(p.file, sel), newGrid(into, from, to)
	defer s.Close()
	for rows := 0; ; rows += chunkWork {
		chunk, err := s.chunks.next()
		if chunk == nil {
			if err != nil {
				return err
			}
			grid.flush()
			return into.Spent(rows)
		}
		if wanted(chunk.partition, chunk.key.meter) {
			n, err := grid.add(&s.codec.Codec, chunk, chunk.fieldsOf(p.file.info.Fields))
			if err != nil {
				return s.chunks.damaged(err)
			}
			rows += n
		}
		if rows >= pauseRows {
			if err := into.Spent(rows); err != nil {
				return err
			}
			rows = 0
		}
	}
}

func (p *SumPlan) covers(id uint32) bool {
	if len(p.covered) == 0 {
		return false
	}
	_, found := slices.BinarySearchFunc(p.covered, id, func(part partition, id uint32) int { return int(part.id) - int(id) })
	return found
}
