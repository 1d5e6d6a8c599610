package editors

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

const never = math.MaxInt64

// A version with a higher rank supersedes one with a lower. A field begins blank, and writes and imports rank below all other edits.
const (
	blankRank = iota
	plainRank
	firstEditRank
)

// version is a digit that one field of a point may have, or 0 for none.
type version struct {
	rank  int
	digit uint8
	// sent is when a client first asked for it, and known when one first learned that it had taken effect.
	sent, known int64
	by          *Change
}

// floats reports whether it is of an erasure whose answer never came. The cluster may number that after later edits.
func (v *version) floats() bool { return v.by != nil && v.by.Kind == Delete && !v.by.Done }

// versions are those of one field of a point, in order of rank.
type versions []*version

// possible returns the versions that a read over the time from start to end may show.
func (vs versions) possible(start, end int64) (possible versions) {
	floor := blankRank
	for _, v := range vs {
		if v.known < start {
			floor = v.rank
		}
	}
	for _, v := range vs {
		if v.sent <= end && (v.rank >= floor || v.floats()) {
			possible = append(possible, v)
		}
	}
	return possible
}

// mayRemain reports whether a digit is 0, or of a version that was not known to be erased before some time.
func (vs versions) mayRemain(digit uint8, then int64) (remains bool) {
	for _, v := range vs {
		erased := v.rank > plainRank && v.by.Done && max(v.known, v.by.End) < then
		remains = remains && !erased || v.digit == digit
	}
	return remains
}

type point struct {
	meter  string
	time   int64
	fields [len(Fields)]versions
}

// offer notes that a change may have given a field a digit, and did so if it is sure.
func (p *point) offer(field int, digit uint8, by *Change, sure bool) {
	rank, vs := plainRank, &p.fields[field]
	if by.Kind == Replace || by.Kind == Delete {
		rank = firstEditRank + by.Turn
	}
	i, found := slices.BinarySearchFunc(*vs, rank, func(v *version, rank int) int { return cmp.Or(v.rank-rank, cmp.Compare(v.digit, digit)) })
	if !found {
		*vs = slices.Insert(*vs, i, &version{rank, digit, by.Start, never, by})
	}
	if v := (*vs)[i]; sure {
		v.known = min(v.known, by.End)
	}
}

// ledger has each meter's points in order of time. A bucket for which any line was sent has all its slots.
type ledger struct {
	*History
	points map[string][]*point
}

func newLedger(h *History) ledger {
	l := ledger{h, map[string][]*point{}}
	for _, change := range h.Changes {
		for _, line := range change.Lines {
			l.addBucket(line.Meter, h.bucketOf(line.Time))
		}
	}
	for i := range h.Changes {
		if change := &h.Changes[i]; change.Kind == Delete {
			l.addErasure(change)
		} else {
			l.addLines(change)
		}
	}
	return l
}

func (l ledger) index(meter string, t int64) (int, bool) {
	return slices.BinarySearchFunc(l.points[meter], t, func(p *point, t int64) int { return cmp.Compare(p.time, t) })
}

// between returns a meter's points in [from, to).
func (l ledger) between(meter string, from, to int64) []*point {
	first, _ := l.index(meter, from)
	end, _ := l.index(meter, max(from, to))
	return l.points[meter][first:end]
}

// bucket returns the points of the bucket that holds a time, by slot, or none.
func (l ledger) bucket(meter string, t int64) []*point {
	return l.between(meter, l.bucketOf(t), l.bucketOf(t)+int64(l.ColdBucket))
}

func (l ledger) addBucket(meter string, bucket int64) {
	i, found := l.index(meter, bucket)
	for slot := 0; slot < slots && !found; slot++ {
		p := &point{meter: meter, time: l.stamp(bucket, slot)}
		for field := range p.fields {
			p.fields[field] = versions{{rank: blankRank}}
		}
		l.points[meter] = slices.Insert(l.points[meter], i+slot, p)
	}
}

func (line Line) mayBeStored() bool { return line.Outcome == Stored || line.Outcome == Unknown }

