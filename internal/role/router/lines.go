package router

import (
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// linesPerRequest stands for the lines of a request that was refused unread.
const linesPerRequest = 100

// Lines tells the autopilot how much of the offered load never reached a leader.
func (r *Router) Lines() cluster.Lines {
	s := r.Stats()
	return cluster.Lines{Stored: s.Accepted, Refused: s.Refused[point.Overloaded] + s.Refused[point.Unavailable] + linesPerRequest*s.ShedRequests}
}
