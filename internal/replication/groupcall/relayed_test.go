package groupcall

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// relayingView has one group on the store s, and enough routers for relays.
func relayingView(t *testing.T) *cluster.View {
	view := &cluster.View{Format: cluster.NewestFormat, Revision: 1, Groups: []cluster.Group{{}, {ID: 1, Members: []cluster.Member{{Node: "s"}}}}}
	for i := range 16 {
		name := fmt.Sprintf("r%02d", i)
		view.Nodes = append(view.Nodes, cluster.Node{Identity: cluster.Identity{Name: name, Addr: name, Roles: []cluster.Role{cluster.Router}}})
	}
	view.Nodes = append(view.Nodes, cluster.Node{Identity: cluster.Identity{Name: "s", Addr: "s", Roles: []cluster.Role{cluster.Store}}})
	var err error
	if view.Timeline, err = new(timeline.Timeline).Append(timeline.Scheme{Version: 1, Begins: []timeline.Partition{{ID: 1, Group: 1}}}); err != nil {
		t.Fatal(err)
	}
	return view
}

// The store takes a relayed write, whose answer is lost. It then refuses the attempt that comes by another way.
func TestAPointThatALostRelayStoredIsNeverCalledUnstored(t *testing.T) {
	answer := func(outcome point.Outcome) []byte {
		return append(batch.Answer{Points: 1, Credit: 1, Outcomes: []byte{byte(outcome)}}.Append(nil), make([]byte, cluster.StampBytes)...)
	}
	for _, refusal := range []error{nil, rpc.Errorf(rpc.Overloaded, "full"), rpc.Errorf(rpc.Unsure, "behind")} {
		err := sim.Run(1, func(w *sim.World) {
			view, callers := relayingView(t), map[string]*Caller{}
			for _, node := range view.Nodes {
				process := w.NewMachine(node.Addr).Boot()
				callers[node.Addr] = New(process, rpc.NewEndpoint(process, process.Network()), withoutControl{view})
			}
			sender, attempts := callers["r15"], 0
			callers["s"].endpoint.Handle(rpc.KindWrite, func(req *rpc.Request) {
				if attempts++; attempts > 1 {
					req.Reply(answer(point.TooOld), refusal)
				} else if relay := req.Carrier(); relay == "" || relay == "r15" {
					t.Error("the first attempt went through no other router")
				} else {
					w.Cut(relay, "r15")
					req.Reply(answer(0), nil)
				}
			})
			sender.endpoint.Beat().Strike()
			reply, err := sender.CallGroup(1, rpc.KindWrite, 3*time.Second, []byte("a point"))
			got, _ := batch.ReadAnswer(reply)
			isUnknown := rpc.CodeOf(err) == rpc.Failed || err == nil && string(got.Outcomes) == string(byte(point.Unavailable))
			if attempts != 2 || !isUnknown {
				t.Errorf("after %d attempts, of which the last got %v, the outcomes are %v: %v", attempts, refusal, got.Outcomes, err)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestAProbeThatIsGivenLittleTimeDoesNotMakeAStoreSilent(t *testing.T) {
	for timeout, wantSilent := range map[time.Duration]bool{ScoutTime / 4: false, 2 * ScoutTime: true} {
		err := sim.Run(1, func(w *sim.World) {
			store, router := w.NewMachine("s").Boot(), w.NewMachine("r00").Boot()
			rpc.NewEndpoint(store, store.Network()).Handle(rpc.KindProbe, func(*rpc.Request) {})
			c := New(router, rpc.NewEndpoint(router, router.Network()), withoutControl{relayingView(t)})
			c.health.note("r01", rpc.KindProbe, nil) // A router that reaches nobody blames nobody.
			_, _ = c.CallGroup(1, rpc.KindProbe, timeout)
			if silent := c.SilentStores(); (len(silent) > 0) != wantSilent {
				t.Errorf("after %v, %v are silent", timeout, silent)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
