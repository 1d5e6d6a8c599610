package transfer

import (
	"path"
	"sync"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Copying a checkpoint can take longer than a busy replica keeps it, so a new member would chase one after another. The server
// therefore pins the files for that member: it holds them open, so that they can be read even after they are removed.

// pins has the pinned files of each member that is copying.
type pins struct {
	mu   sync.Mutex
	held map[Caller]*pin
}

type pin struct {
	files map[string]disk.File
	used  bool // since the last call of renew
}

// Pin keeps some files of a folder readable for a peer, until the next Pin for that peer or until it stops reading them.
func (s *Server) Pin(peer Caller, dir string, names []string) {
	p := &pin{files: map[string]disk.File{}}
	for _, name := range names {
		// A file that has gone already fails the copy, which then asks for a newer checkpoint.
		if file, err := s.FS.Open(path.Join(dir, name)); err == nil {
			p.files[name] = file
		}
	}
	s.pins.put(peer, p)
	s.Runtime.Go(func() {
		for used := true; used; used = s.pins.renew(peer, p) {
			sched.Sleep(s.Runtime, Timeout)
		}
		for _, name := range names {
			if file := p.files[name]; file != nil {
				_ = file.Close()
			}
		}
	})
}

func (s *pins) put(peer Caller, p *pin) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		s.held = map[Caller]*pin{}
	}
	s.held[peer] = p
}

// renew reports whether a pin has been used since the last call, and ends it if not.
func (s *pins) renew(peer Caller, p *pin) (used bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	used, p.used = p.used, false
	if !used && s.held[peer] == p {
		delete(s.held, peer)
	}
	return used
}

// file returns a file that is pinned for a peer, or nil. It stays open for at least Timeout.
func (s *pins) file(peer Caller, name string) disk.File {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.held[peer]
	if p == nil || p.files[name] == nil {
		return nil
	}
	p.used = true
	return p.files[name]
}
