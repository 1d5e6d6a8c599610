package wal

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rival"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// confirmDelay is how long the log stays idle before it writes an empty batch after the last real
	// one. Only a later batch can show that damage to a batch is not a torn write.
	confirmDelay = 2 * time.Second
	// retryPause follows a write that failed, as on a full disk.
	retryPause = 100 * time.Millisecond
)

// writer is the task that writes and syncs batches, one at a time.
type writer struct {
	*Log
	buffer []byte
	// confirmAt is when the last batch is due its confirmation, or Forever if it needs none.
	confirmAt time.Duration
	// making is the segment whose file is being made in the background, or nil. The Log's lock guards it.
	making *segment
	made   sched.Watch
}

func (w *writer) run() {
	for {
		b, wait, closed := w.next()
		switch {
		case b != nil:
			if b.segment != nil && !w.store(b) {
				return
			}
			w.complete(b)
		case closed:
			return
		default:
			w.wakeWriter.Wait(wait)
		}
	}
}

// next seals and returns the batch that is due, or says how long nothing will be.
func (w *writer) next() (b *batch, wait time.Duration, closed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, due := w.cfg.Runtime.Elapsed(), w.confirmAt
	switch aged := w.dirty && now >= w.firstWrite+maxSegmentAge; {
	case w.making != nil || w.closed:
	case w.ahead == nil && (aged || w.end >= w.cfg.SegmentBytes/4*3):
		w.makeAhead()
	case aged:
		w.roll()
	}
	if len(w.queue) > 0 {
		due = w.queue[0].due
	}
	if due <= now || w.closed && due != sched.Forever {
		if len(w.queue) == 0 {
			w.openBatch()
		}
		w.seal(w.queue[0])
		return w.queue[0], 0, false
	}
	if w.dirty && w.making == nil && !w.closed {
		due = min(due, w.firstWrite+maxSegmentAge)
	}
	if due == sched.Forever {
		w.buffer = nil
		return nil, sched.Forever, w.closed
	}
	return nil, due - now, w.closed
}

// makeAhead makes the next segment's file in the background, so that no batch waits for the folder's sync. It needs the lock.
func (w *writer) makeAhead() {
	s := w.nextSegment()
	w.ahead, w.making = s, s
	w.spawn(func() {
		made := w.create(s)
		w.mu.Lock()
		w.making, s.abandoned = nil, !made
		w.mu.Unlock()
		w.made.Changed()
		w.wakeWriter.Notify()
	})
}

// provide returns once a segment has a durable file. It reports false if the log can go no further.
func (w *writer) provide(s *segment) bool {
	var made, abandoned bool
	w.made.Await(w.cfg.Runtime, sched.Forever, func() bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		made, abandoned = s.file != nil, s.abandoned
		return w.making != s
	})
	made = !abandoned && (made || w.create(s))
	w.mu.Lock()
	defer w.mu.Unlock()
	w.progressed = w.cfg.Runtime.Elapsed()
	return made
}

// store makes a batch durable. It reports false if the log can go no further.
func (w *writer) store(b *batch) bool {
	if b.next != nil && !w.provide(b.next) {
		return false
	}
	blocks, file, began := w.encode(b), b.segment.file, w.cfg.Runtime.Elapsed()
	written := w.retry(func() error {
		_, err := file.WriteAt(blocks, int64(b.offset))
		return err
	})
	if !written || !w.survive(file.Sync()) {
		return false
	}
	rival.Time("wal", w.cfg.Runtime.Elapsed()-began)
	w.lastSync.Store(int64(w.cfg.Runtime.Elapsed() - began))
	if b.next != nil {
		// A finished segment is read by followers that catch up, and those reads gain from read-ahead.
		disk.SetDirect(file, false)
	}
	w.confirmAt = sched.Forever
	if b.size > 0 {
		w.confirmAt = w.cfg.Runtime.Elapsed() + confirmDelay
	}
	return true
}

func (w *writer) encode(b *batch) []byte {
	h := header{final: b.next != nil, size: uint32(b.size), writes: b.writes}
	if len(w.buffer) < h.span() {
		w.buffer = disk.AlignedBuffer(max(h.span(), min(2*len(w.buffer), maxBatchBytes)))
	}
	blocks, at := w.buffer[:h.span()], batchHeader
	for i := range b.records {
		h.digest = fold(h.digest, b.segment.salt.putRecord(blocks[at:], &b.records[i]))
		at += b.records[i].size()
	}
	clear(blocks[at:])
	b.segment.salt.putHeader(blocks, b.offset, h)
	return blocks
}

// create gives a segment a durable file. Overwriting a spare is cheaper than growing a new file, because a sync
// then has no allocation to record.
func (w *writer) create(s *segment) bool {
	fs, name := w.cfg.FS, w.path(s.name())
	open := fs.Create
	old, reused := w.takeSpare()
	if reused && fs.Rename(w.path(old.name), name) == nil {
		open = fs.Open
	}
	var file disk.File
	opened := w.retry(func() (err error) {
		file, err = open(name)
		return err
	})
	if !opened {
		return false
	}
	disk.SetDirect(file, true)
	w.mu.Lock()
	s.file, s.bytes, s.origin = file, old.bytes, s.number
	if reused {
		s.origin = old.origin
	}
	w.mu.Unlock()
	return w.syncDir()
}

// retry repeats an operation until it succeeds, and reports false if the log is closed first. A direct write
// meets the device's own errors, which count as a failed sync.
func (w *writer) retry(operation func() error) bool {
	for err := operation(); err != nil; err = operation() {
		if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EINVAL) {
			return w.survive(err)
		}
		w.mu.Lock()
		closed := w.closed
		w.mu.Unlock()
		if closed {
			return false
		}
		sched.Sleep(w.cfg.Runtime, retryPause)
	}
	return true
}

// syncDir waits for a free descriptor, since a folder has to be opened to be synced. It reports false if the log can go no further.
func (l *Log) syncDir() bool {
	err := l.cfg.FS.SyncDir(l.cfg.Dir)
	for ; disk.Exhausted(err); err = l.cfg.FS.SyncDir(l.cfg.Dir) {
		sched.Sleep(l.cfg.Runtime, retryPause)
	}
	return l.survive(err)
}

// survive reports whether a sync succeeded, and calls Fatal if not. A failed sync is never
// repeated, since the kernel may have dropped the bytes and would then report success.
func (l *Log) survive(syncErr error) bool {
	if syncErr != nil {
		l.cfg.Fatal(fmt.Errorf("cannot sync the log in %s: %w", l.cfg.Dir, syncErr))
	}
	return syncErr == nil
}

func (w *writer) complete(b *batch) {
	w.mu.Lock()
	w.queue, w.progressed = slices.Delete(w.queue, 0, 1), w.cfg.Runtime.Elapsed()
	if s := b.segment; s != nil {
		s.bytes = max(s.bytes, int64(b.offset+disk.WholeBlocks(batchHeader+b.size)))
		w.durable = s.number
		w.synced.Store(b.writes)
	}
	w.released = max(w.released, b.release)
	if w.keepFrom() > w.segments[0].number {
		w.wakeJanitor.Notify()
	}
	w.mu.Unlock()
	for _, done := range b.done {
		done()
	}
	if w.cfg.Completed != nil {
		w.cfg.Completed()
	}
}
