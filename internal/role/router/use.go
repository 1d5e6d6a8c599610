package router

import (
	"slices"
	"sync"
)

// A cluster may have thousands of groups, of which a router writes to a few dozen. So the work of each beat visits only the lanes
// that have lately had points.

// keptBeats outlasts what a lane remembers of its lags, its silences and its ramp, so one that goes out of use is as new.
const keptBeats = 100

// lanesInUse lists lanes in the order in which they came into use. Its lock is taken after a lane's.
type lanesInUse struct {
	mu    sync.Mutex
	lanes []*lane // Those that all has returned never change.
}

func (u *lanesInUse) all() []*lane {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.lanes
}

func (u *lanesInUse) add(l *lane) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.lanes = append(u.lanes, l)
}

func (u *lanesInUse) remove(l *lane) {
	u.mu.Lock()
	defer u.mu.Unlock()
	i := slices.Index(u.lanes, l)
	u.lanes = slices.Concat(u.lanes[:i], u.lanes[i+1:])
}

// use notes that the lane is about to take a parcel. It needs the lock.
func (l *lane) use() {
	if l.keptFor == 0 {
		l.router.inUse.add(l)
	}
	l.keptFor = keptBeats
}

// fadeUse counts a beat. It needs the lock.
func (l *lane) fadeUse() {
	hasLine := slices.ContainsFunc(l.line[:], func(line []*parcel) bool { return len(line) > 0 })
	if hasLine || len(l.parcels) > 0 || len(l.calls) > 0 {
		l.keptFor = keptBeats
	} else if l.keptFor--; l.keptFor == 0 {
		l.router.inUse.remove(l)
	}
}
