package consensus

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// falseMessages are well-formed, and no member of this program sends them. Each gets its sender, its receiver and their term.
var falseMessages = map[string]func(last, term uint64) *pb.Message{
	"an acknowledgment beyond the log": func(last, _ uint64) *pb.Message {
		return &pb.Message{Type: pb.MsgAppResp.Enum(), Index: new(last + 100)}
	},
	"entries out of order": func(last, term uint64) *pb.Message {
		return &pb.Message{Type: pb.MsgApp.Enum(), Index: &last, LogTerm: &term, Entries: []*pb.Entry{{Index: new(last + 9), Term: &term}}}
	},
	"an entry in place of a committed one": func(last, term uint64) *pb.Message {
		return &pb.Message{Type: pb.MsgApp.Enum(), Index: &last, LogTerm: &term, Entries: []*pb.Entry{{Index: new(uint64(2)), Term: new(term + 1)}}}
	},
	"a change of members that makes no sense": func(last, term uint64) *pb.Message {
		return &pb.Message{Type: pb.MsgApp.Enum(), Index: &last, LogTerm: &term, Commit: new(last + 1),
			Entries: []*pb.Entry{{Index: new(last + 1), Term: &term, Type: pb.EntryConfChange.Enum()}}}
	},
	"a request for the lead": func(uint64, uint64) *pb.Message {
		return &pb.Message{Type: pb.MsgTransferLeader.Enum()}
	},
	"a message from the receiver itself": func(uint64, uint64) *pb.Message {
		return &pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(2))}
	},
	"a read without its number": func(uint64, uint64) *pb.Message {
		return &pb.Message{Type: pb.MsgReadIndex.Enum(), Term: new(uint64(0))}
	},
	"a short confirmation of a read": func(uint64, uint64) *pb.Message {
		return &pb.Message{Type: pb.MsgHeartbeatResp.Enum(), Context: []byte{1}}
	},
}

func TestAFalseMessageEndsNoNode(t *testing.T) {
	for name, build := range falseMessages {
		t.Run(name, func(t *testing.T) {
			runTrio(t, 1, func(g *trio) {
				g.write(time.Second)
				for to, from := range []uint64{2, 1} { // the leader, and a follower
					r := g.replica(to)
					m := build(r.log.last(), r.hard.Term)
					if m.To = &r.ID; m.From == nil {
						m.From = &from
					}
					if m.Term == nil {
						m.Term = new(r.hard.Term)
					}
					g.processes[to].Go(func() { r.step(m, remark{following: r.following}, "a", 0) })
				}
				if longest := g.write(3 * time.Second); longest > 2*time.Second || g.read(0) != g.acked || g.read(1) != g.acked {
					t.Errorf("writes stopped for %v, and of %d entries the replicas show %d and %d", longest, g.acked, g.read(0), g.read(1))
				}
			})
		})
	}
}
