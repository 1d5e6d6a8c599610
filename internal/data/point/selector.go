package point

import (
	"iter"
	"math"
	"math/bits"
	"slices"
)

// KeyRange is the meter ids from Start up to End. An empty End is the top of the key space.
type KeyRange struct {
	Start, End string
}

// PrefixRange returns the range of the ids that begin with prefix.
func PrefixRange(prefix string) KeyRange {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			return KeyRange{prefix, prefix[:i] + string([]byte{prefix[i] + 1})}
		}
	}
	return KeyRange{Start: prefix}
}

// Contains reports whether the meter lies in r.
func (r KeyRange) Contains(meter []byte) bool {
	return string(meter) >= r.Start && (r.End == "" || string(meter) < r.End)
}

// Overlaps reports whether some id lies in both ranges.
func (r KeyRange) Overlaps(other KeyRange) bool {
	return (r.End == "" || other.Start < r.End) && (other.End == "" || r.Start < other.End)
}

// Selector chooses the points of a read: those stamped in [From, To) of the listed Meters or, if there are
// none, of all the meters in Keys.
type Selector struct {
	Meters   []string // sorted and distinct
	Keys     KeyRange
	From, To int64
	// Fields is how many columns each piece must have. A field that was added after a row was stored is missing from that row.
	// With 0, a piece has as many as its source.
	Fields int
	// Newest is a hint: a cursor may leave out any row but each meter's newest in the range.
	Newest bool
	// Skip is a hint: these fields will not be read. Their columns keep their length, but may hold anything.
	Skip FieldSet
	// Wants is a hint for a range of ids: a cursor may leave out any rows of the meters that it refuses. Only the hot tier is given one.
	Wants func(meter []byte) bool
	// During is a hint: if it is not empty, the chosen meters have no points outside these spans, which are in order.
	During []Span
	// Stopped, if set, fails once the rows are no longer wanted. A cursor that can work for long between two pieces
	// calls it now and then, from any task, and ends with its error.
	Stopped func() error
	// ReadAhead is how many bytes a scan of the cold tier may hold, if that is more than the least it needs. Zero stands for the default.
	ReadAhead int
	// FirstRead is a hint: a scan of summaries will probably be closed once it has read so many bytes. Zero says nothing.
	FirstRead int
	// Bulk makes its requests to the cold store queue with those of other bulk scans, so that they do not hold up small ones.
	Bulk bool
	// Wait, if set, is given each of the scan's waits for the cold store or a disk to run, on the task that reads the cursor.
	Wait func(wait func())
	// AwaitFetch, if set, returns once the scan may begin a read of about so many bytes in the cold store. Any task may call it.
	AwaitFetch func(bytes int64)
	// Milestones lets a cursor that has read much without a row say how far it has come. It then yields a piece whose only time is
	// Milestone and whose columns are empty. No row of an earlier meter follows that.
	Milestones bool
	// Backdated is set if the groups to read were chosen by a timeline that has the backdated scheme.
	Backdated bool
	// Parts asks for cold buckets as they are stored, with a point that is stamped at the start of one in a row of its own.
	Parts bool
	// Flows asks for the Flow of each of those parts too.
	Flows bool
	// Lone lets a cursor give LoneReadings in the place of those, which costs a fraction.
	Lone bool
	// Steps is a hint beside Parts: it gives the step that holds a time. A cursor may add up a meter's parts within a step, under the
	// time of the first. A part counts at the first time that its points can have.
	Steps func(t int64) (start, end int64)
}

// CutSteps divides the selector's Steps at some times, which are in order.
func (s *Selector) CutSteps(cuts []int64) {
	steps := s.Steps
	s.Steps = func(t int64) (start, end int64) {
		start, end = steps(t)
		next, _ := slices.BinarySearch(cuts, t+1)
		if next > 0 {
			start = max(start, cuts[next-1])
		}
		if next < len(cuts) {
			end = min(end, cuts[next])
		}
		return start, end
	}
}

// A Skipper applies a Selector's Wants to the meters that one cursor comes to.
type Skipper struct{ skipped int }

// Skips reports whether the cursor should pass a meter without decoding it. Now and then it lets one through, since the cursor's
// reader can pause and stop only between two pieces.
func (s *Skipper) Skips(sel *Selector, meter []byte) bool {
	const mostSkipped = 2048
	if sel.Wants == nil || sel.Wants(meter) {
		return false
	}
	s.skipped++
	return s.skipped%mostSkipped != 0
}

// Milestone is the time of a piece that has no row.
const Milestone = math.MinInt64

// Span is the times from From up to To.
type Span struct{ From, To int64 }

// Overlaps reports whether the selector may choose a point in [from, to).
func (s Selector) Overlaps(from, to int64) bool {
	from, to = max(from, s.From), min(to, s.To)
	return from < to && (len(s.During) == 0 || slices.ContainsFunc(s.During, func(d Span) bool { return d.From < to && from < d.To }))
}

// FieldSet is some of the fields, by their index.
type FieldSet uint64

// FieldSetSize is how many fields a FieldSet can hold.
const FieldSetSize = 64

// FirstFields returns the set of the fields below n.
func FirstFields(n int) FieldSet { return 1<<uint(n) - 1 }

// Len returns how many fields s has.
func (s FieldSet) Len() int { return bits.OnesCount64(uint64(s)) }

// All yields the fields of s in order.
func (s FieldSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint64(s); rest != 0 && yield(bits.TrailingZeros64(rest)); {
			rest &= rest - 1
		}
	}
}

// AllFields holds every field that a point can have.
const AllFields FieldSet = 1<<MaxFields - 1

// Has reports whether the field is in s.
func (s FieldSet) Has(field int) bool { return s>>field&1 != 0 }

// With returns s with the field in it.
func (s FieldSet) With(field int) FieldSet { return s | 1<<field }

// Touches reports whether the selector may choose a meter in keys.
func (s Selector) Touches(keys KeyRange) bool {
	if len(s.Meters) == 0 {
		return s.Keys.Overlaps(keys)
	}
	i, _ := slices.BinarySearch(s.Meters, keys.Start)
	return i < len(s.Meters) && (keys.End == "" || s.Meters[i] < keys.End)
}
