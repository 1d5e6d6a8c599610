package query

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// pager yields the rows that go into one page.
type pager struct {
	pageMaker
	page
	req   *request
	until position // where it must end, if that is set

	cold     *coldScan
	tiers    tiers            // of which it reads the hot one
	pending  []point.Selector // what is left to open in that
	meter    []byte           // of the last row
	key      []byte           // of the last run that a survey chose
	labelled bool             // whether its meter has labels, if the survey asks for unheard ones
	lastTime int64
	pauseAt  int64 // in work
	// A large page is late once it has had mostTime, in computing and in waits for the cold store or a disk.
	mostTime, waited time.Duration
	late             bool
	turnEnds         time.Duration // when it is late too, if others wait for a turn. It may have begun before they came.
	overdrawn        int
	unwritten        int  // about the bytes of the rows that a stage holds back
	starved          bool // of memory for more of them
}

func (p *pager) fill(fields int) error {
	if p.req.survey.isReport() {
		return p.fillReport()
	}
	rows := p.chosen(p.nextRows)
	switch p.req.op {
	case opNewest:
		rows = p.withUnheard(newest(rows))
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
	if p.req.sieve.test != keepAll {
		rows = p.sifted(rows)
	}
	for p.body = p.spare[:0]; ; {
		r, err := rows()
		if r == nil || err != nil {
			p.spare = p.body
			return err
		}
		p.body, p.kept = p.codec.appendRows(p.body, r, fields), p.kept+1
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
	steps, cold := sums.Steps(), p.req.sel.To <= p.src.ColdBelow()
	for _, step := range steps {
		p.flags, p.scanned = p.flags|flag(cold, flagCold)|flag(!cold, flagHot), p.scanned+step.Count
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
	p.turns.inBucket.Add(1)
	defer p.turns.inBucket.Add(-1)
	p.await(func() {
		defer p.inBucket.Store(false)
		read()
	})
}

// await runs a wait outside the page's slices.
func (p *pager) await(read func()) {
	p.job.Aside(func() {
		began := p.rt.Elapsed()
		read()
		p.waited += p.rt.Elapsed() - began
	})
}

// pause lets other work run, and notes how much the page has had. Time in which it waits for the processor never ends a small page: on a
// busy store every small query would then become a large one.
func (p *pager) pause() error {
	if p.mostTime == 0 {
		p.mostTime, p.turnEnds = p.job.Ran()+p.waited+maxPageTime, p.rt.Elapsed()+roundTime
	}
	p.job.Yield()
	// A row may stand for many that a tier has added up. The time counts only in part, since machines differ.
	had := p.job.Ran()
	if p.req.large {
		had += time.Duration(p.fetching.Load())
	}
	p.work = max(p.work, int64(had/workTime/4))
	if p.pauseAt == 0 && p.req.large && p.envelope.spent > 0 {
		// If its cold scan was not kept, the next page's may not be either. So it goes on for as long as it took to begin.
		p.req.work = max(p.req.work, min(int(p.work+int64(had/workTime)), p.askedWork))
	}
	p.pauseAt = p.work + pauseWork
	p.late = p.req.large && (p.job.Ran()+p.waited >= p.mostTime || p.rt.Elapsed() >= p.turnEnds && p.crowded())
	return p.stopped()
}

// full reports whether the page should end before a row of the meter. A page first takes a row or gets past the meter at which it
// began, however long that takes. Otherwise the next would begin at the same place, or at that meter's first row again.
func (p *pager) full(meter []byte) bool {
	if p.scanned == 0 && string(meter) <= p.req.resume.meter {
		return false
	}
	far := p.req.farFrom != "" && len(p.body) >= p.req.farBytes && string(meter) >= p.req.farFrom
	return !p.unlimited && (far || p.late || p.starved || p.work >= int64(p.req.work) || p.hasItsBytes())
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
		return p.tiers.openChanges(p.src, p.req, sel, p.floor)
	}
	p.tiers.hot, p.tiers.skip = lookahead{source: noRows}, sel.Skip
	if sel.From = max(sel.From, p.src.ColdBelow()); sel.From < sel.To {
		// A wait for the disk would otherwise hold a core, and count against the queries' share of the time.
		sel.Wait = p.await
		if s := p.req.survey; s.testsIDs() && len(sel.Meters) == 0 {
			sel.Wants = s.choosesID
		}
		if p.req.op == opSumByMeter && len(sel.Meters) != 1 {
			p.tiers.hot.source = p.tiers.integers(p.src.ScanColumns(sel), sel.Fields)
		} else {
			p.tiers.hot.source = p.tiers.points(p.src.Hot(sel))
		}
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
	case p.req.survey.keepsMetersWhole(), p.req.seeksOwnNewest():
		return math.MaxInt64
	case p.req.sieve.test != keepAll && p.overdrawn < p.req.work/256:
		// A meter that is cut cannot be sifted.
		return math.MaxInt64
	case p.overdrawn > maxOverdraft:
		return p.lastTime + 1
	}
	return roundUp(p.lastTime+1, coldGrain(p.req.op, p.src.Settings()))
}
