package query

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
)

// Until cluster format 5, a register's note has runs in the place of links. Such a run has up to four readings. The router counts
// the steps to the first two, and the store has counted the rest. Its cells have no estimated part.

// olderEnds is how many readings of a run the router counts.
const olderEnds = 2

// appendOlderRuns appends a run for each link from one index up to another, and counts those that stand for more than a step.
func (e *energyPage) appendOlderRuns(note []byte, links []energy.Link, from, to int) []byte {
	var last int64
	for i := from; i < to; i++ {
		ends, guessed := []point.Reading{links[i].Reading}, links[i].Guessed
		if l := links[i]; l.Steps > 1 || l.Booked {
			ends = []point.Reading{links[i-1].Reading, links[i-1].Reading, l.Reading}
			e.integrator.Finish(&energy.Remainder{Links: []energy.Link{links[i-1], l}})
		}
		note, last = appendRun(note, last, ends, guessed, guessed)
	}
	return note
}

// olderLinks reads such runs.
func (p *parser) olderLinks() (links []energy.Link) {
	var room [4]point.Reading
	for last := int64(0); len(p.Rest) > 0; {
		ends, firstGuessed, lastGuessed := p.run(&last, room[:])
		for _, end := range ends[:min(olderEnds, len(ends))] {
			if n := len(links); n == 0 || links[n-1].Reading != end {
				links = append(links, energy.Link{Reading: end, Steps: 1, StillSince: end.Time, Guessed: firstGuessed})
			}
		}
		if end := ends[len(ends)-1]; len(ends) > olderEnds {
			links = append(links, energy.Link{Reading: end, Steps: 1, StillSince: end.Time, Guessed: lastGuessed, Verdict: energy.Sound, Booked: true})
		}
	}
	return links
}
