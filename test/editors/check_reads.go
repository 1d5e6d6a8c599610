package editors

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
)

// sighting has the digits that an answer shows. A point that it lacks has none.
type sighting map[*point]Digits

// checkReads takes the reads in the order in which they ended, since a version that one has shown binds those that begin later.
func (c *checker) checkReads() {
	for _, read := range slices.SortedStableFunc(slices.Values(c.Reads), func(a, b Read) int { return cmp.Compare(a.End, b.End) }) {
		c.Seen["edits: answers of "+string(read.Asked.Call)]++
		switch read.Asked.Call {
		case Totals:
			c.checkTotals(read)
		case ByLabel:
			read.Rows = slices.DeleteFunc(slices.Clone(read.Rows), func(row Row) bool { return row.Fields == [len(Fields)]Summary{} })
			c.checkTotals(read)
			c.checkLabels(read)
		case Own:
			c.checkOwn(read)
		case Corrections:
			c.checkCorrections(read)
		case OwnCorrections:
			c.checkOwnCorrections(read)
		case Energy:
			c.checkEnergy(read)
		case Listing:
			c.checkListing(read)
		case Remains:
			c.checkRemains(read)
			c.stepsOf(read)
		default:
			c.checkPoints(read)
		}
	}
}

func (read Read) String() string {
	return fmt.Sprintf("the %s of %v from %s to %s, asked from %.12s to %.12s",
		read.Asked.Call, read.Asked.Meters, clock(read.From), clock(read.To), clock(read.Start), clock(read.End))
}

// retains reports whether the answer may have a point, by its age, and whether it must.
func (read Read) retains(p *point) (may, must bool) {
	if whole := p.time >= read.RetainedFrom; whole || read.Retains == nil {
		return whole, whole
	}
	return read.Retains(p.meter, p.time)
}

// covered returns those points of a meter that an answer is about.
func (c *checker) covered(read Read, meter string) []*point {
	from := read.From
	if i := slices.IndexFunc(read.Rows, func(row Row) bool { return row.Meter == meter }); i >= 0 && read.Asked.Call == Latest {
		from = max(from, read.Rows[i].Time)
	}
	return slices.DeleteFunc(slices.Clone(c.between(meter, from, read.To)), func(p *point) bool {
		may, _ := read.retains(p)
		return !may
	})
}

// decode finds the points in rows that each have one meter and bucket. Every number of a row has to follow from its sums.
func (c *checker) decode(rows []Row, source fmt.Stringer) sighting {
	seen := sighting{}
	for _, row := range rows {
		want := Row{Meter: row.Meter, Time: row.Time}
		for slot, p := range c.bucket(row.Meter, row.Time) {
			var digits Digits
			for field, summary := range row.Fields {
				if digits[field] = uint8(uint64(summary.Sum) >> (digitBits * slot)); digits[field] != 0 {
					want.Fields[field] = want.Fields[field].plus(c.value(p.time, digits[field]))
				}
			}
			if digits == (Digits{}) {
				continue
			}
			if _, again := seen[p]; again || p.time < row.Time {
				c.fail("doubled: %v is twice, or out of its place, in %v", p, source)
			}
			seen[p], want.Count = digits, want.Count+1
		}
		if row.Count == 0 {
			want.Count, want.Fields[0] = 0, Summary{Sum: want.Fields[0].Sum} // It is of PromQL.
		}
		if row != want || row.Fields == [len(Fields)]Summary{} {
			c.fail("invented: no points that were sent add up to %+v, at %s, in %v", row, clock(row.Time), source)
		}
	}
	return seen
}

func (c *checker) checkPoints(read Read) {
	seen, fields := c.decode(read.Rows, read), len(Fields)
	if read.Asked.Call == PromQL {
		fields = 1
	}
	for _, meter := range read.Asked.Meters {
		for _, p := range c.covered(read, meter) {
			for field := range fields {
				if _, must := read.retains(p); must || seen[p][field] != 0 {
					c.observe(read, p, field, seen[p][field])
				}
			}
			delete(seen, p)
		}
	}
	maps.DeleteFunc(seen, func(p *point, _ Digits) bool {
		return read.Retains == nil && read.From <= p.time && p.time < read.RetainedFrom
	})
	if len(seen) > 0 {
		c.fail("invented: %d points lie outside %v", len(seen), read)
	}
}

