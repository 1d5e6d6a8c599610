package planner

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/internal/cluster"
	"github.com/veltra-grid/wattshed/internal/point"
	"github.com/veltra-grid/wattshed/internal/timeline"
)

// Meters report once a period and collectors may sweep them in order, so only a mean over a whole period is
// sure to be fair to every range. Load is counted in shorter slots so that a surge can be seen sooner.
const (
	slotLength  = 5 * time.Second
	periodSlots = 3
	period      = periodSlots * slotLength
	slotCount   = 2*periodSlots + 1
	remembered  = slotCount * slotLength

	// sampleBudget is how many ids are kept from one report of every group, unless that leaves a group
	// with fewer than minSamples.
	sampleBudget = 32 << 10
	minSamples   = 48
)

// slots holds points a second for each slot, newest first.
type slots [slotCount]float64

func (s *slots) mean(from, count int) float64 {
	sum := 0.0
	for _, rate := range s[from : from+count] {
		sum += rate
	}
	return sum / float64(count)
}

// forecast returns the rate to plan for, given that the first seen slots are known.
func (s *slots) forecast(seen int) (rate float64, surging bool) {
	if seen <= periodSlots {
		return s.mean(0, max(seen, 1)), false
	}
	// The newest slot is believed alone only if it is far outside the swing of an earlier period.
	earlier := s[seen-periodSlots : seen]
	low, high := slices.Min(earlier), slices.Max(earlier)
	if s[0] > 1.1*high+2*(high-low)+4*math.Sqrt((high+1)/slotLength.Seconds()) {
		return s[0], true
	}
	// A burst at the edge of a period can be counted twice or missed. The median of three periods ignores that.
	means := [...]float64{s.mean(0, periodSlots), s.mean(1, periodSlots), s.mean(min(2, seen-periodSlots), periodSlots)}
	slices.Sort(means[:])
	return means[1], false
}

// history is a group's latest loads, oldest first.
type history []record

type record struct {
	from, to time.Duration
	counts   []count // in order of partition
	samples  []string
	weight   float64 // the points that each sample stands for
}

type count struct {
	partition timeline.PartitionID
	points    float64
}

// add appends a load that ended now, and reports whether it holds any point.
func (h *history) add(now time.Duration, load *cluster.Load, keep int) bool {
	if load.Period <= 0 {
		return false
	}
	r := record{from: now - load.Period, to: now}
	total := 0.0
	for _, id := range slices.Sorted(maps.Keys(load.Points)) {
		r.counts = append(r.counts, count{id, float64(load.Points[id])})
		total += float64(load.Points[id])
	}
	r.samples = make([]string, min(len(load.Samples), max(keep, minSamples)))
	for i := range r.samples {
		r.samples[i] = load.Samples[i*len(load.Samples)/len(r.samples)]
	}
	r.weight = total / float64(max(len(r.samples), 1))
	*h = append(slices.DeleteFunc(*h, func(old record) bool { return now-old.to > remembered }), r)
	return total > 0
}

// overlap returns the part of r that lies in the given slots. Slots count back from the newest record, so
// that a report which is still on its way leaves no hole.
func (h history) overlap(r *record, slot, count int) float64 {
	to := h[len(h)-1].to - time.Duration(slot)*slotLength
	from := to - time.Duration(count)*slotLength
	return float64(max(0, min(to, r.to)-max(from, r.from))) / float64(r.to-r.from)
}

// A tally is one partition's load.
type tally struct {
	partition timeline.PartitionID
	rates     slots
}

// tallies returns the load of each partition that the group was lately offered points for, in order of id.
func (h history) tallies(now time.Duration) []tally {
	if len(h) == 0 || now-h[len(h)-1].to > remembered {
		return nil
	}
	var tallies []tally
	for i := range h {
		newest := int((h[len(h)-1].to - h[i].to) / slotLength)
		for slot := newest; slot < slotCount; slot++ {
			share := h.overlap(&h[i], slot, 1) / slotLength.Seconds()
			if share == 0 {
				break
			}
			for _, c := range h[i].counts {
				at, found := slices.BinarySearchFunc(tallies, c.partition, func(t tally, id timeline.PartitionID) int {
					return cmp.Compare(t.partition, id)
				})
				if !found {
					tallies = slices.Insert(tallies, at, tally{partition: c.partition})
				}
				tallies[at].rates[slot] += c.points * share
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

// appendSamples appends the ids in keys that were offered during the given slots.
func (h history) appendSamples(dst []sample, keys point.KeyRange, slot, count int) []sample {
	for i := range h {
		weight := h.overlap(&h[i], slot, count) * h[i].weight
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
