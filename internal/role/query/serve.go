package query

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Bounds on one page. It ends at the first clean break after reaching any of them.
const (
	maxPageBytes = 1 << 20
	maxPageWork  = 1 << 19 // rows scanned
	// probeWork ends the first page of an aggregate over hot meters early, so that the router can fork it soon.
	probeWork = 1 << 15
	// maxPageTime counts from the first row. A few cold rows of each meter can cost any amount of reading, and
	// a page that outlasts its call would be asked for again and again. The clock is read every timedRuns.
	maxPageTime = 500 * time.Millisecond
	timedRuns   = 8
	// runWork is what finding and decoding a run costs, counted in rows.
	runWork = 16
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
	rt  sched.Runtime
	src Source
	req *request
	*pageScratch
	page

	tiers     tiers
	pending   []point.Selector // what is left to open
	meter     []byte           // of the last row
	lastTime  int64
	work      int
	runs      int
	due       sched.Deadline
	late      bool
	overdrawn int
	held      int // bytes that a stage holds back
}

// Serve answers a request for one page. It keeps nothing between pages, so any replica can serve the next.
func Serve(rt sched.Runtime, src Source, message []byte) ([]byte, error) {
	req, err := decodeRequest(message)
	if err != nil {
		return nil, err
	}
	p := &pager{rt: rt, src: src, req: req, pageScratch: pageScratches.Get().(*pageScratch), pending: req.remainder()}
	defer pageScratches.Put(p.pageScratch)
	defer p.tiers.close()
	if err := p.fill(); errors.Is(err, errShifted) {
		p.page = page{flags: flagShifted}
	} else if err != nil {
		return nil, err
	}
	p.coldBelow, p.retainedFrom = src.ColdBelow(), src.RetainedFrom()
	return p.encode(), nil
}

// remainder returns selectors for all that lies at or after the request's position, in order.
func (r *request) remainder() (selectors []point.Selector) {
	rest, first := r.sel, r.resume.meter
	if first != "" && r.resume.time > rest.From {
		selectors = append(selectors, point.Selector{Meters: []string{first}, From: r.resume.time, To: rest.To, Newest: rest.Newest})
		first += "\x00"
	}
	if rest, some := StartingAt(rest, first); some {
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

func (p *pager) fill() error {
	rows, fields := cursor(p.nextRows), len(p.src.Settings().Fields)
	switch p.req.op {
	case opNewest:
		rows = newest(rows)
	case opLastOfSteps:
		rows = lastOfSteps(rows, &p.req.steps)
	case opSumByMeter:
		rows = sumByMeter(rows, &p.req.steps, fields)
	case opSumOverall:
		rows = sumOverall(rows, &p.req.steps, fields, func() error {
			p.held += 8 * fields
			return nil
		})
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

// nextRows is the cursor over the tiers. It ends early, and sets the page's next position, once the page is full.
func (p *pager) nextRows() (*Rows, error) {
	tier, err := p.nextTier()
	if tier == nil {
		return nil, err
	}
	from, to := tier.at, min(len(tier.rows.Times), tier.at+column.MaxRows)
	if p.full() {
		stop := p.cleanBreak(tier.rows.Meter)
		if to = min(to, tier.rows.reach(from, stop)); to == from {
			p.next = position{string(tier.rows.Meter), stop}
			return nil, nil
		}
		p.overdrawn += to - from
	}
	if tier.at = to; tier == &p.tiers.hot {
		p.flags |= flagHot
	} else {
		p.flags |= flagCold
	}
	p.count(p.run.view(tier.rows, from, to))
	return &p.run, nil
}

func (p *pager) full() bool {
	probed := p.work >= probeWork && p.meters > 1 && p.flags == flagHot && p.req.op.stepped() && p.req.resume.meter == ""
	return probed || p.late || p.work >= maxPageWork || len(p.body)+p.held >= p.req.pageBytes
}

// count notes that the page has taken the rows.
func (p *pager) count(r *Rows) {
	if p.runs++; p.runs == 1 {
		p.due = sched.After(p.rt, maxPageTime)
	} else if p.runs%timedRuns == 0 {
		p.late = p.due.Left() <= 0
	}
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
			if tier, err := p.tiers.first(); tier != nil || err != nil {
				return tier, err
			}
			p.tiers.close()
		}
		if len(p.pending) == 0 {
			break
		}
		if err := p.tiers.open(p.src, p.req, p.pending[0]); err != nil {
			return nil, err
		}
		p.pending = p.pending[1:]
	}
	return nil, nil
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
