package faults

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

const (
	// rebuildWait is how long groups may take to be rebuilt, and salvageWait how long an operator then waits for salvage.
	rebuildWait, salvageWait = time.Minute, 15 * time.Second
	// logTail is how near to the end of a log the damage lies.
	logTail = 2000
)

// disasters go beyond what a majority protects against. Each begins on a cluster that has healed.
func (b *breaker) disasters() (kinds []kind) {
	ruin := func(harm func() string) func() string {
		return func() string {
			b.fault.Ruinous = true
			defer func() { b.fault.Harmed = time.Now().UnixNano() }()
			return harm()
		}
	}
	for _, disaster := range []kind{
		{name: "roll back two stores", inject: ruin(func() string { return b.rollBack(b.any(cluster.Store, 2)...) })},
		{name: "roll back all stores", inject: ruin(func() string { return b.rollBack(b.cluster.WithRole(cluster.Store)...) })},
		{name: "roll back control", inject: ruin(func() string { return b.rollBack(b.cluster.WithRole(cluster.Control)...) })},
		{name: "damage two logs", inject: ruin(func() string { return b.damageLogs(b.any(cluster.Store, 2)) })},
		{name: "damage all logs", inject: ruin(func() string { return b.damageLogs(b.cluster.WithRole(cluster.Store)) })},
		{name: "put an older bucket back", inject: b.ageBucket, least: 3 * copyAge},
		{name: "run a clone", inject: b.runClone, least: outageLength},
	} {
		kinds = append(kinds, kind{name: "disaster: " + disaster.name, alone: true, least: disaster.least, inject: func() string {
			if b.await(rebuildWait, b.clients.Settled) != nil {
				return missed
			}
			return disaster.inject()
		}})
	}
	return kinds
}

func (b *breaker) await(limit time.Duration, check func() error) error {
	err := check()
	for deadline := time.Now().Add(limit); err != nil && time.Now().Before(deadline); err = check() {
		time.Sleep(500 * time.Millisecond)
	}
	return err
}

// noteForgetting notes whether harm to the disks of some nodes can take a write from a group.
func (b *breaker) noteForgetting(nodes []*local.Process) {
	b.fault.Forgetful = b.fault.Forgetful || slices.ContainsFunc(nodes, func(p *local.Process) bool { return p.Has(cluster.Store) })
}

// damageLogs flips a bit near the end of each node's newest log file.
func (b *breaker) damageLogs(nodes []*local.Process) string {
	b.noteForgetting(nodes)
	b.kill(nodes...)
	for _, p := range nodes {
		files, _ := filepath.Glob(filepath.Join(p.Dir(), "wal", "*.log"))
		for _, file := range slices.Backward(files) {
			text, err := os.ReadFile(file)
			if end := len(strings.TrimRight(string(text), "\x00")); err == nil && end > 2*logTail {
				text[end-logTail-b.random.IntN(logTail)] ^= 1
				b.must(os.WriteFile(file, text, 0o600))
				break
			}
		}
	}
	b.startAll(nodes)
	return names(nodes)
}

// ageBucket puts back a copy of the cold store from some seconds ago, with the stores stopped as the manual asks. The cure is
// to restore the objects that it lacks, as from a bucket's versions.
func (b *breaker) ageBucket() string {
	cold := b.cluster.Process(local.ColdStore)
	older, newer := cold.Dir()+".older", cold.Dir()+".newer"
	b.kill(cold)
	b.must(os.CopyFS(older, os.DirFS(cold.Dir())))
	b.start(cold)
	time.Sleep(b.Load.Settings.ColdBucket + b.upTo(b.Longest))
	stopped := append(b.cluster.WithRole(cluster.Store), cold)
	b.kill(stopped...)
	b.must(errors.Join(os.CopyFS(newer, os.DirFS(cold.Dir())), empty(cold.Dir()), os.CopyFS(cold.Dir(), os.DirFS(older))))
	b.startAll(stopped)
	b.undo = append(b.undo, func() {
		b.kill(cold)
		b.must(errors.Join(addMissing(cold.Dir(), newer), os.RemoveAll(older), os.RemoveAll(newer)))
	})
	return ""
}

func addMissing(to, from string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		target := filepath.Join(to, name)
		if _, absent := os.Stat(target); err != nil || absent == nil {
			return err
		}
		if entry.IsDir() {
			return os.Mkdir(target, 0o750)
		}
		text, err := os.ReadFile(filepath.Join(from, name))
		return errors.Join(err, os.WriteFile(target, text, 0o600))
	})
}

// recoverTaking makes a request to recover that takes every order which control lacks, since no drill has given any.
func (b *breaker) recoverTaking(request cluster.RecoverRequest, done *cluster.Recovery) error {
	var plan cluster.Recovery
	if err := b.manage(http.MethodPost, "/v1/recover", cluster.RecoverRequest{}, &plan); err != nil {
		return err
	}
	for _, order := range plan.Orders {
		request.Take = append(request.Take, order.Name)
	}
	return b.manage(http.MethodPost, "/v1/recover", request, done)
}

// settleLosses is the operator after a disaster: wait for the groups and for salvage, read what is left, and give up on the rest.
func (b *breaker) settleLosses() {
	if err := b.await(rebuildWait, b.clients.Settled); err != nil {
		b.must(fmt.Errorf("%v after %s: %w", rebuildWait, b.fault.What, err))
	}
	began, router := time.Now(), b.clients.Routers[0]
	nothingLost := func() error {
		var plan cluster.Recovery
		if err := b.manage(http.MethodPost, "/v1/recover", cluster.RecoverRequest{}, &plan); err != nil || len(plan.Lost) == 0 {
			return err
		}
		return errors.New("points are lost")
	}
	if b.await(salvageWait, nothingLost) == nil {
		fmt.Fprintf(b.Log, "%s nothing is lost after %v\n", time.Now().UTC().Format("15:04:05.000"), time.Since(began).Round(time.Second))
		return
	}
	// The answer declares the loss, and the checker holds it to that.
	_ = b.clients.ReadAll(router)
	var done cluster.Recovery
	loss := record.Loss{Call: record.Call{URL: router, Start: time.Now().UnixNano()}}
	b.must(b.recoverTaking(cluster.RecoverRequest{AcceptLoss: true}, &done))
	loss.End = time.Now().UnixNano()
	for _, m := range done.Lost {
		span := record.Span{Start: m.Start, End: m.End, From: m.From.UnixNano()}
		if m.Until != nil {
			span.Until = m.Until.UnixNano()
		}
		loss.Spans = append(loss.Spans, span)
	}
	fmt.Fprintf(b.Log, "%s gave up on %d spans, with the copies %+v\n", time.Now().UTC().Format("15:04:05.000"), len(loss.Spans), done.SetAside)
	b.clients.Note(func(r *record.Record) { r.Losses = append(r.Losses, loss) })
}
