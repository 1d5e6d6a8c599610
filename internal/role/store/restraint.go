package store

import "time"

const (
	// A posting is slow if its commit takes slowPosting longer than the group's quickest.
	slowPosting = 40 * time.Millisecond
	// After a slow posting of full size, the next waits restFactor times the excess, and at most longestRest.
	restFactor, longestRest = 4, time.Second
	// The quickest commit is forgotten by one part in forgetting of the time that passes, since a group can move to more distant stores.
	forgetting = 1000
)

// restraint makes a backlog give way to live points when the group's disks or links are the bottleneck, as the scheduler does for
// processors. Postings share the log with live points, so these wait as long for a commit as a posting does. The zero restraint is
// ready for use. See journal/backlog-and-the-disk.md.
type restraint struct {
	quickest, observedAt time.Duration // quickest is 0 before the first commit
	restUntil            time.Duration
	lastSlow             bool
}

// observe notes how long a posting of some points took to commit.
func (r *restraint) observe(points int, took, now time.Duration) {
	if r.quickest == 0 {
		r.quickest = took
	}
	r.quickest, r.observedAt = min(took, r.quickest+(now-r.observedAt)/forgetting), now
	rest := restFactor * r.excess(took) * time.Duration(points) / postingPoints
	r.restUntil, r.lastSlow = max(r.restUntil, now+min(rest, longestRest)), r.excess(took) > 0
}

func (r *restraint) excess(took time.Duration) time.Duration {
	return max(0, took-r.quickest-slowPosting)
}

// holds reports whether the next large batch must wait: during a rest, and for flights that are slow or follow a slow one.
func (r *restraint) holds(flights []*flight, now time.Duration) bool {
	slowPoints := 0
	for _, f := range flights {
		if f.annex != nil && (r.lastSlow || r.excess(now-f.proposedAt) > 0) {
			slowPoints += pointsIn(f.calls)
		}
	}
	// A few points cannot be why the log is slow, so holding back the next would gain nothing.
	return now < r.restUntil || slowPoints >= postingPoints/8
}
