package faults

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/tools/faultrun/load"
	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

const (
	// restWait is how long a restful run waits before a fault, for as many replicas to rest as there are stores.
	restWait = 15 * time.Second
	// copyWait is how long a fault waits for a copy to begin.
	copyWait = 5 * time.Second
	// briefCut is too short to rouse a replica, and long enough for a write.
	briefCut = 400 * time.Millisecond
)

// trio is the stores of a partition. The one that rests is the last in order of name, counting on from the leader.
type trio struct {
	partition               record.Partition
	leader, standby, rester *local.Process
}

// raids are the faults that take a resting replica through one of its changes.
func (b *breaker) raids() []kind {
	return []kind{
		b.raid("stop it in mid-copy", b.stopCopy),
		b.raid("rouse it and stop it", func(t trio) string {
			done := make(chan struct{})
			go func() {
				defer close(done)
				b.audit(t)
			}()
			b.undo = append(b.undo, func() { <-done })
			time.Sleep(b.upTo(5 * changeLength))
			return b.killOrPause(t.rester)
		}),
		b.raid("lose the leader, then the standby", func(t trio) string {
			b.kill(t.leader)
			time.Sleep(b.upTo(3 * time.Second))
			b.start(t.leader)
			return b.killOrPause(t.standby)
		}),
		b.raid("make it lead", func(t trio) string {
			b.addCuts(map[link]bool{{t.leader.Name, t.standby.Name}: true})
			time.Sleep(briefCut)
			return "by killing " + b.kill(t.leader)
		}),
		b.raid("wipe its leader", func(t trio) string {
			if b.victimAmong(t.leader) != t.leader {
				return missed
			}
			return b.wipeDisk(t.leader)
		}),
	}
}

// raid aims a fault at an open partition, whose replicas are audited once the fault is undone.
func (b *breaker) raid(name string, strike func(trio) string) kind {
	return kind{name: "resting replica: " + name, alone: true, inject: func() string {
		partitions, _ := b.clients.Partitions(b.clients.Routers[0], 0)
		b.random.Shuffle(len(partitions), func(i, j int) { partitions[i], partitions[j] = partitions[j], partitions[i] })
		for _, p := range partitions {
			names := slices.Sorted(slices.Values(p.Replicas))
			first := slices.Index(names, p.Leader)
			if p.Until != 0 || first < 0 || len(names) != 3 {
				continue
			}
			nth := func(n int) *local.Process { return b.cluster.Process(names[(first+n)%len(names)]) }
			if t := (trio{p, nth(0), nth(1), nth(2)}); b.clients.Resting(t.rester.URL()) > 0 {
				b.audits = append(b.audits, t)
				return fmt.Sprintf("(group %d on %s) %s", p.Group, t.rester.Name, strike(t))
			}
		}
		return missed
	}}
}

// audit may fail, since the cluster need not have healed.
func (b *breaker) audit(t trio) { _ = b.clients.Audit(b.clients.Routers[0], t.partition) }

func (b *breaker) stopCopy(t trio) string {
	pattern := filepath.Join(t.rester.Dir(), "groups", strconv.Itoa(t.partition.Group), "*.partial")
	for deadline := time.Now().Add(copyWait); time.Now().Before(deadline); time.Sleep(100 * time.Microsecond) {
		if files, _ := filepath.Glob(pattern); len(files) > 0 {
			return b.killOrPause(load.Pick(b.random, []*local.Process{t.rester, t.rester, t.leader})) + " at " + filepath.Base(files[0])
		}
	}
	return missed
}

// awaitRest returns how many replicas rest. A restful run first gives them time to.
func (b *breaker) awaitRest(ctx context.Context) (resting int) {
	stores := b.cluster.WithRole(cluster.Store)
	for deadline := time.Now().Add(restWait); ; {
		resting = 0
		for _, p := range stores {
			resting += b.clients.Resting(p.URL())
		}
		if !b.Load.Restful || resting >= len(stores) || time.Now().After(deadline) || !load.Sleep(ctx, briefCut) {
			return resting
		}
	}
}
