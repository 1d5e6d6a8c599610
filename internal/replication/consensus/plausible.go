package consensus

import pb "go.etcd.io/raft/v3/raftpb"

// The library trusts its peers, and panics at a message that breaks its rules. These are the rules that one message can be held
// against. They guard against a peer's bug. A member that lies consistently can still mislead its group.

// plausible reports whether a member could have sent a message to the replica self, which has a term and a last index.
func plausible(m *pb.Message, self uint64, leading bool, term, last uint64) bool {
	if m.GetFrom() == 0 || m.GetFrom() == self {
		return false
	}
	switch m.GetType() {
	case pb.MsgReadIndex:
		// A follower would pass it on under the first sender's id, with its own remark. That sender asks again anyway.
		return leading && m.GetTerm() == 0 && len(m.Entries) == 1
	case pb.MsgTransferLeader:
		if !leading {
			return false
		}
	case pb.MsgApp:
		for i, e := range m.Entries {
			if _, wellMade := confChangeOf(e); !wellMade || e.GetIndex() != m.GetIndex()+1+uint64(i) || e.GetTerm() > m.GetTerm() {
				return false
			}
		}
	case pb.MsgAppResp:
		if !m.GetReject() && m.GetTerm() == term && leading && m.GetIndex() > last {
			return false
		}
	case pb.MsgHeartbeatResp:
		if len(m.Context) != 0 && len(m.Context) != 8 {
			return false
		}
	}
	return m.GetTerm() != 0
}
