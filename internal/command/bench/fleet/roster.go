package fleet

import (
	"slices"
	"sort"
)

// Roster is a list of meters in the order of their ids. It takes eight bytes a meter.
type Roster struct {
	fleet   *Fleet
	entries []uint64
}

// Roster lists a random share of a shard's meters.
func (f *Fleet) Roster(shard Shard, share float64) Roster { return f.sample(shard, share, 1) }

// Neighbours lists a random share of a shard's meters, in some thousands of runs of neighbours. A cold page holds thousands of
// meters, so a large sample of single ones would read the whole cold tier several times over.
func (f *Fleet) Neighbours(shard Shard, share float64) Roster {
	const leastRuns, longestRun = 4096, 128
	return f.sample(shard, share, min(1+int(share*float64(f.config.Meters))/leastRuns, longestRun))
}

func (f *Fleet) sample(shard Shard, share float64, run int) Roster {
	entries := make([]uint64, 0, int(share*float64(f.config.Meters))/shard.Count)
	for i := shard.Index; i < len(f.squads); i += shard.Count {
		s := &f.squads[i]
		for number := s.first; number < s.first+s.count; number++ {
			if fraction(draw(f.config.Seed, saltSample, int64(number/run))) < share {
				m := f.meter(s, number)
				entries = append(entries, m.key()<<meterBits|uint64(number))
			}
		}
	}
	slices.Sort(entries)
	return Roster{f, entries}
}

// Len is the number of meters.
func (r Roster) Len() int { return len(r.entries) }

// Meter returns the i-th meter.
func (r Roster) Meter(i int) *Meter {
	number := int(r.entries[i] % MaxMeters)
	m := r.fleet.meter(r.fleet.squadOf(number), number)
	return &m
}

// IDs returns the ids of all the meters.
func (r Roster) IDs() []string {
	ids := make([]string, r.Len())
	for i := range ids {
		ids[i] = r.Meter(i).ID()
	}
	return ids
}

// Slice returns up to n meters, from the i-th on.
func (r Roster) Slice(i, n int) Roster { return Roster{r.fleet, r.entries[i:min(i+n, r.Len())]} }

// Between returns the meters whose ids are in [start, end). An empty end is the top.
func (r Roster) Between(start, end string) Roster {
	first := sort.Search(r.Len(), func(i int) bool { return r.Meter(i).ID() >= start })
	above := sort.Search(r.Len(), func(i int) bool { return end != "" && r.Meter(i).ID() >= end })
	return r.Slice(first, max(0, above-first))
}

// Alone returns a roster of just this meter.
func (m *Meter) Alone() Roster { return Roster{m.fleet, []uint64{uint64(m.number)}} }
