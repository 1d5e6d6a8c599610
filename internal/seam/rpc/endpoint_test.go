package rpc_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func boot(m *sim.Machine) (*sim.Process, *rpc.Endpoint) {
	p := m.Boot()
	return p, rpc.NewEndpoint(p, p.Network())
}

func simulate(t *testing.T, script func(w *sim.World, server *sim.Process, a, b *rpc.Endpoint)) {
	t.Helper()
	err := sim.Run(1, func(w *sim.World) {
		_, a := boot(w.NewMachine("a"))
		server, b := boot(w.NewMachine("b"))
		script(w, server, a, b)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestErrorsReachTheCallerWithTheirCodes(t *testing.T) {
	cases := []struct {
		sent error
		want rpc.Error
	}{
		{errors.New("plain"), rpc.Error{Code: rpc.Unavailable, Detail: "plain"}},
		{fmt.Errorf("group 3: %w", rpc.Errorf(rpc.Conflict, "taken")), rpc.Error{Code: rpc.Conflict, Detail: "group 3: taken"}},
		{fmt.Errorf("group 3: %w", rpc.Errorf(rpc.NotLeader, "c:1")), rpc.Error{Code: rpc.NotLeader, Detail: "c:1"}},
	}
	simulate(t, func(_ *sim.World, _ *sim.Process, a, b *rpc.Endpoint) {
		if _, err := a.Call("b", rpc.KindPlan, time.Second); rpc.CodeOf(err) != rpc.Unavailable {
			t.Errorf("with no handler: %v", err)
		}
		rpc.HandleJSON(b, rpc.KindPlan, func(_ string, i int) (int, error) { return 0, cases[i].sent })
		for i, c := range cases {
			_, err := rpc.CallJSON[int](a, "b", rpc.KindPlan, time.Second, i)
			if got, ok := errors.AsType[*rpc.Error](err); !ok || got.Code != c.want.Code || got.Detail != c.want.Detail || !rpc.Answered(err) {
				t.Errorf("%v arrived as %#v", c.sent, err)
			}
		}
		if _, err := rpc.CallJSON[int](a, "b", rpc.KindPlan, time.Second, "text"); rpc.CodeOf(err) != rpc.Invalid {
			t.Errorf("with a request of the wrong type: %v", err)
		}
	})
}

func TestOnlyAnotherClustersOwnRefusalIsFromAStranger(t *testing.T) {
	simulate(t, func(_ *sim.World, _ *sim.Process, a, b *rpc.Endpoint) {
		a.Join(1)
		b.Join(2)
		_, refusal := a.Call("b", rpc.KindPlan, time.Second)
		b.Join(1)
		b.Handle(rpc.KindPlan, func(r *rpc.Request) { r.Reply(nil, refusal) })
		if _, passedOn := a.Call("b", rpc.KindPlan, time.Second); !rpc.FromStranger(refusal) || rpc.FromStranger(passedOn) {
			t.Errorf("the refusal is %#v, and %#v once a member has passed it on", refusal, passedOn)
		}
	})
}

func TestACallToTheOwnAddressSkipsTheNetwork(t *testing.T) {
	simulate(t, func(_ *sim.World, _ *sim.Process, a, _ *rpc.Endpoint) {
		rpc.HandleJSON(a, rpc.KindPlan, func(from, text string) (string, error) { return from + text, nil })
		got, err := rpc.CallJSON[string](a, "a", rpc.KindPlan, time.Second, "!")
		if got != "a!" || err != nil || a.Stats() != (rpc.Stats{}) {
			t.Errorf("got %q, %v with stats %+v", got, err, a.Stats())
		}
	})
}

func TestALateReplyIsNotTakenForTheNext(t *testing.T) {
	simulate(t, func(w *sim.World, _ *sim.Process, a, b *rpc.Endpoint) {
		rpc.HandleJSON(b, rpc.KindPlan, func(_ string, i int) (int, error) {
			w.Sleep(3 * time.Second)
			return i, nil
		})
		if _, err := rpc.CallJSON[int](a, "b", rpc.KindPlan, time.Second, 1); rpc.CodeOf(err) != rpc.Unavailable {
			t.Errorf("the first call gave %v", err)
		}
		if got, err := rpc.CallJSON[int](a, "b", rpc.KindPlan, time.Minute, 2); got != 2 || err != nil {
			t.Errorf("the second call gave %d, %v", got, err)
		}
	})
}

func TestABrokenConnectionEndsItsCallsAtOnce(t *testing.T) {
	simulate(t, func(w *sim.World, server *sim.Process, a, b *rpc.Endpoint) {
		b.Handle(rpc.KindWrite, func(*rpc.Request) { server.Kill() })
		if _, err := a.Call("b", rpc.KindWrite, time.Minute); rpc.CodeOf(err) != rpc.Unavailable || w.Elapsed() > time.Second {
			t.Errorf("got %v after %v", err, w.Elapsed())
		}
	})
}
