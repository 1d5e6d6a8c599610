package planner

import (
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// history is a group's latest loads, oldest first.
type history []record

type record struct {
	from, to time.Duration
	applying time.Duration
	counts   []count // in order of partition
	samples  []string
	weight   float64 // the points that each sample stands for
}

type count struct {
	partition timeline.PartitionID
	points    float64
}

// add appends a load that ended now, and reports whether it holds any point.
func (h *history) add(now time.Duration, load *cluster.Load) bool {
	if load.Period <= 0 {
		return false
	}
	r := record{from: now - load.Period, to: now, applying: load.Applying, samples: load.Samples}
	total := 0.0
	for _, id := range slices.Sorted(maps.Keys(load.Points)) {
		r.counts = append(r.counts, count{id, float64(load.Points[id])})
		total += float64(load.Points[id])
	}
	r.weight = total / float64(max(len(r.samples), 1))
	*h = append(slices.DeleteFunc(*h, func(old record) bool { return now-old.to > remembered }), r)
	return total > 0
}

// latest returns the points a second of the newest record, or 0 if that is not recent.
func (h history) latest(now time.Duration) float64 {
	if len(h) == 0 || now-h[len(h)-1].to > leaderSilence {
		return 0
	}
	r := &h[len(h)-1]
	return r.points() / (r.to - r.from).Seconds()
}

func (r *record) points() float64 { return r.weight * float64(max(len(r.samples), 1)) }

// applying returns the points a second of the newest records, and the part of that time which went to applying them.
func (h history) applying(records int) (rate, share float64) {
	var span, applying time.Duration
	for _, r := range h[max(0, len(h)-records):] {
		rate, span, applying = rate+r.points(), span+r.to-r.from, applying+r.applying
	}
	return rate / max(span, 1).Seconds(), float64(applying) / float64(max(span, 1))
}

// overlap returns the part of r that lies in the given seconds. They count back from the newest record, so
// that a report which is still on its way leaves no hole.
func (h history) overlap(r *record, second, count int) float64 {
	to := h[len(h)-1].to - time.Duration(second)*time.Second
	from := to - time.Duration(count)*time.Second
	return float64(max(0, min(to, r.to)-max(from, r.from))) / float64(r.to-r.from)
}

// A tally is one partition's load.
type tally struct {
	partition timeline.PartitionID
	points    seconds
}

// tallies returns the load of each partition that the group was lately offered points for, in order of id.
func (h history) tallies(now time.Duration) []tally {
	if len(h) == 0 || now-h[len(h)-1].to > remembered {
		return nil
	}
	tallies := make([]tally, 0, max(len(h[0].counts), len(h[len(h)-1].counts))*9/8) // Most records name nearly all.
	for i := range h {
		newest := int((h[len(h)-1].to - h[i].to) / time.Second)
		oldest := int((h[len(h)-1].to - h[i].from) / time.Second)
		var shares seconds
		for second := newest; second <= min(oldest, keptSeconds-1); second++ {
			shares[second] = h.overlap(&h[i], second, 1)
		}
		at := 0
		for _, c := range h[i].counts {
			for at < len(tallies) && tallies[at].partition < c.partition {
				at++
			}
			if at == len(tallies) || tallies[at].partition != c.partition {
				tallies = slices.Insert(tallies, at, tally{partition: c.partition})
			}
			for second := newest; second <= min(oldest, keptSeconds-1); second++ {
				tallies[at].points[second] += c.points * shares[second]
			}
		}
	}
	return tallies
}

// A sample is a meter with its share of some load.
type sample struct {
	meter  string
	weight float64
}

// appendSamples appends the ids in keys that were offered during the given seconds.
func (h history) appendSamples(dst []sample, keys point.KeyRange, second, count int) []sample {
	for i := range h {
		weight := h.overlap(&h[i], second, count) * h[i].weight
		if weight <= 0 {
			continue
		}
		for _, meter := range h[i].samples {
			if meter >= keys.Start && (keys.End == "" || meter < keys.End) {
				dst = append(dst, sample{meter, weight})
			}
		}
	}
	return dst
}

// collate sorts samples, makes one of those that name the same meter, and scales them to add up to total.
func collate(samples []sample, total float64) []sample {
	slices.SortFunc(samples, func(a, b sample) int { return strings.Compare(a.meter, b.meter) })
	distinct, sum := samples[:0], 0.0
	for _, s := range samples {
		switch last := len(distinct) - 1; {
		case !utf8.ValidString(s.meter) || len(s.meter) > point.MaxMeterLen:
			continue
		case last >= 0 && distinct[last].meter == s.meter:
			distinct[last].weight += s.weight
		default:
			distinct = append(distinct, s)
		}
		sum += s.weight
	}
	for i := range distinct {
		distinct[i].weight *= total / sum
	}
	return distinct
}
