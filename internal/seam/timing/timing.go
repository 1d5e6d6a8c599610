// Package timing counts how long things take. It needs no metrics library, so it runs unchanged in the simulator.
package timing

import (
	"math"
	"slices"
	"sync/atomic"
	"time"
)

// Bounds are the upper ends of a Histogram's classes. They rise by the square root of two, from a quarter of a millisecond to 16 s.
var Bounds = func() (bounds [classes]time.Duration) {
	for i := range bounds {
		bounds[i] = time.Duration(250*math.Pow(2, float64(i)/2)) * time.Microsecond
	}
	return bounds
}()

const classes = 33

// Histogram counts durations by class. Any task may use it, and its zero value is empty.
type Histogram struct {
	counts [classes + 1]atomic.Uint64 // the last is for those beyond all bounds
	total  atomic.Int64
}

// Add counts a duration.
func (h *Histogram) Add(d time.Duration) {
	class, _ := slices.BinarySearch(Bounds[:], d)
	h.counts[class].Add(1)
	h.total.Add(int64(d))
}

// Read returns how many durations there were, their sum, and how many were within each bound, by its seconds.
func (h *Histogram) Read() (count uint64, total time.Duration, within map[float64]uint64) {
	within = make(map[float64]uint64, classes)
	for class, bound := range Bounds {
		count += h.counts[class].Load()
		within[bound.Seconds()] = count
	}
	return count + h.counts[classes].Load(), time.Duration(h.total.Load()), within
}
