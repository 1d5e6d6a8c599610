package consensus

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// The library would pass the request on under its first sender's id. The leader would take this follower's remark for that
// sender's, and so never send it the lineage that it needs to follow.
func TestAFollowerPassesOnNoRequestForAReadIndex(t *testing.T) {
	runTrio(t, 1, func(g *trio) {
		request := &pb.Message{Type: pb.MsgReadIndex.Enum(), From: new(uint64(3)), To: new(uint64(2)), Entries: []*pb.Entry{{Data: make([]byte, 8)}}}
		g.replica(1).step(request, remark{}, "c", 0)
		if frames := g.hosts[1].outbox.frames; len(frames) > 0 {
			t.Errorf("it sends a frame to %s", frames[0].addr)
		}
	})
}
