package query

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
)

// Bounds on one page. It ends at the first clean break after reaching any of them.
const (
	maxPageBytes = 1 << 20
	// Work is counted in rows of points. A first page ends at smallWork, or at listWork if it may well finish a small answer for
	// listed meters. Later ones end at largeWork.
	smallWork, listWork, largeWork = 1 << 16, 1 << 18, 1 << 21
	// While large pages wait for a turn, they share the work that their store does for such pages in a roundTime. Each has leastWork.
	roundTime, leastWork = 2 * time.Second, 1 << 13
	// summaryWork is what a row of summaries costs.
	summaryWork = 4
	// maxPageTime counts from a large page's first row or milestone. A few cold rows of each meter can cost any amount of reading.
	maxPageTime = 500 * time.Millisecond
	// After each pauseWork a page lets other work run, and stops if it is no longer wanted.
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

// pageMaker is what the scans of one page share.
type pageMaker struct {
	*Call
	*pageScratch
	job   *admit.Job
	src   Source
	floor int64 // for changes
	// unlimited is set if the scan must not end early.
	unlimited bool
}

// Serve returns the call's page. AwaitTurn must have succeeded.
func (c *Call) Serve(src Source) ([]byte, error) {
	defer c.endTurn()
	req, err := decodeRequest(c.envelope.body)
	if err != nil {
		return nil, err
	}
	finalBelow, err := req.finalBelow(src)
	if err != nil {
		return nil, err
	}
	// An answer that began before the backdated scheme goes on without it.
	req.sel.Backdated = req.sel.Backdated || c.envelope.spent > 0
	if err := src.Whole(req.sel); errors.Is(err, ErrBackdated) {
		return (&page{flags: flagShifted | flagBackdated, finalBelow: finalBelow}).encode(), nil
	} else if err != nil {
		return nil, err
	}
	req.sel.Stopped, req.large = c.stopped, c.envelope.large
	if req.large {
		c.askedWork, req.work = req.work, min(req.work, c.fairWork())
	}
	job := c.beginJob()
	defer func() {
		queued, aside := job.Waited()
		c.noteWait(ForProcessor, queued)
		c.noteWait(ForStorage, aside)
		job.End()
	}()
	if err := c.stopped(); err != nil {
		return nil, err
	}
	m := pageMaker{Call: c, pageScratch: pageScratches.Get().(*pageScratch), job: job, src: src, floor: finalBelow}
	defer pageScratches.Put(m.pageScratch)
	// The answer skips time in which the group has no rows, and that may be just where it lacks some.
	asked := request{sel: req.sel, wantsDoubts: req.wantsDoubts}
	var g page
	err = Contain(c.rt, func() (err error) {
		g, err = m.answer(req)
		return err
	})
	if errors.Is(err, errShifted) {
		g = page{flags: flagShifted}
	} else if err != nil {
		return nil, err
	}
	c.turns.noteWork(g.work, c.rt.Elapsed())
	g.coldBelow, g.retainedFrom, g.finalBelow, g.fields = src.ColdBelow(), src.RetainedFrom(), finalBelow, int64(len(src.Settings().Fields))
	g.flags |= flag(req.ownStart && src.ExpiredEarly(), flagOwnStart)
	g.flags |= flag(req.sel.Parts && max(req.sel.From, 0) < src.OlderBelow(), flagOlder)
	g.doubts = asked.doubtsOf(src)
	g.cores, g.took = int64(c.scheduler.Cores()), c.rt.Elapsed()-c.admitted
	return g.encode(), nil
}

// answer makes the page of a request. An answer keeps the fields with which it began, but must begin with all that there are.
func (m pageMaker) answer(req *request) (g page, err error) {
	if m.envelope.spent == 0 {
		if req.ownStart && m.src.ExpiredEarly() {
			if req.sel.From = max(req.sel.From, m.src.RetainedFrom()); req.sel.From >= req.sel.To {
				return page{}, nil
			}
		}
		req.skipEmptyStart(m.src)
	}
	switch {
	case req.sel.Fields < len(m.src.Settings().Fields) && m.envelope.spent == 0:
		return page{}, errShifted
	case req.onlyNotices:
		return m.noticePage(req)
	case req.survey != nil:
		g, err = m.surveyed(req)
	case req.screen && req.canScreen():
		g, err = m.screened(req)
	default:
		g, err = m.make(req, position{})
	}
	g.from = req.sel.From
	req.announceNotices(&g, m.src)
	g.flags |= flag(req.worthScreening(&g), flagScreen)
	return g, err
}

// skipEmptyStart moves the start of a range that the group can answer up to its oldest rows. A long read then does not fail when the
// retention passes over time that had none.
func (r *request) skipEmptyStart(src Source) {
	grain := coldGrain(r.op, src.Settings())
	if r.op != opChanges && src.RetainedFrom() <= r.sel.From && r.sel.From < src.ColdBelow() && r.sel.From%grain == 0 {
		r.sel.From = max(r.sel.From, roundDown(min(src.ColdFrom(r.sel), r.sel.To-1), grain))
	}
}

// make scans from the request's position until the page is full, and not past until if that is set. The page's body is valid until
// the next call.
func (m pageMaker) make(req *request, until position) (page, error) {
	p := &pager{pageMaker: m, req: req, until: until, pending: req.remainder(until)}
	p.src, p.tiers.hot.source = budgeted{m.src, p}, noRows
	defer p.tiers.close()
	p.beginCold()
	err := p.fill(req.fields())
	p.flags |= flag(p.cold.whole, flagWhole) | flag(p.hasItsBytes(), flagFull)
	p.endCold(err == nil)
	return p.page, err
}

// awaitFetch waits for the processor time of a read from the cold store, and pays for it. Any task may call it.
//
// Such reads can cost ten times what the page itself does, and other tasks make them. Uncounted they would pass for live work, and
// hundreds of them would be ready to run before any write or small query.
func (c *Call) awaitFetch(bytes int64) {
	// This is about what a store takes to receive and check the bytes. The Job's own end pays for the request.
	const megabyteTime = time.Millisecond
	job := c.beginJob()
	job.Charge(time.Duration(bytes) * megabyteTime >> 20)
	job.End()
	c.fetching.Add(int64(job.Ran()))
}

// beginJob waits for a slice, whose rank follows from what the call's answer has cost so far. Any task may call it.
func (c *Call) beginJob() *admit.Job {
	// A list ranks behind a query for a few meters, and by the bytes that name its own. Other stores have done most of a large answer's work.
	const listTime, byteTime, ownShare = 10 * time.Millisecond, 10 * time.Microsecond, 8
	had := time.Duration(c.fetching.Load())
	c.awaitedSlices.Add(1)
	defer c.awaitedSlices.Add(-1)
	switch e := c.envelope; {
	case e.large:
		return c.scheduler.BeginScan(had + time.Duration(min(e.spent, 1<<32))*workTime/ownShare)
	case e.list:
		return c.scheduler.BeginQuery(had + listTime + time.Duration(len(e.body))*byteTime)
	}
	return c.scheduler.BeginQuery(had)
}

// remainder returns selectors for all that lies at or after the request's position, in order. If until cuts the last listed meter,
// they end there.
func (r *request) remainder(until position) (selectors []point.Selector) {
	one := func(meter string, from int64) point.Selector {
		sel := r.sel
		sel.Meters, sel.From = []string{meter}, from
		if r.cuts(until, []byte(meter)) {
			sel.To = until.time
		}
		return sel
	}
	first := r.resume.meter
	if first != "" && r.resume.time > r.sel.From {
		selectors = append(selectors, one(first, r.resume.time))
		first += "\x00"
	}
	rest, some := StartingAt(r.sel, first)
	if last := len(rest.Meters) - 1; last >= 0 && r.cuts(until, []byte(rest.Meters[last])) {
		if rest.Meters = rest.Meters[:last]; last > 0 {
			selectors = append(selectors, rest)
		}
		rest = one(until.meter, r.sel.From)
	}
	if some {
		selectors = append(selectors, rest)
	}
	return selectors
}

// Remainder returns selectors for all that one chooses from a meter and a time on, in order.
func Remainder(sel point.Selector, meter string, time int64) []point.Selector {
	return (&request{sel: sel, resume: position{meter, time}}).remainder(position{})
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
