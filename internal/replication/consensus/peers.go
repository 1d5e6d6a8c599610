package consensus

import (
	"cmp"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
)

// peers is what a replica knows of each member of its group, from the remark on that member's last message. Asked about the
// replica itself, it answers with its own node's present state. It reads no clock and takes no lock.
type peers struct {
	self    uint64
	control bool // the group is control's
	node    diskState
	now     uint64 // in ticks
	heard   map[uint64]heard
	broken  map[uint64]bool   // the connection has broken since the last message
	ackedAt map[uint64]uint64 // by follower, the tick in which it last acknowledged entries
}

// diskState is the present state of the node's own disk.
type diskState interface {
	room() room
	logStuck() bool
}

// heard is a peer's last remark, and the tick in which it came.
type heard struct {
	remark
	at uint64
	// distance is the shortest transit time that the peer's messages have lately had. heldUp is how much longer the
	// last one took, until takeQueued clears it.
	distance, heldUp time.Duration
	outward          time.Duration // the last queued that the peer has said
}

func newPeers(self uint64, control bool, node diskState) peers {
	return peers{self: self, control: control, node: node, heard: map[uint64]heard{}, ackedAt: map[uint64]uint64{}, broken: map[uint64]bool{}}
}

// hear records the remark of a message that was sent age ago, and returns how much longer than usual the message took.
func (p *peers) hear(from uint64, a remark, age time.Duration) time.Duration {
	const creep = 100 * time.Microsecond // a tick, since routes and the beat change
	distance := age
	if last, ever := p.heard[from]; ever {
		distance = min(age, last.distance+creep*time.Duration(p.now-last.at))
	}
	p.heard[from] = heard{a, p.now, distance, age - distance + time.Millisecond, cmp.Or(a.queued, p.heard[from].outward)}
	delete(p.broken, from)
	return p.heard[from].heldUp
}

// takeQueued returns how long a peer's last message was held up, for remark.queued. It then returns 0 until the next
// message.
func (p *peers) takeQueued(id uint64) time.Duration {
	last := p.heard[id]
	if last.heldUp > 0 {
		p.heard[id] = heard{last.remark, last.at, last.distance, 0, last.outward}
	}
	return last.heldUp
}

// heldUpFor returns how long this replica's messages have lately been held up on their way to a peer.
func (p *peers) heldUpFor(id uint64) time.Duration { return p.heard[id].outward }

func (p *peers) disconnect(id uint64) { p.broken[id] = true }

// disconnected reports whether the connection to a peer has broken since its last message, as it does when its process ends.
func (p *peers) disconnected(id uint64) bool { return p.broken[id] }

func (p *peers) noteAck(follower uint64) { p.ackedAt[follower] = p.now }

// acknowledges reports whether a follower has acknowledged entries within an election timeout.
func (p *peers) acknowledges(id uint64) bool { return p.now <= p.ackedAt[id]+electionTicks }

// said returns a peer's last remark however old it is, or the zero one.
func (p *peers) said(id uint64) remark { return p.heard[id].remark }

// quietFor returns for how many ticks a peer has sent nothing.
func (p *peers) quietFor(id uint64) uint64 { return p.now - p.heard[id].at }

// silent reports whether a peer has never been heard, or not for an election timeout.
func (p *peers) silent(id uint64) bool {
	_, ever := p.heard[id]
	return id != p.self && (!ever || p.quietFor(id) > electionTicks)
}

// isolated reports whether a leader has heard no majority for doubtTicks.
func (p *peers) isolated(members durable.Membership) bool {
	return !members.Majority(func(id uint64) bool { return id == p.self || p.quietFor(id) < doubtTicks })
}

// isolatedFor returns for how many ticks, up to stillTicks, the replica has heard no majority.
func (p *peers) isolatedFor(members durable.Membership) (ticks uint64) {
	for ticks < stillTicks && !members.Majority(func(id uint64) bool { return id == p.self || p.quietFor(id) <= ticks }) {
		ticks++
	}
	return ticks
}

// standing returns another member's standing. One that has fallen silent is unfit.
func (p *peers) standing(id uint64) standing {
	if p.silent(id) {
		return unfit
	}
	return p.heard[id].standing
}

// stuck reports whether a member's log takes no writes. Such a member still answers heartbeats, so that reads go on.
func (p *peers) stuck(id uint64) bool {
	if id == p.self {
		return p.node.logStuck()
	}
	return p.heard[id].stuck
}

// logs reports whether a member answers, and its log takes writes.
func (p *peers) logs(id uint64) bool { return !p.silent(id) && !p.stuck(id) }

func (p *peers) room(id uint64) room {
	if id == p.self {
		return p.node.room()
	}
	return p.heard[id].room
}

// isOverfull reports whether a member's disk is overfull, so that its group may stop sending it entries. It is always false
// in the control group, whose entries take almost no space.
func (p *peers) isOverfull(id uint64) bool { return !p.control && p.room(id) == overfull }

// paralysed reports whether some voter's log is stuck, and the members that can still log are not a majority.
func (p *peers) paralysed(members durable.Membership) bool {
	return !members.Majority(p.logs) && slices.ContainsFunc(members.Voting(), p.stuck)
}

// manageWithout reports whether most of the voters other than one have just been heard, and can log.
func (p *peers) manageWithout(voters []uint64, leaver uint64) bool {
	able := 0
	for _, id := range voters {
		if id != leaver && !p.stuck(id) && (id == p.self || p.quietFor(id) <= silentTicks) {
			able++
		}
	}
	return 2*able > len(voters)-1
}

// cover returns the best standing that a majority of the voters reaches when the voter without is left out. own is the
// leader's standing. coverSilent says that this majority is not current, but would be if its silent members counted.
func (p *peers) cover(voters []uint64, without uint64, own standing) (cover standing, coverSilent bool) {
	count, silent := [current + 1]int{}, 0
	for _, id := range voters {
		switch {
		case id == without:
		case id == p.self:
			count[own]++
		case p.silent(id):
			silent++
		default:
			count[p.heard[id].standing]++
		}
	}
	majority := len(voters)/2 + 1
	if count[current] >= majority {
		return current, false
	}
	if count[current]+count[behind] >= majority {
		cover = behind
	}
	return cover, count[current]+silent >= majority
}

// sought reports whether a caller has just asked a peer who leads.
func (p *peers) sought(id uint64) bool { return p.heard[id].sought && !p.silent(id) }

// needless reports whether a message to a data group's follower can be dropped, because that follower has just
// acknowledged entries and so both sides know that the other is alive. It applies to a heartbeat that confirms no read,
// and to the empty append that the library sends for each answer to a heartbeat while entries are on their way.
func (p *peers) needless(m *pb.Message) bool {
	asking := m.GetType() == pb.MsgHeartbeat && len(m.Context) == 0 || m.GetType() == pb.MsgApp && len(m.Entries) == 0
	at, ever := p.ackedAt[m.GetTo()]
	return asking && !p.control && ever && at+1 >= p.now
}
