// Package transfer copies sealed files into a node's folders, and serves them to its peers. It works outside Raft.
//
// A sealed file is named by its content. So any Source that has the name will do for any chunk of it, every copy can be checked,
// and a copy of many files can be resumed for a newer checkpoint, taking only the files that are still lacking.
package transfer

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A Source has copies of sealed files: a Peer, or a bucket as cold.Download. Several tasks may call it at once, and a call
// may outlast the copy that made it.
type Source interface {
	// Read returns size bytes of a file, or fewer at its end. It fails with the code rpc.NotFound if it knows that it has no such
	// file. idle is the part of the call's time in which it loaded no link and no disk.
	Read(name string, offset int64, size int) (chunk []byte, idle time.Duration, err error)
	// Reject is told that the source's copy does not match the hash in its name, and returns the error to report.
	Reject(name string) error
}

// ErrNoRoom ends a copy that would take more of the disk than its Terms allow.
var ErrNoRoom = fmt.Errorf("the disk has no room for the copy: %w", syscall.ENOSPC)

var errMismatch = errors.New("the copy does not match the hash in its name")

// Terms say how fast a copy goes, and when it is given up.
type Terms struct {
	Priority Priority
	// Stopped is asked before each write and during each wait, and ends the copy with any error that it returns. It may be nil.
	Stopped func() error
	// KeepFree is the share of the disk's reserve that has to stay free. A copy that is smaller in all
	// than that share is exempt.
	KeepFree float64
	// Optional says that the group does without the copy. The whole replica must then be tiny to be exempt, or the copies of one group
	// and checkpoint after another would each take half of what is left.
	Optional bool
}

// tinyShare is how many times its size a tiny replica leaves free.
const tinyShare = 16

// Fetcher copies files into one folder. Fetches that run at the same time must be for distinct files.
type Fetcher struct {
	FS   disk.FS
	Dir  string
	Pace *Pace
	// Fits reports whether the disk can take some more bytes of a copy whose size so far is whole, as
	// Terms.KeepFree describes.
	Fits func(bytes int, keepFree float64, whole int64) bool
}

// Fetch copies a file from the first of some sources that has it whole, in place of any file of that name. The file is durable
// when Fetch returns nil. Otherwise nothing of the attempt is left, and the error is the last source's, or the one that stopped the copy.
func (f Fetcher) Fetch(name string, terms Terms, sources ...Source) error {
	c := f.begin(terms, sources)
	_, err := c.fromEach(name, c.feeds, rpc.Errorf(rpc.NotFound, "there is no source for %s", name))
	return err
}

// copying is one call of Fetch or Complete. Several tasks may use it at once, each for its own file.
type copying struct {
	Fetcher
	terms   Terms
	feeds   []*feed
	began   time.Duration
	ceiling sched.Pacer
	written atomic.Int64
	taken   atomic.Int64 // the bytes of the disk that the copy occupies

	mu       sync.Mutex // guards the feeds, each file's reader, and ended
	answered sched.Watch
	ended    error // why no source can help: the copy was stopped, or the disk refused it
}

func (f Fetcher) begin(terms Terms, sources []Source) *copying {
	c := &copying{Fetcher: f, terms: terms, began: f.Pace.Runtime.Elapsed()}
	for _, source := range sources {
		c.feeds = append(c.feeds, newFeed(source, c.began))
	}
	return c
}

// end gives up the whole copy if err is not nil. It returns the first such error.
func (c *copying) end(err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ended = cmp.Or(c.ended, err)
	return c.ended
}

func (c *copying) stopped() error {
	if c.terms.Stopped == nil {
		return c.end(nil)
	}
	return c.end(c.terms.Stopped())
}

// receipt says where one chunk of a file came from.
type receipt struct {
	from *feed
	sum  uint32
}

