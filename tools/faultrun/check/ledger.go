package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

// ledger is what the record tells of each point, by meter and then in order of time.
type ledger struct {
	meters []string
	points map[string][]*point
}

type point struct {
	meter    string
	time     int64
	attempts []attempt
	// known has the values that an acknowledgment or a read has shown, and since has when each was first shown.
	known record.Values
	since [len(record.Fields)]int64
	// doubted means that the cluster declared a loss, or a doubt after a disaster, that covers the point, and givenUp is when an operator accepted it.
	doubted, clashed bool
	givenUp          int64
	ruins            []record.Fault // the run's disasters
}

// attempt is one line that was sent for a point.
type attempt struct {
	*record.Call
	values  record.Values
	outcome string
	// retried means that a program may have sent the line several times for this one outcome.
	retried bool
}

func (a *attempt) mayBeStored() bool {
	return a.outcome == record.Acknowledged || a.outcome == record.Unanswered || a.outcome == "unavailable" || a.retried && a.outcome == "too_old"
}

func newLedger(writes []record.Write) ledger {
	type key struct {
		meter string
		time  int64
	}
	index, l := map[key]*point{}, ledger{points: map[string][]*point{}}
	for w := range writes {
		for i, outcome := range writes[w].Outcomes() {
			line := writes[w].Lines[i]
			p := index[key{line.Meter, line.Time}]
			if p == nil {
				p = &point{meter: line.Meter, time: line.Time}
				index[key{line.Meter, line.Time}] = p
				l.points[p.meter] = append(l.points[p.meter], p)
			}
			p.attempts = append(p.attempts, attempt{&writes[w].Call, line.Values, outcome, writes[w].Via != ""})
		}
	}
	l.meters = slices.Sorted(maps.Keys(l.points))
	for _, points := range l.points {
		slices.SortFunc(points, func(a, b *point) int { return cmp.Compare(a.time, b.time) })
	}
	return l
}

// between returns a meter's points in [from, to).
func (l *ledger) between(meter string, from, to int64) []*point {
	points := l.points[meter]
	index := func(t int64) int {
		i, _ := slices.BinarySearchFunc(points, t, func(p *point, t int64) int { return cmp.Compare(p.time, t) })
		return i
	}
	return points[index(from):index(max(from, to))]
}

// learn notes that a field had a value at some time, and reports whether that agrees with what was known.
func (p *point) learn(field int, value float64, when int64) bool {
	if p.known[field] == 0 || p.known[field] == value && when < p.since[field] {
		p.known[field], p.since[field] = value, when
	}
	if p.doubted && p.known[field] != value {
		// A value that its group has forgotten gives way to another, and the cluster declares the clash.
		p.clashed = true
	}
	return p.known[field] == value || p.clashed
}

// mustShow reports whether the read has to show the field. A replica cannot say what its group has lost.
func (p *point) mustShow(field int, read *record.Read) bool {
	excused := p.doubted && (p.givenUp != 0 && p.givenUp < read.End || read.Asked.Partition != 0 || p.isDeclaredBy(read))
	return p.time >= read.RetainedFrom && p.known[field] != 0 && p.since[field] < read.Start && (!excused && !p.clashed || p.owed(field, read) != 0)
}

// isDeclaredBy reports whether the read calls the point's span lost, or doubts it after a disaster.
func (p *point) isDeclaredBy(read *record.Read) bool {
	ruined := slices.ContainsFunc(p.ruins, func(f record.Fault) bool { return f.Start < read.End })
	doubts := func(d record.Doubt) bool { return d.Span().Holds(p.meter, p.time) }
	return p.within(read.Lost) || ruined && slices.ContainsFunc(read.Doubts, doubts)
}

// mustExist reports whether the read has to show the point. Every line has the mark.
func (p *point) mustExist(read *record.Read) bool { return p.mustShow(record.MarkField, read) }

func (p *point) within(spans []record.Span) bool {
	return slices.ContainsFunc(spans, func(s record.Span) bool { return s.Holds(p.meter, p.time) })
}

// mayShow returns the values that the field may have in a read that ends then. A line that
// disagrees with any known value was refused whole, and so gives none.
func (p *point) mayShow(field int, end int64) (values []float64) {
	for _, a := range p.attempts {
		if a.mayBeStored() && a.Start < end && a.values[field] != 0 && (p.doubted || !disagree(a.values, p.known)) {
			values = append(values, a.values[field])
		}
	}
	return values
}

func disagree(a, b record.Values) bool {
	for field := range a {
		if a[field] != 0 && b[field] != 0 && a[field] != b[field] {
			return true
		}
	}
	return false
}

func (p *point) String() string {
	var attempts []string
	for _, a := range p.attempts {
		attempts = append(attempts, fmt.Sprintf("%v %s by %s", a.values, a.outcome, describe(*a.Call)))
	}
	return fmt.Sprintf("%s at %s (%s)", p.meter, clock(p.time), strings.Join(attempts, "; "))
}
