package admit

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Class is a kind of work that gives way to live writes. An earlier class goes before a later one.
type Class int

const (
	Query   Class = iota // a page of a small query
	Flush                // writing out the open window
	CatchUp              // replaying the log, and copying files from a peer
	Scan                 // the reading and writing out of large answers
	Upkeep               // sealing, merging, going cold and scrubbing
	Classes              // how many there are
)

func (c Class) String() string {
	return [Classes]string{"query", "flush", "catch_up", "scan", "upkeep"}[c]
}

// reads reports whether the class is the work of queries, of which hundreds may wait at once.
func (c Class) reads() bool { return c == Query || c == Scan }

const (
	// slice is how long a Job runs before it asks again.
	slice = time.Millisecond
	// lease is how long a slice keeps its core. A Job that stays away for longer is taken to be waiting for a disk or a
	// peer: others may run, and it is charged no more.
	lease = 5 * slice
	// longestWait bounds a wait for a slice, so that a Job notices in time that it should end. It does not hold for queries,
	// of which so many may wait that those slices alone would fill a core.
	longestWait = time.Second
	// The share of a class with an overdue Job rises evenly, and is lateShare once that is lateAfter overdue. So it takes
	// from live writes only what it needs, and its arrears stay under lateAfter while half of the cores are enough for it.
	lateShare, lateAfter = 0.5, 20 * time.Second
	// pageCost is what a query's Job is charged for receiving its request and sending its answer. For a
	// short query those cost more than its slices do.
	pageCost = 300 * time.Microsecond
	// megabyteCost is the processor time that a small machine takes to send a
	// megabyte.
	megabyteCost = 8 * time.Millisecond
	// queryAging is how far back in its queue a query falls for each moment that it has run, so short ones pass long ones.
	queryAging = 20
	// A scan falls back by maxHandicap at most, so however many new ones come, it gets a slice that often.
	maxHandicap = time.Second
	// The first quickTime of each small query, which is all that most need, counts against quickShare in place of its class's own.
	// On a full core about half of a slice's length goes to the writes that run beside it.
	quickShare, quickTime = 0.5, 2 * slice
	// lentShare is the part of the small queries' share that scans get while those leave it unused.
	lentShare = 0.1
	// scanDebt bounds how far ahead scans use up the room, so that a small query still finds some beside them.
	scanDebt = 15 * slice
)

// classRules ranks the classes. A class may borrow the room of up to ahead in the future, so it
// finds room where a later class finds none. When there is no room at all, each class still gets
// share of one core. That grows only with the square root of the number of cores, since several
// stores may share the same cores.
var classRules = [Classes]struct {
	ahead time.Duration
	share float64
}{Query: {40 * slice, 0.2}, Flush: {20 * slice, 0.1}, CatchUp: {10 * slice, 0.05}, Scan: {5 * slice, 0.1}, Upkeep: {0, 0.05}}

// Scheduler shares the processor time that live writes leave among the other work of a store. Live writes never ask it.
// It runs no more Jobs at once than there are cores, and keeps a part of the machine idle for the next write.
// A nil Scheduler lets every Job run at once.
type Scheduler struct {
	rt sched.Runtime

	mu      sync.Mutex
	room    room
	classes [Classes]classState
	running []*Job
	lendAt  time.Duration // when lentShare allows a scan's next slice
}

type classState struct {
	jobs    []*Job        // begun and not ended, by the time that they are due
	waiting []*Job        // in the order in which they will run
	shareAt time.Duration // when the class's own share allows its next slice
	used    time.Duration
}

// NewScheduler returns the Scheduler of a process.
func NewScheduler(rt sched.Runtime, machine Machine) *Scheduler {
	machine.Cores = max(machine.Cores, 1)
	return &Scheduler{rt: rt, room: newRoom(machine)}
}

// Cores returns how many Jobs can run at once, which is the most parts that it pays to divide a
// piece of work into.
func (s *Scheduler) Cores() int {
	if s == nil {
		return 1
	}
	return s.room.machine.Cores
}

// Job is one piece of work of one task. A nil Job is valid, and never waits.
type Job struct {
	scheduler *Scheduler
	class     Class
	due       time.Duration
	place     time.Duration // in its class's queue, where the lowest is first
	ran       time.Duration // in all, if it reads
	earlier   time.Duration // how long a scan's query had run before it
	since     time.Duration // when its present slice or wait began
	signal    sched.Signal
}

