package query

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Bounds on one page. It ends at the first clean break after reaching any of them.
const (
	maxPageBytes = 1 << 20
	maxPageWork  = 1 << 19 // rows scanned
	// smallWork ends a page of hot rows early if its answer is small, or if it is the first, so that the router can soon fork.
	smallWork = 1 << 16
	// maxPageTime counts from the first row or milestone. A few cold rows of each meter can cost any amount of reading, and
	// a page that outlasts its call would be asked for again and again.
	maxPageTime = 500 * time.Millisecond
	// After each pauseWork a page looks at the clock, lets other work run, and stops if it is no longer wanted.
	pauseWork = 1 << 10
	// runWork is what finding and decoding a run costs, counted in rows.
	runWork = 16
	// stepRowBytes is about what a page takes for one field of a step.
	stepRowBytes = 8
	// maxOverdraft is how many more rows a full page may take in order to end between two buckets.
	maxOverdraft = 1 << 15
)

// pageScratch is the memory that a store reuses from page to page.
type pageScratch struct {
	codec rowCodec
	spare []byte
	run   Rows
}

var pageScratches = sync.Pool{New: func() any { return new(pageScratch) }}

// pager yields the rows that go into one page.
type pager struct {
	*Call
	job *sched.Job
	src Source
	req *request
	*pageScratch
	page

	tiers     tiers
	pending   []point.Selector // what is left to open
	meter     []byte           // of the last row
	lastTime  int64
	work      int
	pauseAt   int // in work
	due       sched.Deadline
	late      bool
	overdrawn int
	unwritten int  // about the bytes of the rows that a stage holds back
	starved   bool // of memory for more of them
}

// Serve returns the call's page.
func (c *Call) Serve(src Source) ([]byte, error) {
	req, err := decodeRequest(c.envelope.body)
	if err != nil {
		return nil, err
	}
	fields := len(kept(nil, src.Settings().Fields, req.sel.Skip))
	if fields == 0 {
		return nil, errMalformed
	}
	finalBelow, err := req.finalBelow(src)
	if err != nil {
		return nil, err
	}
	if err := src.Whole(req.sel); err != nil {
		return nil, err
	}
	req.sel.Stopped = c.stopped
	if req.large && !c.takeTurn() {
		return nil, errFull
	}
	defer c.endTurn()
	job := c.beginJob(req)
	defer job.End()
	if err := c.stopped(); err != nil {
		return nil, err
	}
	p := &pager{Call: c, job: job, src: src, req: req, pageScratch: pageScratches.Get().(*pageScratch), pending: req.remainder()}
	p.finalBelow = finalBelow
	defer pageScratches.Put(p.pageScratch)
	defer p.tiers.close()
	if err := p.fill(fields); errors.Is(err, errShifted) {
		p.page = page{flags: flagShifted, finalBelow: finalBelow}
	} else if err != nil {
		return nil, err
	}
	if p.tiers.whole {
		p.flags |= flagWhole
	}
	p.coldBelow, p.retainedFrom = src.ColdBelow(), src.RetainedFrom()
	return p.encode(), nil
}

// beginJob waits for a slice. The pages of large answers are due later, so small ones go first.
func (c *Call) beginJob(req *request) *sched.Job {
	if req.large {
		return c.scheduler.Begin(sched.Query, pageTimeout)
	}
	return c.scheduler.Begin(sched.Query, maxPageTime)
}

// remainder returns selectors for all that lies at or after the request's position, in order.
func (r *request) remainder() (selectors []point.Selector) {
	first := r.resume.meter
	if first != "" && r.resume.time > r.sel.From {
		begun := r.sel
		begun.Meters, begun.From = []string{first}, r.resume.time
		selectors = append(selectors, begun)
		first += "\x00"
	}
	if rest, some := StartingAt(r.sel, first); some {
		selectors = append(selectors, rest)
	}
	return selectors
}

// StartingAt narrows the selector to the meters from first on, and reports whether any can be left.
func StartingAt(sel point.Selector, first string) (point.Selector, bool) {
	if len(sel.Meters) > 0 {
		skipped, _ := slices.BinarySearch(sel.Meters, first)
		sel.Meters = sel.Meters[skipped:]
		return sel, len(sel.Meters) > 0
	}
	sel.Keys.Start = max(sel.Keys.Start, first)
	return sel, sel.Keys.End == "" || sel.Keys.Start < sel.Keys.End
}

func (p *pager) fill(fields int) error {
	rows := cursor(p.nextRows)
	switch p.req.op {
	case opNewest:
		rows = newest(rows)
	case opLastOfSteps:
		rows = lastOfSteps(rows, &p.req.steps)
	case opSumByMeter:
		rows = sumByMeter(rows, &p.req.steps, fields)
	case opSumOverall:
		switch sums, err := p.sumInAnyOrder(); {
		case errors.Is(err, errInOrder):
			rows = p.sumInOrder(fields)
		case errors.Is(err, errLarge):
			p.page = page{flags: flagLarge}
			return nil
		case sums == nil:
			return err
		default:
			rows = stepRows(p.countSums(sums), fields, p.req.sel.Skip)
		}
	}
	for p.body = p.spare[:0]; ; {
		r, err := rows()
		if r == nil || err != nil {
			p.spare = p.body
			return err
		}
		p.body = p.codec.appendRows(p.body, r)
	}
}

