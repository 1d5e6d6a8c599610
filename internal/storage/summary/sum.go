package summary

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// Effort is what a sum takes in one window.
type Effort struct {
	point.Span // the selected part of its time
	// Totals is set if its totals can give the steps. The sum then decodes about so many Rows, and has at most so many Steps.
	Totals      bool
	Rows, Steps int64
	cell        int64
}

// Parts divides an Effort that has totals into parts of about so many steps at most, which have totals too.
func (e Effort) Parts(steps int64) (parts []Effort) {
	if !e.Totals || e.Steps <= steps {
		return []Effort{e}
	}
	n := (e.Steps + steps - 1) / steps
	part, width := Effort{Totals: true, Rows: e.Rows / n, Steps: e.Steps / n}, ((e.To-e.From)/e.cell/n+1)*e.cell
	for part.From = e.From; part.From < e.To; part.From = part.To {
		part.To = min(e.To, point.AlignDown(part.From, e.cell)+width)
		parts = append(parts, part)
	}
	return parts
}

// EffortOf estimates a sum over so many of the window's files, which have so many rows.
func (w Window) EffortOf(sel point.Selector, files int, rows int64) Effort {
	e := Effort{Span: point.Span{From: max(w.From, sel.From), To: min(w.To, sel.To)}, Totals: w.serves(w.cell(), &sel), cell: w.cell()}
	cells, series := (e.To-e.From)/e.cell+1, int64(files)
	for _, end := range []string{sel.Keys.Start, sel.Keys.End} {
		if end != "" {
			series += bandRows/2 + 2*fanOut
		}
	}
	start, end := sel.Steps(e.From + 1)
	e.Rows, e.Steps = min(rows, cells*series), min(2*cells, (e.To-e.From)/max(1, end-start)+2)
	return e
}

// Sum adds up the selected range of ids in some files, but for a set of them, by the steps that the selector and the Sums share. It takes the totals of the
// nodes that lie within the range, if they serve, and reads the other meters. It reports whether the selected time may have
// buckets that are stored whole.
func Sum(sources []Source, sel point.Selector, without point.KeyRanges, ahead ReadAhead, into *block.Sums) (unparted bool, _ error) {
	p := sumPlan{fetcher: fetcher{ahead, sel.Stopped, maxLoad}, sel: &sel, everyMeter: sel, without: without}
	// The totals have no meter. A cell may begin before a span in which its meters have points.
	p.everyMeter.Keys, p.everyMeter.During = point.KeyRange{}, nil
	files, err := p.open(sources)
	if err != nil {
		return false, err
	}
	var lists []*list
	for _, f := range files {
		if unparted = unparted || sel.Overlaps(f.From, f.UnpartedUntil); f.serves(f.Cell, &sel) {
			lists = append(lists, &list{view: &view{file: f, sel: &p.everyMeter}, entries: f.root})
		} else {
			p.readMeters(f, sel.Keys)
		}
	}
	if err := p.descend(lists, &sel, p.planNode); err != nil {
		return false, err
	}
	if err := p.planMeters(); err != nil {
		return false, err
	}
	c := codecs.Get().(*codec)
	defer codecs.Put(c)
	return unparted, p.eachTable(p.loads, c, func(meter []byte, t *table) error {
		if without.Contains(meter) {
			return nil
		}
		c.ends = runs(c.ends[:0], t.times, sel.Steps)
		t.addTo(into, c.ends)
		return into.Spent(len(t.times))
	})
}

// sumPlan finds the pages that a sum needs.
type sumPlan struct {
	fetcher
	sel        *point.Selector
	everyMeter point.Selector
	without    point.KeyRanges
	// ranges are the meters that no totals stand for.
	ranges []*view
	loads  []*load
	// adjoining is the file in which the last node was added to ranges, if it was.
	adjoining *list
}

// descend shows the selected nodes of some trees to visit, a level at a time. It goes on into the children of those for which that
// returns true. The first lists have been fetched.
func (f *fetcher) descend(lists []*list, sel *point.Selector, visit func(*list, *entry, *pages) (deeper bool)) (err error) {
	for len(lists) > 0 && err == nil {
		var below []*list
		for _, l := range lists {
			if err := l.file.eachEntry(l.entries, sel, func(node *entry, p *pages) {
				if visit(l, node, p) && p.tail.size > 0 {
					below = append(below, &list{view: l.view, span: p.tail})
				}
			}); err != nil {
				return err
			}
		}
		lists, err = below, f.fetchLists(below)
	}
	return err
}

func (p *sumPlan) planNode(l *list, node *entry, places *pages) (deeper bool) {
	keys, adjoins := p.sel.Keys, p.adjoining == l
	p.adjoining = nil
	switch end := block.LowerEnd(keys.End, string(node.last)+"\x00"); {
	case len(places.slabs) > 0 && keys.Contains(node.first) && keys.Contains(node.last) && !p.leavesOutSome(node):
		wanted, _ := l.slabs(places)
		p.loads = p.join(p.loads, load{view: l.view, pages: wanted})
	case places.tail.size > 0:
		return true
	case adjoins:
		p.ranges[len(p.ranges)-1].sel.Keys.End, p.adjoining = end, l
	default:
		p.readMeters(l.file, point.KeyRange{Start: max(keys.Start, string(node.first)), End: end})
		p.adjoining = l
	}
	return false
}

func (p *sumPlan) leavesOutSome(node *entry) bool {
	return len(p.without) > 0 && len(p.without.Within(point.KeyRange{Start: string(node.first), End: string(node.last) + "\x00"})) > 0
}

func (p *sumPlan) readMeters(f *File, keys point.KeyRange) {
	sel := *p.sel
	sel.Keys = keys
	p.ranges = append(p.ranges, newView(f, &sel))
}

func (p *sumPlan) planMeters() (err error) {
	var leaves []*list
	for _, v := range p.ranges {
		if leaves, err = v.leaves(leaves); err != nil {
			return err
		}
	}
	err = p.fetchLists(leaves)
	for i := 0; i < len(leaves) && err == nil; i++ {
		p.loads, err = p.planTiles(p.loads, leaves[i])
	}
	return err
}

// eachTable fetches the loads, and shows their selected rows to visit.
func (f *fetcher) eachTable(loads []*load, c *codec, visit func(meter []byte, _ *table) error) error {
	defer abandon(loads)
	all, launched := slices.Collect(batches(loads, f.Bytes/flights)), 0
	for i, batch := range all {
		for ; launched < min(i+flights, len(all)); launched++ {
			f.launch(all[launched])
		}
		err := f.await(batch[0].flight)
		for j := 0; j < len(batch) && err == nil; j++ {
			err = batch[j].eachTable(c, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *load) eachTable(c *codec, visit func(meter []byte, _ *table) error) error {
	defer l.release()
	for i := range l.records {
		t, err := l.decode(c, &l.records[i])
		if err == nil {
			err = visit(l.records[i].meter, t)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addTo adds each run of rows to its step.
func (t *table) addTo(sums *block.Sums, ends []int) {
	from := 0
	for _, to := range ends {
		step := sums.At(block.FirstTimeOf(t.times[from]))
		step.Count += addUp(t.counts[from:to])
		for field := range (t.has & point.FirstFields(len(step.Fields))).All() {
			t.fields[field].addTo(&step.Fields[field], from, to)
		}
		from = to
	}
}
