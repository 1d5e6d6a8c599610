package wal

import (
	"maps"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

// batch is the writes that one sync covers. Its place on disk is fixed when it opens, which is how Write knows
// an entry's position in advance. The functions of this file need the Log's lock.
type batch struct {
	// segment is nil in a barrier, which writes nothing.
	segment *segment
	offset  int
	records []record
	size    int
	writes  uint64
	// next is the segment that follows, if this batch ends its own.
	next *segment
	// A sealed batch takes no more records.
	sealed  bool
	due     time.Duration
	done    []func()
	release uint64
}

func (b *batch) add(r record) {
	b.records = append(b.records, r)
	b.size += r.size()
}

// openBatch returns the batch that takes records now. The first batch of a segment starts with all the notes.
func (l *Log) openBatch() *batch {
	if n := len(l.queue); n > 0 && !l.queue[n-1].sealed {
		return l.queue[n-1]
	}
	b := &batch{segment: l.last(), offset: l.end, writes: l.writes, due: l.cfg.Runtime.Elapsed() + lazyDelay}
	if b.offset == 0 {
		for _, key := range slices.Sorted(maps.Keys(l.notes)) {
			b.add(noteAsRecord(Note{key, l.notes[key]}))
		}
	}
	l.queue = append(l.queue, b)
	l.wakeWriter.Notify()
	return b
}

// barrier returns a batch that completes once all the writes so far are synced.
func (l *Log) barrier() *batch {
	if len(l.queue) == 0 {
		l.queue = append(l.queue, &batch{sealed: true, due: l.cfg.Runtime.Elapsed()})
		l.wakeWriter.Notify()
	}
	return l.queue[len(l.queue)-1]
}

func (l *Log) await(b *batch, done func()) {
	b.done = append(b.done, done)
	var delay time.Duration
	if l.cfg.SyncDelay != nil && b.size < largeBatchBytes {
		delay = l.cfg.SyncDelay()
	}
	l.hurry(b, delay)
}

// hurry has a batch synced after the delay at the latest.
func (l *Log) hurry(b *batch, delay time.Duration) {
	// Delays that aim at the same moment are computed at different times and differ a little,
	// so a small gain does not wake the writer.
	if due := l.cfg.Runtime.Elapsed() + delay; due+delay/8 < b.due {
		b.due = due
		l.wakeWriter.Notify()
	}
}

func (l *Log) seal(b *batch) {
	if !b.sealed {
		b.sealed, l.end = true, b.offset+disk.WholeBlocks(batchHeader+b.size)
		l.hurry(b, 0)
	}
}

// roll ends the last segment and starts another.
func (l *Log) roll() {
	b := l.openBatch()
	l.seal(b)
	if b.next, l.ahead = l.ahead, nil; b.next == nil {
		b.next = l.nextSegment()
	}
	outline := l.takeOutline()
	l.segments, l.end, l.dirty = append(l.segments, b.next), 0, false
	if first := l.openBatch(); outline != nil {
		first.add(record{kind: outlineRecord, Entry: Entry{Data: outline}})
	}
}

func (l *Log) nextSegment() *segment {
	return &segment{number: l.last().number + 1, salt: salt(l.cfg.Runtime.Rand())}
}
