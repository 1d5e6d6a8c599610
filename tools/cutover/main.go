// Command cutover times scheme changes, and what clients see through the faults that the horizon rule has to
// bear. Any build of the program can be measured, so two rules can meet the same traffic and faults.
//
//	go build -o wattshed ./cmd/wattshed
//	go run ./tools/cutover --outage 10m
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench"
	"github.com/veltra-grid/wattshed/internal/command/local"
)

const (
	calm       = 10 * time.Second
	routerNap  = 30 * time.Second
	changes    = 8
	callsAllow = 40 * time.Second
)

// trial is a cluster of three control members, six stores and two routers.
type trial struct {
	*local.Cluster
	ctx    context.Context
	api    *client.Client
	outage time.Duration
}

func main() {
	binary := flag.String("binary", "./wattshed", "the program to measure")
	lead := flag.String("lead", "4s", "the cluster's lead")
	outage := flag.Duration("outage", 30*time.Second, "how long all of control is down")
	flag.Parse()
	if err := run(*binary, *lead, *outage); err != nil {
		log.Fatal(err)
	}
}

func run(binary, lead string, outage time.Duration) error {
	dir, err := os.MkdirTemp("", "wattshed-cutover")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	t := &trial{ctx: context.Background(), outage: outage}
	t.Cluster, err = local.Start(t.ctx, local.Config{
		Binary: binary, Dir: dir, Controls: 3, Stores: 6, Routers: 2, Settings: []string{"--lead=" + lead, "--autopilot=false"},
	})
	if err != nil {
		return err
	}
	defer t.Close()
	t.api, err = client.New(client.Config{URLs: t.RouterURLs()[:1], RetryFor: callsAllow})
	if err != nil {
		return err
	}
	for _, step := range []func() error{t.cutOver, t.steady, t.failOver, t.loseControl, t.pauseRouter, t.loseGroup} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// owner returns the open partition of a meter.
func (t *trial) owner(meter string) (client.Partition, error) {
	partitions, err := t.api.Partitions(t.ctx, time.Time{}, time.Time{})
	if err != nil {
		return client.Partition{}, err
	}
	return partitions[slices.IndexFunc(partitions, func(p client.Partition) bool { return p.Until == nil && p.Holds(meter, p.From) })], nil
}

func (t *trial) cutOver() error {
	var waits []time.Duration
	var last time.Time
	for i := range changes {
		cut := string(rune('c' + 3*i))
		p, err := t.owner(cut)
		if err != nil {
			return err
		}
		asked := time.Now()
		scheme, err := t.api.Change(t.ctx, "", client.Change{Split: p.ID, At: []string{cut}})
		if err != nil {
			return err
		}
		last, waits = scheme.Effective, append(waits, scheme.Effective.Sub(asked))
		time.Sleep(170 * time.Millisecond)
	}
	fmt.Println("request to in force:", bench.PercentilesOf(waits))
	time.Sleep(time.Until(last))
	return nil
}

func (t *trial) steady() error {
	return t.observe("steady", "r1", func() error {
		time.Sleep(calm)
		return nil
	})
}

func (t *trial) failOver() error {
	status, err := t.api.Status(t.ctx)
	if err != nil {
		return err
	}
	leader := status.Nodes[slices.IndexFunc(status.Nodes, func(n client.NodeStatus) bool { return n.ControlLeader })]
	return t.observe("control leader killed", "r1", func() error { return t.interrupt(calm, leader.Name) })
}

func (t *trial) loseControl() error {
	return t.observe(fmt.Sprint("all control down for ", t.outage), "r1", func() error { return t.interrupt(t.outage, "c1", "c2", "c3") })
}

// interrupt kills nodes for a while, and returns once the cluster is whole again.
func (t *trial) interrupt(length time.Duration, names ...string) error {
	for _, name := range names {
		t.Process(name).Kill()
	}
	time.Sleep(length)
	for _, name := range names {
		if err := t.Process(name).Start(); err != nil {
			return err
		}
	}
	return t.WaitReady(t.ctx)
}

func (t *trial) pauseRouter() error {
	return t.observe("router paused for 30s across a move", "r2", func() error {
		t.Process("r2").Pause()
		defer t.Process("r2").Resume()
		_, err := t.move("a")
		time.Sleep(routerNap)
		return err
	})
}

func (t *trial) move(meter string) (client.Scheme, error) {
	p, err := t.owner(meter)
	if err != nil {
		return client.Scheme{}, err
	}
	return t.api.Change(t.ctx, "", client.Change{Move: p.ID})
}

// loseGroup kills two of a partition's three stores, and times the move of its future once control has noticed.
func (t *trial) loseGroup() error {
	p, err := t.owner("a")
	if err != nil {
		return err
	}
	t.Process(p.Replicas[0]).Kill()
	t.Process(p.Replicas[1]).Kill()
	time.Sleep(calm / 2)
	asked := time.Now()
	scheme, err := t.move("a")
	if err != nil {
		return err
	}
	time.Sleep(time.Until(scheme.Effective))
	_, err = t.api.WriteLines(t.ctx, fmt.Appendf(nil, "r,meter=a voltage=1 %d", time.Now().UnixNano()), client.Nanoseconds)
	fmt.Println("lost group, request to first write:", time.Since(asked).Round(time.Millisecond))
	return err
}
