package store

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/control/editlog"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// A leader keeps the cold points of an import on its own disk until their piece is committed. They need no sync and no copy: whatever
// is lost fails the commit's count, and is sent again.

const (
	stagingDir = "staging"
	// Staged points may take maxStagedBytes, and one part in stagedShare of the room that the disk has beyond its reserve.
	maxStagedBytes, stagedShare = 16 << 30, 4
	// A piece has up to maxParts, since a page of each may be in memory at once. A store remembers up to maxPieces.
	maxParts, maxPieces = 2048, 1024
	// A piece that no call has named for pieceLife is forgotten. Routers name it to all groups while any gets its points.
	pieceLife = 15 * time.Minute
)

// errStagingFull returns the refusal of points for which there is no room. A program of format 4 knows it by its text.
func errStagingFull(format cluster.Format) error {
	code := rpc.NoRoom
	if format < cluster.FormatNoRoom {
		code = rpc.Overloaded
	}
	return rpc.Errorf(code, "the store has no room for more staged points; commit what is staged, or send smaller pieces")
}

// pieceStage says how far a stagedPiece has come.
type pieceStage int

const (
	pieceOpen pieceStage = iota
	pieceReviewing
	pieceCommitting
	pieceEnded // it has no file any more
)

// stagedPiece is what one leadership of a group has of a piece.
type stagedPiece struct {
	machine *machine
	term    uint64
	id      importer.PieceID

	path   string
	file   disk.File
	strips *strip.File
	parts  []stagedPart
	shares []sharedBuckets
	posted []strip.Part

	stage          pieceStage
	begun, touched time.Duration
	work           *cold.Piece // during its review and its commit
	vetoes         cold.Vetoes // nil unless all that it has has been reviewed
	review         *cold.Piece // that which gave the vetoes
	tally          strip.Tally
	failure        error
}

type stagedPart struct {
	id     uint64
	points int64
	strips strip.Part
}

func (p *stagedPiece) points() (points int64) {
	for _, part := range p.parts {
		points += part.points
	}
	return points
}

func (p *stagedPiece) deposed() bool {
	return !p.machine.Leading() || p.machine.replica.Leads() != p.term
}

// staging has the pieces of all a store's groups.
type staging struct {
	store *Store
	// turn is held by whoever makes, writes or removes a file, or begins a commit.
	turn    *sched.Semaphore
	changed sched.Watch
	dir     string
	files   int

	mu        sync.Mutex // guards the lists, and each piece's parts and what follows those
	pieces    []*stagedPiece
	records   []*copyRecord
	leftovers []string // the files that could not be removed
}

func newStaging(s *Store) (*staging, error) {
	g := &staging{store: s, turn: sched.NewSemaphore(s.rt, 1), dir: stagingDir}
	names, err := s.host.FS.List(".")
	// Nothing in such a folder is needed, so one that is damaged is left, and a longer name is taken.
	for _, name := range names {
		if !strings.HasPrefix(name, stagingDir) {
			continue
		}
		if err := s.host.FS.RemoveAll(name); disk.Unreadable(err) {
			s.log.Warn("cannot remove a damaged folder of imports", "folder", name, "error", err)
			g.dir = max(g.dir, name+"+")
		} else if err != nil {
			return nil, err
		}
	}
	s.rt.Go(g.tidy)
	return g, err
}

func (g *staging) locked(change func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	change()
}

// find returns a copy of a piece's record beside the piece, or nil.
func (g *staging) find(m *machine, id importer.PieceID) (p *stagedPiece, copied stagedPiece) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if i := slices.IndexFunc(g.pieces, func(p *stagedPiece) bool { return p.machine == m && p.id == id }); i >= 0 {
		g.pieces[i].touched = g.store.rt.Elapsed()
		return g.pieces[i], *g.pieces[i]
	}
	return nil, copied
}

