package annex

import (
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// A vacancy is a span of time in which a meter is known to have no stored point, so a late point within it needs no look-up. That matters
// for a backlog in order of time, whose batches have one point of each meter: each look-up would read a page of every file of that time.
// Once a meter has sent new points in two batches, the leader finds its next stored point, and records the vacancy up to that.
// Neither search needs the annexes that the leader has itself posted since, if it has seen no point of the meter that is as late.

const (
	// A meter counts as sending in order if it goes on within inOrderGap of its last point. The leader then looks lookAhead further.
	inOrderGap, lookAhead = int64(time.Hour), int64(8 * time.Hour)
	// vacancyBytes is about what a meter takes beside its id.
	vacancyBytes = 72
)

// Vacancies remembers, for the meters that have lately sent late points, some time in which the group has none of theirs. It also
// holds the other aids to comparing: expectations and filters. None of them changes an outcome. It is for one task.
type Vacancies struct {
	room     int64  // in bytes
	postings uint64 // the vacancies and expectations hold while the catalog has this digest of postings
	// They have seen every row of the annexes that were posted after seenAfter, unless they had no room for its meter.
	seenAfter int64
	begun     bool // follow has been called
	// There may be millions, so they hold no pointer for the garbage collector to follow.
	all    []vacancy // in order of arrival
	ids    []byte
	byHash map[uint64]int

	expectations []expectation
	filters      filters
}

// A vacancy says that a meter has no point after last and before until.
type vacancy struct {
	last, until int64
	seenBelow   int64 // the meter's points that have been seen lie below this
	idEnd       int   // The meter's id lies in ids, after that of the vacancy before.
	// repeated says that the group already had the meter's last point.
	repeated    bool
	expectation int32 // one more than its place among the expectations, or 0
}

// NewVacancies returns Vacancies that take up to so many bytes.
func NewVacancies(bytes int64) *Vacancies {
	return &Vacancies{room: bytes - bytes/filterShare, filters: filters{room: bytes / filterShare}, all: []vacancy{{}}, byHash: map[uint64]int{}} // The first has no meter.
}

// Full reports whether there may be no room for another meter.
func (v *Vacancies) Full() bool { return v.room < vacancyBytes+point.MaxMeterLen }

// follow forgets everything if closed time has changed in a way that the Vacancies have not seen.
func (v *Vacancies) follow(c *catalog.Catalog) {
	if c.Postings == v.postings && v.begun {
		return
	}
	for i := range v.all {
		v.all[i].until = 0
	}
	clear(v.expectations)
	v.postings, v.seenAfter, v.begun = c.Postings, c.Posted, true
	for _, a := range c.Annexes {
		v.seenAfter = max(v.seenAfter, a.PostedFrom)
	}
}

// of returns the vacancy of each of some distinct meters, which is valid until the next call. That of a new meter holds no time. It is
// not kept if there is no room, or if another meter has the same hash.
func (v *Vacancies) of(meters []string, byArrival []int32) []*vacancy {
	v.all = slices.Grow(v.all, len(meters))
	found, at := make([]*vacancy, len(meters)), 0
	for _, m := range byArrival {
		meter := meters[m]
		// A collector sends its meters in the same order each time.
		if at++; !v.isAt(at, meter) {
			at = v.find(meter)
		}
		if found[m] = &v.all[at]; at == 0 {
			found[m] = &vacancy{last: -inOrderGap, seenBelow: math.MaxInt64}
		}
	}
	return found
}

func (v *Vacancies) isAt(at int, meter string) bool {
	return at < len(v.all) && string(v.ids[v.all[at-1].idEnd:v.all[at].idEnd]) == meter
}

// find returns the place of a meter, which it adds if it can, and otherwise 0.
func (v *Vacancies) find(meter string) int {
	hash, size := xxhash.Sum64String(meter), int64(vacancyBytes+len(meter))
	switch at, taken := v.byHash[hash]; {
	case taken && v.isAt(at, meter):
		return at
	case taken || size > v.room:
		return 0
	}
	v.room, v.ids, v.byHash[hash] = v.room-size, append(v.ids, meter...), len(v.all)
	v.all = append(v.all, vacancy{last: -inOrderGap, idEnd: len(v.ids)})
	return len(v.all) - 1
}
