package importer

import (
	"maps"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/control/editlog"
)

// reports holds when this router last told control that each edit is getting calls.
type reports struct {
	mu   sync.Mutex
	sent map[uint64]time.Duration
}

// due reports whether control should be told of an edit again, and then counts it as told.
func (r *reports) due(number uint64, now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.sent, func(_ uint64, at time.Duration) bool { return now-at >= editlog.ReportPause })
	_, lately := r.sent[number]
	if !lately {
		r.sent[number] = now
	}
	return !lately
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