func (g *staging) stateOf(m *machine, id importer.PieceID) (importer.PieceState, error) {
	_, p := g.find(m, id)
	if errors.Is(p.failure, catalog.ErrSuperseded) {
		return importer.PieceState{}, rpc.Errorf(rpc.Conflict, "edit %d has ended: %v", id.Edit, p.failure)
	} else if p.failure != nil {
		return importer.PieceState{}, nil // Its points are lost.
	}
	state := importer.PieceState{Staged: p.points(), Done: p.stage == pieceEnded, Tally: p.tally, Shares: len(p.shares), Vetoes: p.vetoes}
	for _, share := range p.shares {
		state.Balance += share.id
	}
	return state, nil
}

// extend lets add change an open piece, unless has finds that there is no need. A piece that has ended begins anew.
func (g *staging) extend(m *machine, id importer.PieceID, has, fits func(*stagedPiece) bool, add func(*stagedPiece) error) error {
	if !g.turn.Acquire(1, coldWait) {
		return rpc.Errorf(rpc.Overloaded, "the store's disk is slow")
	}
	defer g.turn.Release(1)
	p, was := g.find(m, id)
	if p != nil && was.stage == pieceEnded {
		g.remove(func(other *stagedPiece) bool { return other == p })
		p, was = nil, stagedPiece{}
	}
	if has(&was) {
		return nil
	} else if was.stage != pieceOpen {
		return rpc.Errorf(rpc.Failed, "piece %d is being committed; give further points another number", id.Piece)
	}
	for !fits(&was) || p == nil && !g.makeSlot() {
		spares := g.sparesBut(p)
		if len(spares) == 0 {
			return errStagingFull(g.store.agent.View().Format)
		}
		g.remove(func(other *stagedPiece) bool { return other == spares[0] })
	}
	if p == nil {
		var err error
		if p, err = g.begin(m, id); err != nil {
			return err
		}
	}
	g.locked(func() { p.vetoes, p.review = nil, nil })
	return add(p)
}

// add stages strips as a part of a piece, in place of any with the same id.
func (g *staging) add(m *machine, id importer.PieceID, part uint64, strips []byte, points int64) error {
	if points == 0 {
		return nil
	}
	has := func(p *stagedPiece) bool {
		return slices.ContainsFunc(p.parts, func(other stagedPart) bool { return other.id == part && other.points == points })
	}
	fits := func(p *stagedPiece) bool { return len(p.partsBut(part)) < maxParts && g.hasRoom(m, len(strips)) }
	return g.extend(m, id, has, fits, func(p *stagedPiece) error { return g.write(p, part, strips, points) })
}

// keepPosted keeps a copy of hot points that a piece has stored, in case their bucket goes cold before the rest of it comes. Such copies
// take only half of the room. A commit needs them only for the points that the annexes lack.
func (g *staging) keepPosted(m *machine, id importer.PieceID, strips []byte) {
	fits := func(p *stagedPiece) bool {
		few := p.machine != nil || len(g.sparesBut(nil)) < maxPieces/2
		return few && len(p.posted) < maxParts && g.hasRoom(m, int(g.size())+2*len(strips))
	}
	err := g.extend(m, id, func(*stagedPiece) bool { return false }, fits, func(p *stagedPiece) error {
		written, err := p.strips.Write(strips)
		g.locked(func() { p.posted = append(p.posted, written) })
		return err
	})
	if err != nil {
		g.noteDroppedCopies(m, m.replica.Leads(), id)
	}
}

// sparesBut returns the other pieces that have only such copies, oldest first. They give way to whatever lacks room.
func (g *staging) sparesBut(own *stagedPiece) (spares []*stagedPiece) {
	g.locked(func() {
		spares = slices.DeleteFunc(slices.Clone(g.pieces), func(p *stagedPiece) bool {
			return p == own || p.stage != pieceOpen || len(p.parts)+len(p.shares) > 0
		})
	})
	return spares
}

func (p *stagedPiece) ended() bool { return p.stage == pieceEnded }

func (p *stagedPiece) partsBut(id uint64) []stagedPart {
	return slices.DeleteFunc(slices.Clone(p.parts), func(part stagedPart) bool { return part.id == id })
}

