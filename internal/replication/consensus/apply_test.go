package consensus

import (
	"log/slog"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

const crowdedAt = 10

// hoarder counts its entries, and cannot write a checkpoint while it is stalled.
type hoarder struct {
	rt               sched.Runtime
	applied, unsaved int
	stalled          bool
}

func (m *hoarder) Apply([]byte) ([]byte, int, error) {
	m.applied, m.unsaved = m.applied+1, m.unsaved+1
	return nil, 1, nil
}

func (m *hoarder) WantsCheckpoint() bool { return m.unsaved > 0 }
func (m *hoarder) Crowded() bool         { return m.unsaved >= crowdedAt }
func (m *hoarder) Commit()               {}
func (m *hoarder) Close()                {}

func (m *hoarder) Freeze() Frozen {
	m.unsaved = 0
	return m
}

func (m *hoarder) Write() (state []byte, files []string, err error) {
	for m.stalled {
		sched.Sleep(m.rt, time.Second)
	}
	return []byte("state"), nil, nil
}

// neverGrown stands in for a control that knows of no further members.
func neverGrown(timeline.GroupID) Listing { return Listing{Confirmed: true} }

// leadAlone returns the only replica of a group, once it leads.
func leadAlone(w *sim.World, m Machine) *Replica {
	h, err := Open(Config{
		Name: "n", Runtime: w, FS: w.FS(), Endpoint: rpc.NewEndpoint(w, w.Network()), Log: slog.New(slog.DiscardHandler), Fatal: w.Fail,
		NewestView: cluster.EmptyView, ListMembers: neverGrown,
		OpenMachine: func(*Replica, string, []byte) (Machine, error) { return m, nil },
	})
	if err != nil {
		w.Fail(err)
	}
	h.Start(cluster.EmptyView(), nil)
	h.Follow(&cluster.View{
		Cluster: "c", Revision: 1, Nodes: []cluster.Node{{Identity: cluster.Identity{Name: "n", Disk: h.Disk()}}},
		Groups: []cluster.Group{{Members: []cluster.Member{{Replica: 1, Node: "n", Disk: h.Disk()}}, Founders: []uint64{1}}},
	})
	w.Sleep(2 * time.Second)
	return h.Replica(0)
}

// plodder takes half a second for each entry.
type plodder struct{ hoarder }

func (m *plodder) Apply([]byte) ([]byte, int, error) {
	sched.Sleep(m.rt, 500*time.Millisecond)
	return nil, 1, nil
}

func TestALeaderThatAppliesSlowlyTakesOnlyWhatItCanAnswerSoon(t *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		r, answered, longest := leadAlone(w, &plodder{hoarder{rt: w}}), 0, time.Duration(0)
		for range 240 {
			sent := w.Elapsed()
			_ = r.Propose([]byte("small"), func([]byte, error) { answered, longest = answered+1, max(longest, w.Elapsed()-sent) })
			w.Sleep(250 * time.Millisecond)
		}
		if answered < 110 || longest > 3*time.Second {
			t.Errorf("in a minute %d proposals were answered, one after %v", answered, longest)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestACrowdedMachineWaitsForItsCheckpointAndTheLeaderRefuses(t *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		m := &hoarder{rt: w, stalled: true}
		r, taken, answered := leadAlone(w, m), 0, 0
		var refusal error
		for ; taken < 200; taken++ {
			if refusal = r.Propose(make([]byte, 256<<10), func([]byte, error) { answered++ }); refusal != nil {
				break
			}
			w.Sleep(50 * time.Millisecond)
		}
		if rpc.CodeOf(refusal) != rpc.Overloaded || m.unsaved != crowdedAt {
			t.Errorf("%d entries wait in memory, and the last proposal got %v", m.unsaved, refusal)
		}
		m.stalled = false
		if w.Sleep(2 * time.Second); m.applied != taken || answered != taken {
			t.Errorf("of %d entries, %d were applied and %d answered", taken, m.applied, answered)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
