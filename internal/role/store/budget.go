package store

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Every meter of the open window takes memory, so a sender that invents ids could run a store out of it. A leader therefore keeps new
// meters out of the log once the meters on any of its group's stores take their share of that store's memory. No replica ever has to
// refuse one. That refusal is always retryable, since a point needs no place in the open window once it is late.
const (
	meterShare = 0.45
	// Meters that move here are new to the group, but not to the cluster. They may bring the share up to movedShare.
	movedShare = 0.55
	// With restingFrom replicas or more, a third of a store's usually rest. Any fault may wake them, so their meters always count.
	restingFrom = 3
	// Each share is then larger by restingShare. While a table of meters is rebuilt it exists twice, which may bring the total to peakShare.
	restingShare, peakShare = meterShare / 2, 0.8
	// The points that wait for a flush get what the meters leave of windowShare. Those of resting replicas count a third here, since
	// a flush makes room while they wake.
	windowShare = 0.84
	// The records of gaps that an outage leaves may fill the meters' share up to gapsFill, so they keep no new meter out.
	gapsFill = 0.9
	// Real new meters must not have to wait until a sender of invented ids stops. So new meters still trickle in, up to movedShare, at a pace
	// that would take trickleShare in two late windows. The allowance of trickleBurst may be used at once.
	trickleShare, trickleBurst = 0.05, 30 * time.Second
	// refusingFor outlasts the pause that a collector makes between two tries.
	refusingFor = time.Minute
	// meterBytes is what a meter takes beside its id.
	meterBytes = 40
)

// budget is a store's limit on its meters.
type budget struct {
	memory    atomic.Int64 // the memory that the shares apply to; 0 while it is not known
	awake     atomic.Int64 // the bytes of the meters if no replica rested, as of the last report
	refused   atomic.Int64 // points
	described atomic.Bool  // there has been a report
	// refusingUntil is when the last refusal stops counting against the cluster's health.
	refusingUntil atomic.Int64
	trickle       sched.Pacer
}

// BudgetStats describes a store's limit on its meters.
type BudgetStats struct{ Bytes, Limit, Refused int64 }

func (s *Store) budgetStats() BudgetStats {
	return BudgetStats{s.shared.MeterBytes(), int64(meterShare * float64(s.budget.memory.Load())), s.budget.refused.Load()}
}

func (s *Store) metersExceed(share float64) bool { return s.metersFill(share) >= 1 }

// metersFill returns how much of a share of the memory the meters take, or 0 while the memory is not known.
func (s *Store) metersFill(share float64) float64 {
	if s.budget.memory.Load() <= 0 {
		return 0
	}
	return float64(max(s.shared.MeterBytes(), s.budget.awake.Load())) / s.meterRoom(share)
}

// meterRoom returns the bytes of a share of the memory, for the meters of all replicas.
func (s *Store) meterRoom(share float64) float64 {
	if s.agent.View().Settings.Replicas >= restingFrom {
		share += restingShare
	}
	return share * float64(s.budget.memory.Load())
}

// A store is crowded once its meters pass meterShare, and overcrowded once they pass movedShare. It is full once they pass that and
// restingShare, whether or not any replica rests. Until then it still takes the meters that a former group knows.
const (
	uncrowded consensus.Crowding = iota
	crowded
	overcrowded
	full
)

// Crowding tells the leader how much of this store's memory the meters take.
func (m *machine) Crowding() consensus.Crowding {
	switch {
	case !m.store.metersExceed(meterShare):
		return uncrowded
	case !m.store.metersExceed(movedShare):
		return crowded
	case max(m.store.shared.MeterBytes(), m.store.budget.awake.Load()) < m.MostBulk():
		return overcrowded
	}
	return full
}

// MostBulk tells the replicas how much their meters may take together, while they are awake.
func (m *machine) MostBulk() int64 {
	memory := m.store.budget.memory.Load()
	if memory <= 0 && m.store.budget.described.Load() {
		return math.MaxInt64
	}
	return int64((movedShare + restingShare) * float64(memory))
}

// Bulk tells the followers what the group's meters take.
func (m *machine) Bulk() int64 { return m.engine.MeterBytes() }

