package trial

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// lacksWitnesses reports whether control has stores outside it to wait for, and all of those are lost for good.
func (t *trial) lacksWitnesses(view *cluster.View) bool {
	awaited := slices.DeleteFunc(slices.Clone(view.Nodes), func(n cluster.Node) bool {
		return n.Has(cluster.Control) || !n.Has(cluster.Store) || n.Down || n.Retiring
	})
	return len(awaited) > 0 && !slices.ContainsFunc(awaited, func(n cluster.Node) bool {
		return len(t.where(func(h *host) bool { return h.Name == n.Name })) > 0
	})
}

// endWaitForLostWitnesses is the operator of a cluster whose control restarted before it had noticed the loss of its last witness.
// Control cannot tell that from a rollback of its disks. It has to say so, and one `recover --control` has to end its wait.
func (t *trial) endWaitForLostWitnesses() {
	h := t.with(cluster.Router)[0]
	waits := func() bool {
		return h.up() && t.lacksWitnesses(h.node.Agent.View()) && t.ask(h, func() error {
			status, _ := h.node.Agent.Status()
			if !slices.ContainsFunc(status.Problems, func(p cluster.Problem) bool {
				return p.Kind == "control_waits" && strings.Contains(p.Message, "recover --control")
			}) {
				return errors.New("it does not wait")
			}
			return nil
		}) == nil
	}
	if t.Sleep(recoveryLimit / 2); waits() {
		t.counts["waits for a lost witness that an operator ended"]++
		t.onEvent = func(*host) { // A rebuilt control group counts its terms anew.
			maps.DeleteFunc(t.elected, func(key [2]string, _ string) bool { return key[0] == fmt.Sprint(cluster.ControlGroup) })
		}
		t.check(h.Name, t.awaitRecovery(h, cluster.ControlGroup))
	}
}

// giveUpUnheard is the operator's next step once control has been recovered without nodes or disks that are lost. The cluster must
// first hear every other node and serve everything by itself, and the command may give up no point and no copy.
func (t *trial) giveUpUnheard() {
	h := t.with(cluster.Router)[0]
	isLost := func(name string) bool { return t.isLost(name) || h.node.Agent.View().Node(name).LostDisk != 0 }
	if view := h.node.Agent.View(); view.Record.Covers || !slices.ContainsFunc(view.Unheard(), isLost) {
		return
	}
	waits := t.counts["waits for a lost witness that an operator ended"] + t.counts["waits for proof that an operator ended"]
	if waits+t.counts["fault: lost majority"] == 0 {
		t.Fail(errors.New("progress: orders are in doubt, though no operator has recovered control"))
	}
	t.await("hearing the nodes that are not lost", recoveryLimit, func() error {
		if sound := slices.DeleteFunc(h.node.Agent.View().Unheard(), isLost); len(sound) > 0 {
			return fmt.Errorf("%v are unheard", sound)
		}
		return nil
	})
	t.await("reading everything while orders are in doubt", recoveryLimit, t.readAll)
	t.requireProblem("orders_in_doubt", "`wattshed recover --accept-loss`")
	t.counts["doubts of orders that an operator ended"]++
	t.await("giving up lost disks", recoveryLimit, func() error {
		t.check("every node", t.noLossDeclared())
		return t.ask(h, func() error {
			done, err := h.node.Agent.Recover(cluster.RecoverRequest{AcceptLoss: true})
			if err == nil && (len(done.Lost)+len(done.Losses) > 0 || slices.ContainsFunc(done.SetAside, func(c cluster.SetAside) bool { return c.Released })) {
				t.Fail(fmt.Errorf("lost: ending the doubt of orders has also given up %+v", done))
			}
			return err
		})
	})
}

func TestControlThatRestartsAsItsLastWitnessIsLostSaysSoAndIsRecovered(test *testing.T) {
	play(test, slices.Concat(nodes(3, cluster.Control, cluster.Store, cluster.Router), nodes(1, cluster.Store)), func(t *trial) {
		if t.lacksWitnesses(t.routersView()) {
			t.Fail(errors.New("a store that runs is taken for lost"))
		}
		t.Sleep(2 * time.Second)
		t.cold.Failure = 1
		t.loseStore(t.hosts[3])
		t.restart(t.hosts[:3], time.Second)
		t.endWaitForLostWitnesses()
		if t.counts["waits for a lost witness that an operator ended"] == 0 {
			t.Fail(errors.New("control does not say that it waits"))
		}
		t.await("writing", 15*time.Second, t.writeEverywhere)
		t.check("the first router", t.readAll())
		h, wider := t.hosts[1], t.settings
		wider.Fields = withExtras(wider.Fields, 4)
		addField := func() error { return h.node.Agent.Configure(t.settings, wider) }
		if err := t.ask(h, addField); err == nil || !strings.Contains(err.Error(), "recovered without the cold store") {
			t.Fail(fmt.Errorf("adding a field gives %w", err))
		}
		t.cold.Failure = 0
		t.await("adding the field", 30*time.Second, func() error { return t.ask(h, addField) })
	})
}
