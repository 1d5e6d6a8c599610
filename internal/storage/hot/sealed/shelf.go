// Package sealed holds a replica's blocks: the hot points of closed time, and the on-time points of time that is still open.
//
// The group's catalog says which blocks there are. The leader builds each, has a majority fetch it, and then
// commits it. A replica goes on reading what a block was made from, whether other blocks or its open window, until it
// has that block itself. So Apply never waits for a file, and no point rests on the leader's disk alone.
package sealed

import (
	"io"
	"maps"
	"path"
	"slices"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window"
)

// Config describes a Shelf.
type Config struct {
	Runtime   sched.Runtime
	Scheduler *admit.Scheduler
	FS        disk.FS
	Dir       string
	Fields    func() int // at least as many as any point has
	Cache     *block.Cache
	Limits    Limits
	Group     Group // nil for a replica that has no peers, and no log
	// Turn sets the moments at which seals and merges are due. Groups with neighbouring turns work well apart.
	Turn uint64
	// Window holds the points that are in no block here. The Shelf drops them from it.
	Window *window.Window
	// Scan reads the blocks and the window as one.
	Scan func(point.Selector) point.Cursor[point.Series]
	// Follow is called with each catalog before any Version shows it, and must not wait. Its result is called once no lock is held.
	Follow func(*catalog.Catalog) (finish func())
	// Stopped is asked now and then during long work, which ends with its error.
	Stopped func() error
}

// Group is what a Shelf needs of its replica group. No answer changes what a scan finds.
type Group interface {
	// These four are as in catalog.Log. Commit has the edit given to each replica's Shelf.
	Leading() bool
	RebuiltAt() int64
	Format() cluster.Format
	Commit(edit []byte) (answer []byte, err error)
	// Obtain copies a sealed file from any peer into Dir, and reports whether it could.
	Obtain(name string) bool
	// HeldByMajority reports whether a majority of the group, this replica included, has the files. It waits a
	// moment for that.
	HeldByMajority(names []string) bool
	// Alone reports whether no other replica has the points.
	Alone() bool
}

// State is what a checkpoint saves of a Shelf, beside the catalog.
type State struct {
	// Blocks hold the replica's points below Sealed. They may lag behind the catalog, or be the first release's own.
	// Those from there up to Early, if that is later, hold its on-time points.
	Sealed int64    `json:"sealed"`
	Early  int64    `json:"early,omitempty"`
	Blocks []string `json:"blocks"`
	// UnsealedPoints counts those that no block of the catalog has taken.
	UnsealedPoints int64 `json:"unsealed_points"`
}

// Block is an open block file.
type Block = window.Block

func entryOf(b *Block) catalog.Block {
	info := b.Info()
	return catalog.Block{Name: b.Name, From: info.From, To: info.To, Points: info.Rows, Bytes: b.Size}
}

// Version keeps a catalog's blocks, or what stands in for them, readable for as long as it is held. It never changes.
type Version struct {
	held.Count
	// Catalog also says below which time the points are cold, and must not be shown.
	Catalog *catalog.Catalog
	holding
	// Closed are the Blocks below Sealed, and the added layers. The window reads the others.
	Closed []*Block
}

// holding is the blocks that a replica reads.
type holding struct {
	Blocks []*Block // in order of their first points
	Sealed int64    // points from this time on are in the window
	Early  int64    // the window has its on-time points below this in Blocks; never under Sealed
}

func (h holding) closed(b *Block) bool { return b.Info().To <= h.Sealed || catalog.IsAdded(b.Name) }

// Lacks reports whether the replica has yet to get a reclaimed block with some of the time in [from, to).
func (v *Version) Lacks(from, to int64) bool {
	return slices.ContainsFunc(v.Catalog.Blocks, func(b catalog.Block) bool {
		return b.Reclaimed && b.From < to && b.To > from && !slices.ContainsFunc(v.Blocks, func(own *Block) bool { return own.Name == b.Name })
	})
}

// newVersion returns a Version with one holder.
func newVersion(c *catalog.Catalog, h holding) *Version {
	v := &Version{Catalog: c, holding: h, Closed: held.Keep(h.Blocks, h.closed)}
	for _, b := range h.Blocks {
		b.Retain()
	}
	v.Free = func() { release(h.Blocks) }
	v.Retain()
	return v
}

func release(blocks []*Block) {
	for _, b := range blocks {
		b.Release()
	}
}

