package query

import (
	"bytes"
	"cmp"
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
	// Work is counted in rows of points. A first page ends at smallWork, or at listWork if it may well finish a small answer for
	// listed meters. Later ones end at largeWork, or at a quarter of that while others wait for a turn.
	smallWork, listWork, largeWork = 1 << 16, 1 << 18, 1 << 21
	// summaryWork is what a row of summaries costs.
	summaryWork = 4
	// maxPageTime counts from the first row or milestone. A few cold rows of each meter can cost any amount of reading.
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

	cold      *coldScan
	tiers     tiers            // of which it reads the hot one
	pending   []point.Selector // what is left to open in that
	meter     []byte           // of the last row
	lastTime  int64
	pauseAt   int64 // in work
	due       sched.Deadline
	late      bool
	overdrawn int
	unwritten int  // about the bytes of the rows that a stage holds back
	starved   bool // of memory for more of them
}

// Serve returns the call's page. AwaitTurn must have succeeded.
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
	req.sel.Stopped, req.large = c.stopped, c.envelope.large
	if req.large && c.crowded() {
		req.work = min(req.work, largeWork/4)
	}
	job := c.beginJob(req)
	defer job.End()
	if err := c.stopped(); err != nil {
		return nil, err
	}
	p := &pager{Call: c, job: job, req: req, pageScratch: pageScratches.Get().(*pageScratch), pending: req.remainder()}
	p.src, p.finalBelow, p.tiers.hot.source = budgeted{src, p}, finalBelow, noRows
	defer pageScratches.Put(p.pageScratch)
	defer p.tiers.close()
	p.beginCold()
	err = p.fill(fields)
	p.flags |= flag(p.cold.whole, flagWhole) | flag(p.hasItsBytes(), flagFull)
	p.endCold(err == nil)
	if errors.Is(err, errShifted) {
		p.page = page{flags: flagShifted, finalBelow: finalBelow}
	} else if err != nil {
		return nil, err
	}
	p.page.cores, p.took = int64(c.scheduler.Cores()), c.rt.Elapsed()-c.admitted
	p.coldBelow, p.retainedFrom = src.ColdBelow(), src.RetainedFrom()
	return p.encode(), nil
}

// beginJob waits for a slice.
func (c *Call) beginJob(req *request) *sched.Job {
	if req.large {
		return c.scheduler.BeginScan(time.Duration(min(c.envelope.spent, oldWork)) * workTime / overtakers)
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
	if p.full(tier.rows.Meter) {
		stop := p.cleanBreak(tier.rows.Meter)
		to = min(to, tier.rows.reach(from, stop))
		if to == from {
			if stop > p.req.sel.From {
				// The last row may have stood for more than one bucket.
				stop = max(stop, roundDown(tier.time(), coldGrain(p.req.op, p.src.Settings())))
			}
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
	if p.work >= p.pauseAt || tier == &p.cold.cold {
		if err := p.pause(); err != nil {
			return nil, err
		}
	}
	return &p.run, nil
}

// awaitCold runs a wait for the cold store outside the page's slices.
func (p *pager) awaitCold(read func()) {
	if p.inBucket.Swap(true) {
		read()
		return
	}
	p.job.Aside(func() {
		defer p.inBucket.Store(false)
		read()
	})
}

func (p *pager) pause() error {
	if p.pauseAt == 0 {
		p.due = sched.After(p.rt, maxPageTime)
	}
	p.job.Yield()
	p.pauseAt, p.late = p.work+pauseWork, p.due.Left() <= 0
	return p.stopped()
}

// full reports whether the page should end before a row of the meter.
func (p *pager) full(meter []byte) bool {
	far := p.req.farFrom != "" && len(p.body) >= p.req.farBytes && string(meter) >= p.req.farFrom
	return far || p.late || p.starved || p.work >= int64(p.req.work) || p.hasItsBytes()
}

func (p *pager) hasItsBytes() bool { return len(p.body)+p.unwritten >= p.req.pageBytes }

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
	p.scanned, p.work = p.scanned+int64(len(r.Times)), p.work+int64(len(r.Times))+runWork
	if !r.Raw() {
		p.work += (summaryWork - 1) * int64(len(r.Times))
	}
}

// nextTier returns the tier that holds the page's next row, or nil at the end.
func (p *pager) nextTier() (*lookahead, error) {
	for p.next.meter == "" {
		tier, err := p.firstTier()
		if tier == nil || tier.time() != point.Milestone {
			return tier, err
		}
		if err := p.pass(tier); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// firstTier returns the tier with the next row or milestone. A meter's cold rows come before its hot ones.
func (p *pager) firstTier() (*lookahead, error) {
	cold, hot := &p.cold.cold, &p.tiers.hot
	hasCold := cold.more() || p.cold.openNext(cold, &p.cold.pending, p.openCold)
	hasHot := cold.err == nil && (hot.more() || p.tiers.openNext(hot, &p.pending, p.openHot))
	switch err := cmp.Or(cold.err, hot.err); {
	case err != nil:
		return nil, err
	case hasCold && (!hasHot || bytes.Compare(cold.rows.Meter, hot.rows.Meter) <= 0):
		return cold, nil
	case hasHot:
		return hot, nil
	}
	return nil, nil
}

// openNext opens the pending selectors in a tier that has ended, until one has a row, and reports whether one has.
func (t *tiers) openNext(tier *lookahead, pending *[]point.Selector, open func(point.Selector) error) bool {
	for tier.err == nil && len(*pending) > 0 {
		t.close()
		sel := (*pending)[0]
		sel.Milestones, *pending = true, (*pending)[1:]
		if err := open(sel); err != nil {
			tier.err = err
		} else if tier.more() {
			return true
		}
	}
	return false
}

func (p *pager) openCold(sel point.Selector) error {
	if p.req.op == opChanges {
		return nil
	}
	return p.cold.openCold(p.src, p.req, sel, p.awaitCold)
}

func (p *pager) openHot(sel point.Selector) error {
	if p.req.op == opChanges {
		return p.tiers.openChanges(p.src, p.req, sel, p.finalBelow)
	}
	p.tiers.hot, p.tiers.skip = lookahead{source: noRows}, sel.Skip
	if sel.From = max(sel.From, p.src.ColdBelow()); sel.From < sel.To {
		p.tiers.hot.source = p.tiers.points(p.src.Hot(sel))
	}
	return nil
}

// pass takes a tier's milestone, and ends the page there if that is full. Otherwise a long stretch of meters with no row would
// keep its turn for any time.
func (p *pager) pass(tier *lookahead) error {
	tier.at++
	err := p.pause()
	if meter := string(tier.rows.Meter); p.full(tier.rows.Meter) && meter > max(p.req.resume.meter, p.req.sel.Keys.Start, string(p.meter)) {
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
