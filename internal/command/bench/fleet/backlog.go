package fleet

import (
	"iter"
	"time"
)

// requestPoints is about how many points a collector puts in a request while it catches up.
const requestPoints = 5000

// Request is one request of a collector that is catching up.
type Request struct {
	// Batches are those that it has points of. It has all their points, unless the backlog goes meter by meter.
	Batches []BatchID
	// First and Last say whether it is the first and the last request with points of those batches.
	First, Last bool
	// Due is the earliest time to send it, counted from the fleet's start.
	Due time.Duration

	// If byMeter is set, it has only the meters numbered [from, to).
	byMeter  *squad
	from, to int
}

// Backlogs returns, for each of a shard's collectors that were cut off, the requests in which it delivers what it held
// back. With again, they are the requests in which it repeats the whole backlog.
func (f *Fleet) Backlogs(shard Shard, again bool) (all []iter.Seq[Request]) {
	var squads [][]*squad
	for _, s := range f.backlogged {
		if s.number%shard.Count != shard.Index {
			continue
		}
		if len(squads) == 0 || squads[len(squads)-1][0].collector != s.collector {
			squads = append(squads, nil)
		}
		squads[len(squads)-1] = append(squads[len(squads)-1], s)
	}
	for _, ofOne := range squads {
		if f.config.BacklogByMeter {
			all = append(all, f.meterByMeter(ofOne, again))
		} else {
			all = append(all, f.inOrderOfTime(ofOne, again))
		}
	}
	return all
}

// inOutage reports whether a tick of the squad falls in the time of the backlog.
func (f *Fleet) inOutage(s *squad, tick int64) bool {
	c, at := &f.config, f.offset(s, tick)
	return s.backlogged && at >= c.BacklogAt-c.Backlog && at < c.BacklogAt
}

// held reports whether a batch is first sent with the backlog.
func (f *Fleet) held(s *squad, tick int64) bool {
	return f.inOutage(s, tick) && (!f.config.BacklogResent || f.offset(s, tick) < 0)
}

// owed reports whether the squad has a batch at that tick for the backlog, or with again for its repetition.
func (f *Fleet) owed(s *squad, tick int64, again bool) bool {
	return f.sends(s, tick) && (f.held(s, tick) || again && f.inOutage(s, tick))
}

// outageTicks returns a range of ticks that holds the backlog of every squad.
func (f *Fleet) outageTicks() (first, end int64) {
	c := &f.config
	return floorDiv((c.BacklogAt-c.Backlog).Milliseconds(), f.tick) - ticksPerInterval, ceilDiv(c.BacklogAt.Milliseconds(), f.tick)
}

// paced returns when a request is due that follows so much of its collector's backlog.
func (f *Fleet) paced(done, of int64) time.Duration {
	return f.config.BacklogAt + time.Duration(float64(f.config.BacklogDrain)*float64(done)/float64(of))
}

func (f *Fleet) inOrderOfTime(squads []*squad, again bool) iter.Seq[Request] {
	return func(yield func(Request) bool) {
		first, end := f.outageTicks()
		r, points := Request{First: true, Last: true}, 0
		for tick := first; tick < end; tick++ {
			for _, s := range squads {
				if !f.owed(s, tick, again) {
					continue
				}
				if points+s.count > requestPoints && points > 0 {
					if !yield(r) {
						return
					}
					r.Batches, points = nil, 0
				}
				r.Batches, r.Due, points = append(r.Batches, f.batchID(s, tick)), f.paced(tick-first, end-first), points+s.count
			}
		}
		if points > 0 {
			yield(r)
		}
	}
}

func (f *Fleet) meterByMeter(squads []*squad, again bool) iter.Seq[Request] {
	return func(yield func(Request) bool) {
		first, end := f.outageTicks()
		for _, s := range squads {
			var batches []BatchID
			for tick := first; tick < end; tick++ {
				if f.owed(s, tick, again) {
					batches = append(batches, f.batchID(s, tick))
				}
			}
			if len(batches) == 0 {
				continue
			}
			meters, above := max(1, requestPoints/len(batches)), s.first+s.count
			for from := s.first; from < above; from += meters {
				if !yield(Request{
					Batches: batches, First: from == s.first, Last: from+meters >= above, Due: f.paced(int64(from-s.collector.first), int64(s.size)),
					byMeter: s, from: from, to: min(from+meters, above),
				}) {
					return
				}
			}
		}
	}
}

// AppendRequest appends a request as line protocol with nanosecond stamps.
func (f *Fleet) AppendRequest(dst []byte, r Request) []byte {
	if r.byMeter == nil {
		for _, id := range r.Batches {
			dst = f.AppendLines(dst, id)
		}
		return dst
	}
	add := func(report Report) bool {
		dst = report.appendLine(dst)
		return true
	}
	for number := r.from; number < r.to; number++ {
		m := f.meter(r.byMeter, number)
		for _, id := range r.Batches {
			s, tick := f.locate(id)
			m.arriving(f.tickBefore(s, tick), tick, add)
		}
	}
	return dst
}
