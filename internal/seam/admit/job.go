package admit

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// slice is how long a Job runs before it asks again.
	slice = time.Millisecond
	// A wait of under briefWait does not end a slice. It is a read that might have gone to a disk, and did not.
	briefWait = slice / 4
	// longestSlice bounds the bill for one slice. A longer one has blocked, and its thread has done other work meanwhile.
	longestSlice = 20 * slice
	// A query's steps are short, and on a full store it often blocks, as on the lock of a window that is taking points.
	longestQuerySlice = 3 * slice / 2
	// quickTime is how long a small query's page runs as a Query. After that it is a LongQuery.
	quickTime = 2 * slice
	// pageCost is what a read is billed for receiving its request and sending its answer. For a short one those cost more than its
	// slices do.
	pageCost = 100 * time.Microsecond
	// A long read falls back in its queue by aging times the time that it has had, so short ones pass long ones. It falls back by
	// maxHandicap at most, so however many new ones come, it gets a slice that often.
	aging, maxHandicap = 20, time.Second
	// A Job at leisure rests for leisureFactor times as long as it has run, after each leisureStint.
	leisureFactor, leisureStint = 7, 4 * slice
)

// Job is one piece of work of one task. A nil Job is valid, and never waits.
type Job struct {
	scheduler  *Scheduler
	queue      *queue
	begun, due time.Duration
	place      time.Duration // in its queue, where the lowest is first
	earlier    time.Duration // how long its query had run before it, or is expected to
	ran        time.Duration
	queued     time.Duration // how long it has waited for slices
	away       time.Duration // and how long aside
	signal     sched.Signal

	unhurried func() bool   // see TakeItsTime
	rested    time.Duration // how much of ran it has rested for

	// These describe its present slice.
	since      time.Duration // when that began, or the wait for it
	thread     int
	threadUsed time.Duration
	vacant     bool // no live work was ready when it began
	aside      bool
}

// Begin waits for a Job's first slice, and End must follow. The Job is overdue once within has passed, which may be negative for
// work that is late already. A duty runs the Job that is due first, and so finishes one before the next.
func (s *Scheduler) Begin(class Class, within time.Duration) *Job { return s.begin(class, within, 0) }

// BeginScan is Begin for a part of a large query that has run for so long already. Scans take slices in turn, and those that have
// run least get more of them. A scan is never overdue.
func (s *Scheduler) BeginScan(ran time.Duration) *Job { return s.begin(Scan, sched.Forever, ran) }

// BeginQuery is Begin for the page of a small query that is expected to take so long.
func (s *Scheduler) BeginQuery(expected time.Duration) *Job {
	if expected >= quickTime {
		return s.begin(LongQuery, sched.Forever, expected)
	}
	return s.begin(Query, sched.Forever, 0)
}

func (s *Scheduler) begin(class Class, within, earlier time.Duration) *Job {
	if s == nil {
		return nil
	}
	now := s.rt.Elapsed()
	j := &Job{scheduler: s, begun: now, due: sched.Forever, earlier: earlier}
	if within != sched.Forever {
		j.due = now + within
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.join(j, class, now)
	s.await(j, now)
	return j
}

// Yield must be called after each few hundred microseconds of work, with no mutex held. Within a slice it costs one reading
// of the clock. After one it waits for the next: a read until its turn, and a duty for a second at most.
func (j *Job) Yield() {
	if j == nil {
		return
	}
	s := j.scheduler
	now := s.rt.Elapsed()
	if now-j.since < slice {
		return
	}
	if j.restIfAtLeisure(now) {
		return
	}
	used := j.used(now)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !j.aside {
		s.endSlice(j, used, now)
		s.await(j, now)
	}
}

// TakeItsTime keeps a long duty to a small part of one core, in the first half of its time and while unhurried reports true.
// A Scheduler knows only the live work of its own process. Duties that fall due in all groups at once would fill the cores that it shares
// with others, whose writes would then wait for the kernel's turns.
func (j *Job) TakeItsTime(unhurried func() bool) {
	if j != nil {
		j.unhurried = unhurried
	}
}

// restIfAtLeisure reports whether it has rested, and so begun a new slice.
func (j *Job) restIfAtLeisure(now time.Duration) bool {
	stint := j.ran - j.rested
	if j.unhurried == nil || j.aside || stint < leisureStint {
		return false
	}
	if j.rested = j.ran; now-j.begun > (j.due-j.begun)/2 || !j.unhurried() {
		return false
	}
	j.Aside(func() { sched.Sleep(j.scheduler.rt, min(leisureFactor*stint, longestWait)) })
	return true
}

// Aside runs a wait for a peer, a disk or the cold store. Other Jobs may have the core meanwhile.
func (j *Job) Aside(wait func()) {
	if j == nil {
		wait()
		return
	}
	s := j.scheduler
	left := s.rt.Elapsed()
	if !s.stepAside(j, left) {
		wait()
		return
	}
	used := j.used(left) // Its thread may go on to other tasks.
	wait()
	now := s.rt.Elapsed()
	s.mu.Lock()
	defer s.mu.Unlock()
	j.aside, j.away = false, j.away+now-left
	s.activate(j.queue, now)
	if now-left >= briefWait {
		s.endSlice(j, used, now)
		s.await(j, now)
	}
}

// Charge bills the Job for work that other tasks have done for it, such as fetching from the cold store. It is for the Job's own task.
func (j *Job) Charge(cost time.Duration) {
	if j == nil {
		return
	}
	s := j.scheduler
	s.mu.Lock()
	defer s.mu.Unlock()
	j.ran += cost
	s.bill(j.queue, cost, false, s.rt.Elapsed())
}

// Ran returns the processor time that the Job has had before its present slice. It is for the Job's own task.
func (j *Job) Ran() time.Duration {
	if j == nil {
		return 0
	}
	return j.ran
}

// Waited returns how long the Job has waited for slices, and how long it has been aside. It is for the Job's own task.
func (j *Job) Waited() (queued, aside time.Duration) {
	if j == nil {
		return 0, 0
	}
	return j.queued, j.away
}

// End finishes the Job.
func (j *Job) End() {
	if j == nil {
		return
	}
	s := j.scheduler
	now := s.rt.Elapsed()
	used := j.used(now)
	if j.queue.class.reads() {
		used += pageCost
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.endSlice(j, used, now)
	s.leave(j)
	s.wakeFirst(now)
}

// wake ends a sleep of the Job. One that has never slept is about to look at its queue anyway.
func (j *Job) wake() {
	if j.signal != nil {
		j.signal.Notify()
	}
}

// startClock notes the start of a slice.
func (j *Job) startClock(now time.Duration) {
	j.since = now
	if thread := j.scheduler.machine.Thread; thread != nil {
		j.thread, j.threadUsed = thread()
	}
}

// used returns the processor time of the present slice. On a core that other programs share, the clock would overstate it.
func (j *Job) used(now time.Duration) time.Duration {
	elapsed := now - j.since
	if thread := j.scheduler.machine.Thread; thread != nil {
		if j.queue.class.interactive() {
			elapsed = min(elapsed, longestQuerySlice)
		}
		if id, used := thread(); id == j.thread {
			return min(elapsed, used-j.threadUsed, longestSlice)
		}
	}
	return min(elapsed, lease)
}

// nextPlace returns where the Job joins its queue.
func (j *Job) nextPlace(now time.Duration) time.Duration {
	switch j.queue.class {
	case Query:
		return j.begun
	case LongQuery, Scan:
		return now + aging*min(j.earlier+j.ran, maxHandicap/aging)
	}
	return j.due
}
