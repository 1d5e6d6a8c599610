package fleet

import (
	"errors"
	"fmt"
	"iter"
	"strconv"
	"time"
)

// maxReplayDelay is the longest that a collector waits before it sends a batch again.
const maxReplayDelay = 30 * time.Second

// ReplayWithin returns how long after a batch its second sending may come.
func (c Config) ReplayWithin() time.Duration { return min(maxReplayDelay, c.Interval*2) }

// BatchID numbers the batches of a fleet densely, below BatchIDs.
type BatchID int

// Batch is one request of one collector.
type Batch struct {
	ID BatchID
	// Due counts from the fleet's start.
	Due time.Duration
	// Replay marks the second sending of a batch.
	Replay bool
}

// Shard is one of Count equal parts of a fleet. Every region is dealt among all parts.
type Shard struct {
	Index int `json:"index"`
	Count int `json:"count"`
}

// Whole is the shard that holds the whole fleet.
var Whole = Shard{Count: 1}

func (s *Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, s.Count) }

// Set reads a shard as String spells it.
func (s *Shard) Set(text string) error {
	if _, err := fmt.Sscanf(text+"\n", "%d/%d\n", &s.Index, &s.Count); err != nil {
		return errors.New("want a shard such as 0/4")
	}
	return nil
}

// Type names the value in a command's help.
func (s *Shard) Type() string { return "i/n" }

// firstLiveTick is the earliest at which a batch may be due within the run. Before it only the squads with a backlog have
// batches, one in each interval, and those are numbered after the others.
const firstLiveTick = 1 - ticksPerInterval

func (f *Fleet) liveIDs() int { return len(f.squads) * int(f.endTick-firstLiveTick) }

// BatchIDs returns a bound above every BatchID.
func (f *Fleet) BatchIDs() int {
	return f.liveIDs() + len(f.backlogged)*int(-f.firstTick/ticksPerInterval)
}

func (f *Fleet) batchID(s *squad, tick int64) BatchID {
	if tick < firstLiveTick {
		return BatchID(f.liveIDs() + int(-tick/ticksPerInterval-1)*len(f.backlogged) + s.backlogNumber)
	}
	return BatchID(int(tick-firstLiveTick)*len(f.squads) + s.number)
}

func (f *Fleet) locate(id BatchID) (*squad, int64) {
	if early := int(id) - f.liveIDs(); early >= 0 {
		return f.backlogged[early%len(f.backlogged)], -ticksPerInterval * int64(early/len(f.backlogged)+1)
	}
	return &f.squads[int(id)%len(f.squads)], firstLiveTick + int64(int(id)/len(f.squads))
}

// Schedule lists a shard's live batches in the order in which they are due. Backlogs has the others.
func (f *Fleet) Schedule(shard Shard) []Batch {
	// A long run has tens of millions, so they are sorted by counting those of each millisecond.
	next := make([]int, f.config.Duration/time.Millisecond+2)
	for batch := range f.batches(shard) {
		next[batch.Due/time.Millisecond+1]++
	}
	for i := 1; i < len(next); i++ {
		next[i] += next[i-1]
	}
	schedule := make([]Batch, next[len(next)-1])
	for batch := range f.batches(shard) {
		place := &next[batch.Due/time.Millisecond]
		schedule[*place] = batch
		*place++
	}
	return schedule
}

// batches yields a shard's batches squad by squad, each due at a whole millisecond of the run.
func (f *Fleet) batches(shard Shard) iter.Seq[Batch] {
	return func(yield func(Batch) bool) {
		for i := shard.Index; i < len(f.squads); i += shard.Count {
			s := &f.squads[i]
			for tick := max(s.firstTick, firstLiveTick); tick < s.endTick; tick++ {
				if !f.sends(s, tick) || f.held(s, tick) {
					continue
				}
				first, again := f.sendings(s, tick)
				if !yield(first) || again.Replay && !yield(again) {
					return
				}
			}
		}
	}
}