func (g *staging) write(p *stagedPiece, part uint64, strips []byte, points int64) error {
	written, err := p.strips.Write(strips)
	if err != nil {
		return rpc.Errorf(rpc.Failed, "store %s cannot stage points: %v", g.store.host.Name, err)
	}
	g.locked(func() { p.parts = append(p.partsBut(part), stagedPart{part, points, written}) })
	return nil
}

func (g *staging) size() (size int64) {
	g.locked(func() {
		for _, p := range g.pieces {
			if p.stage != pieceEnded {
				size += p.strips.Size()
			}
		}
	})
	return size
}

func (g *staging) hasRoom(m *machine, more int) bool {
	size := g.size() + int64(more)
	return size <= maxStagedBytes && m.replica.Files.Fits((stagedShare-1)*size+int64(more), math.MaxInt64)
}

// makeSlot reports whether the store can remember one more piece. It may forget one that has ended.
func (g *staging) makeSlot() (free bool) {
	g.locked(func() {
		if i := slices.IndexFunc(g.pieces, (*stagedPiece).ended); i >= 0 && len(g.pieces) >= maxPieces {
			g.pieces = slices.Delete(g.pieces, i, i+1)
		}
		free = len(g.pieces) < maxPieces
	})
	return free
}

func (g *staging) begin(m *machine, id importer.PieceID) (*stagedPiece, error) {
	g.files++
	fs, now := g.store.host.FS, g.store.rt.Elapsed()
	p := &stagedPiece{machine: m, term: m.replica.Leads(), id: id, path: fmt.Sprint(g.dir, "/", g.files), begun: now, touched: now}
	err := fs.MakeDir(g.dir)
	if err == nil {
		p.file, err = fs.Create(p.path)
	}
	if err != nil {
		return nil, rpc.Errorf(rpc.Failed, "store %s cannot stage points: %v", g.store.host.Name, err)
	}
	p.strips = &strip.File{Storage: p.file}
	g.locked(func() { g.pieces = append(g.pieces, p) })
	g.changed.Changed()
	return p, nil
}

// submit hands an open piece to its group's Keeper, if it has as many points as the call says, and is due for the call's verb.
func (g *staging) submit(m *machine, call *importer.PieceCall) {
	if !g.turn.Acquire(1, coldWait) {
		return
	}
	defer g.turn.Release(1)
	p, was := g.find(m, call.PieceID)
	unreviewed := len(was.shares) > 0 && was.vetoes == nil
	if p == nil || was.stage != pieceOpen || was.points() != call.Staged || unreviewed != (call.Verb == importer.Review) {
		return
	}
	work := &cold.Piece{Posted: was.posted, File: was.strips, Shared: was.shared(), Vetoes: call.Vetoes, AssumeRepeats: call.AssumeRepeats}
	work.Ended = func(tally strip.Tally, failure error) {
		if work.MayLackPosted && failure == nil {
			var own cold.Vetoes
			if unreviewed {
				own = work.Vetoes
			}
			failure = g.question(p, tally, own)
		}
		if unreviewed && failure == nil {
			g.locked(func() { p.stage, p.work, p.vetoes, p.review = pieceOpen, nil, work.Vetoes, work })
			g.changed.Changed()
		} else {
			g.store.rt.Go(func() { g.end(p, tally, failure) })
		}
	}
	if edit := g.store.agent.View().Edits.Find(call.Edit); edit != nil {
		work.Replace, work.Note, work.Gaps = edit.Version().Rank(), trail.NoteOf(edit), m.gaps()
		if settings := m.Settings(); !settings.KeepRaw {
			// The edit has the live time, and its postings have cluster time, which may lag.
			clock := m.store.agent.View().Clock
			work.PostedFrom = edit.Time - int64(settings.LateWindow) - max(0, clock.Now()-clock.Time)
			work.Recall, work.MayLackPosted = m.recall(edit.Number), !call.WholeBuckets && g.mayLackCopies(p, edit)
		}
	}
	for _, part := range was.parts {
		work.Parts = append(work.Parts, part.strips)
	}
	stage, queue := pieceCommitting, m.keeper.Importer().Import
	if unreviewed {
		stage, queue = pieceReviewing, m.keeper.Importer().Review
	} else if was.review != nil {
		work.Follow(was.review)
	}
	g.locked(func() { p.stage, p.work = stage, work })
	queue(work)
	m.prompt()
}

