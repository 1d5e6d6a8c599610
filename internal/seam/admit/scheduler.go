package admit

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// lease is how long a slice keeps its core. A Job that stays away for longer is taken to be waiting for a disk or a peer.
	lease = 5 * slice
	// longestWait bounds a duty's wait for a slice, so that it notices in time that it should end. It does not hold for reads,
	// of which so many may wait that those slices alone would fill a core.
	longestWait = time.Second
	// In virtual time, a class that had nothing to do starts at most headStart behind live work, and so does live work behind a
	// class. One that has been waiting is owed up to mostOwed, which outlasts a wait in the runtime's own queue.
	headStart, mostOwed = 10 * time.Millisecond, 100 * time.Millisecond
)

// Scheduler is a weighted fair queue of the processor time that the process really gets.
//
// Live writes cannot afford to ask for each step, yet the other work must neither delay them nor starve. Holding time idle for them
// wastes it, and on a full or shared machine there is none to steer by. So the Scheduler counts what live work uses, as one more
// class. A Job runs if its class has had less than its share beside that, or if no live work is ready. No more Jobs run at once
// than there are cores. See journal/one-ledger.md.
//
// A nil Scheduler lets every Job run at once.
type Scheduler struct {
	rt      sched.Runtime
	machine Machine

	starvedUntil atomic.Int64 // see NoteStarved

	mu       sync.Mutex
	ledger   ledger
	live     time.Duration // the virtual time of live work
	queues   [Classes]queue
	running  []*Job
	watchers int // the waiting Jobs that will wake when a lease ends
}

// NewScheduler returns the Scheduler of a process.
func NewScheduler(rt sched.Runtime, machine Machine) *Scheduler {
	machine.Cores = max(machine.Cores, 1)
	s := &Scheduler{rt: rt, machine: machine}
	s.ledger.open(&s.machine, rt.Elapsed())
	for class := range Classes {
		s.queues[class].class, s.queues[class].traffic.turn = class, NewBudget(rt, "traffic", 1)
	}
	return s
}

// Cores returns how many Jobs can run at once, which is the most parts that it pays to divide a piece of work into.
func (s *Scheduler) Cores() int {
	if s == nil {
		return 1
	}
	return s.machine.Cores
}

// Spare returns the part of the cores that more live work could have had in about the last second, from 0 to 1. That is their idle
// time, and the time of Jobs that ran only because nothing else was ready, and could as well have waited.
func (s *Scheduler) Spare() float64 { return s.figures().spare }

// SpareNow is Spare for about the last 0.3 s. It counts all Jobs that ran only because nothing else was ready, since live work would
// have gone before them at that moment. So a flush, which takes all idle time while it lasts, does not show in it.
func (s *Scheduler) SpareNow() float64 { return s.figures().spareNow }

// Unused returns the part of the cores that more work could have for good: their idle time, and what long reads take only because it is
// there. Duties do not count, since they can wait but must be done. It is the lesser of the last second's and the last few's.
func (s *Scheduler) Unused() float64 { return s.figures().unused }

// SpareInNeed is Spare if all upkeep were put off, as NoteStarved would have it. It is the lesser of the last second's and the last few's.
func (s *Scheduler) SpareInNeed() float64 { return s.figures().inNeed }

// NoteStarved says that senders are being held back because the node lacks processor time. Upkeep then makes way for a while.
func (s *Scheduler) NoteStarved() {
	if s != nil {
		s.starvedUntil.Store(int64(s.rt.Elapsed() + respite))
	}
}

// figures never waits, since live work asks for them. A Job that has the mutex may have lost its core for tens of milliseconds.
func (s *Scheduler) figures() *spareFigures {
	if s == nil {
		return &allSpare
	}
	if now := s.rt.Elapsed(); now-s.ledger.published.Load().at >= sparePeriod && s.mu.TryLock() {
		defer s.mu.Unlock()
		s.readLedger(now)
	}
	return s.ledger.published.Load()
}

