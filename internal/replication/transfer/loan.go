package transfer

import (
	"path"
	"sync"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A copy takes longer than a busy replica keeps a checkpoint, so it would chase one after another. The replica therefore holds
// the files open for a new member, which can read them even once they are removed.

// loans are the checkpoints that a node's replicas have lent, one for each member that copies.
type loans struct {
	mu   sync.Mutex
	held map[Caller]*loan
}

type loan struct {
	files map[string]disk.File
	used  bool // since the last look
}

// Lend keeps some files of a folder readable for a peer, until it takes another loan or stops reading.
func (s *Server) Lend(peer Caller, dir string, names []string) {
	l := &loan{files: map[string]disk.File{}}
	for _, name := range names {
		// A file that has gone already fails the copy, which then asks for a newer checkpoint.
		if file, err := s.FS.Open(path.Join(dir, name)); err == nil {
			l.files[name] = file
		}
	}
	s.loans.put(peer, l)
	s.Runtime.Go(func() {
		for used := true; used; used = s.loans.renew(peer, l) {
			sched.Sleep(s.Runtime, Timeout)
		}
		for _, name := range names {
			if file := l.files[name]; file != nil {
				_ = file.Close()
			}
		}
	})
}

func (s *loans) put(peer Caller, l *loan) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		s.held = map[Caller]*loan{}
	}
	s.held[peer] = l
}

// renew reports whether a loan has been used since the last call, and ends it if not.
func (s *loans) renew(peer Caller, l *loan) (used bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	used, l.used = l.used, false
	if !used && s.held[peer] == l {
		delete(s.held, peer)
	}
	return used
}

// file returns a file that is lent to a peer, or nil. It stays open for at least Timeout.
func (s *loans) file(peer Caller, name string) disk.File {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.held[peer]
	if l == nil || l.files[name] == nil {
		return nil
	}
	l.used = true
	return l.files[name]
}
