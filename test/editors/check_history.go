package editors

import (
	"fmt"
	"slices"
	"strings"
)

// cell is one field of a point.
type cell struct {
	*point
	field int
}

// step is a change that an answer shows of a cell.
type step struct {
	old uint8
	new *version
}

// checkCorrections requires one step for each replace that has taken effect and is not erased, each beginning where the last ended.
func (c *checker) checkCorrections(read Read) {
	steps := c.stepsOf(read)
	for _, r := range read.Revisions {
		if !slices.Contains(read.Asked.Meters, r.Meter) || r.Time >= read.To || max(r.End, r.Time+1) <= read.From {
			c.fail("invented: %+v lies outside %v", r, read)
		}
	}
	for _, meter := range read.Asked.Meters {
		for _, p := range c.between(meter, max(read.From, read.RetainedFrom), read.To) {
			for field := range p.fields {
				c.checkSteps(read, cell{p, field}, steps[cell{p, field}])
			}
		}
	}
}

func (c *checker) checkSteps(read Read, at cell, steps []step) {
	vs := at.fields[at.field]
	mayBeErased := func(v *version) bool {
		return slices.ContainsFunc(vs, func(e *version) bool {
			return e.rank > plainRank && e.by.Kind == Delete && e.sent <= read.End && (e.rank > v.rank || e.floats())
		})
	}
	slices.SortStableFunc(steps, func(a, b step) int { return a.new.rank - b.new.rank })
	for i := 1; i < len(steps); i++ {
		if last := steps[i-1].new; last == steps[i].new {
			c.fail("doubled: replace %d of the %s of %v is twice in %v", last.by.Edit, Fields[at.field], at.point, read)
		} else if steps[i].old != last.digit && !mayBeErased(last) && !c.Ruinous {
			c.fail("changed: the %s of %v goes from %d to %d with no step, in %v", Fields[at.field], at.point, last.digit, steps[i].old, read)
		}
	}
	for _, v := range vs {
		owed := v.rank > plainRank && v.by.Kind == Replace && v.known < read.Start && !mayBeErased(v)
		if !owed || slices.ContainsFunc(c.replacedBy(vs, v, read), func(old *version) bool { return old.digit == v.digit }) {
			continue
		}
		if c.Seen["edits: corrections that had to be in the history"]++; !slices.ContainsFunc(steps, func(s step) bool { return s.new == v }) {
			c.fail("lost: replace %d of the %s of %v is not in %v", v.by.Edit, Fields[at.field], at.point, read)
		}
	}
}

// replacedBy returns the versions whose place a replace may have taken.
func (c *checker) replacedBy(vs versions, v *version, read Read) versions {
	earlier := slices.DeleteFunc(slices.Clone(vs), func(old *version) bool { return old.rank >= v.rank })
	if c.Ruinous {
		return earlier
	}
	return earlier.possible(v.sent, read.End)
}

// stepsOf finds the steps in an answer's revisions, and requires each to be of a replace that is not known to be erased.
func (c *checker) stepsOf(read Read) map[cell][]step {
	steps := map[cell][]step{}
	for _, r := range read.Revisions {
		points, found := c.between(r.Meter, r.Time, max(r.End, r.Time+1)), 0
		for field := range Fields {
			var old, now Summary
			for _, p := range points {
				was, is := c.digitIn(r.Old[field], p, &old), c.digitIn(r.New[field], p, &now)
				if was == is {
					continue
				}
				if found++; c.mayHaveMade(read, r, cell{p, field}, was, is) {
					steps[cell{p, field}] = append(steps[cell{p, field}], step{was, p.fields[field].madeBy(r.Edit, is)})
				}
			}
			if old != r.Old[field] || now != r.New[field] {
				c.fail("invented: no points that were sent add up to %+v in %v", r, read)
			}
		}
		if found == 0 {
			c.fail("invented: %+v changes nothing, in %v", r, read)
		}
		c.Seen[fmt.Sprintf("edits: rows of history, of a bucket: %v", r.End != 0)]++
	}
	return steps
}

// digitIn returns the digit that a summary has of a point, and adds its value to another summary.
func (c *checker) digitIn(s Summary, p *point, all *Summary) uint8 {
	digit := uint8(uint64(s.Sum) >> (digitBits * c.slotOf(p.time)))
	if digit != 0 {
		*all = all.plus(c.value(p.time, digit))
	}
	return digit
}

// madeBy returns the version that a replace has sent, or nil.
func (vs versions) madeBy(edit int, digit uint8) *version {
	for _, v := range vs {
		if v.rank > plainRank && v.by.Kind == Replace && v.by.Edit == edit && v.digit == digit {
			return v
		}
	}
	return nil
}

func (c *checker) mayHaveMade(read Read, r Revision, at cell, old, digit uint8) bool {
	vs := at.fields[at.field]
	v := vs.madeBy(r.Edit, digit)
	switch {
	case v == nil || v.sent > read.End || !strings.HasSuffix(r.Reason, fmt.Sprint("-", v.by.Turn)):
		c.fail("invented: no replace made %+v of %v, in %v", r, at.point, read)
	case !slices.ContainsFunc(c.replacedBy(vs, v, read), func(earlier *version) bool { return earlier.digit == old }):
		c.fail("changed: replace %d did not find %s=%d in %v, as is said in %v", r.Edit, Fields[at.field], old, at.point, read)
	case slices.ContainsFunc(vs, func(e *version) bool { return e.rank > v.rank && e.by.Done && max(e.known, e.by.End) < read.Start }):
		c.fail("changed: replace %d of %v is erased, and yet in %v", r.Edit, at.point, read)
	default:
		return true
	}
	return false
}

// checkOwnCorrections is checkOwn for the history.
func (c *checker) checkOwnCorrections(read Read) {
	limit, possible := read.Asked.Limit, c.inForce(read)
	mayHold := slices.ContainsFunc(possible, func(l Labelling) bool { return l.After == limit.After })
	if slices.ContainsFunc(read.Revisions, func(r Revision) bool { return !mayHold || r.Time < limit.At }) {
		c.fail("changed: the reader of %+v got history that is not its own, by any of %+v in %v", limit, possible, read)
	} else if mayHold && len(possible) == 1 {
		c.Seen["edits: rows of a limited reader's history"] += len(read.Revisions)
		read.From = min(max(read.From, limit.At), read.To)
		c.checkCorrections(read)
	}
}