// observe requires a digit to be that of a possible version. The first such version has taken effect, or a later one has.
func (c *checker) observe(read Read, p *point, field int, digit uint8) {
	possible := p.fields[field].possible(read.Start, read.End)
	i := slices.IndexFunc(possible, func(v *version) bool { return v.digit == digit })
	switch {
	case i < 0 && digit == 0:
		c.fail("lost: %v lacks its %s in %v", p, Fields[field], read)
	case i < 0:
		c.fail("changed: %v has %s=%d in %v", p, Fields[field], digit, read)
	default:
		v := possible[i]
		if v.known = min(v.known, read.End); v.rank > plainRank {
			c.Seen[fmt.Sprint("edits: values read after a ", v.by.Kind)]++
		}
	}
}

func (c *checker) checkListing(read Read) {
	for _, meter := range read.Asked.Meters {
		var all bounds
		for _, p := range c.covered(read, meter) {
			for field := range Fields {
				c.widen(&all, read, p, field)
			}
		}
		listed := slices.ContainsFunc(read.Rows, func(row Row) bool { return row.Meter == meter })
		if listed && all.most.Count == 0 || !listed && all.least.Count > 0 {
			c.fail("changed: %s has %d to %d values, and whether it is listed is %v, in %v", meter, all.least.Count, all.most.Count, listed, read)
		}
	}
}

// checkRemains requires that no file has a value from before an erasure.
func (c *checker) checkRemains(read Read) {
	for _, row := range read.Rows {
		row.Time = c.bucketOf(row.Time)
		seen := c.decode([]Row{row}, read)
		for _, p := range c.bucket(row.Meter, row.Time) {
			for field, digit := range seen[p] {
				if !p.fields[field].mayRemain(digit, read.Start) {
					c.fail("changed: a file still has %s=%d of %v", Fields[field], digit, p)
				}
			}
		}
	}
}

// bounds sums up the least values of the points that must be counted, and the greatest of those that may be.
type bounds struct {
	least, most Summary
	values      []float64 // all that may be counted
}

func (c *checker) widen(b *bounds, read Read, p *point, field int) {
	low, high := math.Inf(1), 0.0
	for _, v := range p.fields[field].possible(read.Start, read.End) {
		value := c.value(p.time, v.digit)
		low, high, b.values = min(low, value), max(high, value), append(b.values, value)
	}
	if _, must := read.retains(p); low > 0 && must {
		b.least = b.least.plus(low)
	}
	if high > 0 {
		b.most = b.most.plus(high)
	}
}

func (b *bounds) allow(s Summary) bool {
	if b.least == b.most || s.Count == 0 {
		return s == b.least
	}
	return b.least.Count <= s.Count && s.Count <= b.most.Count && b.least.Sum <= s.Sum && s.Sum <= b.most.Sum &&
		s.Max >= b.least.Max && s.Min > 0 && slices.Contains(b.values, s.Min) && slices.Contains(b.values, s.Max)
}

func (c *checker) checkTotals(read Read) {
	stepOf := func(t int64) int64 { return t - t%int64(read.Asked.Step) }
	for field, name := range Fields {
		want, got := map[int64]*bounds{}, map[int64]Summary{}
		for _, row := range read.Rows {
			want[stepOf(row.Time)], got[stepOf(row.Time)] = &bounds{}, row.Fields[field]
		}
		for _, meter := range read.Asked.Meters {
			for _, p := range c.covered(read, meter) {
				step := stepOf(p.time)
				want[step] = cmp.Or(want[step], &bounds{})
				c.widen(want[step], read, p, field)
			}
		}
		for _, step := range slices.Sorted(maps.Keys(want)) {
			b := want[step]
			if b.least == b.most && b.least.Count > 0 {
				c.Seen["edits: totals that had to be exact"]++
			}
			if !b.allow(got[step]) {
				c.fail("changed: the total of %s for %v from %s is %+v, and not between %+v and %+v, in %v", name, read.Asked.Step, clock(step), got[step], b.least, b.most, read)
			}
		}
	}
}
