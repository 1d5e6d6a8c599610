package annex

import (
	"strings"
	"time"
)

// A backlog that comes in order of time has one point of each meter in a batch, and looking that up costs a page of every file of
// its time. So once a meter has sent new points twice in a row, the leader looks for its next stored one, and needs no file until then.

const (
	// A meter counts as sending in order if it goes on within inOrderGap of its last point. The leader then looks lookAhead further.
	inOrderGap, lookAhead = int64(time.Hour), int64(8 * time.Hour)
	// vacancyBytes is about what a meter takes beside its id.
	vacancyBytes = 72
)

// Vacancies remembers, for the meters that have lately sent late points, some time in which the group has none of theirs. It changes
// no outcome. It is for one task, and holds only while each posting that was decided with it takes effect.
type Vacancies struct {
	room     int64  // in bytes
	postings uint64 // the catalog's count, under which the rest is true
	byMeter  map[string]*vacancy
}

// A vacancy says that a meter has no point after last and before until.
type vacancy struct{ last, until int64 }

// NewVacancies returns Vacancies that take up to so many bytes.
func NewVacancies(bytes int64) *Vacancies {
	return &Vacancies{room: bytes, byMeter: map[string]*vacancy{}}
}

// follow forgets everything if closed time has changed in a way that the Vacancies have not seen.
func (v *Vacancies) follow(postings uint64) {
	if postings != v.postings {
		for _, known := range v.byMeter {
			known.until = 0
		}
	}
	v.postings = postings
}

// of returns a meter's vacancy. That of a new one holds no time, and is not kept if there is no room.
func (v *Vacancies) of(meter string) *vacancy {
	known := v.byMeter[meter]
	if known == nil {
		known = &vacancy{last: -inOrderGap}
		if size := int64(vacancyBytes + len(meter)); size <= v.room {
			v.room, v.byMeter[strings.Clone(meter)] = v.room-size, known
		}
	}
	return known
}
