package run

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

// A query for listed meters finds each in about ten of some fifty runs, and most of its cost is the read of each page. So a Finder
// plans some meters at a time. It tests each run once for each, joins the reads of pages that lie close together, and has the device
// fetch all that the page cache lacks at once. See journal/small-queries.md.

const (
	// MaxPlanned is how many meters a plan should have.
	MaxPlanned = 16
	// A plan keeps at most maxPlannedBytes of pages, and leaves any others to their cursors.
	maxPlannedBytes = 384 << 10
	// Copying joinedGap unwanted bytes costs about as much as one more read that the page cache answers.
	joinedGap = 8 << 10
)

// A LookUp is a run that may have rows of a planned meter.
type LookUp struct {
	// Want and Run are places in the lists that were given to Plan.
	Want, Run int
	rank      uint32
	page      int
	// next is the place of the run's next LookUp, or 0.
	next int
	// The page lies at [from, to) in the plan's bytes, unless that is empty.
	from, to int
}

// A stretch is the bytes of a run that one read gives so many of its look-ups, from one on.
type stretch struct {
	run          *Run
	first, count int
	from, to     int64
}

type plan struct {
	lookUps []LookUp
	// open has the last stretch of each run, and last the place of its last LookUp.
	open []stretch
	last []int
	// missed are the stretches that the page cache lacked.
	missed []stretch
	// bytes has the pages that have been read, and room is how many more it may take.
	bytes, scratch []byte
	room           int64
}

// Plan begins the reads of the wanted meters' rows, and returns their look-ups in order of meter and then of run. It follows BeginRanks.
// The look-ups are valid until the next call.
func (f *Finder) Plan(runs []*Run, wants []Want, wait func(func())) ([]LookUp, error) {
	p := &f.plan
	p.lookUps, p.missed, p.bytes, p.room = p.lookUps[:0], p.missed[:0], p.bytes[:0], maxPlannedBytes
	p.open, p.last = append(p.open[:0], make([]stretch, len(runs))...), append(p.last[:0], make([]int, len(runs))...)
	f.roster.pages.wait = wait
	for w := range wants {
		f.ChooseWanted(&wants[w])
		for i, r := range runs {
			rank, err := f.rankFor(r, wants[w].From, wants[w].To)
			if err != nil {
				return nil, err
			}
			if rank != End {
				p.add(r, LookUp{Want: w, Run: i, rank: rank, page: r.pageOf(rank)})
			}
		}
	}
	for i := range p.open {
		p.begin(&p.open[i])
	}
	return p.lookUps, nil
}

// add joins a look-up to its run's open stretch, or begins the read of that and opens another.
func (p *plan) add(r *Run, l LookUp) {
	s, place, from, to := &p.open[l.Run], len(p.lookUps), r.starts[l.page], r.starts[l.page+1]
	p.lookUps = append(p.lookUps, l)
	if to > s.to {
		if to-from > p.room {
			return
		}
		p.room -= to - from
	}
	if s.count > 0 && from-s.to <= joinedGap {
		p.lookUps[p.last[l.Run]].next, s.to, s.count = place, to, s.count+1
	} else {
		p.begin(s)
		*s = stretch{r, place, 1, from, to}
	}
	p.last[l.Run] = place
}

// begin reads a stretch if the page cache has it, and otherwise has the device fetch it.
func (p *plan) begin(s *stretch) {
	if s.count > 0 && !p.read(s, func(into []byte) bool { return disk.TryReadAt(s.run.source, into, s.from) }) {
		p.missed = append(p.missed, *s)
	}
	*s = stretch{}
}

// read keeps the wanted pages of a stretch, if fill can give its bytes.
func (p *plan) read(s *stretch, fill func(into []byte) bool) bool {
	p.scratch = slices.Grow(p.scratch[:0], int(s.to-s.from))[:s.to-s.from]
	if !fill(p.scratch) {
		return false
	}
	for i, page, from, l := 0, -1, 0, &p.lookUps[s.first]; i < s.count; i, l = i+1, &p.lookUps[l.next] {
		if l.page != page {
			page, from = l.page, len(p.bytes)
			p.bytes = append(p.bytes, p.scratch[s.run.starts[page]-s.from:s.run.starts[page+1]-s.from]...)
		}
		l.from, l.to = from, len(p.bytes)
	}
	return true
}

// finish waits for the missed stretches. The last that was begun ends last, so the others then need no wait. A read that fails is left
// to the cursor, which blames just its own page.
func (p *plan) finish(wait func(func())) {
	for i := len(p.missed) - 1; i >= 0; i-- {
		s := &p.missed[i]
		p.read(s, func(into []byte) bool {
			return disk.ReadAside(s.run.source, into, s.from, wait) || s.run.readAt(into, s.from) == nil
		})
	}
	clear(p.missed)
	p.missed = p.missed[:0]
}

// CollectPlanned is Collect for a look-up of the last plan.
func (f *Finder) CollectPlanned(dst *word.Batch, r *Run, l *LookUp, sel *point.Selector) (until int64, err error) {
	f.plan.finish(sel.Wait)
	// One cursor serves all the pages that are at hand, so its memory stays in the processor's cache. A busy meter has many pages, and
	// comes back to them.
	c, busy := &f.shared, l.page+1 < r.pages() && r.firstRanks[l.page+1] == l.rank
	if c.scratch = &f.scratch; busy || l.from == l.to {
		c = f.cursorFor(r)
	} else {
		c.pages.take(&r.file, l.page, f.plan.bytes[l.from:l.to])
	}
	c.pages.wait = sel.Wait
	return c.collect(dst, r, l.rank, sel)
}
