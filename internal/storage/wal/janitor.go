package wal

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// A released segment waits spareLife to be used again, if it was full. A busy log releases many at a time and
	// uses them all up, and a quiet one soon gives the space back.
	spareLife = 30 * time.Second
	maxSpares = 32
)

// spare is the file of a released segment.
type spare struct {
	name    string
	bytes   int64
	origin  uint64
	expires time.Duration
}

// keepFrom returns the first segment that must stay. It needs the Log's lock.
func (l *Log) keepFrom() uint64 { return min(l.released, l.durable) }

// tidy is the task that disposes of released segments, which can take too long for the writer to do it.
func (l *Log) tidy() {
	for {
		l.mu.Lock()
		first, keep, closed := l.segments[0].number, l.keepFrom(), l.closed
		l.mu.Unlock()
		if keep > first && !l.discard(first, keep) {
			return
		}
		wait := l.removeSpares(closed)
		if closed {
			return
		}
		l.wakeJanitor.Wait(wait)
	}
}

// discard makes keep the first segment. It records that in the name of an empty file, which tells a
// released segment from a lost one and needs no room on a full disk. It returns false if the log
// can go no further.
func (l *Log) discard(first, keep uint64) bool {
	fs := l.cfg.FS
	marker, err := fs.Create(l.path(fmt.Sprintf(startName, keep)))
	if err != nil {
		// The log's next write wakes this task to try again.
		return true
	}
	_ = marker.Close()
	if !l.syncDir() {
		return false
	}
	_ = fs.Remove(l.path(fmt.Sprintf(startName, first)))

	l.mu.Lock()
	gone := slices.Clone(l.segments[:keep-first])
	l.segments = slices.Delete(l.segments, 0, len(gone))
	l.mu.Unlock()
	for _, s := range gone {
		_ = s.file.Close()
		if !l.offerSpare(s) {
			_ = disk.RemoveGently(l.cfg.Runtime, fs, l.path(s.name()))
		}
	}
	return true
}

func (l *Log) offerSpare(s *segment) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !s.full || s.origin < l.forgetBelow || len(l.spares) >= maxSpares || l.cfg.Linked != nil && l.cfg.Linked() {
		return false
	}
	l.spares = append(l.spares, spare{s.name(), s.bytes, s.origin, l.cfg.Runtime.Elapsed() + spareLife})
	return true
}

func (l *Log) takeSpare() (s spare, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.spares) == 0 {
		return spare{}, false
	}
	s, l.spares = l.spares[0], l.spares[1:]
	return s, true
}

// removeSpares removes all the spares or those that have expired, and returns the time until the next expires.
func (l *Log) removeSpares(all bool) time.Duration {
	now, wait := l.cfg.Runtime.Elapsed(), sched.Forever
	var expired []spare
	l.mu.Lock()
	for len(l.spares) > 0 && (all || l.spares[0].expires <= now) {
		expired, l.spares = append(expired, l.spares[0]), l.spares[1:]
	}
	if len(l.spares) > 0 {
		wait = l.spares[0].expires - now
	}
	l.mu.Unlock()
	for _, s := range expired {
		_ = disk.RemoveGently(l.cfg.Runtime, l.cfg.FS, l.path(s.name))
	}
	return wait
}
