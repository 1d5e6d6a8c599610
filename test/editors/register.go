package editors

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"
)

// This file works out a register's energy from the words of the manual.

const (
	registerField = 1
	// mostLevels is for how many breaks a level is remembered.
	mostLevels = 64
	// These bound the work on a meter with many changes in doubt. The second is for an estimated row that the first does not reach.
	usualCourses, utmostCourses = 1 << 8, 1 << 16
)

// baseOf returns the reading from which the next one rises. After a fall, a rise from the reading before it is the lesser one.
func baseOf(before, last, next reading) reading {
	if last.value < before.value && before.value <= next.value {
		return before
	}
	return last
}

// registerStretches returns the rises that last at most the hold, as if none were a return.
func registerStretches(readings []reading, hold int64) (all []stretch) {
	for i := 1; i < len(readings); i++ {
		r := readings[i]
		if base := baseOf(readings[max(0, i-2)], readings[i-1], r); base.value <= r.value && r.time-base.time <= hold {
			all = append(all, stretch{base.time, r.time, r.value - base.value})
		}
	}
	return all
}

// level is the reading before a break, and what has been counted since.
type level struct {
	value, counted float64
	laterBreaks    int
}

// course is one way in which a register's readings may have gone so far.
type course struct {
	before, last reading
	levels       []level
	// cut is set if it lacks earlier readings that had not expired. A row may rest on it only if it says that it is estimated.
	cut bool
}

// key is the same for equal courses only.
func (c course) key() string {
	var key []byte
	put := func(numbers ...float64) {
		for _, n := range numbers {
			key = binary.LittleEndian.AppendUint64(key, math.Float64bits(n))
		}
	}
	put(c.before.value, c.last.value)
	for _, l := range c.levels {
		put(l.value, l.counted, float64(l.laterBreaks))
	}
	return string(strconv.AppendBool(key, c.cut))
}

// rises returns what a reading adds if it is no return, and what it does add. The first is negative for a break.
func (c course) rises(next reading) (plain, rise float64) {
	if c.last == (reading{}) {
		return 0, 0
	}
	plain = next.value - baseOf(c.before, c.last, next).value
	rise = plain
	isLeap := c.before == reading{} || c.last.value > 2*c.before.value || plain > min(next.value/2, 2*(c.last.value-c.before.value))
	for _, l := range c.levels {
		rest, little := next.value-l.value-l.counted, min(plain/2, next.value/10)
		if isLeap && l.value <= next.value && math.Abs(l.counted) < little && -little < rest && rest < min(rise, 0.999*plain) {
			rise = rest
		}
	}
	return plain, rise
}

// after returns the course once a reading has added a rise, or has been a break. So that courses meet again, it drops a level that a
// later one repeats, or that is too far behind for even the highest reading.
func (c course) after(next reading, rise float64, broken bool, highest float64) course {
	var levels []level
	for _, l := range c.levels {
		if broken {
			l.laterBreaks++
		} else {
			l.counted += rise
		}
		if repeated := broken && l.value == c.last.value && l.counted == 0; !repeated && l.laterBreaks < mostLevels && l.counted < highest/5 {
			levels = append(levels, l)
		}
	}
	if broken {
		levels = append(levels, level{value: c.last.value})
	}
	return course{c.last, next, levels, c.cut}
}

// gain is what a reading may add, and whether its rows must then be estimated.
type gain struct {
	rise      float64
	estimated bool
}

// leaps has what each reading may add, by its time, until there are too many courses. It is nil for a power.
type leaps map[int64][]gain

// leaps follows every course that a read may have seen up to a time, since a leap may be a return to a level of any age.
func (c *checker) leaps(read Read, meter string, until int64, mostCourses int) leaps {
	if read.Asked.Field != registerField {
		return nil
	}
	all, courses := leaps{}, []course{{}}
	points, highest := c.between(meter, 0, read.To+2*int64(c.ColdBucket)), 0.0
	for _, p := range points {
		for _, v := range p.fields[registerField].possible(read.Start, read.End) {
			highest = max(highest, c.value(p.time, v.digit))
		}
	}
	for _, p := range points {
		var next []course
		seen := map[string]bool{}
		add := func(one course) {
			if key := one.key(); !seen[key] {
				next, seen[key] = append(next, one), true
			}
		}
		for _, v := range p.fields[registerField].possible(read.Start, read.End) {
			r := reading{p.time, c.value(p.time, v.digit)}
			for _, one := range courses {
				if v.digit == 0 {
					add(one)
					continue
				}
				plain, rise := one.rises(r)
				add(one.after(r, rise, plain < 0, highest))
				if g := (gain{rise, one.cut || rise != plain}); !slices.Contains(all[p.time], g) {
					all[p.time] = append(all[p.time], g)
				}
			}
		}
		if expired := c.mayBeAsOld(p.time, c.ColdRetention, read.End); c.slotOf(p.time) == slots-1 && (expired || p.time < read.From) {
			add(course{cut: !expired})
		}
		if courses = next; len(courses) > mostCourses || p.time >= until {
			break
		}
	}
	return all
}

// unfollowed returns how much less a row of the time [from, to) may have, by the returns that no course has reached.
func (l leaps) unfollowed(readings []reading, hold, from, to int64) (most float64) {
	for _, s := range registerStretches(readings, hold) {
		top := readings[slices.IndexFunc(readings, func(r reading) bool { return r.time == s.to })].value
		if l != nil && l[s.to] == nil {
			most += stretch{s.from, s.to, s.energy + top/10}.share(from, to)
		}
	}
	return most
}

// amounts returns the energies that a row of the time [from, to) may have.
func (l leaps) amounts(stretches []stretch, from, to int64, estimated bool) []float64 {
	sums := []float64{0}
	for _, s := range stretches {
		if s.to <= from || s.from >= to {
			continue
		}
		gains := l[s.to]
		if gains == nil {
			gains = []gain{{rise: s.energy}}
		}
		var next []float64
		for _, g := range gains {
			for _, sum := range sums {
				if estimated || !g.estimated {
					next = append(next, sum+stretch{s.from, s.to, g.rise}.share(from, to))
				}
			}
		}
		slices.Sort(next)
		sums = slices.Compact(next)
	}
	return sums
}
