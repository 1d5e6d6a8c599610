package trial

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// holdOrder takes a ticket, and returns a function that delivers an order with it, and fails unless that is refused with a code.
func (t *trial) holdOrder(order func(member.Admin) error) (deliver func(want rpc.Code)) {
	router, sender := t.with(cluster.Router)[0], member.Sender{}
	t.check(router.Name, t.ask(router, func() error {
		sender.Ticket = router.node.Agent.Ticket(cluster.Ticket{})
		return nil
	}))
	return func(want rpc.Code) {
		if err := t.ask(router, func() error { return order(router.node.Agent.For(sender)) }); rpc.CodeOf(err) != want {
			t.Fail(fmt.Errorf("the late order has code %d: %w", rpc.CodeOf(err), err))
		}
	}
}

func recovering(request cluster.RecoverRequest) func(member.Admin) error {
	return func(admin member.Admin) error {
		_, err := admin.Recover(request)
		return err
	}
}

func TestAConsentToTheClocksCoversNoLaterJump(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		deliver := t.holdOrder(member.Admin.AcceptClocks)
		setClocks(t.with(cluster.Control), 4*365*24*time.Hour)
		t.Sleep(3 * time.Second)
		deliver(rpc.Conflict)
		t.Sleep(time.Second)
		t.requireRightTime(time.Second)
	})
}

func TestAConsentToARecoveryCoversNoLaterOutageOrLoss(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		router, stores := t.with(cluster.Router)[0], t.with(cluster.Store)
		t.Go(func() { t.restart(stores[1:], 8*time.Second) })
		t.Sleep(6 * time.Second)
		giveUp := t.holdOrder(recovering(cluster.RecoverRequest{Without: []string{stores[1].Name, stores[2].Name}}))
		t.Sleep(10 * time.Second)
		t.lose(stores[1:]...)
		t.Sleep(8 * time.Second)
		giveUp(rpc.Stale)

		// A ticket that is renewed still consents only to the losses of the first.
		var ticket cluster.Ticket
		renew := func() error { ticket = router.node.Agent.Ticket(ticket); return nil }
		t.check(router.Name, t.ask(router, renew))
		t.check(router.Name, t.goOnWithout(router, stores[1].Name, stores[2].Name))
		t.check(router.Name, t.ask(router, renew))
		t.holdOrder(func(admin member.Admin) error {
			return recovering(cluster.RecoverRequest{AcceptLoss: true})(admin.For(member.Sender{Ticket: ticket}))
		})(rpc.Conflict)
	})
}

func TestAConsentToRecoverControlCoversNoLaterOutage(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		others := t.with(cluster.Control)[1:]
		t.Go(func() { t.restart(others, 5*time.Second) })
		t.Sleep(2 * time.Second)
		deliver := t.holdOrder(recovering(cluster.RecoverRequest{Groups: []timeline.GroupID{cluster.ControlGroup}}))
		t.Sleep(10 * time.Second)
		t.lose(others...)
		t.Sleep(5 * time.Second)
		deliver(rpc.Stale)
	})
}

func TestAChoiceOfSeriesRulesThatIsMadeOnOldSettingsDoesNotSucceedUndone(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		router, old := t.with(cluster.Router)[0], t.routersView().Settings
		wider := old
		wider.Series = old.Choose(&cluster.Names{"host", "phase"}, nil, nil)
		t.check(router.Name, t.ask(router, func() error { return router.node.Agent.Configure(old, wider) }))
		t.holdOrder(func(admin member.Admin) error {
			return admin.Reconfigure(cluster.ConfigureRequest{From: old, To: old, ChoosesSeries: true})
		})(rpc.Conflict)
	})
}
