package router

import "time"

const (
	minWindow   = 4 << 10
	firstWindow = 64 << 10
	maxWindow   = 4 << 20
)

// A window bounds the bytes that a lane has in flight to what its group stores in one round trip plus
// target. Any further backlog stays in the lane, where it can be seen and refused, instead of in the group.
type window struct {
	target time.Duration
	bytes  int
	base   time.Duration // a round trip that this lane's own load does not lengthen; 0 until one is seen
}

func newWindow(target time.Duration) window { return window{target: target, bytes: firstWindow} }

// observe learns from a call that took the given time, and was sent when flight bytes were under way,
// its own included. If least is set, the lane could not have sent less.
func (w *window) observe(flight int, least bool, took time.Duration) {
	took = max(took, time.Microsecond)
	if least || w.base == 0 || took < w.base {
		w.base = took
	}
	fitting := int(int64(flight) * int64(w.base+w.target) / int64(took))
	switch extra := took - w.base; {
	case extra > w.target:
		w.bytes = fitting
	case extra > w.target/2:
		w.bytes = max(w.bytes, fitting)
	default:
		w.bytes = max(w.bytes, fitting, 2*flight)
	}
	w.bytes = min(max(w.bytes, minWindow), maxWindow)
}

// timeFor returns how long a busy group takes to store the given bytes.
func (w *window) timeFor(bytes int) time.Duration {
	return (w.base + w.target) * time.Duration(bytes) / time.Duration(w.bytes)
}
