package check

import (
	"maps"
	"slices"

	"github.com/veltra-grid/wattshed/test/editors"
	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

// checkEdits judges what was read of the edited meters. It leaves out reads during a disaster, and after an operator accepted a loss.
func (c *checker) checkEdits() {
	history := c.Edits
	history.Reads = slices.DeleteFunc(slices.Clone(history.Reads), func(read editors.Read) bool {
		return slices.ContainsFunc(c.Faults, func(f record.Fault) bool { return f.Ruinous && f.Start < read.End && read.Start < f.End }) ||
			slices.ContainsFunc(c.Losses, func(loss record.Loss) bool { return loss.Start < read.End && len(loss.Spans) > 0 })
	})
	for i := range history.Reads {
		if read := &history.Reads[i]; c.lengthenedBefore(read.End) {
			// Each group has expired as far as it had got, which no client can see.
			read.Retains = func(string, int64) (may, must bool) { return true, false }
		}
	}
	verdict := editors.Check(history)
	maps.Copy(c.Seen, verdict.Seen)
	for _, breach := range verdict.Broken {
		c.fail(Edited, "%s", breach)
	}
}
