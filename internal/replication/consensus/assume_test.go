package consensus

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
)

func TestBreachesOfWhatIsAssumedOfTheLibraryAreSeen(t *testing.T) {
	// The log has entries 11 and 12 of term 2. Entry 13, which begins a leadership, has yet to be queued.
	log := &raftLog{base: 10, slots: []slot{{term: 2, size: 4}, {term: 2}}}
	entry := func(index, term uint64, kind pb.EntryType, data string) *pb.Entry {
		return &pb.Entry{Index: &index, Term: &term, Type: kind.Enum(), Data: []byte(data)}
	}
	sent := func(e *pb.Entry) error { return checkOutgoing([]*pb.Entry{e}, log, durable.Leadership{First: 13}) }
	for name, c := range map[string]struct {
		err    error
		breach bool
	}{
		"an entry with its data":       {sent(entry(11, 2, pb.EntryNormal, "data")), false},
		"an entry without it":          {sent(entry(11, 2, pb.EntryNormal, "")), true},
		"an entry that has none":       {sent(entry(12, 2, pb.EntryNormal, "")), false},
		"a leadership with its id":     {sent(entry(13, 3, durable.EntryLeadership, "12345678")), false},
		"a leadership without it":      {sent(entry(13, 3, pb.EntryNormal, "")), true},
		"the next commit":              {checkCommitted(entry(11, 2, pb.EntryNormal, ""), 10, log), false},
		"a commit that skips an entry": {checkCommitted(entry(12, 2, pb.EntryNormal, ""), 10, log), true},
		"a commit of another term":     {checkCommitted(entry(11, 1, pb.EntryNormal, ""), 10, log), true},
		"a commit beyond the log":      {checkCommitted(entry(13, 3, pb.EntryNormal, ""), 12, log), true},
	} {
		if (c.err != nil) != c.breach {
			t.Errorf("%s: the check returned %v", name, c.err)
		}
	}
}
