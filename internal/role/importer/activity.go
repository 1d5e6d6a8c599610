package importer

import (
	"maps"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/control/editlog"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// reports holds when this router last told others that each edit or piece is getting calls. The zero reports is ready.
type reports[Key comparable] struct {
	mu   sync.Mutex
	sent map[Key]time.Duration
}

// due reports whether they should be told of one again, and then counts it as told.
func (r *reports[Key]) due(key Key, now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sent == nil {
		r.sent = map[Key]time.Duration{}
	}
	maps.DeleteFunc(r.sent, func(_ Key, at time.Duration) bool { return now-at >= editlog.ReportPause })
	_, lately := r.sent[key]
	if !lately {
		r.sent[key] = now
	}
	return !lately
}

// keepPiece keeps the leaders from taking a piece for abandoned. One that is sent slowly in order of meter brings most of them nothing for long.
func (s *Service) keepPiece(id PieceID) {
	if rt := s.agent.Runtime; s.pieces.due(id, rt.Elapsed()) {
		rt.Go(func() { s.callEach(s.allHolders(), PieceCall{PieceID: id, Verb: Ask}) })
	}
}

// running returns an edit's record as edits.Service.Running does, and keeps control from taking the edit for abandoned.
// It does not wait for control, since an import goes on without it.
func (s *Service) running(number uint64) (*cluster.Edit, error) {
	edit, err := s.edits().Running(number)
	if rt := s.agent.Runtime; err == nil && s.reports.due(number, rt.Elapsed()) {
		rt.Go(func() { _ = s.agent.As(s.token).ContinueEdit(number) }) // A later call sends another.
	}
	return edit, err
}

// CheckOwner fails if an edit is on record under another token than the one with some name.
func (s *Service) CheckOwner(number uint64, name string) error {
	edit, err := s.edits().Running(number)
	switch {
	case edit == nil:
		return err
	case edit.Token != name && edit.Token != "" && name != "":
		return rpc.Errorf(rpc.Denied, "edit %d is on record under the token %q; begin one of your own, with another request_id", number, edit.Token)
	}
	return nil
}