func namesOf(blocks []*Block) (names []string) {
	for _, b := range blocks {
		names = append(names, b.Name)
	}
	return names
}

// Shelf is one replica's copy of the catalog, and its blocks. Edit and Freeze follow the group's log, and must be called
// from one task. Seal and Merge each need a task of their own. No method may be called during or after Close, but
// for Catalog.
type Shelf struct {
	cfg    Config
	editor *catalog.Editor
	lanes  struct{ sealing, merging, reclaiming lane }

	// mu also makes the boundary between the blocks and the window move in one step.
	mu        sync.Mutex
	current   *Version
	staged    map[string]*Block // here and open, and not yet in current
	owned     map[string]bool   // the files that Sweep may remove
	claimed   map[string]bool   // the labels of the files that some task is making, offering or removing
	surplus   error             // why some blocks here cannot give way to the catalog's
	changed   bool              // files have come or gone, or time has gone cold, since the last Freeze
	durable   []string          // the blocks of the last checkpoint
	unwritten map[string][]byte // the added layers that no checkpoint has
	unsealed  int64
	written   int64
}

// Open reads only the indexes of the saved blocks.
func Open(cfg Config, saved State, c *catalog.Catalog) (*Shelf, error) {
	s := &Shelf{cfg: cfg, staged: map[string]*Block{}, owned: map[string]bool{}, claimed: map[string]bool{}, unsealed: saved.UnsealedPoints}
	s.unwritten, s.durable = map[string][]byte{}, saved.Blocks
	if cfg.Group == nil {
		s.cfg.Group = alone{s}
	}
	s.editor = catalog.NewEditor(log{s.cfg.Group, s}, cfg.Runtime.Rand())
	s.lanes.sealing, s.lanes.merging = lane{Shelf: s, task: catalog.Sealing}, lane{Shelf: s, task: catalog.Merging}
	s.lanes.reclaiming = s.lanes.merging
	var blocks []*Block
	defer func() { release(blocks) }()
	for _, name := range saved.Blocks {
		b, err := s.open(name)
		if err != nil {
			return nil, err
		}
		blocks, s.owned[name] = append(blocks, b), true
	}
	s.current = newVersion(c, holding{blocks, saved.Sealed, max(saved.Sealed, saved.Early)})
	s.shed()
	s.update(func() {})
	return s, nil
}

// open returns a block with one holder.
func (s *Shelf) open(name string) (*Block, error) {
	files := held.Opener{FS: s.cfg.FS, Dir: s.cfg.Dir}
	defer files.Release()
	f, reader, err := held.Open(&files, name, func(source io.ReaderAt, size int64, where string) (*block.Reader[point.Series], error) {
		return block.Open[point.Series](source, size, where, s.cfg.Cache)
	})
	if err != nil {
		return nil, err
	}
	f.Retain()
	return &Block{File: f, Reader: reader}, nil
}

// log makes a Group and its Shelf a catalog.Log.
type log struct {
	Group
	*Shelf
}

// alone is the Group of a replica with no peers. Its edits take effect at once.
type alone struct{ shelf *Shelf }

func (alone) Leading() bool                        { return true }
func (alone) RebuiltAt() int64                     { return 0 }
func (alone) Format() cluster.Format               { return cluster.NewestFormat }
func (alone) Obtain(string) bool                   { return false }
func (alone) HeldByMajority([]string) bool         { return true }
func (alone) Alone() bool                          { return true }
func (a alone) Commit(edit []byte) ([]byte, error) { return a.shelf.Edit(edit) }

// Editor proposes this replica's edits, for the cold tier too.
func (s *Shelf) Editor() *catalog.Editor { return s.editor }

// Catalog returns the applied catalog.
func (s *Shelf) Catalog() *catalog.Catalog {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current.Catalog
}

// Edit applies an edit of the catalog, and returns the answer for the replica that proposed it.
func (s *Shelf) Edit(encoded []byte) (answer []byte, err error) {
	s.follow(func(old *Version) (next *catalog.Catalog, added []*Block) {
		next, answer, err = old.Catalog.Apply(encoded, s.cfg.Window.Floor())
		if err == nil && next != old.Catalog {
			added, err = s.takeAdded(encoded)
		}
		if err != nil {
			return old.Catalog, nil
		}
		open := max(old.Catalog.Sealed, old.Sealed, next.Below)
		s.unsealed = max(0, s.unsealed-pointsFrom(next, open)+pointsFrom(old.Catalog, open))
		return next, added
	})
	return answer, err
}

