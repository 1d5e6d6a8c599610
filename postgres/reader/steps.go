package reader

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/client"
)

const daySeconds = 86400

// A grain is a use of time that stays the same for a period of the calendar, or for so many seconds from an origin, on a zone's clock.
// With neither, it is the time itself.
type grain struct {
	Period          client.Period
	Seconds, Origin int64
	Zone            zone
}

// place numbers the grain's step that holds a second of the local clock.
func (g grain) place(local int64) int64 {
	const thursday = 3 // The Unix epoch is that many days after a Monday.
	switch date := time.Unix(local, 0).UTC(); g.Period {
	case client.Day:
		return floorDiv(local, daySeconds)
	case client.Week:
		return floorDiv(local+thursday*daySeconds, 7*daySeconds)
	case client.Month:
		return int64(12*date.Year() + int(date.Month()))
	case client.Year:
		return int64(date.Year())
	}
	return floorDiv(local-g.Origin, g.Seconds)
}

// isSameDuring reports whether the grain cannot tell apart any two times from one second to another.
func (g grain) isSameDuring(first, last int64) bool {
	offsets := g.Zone.during(first, last)
	place := g.place(first + offsets[0][1])
	for i, o := range offsets[1:] {
		// An hour that the clocks repeat is another hour to date_trunc, though a day with two offsets is one day.
		if g.Period == "" || g.place(o[0]-1+offsets[i][1]) != place || g.place(o[0]+o[1]) != place {
			return false
		}
	}
	return g.place(last+offsets[len(offsets)-1][1]) == place
}

func floorDiv(a, b int64) int64 {
	if a%b < 0 {
		return a/b - 1
	}
	return a / b
}

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return max(a, -a)
}

// stepping is how a query cuts time. The zero one leaves it whole.
type stepping struct {
	width  time.Duration
	period client.Period
	zone   string
}

func (s stepping) apply(q client.Query) client.Query {
	q.Step, q.Period, q.Zone = s.width, s.period, s.zone
	return q
}

func needsEachTime(grains []grain) bool {
	return slices.ContainsFunc(grains, func(g grain) bool { return g.Period == "" && g.Seconds == 0 })
}

// likelySeconds returns the first and the last second of [from, to) that is likely to have a point. Zones once had odd offsets, which
// would make the steps of any open range too short for the cold tier. Each row is checked anyway.
func likelySeconds(from, to int64) (first, last int64) {
	const likelyYears = 12
	if first, last = from/1e9, (to-1)/1e9; from == 0 {
		first = time.Unix(min(last, time.Now().Unix()), 0).AddDate(-likelyYears, 0, 0).Unix()
	}
	return first, last
}

// stepFor returns the longest steps within which none of the grains changes during [from, to).
func stepFor(grains []grain, from, to int64) stepping {
	if period, shared := sharedPeriod(grains); shared {
		if grains[0].Zone.isKnown(likelySeconds(from, to)) {
			return stepping{period: period, zone: grains[0].Zone.Name}
		}
	}
	return stepping{width: widthFor(grains, from, to)}
}

// widthFor is stepFor among the steps of one width. It is 0 if there are no grains.
func widthFor(grains []grain, from, to int64) time.Duration {
	first, last := likelySeconds(from, to)
	var seconds int64
	for _, g := range grains {
		if seconds = gcd(seconds, g.Seconds); g.Period != "" {
			seconds = gcd(seconds, daySeconds)
		}
		for i, o := range g.Zone.during(first, last) {
			if seconds = gcd(seconds, o[1]-g.Origin); i > 0 {
				seconds = gcd(seconds, o[0])
			}
		}
	}
	return time.Duration(seconds) * time.Second
}

// sharedPeriod returns the longest period that fits all the grains, if they follow one calendar.
func sharedPeriod(grains []grain) (period client.Period, shared bool) {
	for _, g := range grains {
		switch {
		case g.Period == "" || g.Zone.Name != grains[0].Zone.Name:
			return "", false
		case period == "" || period == g.Period:
			period = g.Period
		case slices.Contains([]client.Period{period, g.Period}, client.Day) || slices.Contains([]client.Period{period, g.Period}, client.Week):
			period = client.Day
		default:
			period = client.Month
		}
	}
	return period, period != ""
}

// stepCheck makes sure that the steps which come are those that the query means.
type stepCheck struct {
	grains []grain
	sound  map[int64]bool // by start
}

func (c *stepCheck) wholeRun(run *client.Run) (first, end int, _ error) {
	return 0, len(run.Times), c.check(run)
}

func (c *stepCheck) check(run *client.Run) error {
	const mostKept = 1 << 16
	if len(c.grains) == 0 {
		return nil
	} else if c.sound == nil || len(c.sound) > mostKept {
		c.sound = map[int64]bool{}
	}
	for i, start := range run.Times {
		if c.sound[start] {
			continue
		}
		for _, g := range c.grains {
			if !g.isSameDuring(floorDiv(start, 1e9), (run.Ends[i]-1)/1e9) {
				return &failure{
					notExact, fmt.Sprintf("the cluster's step from %s does not fit PostgreSQL's clock in %s", spellNanos(start), g.Zone.Name),
					"Give time a lower bound, and see that PostgreSQL and the routers have the same tzdata.",
				}
			}
		}
		c.sound[start] = true
	}
	return nil
}

// roundUp returns the first multiple of a width from a time on.
func roundUp(t int64, width time.Duration) int64 {
	short := (int64(width) - t%int64(width)) % int64(width)
	return t + min(short, endOfTime-t)
}

func roundDown(t int64, width time.Duration) int64 { return t - t%int64(width) }
