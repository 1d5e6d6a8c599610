package consensus

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/glossary"
)

// A leader abridges its entries for the followers that say that they keep a glossary. A follower drops an entry that it cannot
// restore, so the library sends that again. An entry is abridged only the first time, and so a glossary can cost only time.

// abridgedEntry is the type, in a frame only, of an ordinary entry that has been abridged.
const abridgedEntry pb.EntryType = 64

const (
	// A follower begins a glossary while its node's machines need under glossaryFrom of what they may take, and keeps it up to
	// glossaryUntil. It is about a third of the size of its machine.
	glossaryFrom, glossaryUntil = 0.33, 0.4
	// One that is no longer wanted stays for glossaryTicks, for the entries that are on their way.
	glossaryTicks = 20
)

// abridger is what a leader has sent to each follower in its term. The replica's lock guards it.
type abridger struct{ sent map[uint64]*abridgement }

type abridgement struct {
	glossary.Record
	term, next uint64 // next is the first entry that has never been sent
}

// entriesFor returns the entries of an append as they are to be sent.
func (a *abridger) entriesFor(m *pb.Message, follower remark) []*pb.Entry {
	to := m.GetTo()
	if !follower.glossary {
		delete(a.sent, to)
	}
	if !follower.glossary || len(m.Entries) == 0 {
		return m.Entries
	}
	if a.sent == nil {
		a.sent = map[uint64]*abridgement{}
	}
	if a.sent[to] == nil || a.sent[to].term != m.GetTerm() {
		a.sent[to] = &abridgement{term: m.GetTerm()}
	}
	sent, entries := a.sent[to], make([]*pb.Entry, len(m.Entries))
	for i, e := range m.Entries {
		if entries[i] = e; e.GetIndex() < sent.next {
			sent.Record = glossary.Record{} // Something was lost, perhaps with ids in it.
			continue
		}
		if sent.next = e.GetIndex() + 1; e.GetType() != pb.EntryNormal {
			continue
		}
		if data := sent.Abridge(e.Data); data != nil {
			entries[i] = &pb.Entry{Index: e.Index, Term: e.Term, Type: abridgedEntry.Enum(), Data: data}
		}
	}
	return entries
}

// forget is for a follower that may have restarted.
func (a *abridger) forget(follower uint64) {
	if sent := a.sent[follower]; sent != nil {
		sent.Record = glossary.Record{}
	}
}

// restorer keeps a follower's glossary.
type restorer struct {
	// The replica's lock guards these.
	wanted   bool
	wantedAt uint64 // the last tick at which it was

	failedIn atomic.Uint64 // the last term in which an entry failed for a reason that may recur

	mu       sync.Mutex // is taken last
	open     bool
	glossary glossary.Glossary
}

// reviewGlossary is called at each tick, with the lock.
func (r *Replica) reviewGlossary() {
	s, h := &r.storage.restorer, r.host
	if !r.leading {
		r.storage.abridger = abridger{}
	}
	if m, open := r.machine.(bulky); open {
		share := glossaryFrom
		if s.wanted {
			share = glossaryUntil
		}
		s.wanted = float64(r.capacity.footing.all) < share*float64(m.MostBulk())
	}
	s.wanted = s.wanted && !r.leading && r.leader != 0 && s.failedIn.Load() != r.hard.Term &&
		h.view.Load().Format >= cluster.FormatGlossaries && !sameHost(h.addressOf(r.Group, r.leader), h.Endpoint.Addr())
	if s.wanted {
		s.wantedAt = r.ticks
	}
	if s.wanted != s.open && (s.wanted || r.ticks > s.wantedAt+glossaryTicks) {
		s.setOpen(s.wanted)
	}
}

// sameHost reports whether two nodes share a host, where a byte is too cheap to be worth a glossary's memory.
func sameHost(addr, other string) bool {
	port := strings.LastIndexByte(addr, ':')
	return port > 0 && strings.HasPrefix(other, addr[:port+1])
}

// setOpen needs the replica's lock.
func (s *restorer) setOpen(open bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open = open
	s.glossary.Free()
}

// restore makes a message's entries whole, and cuts them off at the first that it cannot.
func (r *Replica) restore(m *pb.Message) {
	for i, e := range m.Entries {
		if e.GetType() != abridgedEntry {
			continue
		}
		data, err := r.storage.restorer.restore(e.Data)
		if err != nil {
			if !errors.Is(err, glossary.ErrUnknown) && r.storage.restorer.failedIn.Swap(m.GetTerm()) != m.GetTerm() {
				r.logger.Warn("the replica does without a glossary of ids in this term", "error", err)
			}
			m.Entries = m.Entries[:i]
			return
		}
		e.Type, e.Data = pb.EntryNormal.Enum(), data
	}
}

func (s *restorer) restore(abridged []byte) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.open {
		return nil, glossary.ErrUnknown
	}
	return s.glossary.Restore(abridged)
}