// ClassStats describes the work of one class.
type ClassStats struct {
	Used    time.Duration // its processor time so far
	Arrears time.Duration // how far its latest Job is overdue
}

// Stats returns the present figures.
func (s *Scheduler) Stats() (stats [Classes]ClassStats) {
	if s == nil {
		return stats
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.rt.Elapsed()
	for class := range Classes {
		stats[class] = ClassStats{s.queues[class].used, s.queues[class].arrears(now)}
	}
	return stats
}

// stepAside frees a Job's core, and reports false if it is aside already.
func (s *Scheduler) stepAside(j *Job, now time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if j.aside {
		return false
	}
	j.aside = true
	j.queue.active--
	s.wakeFirst(now)
	return true
}

// Totals returns the processor time so far of live work, and how long the cores have been idle, and could have worked.
func (s *Scheduler) Totals() (live, idle, all time.Duration) {
	if s == nil || s.machine.Idle == nil {
		return 0, 0, 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	l := &s.ledger
	s.readLedger(s.rt.Elapsed())
	return l.live, l.idle, time.Duration(float64(l.countedAt) * s.machine.capacity())
}

// The methods below need the mutex.

func (s *Scheduler) readLedger(now time.Duration) { s.live += s.ledger.read(now) }

func (s *Scheduler) join(j *Job, class Class, now time.Duration) {
	j.queue = &s.queues[class]
	j.queue.jobs = insertBy(j.queue.jobs, j, func(j *Job) time.Duration { return j.due })
	s.activate(j.queue, now)
}

func (s *Scheduler) leave(j *Job) {
	j.queue.jobs = without(j.queue.jobs, j)
	if !j.aside { // The simulator may end a task while it is aside.
		j.queue.active--
	}
}

// activate counts one more Job that wants the processor. A class cannot save up its share while it has none.
func (s *Scheduler) activate(q *queue, now time.Duration) {
	if q.active++; q.active == 1 {
		s.readLedger(now)
		q.virtual = max(q.virtual, s.startOf(q.class)-headStart)
	}
}

// startOf returns the virtual time beside which a class that had nothing to do starts. After a burst of live work, other classes
// may each be owed many slices, which a short query should not have to wait for.
func (s *Scheduler) startOf(class Class) time.Duration {
	start := s.live
	for other := Query + 1; class == Query && other < Classes; other++ {
		if q := &s.queues[other]; q.active > 0 {
			start = min(start, max(q.virtual, s.live-mostOwed))
		}
	}
	return start
}

// weight is that of a class, beside the other classes that have work. Duties are the cost of writes, so the weight that they gain by
// being late is not at the expense of the queries that someone waits for: those gain in proportion.
func (s *Scheduler) weight(q *queue, now time.Duration) float64 {
	if !q.class.interactive() {
		return s.ownWeight(q, now)
	}
	gained := 0.0
	for class := Flush; class < Classes; class++ {
		if duty := &s.queues[class]; duty.active > 0 {
			gained += s.ownWeight(duty, now) - weightings[class].floor
		}
	}
	return q.weight(now) * (1 + gained/liveWeight)
}

func (s *Scheduler) ownWeight(q *queue, now time.Duration) float64 {
	if int64(now) < s.starvedUntil.Load() && q.canBePutOff(now) {
		return weightings[q.class].floor
	}
	return q.weight(now)
}

// charge counts some time against a class's share.
func (s *Scheduler) charge(q *queue, cost, now time.Duration) {
	q.used += cost
	q.virtual += time.Duration(float64(cost) * liveWeight / s.weight(q, now))
}

// bill is charge for time that the process has used itself.
func (s *Scheduler) bill(q *queue, cost time.Duration, vacant bool, now time.Duration) {
	s.charge(q, cost, now)
	// Short queries and flushes follow the load closely, and cannot be put off.
	canWait := q.class != Query && q.class != Flush && q.arrears(now) == 0
	s.ledger.bill(cost, vacant && q.class != Query, canWait)
	if vacant && canWait && q.class.reads() {
		s.ledger.reading += cost
	}
	if q.canBePutOff(now) {
		s.ledger.upkeep += cost
	}
}

func (s *Scheduler) endSlice(j *Job, used, now time.Duration) {
	s.running = without(s.running, j)
	j.ran += used
	s.bill(j.queue, used, j.vacant, now)
}

// await queues a Job until it may run. It unlocks the mutex while it waits.
func (s *Scheduler) await(j *Job, now time.Duration) {
	if j.queue.class == Query && j.ran >= quickTime {
		s.leave(j)
		s.join(j, LongQuery, now)
	}
	q, limit := j.queue, sched.Forever
	if !q.class.reads() {
		limit = longestWait
	}
	j.since, j.place = now, j.nextPlace(now)
	q.waiting = insertBy(q.waiting, j, func(j *Job) time.Duration { return j.place })
	now = s.awaitTurn(j, now, sched.After(s.rt, limit))
	q.waiting, j.queued = without(q.waiting, j), j.queued+now-j.since
	s.running = append(s.running, j)
	j.startClock(now)
	s.wakeFirst(now)
}

// awaitTurn returns the time at which the Job's slice begins. Only the first of all waiting Jobs watches for a chance to run. The
// others sleep until they are first.
func (s *Scheduler) awaitTurn(j *Job, now time.Duration, limit sched.Deadline) time.Duration {
	q := j.queue
	for j.vacant = s.machine.StandBack == nil; limit.Left() > 0; now = s.rt.Elapsed() {
		s.readLedger(now)
		q.virtual = max(q.virtual, s.live-q.class.mostOwed())
		switch first := s.first(); {
		case first != j:
			s.wakeFirst(now)
			s.sleep(j, limit.Left())
		case !s.hasCore(now):
			s.watch(j, min(limit.Left(), lease))
		case j.vacant:
			// Live work has no use for its share, and cannot save it up either.
			s.live = max(s.live, q.virtual-headStart)
			return now
		case q.virtual <= s.live:
			return now
		default:
			s.unlocked(func() { j.vacant = s.machine.StandBack() })
		}
	}
	return now
}

// watch sleeps on behalf of all waiting Jobs, since nothing else would wake them if the running ones blocked.
func (s *Scheduler) watch(j *Job, timeout time.Duration) {
	s.watchers++
	s.sleep(j, timeout)
	s.watchers--
}

func (s *Scheduler) sleep(j *Job, timeout time.Duration) {
	if j.signal == nil {
		j.signal = s.rt.NewSignal()
	}
	j.vacant = s.machine.StandBack == nil
	s.unlocked(func() { j.signal.Wait(timeout) })
}

func (s *Scheduler) unlocked(wait func()) {
	s.mu.Unlock()
	defer s.mu.Lock() // the simulator ends a task by unwinding it
	wait()
}

// first returns the first waiting Job of the class that has had least for its weight, if any.
func (s *Scheduler) first() (first *Job) {
	for class := range Classes {
		q := &s.queues[class]
		if len(q.waiting) > 0 && (first == nil || q.virtual < first.queue.virtual) {
			first = q.waiting[0]
		}
	}
	return first
}

func (s *Scheduler) hasCore(now time.Duration) bool {
	busy := 0
	for _, j := range s.running {
		if !j.aside && now-j.since < lease {
			busy++
		}
	}
	return busy < s.machine.Cores
}

// wakeFirst has the first waiting Job take a free core, or else watch for a lease to end.
func (s *Scheduler) wakeFirst(now time.Duration) {
	if j := s.first(); j != nil && (s.hasCore(now) || s.watchers == 0) {
		j.wake()
	}
}

// insertBy adds j to a sorted list, behind its equals.
func insertBy(jobs []*Job, j *Job, key func(*Job) time.Duration) []*Job {
	i, _ := slices.BinarySearchFunc(jobs, key(j), func(other *Job, k time.Duration) int { return cmp.Or(cmp.Compare(key(other), k), -1) })
	return slices.Insert(jobs, i, j)
}