func (p *pager) sumInOrder(fields int) cursor {
	p.dropHeld()
	p.page = page{flags: flagInOrder}
	return sumOverall(p.nextRows, &p.req.steps, fields, func() error {
		p.unwritten += stepRowBytes * fields
		p.starved = !p.hold(stepBytes(fields))
		return nil
	})
}

// countSums notes that the page has taken the points of the sums, and returns their steps.
func (p *pager) countSums(sums *block.Sums) []*block.Step {
	if p.req.watchZeros {
		// The totals that files keep do not show a -0 between their extremes.
		p.flags |= flagNegativeZero
	}
	steps := sums.Steps()
	for _, step := range steps {
		p.flags, p.scanned = p.flags|flagHot, p.scanned+step.Count
	}
	return steps
}

// nextRows is the cursor over the tiers. It ends early, and sets the page's next position, once the page is full.
func (p *pager) nextRows() (*Rows, error) {
	tier, err := p.nextTier()
	if tier == nil {
		return nil, err
	}
	from, to := tier.at, min(len(tier.rows.Times), tier.at+column.MaxRows)
	if p.full() {
		stop := p.cleanBreak(tier.rows.Meter)
		to = min(to, tier.rows.reach(from, stop))
		if to == from {
			p.next = position{string(tier.rows.Meter), stop}
			return nil, nil
		}
		p.overdrawn += to - from
	}
	tier.at = to
	if tier == &p.tiers.hot {
		p.flags |= flagHot
	} else {
		p.flags |= flagCold
	}
	p.count(p.run.view(tier.rows, from, to))
	if p.req.watchZeros && p.run.hasNegativeZero() {
		p.flags |= flagNegativeZero
	}
	// Any run of cold rows may have waited for the bucket.
	if p.work >= p.pauseAt || tier == &p.tiers.cold {
		if err := p.pause(); err != nil {
			return nil, err
		}
	}
	return &p.run, nil
}

// awaitCold gives up the page's turn, since it now has a place among those that wait for the bucket, which may hang.
func (p *pager) awaitCold(read func()) {
	p.endTurn()
	p.job.Aside(read)
}

func (p *pager) pause() error {
	if p.pauseAt == 0 {
		p.due = sched.After(p.rt, maxPageTime)
	}
	p.job.Yield()
	p.pauseAt, p.late = p.work+pauseWork, p.due.Left() <= 0
	return p.stopped()
}

func (p *pager) full() bool {
	first := p.req.resume.meter == ""
	probed := p.work >= smallWork && p.flags&flagCold == 0 && (first || !p.req.large)
	return probed || p.late || p.starved || p.work >= maxPageWork || len(p.body)+p.unwritten >= p.req.pageBytes
}

// count notes that the page has taken the rows.
func (p *pager) count(r *Rows) {
	if p.scanned == 0 || r.Times[0] < p.earliest {
		p.earliest = r.Times[0]
	}
	if string(r.Meter) != string(p.meter) {
		p.meter, p.meters = append(p.meter[:0], r.Meter...), p.meters+1
	}
	p.lastTime = r.Times[len(r.Times)-1]
	p.latest = max(p.latest, p.lastTime)
	p.scanned, p.work = p.scanned+int64(len(r.Times)), p.work+len(r.Times)+runWork
}

func (p *pager) nextTier() (*lookahead, error) {
	for p.next.meter == "" {
		if len(p.tiers.closers) > 0 {
			tier, err := p.tiers.first()
			if err == nil && tier != nil && tier.time() == point.Milestone {
				if err := p.pass(tier); err != nil {
					return nil, err
				}
				continue
			}
			if tier != nil || err != nil {
				return tier, err
			}
			p.tiers.close()
		}
		if len(p.pending) == 0 {
			break
		}
		sel := p.pending[0]
		sel.Milestones = true
		if err := p.openTiers(sel); err != nil {
			return nil, err
		}
		p.pending = p.pending[1:]
	}
	return nil, nil
}

func (p *pager) openTiers(sel point.Selector) error {
	if p.req.op == opChanges {
		return p.tiers.openChanges(p.src, p.req, sel, p.finalBelow)
	}
	return p.tiers.open(p.src, p.req, sel, p.awaitCold)
}

// pass takes a tier's milestone, and ends the page there if that is full. Otherwise a long stretch of meters with no row would
// outlast every call.
func (p *pager) pass(tier *lookahead) error {
	tier.at++
	err := p.pause()
	if meter := string(tier.rows.Meter); p.full() && meter > max(p.req.resume.meter, p.req.sel.Keys.Start, string(p.meter)) {
		p.next = position{meter, p.req.sel.From}
	}
	return err
}

// cleanBreak returns the earliest time of the next row's meter at which the page may end. That is between
// two buckets, because the next page may find both summarized. Only a bucket too large for a page is cut,
// and the query then fails if that bucket goes cold before the next page.
func (p *pager) cleanBreak(meter []byte) int64 {
	switch {
	case string(meter) != string(p.meter):
		return p.req.sel.From
	case p.overdrawn > maxOverdraft:
		return p.lastTime + 1
	}
	return roundUp(p.lastTime+1, coldGrain(p.req.op, p.src.Settings()))
}
