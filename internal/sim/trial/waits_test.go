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
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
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
			state, err := t.readWitness(via, name, g)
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

// readWitness reaches the cold store with a key of its own.
func (t *trial) readWitness(via *host, name string, g *cluster.Group) (witness.State, error) {
	agent := via.node.Agent
	if !cluster.IsColdWitness(name) {
		return witness.Exchange(agent.Endpoint, agent.View().Node(name).Addr, name, g.ID, witness.State{}, time.Second)
	}
	cold := witness.Cold{Runtime: agent.Runtime, View: agent.View, Site: agent.Site, Open: func(string) (bucket.Bucket, error) { return t.cold.Objects, nil }}
	return cold.Exchange(name, g.ID, witness.State{}, time.Second)
}

// killInPowerCut cuts the power of a healthy cluster, and one store never starts again. Each group must go on by itself, and
// nothing may be lost. Only a group that has the dead member as a witness too may wait, and one command must end that.
func (t *trial) killInPowerCut() {
	t.shelterAll()
	t.awaitRecords()
	// Nodes find the cluster by the control members that they were given, so one of those must stay.
	dead := pick(t.World, t.where(func(h *host) bool { return h.Has(cluster.Store) && h.Name != t.control[len(t.control)-1] })...)
	ownWitness := slices.ContainsFunc(t.routersView().Groups, func(g cluster.Group) bool {
		return len(g.Members) == 3 && t.shared(&g, []*host{dead}) == 1 && slices.Contains(g.Witnesses, dead.Name)
	})
	t.counts["fault: power cut that kills a store"]++
	t.log.Warn("FAULT power cut that kills a store", "host", dead.Name)
	t.lose(dead)
	t.restart(t.where(func(*host) bool { return true }), t.Between(0, 2*time.Second))
	gaveUp := ownWitness && t.endWaitForProof()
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