func (g *staging) end(p *stagedPiece, tally strip.Tally, failure error) {
	g.turn.Acquire(1, sched.Forever)
	defer g.turn.Release(1)
	g.discard(p)
	g.locked(func() {
		p.stage, p.tally, p.failure = pieceEnded, tally, failure
		p.parts, p.work = []stagedPart{{points: p.points()}}, nil
		p.shares, p.posted, p.review = slices.Clone(p.shares), nil, nil
		for i, share := range p.shares {
			p.shares[i] = sharedBuckets{id: share.id}
		}
	})
	g.changed.Changed()
}

// discard removes a piece's file, if it has one.
func (g *staging) discard(p *stagedPiece) {
	if p.file != nil {
		if err := errors.Join(p.file.Close(), g.store.host.FS.Remove(p.path)); err != nil {
			g.store.log.Warn("cannot remove staged points yet", "file", p.path, "error", err)
			g.locked(func() { g.leftovers = append(g.leftovers, p.path) })
		}
		g.locked(func() { p.file = nil })
	}
}

func (g *staging) hasLeftovers() (some bool) {
	g.locked(func() { some = len(g.leftovers) > 0 })
	return some
}

// removeLeftovers tries again to remove those files.
func (g *staging) removeLeftovers() {
	g.turn.Acquire(1, sched.Forever)
	defer g.turn.Release(1)
	rest := slices.DeleteFunc(slices.Clone(g.leftovers), func(path string) bool { return g.store.host.FS.RemoveAll(path) == nil })
	g.locked(func() { g.leftovers = rest })
}

// drop forgets some pieces, whatever their stage.
func (g *staging) drop(unwanted func(*stagedPiece) bool) {
	g.turn.Acquire(1, sched.Forever)
	defer g.turn.Release(1)
	g.remove(unwanted)
}

// remove is drop for a caller that has the turn.
func (g *staging) remove(unwanted func(*stagedPiece) bool) {
	var all []*stagedPiece
	g.locked(func() { all = slices.Clone(g.pieces) })
	for _, p := range all {
		if unwanted(p) {
			var hadCopies bool
			if g.locked(func() { hadCopies = len(p.posted) > 0 }); hadCopies {
				g.noteDroppedCopies(p.machine, p.term, p.id)
			}
			g.locked(func() { p.machine.keeper.Importer().Withdraw(p.work) })
			g.discard(p)
			g.locked(func() { g.pieces = slices.DeleteFunc(g.pieces, func(other *stagedPiece) bool { return other == p }) })
			g.changed.Changed()
		}
	}
}

// any reports whether some piece passes a test, which must not wait.
func (g *staging) any(test func(*stagedPiece) bool) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.ContainsFunc(g.pieces, test)
}

// tidy keeps dropping the pieces that no one will ask for again.
func (g *staging) tidy() {
	for rt := g.store.rt; ; sched.Sleep(rt, maxChorePause) {
		g.changed.Await(rt, sched.Forever, func() bool { return g.hasLeftovers() || g.any(func(*stagedPiece) bool { return true }) })
		g.removeLeftovers()
		g.drop(func(p *stagedPiece) (idle bool) {
			var stage pieceStage
			g.locked(func() { idle, stage = rt.Elapsed()-p.touched > pieceLife && p.stage != pieceCommitting, p.stage })
			_, ended := editlog.Running(g.store.agent.View(), p.id.Edit)
			return idle || p.deposed() || ended != nil && stage != pieceEnded
		})
	}
}
