package router

import (
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// linesPerRequest stands for the lines of a request that was refused unread.
const linesPerRequest = 100

// Lines tells the autopilot how much of the offered load never reached a leader, and how widely requests are spread.
func (r *Router) Lines() cluster.Lines {
	s := r.Stats()
	return cluster.Lines{
		Stored: s.Accepted, Refused: s.Refused[point.Overloaded] + s.Refused[point.Unavailable] + linesPerRequest*s.ShedRequests,
		Requests: r.fanOut.requests.Load(), Scattered: r.fanOut.scattered.Load(),
	}
}

// fanOut counts the requests that wait for many groups, since only those gain by a narrow write front.
type fanOut struct{ requests, scattered atomic.Int64 }

// count takes a request with live points for some of the groups of the front.
func (f *fanOut) count(groups, front int) {
	if groups == 0 {
		return
	}
	if f.requests.Add(1); cluster.IsScattered(groups, front) {
		f.scattered.Add(1)
	}
}
