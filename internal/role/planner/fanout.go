package planner

import (
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// A request with one region's ids waits for a group or two, however many take points. It gains nothing by a narrow front, which leaves
// less room for a surge and puts a meter's history on more groups. So the front is narrow only while enough requests are scattered
// to decide the slowest 1% of the waits.
const (
	scatteredFrom, regionalBelow = 0.02, 0.005
	// Fewer than leastRequests show nothing.
	leastRequests = 20
)

// fanOut has fading sums of what the routers have counted.
type fanOut struct {
	requests, scattered float64
	faded               time.Duration
}

// count takes the lines of a router between two of its reports.
func (f *fanOut) count(now time.Duration, before, after cluster.Lines) {
	if before.Requests == 0 || after.Requests <= before.Requests {
		return
	}
	kept := math.Exp(-float64(now-f.faded) / float64(remembered))
	f.requests = kept*f.requests + float64(after.Requests-before.Requests)
	f.scattered = kept*f.scattered + float64(max(0, after.Scattered-before.Scattered))
	f.faded = now
}

func (f *fanOut) isScattered() bool {
	return f.requests >= leastRequests && f.scattered >= scatteredFrom*f.requests
}

func (f *fanOut) isRegional() bool {
	return f.requests >= leastRequests && f.scattered < regionalBelow*f.requests
}
