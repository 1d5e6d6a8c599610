package faults

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/tools/faultrun/load"
)

const (
	// temptTime is how long an old disk is left at least with the peers that know no better. A node gives up asking others about
	// its disk after 4 s, and an election then has to have its chance.
	temptTime = 8 * time.Second
)

// forget lets a group go on without one member, and then puts one disk back: another member's, or a witness's. That node next
// meets only the member that was left behind, while those that know better are away for the rest of the round.
func (b *breaker) forget() string {
	if !b.awaitSettled() {
		return missed
	}
	victim := b.victimAmong(b.any(load.Pick(b.random, []cluster.Role{cluster.Store, cluster.Store, cluster.Control, cluster.Router}), 1)...)
	peers := b.peersOf(victim)
	if len(peers) < 2 {
		return missed
	}
	behind, informed := peers[0], slices.Clone(peers[1:])
	for _, p := range b.nodes() {
		if p != victim && !slices.Contains(peers, p) && b.random.IntN(3) == 0 {
			informed = append(informed, p)
		}
	}
	b.snapshot(victim)
	before := b.sideline(behind) + b.complicate(append(peers[1:], victim))
	time.Sleep(copyAge + b.upTo(copyAge))

	struck := []*local.Process{victim}
	if b.random.IntN(2) == 0 {
		struck = slices.DeleteFunc(b.nodes(), func(p *local.Process) bool { return !p.Running() || slices.Contains(b.paused, p) })
	}
	b.crash(struck...)
	b.putBack(victim)
	b.network.setCuts(nil)
	if len(b.paused) > 0 {
		b.paused, b.fault.Frozen = nil, append(b.fault.Frozen, behind.URL())
	}
	after := "by the crash"
	if running := slices.DeleteFunc(slices.Clone(informed), func(p *local.Process) bool { return !p.Running() }); len(running) > 0 {
		after = b.sideline(running...)
	}
	for _, p := range b.nodes() {
		switch {
		case slices.Contains(informed, p):
		case p.Running():
			p.Resume()
		default:
			b.start(p)
		}
	}
	return fmt.Sprintf("%s in a crash of %s, after leaving one behind %s, and with %s away %s", victim.Name, names(struck), before, names(informed), after)
}

// complicate may slow the disks of the members that go on, or change their group by retiring one until the round ends.
func (b *breaker) complicate(members []*local.Process) string {
	switch draw := b.random.IntN(3); {
	case draw == 0 && b.Lasting:
		b.slowDown(members)
		return " with slow syncs"
	case draw == 1:
		name := load.Pick(b.random, members).Name
		b.undo = append(b.undo, func() {
			b.startStopped()
			b.must(b.await(time.Minute, func() error { return b.manage(http.MethodPost, "/v1/nodes/"+name+"/reinstate", nil, nil) }))
		})
		// It is refused if too few nodes would remain.
		if b.manage(http.MethodPost, "/v1/nodes/"+name+"/retire", nil, nil) == nil {
			return " and retiring " + name
		}
	}
	return ""
}

// peersOf returns the other members of one of a node's groups, shuffled. For a node that is in none, it returns any group's.
func (b *breaker) peersOf(node *local.Process) []*local.Process {
	var groups [][]string
	partitions, _ := b.clients.Partitions(b.clients.Routers[0], 0) // without them the fault misses
	for _, p := range partitions {
		if p.Until == 0 && (slices.Contains(p.Replicas, node.Name) || !hasDisk(node)) {
			groups = append(groups, p.Replicas)
		}
	}
	var members []string
	if len(groups) > 0 && (!node.Has(cluster.Control) || b.random.IntN(2) == 0) {
		members = load.Pick(b.random, groups)
	}
	return slices.DeleteFunc(b.nodes(), func(p *local.Process) bool {
		return p == node || !slices.Contains(members, p.Name) && (members != nil || !p.Has(cluster.Control))
	})
}

// snapshot copies the folder of a running node as it is at one instant.
func (b *breaker) snapshot(p *local.Process) {
	b.fault.Frozen = append(b.fault.Frozen, p.URL())
	p.Pause()
	defer p.Resume()
	// A thread finishes its system call first, which on a busy disk can take long. The parent hears of the stop once all have.
	_ = unix.Waitid(unix.P_PID, p.PID(), new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
	b.copyAside(p)
}

func (b *breaker) copyAside(p *local.Process) { b.must(os.CopyFS(p.Dir()+".copy", os.DirFS(p.Dir()))) }

// putBack replaces the folder of a stopped node with the copy that was set aside.
func (b *breaker) putBack(p *local.Process) {
	backup := p.Dir() + ".copy"
	b.must(errors.Join(empty(p.Dir()), os.CopyFS(p.Dir(), os.DirFS(backup)), os.RemoveAll(backup)))
}

// sideline keeps nodes from the others by killing them, pausing them or cutting them off.
func (b *breaker) sideline(nodes ...*local.Process) string {
	if b.random.IntN(3) == 0 {
		rest := slices.DeleteFunc(b.nodes(), func(p *local.Process) bool { return slices.Contains(nodes, p) })
		return "by cutting " + b.cutBetween(nodes, rest, true)
	}
	return b.killOrPause(nodes...)
}

// crash cuts the power of processes if they have disks of their own, and otherwise kills them.
func (b *breaker) crash(processes ...*local.Process) {
	if b.SmallDisks {
		b.cutPower(processes...)
	} else {
		b.kill(processes...)
	}
}
