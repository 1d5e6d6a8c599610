package check

import (
	"slices"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

// checkDoubts requires a cause for each doubt that an answer lists. Only after a disaster does a doubt excuse anything.
func (c *checker) checkDoubts() {
	var last *record.Read
	for _, reads := range [][]record.Read{c.Reads, c.Feed} {
		for i := range reads {
			read := &reads[i]
			for _, doubt := range read.Doubts {
				c.Seen["doubts of the kind "+doubt.Kind]++
				c.checkDoubted(read, doubt)
			}
			isWhole := read.Complete && read.Asked.Prefix == c.Prefix && read.Asked.Kind == record.Readings && read.Asked.Partition == 0
			if isWhole && (last == nil || read.Start > last.Start) {
				last = read
			}
		}
	}
	if last != nil && slices.ContainsFunc(last.Doubts, func(d record.Doubt) bool { return d.Kind == record.Unverified }) {
		c.fail(NoFalseDoubt, "%+v outlasts the faults in %s", last.Doubts, about(last))
	}
}

func (c *checker) checkDoubted(read *record.Read, doubt record.Doubt) {
	isEmpty := doubt.To != 0 && doubt.To <= doubt.From || doubt.End != "" && doubt.End <= doubt.Start
	isKnown := doubt.Kind == record.Unverified || doubt.Kind == record.Disputed
	switch {
	case isEmpty || !isKnown:
		c.fail(WellFormed, "%+v is no doubt, in %s", doubt, about(read))
	case !c.Supervised:
	case doubt.Kind == record.Unverified && !c.nodeMayBeAway(read):
		c.fail(NoFalseDoubt, "%+v, though every node is there, in %s", doubt, about(read))
	case doubt.Kind == record.Disputed && !c.mayBeDisputed(read, doubt):
		c.fail(NoFalseDoubt, "%+v, though every line there was answered, in %s", doubt, about(read))
	}
}

func (c *checker) nodeMayBeAway(read *record.Read) bool {
	return slices.ContainsFunc(c.Faults, func(f record.Fault) bool { return f.Start < read.End && read.Start < f.End+healthLag })
}

// mayBeDisputed reports whether some copy can hold a value that the group lacks. Short of a disaster, its sender never learned its outcome.
func (c *checker) mayBeDisputed(read *record.Read, doubt record.Doubt) bool {
	if c.ruinedBefore(read) {
		return true
	}
	isOpen := func(a attempt) bool {
		return a.Start < read.End && (a.retried || a.outcome != record.Acknowledged && a.mayBeStored())
	}
	for _, meter := range c.ledger.meters {
		for _, p := range c.ledger.points[meter] {
			if doubt.Span().Holds(p.meter, p.time) && slices.ContainsFunc(p.attempts, isOpen) {
				return true
			}
		}
	}
	return false
}
