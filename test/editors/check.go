package editors

import (
	"fmt"
	"slices"
	"strings"
)

// Verdict is the result of a check.
type Verdict struct {
	// Broken has a sentence for each breach of a promise, which begins with what went wrong.
	Broken []string
	// Seen counts the things that were checked.
	Seen map[string]int
}

type checker struct {
	ledger
	Verdict
}

// Check holds a history against the promises on edits.
func Check(h History) Verdict {
	c := checker{newLedger(&h), Verdict{Seen: map[string]int{}}}
	c.checkReads()
	for i := range h.Changes {
		c.checkOutcomes(&h.Changes[i])
	}
	if !h.Ruinous {
		c.checkFirstValues()
		c.checkFeed()
	}
	return c.Verdict
}

func (c *checker) fail(format string, args ...any) {
	c.Broken = append(c.Broken, fmt.Sprintf(format, args...))
}

func (c *checker) checkOutcomes(change *Change) {
	if change.Done {
		c.Seen["edits: erasures done"]++
	}
	for _, line := range change.Lines {
		c.Seen[fmt.Sprintf("edits: lines of %s %s", change.Kind, line.Outcome)]++
		if change.Kind != Write && !change.Hot && line.Outcome == Stored {
			c.Seen["edits: lines stored by a piece with cold points"]++
		}
		if p := c.bucket(line.Meter, line.Time)[c.slotOf(line.Time)]; !c.Ruinous && !c.isJust(change, line, p) {
			c.fail("refused: %q is not the right outcome of %v in %s %d, from %s to %s, for %v",
				line.Outcome, line.Digits, change.Kind, change.Edit, clock(change.Start), clock(change.End), p)
		}
	}
}

func (c *checker) isJust(change *Change, line Line, p *point) bool {
	if !strings.HasPrefix(line.Meter, change.Prefix) {
		return line.Outcome == Unknown || line.Outcome == "forbidden"
	}
	switch line.Outcome {
	case Unknown:
		return true
	case Stored:
		for field, digit := range line.Digits {
			edited := func(v *version) bool { return v.rank > plainRank && v.known < change.Start }
			if change.Kind != Replace && digit != 0 && slices.ContainsFunc(p.fields[field], edited) {
				return false
			}
		}
		return true
	case "too_old":
		if change.Kind == Write {
			return c.mayBeAsOld(line.Time, c.MaxAge, change.End)
		}
		return c.mayBeAsOld(line.Time, c.ColdRetention, change.End)
	case "conflict":
		return c.mayConflict(change, line, p)
	}
	return false
}

func (c *checker) mayConflict(change *Change, line Line, p *point) bool {
	sent := c.sentFor(change, line)
	cold := change.Kind != Write && c.mayBeAsOld(line.Time, c.HotRetention, change.End)
	if change.Kind == Replace {
		partial := slices.ContainsFunc(sent[:], func(d Digits) bool { return slices.Contains(d[:], 0) })
		// A bucket that expires between two requests of a piece is also given only in part.
		partial = partial || slices.ContainsFunc(change.Lines, func(other Line) bool {
			return other.Outcome == "too_old" && other.Meter == line.Meter && c.bucketOf(other.Time) == c.bucketOf(line.Time)
		})
		return cold && partial || slices.ContainsFunc(p.fields[0], (*version).floats)
	}
	for field, digit := range line.Digits {
		if slices.ContainsFunc(p.fields[field][1:], func(v *version) bool {
			return v.sent <= change.End && (v.rank > plainRank || digit != 0 && v.digit != digit)
		}) {
			return true
		}
	}
	// A cold bucket is judged whole, so anything else that was sent for it may be the cause.
	bucket := c.bucketOf(line.Time)
	return cold && slices.ContainsFunc(c.Changes, func(other Change) bool {
		erased := slices.Contains(other.Erased.Meters, line.Meter) && other.Erased.From < bucket+int64(c.ColdBucket) && bucket < other.Erased.To
		clashing := c.sentFor(&other, line)
		return other.Start <= change.End && (erased || clashing != sent && clashing != [slots]Digits{})
	})
}

// checkFirstValues requires that of the values that writes and imports sent for a field, only one took effect.
func (c *checker) checkFirstValues() {
	for _, meter := range c.Meters {
		for _, p := range c.points[meter] {
			for _, vs := range p.fields {
				if len(vs) > 2 && vs[2].rank == plainRank && max(vs[1].known, vs[2].known) != never {
					c.fail("changed: %v has had two first values", p)
				}
			}
		}
	}
}
