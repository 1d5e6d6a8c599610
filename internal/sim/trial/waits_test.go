package trial

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/witness"
)

// The operator of this file gives the command that status names for a wait for proof. That is safe only if the silent nodes are lost
// for good and no other disk is bad, and it is allowed only where nothing else can prove the survivors whole.

// operatorPatience is how long a wait has to last before the operator takes it for one that will not end by itself.
const operatorPatience = 20 * time.Second

var recoveryCommand = regexp.MustCompile("`wattshed recover --without ([^`]+)`")

// namedAsSilent returns the nodes that a router's status tells the operator to go on without.
func (t *trial) namedAsSilent(via *host) (names []string) {
	_ = t.ask(via, func() error { // a router that cannot tell names none
		status, err := via.node.Status()
		for i := 0; err == nil && i < len(status.Problems); i++ {
			if command := recoveryCommand.FindStringSubmatch(status.Problems[i].Message); command != nil {
				names = append(names, strings.Split(command[1], ",")...)
			}
		}
		return err
	})
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

func (t *trial) isLost(name string) bool {
	return len(t.where(func(h *host) bool { return h.Name == name })) == 0
}

// endWaitForProof gives the command if status still names it after a while, and reports whether it did.
func (t *trial) endWaitForProof() bool {
	if t.Sleep(operatorPatience); t.quiet {
		return false
	}
	via := t.with(cluster.Router)[0]
	silent := t.namedAsSilent(via)
	if len(silent) == 0 || slices.ContainsFunc(silent, func(name string) bool { return !t.isLost(name) }) {
		return false
	}
	for _, g := range via.node.Agent.View().Groups {
		if t.leading(g.ID) == nil && t.witnessesVouch(via, &g) {
			t.check(via.Name, fmt.Errorf("progress: %s waits for %v, though its witnesses know most of its members to be in sync", g.Name(), silent))
		}
	}
	t.counts["waits for proof that an operator ended"]++
	t.log.Warn("FAULT recovering", "without", silent)
	t.onEvent = func(*host) { // A rebuilt control group counts its terms anew.
		maps.DeleteFunc(t.elected, func(key [2]string, _ string) bool { return key[0] == fmt.Sprint(cluster.ControlGroup) })
	}
	t.await("recovering", recoveryLimit/2, func() error {
		return t.askRollCall(via, func() error {
			_, err := via.node.Agent.Recover(cluster.RecoverRequest{Without: silent, Stopped: true})
			return err
		})
	})
	return true
}

// witnessesVouch reports whether a group has witnesses, and all of them hold one record that names a majority of living members.
func (t *trial) witnessesVouch(via *host, g *cluster.Group) bool {
	var records []witness.Record
	err := t.ask(via, func() error {
		for _, name := range g.Witnesses {
			state, err := witness.Exchange(via.node.Agent.Endpoint, via.node.Agent.View().Node(name).Addr, name, g.ID, witness.State{}, time.Second)
			if err != nil {
				return err
			}
			records = append(records, state.Record)
		}
		return nil
	})
	if err != nil || len(records) == 0 || slices.ContainsFunc(records, func(r witness.Record) bool { return r.After(records[0]) || records[0].After(r) }) {
		return false
	}
	living := slices.DeleteFunc(g.NodesOf(records[0].InSync), t.isLost)
	return len(living) > len(g.Members)/2
}

// killInPowerCut cuts the power of a healthy cluster, and one store never starts again. If any node lies outside a group, the
// group must go on by itself. Otherwise it must wait, and one command must end that. Nothing may be lost either way. If all
// the outside nodes are in a member's zone, the other members are witnesses too, and the group may wait for one of those.
func (t *trial) killInPowerCut() {
	t.shelterAll()
	t.awaitRecords()
	// Nodes find the cluster by the control members that they were given, so one of those must stay.
	dead := pick(t.World, t.where(func(h *host) bool { return h.Has(cluster.Store) && h.Name != t.control[len(t.control)-1] })...)
	bare := len(t.where(func(*host) bool { return true })) == 3
	ownWitness := slices.ContainsFunc(t.routersView().Groups, func(g cluster.Group) bool {
		return len(g.Members) == 3 && t.shared(&g, []*host{dead}) == 1 && slices.Contains(g.Witnesses, dead.Name)
	})
	t.counts["fault: power cut that kills a store"]++
	t.log.Warn("FAULT power cut that kills a store", "host", dead.Name)
	t.lose(dead)
	t.restart(t.where(func(*host) bool { return true }), t.Between(0, 2*time.Second))
	gaveUp := (bare || ownWitness) && t.endWaitForProof()
	if bare && !gaveUp {
		t.Fail(fmt.Errorf("lost: nothing can prove that two of three nodes are whole, and status does not say to go on without %s", dead.Name))
	}
	t.await("going on without "+dead.Name, recoveryLimit, t.writeEverywhere)
	if gaveUp { // A store that was given up is not retired until the operator lets go of its disk.
		via := t.with(cluster.Router)[0]
		t.check("every node", t.noLossDeclared())
		t.check(via.Name, t.ask(via, func() error {
			_, err := via.node.Agent.Recover(cluster.RecoverRequest{AcceptLoss: true})
			return err
		}))
	}
	t.addHost(dead.Zone, dead.Roles...)
	t.await("retiring "+dead.Name, recoveryLimit, func() error { return t.askToRetire(dead) })
}