// sendings returns the first sending of a batch, and the second or else a zero Batch.
func (f *Fleet) sendings(s *squad, tick int64) (first, again Batch) {
	c := &f.config
	first = Batch{ID: f.batchID(s, tick), Due: f.offset(s, tick)}
	chance := draw(c.Seed, saltReplay, int64(first.ID))
	due := first.Due + time.Duration(1+below(chance<<32, c.ReplayWithin().Milliseconds()))*time.Millisecond
	if fraction(chance) < c.ReplayShare && due < c.Duration {
		again = Batch{ID: first.ID, Due: due, Replay: true}
	}
	return first, again
}

// Reports yields the reports of a batch, in the order of its lines. A report's
// Meter is valid only until the next one.
func (f *Fleet) Reports(id BatchID) iter.Seq[Report] {
	return func(yield func(Report) bool) {
		s, tick := f.locate(id)
		previous := f.tickBefore(s, tick)
		var m Meter
		for i := range s.count {
			if f.config.Shuffle {
				i = int(permute(uint64(i), uint64(s.count), draw(f.config.Seed, saltOrder, int64(id))))
			}
			if m = f.meter(s, s.first+i); !m.arriving(previous, tick, yield) {
				return
			}
		}
	}
}

// tickBefore returns the last earlier tick at which the squad sends.
func (f *Fleet) tickBefore(s *squad, tick int64) int64 {
	for tick--; !f.sends(s, tick); {
		tick--
	}
	return tick
}

// arriving yields the reports that reach the collector after one tick and by another.
func (m *Meter) arriving(after, by int64, yield func(Report) bool) bool {
	switch {
	case m.busy:
		for slot := after*slotsPerTick + 1; slot <= by*slotsPerTick; slot++ {
			if !yield(Report{m, slot}) {
				return false
			}
		}
	case m.flaky:
		for tick := after + 1 - m.fleet.maxDelayTicks; tick <= by; tick++ {
			if !m.fleet.sends(m.squad, tick) {
				continue
			}
			if at := m.arrival(tick * slotsPerTick); at > after && at <= by && !yield(Report{m, tick * slotsPerTick}) {
				return false
			}
		}
	default:
		return yield(Report{m, by * slotsPerTick})
	}
	return true
}

// MayHold reports whether a batch's collector has ids in [start, end). An empty end is the top.
func (f *Fleet) MayHold(id BatchID, start, end string) bool {
	if f.config.Scattered {
		return true
	}
	s, _ := f.locate(id)
	head := f.config.IDPrefix + s.prefix[:min(len(s.prefix), f.config.IDBytes-keyDigits)]
	lowest := appendDigits([]byte(head), uint64(s.collector.first), keyDigits)
	above := appendDigits([]byte(head), uint64(s.collector.first+s.size), keyDigits)
	return string(above) > start && (end == "" || string(lowest) < end)
}

var fieldLabels = [3]string{" " + Fields[0] + "=", "," + Fields[1] + "=", "," + Fields[2] + "="}

// AppendLines appends a batch as line protocol with nanosecond stamps.
func (f *Fleet) AppendLines(dst []byte, id BatchID) []byte {
	for report := range f.Reports(id) {
		dst = report.appendLine(dst)
	}
	return dst
}

func (r Report) appendLine(dst []byte) []byte {
	dst = r.Meter.AppendID(append(dst, "reading,meter="...))
	if r.Meter.fleet.config.LongDecimals {
		for i, value := range r.Values() {
			dst = strconv.AppendFloat(append(dst, fieldLabels[i]...), value, 'f', -1, 64)
		}
	} else {
		for i, scaled := range r.Scaled() {
			dst = strconv.AppendUint(append(dst, fieldLabels[i]...), scaled/scales[i], 10)
			dst = appendDigits(append(dst, '.'), scaled%scales[i], Decimals[i])
		}
	}
	return append(strconv.AppendInt(append(dst, ' '), r.Stamp(), 10), '\n')
}
