package bulkexport

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// Each group is given from leastAtOnce to mostAtOnce parts at a time, and all of them about allAtOnce.
	leastAtOnce, mostAtOnce, allAtOnce = 2, 8, 256
	retryPause                         = 500 * time.Millisecond

	widenedWarning = "the range was widened to whole cold buckets"
	expiredWarning = "the range reaches past the cold retention, and its oldest points have expired"
)

// coordinator sees one export through. It keeps nothing that another store could not find in the bucket.
type coordinator struct {
	*Service
	order
	job *job[Progress]
}

func (c *coordinator) run(ctx context.Context) error {
	var (
		f        folder
		fixed    *exportPlan
		end      *success
		warnings []string
	)
	err := c.persist(ctx, func(int) (err error) {
		if fixed, warnings, err = c.propose(ctx); err != nil {
			return err
		}
		if f.Bucket, err = c.Open(c.URL, true); err == nil {
			fixed, end, err = f.claim(fixed)
		}
		return err
	})
	if err == nil && end == nil {
		end, err = c.complete(ctx, f, fixed, warnings)
	} else if err == nil {
		err = c.persist(ctx, func(int) error { return f.finish(ctx, end, c.noteTrouble) })
	}
	if err != nil {
		return err
	}
	c.job.update(func(p *Progress) {
		*p = Progress{Whole: true, Parts: p.Parts, PartsDone: p.Parts, Rows: end.Rows, Warnings: end.Warnings}
		p.count(end.Files)
	})
	return nil
}

// complete writes what a plan still lacks, and then its end.
func (c *coordinator) complete(ctx context.Context, f folder, p *exportPlan, warnings []string) (*success, error) {
	if err := p.checkLosses(c.Agent.View()); err != nil {
		return nil, err
	}
	end, err := c.writeParts(ctx, p, warnings)
	if err != nil {
		return nil, err
	}
	return end, c.persist(ctx, func(int) error {
		if err := p.checkLosses(c.Agent.View()); err != nil {
			return err
		}
		return f.finish(ctx, end, c.noteTrouble)
	})
}

func (c *coordinator) noteTrouble(err error) {
	c.job.update(func(p *Progress) { p.Trouble = err.Error() })
}

func (p *Progress) count(files []File) {
	for _, f := range files {
		p.Files, p.Bytes = p.Files+1, p.Bytes+f.Bytes
	}
}

// persist repeats an attempt until it succeeds, fails for good, or is no longer wanted. The attempt is told how many came before.
func (c *coordinator) persist(ctx context.Context, attempt func(failures int) error) error {
	for failures := 0; ctx.Err() == nil; failures++ {
		err := c.Judge(attempt(failures))
		if err == nil || slices.Contains([]rpc.Code{rpc.Invalid, rpc.Conflict, rpc.Denied}, rpc.CodeOf(err)) {
			return err
		}
		c.noteTrouble(err)
		time.Sleep(retryPause)
	}
	return context.Cause(ctx)
}

// propose returns a plan, once every group has shown that it can answer the request.
func (c *coordinator) propose(ctx context.Context) (_ *exportPlan, warnings []string, _ error) {
	r := c.Request
	answer, err := r.open(ctx, c.Reader, r.selector(), r.Fields)
	if err != nil {
		return nil, nil, err
	}
	defer answer.Close()
	if err := answer.Losses(); err != nil {
		return nil, nil, finalIfLost(err)
	}
	if answer.Widened {
		warnings = append(warnings, widenedWarning)
	}
	if answer.RetainedFrom != 0 {
		warnings = append(warnings, expiredWarning)
	}
	proposed, err := newPlan(r, c.Agent.View(), answer.Begins)
	return proposed, warnings, err
}

// writeParts has all the groups work through their own parts at once.
func (c *coordinator) writeParts(ctx context.Context, p *exportPlan, warnings []string) (*success, error) {
	view := c.Agent.View()
	steps, _, err := p.Request.grouping(view.Settings.ColdBucket)
	if err != nil {
		return nil, err
	}
	c.job.update(func(progress *Progress) { progress.Parts, progress.Trouble = p.parts(), "" })
	homes := map[timeline.GroupID][]int{}
	for i := range p.parts() {
		home := homeOf(view.Timeline, p.part(i, steps))
		homes[home] = append(homes[home], i)
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	states := make([]partState, p.parts())
	var groups sync.WaitGroup
	for group, parts := range homes {
		groups.Go(func() {
			_ = sched.Parallel(sched.Real{}, len(parts), min(max(allAtOnce/len(homes), leastAtOnce), mostAtOnce), func(n int) error {
				if err := c.delegate(ctx, group, p.part(parts[n], steps), &states[parts[n]]); err != nil {
					fail(err)
				}
				return nil
			})
		})
	}
	groups.Wait()
	end := &success{identity: p.identity, Warnings: warnings, Files: []File{}}
	for _, s := range states {
		end.Files, end.Rows = append(end.Files, s.Files...), end.Rows+s.Rows
		if end.Warnings = withWarnings(end.Warnings, s.Warnings...); s.Expired {
			end.Warnings = withWarnings(end.Warnings, expiredWarning)
		}
	}
	return end, context.Cause(ctx)
}

// homeOf returns a group that is likely to hold most of a part.
func homeOf(line *timeline.Timeline, p part) (home timeline.GroupID) {
	middle := p.From + (p.To-p.From)/2
	for _, partition := range line.Touching(point.Selector{Meters: []string{string(p.Start)}, From: middle, To: middle + 1}) {
		home = partition.Group
	}
	return home
}

// delegate has a part written by its group's leader, which reads it without the network. After a failure it tries other stores too.
func (c *coordinator) delegate(ctx context.Context, home timeline.GroupID, p part, state *partState) error {
	return c.persist(ctx, func(failures int) error {
		view, store := c.Agent.View(), ""
		if others := rankedStores(view, p.Name); len(others) > 0 {
			store = others[failures/2%len(others)]
		}
		if leader := view.Node(view.Groups[home].Leader); failures%2 == 0 && leader != nil && !leader.Down {
			store = leader.Addr
		}
		for ctx.Err() == nil && !state.Whole {
			next, err := rpc.OrderJSON[partState](c.Agent.Endpoint, store, rpc.KindExport, pollTimeout, order{URL: c.URL, Part: &p}, c.Token)
			if err != nil {
				return err
			}
			if c.note(state, next); next.Trouble != "" {
				c.job.update(func(p *Progress) { p.Trouble = next.Trouble })
			}
		}
		return context.Cause(ctx)
	})
}

// note takes a part's new state. Rows that are read again after a failure are no progress.
func (c *coordinator) note(state *partState, next partState) {
	if !next.Whole && next.Rows <= state.Rows {
		return
	}
	c.job.update(func(p *Progress) {
		p.Rows, p.Trouble = p.Rows+next.Rows-state.Rows, ""
		if next.Whole {
			p.PartsDone++
			p.count(next.Files)
		}
	})
	*state = next
}
