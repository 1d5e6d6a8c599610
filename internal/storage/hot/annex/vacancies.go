package annex

import (
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// A vacancy has a span of time in which a meter is known to have no stored point, so a late point within it needs no look-up. That matters
// for a backlog in order of time, whose batches have one point of each meter: each look-up would read a page of every file of that time.
// Once a meter has sent new points in two batches, the leader finds its next stored point, and records the gap up to that.
// Neither search needs the annexes that the leader has itself posted since, if it has seen no point of the meter that is as late.
// A gap ends at the floor at the latest. The window's table of meters tells, with no search, whether it goes on once that has risen.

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
	// Every point from filedBelow on is in such an annex, or has come through the window.
	filedBelow int64
	begun      bool // follow has been called
	// There may be millions, so they hold no pointer for the garbage collector to follow.
	all    []vacancy // in order of arrival
	ids    []byte
	byHash map[uint32]uint32 // A meter whose hash is taken has the next free one.

	expectations []expectation
	filters      filters
}

// A vacancy is what is known of one meter.
type vacancy struct {
	gap
	last        int64  // the latest time in the meter's last batch
	seenBelow   int64  // the meter's points that have been seen lie below this
	idEnd       uint32 // The meter's id lies in ids, after that of the vacancy before.
	expectation int32  // one more than its place among the expectations, or 0
	repeated    bool   // the group already had the meter's last point
	marks       marks
}

func (v *vacancy) see(last int64) { v.last, v.seenBelow = last, max(v.seenBelow, last+1) }

// NewVacancies returns Vacancies that take up to so many bytes.
func NewVacancies(bytes int64) *Vacancies {
	bytes = min(bytes, math.MaxUint32)
	return &Vacancies{room: bytes - bytes/filterShare, filters: filters{room: bytes / filterShare}, all: []vacancy{{}}, byHash: map[uint32]uint32{}} // The first has no meter.
}

// Full reports whether there may be no room for another meter.
func (v *Vacancies) Full() bool { return v.room < vacancyBytes+point.MaxMeterLen }

// follow forgets everything if closed time has changed in a way that the Vacancies have not seen.
func (v *Vacancies) follow(c *catalog.Catalog, floor int64) {
	if c.Postings == v.postings && v.begun {
		return
	}
	for i := range v.all {
		v.all[i].gap = gap{}
	}
	clear(v.expectations)
	v.postings, v.seenAfter, v.filedBelow, v.begun = c.Postings, c.Posted, floor, true
	for _, a := range c.Annexes {
		v.seenAfter, v.filedBelow = max(v.seenAfter, a.PostedFrom), max(v.filedBelow, a.To)
	}
}

// at returns the vacancy with a number, which is valid until another is added. For 0 that is a new one, which knows nothing.
func (v *Vacancies) at(number uint32) *vacancy {
	if number == 0 {
		return &vacancy{last: -inOrderGap, seenBelow: math.MaxInt64, marks: missed}
	}
	return &v.all[number]
}

func (v *Vacancies) isAt(number uint32, meter []byte) bool {
	return int(number) < len(v.all) && string(v.ids[v.all[number-1].idEnd:v.all[number].idEnd]) == string(meter)
}

// find returns the number of a meter's vacancy, which it adds if there is room, and otherwise 0.
func (v *Vacancies) find(meter []byte) uint32 {
	hash, size := uint32(xxhash.Sum64(meter)), int64(vacancyBytes+len(meter))
	for ; v.byHash[hash] != 0; hash++ {
		if number := v.byHash[hash]; v.isAt(number, meter) {
			return number
		}
	}
	if size > v.room {
		return 0
	}
	v.room, v.ids, v.byHash[hash] = v.room-size, append(v.ids, meter...), uint32(len(v.all))
	v.all = append(v.all, vacancy{last: -inOrderGap, idEnd: uint32(len(v.ids))})
	return uint32(len(v.all) - 1)
}
