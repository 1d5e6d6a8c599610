package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

// checkLosses marks the points that the cluster has declared it may lack, which it may do only after a disaster.
func (c *checker) checkLosses() {
	declared := map[record.Span]bool{}
	for i := range c.Reads {
		read := &c.Reads[i]
		if len(read.Lost) > 0 && c.Supervised && !c.ruinedBefore(read) {
			c.fail(NoFalseLoss, "%+v in %s", read.Lost, about(read))
		}
		for _, span := range read.Lost {
			declared[span] = true
			c.checkProof(read, span)
		}
		for _, doubt := range read.Doubts {
			if c.ruinedBefore(read) {
				declared[doubt.Span()] = true
			}
		}
	}
	givenUp := slices.Clone(c.Losses)
	for _, choice := range c.Choices {
		// After ordinary faults no acknowledged value may be the one that is dropped, so such a choice excuses nothing.
		if c.Seen["disputes settled"] += len(choice.Spans); c.ruinedBefore(&record.Read{Call: choice.Call}) {
			givenUp = append(givenUp, choice)
		}
	}
	spans := slices.Collect(maps.Keys(declared))
	ruins := slices.DeleteFunc(slices.Clone(c.Faults), func(f record.Fault) bool { return !f.Ruinous })
	for _, points := range c.ledger.points {
		for _, p := range points {
			for _, loss := range givenUp {
				if p.givenUp == 0 && p.within(loss.Spans) && p.attempts[0].Start < loss.End {
					p.givenUp = loss.Start
					c.Seen["points in spans that were given up"]++
				}
			}
			p.doubted, p.ruins = p.givenUp != 0 || p.within(spans), ruins
		}
	}
}

// checkProof allows a proven loss only after a disaster that harmed the stores' own disks.
func (c *checker) checkProof(read *record.Read, lost record.Span) {
	c.Seen[fmt.Sprint("spans called lost, proven: ", lost.Proven)]++
	forgot := func(f record.Fault) bool { return f.Ruinous && f.Forgetful && f.Start < read.End }
	if lost.Proven && c.Supervised && !slices.ContainsFunc(c.Faults, forgot) {
		c.fail(NoFalseLoss, "%+v is called proven, though no store has forgotten a write, in %s", lost, about(read))
	}
}

func (c *checker) ruinedBefore(read *record.Read) bool {
	return slices.ContainsFunc(c.Faults, func(f record.Fault) bool { return f.Ruinous && f.Start < read.End })
}

// owed returns the field's value that was acknowledged before the read, and after every disaster that could have cost it, or 0.
func (p *point) owed(field int, read *record.Read) float64 {
	var harmed int64
	for _, f := range p.ruins {
		if f.Start < read.End {
			harmed = max(harmed, cmp.Or(f.Harmed, f.End))
		}
	}
	for _, a := range p.attempts {
		if harmed != 0 && a.outcome == record.Acknowledged && a.values[field] != 0 && a.Start > harmed && a.End < read.Start {
			return a.values[field]
		}
	}
	return 0
}
