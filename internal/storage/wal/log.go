// Package wal is the write-ahead log that all of a node's Raft groups share, so that one sync serves them all.
// It holds entries, which stay until their segment is released, and notes, which stay until they are replaced.
package wal

import (
	"errors"
	"io"
	"maps"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	defaultSegmentBytes = 64 << 20
	// maxSegmentAge ends a segment that fills slowly, so that its entries can leave the disk.
	maxSegmentAge = 15 * time.Second
	// maxBatchBytes ends a batch, so that the first writes of a backlog do not wait for the last.
	maxBatchBytes = 4 << 20
	// A batch of largeBatchBytes is worth a sync of its own, and waits for no further writes.
	largeBatchBytes = 256 << 10
	// lazyDelay is how long a write that no one waits for may stay unsynced.
	lazyDelay = 500 * time.Millisecond
)

// ErrReleased is the error of a Read whose segment has gone.
var ErrReleased = errors.New("the entry's log segment has been released")

// Entry is one entry of one group's Raft log. The Log gives no meaning to its fields.
type Entry struct {
	Stream, Index, Term uint64
	Type                uint8
	Data                []byte
}

// Note is a small value that the Log keeps under a key. A nil Value deletes the key.
type Note struct {
	Key   string
	Value []byte
}

// Position says where an entry is stored. Size is the length of its Data.
type Position struct {
	Segment      uint64
	Offset, Size uint32
}

// Config says where a Log lives.
type Config struct {
	Runtime sched.Runtime
	FS      disk.FS
	Dir     string
	// Fatal is called if a sync fails. The Log then completes no more writes.
	Fatal func(error)
	// SyncDelay, if set, returns how long a write that is made now should wait for others to share its sync.
	SyncDelay func() time.Duration
	// Completed, if set, is called after the done functions of each sync.
	Completed func()
	// SegmentBytes is the size at which a segment ends. Zero means the default.
	SegmentBytes int
	// Linked, if set, reports whether a segment's file may have another hard link. If so, no file is
	// reused.
	Linked func() bool
}

// Log is an open log. Any task may call its methods.
type Log struct {
	cfg                     Config
	wakeWriter, wakeJanitor sched.Signal
	synced                  atomic.Uint64
	tasks                   atomic.Int32
	taskEnded               sched.Watch

	mu    sync.Mutex
	notes map[string][]byte
	// segments are consecutive, and new writes go to the last.
	segments []*segment
	// ahead is the segment that will follow the last, once the writer has begun to make its file in the background.
	ahead *segment
	// spares are released segments whose files may be used again, oldest first.
	spares      []spare
	forgetBelow uint64 // no file with a lower origin becomes a spare
	// queue holds the batches that are not yet synced, in order.
	queue []*batch
	// end is the offset in the last segment of the next batch that is not in the queue.
	end int
	// outline is that of the last segment so far.
	outline []byte
	// firstWrite is when the last segment took its first write, if dirty says that it has taken one.
	firstWrite time.Duration
	dirty      bool
	writes     uint64
	// progressed is when the writer last got a sync done.
	progressed time.Duration
	lastSync   atomic.Int64
	// Segments below released may be removed, but not those from durable on, since that segment has the
	// newest synced copy of the notes.
	released, durable uint64
	closed            bool
}

// Write appends entries and notes, all or none of which survive a crash, and returns where the entries will lie.
// It never blocks. Data and Value must never change afterwards.
//
// The log's task calls done once this write and all before it are synced. Calls come in the order of the writes,
// and must not block. A write with no done is synced with the next that has one, or after a short delay.
func (l *Log) Write(entries []Entry, notes []Note, done func()) []Position {
	positions := make([]Position, len(entries))
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(entries)+len(notes) == 0 {
		if done != nil {
			l.await(l.barrier(), done)
		}
		return positions
	}
	b := l.openBatch()
	for i, entry := range entries {
		positions[i] = Position{b.segment.number, uint32(b.offset + batchHeader + b.size), uint32(len(entry.Data))}
		b.add(record{kind: entryRecord, Entry: entry})
		l.outline = appendOutline(l.outline, entry, positions[i])
	}
	for _, note := range notes {
		b.add(noteAsRecord(note))
		l.keep(note)
	}
	l.writes++
	b.writes = l.writes
	if !l.dirty {
		l.dirty, l.firstWrite = true, l.cfg.Runtime.Elapsed()
	}
	if done != nil {
		l.await(b, done)
	}
	if b.offset+b.size >= l.cfg.SegmentBytes {
		b.segment.full = true
		l.roll()
	} else if b.size >= maxBatchBytes {
		l.seal(b)
	}
	return positions
}

