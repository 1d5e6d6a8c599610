package admit

import "time"

// Class is a kind of work that shares the processor with live work. Live work is all that is no Job: writes, the log and the network.
type Class int

const (
	Query     Class = iota // the first moments of a small query's page, which are all that most need
	LongQuery              // the rest of such a page, and the pages of lists of meters
	Scan                   // the reading and writing out of large answers
	Flush                  // writing out the open window
	CatchUp                // replaying the log, copying files from a peer, and storing a backlog
	Upkeep                 // sealing, merging, going cold and scrubbing
	Classes                // how many there are
)

func (c Class) String() string {
	return [Classes]string{"query", "long_query", "scan", "flush", "catch_up", "upkeep"}[c]
}

// reads reports whether the class is the work of queries, of which hundreds may wait at once. The other classes are duties.
func (c Class) reads() bool { return c <= Scan }

// interactive reports whether someone waits for each of the class's Jobs to end.
func (c Class) interactive() bool { return c <= LongQuery }

// mostOwed returns how far the class may fall behind live work. Short queries stay ahead of the classes that are owed all they may be.
func (c Class) mostOwed() time.Duration {
	if c == Query {
		return mostOwed + headStart
	}
	return mostOwed
}

const (
	// liveWeight is the weight of live work. No duty ever weighs more.
	liveWeight = 100
	// A duty's weight reaches its ceiling once it is lateAfter overdue.
	lateAfter = 20 * time.Second
	// Upkeep that is a little late harms no one, unlike a refused write. So it stays at its floor while writes lack time, and for
	// respite after that, unless it is longestPutOff overdue.
	respite, longestPutOff = 10 * time.Second, 2 * time.Minute
)

// A weighting says how much of a full processor a class gets: its weight, over the weights of all that want to run.
//
// A fixed weight is either too little for a duty on a busy store, or more than it needs on a calm one. So a duty's weight rises from
// its floor as its deadline nears, and on towards its ceiling once that has passed. It settles where the work keeps up.
type weighting struct{ floor, due, ceiling float64 }

var weightings = [Classes]weighting{
	Query:     {floor: liveWeight},
	LongQuery: {floor: 40},
	Scan:      {floor: 20},
	Flush:     {floor: 15, due: 30, ceiling: liveWeight},
	CatchUp:   {floor: 5, due: 10, ceiling: liveWeight},
	Upkeep:    {floor: 5, due: 20, ceiling: liveWeight},
}

// queue holds the Jobs of one class.
type queue struct {
	class   Class
	jobs    []*Job // begun and not ended, by the time that they are due
	waiting []*Job // in the order in which they will run
	active  int    // how many wait or run, and so are not aside
	used    time.Duration
	// virtual grows with the time that the class uses, and the faster the less it weighs. The lowest goes first.
	virtual time.Duration
	traffic traffic
}

// canBePutOff reports whether the class's work could make way for writes that lack time.
func (q *queue) canBePutOff(now time.Duration) bool {
	return q.class == Upkeep && q.arrears(now) < longestPutOff
}

func (q *queue) weight(now time.Duration) float64 {
	w := weightings[q.class]
	if q.class.reads() || len(q.jobs) == 0 {
		return w.floor
	}
	first := q.jobs[0]
	if now < first.due {
		elapsed := float64(now-first.begun) / float64(first.due-first.begun)
		return w.floor + (w.due-w.floor)*elapsed
	}
	lateness := min(1, float64(now-first.due)/float64(lateAfter))
	return w.due + (w.ceiling-w.due)*lateness
}

func (q *queue) arrears(now time.Duration) time.Duration {
	if len(q.jobs) == 0 || now < q.jobs[0].due {
		return 0
	}
	return now - q.jobs[0].due
}
