package annex

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
)

// Config describes a Set.
type Config struct {
	Runtime   sched.Runtime
	Scheduler *admit.Scheduler
	FS        disk.FS
	Dir       string
	Cache     *block.Cache
	Limits    Limits
	// Obtain copies a sealed file from any peer into Dir, and reports whether it could.
	Obtain func(name string) bool
	// Floor returns the time below which nothing more can be posted.
	Floor func() int64
	// Stopped is asked now and then during long work, which ends with its error.
	Stopped func() error
}

// State is what a checkpoint saves of a Set, beside the catalog.
type State struct {
	// Annexes are the replica's own files, as in a Version.
	Annexes []catalog.Annex `json:"annexes,omitempty"`
}

// Set is one replica's annexes. A posting's annex is read from memory until a merge or a checkpoint has written its rows. No method
// may be called during or after Close.
type Set struct {
	cfg Config

	mu       sync.Mutex
	named    []catalog.Annex      // the catalog's
	erasures catalog.ErasureTable // likewise
	current  *Version
	memory   int64           // the bytes of its files that are only in memory
	offered  []*File         // to be taken once the catalog has an annex that covers them
	owned    map[string]bool // the files that Frozen.Commit may remove
	claimed  map[string]bool // the labels of the files that some task is making, offering or removing
	// changed is set if the files have changed since the last Freeze, and changedAt is when they first did.
	changed   bool
	changedAt time.Duration
	received  int64 // the bytes of the postings since the last Freeze
	written   int64 // the bytes of all the files that it has made or fetched
}

// OpenSet reads only the indexes of the saved annexes. The Set must then Follow its catalog.
func OpenSet(cfg Config, saved State) (*Set, error) {
	s := &Set{cfg: cfg, owned: map[string]bool{}, claimed: map[string]bool{}}
	var files []*File
	defer func() { release(files) }()
	for _, a := range saved.Annexes {
		f, err := s.open(a)
		if err != nil {
			return nil, err
		}
		files = append(files, f)
	}
	s.current = s.newVersion(files)
	return s, nil
}

// open returns a file of the folder with one holder.
func (s *Set) open(a catalog.Annex) (*File, error) {
	s.mu.Lock()
	s.owned[a.Name] = true
	s.mu.Unlock()
	where := path.Join(s.cfg.Dir, a.Name)
	source, err := disk.OpenPaged(s.cfg.FS, where)
	if err != nil {
		return nil, err
	}
	disk.StopReadAhead(source)
	f, err := Open(a, source, where, s.cfg.Cache)
	if err != nil {
		_ = source.Close()
		return nil, err
	}
	f.Free = func() { _ = source.Close() }
	return f, nil
}

// newVersion returns a Version with one holder.
func (s *Set) newVersion(files []*File) *Version {
	v := &Version{Files: files, dir: s.cfg.Dir}
	for _, f := range files {
		f.Retain()
	}
	v.Free = func() { release(files) }
	v.Retain()
	return v
}

func release(files []*File) {
	for _, f := range files {
		f.Release()
	}
}

// Hold returns the current Version for the caller to release.
func (s *Set) Hold() *Version {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.current.Retain()
	return s.current
}

// Receive takes over the annex of a posting that has taken effect. The Set must Follow the new catalog before anyone sees that.
func (s *Set) Receive(f *File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.offered, s.received = append(s.offered, f), s.received+f.Bytes
}

// Follow brings the files into line with a catalog, and does not wait. The caller must call finish once it holds no lock.
func (s *Set) Follow(c *catalog.Catalog) (finish func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.named, s.erasures = c.Annexes, c.Erasures
	return s.settle()
}

// settle drops the files whose postings the catalog has dropped, and takes the offered files whose postings it lists. It needs the lock.
func (s *Set) settle() (finish func()) {
	old := s.current
	files := held.Keep(old.Files, s.wanted)
	taken := held.Keep(s.offered, s.wanted)
	if len(files) == len(old.Files) && len(taken) == 0 {
		return func() {}
	}
	for _, f := range taken {
		files = replaced(files, f)
	}
	s.offered, s.current = held.Keep(s.offered, func(f *File) bool { return !slices.Contains(taken, f) }), s.newVersion(files)
	s.memory = 0
	for _, f := range files {
		s.memory += int64(len(f.body))
	}
	if !slices.Equal(annexesOf(files), annexesOf(old.Files)) {
		s.noteChange()
	}
	return func() {
		old.Release()
		release(taken)
	}
}

func (s *Set) noteChange() {
	if !s.changed {
		s.changed, s.changedAt = true, s.cfg.Runtime.Elapsed()
	}
}

// wanted reports whether one of the catalog's annexes has all the file's postings.
func (s *Set) wanted(f *File) bool {
	i, _ := slices.BinarySearchFunc(s.named, f.PostedTo, func(a catalog.Annex, to int64) int { return cmp.Compare(a.PostedTo, to) })
	return i < len(s.named) && s.named[i].Covers(f.Annex)
}

// replaced returns the files with f in the place of those that it covers. They stay as they are if one has both postings of f's and others.
func replaced(files []*File, f *File) []*File {
	first, _ := slices.BinarySearchFunc(files, f.PostedFrom+1, func(own *File, t int64) int { return cmp.Compare(own.PostedTo, t) })
	end := first
	for ; end < len(files) && files[end].PostedFrom < f.PostedTo; end++ {
		if !f.Covers(files[end].Annex) {
			return files
		}
	}
	return slices.Concat(files[:first], []*File{f}, files[end:])
}