// Change replaces the catalog by one with the same blocks and bounds. It follows the log, as Edit does, and change must not wait.
func (s *Shelf) Change(change func(*catalog.Catalog) *catalog.Catalog) {
	s.follow(func(old *Version) (*catalog.Catalog, []*Block) { return change(old.Catalog), nil })
}

func pointsFrom(c *catalog.Catalog, from int64) (points int64) {
	for _, b := range c.Blocks {
		if b.From >= from {
			points += b.Points
		}
	}
	return points
}

// Hold returns the current Version for the caller to release. It calls with while no points can leave the window.
func (s *Shelf) Hold(with func()) *Version {
	s.mu.Lock()
	defer s.mu.Unlock()
	with()
	s.current.Retain()
	return s.current
}

// Freeze returns what a checkpoint needs. It calls with while no points can leave the window.
func (s *Shelf) Freeze(with func()) (State, *catalog.Catalog) {
	s.mu.Lock()
	defer s.mu.Unlock()
	with()
	s.changed = false
	return State{Sealed: s.current.Sealed, Early: s.current.Early, Blocks: namesOf(s.current.Blocks), UnsealedPoints: s.unsealed}, s.current.Catalog
}

// Changed reports whether a checkpoint would save a new block, free an old one, or tell a resting replica that time has gone cold.
func (s *Shelf) Changed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.changed
}

// Uncache takes the blocks of the last checkpoint out of the page cache. The followers have had the time to copy them.
func (s *Shelf) Uncache() {
	var durable []string
	v := s.Hold(func() { durable = s.durable })
	defer v.Release()
	for _, b := range v.Blocks {
		if slices.Contains(durable, b.Name) {
			disk.Uncache(b.Source)
		}
	}
}

// Sweep removes the files that neither the last durable State nor the Shelf needs. One that cannot be removed is
// tried again the next time.
func (s *Shelf) Sweep(durable State) {
	var names []string
	// An early block may have waited for this flush.
	s.update(func() {
		s.forgetAdded(durable)
		s.durable = durable.Blocks
		names = slices.Sorted(maps.Keys(s.owned))
	})
	for _, name := range names {
		if slices.Contains(durable.Blocks, name) || !s.claimUnless(disk.LabelOf(name), name) {
			continue
		}
		err := disk.RemoveGently(s.cfg.Runtime, s.cfg.FS, path.Join(s.cfg.Dir, name))
		s.mu.Lock()
		if err == nil {
			delete(s.owned, name)
		}
		delete(s.claimed, disk.LabelOf(name))
		s.mu.Unlock()
	}
}

// claimUnless takes a label for the caller, unless another task has it or the named block is here.
func (s *Shelf) claimUnless(label, name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.claimed[label] || s.find(name) != nil {
		return false
	}
	s.claimed[label] = true
	return true
}

// find returns a block that is open here, or nil. It is called with mu held.
func (s *Shelf) find(name string) *Block {
	if i := slices.IndexFunc(s.current.Blocks, func(b *Block) bool { return b.Name == name }); i >= 0 {
		return s.current.Blocks[i]
	}
	return s.staged[name]
}

func (s *Shelf) has(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.find(name) != nil
}

// CountNew notes how many points the window has gained.
func (s *Shelf) CountNew(points int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsealed += points
}

// Stats describes a Shelf. Points is of the window too, and includes cold points whose block is still there.
type Stats struct {
	Points, DiskBytes, MemoryBytes, BytesWritten int64
}

// Stats returns the present figures.
func (s *Shelf) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	stats := Stats{BytesWritten: s.written}
	var named, here int64
	for _, b := range s.current.Catalog.Blocks {
		named += b.Points
	}
	for _, b := range s.current.Blocks {
		here, stats.DiskBytes, stats.MemoryBytes = here+b.Info().Rows, stats.DiskBytes+b.Size, stats.MemoryBytes+b.Index
	}
	stats.Points = s.unsealed + max(named, here)
	return stats
}

// Close frees what no reader holds.
func (s *Shelf) Close() {
	for _, name := range slices.Sorted(maps.Keys(s.staged)) {
		s.staged[name].Release()
	}
	s.current.Release()
}
