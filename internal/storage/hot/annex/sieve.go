package annex

import (
	"bytes"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Nearly every point of a backlog is plain: an ordinary write, of a meter that has no erasure, in a gap. Such points need no
// comparison, and are only sorted and written. A meter's points in one batch are all plain, or none is.

// siftGroup is how many points are sifted together, while their vacancies are in the processor's cache.
const siftGroup = 256

// marks say what the batch in hand has of a meter. There are none between batches.
type marks uint8

const (
	met     marks = 1 << iota // any point
	missed                    // one outside its gap
	unusual                   // one that is not plain for another reason
)

// A sieve parts the points of a batch. It also keeps the memory for sorting and writing them.
type sieve struct {
	vacancies     []uint32 // by place, the number of the meter's, or 0
	plain, others []int32  // places, rising
	plainMeters   int

	sorter
	sorted batch.Points
	body   bytes.Buffer
}

var sieves = sync.Pool{New: func() any { return new(sieve) }}

// sift sets the outcomes of the plain points and of those that cannot be posted, and lists the others. It leaves the marks of their meters
// to lookUp.
func (s *sieve) sift(g *Closed, b *Batch, known *Vacancies) {
	points, from := b.Points, g.Catalog.PostableFrom()
	s.vacancies, s.plain, s.others, s.plainMeters = column.Resized(s.vacancies, points.Len()), s.plain[:0], s.others[:0], 0
	for i, time := range points.Times {
		switch {
		case time < from:
			b.Outcomes[i] = point.TooOld
		case (b.Origins != nil || time >= g.Floor) && !g.mayPost(points, i, b.origin(i)):
			b.Outcomes[i] = point.Unavailable
		default:
			s.plain = append(s.plain, int32(i))
		}
	}
	all, number := s.plain, uint32(0)
	for first := 0; first < len(all); first += siftGroup {
		group := all[first:min(first+siftGroup, len(all))]
		for _, i := range group {
			// A collector sends its meters in the same order each time, or one after the other.
			switch meter := points.Meter(int(i)); {
			case known.isAt(number+1, meter):
				number++
			case number == 0 || !known.isAt(number, meter):
				number = known.find(meter)
			}
			s.vacancies[i] = number
		}
		s.widenGaps(g, points, group, known)
		s.mark(g, b, group, known)
		if first%pauseRows == 0 {
			b.Job.Yield()
		}
	}
	s.plain = s.plain[:0]
	for _, i := range all {
		v := &known.all[s.vacancies[i]]
		switch v.marks {
		case met:
			s.plainMeters++
			v.marks = 0
			v.see(points.Times[i])
		case 0:
			v.see(max(v.last, points.Times[i]))
		default:
			s.others = append(s.others, i)
			continue
		}
		s.plain, b.Outcomes[i] = append(s.plain, i), point.Stored
	}
}

// widenGaps asks the window about the meters whose points lie beyond their gaps, and beyond all that is stored elsewhere.
func (s *sieve) widenGaps(g *Closed, points *batch.Points, places []int32, known *Vacancies) {
	var asked [siftGroup]*vacancy
	var silentFrom [siftGroup]int64
	ids := &s.sorted
	ids.Reset(0)
	for _, i := range places {
		number, time := s.vacancies[i], points.Times[i]
		if v := &known.all[number]; time >= v.until && number != 0 && time >= max(known.filedBelow, v.seenBelow) && time < g.Floor && v.marks&missed == 0 {
			asked[ids.Len()] = v
			ids.Add(0, points.Meter(int(i)), time, nil)
		}
	}
	if ids.Len() == 0 || g.SilentFrom == nil || !g.SilentFrom(ids, silentFrom[:ids.Len()]) {
		return
	}
	for n, time := range ids.Times {
		v := asked[n]
		if from := max(silentFrom[n], known.filedBelow, v.seenBelow); from <= time && v.until < g.Floor {
			v.reach(from, g.Floor)
		}
	}
}

// mark notes some points in their vacancies.
func (s *sieve) mark(g *Closed, b *Batch, places []int32, known *Vacancies) {
	points, erasures := b.Points, g.Catalog.Erasures
	for _, i := range places {
		v := &known.all[s.vacancies[i]]
		if v.marks |= met; !v.take(points.Times[i]) {
			v.marks |= missed
		}
		if b.Origins != nil && b.Origins[i] != (Origin{}) || erasures.Len() > 0 && len(erasures.Of(points.Meter(int(i)))) > 0 {
			v.marks |= unusual
		}
	}
}

// plainPoints are in order of meter and time. Those before next have been written.
type plainPoints struct {
	*batch.Points
	next int
}

func (s *sieve) sortPlain(b *Batch) plainPoints {
	s.sortPlaces(b.Points, s.plain)
	b.Job.Yield()
	pickPoints(&s.sorted, b.Points, s.plain)
	return plainPoints{Points: &s.sorted}
}

// writeBelow writes the points of the meters below one, or with nil all that are left.
func (p *plainPoints) writeBelow(end []byte, w *rowWriter, dates *dating, job *admit.Job) {
	for follows := false; p.next < p.Len(); p.next++ {
		id, partition, time, values := p.Meter(p.next), p.Partitions[p.next], p.Times[p.next], p.ValuesOf(p.next)
		if end != nil && bytes.Compare(id, end) > 0 {
			return
		}
		followed, posted := p.next+1 < p.Len() && bytes.Equal(id, p.Meter(p.next+1)), dates.column(time, 0, editState{changed: true})
		if follows || followed || !w.addLone(id, partition, time, values, posted) {
			w.addPoint(id, partition, time, values, fieldsOf(values), 0, point.Version{}, posted)
		}
		if follows = followed; p.next%pauseRows == 0 {
			job.Yield()
		}
	}
}
