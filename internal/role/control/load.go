package control

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// loadSteps is how many steps each span of history has.
	loadSteps = 60
	// The latest rates are a mean of latestLoad at least. Since meters may report in step, it is of steadyLoad, two usual reporting
	// periods, unless a scheme began or a group fell silent in that time.
	latestLoad, steadyLoad = 4 * time.Second, 30 * time.Second
	// Each answer puts off the next by loadGap for each rate in it, so that callers cannot keep the leader busy.
	loadGap = 2 * time.Microsecond
)

// loadSpans are the lengths of history that are kept, each in a ring of its own.
var loadSpans = [...]time.Duration{2 * time.Minute, 10 * time.Minute, time.Hour, 24 * time.Hour}

// loadLog is the load that one leader has seen. Its size depends on the number of partitions, not on time.
type loadLog struct {
	turns sched.Pacer

	mu    sync.Mutex
	rings [len(loadSpans)][]*loadSlot // oldest first; only the last slot of each still changes
}

// loadSlot adds up the reports that came between two cluster times. Each sender's points are divided by the
// time that its own reports cover, so a rate does not depend on how many of them fell into the slot.
type loadSlot struct {
	from, to   int64
	heard      bool
	groups     map[timeline.GroupID]flow
	partitions map[timeline.PartitionID]offer
}

// A flow is the points that were stored in a period.
type flow struct {
	points int64
	period time.Duration
}

func (f flow) plus(g flow) flow { return flow{f.points + g.points, f.period + g.period} }
func (f flow) rate() float64    { return float64(f.points) / f.period.Seconds() }

// An offer is the points that a group's leader was sent for a partition.
type offer struct {
	group  timeline.GroupID
	points int64
}

func newLoadSlot(from, to int64) *loadSlot {
	return &loadSlot{from, to, false, map[timeline.GroupID]flow{}, map[timeline.PartitionID]offer{}}
}

// note takes in a report, given the node's report before it, which may be nil.
func (h *loadLog) note(now int64, report, before *cluster.Report) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for i, span := range loadSpans {
		h.rings[i] = extendRing(h.rings[i], now, int64(span/loadSteps))
		h.rings[i][len(h.rings[i])-1].count(report, before)
	}
}

// extendRing returns the ring with a last slot that ends now. A silence leaves a hole between two slots.
func extendRing(ring []*loadSlot, now, step int64) []*loadSlot {
	from := now
	if len(ring) > 0 {
		last := ring[len(ring)-1]
		switch {
		case now < last.to-int64(downAfter): // cluster time was set back
			ring = nil
		case now-last.to >= int64(downAfter):
		case now/step <= last.to/step:
			last.to = max(last.to, now)
			return ring
		default:
			from = last.to
		}
	}
	return append(slices.Delete(ring, 0, max(0, len(ring)-loadSteps)), newLoadSlot(from, now))
}

// count adds what happened between a node's two reports. It leaves out reports that are so far
// apart that the leader cannot say when their points came.
func (s *loadSlot) count(report, before *cluster.Report) {
	if before == nil || before.Mark.Nonce != report.Mark.Nonce {
		return
	}
	period := time.Duration(report.Clock - before.Clock)
	if period <= 0 || period >= downAfter {
		return
	}
	s.heard = true
	for i := range report.Replicas {
		r := &report.Replicas[i]
		if !r.Leads || r.Load == nil {
			continue
		}
		was := replicaOf(before, cluster.Member{Replica: r.Replica})
		if !was.Leads || was.Term != r.Term || was.Tally > r.Tally {
			continue
		}
		s.groups[r.Group] = s.groups[r.Group].plus(flow{int64(r.Tally - was.Tally), period})
		for id, points := range r.Load.Points {
			s.partitions[id] = offer{r.Group, s.partitions[id].points + points}
		}
	}
}

// joined returns a new slot with the sums of some consecutive slots.
func joined(slots []*loadSlot) *loadSlot {
	sum := newLoadSlot(slots[0].from, slots[len(slots)-1].to)
	for _, s := range slots {
		sum.heard = sum.heard || s.heard
		for id, f := range s.groups {
			sum.groups[id] = sum.groups[id].plus(f)
		}
		for id, o := range s.partitions {
			sum.partitions[id] = offer{o.group, sum.partitions[id].points + o.points}
		}
	}
	return sum
}

// step returns nil if no node's reports covered any time.
func (s *loadSlot) step() *cluster.LoadStep {
	if !s.heard {
		return nil
	}
	step := &cluster.LoadStep{From: s.from, To: s.to, Groups: slices.Sorted(maps.Keys(s.groups)), Partitions: slices.Sorted(maps.Keys(s.partitions))}
	for _, id := range step.Groups {
		step.Stored += s.groups[id].rate()
	}
	offered := map[timeline.GroupID]int64{}
	for _, o := range s.partitions {
		offered[o.group] += o.points
	}
	for _, id := range step.Partitions {
		o := s.partitions[id]
		rate := s.groups[o.group].rate() * float64(o.points) / float64(max(offered[o.group], 1))
		step.Rates = append(step.Rates, math.Round(rate*1000)/1000)
	}
	return step
}

// slots returns the slots of the shortest ring that covers the span, and the sum of the latest
// ones, which is nil if the leader did not see them. The caller may read both without the lock.
func (h *loadLog) slots(now, threshold int64, span time.Duration) (slots []*loadSlot, latest *loadSlot) {
	h.mu.Lock()
	defer h.mu.Unlock()
	since := func(ring []*loadSlot, age time.Duration) []*loadSlot {
		return slices.DeleteFunc(slices.Clone(ring), func(s *loadSlot) bool { return s.to <= now-int64(age) })
	}
	ring, _ := slices.BinarySearch(loadSpans[:len(loadSpans)-1], span)
	slots = since(h.rings[ring], span)
	if len(slots) > 0 {
		slots[len(slots)-1] = joined(slots[len(slots)-1:])
	}
	if recent := since(h.rings[0], latestLoad); len(recent) > 0 {
		heard, steady := joined(recent).groups, since(h.rings[0], max(latestLoad, time.Duration(now-max(threshold, now-int64(steadyLoad)))))
		first := len(steady) - len(recent)
		for first > 0 && maps.EqualFunc(steady[first-1].groups, heard, func(a, b flow) bool { return true }) {
			first--
		}
		latest = joined(steady[first:])
	}
	return slots, latest
}

func (l *leader) load(span time.Duration) (*cluster.LoadHistory, error) {
	l.mu.Lock()
	history := &cluster.LoadHistory{Time: l.liveTime()}
	l.mu.Unlock()
	threshold := int64(0)
	for _, scheme := range l.view().Timeline.Schemes() {
		if scheme.Effective <= history.Time {
			threshold = max(threshold, scheme.Effective)
		}
	}
	slots, latest := l.loads.slots(history.Time, threshold, span)
	rates := 1
	for _, s := range slots {
		rates += len(s.partitions)
	}
	wait, booked := l.loads.turns.Book(l.rt.Elapsed(), loadGap*time.Duration(rates), maxStatusWait)
	if !booked {
		return nil, rpc.Errorf(rpc.Overloaded, "too many callers are asking for the cluster's load")
	}
	sched.Sleep(l.rt, wait)
	if latest != nil {
		history.Latest = latest.step()
	}
	for _, s := range slots {
		if step := s.step(); step != nil {
			history.Steps = append(history.Steps, *step)
		}
	}
	return history, nil
}
