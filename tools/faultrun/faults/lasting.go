package faults

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

const (
	// A cluster has adaptTime to get by with a lasting fault. It is then watched for at least bearTime.
	adaptTime, bearTime = 30 * time.Second, 25 * time.Second
	// fillTime is long enough for a log that is never released to fill a disk of 64 MiB.
	fillTime = 4 * time.Minute
	slowSync = 600 * time.Millisecond
	// unmountedTime is long enough for control to give a store's empty folder new replicas.
	unmountedTime = 5 * time.Second
	promotionWait = 20 * time.Second
)

// lastingFaults leave every group a majority that can sync, so the cluster has to serve while they last.
func (b *breaker) lastingFaults() (kinds []kind) {
	faults := []kind{
		{name: "slow syncs and a dead store", inject: b.slowSyncs},
		{name: "a kill during a promotion", inject: b.killAtPromotion},
		{name: "a store cut off from control", inject: func() string {
			return b.cutBetween(b.any(cluster.Store, 1), b.cluster.WithRole(cluster.Control), true)
		}},
		{name: "one cut link", least: fillTime, inject: b.cutOneLink},
		{name: "a store that stays dead after a power cut", inject: b.loseStoreInPowerCut},
	}
	if b.Cluster.Controls >= 3 {
		faults = append(faults, kind{name: "control recovered without its lost members", inject: b.loseControl},
			kind{name: "control recovered during a cut that heals", inject: b.strandControl})
	}
	for _, fault := range faults {
		kinds = append(kinds, kind{name: "lasting: " + fault.name, alone: true, least: max(fault.least, adaptTime+bearTime), inject: func() string {
			if !b.awaitSettled() {
				return missed
			}
			done := fault.inject()
			b.fault.Borne = time.Now().Add(adaptTime).UnixNano()
			return done
		}})
	}
	return kinds
}

// awaitSettled reports whether the cluster has got over earlier faults in time.
func (b *breaker) awaitSettled() bool {
	for deadline := time.Now().Add(adaptTime); b.clients.Settled() != nil; time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// cutOneLink also requires both stores to let go of the log that they had at the cut.
func (b *breaker) cutOneLink() string {
	pair, began := b.any(cluster.Store, 2), time.Now()
	b.undo = append(b.undo, func() {
		for _, p := range pair {
			segments, _ := filepath.Glob(filepath.Join(p.Dir(), "wal", "*.log")) // the pattern is sound
			for _, name := range segments {
				if info, err := os.Stat(name); err == nil && info.ModTime().Before(began.Add(adaptTime)) && time.Since(began) >= fillTime {
					b.must(fmt.Errorf("%s keeps %s, which it wrote when a link was cut", p.Name, filepath.Base(name)))
				}
			}
		}
	})
	return b.cutBetween(pair[:1], pair[1:], true)
}

func (b *breaker) slowSyncs() string {
	stores := b.any(cluster.Store, b.Cluster.Stores)
	b.slowDown(stores[1:])
	time.Sleep(copyAge)
	return b.kill(stores[0])
}

// slowDown has strace delay each sync of the processes, until they or the round end.
func (b *breaker) slowDown(processes []*local.Process) {
	b.strike(processes)
	for _, p := range processes {
		tracer := exec.Command("strace", "-f", "-qq", "-o", os.DevNull, "-p", strconv.Itoa(p.PID()),
			"-e", "trace=fsync,fdatasync", "-e", fmt.Sprint("inject=fsync,fdatasync:delay_exit=", slowSync.Microseconds()))
		var said bytes.Buffer
		tracer.Stderr = &said
		if err := tracer.Start(); err != nil {
			b.must(err)
			return
		}
		b.undo = append(b.undo, func() {
			_ = tracer.Process.Signal(syscall.SIGTERM) // it may have ended, which Wait tells
			if err := tracer.Wait(); tracer.ProcessState.ExitCode() > 0 {
				b.must(fmt.Errorf("strace could not slow %s down: %w: %s", p.Name, err, &said))
			}
		})
	}
}

// killAtPromotion starts a store once on an empty folder, and then on its own again. It kills it as it gets a new vote.
func (b *breaker) killAtPromotion() string {
	p := b.victimAmong(b.any(cluster.Store, 1)...)
	b.kill(p)
	b.copyAside(p)
	b.must(empty(p.Dir()))
	var peers []*local.Process
	for _, store := range b.cluster.WithRole(cluster.Store) {
		if store != p && !store.Has(cluster.Control) {
			peers = append(peers, store)
		}
	}
	b.cutBetween(peers, []*local.Process{p}, false) // so that it copies nothing
	b.start(p)
	time.Sleep(unmountedTime)
	b.kill(p)
	b.putBack(p)
	b.network.setCuts(nil)
	before := promotions(peers)
	b.start(p)
	for deadline := time.Now().Add(promotionWait); promotions(peers) == before && time.Now().Before(deadline); {
		time.Sleep(stallPoll)
	}
	return b.kill(p)
}

// promotions counts the changes of members in some stores' logs that left a group halfway through the exchange of a voter.
func promotions(stores []*local.Process) (count int) {
	for _, p := range stores {
		log, _ := os.ReadFile(p.LogFile()) // an unreadable one shows none
		for _, halfway := range []string{"exchanging=true", "voters=2", "voters=4"} {
			count += bytes.Count(log, []byte(halfway))
		}
	}
	return count
}

func (b *breaker) loseStoreInPowerCut() string {
	lost := b.any(cluster.Store, 1)[0]
	b.crash(b.cluster.Processes()...)
	for _, p := range b.cluster.Processes() {
		if p != lost {
			b.start(p)
		}
	}
	return lost.Name
}
