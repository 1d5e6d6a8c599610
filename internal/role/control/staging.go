package control

import (
	"cmp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// A restored cluster's timeline comes in pieces, which wait in the machine. No view has any of it until one update takes it
// whole, so no node ever uses a partial timeline.

// stage commits one piece of the timeline. The groups must exist already, since their origins fix
// which timeline the piece may belong to.
func (l *leader) stage(restore *cluster.Restore) error {
	view := l.view()
	if err := checkRestore(view, restore); err != nil || view.Formed() {
		return err
	}
	encoded, err := encode(entry{Piece: restore.Piece})
	if err != nil {
		return err
	}
	refusal, err := l.replica.Commit(encoded, commitTimeout)
	if len(refusal) > 0 {
		return rpc.Errorf(rpc.Invalid, "the source's timeline is broken: %s", refusal)
	}
	return err
}

// applyPiece returns why a piece was refused, or nothing.
func (m *machine) applyPiece(view *cluster.View, p *cluster.Piece) []byte {
	if view.Formed() {
		return nil
	}
	if err := m.stage(p); err != nil {
		return []byte(err.Error())
	}
	return nil
}

// stage takes what is new of a piece. It folds the schemes as their source did, and so fills the archive.
func (m *machine) stage(p *cluster.Piece) error {
	line := cmp.Or(m.staged.Load(), &timeline.Timeline{})
	if p.Past != nil && line.Version() < p.Past.Version {
		line = timeline.Restore(p.Past)
	}
	line, err := line.Append(slices.DeleteFunc(slices.Clone(p.Schemes), func(s timeline.Scheme) bool { return s.Version <= line.Version() })...)
	for err == nil && line.Past().Version < p.Folded && len(line.Schemes()) > timeline.FoldStep {
		var entry shelved
		if entry, line, err = fold(line); err == nil {
			m.shelve(entry)
		}
	}
	if err == nil {
		m.staged.Store(line)
	}
	return err
}

// stagedPiece returns all that is staged, or nil.
func (m *machine) stagedPiece() *cluster.Piece {
	line := m.staged.Load()
	if line == nil {
		return nil
	}
	return &cluster.Piece{Past: line.Past(), Schemes: line.Schemes()}
}

// withStaged returns u with the staged timeline filled in, if one is staged and u names a version but carries no
// schemes.
func (m *machine) withStaged(u *cluster.Update) *cluster.Update {
	if p := m.stagedPiece(); p != nil && u.Clock.Version > 0 && len(u.Schemes) == 0 {
		u.Past, u.Schemes = p.Past, p.Schemes
	}
	return u
}
