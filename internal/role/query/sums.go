package query

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// A sum over a range of ids needs its hot points in no order. So its page takes the totals that files keep, and scans the
// rest on all the store's cores. Such a page covers some ids over the request's whole time.

const (
	// A task scans stretchBytes of a file at a time, and a page at most maxStretches of them.
	stretchBytes = 512 << 10
	maxStretches = 128
	// maxSumTime is how long such a page may compute on each core. It cannot end early, so it then starts again in order.
	maxSumTime = 3 * time.Second
)

var (
	errInOrder = errors.New("the sum must be made in order of meter")
	errLarge   = errors.New("the sum is too much for a small page")
)

// sumTask adds a part of a page.
type sumTask func(*block.Sums) error

// sumInAnyOrder returns the page's sums, or sets its cuts. It fails with errInOrder or errLarge if it can do neither.
func (p *pager) sumInAnyOrder() (*block.Sums, error) {
	if len(p.pending) != 1 || len(p.pending[0].Meters) > 0 || p.req.inOrder {
		return nil, errInOrder
	}
	sel, steps := p.pending[0], &p.req.steps
	switch cold, some, err := coldPart(p.src, p.req, sel); {
	case err != nil:
		return nil, err
	case some && steps.takeParts() && steps.fits(int64(p.src.Settings().ColdBucket), cold.From, cold.To):
		return p.sumCold(sel, cold)
	case sel.To <= cold.To || some && p.hasColdRows(sel):
		return nil, errInOrder
	}
	sel.From = max(sel.From, p.src.ColdBelow())
	for {
		tasks, end, err := p.planSum(sel)
		switch {
		case err != nil:
			return nil, err
		case end == sel.Keys.End:
			return p.runSum(tasks)
		case p.cutAt(p.cellCuts(sel)...):
			return nil, nil
		case !p.req.large:
			return nil, errLarge
		}
		// Ending there may leave a partition's totals of no use, so the plan is made again.
		sel.Keys.End, p.next = end, position{meter: end}
	}
}

// hasColdRows reports false only if the cold tier is known to have no row of the selector. Its steps need then not fit the buckets.
func (p *pager) hasColdRows(sel point.Selector) bool {
	defer p.tiers.close()
	return p.tiers.openCold(p.src, p.req, sel, p.awaitCold) != nil || p.tiers.cold.more() || p.tiers.cold.err != nil
}

// cutAt asks the router to divide the request's time, and reports whether it can. A cut must suit the cold tier too.
func (p *pager) cutAt(times ...int64) bool {
	sel, grain := &p.req.sel, coldGrain(p.req.op, p.src.Settings())
	times = slices.DeleteFunc(times, func(t int64) bool { return t <= sel.From || t >= sel.To || t%grain != 0 })
	if p.req.resume.meter == "" {
		slices.Sort(times)
		p.cuts = slices.Compact(times)
	}
	return len(p.cuts) > 0
}

// cellCuts returns the times that set apart the open window, and the ends of the range that the files' totals do not fit.
func (p *pager) cellCuts(sel point.Selector) []int64 {
	grain := max(block.TotalsGrain, coldGrain(p.req.op, p.src.Settings()))
	open := roundDown(p.src.OpenFrom(), grain)
	cuts := []int64{open}
	if _, end := p.req.steps.span(min(roundUp(sel.From, grain)+1, sel.To-1)); !block.IsCellEdge(end) && end < sel.To {
		return cuts
	}
	if !block.IsCellEdge(sel.From) && sel.From < open {
		cuts = append(cuts, roundUp(sel.From, grain))
	}
	if !block.IsCellEdge(sel.To) && sel.To < open {
		cuts = append(cuts, roundDown(sel.To, grain))
	}
	return cuts
}

// planSum returns the tasks that add up the selector, or, if they would be too many for a page, an earlier end for its ids.
func (p *pager) planSum(sel point.Selector) (tasks []sumTask, end string, _ error) {
	var plans []*block.SumPlan
	scanned, shares := 0, p.cores()
	for _, span := range p.src.SumSpans(sel) {
		part := sel
		part.From, part.To = span.From, span.To
		files, sealed := p.src.Blocks(part)
		for _, file := range files {
			plan, err := block.PlanSum(file, sealed, p.req.steps.span)
			if err != nil {
				return nil, "", err
			}
			if plans = append(plans, plan); plan.Scans() {
				scanned++
			}
		}
		if p.src.SumsOpen(part) {
			for share := range shares {
				tasks = append(tasks, func(into *block.Sums) error { return p.src.SumOpen(part, share, shares, into) })
			}
		}
	}
	end = sel.Keys.End
	for _, plan := range plans {
		stretches, more, err := plan.Stretches(p.stretchBytes, max(1, p.maxStretches/max(1, scanned)/p.crowding()))
		if err != nil {
			return nil, "", err
		}
		if more {
			end = block.LowerEnd(end, stretches[len(stretches)-1].End)
		}
		for _, keys := range stretches {
			tasks = append(tasks, func(into *block.Sums) error { return plan.AddStretch(keys, into) })
		}
		tasks = append(tasks, plan.AddTotals)
	}
	return tasks, end, nil
}

func (p *pager) cores() int {
	if !p.req.large {
		return 1
	}
	return p.scheduler.Cores()
}

// crowding is how many times smaller a page should be for the others that run beside it.
func (p *pager) crowding() int {
	if p.crowded() {
		return largePages
	}
	return 1
}

// runSum runs the tasks on as many cores as they can use.
func (p *pager) runSum(tasks []sumTask) (*block.Sums, error) {
	workers := make([]*block.Sums, max(1, min(len(tasks), p.cores())))
	errs := make([]error, len(workers))
	var taken atomic.Int64
	work := func(i int, job *admit.Job) {
		workers[i] = p.newWorker(job)
		for next := taken.Add(1); next <= int64(len(tasks)); next = taken.Add(1) {
			errs[i] = Contain(p.rt, func() error { return tasks[next-1](workers[i]) })
			if errs[i] != nil {
				taken.Store(int64(len(tasks)))
			}
		}
	}
	if len(workers) == 1 {
		work(0, p.job)
	} else {
		p.job.Aside(func() {
			_ = sched.Parallel(p.rt, len(workers), len(workers), func(i int) error {
				job := p.beginJob()
				defer job.End()
				work(i, job)
				return nil
			})
		})
	}
	for i, sums := range workers {
		if errs[i] != nil {
			return nil, errs[i]
		}
		if i > 0 {
			workers[0].Join(sums)
		}
	}
	return workers[0], nil
}

// newWorker returns Sums whose work pauses for others, and ends if it is not wanted, late or too large.
func (p *pager) newWorker(job *admit.Job) *block.Sums {
	var sums *block.Sums
	fields, work, done, steps := p.req.sel.Fields, 0, 0, 0
	sums = block.NewSums(fields, p.req.sel.Skip, p.req.steps.span, func(rows int) error {
		work += rows + runWork
		if work < pauseWork {
			return nil
		}
		job.Yield()
		grown := sums.Len() - steps
		work, done, steps = 0, done+work, sums.Len()
		if !p.req.large && done > smallWork {
			return errLarge
		}
		if !p.hold(grown*stepBytes(fields)) || steps*stepRowBytes*fields > maxPageBytes || job.Ran() > maxSumTime {
			return errInOrder
		}
		return p.stopped()
	})
	return sums
}