func (l ledger) addLines(change *Change) {
	for _, line := range change.Lines {
		if !line.mayBeStored() || !strings.HasPrefix(line.Meter, change.Prefix) {
			continue
		}
		for field, digit := range line.Digits {
			if digit != 0 {
				l.bucket(line.Meter, line.Time)[l.slotOf(line.Time)].offer(field, digit, change, line.Outcome == Stored)
			}
		}
	}
}

// sentFor returns what a change sent for the bucket of a line, by slot.
func (l ledger) sentFor(change *Change, line Line) (sent [slots]Digits) {
	for _, other := range change.Lines {
		if other.Meter == line.Meter && l.bucketOf(other.Time) == l.bucketOf(line.Time) {
			sent[l.slotOf(other.Time)] = other.Digits
		}
	}
	return sent
}

func (l ledger) addErasure(change *Change) {
	if change.Refused {
		return
	}
	span := change.Erased
	for _, meter := range span.Meters {
		for _, p := range l.between(meter, span.From, span.To) {
			// A bucket that the erasure cuts stays whole if it has gone cold first.
			cut := l.bucketOf(p.time) < span.From || l.bucketOf(p.time)+int64(l.ColdBucket) > span.To
			for field := range p.fields {
				p.offer(field, 0, change, change.Done && (!cut || !l.mayBeAsOld(p.time, l.HotRetention, change.End)))
			}
		}
	}
}

// MayPurge reports whether a summary with these sums may be of points that a delete erases. One that has a digit of a later replace is not.
func (h *History) MayPurge(meter string, bucket int64, sums []float64) bool {
	hasDigit := func(line Line) bool {
		return line.Meter == meter && h.bucketOf(line.Time) == bucket && slices.ContainsFunc(sums, func(sum float64) bool {
			digit := uint8(uint64(sum) >> (digitBits * h.slotOf(line.Time)))
			return digit != 0 && slices.Contains(line.Digits[:], digit)
		})
	}
	return slices.ContainsFunc(h.Changes, func(erasure Change) bool {
		names := slices.Contains(erasure.Erased.Meters, meter) && erasure.Erased.From <= bucket && bucket < erasure.Erased.To
		storedSince := func(c Change) bool {
			return c.Kind == Replace && c.Turn > erasure.Turn && slices.ContainsFunc(c.Lines, hasDigit)
		}
		return names && !erasure.Refused && (!erasure.Done || !slices.ContainsFunc(h.Changes, storedSince))
	})
}

// mayBeAsOld reports whether the cluster may take the start of a time's bucket to have some age by then.
func (l ledger) mayBeAsOld(t int64, age time.Duration, then int64) bool {
	return l.bucketOf(t)+int64(age-l.Slack) < then
}

// clock shows a time of day as the logs do.
func clock(t int64) string {
	if t == never {
		return "never"
	}
	return time.Unix(0, t).UTC().Format("15:04:05.999999999")
}

func (c Change) String() string {
	text := fmt.Sprintf("%s %d from %.12s to %.12s, hot %v:", c.Kind, c.Edit, clock(c.Start), clock(c.End), c.Hot)
	if c.Kind == Delete {
		text += fmt.Sprintf(" %v from %s to %s, done %v", c.Erased.Meters, clock(c.Erased.From), clock(c.Erased.To), c.Done)
	}
	for _, l := range c.Lines {
		text += fmt.Sprintf(" %s at %s %v %s;", l.Meter, clock(l.Time), l.Digits, l.Outcome)
	}
	return text
}

func (p *point) String() string {
	var all []string
	for field, vs := range p.fields {
		for _, v := range vs[1:] {
			all = append(all, fmt.Sprintf("%s=%d by %s %d, sent %.12s, known %.12s", Fields[field], v.digit, v.by.Kind, v.by.Edit, clock(v.sent), clock(v.known)))
		}
	}
	return fmt.Sprintf("%s at %s (%s)", p.meter, clock(p.time), strings.Join(all, "; "))
}
