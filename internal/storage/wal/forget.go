package wal

import (
	"path"
	"slices"
)

// Forget reports whether no file of the log has any byte that was written to a segment below the given one. From now on no file that may
// have some is used again as a spare, so that becomes true soon after those segments are released.
func (l *Log) Forget(below uint64) (forgotten bool, _ error) {
	l.mu.Lock()
	l.forgetBelow = max(l.forgetBelow, below)
	forgotten = !slices.ContainsFunc(l.segments, func(s *segment) bool { return s.origin < below })
	first, spares := l.segments[0].name(), slices.Clone(l.spares)
	l.mu.Unlock()
	if !forgotten {
		return false, nil
	}
	// A released segment's file may be in the middle of its removal, or of its renaming.
	names, err := l.cfg.FS.List(l.cfg.Dir)
	return err == nil && !slices.ContainsFunc(names, func(name string) bool {
		return name < first && path.Ext(name) == path.Ext(first) && !slices.ContainsFunc(spares, func(s spare) bool { return s.name == name })
	}) && !slices.ContainsFunc(spares, func(s spare) bool { return s.origin < below }), err
}
