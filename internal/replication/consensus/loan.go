package consensus

import (
	"path"
	"sync"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A copy takes longer than a busy replica keeps a checkpoint, so it would chase one after another. The replica therefore holds
// the files open for a new member, which can read them even once they are removed.

// loans are the checkpoints that a node's replicas have lent, one for each member that copies.
type loans struct {
	mu   sync.Mutex
	held map[peerRequest]*loan
}

type loan struct {
	files map[string]disk.File
	used  bool // since the last look
}

// lend keeps the files of cp readable for a peer, until it takes another loan or stops reading.
func (h *Host) lend(r *Replica, peer peerRequest, cp durable.Checkpoint) {
	l := &loan{files: map[string]disk.File{}}
	for _, name := range cp.Files {
		// A file that has gone already fails the copy, which then asks for a newer checkpoint.
		if file, err := h.FS.Open(path.Join(r.dir, name)); err == nil {
			l.files[name] = file
		}
	}
	h.loans.put(peer, l)
	h.Runtime.Go(func() {
		for used := true; used; used = h.loans.renew(peer, l) {
			sched.Sleep(h.Runtime, copyTimeout)
		}
		for _, name := range cp.Files {
			if file := l.files[name]; file != nil {
				_ = file.Close()
			}
		}
	})
}

func (s *loans) put(peer peerRequest, l *loan) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		s.held = map[peerRequest]*loan{}
	}
	s.held[peer] = l
}

// renew reports whether a loan has been used since the last call, and ends it if not.
func (s *loans) renew(peer peerRequest, l *loan) (used bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	used, l.used = l.used, false
	if !used && s.held[peer] == l {
		delete(s.held, peer)
	}
	return used
}

// file returns a file that is lent to a peer, or nil. It stays open for at least copyTimeout.
func (s *loans) file(peer peerRequest, name string) disk.File {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.held[peer]
	if l == nil || l.files[name] == nil {
		return nil
	}
	l.used = true
	return l.files[name]
}
