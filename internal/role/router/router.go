// Package router is the write path between a collector and the replica groups. It parses a request, places
// each point by its own timestamp, joins the points that concurrent requests have for one group into few
// calls, and gives every line an outcome in time.
//
// A write waits unparsed in the queue. Then its points for each group make a parcel, and its parcels wait at the door for
// their leaders' credit. Only those two waits end in a refusal for overload. A group's lane gathers the parcels that have passed.
package router

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/lineproto"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// AnswerWithin bounds the time from a write's last byte to its Result. It leaves a margin to what clients are promised.
const AnswerWithin, promised = 3500 * time.Millisecond, 4 * time.Second

// Agent is a node's link to the cluster.
type Agent interface {
	// View returns the newest view, never an older one than it or another method has returned before.
	View() *cluster.View
	// Await waits until a view satisfies done or the timeout passes.
	Await(timeout time.Duration, done func(*cluster.View) bool) *cluster.View
	// Fresh returns a view that control confirmed after the call began.
	Fresh(timeout time.Duration) (*cluster.View, error)
	// AskStores brings the view up to the newest that some stores have, as far as they answer in time.
	AskStores(timeout time.Duration)
	// NextHorizon returns about where the horizon would be now if control were up.
	NextHorizon() int64
	// Bear notes that a point waits for the horizon to pass its timestamp. Control hears of it with the next Fresh.
	Bear(stamp int64)
	// WriteGroup sends the group's leader some points, with the rules by which they were read, and retries across changes of leader
	// until the timeout. It keeps no reference to the bundles.
	WriteGroup(group timeline.GroupID, rules []byte, timeout time.Duration, bundles ...[]byte) ([]byte, error)
	// Learn tells control of names that the router has met.
	Learn(seen cluster.Sighting, timeout time.Duration) error
	// Claim offers the stores a name for the first measurement, and returns the one that they agree on.
	Claim(name string) (string, error)
	// Beat returns the node's copy of the cluster's beat.
	Beat() *rpc.Beat
	// HasRelays reports whether the calls of a beat share messages.
	HasRelays() bool
	// Crowded reports whether so many routers are writing that the leaders cannot bear calls off the beat.
	Crowded() bool
	// SpareTime returns the share of the node's cores that is to spare.
	SpareTime() float64
}

// Router takes writes. It runs tasks only while it has points to send, so it needs no closing.
type Router struct {
	// CutOffFor may be set before the first write. It returns how long the node has reached no group.
	CutOffFor func() time.Duration
	Stages    Stages

	rt       sched.Runtime
	agent    Agent
	cores    int
	rhythm   rhythm
	queue    queue
	door     door
	lateness lateness
	series   seriesState

	layout     atomic.Pointer[layout]
	rebuilding sync.Mutex

	inUse lanesInUse
	// step is the time from one sending to the next: the beat, a part of it, or 0 if parcels go as they come.
	step atomic.Int64
	// spareCalls is how many more calls may start before the next beat, unless they are full or overdue.
	spareCalls atomic.Int64

	freshUntil atomic.Int64 // until then, points have lately come that were no older than freshAge
	askedAt    atomic.Int64 // when the last request came
	silentAt   atomic.Int64 // the cluster time at which control last failed to confirm a view
	// doubtedUntil is when status stops saying that points have been refused for a doubt of the clocks.
	doubtedUntil atomic.Int64

	// The memory of parcels, and of points that wait for a newer view.
	points, unsure stock

	fanOut                fanOut
	accepted, shed, calls atomic.Int64
	refused               [point.Outcomes]atomic.Int64
}

// New returns a Router that reaches the cluster through agent, and keeps to some cores and some memory.
func New(rt sched.Runtime, agent Agent, cores int, memory *admit.Budget) *Router {
	r := &Router{rt: rt, agent: agent, cores: cores}
	r.queue.router, r.door.router = r, r
	r.queue.usual.maxWorkers = cores
	r.queue.large.maxWorkers = max(1, min(cores/2, int(memory.Ceiling()/largeWorkerMemory)))
	r.queue.excusedAt = rt.Elapsed()
	r.freshUntil.Store(int64(rt.Elapsed()))
	r.queue.usual.bodies.start(memory.Part("bodies", bodiesFloor, bodiesCeiling))
	r.queue.large.bodies.start(memory.Part("large bodies", 0, bodiesCeiling))
	r.points.start(memory.Part("points", pointsFloor, pointsCeiling))
	r.unsure.start(memory.Part("unsure", unsureFloor, unsureCeiling))
	r.layout.Store(&layout{})
	return r
}

// Stats counts what a Router has done since it started, and what it holds now.
type Stats struct {
	Accepted     int64                   // points, repeats included
	Refused      [point.Outcomes]int64   // lines, by reason
	Invalid      [lineproto.Faults]int64 // lines, by fault
	ShedRequests int64                   // requests refused whole, whose lines were not counted
	Calls        int64                   // to groups
	HeldBytes    int64                   // of points that have no outcome yet
}

// Stats returns the current counts.
func (r *Router) Stats() Stats {
	s := Stats{
		Accepted: r.accepted.Load(), ShedRequests: r.shed.Load(), Calls: r.calls.Load(),
		HeldBytes: r.points.used.Load() + r.unsure.used.Load(),
	}
	for reason := range s.Refused {
		s.Refused[reason] = r.refused[reason].Load()
	}
	for fault := range s.Invalid {
		s.Invalid[fault] = r.series.invalid[fault].Load()
	}
	return s
}
