package consensus

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// A frame holds the Raft messages of all the groups that two nodes share. It is written by hand so that
// entries are sent from, and kept in, the buffers that they came in. docs/formats/consensus.md draws it.

const (
	frameVersion = 6
	// inlineBytes is the size up to which copying an entry costs less than a part of its own.
	inlineBytes = 1024
	// frameBytes is the size at which a frame is sent without waiting for the flush.
	frameBytes = 4 << 20
)

var errBadFrame = errors.New("a Raft frame is malformed")

// peerMessages are the kinds that one member sends to another.
var peerMessages = []pb.MessageType{
	pb.MsgApp, pb.MsgAppResp, pb.MsgHeartbeat, pb.MsgHeartbeatResp, pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote,
	pb.MsgVoteResp, pb.MsgSnap, pb.MsgTransferLeader, pb.MsgTimeoutNow, pb.MsgReadIndex, pb.MsgReadIndexResp,
}

// frame collects the messages for one node.
type frame struct {
	addr  string
	parts [][]byte
	tail  []byte
	size  int
}

func (f *frame) numbers(values ...uint64) {
	for _, v := range values {
		f.tail = binary.AppendUvarint(f.tail, v)
	}
}

func (f *frame) bytes(data []byte) {
	f.numbers(uint64(len(data)))
	f.size += len(data)
	if len(data) <= inlineBytes {
		f.tail = append(f.tail, data...)
	} else {
		f.parts, f.tail = append(f.parts, f.tail, data), f.tail[len(f.tail):]
	}
}

