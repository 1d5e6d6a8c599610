package store

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// A later program writes a new kind of entry only once the cluster's format has risen.
func TestAnEntryOfALaterProgramEndsTheNode(t *testing.T) {
	var ended, unconfirmed, applied error
	err := sim.Run(1, func(w *sim.World) {
		p, done := w.NewMachine("store").Boot(), w.NewSignal()
		p.Go(func() {
			defer done.Notify()
			agent, err := member.Start(member.Config{
				Runtime: p, FS: p.FS(), Endpoint: rpc.NewEndpoint(p, p.Network()), Log: slog.New(slog.DiscardHandler),
				Control: []string{"control"}, Fatal: func(err error) { ended = err },
			})
			view := cluster.EmptyView()
			view.Cluster, view.Revision = "c", 1
			if err := errors.Join(err, agent.Adopt(view.Since(cluster.Position{}))); err != nil {
				w.Fail(err)
			}
			m := &machine{store: &Store{agent: agent}}
			_, _, unconfirmed = m.Apply([]byte{200})

			view.Revision, view.Format = 2, cluster.NewestFormat+1
			control := w.NewMachine("control").Boot()
			endpoint := rpc.NewEndpoint(control, control.Network())
			rpc.HandleJSON(endpoint, rpc.KindFreshView, func(_ string, have cluster.Position) (member.Delivery, error) {
				return member.Deliver(view, have), nil
			})
			_, _, applied = m.Apply([]byte{200})
		})
		done.Wait(time.Minute)
	})
	if err != nil || unconfirmed == nil || applied == nil || !errors.Is(ended, cluster.ErrTooOld) {
		t.Errorf("the entry gave %v without control and %v with it, and the node ended with %v (%v)", unconfirmed, applied, ended, err)
	}
}