func (l *Log) keep(note Note) {
	if note.Value == nil {
		delete(l.notes, note.Key)
	} else {
		l.notes[note.Key] = note.Value
	}
}

// Notes returns the newest value of each key, synced or not.
func (l *Log) Notes() map[string][]byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.notes)
}

// Read returns the Data of a synced entry. It fails with ErrReleased or, on damage, with a *disk.CorruptError.
func (l *Log) Read(p Position) ([]byte, error) {
	s := l.readable(p.Segment)
	if s == nil {
		return nil, ErrReleased
	}
	skip := int(p.Offset % disk.BlockBytes)
	blocks := disk.AlignedBuffer(disk.WholeBlocks(skip + entryHeader + int(p.Size)))
	n, err := s.file.ReadAt(blocks, int64(p.Offset)-int64(skip))
	r, ok := s.salt.parseRecord(blocks[min(skip, n):n])
	switch {
	case ok && r.kind == entryRecord && len(r.Data) == int(p.Size):
		return r.Data, nil
	case l.readable(p.Segment) == nil:
		return nil, ErrReleased
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	}
	return nil, &disk.CorruptError{Path: l.path(s.name()), Offset: int64(p.Offset), Reason: "an entry fails its checksum"}
}

func (l *Log) readable(number uint64) *segment {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := number - l.segments[0].number; i < uint64(len(l.segments)) && l.segments[i].file != nil {
		return l.segments[i]
	}
	return nil
}

// Release lets the segments below the given one go, once the writes made so far are synced.
func (l *Log) Release(segment uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	segment = min(segment, l.last().number)
	if len(l.queue) > 0 {
		l.queue[len(l.queue)-1].release = max(segment, l.queue[len(l.queue)-1].release)
	} else if segment > l.released {
		l.released = segment
		l.wakeJanitor.Notify()
	}
}

// EndSegment starts a new segment ahead of time, so that the last can be released sooner. It does nothing
// until the last has its file and a write.
func (l *Log) EndSegment() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.dirty && l.last().file != nil {
		l.roll()
	}
}

// Segment returns the number of the segment that takes the next write.
func (l *Log) Segment() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last().number
}

// Synced counts the writes that have been synced in the whole life of the log. No crash lowers it.
func (l *Log) Synced() uint64 { return l.synced.Load() }

// Backlog returns the bytes that are not yet synced, and how long the oldest of them have been due.
func (l *Log) Backlog() (bytes int64, oldest time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, b := range l.queue {
		bytes += int64(b.size)
	}
	if len(l.queue) > 0 {
		oldest = max(0, l.cfg.Runtime.Elapsed()-l.queue[0].due)
	}
	return bytes, oldest
}

// Stalled returns how long a write has been due without any sync finishing.
func (l *Log) Stalled() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) == 0 {
		return 0
	}
	return max(0, l.cfg.Runtime.Elapsed()-max(l.queue[0].due, l.progressed))
}

// LastSync returns how long the last batch took to write and sync.
func (l *Log) LastSync() time.Duration { return time.Duration(l.lastSync.Load()) }

// Bytes returns the space that the log takes on disk.
func (l *Log) Bytes() (total int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		total += s.bytes
	}
	for _, s := range l.spares {
		total += s.bytes
	}
	return total
}

// Span returns the space that the segments from one number and below another take on disk.
func (l *Log) Span(from, until uint64) (total int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		if s.number >= from && s.number < until {
			total += s.bytes
		}
	}
	return total
}

// Close syncs what was written, unless the disk is full, and ends the log's tasks. Later writes never complete.
func (l *Log) Close() {
	l.mu.Lock()
	l.closed = true
	l.mu.Unlock()
	l.wakeWriter.Notify()
	l.wakeJanitor.Notify()
	l.taskEnded.Await(l.cfg.Runtime, sched.Forever, func() bool { return l.tasks.Load() == 0 })
	l.closeFiles()
}

func (l *Log) closeFiles() {
	l.mu.Lock()
	segments := slices.Clone(l.segments)
	if l.ahead != nil {
		segments = append(segments, l.ahead)
	}
	l.mu.Unlock()
	for _, s := range segments {
		if s.file != nil {
			_ = s.file.Close()
		}
	}
}

func (l *Log) spawn(task func()) {
	l.tasks.Add(1)
	l.cfg.Runtime.Go(func() {
		task()
		l.tasks.Add(-1)
		l.taskEnded.Changed()
	})
}

func (l *Log) last() *segment { return l.segments[len(l.segments)-1] }

func (l *Log) path(name string) string { return path.Join(l.cfg.Dir, name) }
