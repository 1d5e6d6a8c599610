package groupcall

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
)

type withoutControl struct{ view *cluster.View }

func (v withoutControl) View() *cluster.View  { return v.view }
func (withoutControl) Overdue() bool          { return true }
func (withoutControl) ControlAddrs() []string { return []string{"a", "b", "c"} }

// Each call has time for one silent member, so the one that was last seen down only ever comes up at the start of a call.
func TestWithoutControlAMemberThatWasLastSeenDownIsStillTried(t *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		view := cluster.EmptyView()
		view.Groups = []cluster.Group{{}}
		for _, name := range []string{"a", "b", "c"} {
			view.Nodes = append(view.Nodes, cluster.Node{Identity: cluster.Identity{Name: name, Addr: name}, Down: name == "b"})
			view.Groups[0].Members = append(view.Groups[0].Members, cluster.Member{Node: name})
		}
		c := &Caller{rt: w, view: withoutControl{view}}
		for range 6 {
			if c.CallLeader(cluster.ControlGroup, time.Second, func(addr string, timeout time.Duration) error {
				if addr == "b" {
					return nil
				}
				w.Sleep(timeout)
				return rpc.Errorf(rpc.Unavailable, "silent")
			}) == nil {
				return
			}
		}
		w.Fail(errors.New("it was never called"))
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestALastAttemptWithNoTimeHidesNoRefusal(t *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		c := &Caller{rt: w, view: withoutControl{cluster.EmptyView()}}
		err := c.CallLeader(cluster.ControlGroup, minAttempt, func(_ string, timeout time.Duration) error {
			if w.Sleep(min(timeout, minAttempt/2)); timeout < minAttempt/2 {
				return rpc.Errorf(rpc.Unavailable, "silent")
			}
			return rpc.Errorf(rpc.Unavailable, "the cause")
		})
		if !strings.Contains(err.Error(), "the cause") {
			w.Fail(err)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
