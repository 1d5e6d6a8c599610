package trial

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// addHeir starts a node with another name, on an empty disk, at the address of a host that is down for good.
func (s *site) addHeir(of *host) {
	id := of.Identity
	id.Name, of.gone = "heir-of-"+of.Name, true
	s.addMachine(id)
}

func TestADeleteWaitsForAnAbsentStoreWhoseAddressAnotherHas(t *testing.T) {
	inPoster(t, 30*time.Second, posterURL, func(p *poster) {
		away := p.with(cluster.Store)[0]
		p.writeSecrets(5)
		p.stop(away)
		p.addHeir(away)
		p.erase(secretMeter, 0, math.MaxInt64)
		p.Sleep(5 * time.Minute)
		p.requirePurging("store " + away.Name + " is away")
	}, sweptSoon)
}

func TestAStoreAtAnAbsentMembersAddressEndsNoDoubt(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		whole, lines := r.forgetUnseen()
		r.requireDoubted(lines, cluster.Unverified)
		r.addHeir(whole)
		r.Sleep(10 * time.Second)
		r.requireDoubted(lines, cluster.Unverified)
	})
}

func TestARecoveryOfControlMissesTheNodesWhoseAddressesOthersHave(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		lost, router := slices.Clone(t.hosts[1:3]), t.with(cluster.Router)[0]
		t.lose(lost...)
		for _, h := range lost {
			t.addHeir(h)
		}
		t.Sleep(6 * time.Second)
		t.check("the operator", t.goOnWithout(router, lost[0].Name, lost[1].Name))
		t.await("writing", time.Minute, t.writeEverywhere)
		for _, h := range lost {
			if n := t.routersView().Node(h.Name); !n.Down {
				t.Fail(fmt.Errorf("%s passes for a node that is up", h.Name))
			}
		}
	})
}

// Only control's leader has seen the two disks get further.
func TestAMemberOfControlExposesOldDisksFromANewAddress(test *testing.T) {
	for _, hasHeir := range []bool{false, true} {
		play(test, controlApart(3), func(t *trial) {
			leader := t.leading(cluster.ControlGroup)
			mend := t.putTwoDisksBackUnseen()
			t.takeDown(leader, false)
			former, disk := *leader, leader.machine.Disk.Copy()
			if mend(); hasHeir {
				t.addHeir(&former)
			}
			t.Sleep(2 * witnessTime)
			leader.Addr += "'"
			leader.machine = t.NewMachineIn(t.realm, leader.Addr)
			leader.machine.Disk.Restore(disk)
			leader.keptDown--
			if t.Sleep(6 * witnessTime); !t.declaresLoss() {
				test.Errorf("with an heir: %t. No loss is declared", hasHeir)
			}
		})
	}
}