func flag(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

func (f *frame) add(group timeline.GroupID, m *pb.Message, a remark) {
	index, logTerm := m.GetIndex(), m.GetLogTerm()
	if m.GetType() == pb.MsgSnap {
		index, logTerm = m.GetSnapshot().GetMetadata().GetIndex(), m.GetSnapshot().GetMetadata().GetTerm()
	}
	f.numbers(uint64(group), uint64(m.GetType()), m.GetTo(), m.GetFrom(), m.GetTerm(), logTerm, index,
		m.GetCommit(), flag(m.GetReject()), m.GetRejectHint(), uint64(len(m.Entries)))
	for _, e := range m.Entries {
		f.numbers(e.GetIndex(), e.GetTerm(), uint64(e.GetType()))
		f.bytes(e.Data)
	}
	f.bytes(m.Context)
	f.numbers(uint64(a.standing), uint64(a.cover), a.word(), uint64(a.delay.Milliseconds())|a.addition()<<additionShift, uint64(a.queued.Milliseconds()))
	f.numbers(a.saved, a.tally, a.round, a.following, uint64(len(a.lineage)))
	for _, r := range a.lineage {
		f.numbers(r.ID, r.Term, r.First)
	}
}

// word packs the remark's flags and small fields into one number.
func (a remark) word() uint64 {
	return flag(a.coverSilent) | flag(a.stuck)<<1 | uint64(a.room)<<2 | uint64(a.crowding)<<4 | flag(a.sought)<<6 |
		flag(a.willing)<<7 | flag(a.isolated)<<8 | flag(a.needsRelief)<<9 | a.bulk<<11
}

// Programs before cluster format 5 read only the bits of a remark's delay below additionShift.
const additionShift = 32

// addition packs the fields that format 5 has added.
func (a remark) addition() uint64 {
	return flag(a.shaky) | flag(a.bid.wary)<<1 | uint64(a.spare)<<2 | uint64(a.bid.spare)<<9 | flag(a.bid.readying)<<16 | flag(a.bid.lastResort)<<17 |
		flag(a.starved)<<18 | a.bid.leads<<19
}

func (a *remark) readAddition(bits uint64) {
	a.shaky, a.spare, a.starved = bits&1 != 0, spare(bits>>2&127), bits>>18&1 != 0
	a.bid = bid{spare: spare(bits >> 9 & 127), wary: bits&2 != 0, readying: bits>>16&1 != 0, lastResort: bits>>17&1 != 0, leads: bits >> 19}
}

func (f *frame) finish(mark cluster.Mark) [][]byte {
	head := frame{tail: make([]byte, 0, 41)}
	head.numbers(frameVersion, mark.Disk, mark.Boot, mark.Nonce, mark.Synced)
	return slices.Concat([][]byte{head.tail}, f.parts, [][]byte{f.tail})
}

func readMessage(r *varint.Reader) (timeline.GroupID, *pb.Message, remark) {
	n := new([11]uint64)
	for i := range n {
		n[i] = r.Uint()
	}
	m := &pb.Message{
		Type: pb.MessageType(n[1]).Enum(), To: &n[2], From: &n[3], Term: &n[4], LogTerm: &n[5], Index: &n[6],
		Commit: &n[7], Reject: new(n[8] == 1), RejectHint: &n[9],
	}
	for i := uint64(0); i < n[10] && !r.Bad; i++ {
		m.Entries = append(m.Entries, &pb.Entry{
			Index: new(r.Uint()), Term: new(r.Uint()), Type: pb.EntryType(r.Uint()).Enum(), Data: r.Bytes(),
		})
	}
	m.Context = r.Bytes()
	a := remark{standing: standing(r.Uint()), cover: standing(r.Uint())}
	word := r.Uint()
	a.coverSilent, a.stuck, a.room = word&1 != 0, word&2 != 0, room(word>>2&3)
	a.crowding, a.sought, a.bulk = Crowding(word>>4&3), word>>6&1 != 0, word>>11
	a.willing, a.isolated, a.needsRelief = word>>7&1 != 0, word>>8&1 != 0, word>>9&1 != 0
	delay := r.Uint()
	a.delay = time.Duration(uint32(delay)) * time.Millisecond
	a.readAddition(delay >> additionShift)
	a.queued = time.Duration(uint32(r.Uint())) * time.Millisecond
	a.saved, a.tally, a.round, a.following = r.Uint(), r.Uint(), r.Uint(), r.Uint()
	for range r.Below(durable.MaxLineage + 1) {
		a.lineage = append(a.lineage, durable.Leadership{ID: r.Uint(), Term: r.Uint(), First: r.Uint()})
	}
	r.Bad = r.Bad || !slices.Contains(peerMessages, m.GetType()) || max(a.standing, a.cover) > current
	return timeline.GroupID(n[0]), m, a
}

// readFrame passes on the sender's mark, and then each of its messages.
func readFrame(data []byte, noteMark func(cluster.Mark), take func(timeline.GroupID, *pb.Message, remark)) error {
	r := varint.Reader{Rest: data}
	version := r.Uint()
	mark := cluster.Mark{Disk: r.Uint(), Boot: r.Uint(), Nonce: r.Uint(), Synced: r.Uint()}
	if r.Bad || version != frameVersion {
		return errBadFrame
	}
	noteMark(mark)
	for len(r.Rest) > 0 {
		group, m, a := readMessage(&r)
		if r.Bad {
			return errBadFrame
		}
		take(group, m, a)
	}
	return nil
}

// outbox keeps messages in the order in which they were made, until the task that made them flushes.
type outbox struct {
	mu     sync.Mutex
	frames []frame
	held   bool // a call of Together is delaying the flush
	// sending is set while a task is in flush. spent is the list that it last sent, for reuse.
	sending bool
	spent   []frame
}

// Together runs work, which must not block, and then sends what the replicas have made in one frame for each peer.
// If calls overlap, the first to end sends everything. Waiting for the last could silence a busy node for good.
func (h *Host) Together(work func()) {
	h.outbox.hold(true)
	work()
	h.outbox.hold(false)
	h.flush()
}

func (o *outbox) hold(held bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.held = held
}

func (r *Replica) send(m *pb.Message) {
	h := r.host
	addr := h.addressOf(r.Group, m.GetTo())
	if addr == "" || addr == h.Endpoint.Addr() {
		return
	}
	if m.GetType() == pb.MsgApp {
		assume(checkOutgoing(m.Entries, r.log, r.lineage.Newest()))
	}
	h.outbox.mu.Lock()
	i := slices.IndexFunc(h.outbox.frames, func(f frame) bool { return f.addr == addr })
	if i < 0 {
		i = len(h.outbox.frames)
		h.outbox.frames = append(h.outbox.frames, frame{addr: addr, tail: make([]byte, 0, 128)})
	}
	h.outbox.frames[i].add(r.Group, m, r.remarkFor(m))
	full := h.outbox.frames[i].size >= frameBytes
	h.outbox.mu.Unlock()
	if full {
		h.flush()
	}
}

// flush sends what has been made, unless another task is sending, which then sees to that too. A send can lose the task its core, so
// no lock is held meanwhile: replicas add to the outbox with their own locks held.
func (h *Host) flush() {
	o := &h.outbox
	o.mu.Lock()
	if o.held || o.sending || len(o.frames) == 0 {
		o.mu.Unlock()
		return
	}
	frames := o.frames
	o.frames, o.sending = o.spent, true
	o.mu.Unlock()
	for i := range frames {
		h.Endpoint.Send(frames[i].addr, rpc.KindRaft, frames[i].finish(h.Mark())...)
	}
	clear(frames)
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.spent, o.sending = frames[:0], false; len(o.frames) > 0 && !o.held {
		h.Runtime.Go(h.flush) // The caller has work of its own.
	}
}

func (h *Host) receive(req *rpc.Request) {
	age := req.Age()
	err := readFrame(req.Body, h.NoteMark, func(group timeline.GroupID, m *pb.Message, a remark) {
		if group == cluster.ControlGroup && req.Sender().Has(rpc.Control) {
			h.controlPeer.Store(new(req.From))
		}
		if r := h.Replica(group); r != nil && r.ID == m.GetTo() && req.Sender().Has(roleIn(group)) {
			if a.queued > 0 {
				h.uplink.NoteQueue(a.queued)
			}
			h.learnAddress(group, m.GetFrom(), req.From)
			r.step(m, a, req.From, age)
		}
	})
	if err != nil {
		h.Log.Warn("dropped a frame", "from", req.From, "error", err)
	}
	h.flush()
}

// roleIn returns the role that a node needs to take part in a group.
func roleIn(group timeline.GroupID) rpc.Roles {
	if group == cluster.ControlGroup {
		return rpc.Control
	}
	return rpc.Store
}