// offer opens a file of the folder, whose label the caller has claimed. The Set begins to read it as soon as the catalog has an annex
// that covers it. The caller must call withdraw, which closes the file if that has not happened.
func (s *Set) offer(a catalog.Annex) (withdraw func(), _ error) {
	f, err := s.open(a)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	s.offered, s.written = append(s.offered, f), s.written+a.Bytes
	finish := s.settle()
	s.mu.Unlock()
	finish()
	return func() {
		s.mu.Lock()
		left := slices.Contains(s.offered, f)
		if s.offered = held.Keep(s.offered, func(other *File) bool { return other != f }); left {
			s.noteChange()
		}
		s.mu.Unlock()
		if left {
			f.Release()
		}
	}, nil
}

// claim takes a label for the caller, unless another task has it. The caller must then call unclaim.
func (s *Set) claim(label string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	taken := s.claimed[label]
	s.claimed[label] = true
	return !taken
}

func (s *Set) unclaim(label string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.claimed, label)
}

// create writes a sealed file whose label the caller has claimed, and returns its name.
func (s *Set) create(label string, write func(io.Writer) error) (name string, _ error) {
	file, err := disk.CreateSealed(s.cfg.FS, s.cfg.Dir, label)
	if err != nil {
		return "", err
	}
	if err := write(file); err != nil {
		file.Abandon()
		return "", err
	}
	return file.Seal()
}

// Changed reports whether a checkpoint would save or remove files that have waited long enough.
func (s *Set) Changed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.changed && s.cfg.Runtime.Elapsed()-s.changedAt >= s.cfg.Limits.CheckpointAfter
}

// Full reports whether the postings since the last Freeze call for the next. A checkpoint writes each unmerged posting as a file
// of its own, so one is wanted only once the log is long, or merges leave too much in memory.
func (s *Set) Full() bool {
	received, memory := s.postingBytes()
	unit := s.cfg.Limits.MergeBytes
	return received >= 4*unit || received >= unit && memory >= unit*3/2
}

// Crowded reports whether the postings in memory take so much that Apply should wait for a checkpoint. A leader's live points never
// wait for this, since it is Backlogged sooner.
func (s *Set) Crowded() bool {
	received, memory := s.postingBytes()
	unit := s.cfg.Limits.MergeBytes
	return received >= unit && memory >= unit*5/2
}

// postingBytes returns the bytes of the postings since the last Freeze, and of those that are only in memory.
func (s *Set) postingBytes() (received, memory int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.received, s.memory
}

// Frozen is a Set at one place in the log, on its way to the disk.
type Frozen struct {
	State
	set       *Set
	unwritten []*File
}

// Freeze starts a checkpoint. The previous one must have been committed.
func (s *Set) Freeze() *Frozen {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.changed, s.received = false, 0
	return &Frozen{State{annexesOf(s.current.Files)}, s, held.Keep(s.current.Files, func(f *File) bool { return f.body != nil })}
}

// Write makes the files that are only in memory, and has the Set read them from the disk. It may be called again after an error.
func (z *Frozen) Write() error {
	for ; len(z.unwritten) > 0; z.unwritten = z.unwritten[1:] {
		f := z.unwritten[0]
		name, err := z.set.create(f.Label(), func(w io.Writer) error {
			_, err := w.Write(f.body)
			return err
		})
		if err != nil || name != f.Name {
			return cmp.Or(err, fmt.Errorf("%s is not named after its bytes", path.Join(z.set.cfg.Dir, f.Name)))
		}
		withdraw, err := z.set.offer(f.Annex)
		if err != nil {
			return err
		}
		withdraw()
	}
	return nil
}

// Commit declares that the checkpoint is durable, and removes the files that neither it nor the Set needs. One that cannot be removed
// is tried again the next time.
func (z *Frozen) Commit() {
	s := z.set
	s.mu.Lock()
	names := slices.Sorted(maps.Keys(s.owned))
	s.mu.Unlock()
	saved := catalog.Names(z.Annexes)
	for _, name := range names {
		if slices.Contains(saved, name) || !s.claim(disk.LabelOf(name)) {
			continue
		}
		if !s.reads(name) && disk.RemoveGently(s.cfg.Runtime, s.cfg.FS, path.Join(s.cfg.Dir, name)) == nil {
			s.mu.Lock()
			delete(s.owned, name)
			s.mu.Unlock()
		}
		s.unclaim(disk.LabelOf(name))
	}
}

func (s *Set) reads(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.current.Files, func(f *File) bool { return f.Name == name })
}

// Stats describes a Set. Points includes cold ones whose annex is still there.
type Stats struct {
	Points, DiskBytes, MemoryBytes, BytesWritten int64
}

// Stats returns the present figures.
func (s *Set) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	stats := Stats{BytesWritten: s.written}
	for _, f := range s.current.Files {
		inMemory := int64(len(f.body))
		stats.Points, stats.DiskBytes, stats.MemoryBytes = stats.Points+f.Points, stats.DiskBytes+f.Bytes-inMemory, stats.MemoryBytes+f.whole.Memory()+inMemory
	}
	return stats
}

// Close frees what no reader holds.
func (s *Set) Close() { s.current.Release() }
