package consensus

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
)

func appendMessage(sizes ...int) *pb.Message {
	m := &pb.Message{
		Type: pb.MsgApp.Enum(), To: new(uint64(1) << 62), From: new(uint64(2)), Term: new(uint64(3)), LogTerm: new(uint64(4)),
		Index: new(uint64(5)), Commit: new(uint64(6)), Reject: new(true), RejectHint: new(uint64(7)), Context: []byte("read"),
	}
	for i, size := range sizes {
		m.Entries = append(m.Entries, &pb.Entry{
			Index: new(uint64(i)), Term: new(uint64(3)), Type: pb.EntryNormal.Enum(), Data: bytes.Repeat([]byte{byte(i + 1)}, size),
		})
	}
	return m
}

func remarkOf(i int) remark {
	return remark{
		standing: current, delay: time.Duration(i) * time.Second, cover: behind, coverSilent: i == 0, room: room(i % 3), stuck: i == 1,
		crowding: Crowding(i % 4), sought: i%3 == 0, willing: i%2 == 0, shaky: i == 1, isolated: i%2 == 1, bulk: uint64(i) << 20,
		saved: uint64(i), tally: 1 << 40, round: 77, following: 7, lineage: durable.Lineage{{ID: 7, Term: 3, First: 2}},
		queued: time.Millisecond, needsRelief: i == 1, starved: i == 2, spare: spare(50 * i % 101), bid: bid{spare(i), i == 0, uint64(i), i == 2, i == 1},
	}
}

func encodeFrame(mark cluster.Mark, messages ...*pb.Message) []byte {
	f := frame{tail: make([]byte, 0, 4096)}
	for i, m := range messages {
		f.add(timeline.GroupID(i), m, remarkOf(i))
	}
	return bytes.Join(f.finish(mark), nil)
}

func TestAFrameCarriesItsMarkAndMessages(t *testing.T) {
	mark := cluster.Mark{Disk: 1 << 63, Boot: 2, Nonce: 3, Synced: 4}
	sent := []*pb.Message{appendMessage(), appendMessage(1, inlineBytes, inlineBytes+1, 5, 1<<20), appendMessage(9)}
	var seen cluster.Mark
	var got []*pb.Message
	err := readFrame(encodeFrame(mark, sent...), func(m cluster.Mark) { seen = m }, func(group timeline.GroupID, m *pb.Message, a remark) {
		if int(group) != len(got) || !reflect.DeepEqual(a, remarkOf(len(got))) || !proto.Equal(m, sent[group]) {
			t.Errorf("message %d came changed, for group %d", len(got), group)
		}
		got = append(got, m)
	})
	if err != nil || seen != mark || len(got) != len(sent) {
		t.Errorf("got %d messages and the mark %+v: %v", len(got), seen, err)
	}
}

func FuzzFrame(f *testing.F) {
	f.Add(encodeFrame(cluster.Mark{Disk: 9}, appendMessage(3, 0, 40), appendMessage()))
	f.Fuzz(func(t *testing.T, data []byte) {
		carried := 0
		_ = readFrame(data, func(cluster.Mark) {}, func(_ timeline.GroupID, m *pb.Message, _ remark) {
			for _, e := range m.Entries {
				carried += 1 + len(e.Data)
			}
		})
		if carried > len(data) {
			t.Fatalf("%d bytes became %d", len(data), carried)
		}
	})
}