// fromAll copies a file from all the trusted sources at once. The hash of a damaged result does not say which of them is to
// blame. So the file is then taken from one source at a time, and compared with what each had given.
func (c *copying) fromAll(name string) error {
	c.mu.Lock()
	trusted := slices.DeleteFunc(slices.Clone(c.feeds), func(f *feed) bool { return len(f.rejected) > 0 })
	others := slices.DeleteFunc(slices.Clone(c.feeds), func(f *feed) bool { return len(f.rejected) == 0 })
	c.mu.Unlock()
	mixed, err := c.attempt(name, trusted)
	if err == nil {
		return nil
	}
	if errors.Is(err, errMismatch) {
		others = slices.Concat(trusted, others)
		if only := mixed[0].from; !slices.ContainsFunc(mixed, func(r receipt) bool { return r.from != only }) {
			mixed, err, others = nil, c.reject(only, name), slices.DeleteFunc(others, func(f *feed) bool { return f == only })
		}
	}
	sound, err := c.fromEach(name, others, err)
	for i, r := range mixed[:min(len(mixed), len(sound))] {
		if r.sum != sound[i].sum && !c.hasRejected(r.from, name) {
			_ = c.reject(r.from, name) // the file has come whole from another
		}
	}
	return err
}

// fromEach tries one source after another. It returns the receipts of the whole file, or the last error, which is err if
// there is no source.
func (c *copying) fromEach(name string, feeds []*feed, err error) ([]receipt, error) {
	for _, f := range feeds {
		if err := c.stopped(); err != nil {
			return nil, err
		}
		var receipts []receipt
		if receipts, err = c.attempt(name, []*feed{f}); err == nil {
			return receipts, nil
		}
		if errors.Is(err, errMismatch) {
			err = c.reject(f, name)
		}
	}
	return nil, err
}

func (c *copying) hasRejected(f *feed, name string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Contains(f.rejected, name)
}

func (c *copying) reject(f *feed, name string) error {
	c.mu.Lock()
	f.rejected = append(f.rejected, name)
	c.mu.Unlock()
	return f.source.Reject(name)
}

// attempt writes a file from the chunks of some sources. Unless it returns nil, it leaves nothing on the disk.
func (c *copying) attempt(name string, feeds []*feed) (receipts []receipt, err error) {
	w, err := disk.CreateCopy(c.FS, c.Dir, name)
	if err != nil {
		return nil, c.end(err)
	}
	if c.terms.Priority != Urgent {
		w.SkipCache() // only leaders answer queries
	}
	chunks, size := &reader{copying: c, name: name, feeds: slices.Clone(feeds)}, int64(0)
	for more := true; more && err == nil; {
		var next *chunk
		if next, err = chunks.next(); err == nil {
			size, more = size+int64(len(next.data)), len(next.data) == ChunkBytes
			receipts = append(receipts, receipt{next.from, crc32.ChecksumIEEE(next.data)})
			err = c.end(c.write(w, next.data))
		}
	}
	chunks.close()
	if err == nil {
		err = c.seal(w, name)
	} else {
		w.Abandon()
	}
	if err != nil {
		c.taken.Add(-size)
	}
	return receipts, err
}

func (c *copying) write(w *disk.SealedWriter, data []byte) error {
	whole := c.taken.Add(int64(len(data)))
	if c.terms.Optional {
		whole *= tinyShare
	}
	if !c.Fits(len(data), c.terms.KeepFree, whole) {
		return ErrNoRoom
	}
	if len(data) < ChunkBytes { // a checkpoint's many small files cost less than waiting for each would
		_, err := w.Write(data)
		return err
	}
	rt, rule := c.Pace.Runtime, priorityRules[c.terms.Priority]
	if wait, _ := c.ceiling.Book(rt.Elapsed(), timeFor(ChunkBytes, rule.ceiling), sched.Forever); wait > queueLimit {
		sched.Sleep(rt, wait-queueLimit/2)
	}
	due := c.began + rule.grace + timeFor(c.written.Add(ChunkBytes), rule.due)
	return c.Pace.write(w, data, c.terms.Priority, due-rt.Elapsed())
}

func (c *copying) seal(w *disk.SealedWriter, name string) error {
	got, err := w.Seal()
	if err != nil {
		return c.end(err)
	}
	if got != name {
		_ = c.FS.Remove(path.Join(c.Dir, got)) // if this fails, the next opening removes it, since no checkpoint names it
		return errMismatch
	}
	return nil
}
