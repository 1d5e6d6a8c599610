package hot

import (
	"io"
	"path"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
	"github.com/veltra-grid/wattshed/internal/storage/hot/sealed"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
)

// SealedSnapshot is like Snapshot, but may lack the time from its catalog's Sealed on. Long work uses it, so as not to keep the open
// window's memory and files alive.
func (e *Engine) SealedSnapshot() *Snapshot {
	s := e.Snapshot()
	if s.version == nil || s.version.Sealed < s.version.Catalog.Sealed || !e.enter() {
		return s
	}
	defer e.leave()
	if nothing, ok := e.window.Span(0, 0); ok {
		s.open.Release()
		s.open = nothing
	}
	return s
}

// Lacks reports whether the group has points in [from, to) that this replica has yet to fetch. Scans then miss those.
func (s *Snapshot) Lacks(from, to int64) bool { return s.version != nil && s.version.Lacks(from, to) }

// CopyBlock writes the bytes of one of the catalog's blocks or annexes, and then checks them against its name. It returns
// catalog.ErrOvertaken if the replica does not have that block yet.
func (s *Snapshot) CopyBlock(w io.Writer, name string) error {
	for _, b := range s.version.Blocks {
		if b.Name == name {
			return disk.CopySealed(w, b.Source, b.Size, path.Join(s.engine.cfg.Dir, name))
		}
	}
	return s.annexes.Copy(w, name)
}

// Prove checks each file with points in [from, to) against its name, as held.Prove does, unless no other replica could mend it.
func (s *Snapshot) Prove(from, to int64, job *admit.Job) error {
	if group := s.engine.cfg.Log; group == nil || group.Alone() {
		return nil
	}
	files, pause := s.open.Files(), disk.Pausing(func() error {
		job.Yield()
		return nil
	})
	for _, b := range s.version.Blocks {
		if b.Info().From < to && b.Info().To > from {
			files = append(files, b.File)
		}
	}
	for _, f := range s.annexes.In(point.Selector{From: from, To: to}) {
		if err := s.annexes.Copy(pause, f.Name); err != nil {
			return err
		}
	}
	return held.Prove(s.engine.cfg.Dir, pause, files...)
}

// StateOf returns the state from which Open makes an engine with a catalog's blocks and annexes, and an empty window. Those
// must be in its folder.
func StateOf(c *catalog.Catalog) ([]byte, error) {
	blocks := sealed.State{Sealed: c.Sealed, Early: c.Early, Blocks: catalog.Names(c.Blocks)}
	return manifest{openState: openState{Cut: c.Early}, sealedState: blocks, annexState: annexState{Annexes: c.Annexes}, Catalog: c.Encode()}.encode()
}

// CatalogOf returns the catalog in a checkpoint's state, and opens no file. A state of the first release gives an empty catalog.
func CatalogOf(state []byte, dir string) (*catalog.Catalog, error) {
	saved, err := decodeManifest(state, dir)
	if err != nil {
		return nil, err
	}
	return catalog.Decode(saved.Catalog)
}

// HasPoints reports whether a file of an engine's folder, finished or not, has the values of points, by its name.
func HasPoints(name string) bool {
	return catalog.IsBlock(name) || catalog.IsAnnex(name) || strings.HasPrefix(name, "run-")
}

// IsRunFrom reports whether a file is a whole run that has no point before some time.
func IsRunFrom(fs disk.FS, file string, from int64) bool {
	files := held.Opener{FS: fs, Dir: path.Dir(file)}
	defer files.Release()
	_, r, err := held.Open(&files, path.Base(file), run.OpenBounds)
	return err == nil && r.First >= from
}