// Begin waits for a Job's first slice, and End must follow. The Job is overdue once within has passed, which may be negative
// for work that is late already. A class other than Query and Scan runs the Job that is due first, and so finishes one before the next.
func (s *Scheduler) Begin(class Class, within time.Duration) *Job {
	if s == nil {
		return nil
	}
	now := s.rt.Elapsed()
	return s.begin(&Job{scheduler: s, class: class, due: now + within, place: now + within}, now)
}

// BeginScan is Begin for a part of a large query that has run for so long already. Scans take slices in turn, and those that have run
// least get more of them. A scan is never overdue.
func (s *Scheduler) BeginScan(ran time.Duration) *Job {
	if s == nil {
		return nil
	}
	return s.begin(&Job{scheduler: s, class: Scan, due: sched.Forever, earlier: ran}, s.rt.Elapsed())
}

func (s *Scheduler) begin(j *Job, now time.Duration) *Job {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &s.classes[j.class]
	c.jobs = insertBy(c.jobs, j, func(j *Job) time.Duration { return j.due })
	s.await(j, now)
	return j
}

// Yield must be called after each few hundred microseconds of work, with no mutex held. Within a slice it costs one reading
// of the clock. After one it waits for the next: a query until its turn, and any other Job for a second at most.
func (j *Job) Yield() {
	if j == nil {
		return
	}
	s := j.scheduler
	now := s.rt.Elapsed()
	if now-j.since < slice {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.charge(j, now)
	s.await(j, now)
}

// Aside runs a wait for a peer or the cold store outside the Job's slices, and then waits for the next one.
func (j *Job) Aside(wait func()) {
	if j == nil {
		wait()
		return
	}
	s := j.scheduler
	s.mu.Lock()
	now := s.rt.Elapsed()
	s.charge(j, now)
	s.wakeNext(now)
	s.mu.Unlock()
	wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.await(j, s.rt.Elapsed())
}

// Ran returns the length of a query's or a scan's slices before the present one. It is for the Job's own task.
func (j *Job) Ran() time.Duration {
	if j == nil {
		return 0
	}
	return j.ran
}

// End finishes the Job.
func (j *Job) End() {
	if j == nil {
		return
	}
	s := j.scheduler
	s.mu.Lock()
	defer s.mu.Unlock()
	now, c := s.rt.Elapsed(), &s.classes[j.class]
	if j.class.reads() {
		j.since -= pageCost
	}
	s.charge(j, now)
	c.jobs = without(c.jobs, j)
	s.wakeNext(now)
}

// MaySend reports whether there is room to send some bytes to a peer that catches up, and charges
// them if so. It does not wait. The caller must make sure that the peer progresses even if there is
// never room.
func (s *Scheduler) MaySend(bytes int) bool {
	if s == nil {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.rt.Elapsed()
	s.room.measure(now)
	if s.room.freeAt-classRules[CatchUp].ahead > now {
		return false
	}
	cost := megabyteCost * time.Duration(bytes) >> 20
	s.classes[CatchUp].used += cost
	s.room.take(cost, now, roomPeriod)
	return true
}

// Tight reports whether live writes have lately had less idle time beside them than they need.
func (s *Scheduler) Tight() bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.room.measure(s.rt.Elapsed())
	return s.room.tight
}

// Busy returns the part of the cores that has lately gone to other work than Jobs, such as live writes and the network.
func (s *Scheduler) Busy() float64 {
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.room.measure(s.rt.Elapsed())
	return s.room.busy
}

// Spare returns the part of the cores that more live work could have had in about the last second, from 0 to 1.
func (s *Scheduler) Spare() float64 { return 1 - s.Busy() }

// QueryWait returns how long the small query whose slice is next has been waiting for it.
func (s *Scheduler) QueryWait() time.Duration {
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if waiting := s.classes[Query].waiting; len(waiting) > 0 {
		return s.rt.Elapsed() - waiting[0].since
	}
	return 0
}

// charge ends a slice.
func (s *Scheduler) charge(j *Job, now time.Duration) {
	s.running = without(s.running, j)
	c, ran, all := &s.classes[j.class], min(now-j.since, lease), float64(s.room.machine.Cores)
	share := classRules[j.class].share * math.Sqrt(all)
	if j.class == Query && j.ran < quickTime {
		share = quickShare * math.Sqrt(all)
	}
	c.used += ran
	if j.class.reads() {
		j.place, j.ran = j.place+queryAging*ran, j.ran+ran
	} else if late := now - c.jobs[0].due; late > 0 {
		share += (lateShare*all - share) * min(1, float64(late)/float64(lateAfter))
	}
	lent := j.class == Scan && s.ownTimeAt(Scan) > j.since && s.lendAt <= now
	if lent || j.class == Query {
		s.lendAt = paid(s.lendAt, ran, now, lentShare*math.Sqrt(all))
	}
	if !lent {
		c.shareAt = paid(c.shareAt, ran, now, share)
	}
	if j.class == Scan {
		s.room.take(ran, now, scanDebt)
	} else {
		s.room.take(ran, now, roomPeriod)
	}
}

// paid returns when a share that was free at some time is free again, after a slice that ends now. Slices count against a share
// while there is room too, but leave only a short debt.
func paid(freeAt, ran, now time.Duration, share float64) time.Duration {
	cost := time.Duration(float64(ran) / share)
	return min(max(freeAt, now-ran-burst)+cost, now+max(cost, 2*burst))
}

// await queues a Job until it may run. It unlocks mu while it waits.
func (s *Scheduler) await(j *Job, now time.Duration) {
	c := &s.classes[j.class]
	if j.class == Scan {
		j.place = now + queryAging*min(j.earlier+j.ran, maxHandicap/queryAging)
	}
	j.since, c.waiting = now, insertBy(c.waiting, j, func(j *Job) time.Duration { return j.place })
	s.room.measure(now)
	waited, limit := false, sched.After(s.rt, longestWait)
	if j.class.reads() {
		limit = sched.After(s.rt, sched.Forever)
	}
	for s.next(now) != j && limit.Left() > 0 {
		timeout := limit.Left()
		if c.waiting[0] == j {
			timeout = min(timeout, max(s.readyAt(j.class)-now+burst/2, burst/2))
		}
		s.wakeNext(now)
		s.sleep(j, timeout)
		now, waited = s.rt.Elapsed(), true
		s.room.measure(now)
	}
	j.since, c.waiting, s.running = now, without(c.waiting, j), append(s.running, j)
	if waited && len(c.waiting) > 0 {
		c.waiting[0].signal.Notify() // only the first of a queue watches the clock
	}
	s.wakeNext(now)
}

func (s *Scheduler) sleep(j *Job, timeout time.Duration) {
	if j.signal == nil {
		j.signal = s.rt.NewSignal()
	}
	s.mu.Unlock()
	defer s.mu.Lock() // the simulator ends a task by unwinding it
	j.signal.Wait(timeout)
}

// readyAt returns when a class has time for its next slice.
func (s *Scheduler) readyAt(class Class) time.Duration {
	if class == Scan {
		return min(s.ownTimeAt(class), s.lendAt)
	}
	return s.ownTimeAt(class)
}

// ownTimeAt is readyAt without what is lent.
func (s *Scheduler) ownTimeAt(class Class) time.Duration {
	return min(s.classes[class].shareAt, s.room.freeAt-classRules[class].ahead)
}

// next returns the waiting Job that may run now, if any. A class that is short of its own share goes first.
func (s *Scheduler) next(now time.Duration) (first *Job) {
	busy := 0
	for _, j := range s.running {
		if now-j.since < lease {
			busy++
		}
	}
	if busy >= s.room.machine.Cores {
		return nil
	}
	var short *Job
	for class := range Classes {
		c := &s.classes[class]
		switch {
		case len(c.waiting) == 0:
		case c.shareAt <= now && float64(now-max(c.shareAt, c.waiting[0].since))*classRules[class].share > float64(slice):
			// Raised shares can add up to more than there is, and must not starve a later class.
			return c.waiting[0]
		case c.shareAt <= now:
			short = cmp.Or(short, c.waiting[0])
		case first == nil && s.readyAt(class) <= now:
			first = c.waiting[0]
		}
	}
	return cmp.Or(short, first)
}

func (s *Scheduler) wakeNext(now time.Duration) {
	if j := s.next(now); j != nil {
		j.signal.Notify()
	}
}

// ClassStats describes the work of one class.
type ClassStats struct {
	Used    time.Duration // the length of all its slices so far
	Arrears time.Duration // how far its latest Job is overdue
}

// Stats returns the present figures.
func (s *Scheduler) Stats() (stats [Classes]ClassStats) {
	if s == nil {
		return stats
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for class := range Classes {
		c := &s.classes[class]
		stats[class] = ClassStats{Used: c.used}
		if now := s.rt.Elapsed(); len(c.jobs) > 0 && c.jobs[0].due < now {
			stats[class].Arrears = now - c.jobs[0].due
		}
	}
	return stats
}

// insertBy adds j to a sorted list, behind its equals.
func insertBy(jobs []*Job, j *Job, key func(*Job) time.Duration) []*Job {
	i, _ := slices.BinarySearchFunc(jobs, key(j), func(other *Job, k time.Duration) int { return cmp.Or(cmp.Compare(key(other), k), -1) })
	return slices.Insert(jobs, i, j)
}
