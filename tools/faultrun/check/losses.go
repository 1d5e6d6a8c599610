package check

import (
	"cmp"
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
		}
	}
	spans := slices.Collect(maps.Keys(declared))
	ruins := slices.DeleteFunc(slices.Clone(c.Faults), func(f record.Fault) bool { return !f.Ruinous })
	for _, points := range c.ledger.points {
		for _, p := range points {
			for _, loss := range c.Losses {
				if p.givenUp == 0 && p.within(loss.Spans) && p.attempts[0].Start < loss.End {
					p.givenUp = loss.Start
					c.Seen["points in spans that were given up"]++
				}
			}
			p.doubted, p.ruins = p.givenUp != 0 || p.within(spans), ruins
		}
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
