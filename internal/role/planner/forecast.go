package planner

import (
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// Meters report once a period, and their collectors send in bursts. Only a mean over a whole period is fair to
// every range, and only a comparison with the same seconds of the last period shows a surge sooner.
const (
	periodSeconds = 15
	period        = periodSeconds * time.Second
	keptSeconds   = 2 * periodSeconds
	remembered    = keptSeconds * time.Second
	// surgeSeconds is the shortest time that a surge is judged on.
	surgeSeconds = 5
	// slipSeconds is how far a burst may slip from one period to the next.
	slipSeconds = 1
	// stagger is how far apart the periods start whose means are compared.
	stagger = 3
)

// seconds holds the points of each of the last seconds, newest first.
type seconds [keptSeconds]float64

func (s *seconds) sum(from, count int) float64 {
	sum := 0.0
	for _, points := range s[from : from+count] {
		sum += points
	}
	return sum
}

func (s *seconds) mean(from, count int) float64 { return s.sum(from, count) / float64(count) }

// forecast returns the rate to plan for and the number of seconds that it rests on, given how many are known.
func (s *seconds) forecast(known int, erratic bool) (rate float64, span int) {
	const margin = 1.1
	if known < periodSeconds+2*stagger || erratic {
		return s.mean(0, max(known, 1)), max(known, 1)
	}
	// A burst at the edge of a period can be counted twice or missed. The median of three periods ignores that.
	rate, span = median([]float64{s.mean(0, periodSeconds), s.mean(stagger, periodSeconds), s.mean(2*stagger, periodSeconds)}), periodSeconds
	for _, recent := range [...]int{2 * surgeSeconds, surgeSeconds} {
		if known < periodSeconds+recent+slipSeconds {
			continue
		}
		before := s.sum(periodSeconds-slipSeconds, recent+2*slipSeconds)
		if s.sum(0, recent) > margin*before+4*math.Sqrt(before+1) && s.mean(0, recent) > margin*rate {
			rate, span = s.mean(0, recent), recent
		}
	}
	return rate, span
}

func median(values []float64) float64 {
	slices.Sort(values)
	return values[len(values)/2]
}

// unrest measures the noise in the load: how much a group's load differs from one period to the next when nothing has
// changed, as a share of the mean. It is near zero for meters that keep to the period. For other traffic it keeps the
// autopilot from chasing bursts.
type unrest struct {
	readings [24]float64
	count    int
}

const (
	surveyEvery = 5 * time.Second
	// peakDecay is what is left of a peak after each survey, so that it is forgotten in a few minutes.
	peakDecay = 0.99
	// erraticFrom is the unrest above which no surge is believed until it shows in the mean of two periods.
	erraticFrom = 0.05
)

// survey updates the figures that outlive the history of loads: the partitions' peaks, the stores' shares, the total
// load and the unrest. It runs at most once in surveyEvery.
func (p *Planner) survey(view *cluster.View) {
	if !view.Formed() || p.now-p.surveyed < surveyEvery {
		return
	}
	l, peaks := p.newLayout(view), map[timeline.PartitionID]float64{}
	for _, piece := range l.pieces {
		// Only a steady, counted rate sets a peak. One that was estimated from samples, or seen in a surge
		// or a backlog, does not.
		peaks[piece.origin.ID] = peakDecay * piece.peak
		if piece.span == periodSeconds && l.age(piece.origin) >= period && !p.disturbances.troubled.on {
			peaks[piece.origin.ID] = max(peakDecay*piece.peak, piece.rate)
		}
	}
	p.surveyed, p.peaks = p.now, peaks
	for _, r := range l.resources {
		if node := p.nodes[r.store]; node != nil {
			node.share = r.ratio() * (1 - node.shed)
		}
	}
	p.watchRoom(l)
	totals := p.disturbances.totals[:]
	totals[copy(totals, totals[1:])] = l.total
	if p.secondsKnown() == keptSeconds && l.total >= leastLoad && countNeeded(l.usable) > 0 && !p.disturbances.troubled.on {
		p.unrest.add(l)
	}
}

func (u *unrest) add(l *layout) {
	var swings []float64
	front := l.front()
	for _, g := range front {
		swing := 0.0
		for _, p := range g.pieces {
			swing += p.swing
		}
		swings = append(swings, math.Abs(swing)*float64(len(front))/l.total)
	}
	u.readings[u.count%len(u.readings)] = median(swings)
	u.count++
}

// level returns a low quantile of the readings, since a real change of load raises the readings for
// two periods. The first readings are padded with a few zeros, so that a surge just after the start
// is not taken for unrest.
func (u unrest) level() float64 {
	const zeros = 4
	readings := u.readings[:min(u.count+zeros, len(u.readings))]
	slices.Sort(readings)
	return readings[len(readings)/3]
}