// describeBudget takes the store's memory from a report, and adds the problems of a store that is at its limit.
func (s *Store) describeBudget(report *cluster.Report) {
	memory := report.Usage.MemoryLimit
	s.budget.memory.Store(report.Usage.MeterMemory())
	s.budget.described.Store(true)
	awake := s.host.BulkAwake()
	s.budget.awake.Store(awake)
	// While reads hold much, points are flushed sooner. While the hot tier does, reads wait and caches shrink.
	dormant := max(0, awake-s.shared.MeterBytes())
	left := s.agent.Memory.Hot.Set(s.shared.WindowBytes() + dormant/3)
	forWindows := min(left, int64(windowShare*float64(s.budget.memory.Load())))
	s.shared.LimitMemory(max(forWindows-dormant/3, forWindows/2))
	s.shared.LimitMeterBytes(int64(peakShare * float64(s.budget.memory.Load())))
	if memory > 0 {
		s.shared.ExpectPageCache(memory - report.Usage.MemoryBytes)
		s.shared.LimitGaps(max(int64(gapsFill*s.meterRoom(meterShare))-dormant, 1))
	}
	report.Usage.Meters = s.metersFill(meterShare)
	if s.metersExceed(meterShare) {
		report.Problems = append(report.Problems, cluster.Problemf("too_many_meters",
			"Store %s has as many meters as its memory allows, so new ones only trickle in. Stop the sender that invents ids, or add memory or stores.",
			s.host.Name))
	}
	if int64(s.rt.Elapsed()) < s.budget.refusingUntil.Load() {
		report.Problems = append(report.Problems, cluster.Problemf("new_meters_refused",
			"Groups that store %s leads have no room for new meters, and refuse their points. Stop the sender that invents ids, or add memory or stores.",
			s.host.Name))
	}
}

// offer proposes a write, less the points of the meters that there is no room for, and those that are known to meet damage.
func (s *Store) offer(w *write, view *cluster.View) {
	c := w.whole()
	s.timeCall(&c, w)
	if view.Format >= cluster.FormatLoad {
		c.load = loadOf(s.host.Scheduler.Spare())
	}
	var refused []int
	if crowding := w.crowding(); crowding >= crowded {
		refused = slices.DeleteFunc(w.machine.engine.Strangers(w.points), w.isLate) // Late points need no room.
		switch crowding {
		case crowded:
			refused = slices.DeleteFunc(refused, func(i int) bool { return w.mayHaveMoved(view, i) })
			refused = s.budget.letTrickle(w, refused, s.rt.Elapsed(), view.Settings.LateWindow)
		case overcrowded:
			refused = slices.DeleteFunc(refused, func(i int) bool { return w.known[i] })
		}
		if len(refused) > 0 {
			s.budget.refused.Add(int64(len(refused)))
			s.budget.refusingUntil.Store(int64(s.rt.Elapsed() + refusingFor))
		}
	}
	if m := w.machine; m.unread.any.Load() {
		if unread := m.unread.among(w.points, m.engine.Floor(), s.rt.Elapsed()); len(unread) > 0 {
			refused = append(refused, unread...)
		}
	}
	w.machine.gatherer.offer(w.withEntry(w.machine.thenLate(c, w.lateBelow), refused, w.replica))
}

// letTrickle returns the places of those new meters that the trickle has no room for. A parcel holds the points of one request, and the
// fewer of its meters are new, the more of the burst it may use. So a sender that invents ids gets only what the others leave.
func (b *budget) letTrickle(w *write, strangers []int, now, lateWindow time.Duration) (refused []int) {
	perByte := 2 * float64(lateWindow) / (trickleShare * float64(b.memory.Load()))
	for _, parcel := range w.points.Parcels {
		n, _ := slices.BinarySearch(strangers, parcel.To)
		for _, i := range strangers[:n] {
			length := time.Duration(perByte * float64(meterBytes+len(w.points.Meter(i))))
			if _, booked := b.trickle.Book(now, length, trickleBurst/time.Duration(n)); !booked {
				refused = append(refused, i)
			}
		}
		strangers = strangers[n:]
	}
	return refused
}
