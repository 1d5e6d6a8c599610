package trial

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestAClusterIsSettledOnlyOnceItsGroupsHaveTheirNewWitness(test *testing.T) {
	play(test, witnessLayouts["no witness"], func(t *trial) {
		t.awaitRecords()
		router := t.addHost("", cluster.Router)
		for deadline := t.Elapsed() + formLimit; t.whole() != nil && t.Elapsed() < deadline; {
			t.Sleep(time.Millisecond)
		}
		for _, g := range t.routersView().Groups[1:] {
			if report := t.leading(g.ID).node.Host.Replica(g.ID).Report(); !report.Witnessed || !slices.Contains(report.Witnesses, router.Name) {
				t.Fail(fmt.Errorf("%s has no record at its new witness", g.Name()))
			}
		}
	})
}

// A spell of slow syncs keeps a member out of sync for long after it. A power cut then has only two members to go by, and must not be thought safe.
func TestAGroupSaysThatItKeepsAMemberOutOfSyncAfterASlowSpell(test *testing.T) {
	play(test, witnessLayouts["no witness"], func(t *trial) {
		t.awaitRecords()
		slow, via := t.hosts[0], t.hosts[2]
		t.await("a spell after which status shows a benched member", 3*recoveryLimit, func() error {
			mend := t.slowDown(800*time.Millisecond, []*host{slow})
			for end := t.Elapsed() + 10*time.Second; t.Elapsed() < end; t.Sleep(t.Between(0, time.Second)) {
				_ = t.send(via, t.liveLines())
			}
			mend()
			t.await("settling", recoveryLimit, t.whole)
			return t.ask(via, func() error {
				status, err := via.node.Agent.Status()
				if err == nil && status.Benched == 0 {
					err = errors.New("it shows none")
				}
				return err
			})
		})

		t.awaitRecords()
		t.Sleep(time.Second) // A record counts once all voters have it, which can be before the cold store does.
		for _, g := range t.routersView().Groups {
			if !t.witnessesVouchForAll(via, &g) {
				t.Fail(fmt.Errorf("%s reports a record of all its members, and its witness has none", g.Name()))
			}
		}
	})
}

func (t *trial) witnessesVouchForAll(via *host, g *cluster.Group) (all bool) {
	t.check(via.Name, t.ask(via, func() error {
		state, err := t.readWitness(via, g.Witnesses[0], g)
		all = len(state.Record.InSync) == len(g.Members)
		return err
	}))
	return all
}
