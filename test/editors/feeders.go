package editors

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Label is the name of the label that the clients give their meters.
const Label = "feeder"

// Kinds has the kind that the cluster must give each of Fields. The values rise within a bucket and then start again, and the
// counter's rate makes every such step sound. So each amount is exact.
var Kinds = [len(Fields)]string{"power", "counter:rate=1e18,slack=0"}

// Labelling is one attempt to give all the meters the value Before up to a time, and After from then on.
type Labelling struct {
	Start, End    int64
	Before, After string
	At            int64
	Done          bool
}

// Relabel moves the meters to a new feeder at some time, and gives their earlier time a new one too.
func (c *Clients) Relabel(random *rand.Rand) {
	now := c.clock.Now()
	l, index := Labelling{Start: now, Before: fmt.Sprint("a", now), After: fmt.Sprint("b", now), At: c.bucketOf(c.anyTime(random))}, 0
	c.note(func(h *History) { index, h.Labellings = len(h.Labellings), append(h.Labellings, l) })
	l.Done = c.cluster.Label(c.meters, l) == nil
	l.End = c.clock.Now()
	c.note(func(h *History) { h.Labellings[index] = l })
}

// LastLabelling returns the last import that had succeeded before some time, or the zero one.
func (c *Clients) LastLabelling(before int64) (last Labelling) {
	c.note(func(h *History) {
		for _, l := range h.Labellings {
			if l.Done && l.End < before {
				last = l
			}
		}
	})
	return last
}

// inForce returns the imports that a read may have met, which no later one is known to have replaced.
func (c *checker) inForce(read Read) []Labelling {
	possible := []Labelling{{Done: true}}
	for _, l := range c.Labellings {
		if l.Done && l.End < read.Start {
			// One that had no answer may yet take effect.
			possible = slices.DeleteFunc(possible, func(earlier Labelling) bool { return earlier.Done })
		}
		if l.Start <= read.End {
			possible = append(possible, l)
		}
	}
	return possible
}

// checkOwn requires a limited reader to get all the points of its own time and no other, or nothing if its import has been replaced.
func (c *checker) checkOwn(read Read) {
	limit, possible := read.Asked.Limit, c.inForce(read)
	isLimit := func(l Labelling) bool { return l.After == limit.After }
	switch mayHold := slices.ContainsFunc(possible, isLimit); {
	case slices.ContainsFunc(read.Rows, func(row Row) bool { return !mayHold || row.Time < limit.At }):
		c.fail("changed: the reader of %+v got a row that is not its own, by any of %+v in %v", limit, possible, read)
	case len(read.Rows) > 0 || mayHold && len(possible) == 1:
		c.Seen["edits: rows of a limited reader"] += len(read.Rows)
		read.From = min(max(read.From, limit.At), read.To)
		c.checkPoints(read)
	}
}

// checkLabels requires all rows to have the labels of one import that may be in force.
func (c *checker) checkLabels(read Read) {
	possible := c.inForce(read)
	if !slices.ContainsFunc(possible, func(l Labelling) bool {
		return !slices.ContainsFunc(read.Rows, func(row Row) bool {
			return row.Time < l.At && row.Label != l.Before || row.Time >= l.At && row.Label != l.After
		})
	}) {
		c.fail("changed: the labels, from %q to %q, are of none of %+v in %v", read.Rows[0].Label, read.Rows[len(read.Rows)-1].Label, possible, read)
	}
}

type reading struct {
	time  int64
	value float64
}

// settled returns a meter's readings of a field in [from, to), and whether a read can show no others.
func (c *checker) settled(read Read, meter string, from, to int64) (all []reading, sure bool) {
	for _, p := range c.between(meter, from, to) {
		possible := p.fields[read.Asked.Field].possible(read.Start, read.End)
		digit := possible[0].digit
		if slices.ContainsFunc(possible, func(v *version) bool { return v.digit != digit }) {
			return nil, false
		}
		if digit != 0 {
			all = append(all, reading{p.time, c.value(p.time, digit)})
		}
	}
	return all, !c.mayBeAsOld(from, c.ColdRetention, read.End)
}

// stretch is some energy, spread evenly over the time [from, to).
type stretch struct {
	from, to int64
	energy   float64
}

// powerStretches has each reading last until the next, or for the hold.
func powerStretches(readings []reading, hold int64) (all []stretch) {
	for i, r := range readings {
		end := r.time + hold
		if i+1 < len(readings) {
			end = min(end, readings[i+1].time)
		}
		all = append(all, stretch{r.time, end, r.value * time.Duration(end-r.time).Hours()})
	}
	return all
}

// counterStretches returns the steps that last at most the hold. After a fall, the new reading is the rise.
func counterStretches(readings []reading, hold int64) (all []stretch) {
	for i := 1; i < len(readings); i++ {
		last, r := readings[i-1], readings[i]
		if r.value >= last.value {
			r.value -= last.value
		}
		if r.time-last.time <= hold {
			all = append(all, stretch{last.time, r.time, r.value})
		}
	}
	return all
}

// share returns the part of the energy that lies in [from, to).
func (s stretch) share(from, to int64) float64 {
	return s.energy * float64(max(0, min(s.to, to)-max(s.from, from))) / float64(s.to-s.from)
}

func near(got, want float64) bool { return math.Abs(got-want) <= 1e-9*math.Abs(want)+1e-3 }

// checkEnergy computes each meter's energy in each bucket that depends on no change in doubt.
func (c *checker) checkEnergy(read Read) {
	width, stretchesOf := int64(c.ColdBucket), [...]func([]reading, int64) []stretch{powerStretches, counterStretches}[read.Asked.Field]
	for _, meter := range read.Asked.Meters {
		got := map[int64]float64{}
		for _, row := range read.Rows {
			if row.Meter == meter {
				if got[row.Time] += row.Energy; row.Estimated && !read.LacksOutskirts {
					c.fail("changed: the energy of %s from %s by %s is marked, in %v", meter, clock(row.Time), Fields[read.Asked.Field], read)
				}
			}
		}
		for bucket := read.From; bucket < read.To; bucket += width {
			readings, sure := c.settled(read, meter, bucket-width, bucket+2*width)
			if !sure {
				continue
			}
			var want float64
			for _, s := range stretchesOf(readings, width) {
				want += s.share(bucket, bucket+width)
			}
			if c.Seen["edits: amounts of energy"]++; !near(got[bucket], want) {
				c.fail("changed: the energy of %s from %s by %s is %v, and should be %v by %v, in %v",
					meter, clock(bucket), Fields[read.Asked.Field], got[bucket], want, readings, read)
			}
		}
	}
}
