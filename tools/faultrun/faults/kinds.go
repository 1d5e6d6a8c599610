package faults

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/tools/faultrun/load"
)

const (
	// missed describes a fault that found nothing to strike.
	missed = "(missed)"
	// handoverWait is how long a fault waits for an upload to begin.
	handoverWait = 5 * time.Second
	jumpLength   = 6 * time.Second
	// changeLength is about how long a change of scheme takes to be agreed.
	changeLength = 10 * time.Millisecond
)

// kind is one kind of fault. inject says what it struck.
type kind struct {
	name   string
	inject func() string
	// joins lets it be the second fault of a round, and alone keeps a second from joining it.
	joins, alone bool
	// least is the shortest time that it lasts.
	least time.Duration
	// brief has it undone at once.
	brief bool
}

func (b *breaker) kinds() []kind {
	kinds := []kind{
		{name: "kill", joins: true, inject: func() string { return b.kill(b.some(2)...) }},
		{name: "pause", joins: true, inject: func() string { return b.pause(b.some(2)...) }},
		{name: "cut both ways", joins: true, inject: func() string { return b.cut(true) }},
		{name: "cut one way", joins: true, inject: func() string { return b.cut(false) }},
		{name: "cut single links", joins: true, inject: b.cutLinks},
		{name: "stop the cold store", joins: true, inject: func() string { return b.killOrPause(b.cluster.Process(local.ColdStore)) }},
		{name: "stop all of control", joins: true, inject: func() string { return b.killOrPause(b.cluster.WithRole(cluster.Control)...) }},
		{name: "kill everything", inject: func() string { return b.kill(b.cluster.Processes()...) }},
		{name: "ask to stop", inject: func() string { return b.stop(b.some(3)...) }},
		{name: "kill the control leader in mid-change", inject: b.killInMidChange},
		{name: "stop the uploader in mid-handover", inject: b.stopUploader},
		{name: "set clocks wrong", inject: b.skewClocks},
		{name: "damage: wipe a disk", inject: b.wipe},
		{name: "damage: restore an old copy", alone: true, inject: b.restore},
		{name: "damage: put a disk back at the worst moment", alone: true, least: temptTime, inject: b.forget},
		{name: "damage: flip bits on a running node", inject: func() string { return b.flipBits(false) }},
		{name: "damage: flip bits on a stopped node", alone: true, inject: func() string { return b.flipBits(true) }},
		{name: "damage: flip a bit in the cold store", inject: b.flipColdBit},
	}
	if b.Duration >= retentionRunWindows*b.Load.Settings.LateWindow {
		change := kind{name: "change the hot retention", alone: true, inject: b.changeRetention}
		kinds = append(kinds, change, change,
			kind{name: "change the lead", inject: b.changeLead},
			kind{name: "set most of control's clocks wrong", alone: true, inject: b.jumpClocks},
			kind{name: "set all clocks wrong for long", alone: true, least: 3 * b.Load.Settings.HotRetention, inject: b.jumpAllClocks})
	}
	if b.Longest >= outageLength {
		kinds = append(kinds, b.outages()...)
	}
	if b.Load.Ruinous {
		kinds = append(kinds, b.disasters()...)
	}
	if b.Lasting {
		kinds = append(kinds, b.lastingFaults()...)
	}
	if b.Load.Restful {
		kinds = slices.Concat(kinds, b.raids(), b.raids(), b.raids())
	}
	if len(b.deputies()) > 0 {
		kinds = append(kinds,
			kind{name: "stop the deputies", joins: true, inject: func() string { return b.killOrPause(b.deputies()...) }},
			kind{name: "cut the deputies off control", joins: true, inject: b.cutDeputies})
	}
	if b.SmallDisks {
		kinds = append(kinds,
			kind{name: "fill disks", inject: b.fillDisks},
			kind{name: "cut the power of some", inject: func() string { return b.cutPower(b.some(3)...) }},
			kind{name: "cut the power of all", inject: func() string { return b.cutPower(b.cluster.Processes()...) }})
	}
	return kinds
}

// nodes returns all processes but the cold store, shuffled.
func (b *breaker) nodes() []*local.Process {
	nodes := slices.DeleteFunc(b.cluster.Processes(), func(p *local.Process) bool { return p.Name == local.ColdStore })
	b.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func (b *breaker) some(most int) []*local.Process { return b.nodes()[:1+b.random.IntN(most)] }

func (b *breaker) killOrPause(processes ...*local.Process) string {
	if b.random.IntN(2) == 0 {
		return "by killing " + b.kill(processes...)
	}
	return "by pausing " + b.pause(processes...)
}

func (b *breaker) addCuts(links map[link]bool) {
	b.fault.Control = true
	maps.Copy(links, b.network.cuts())
	b.network.setCuts(links)
}

func (b *breaker) cut(bothWays bool) string {
	nodes := b.nodes()
	border := 1 + b.random.IntN(len(nodes)-1)
	return b.cutBetween(nodes[:border], nodes[border:], bothWays)
}

func (b *breaker) cutBetween(senders, receivers []*local.Process, bothWays bool) string {
	links := map[link]bool{}
	for _, from := range senders {
		for _, to := range receivers {
			links[link{from.Name, to.Name}], links[link{to.Name, from.Name}] = true, bothWays
		}
	}
	b.addCuts(links)
	return fmt.Sprintf("from %s to %s", names(senders), names(receivers))
}

// deputies returns the nodes that are deputies while all are up. A small cluster has none.
func (b *breaker) deputies() (deputies []*local.Process) {
	var view cluster.View
	for _, p := range b.cluster.Processes() {
		if p.Name != local.ColdStore {
			view.Nodes = append(view.Nodes, cluster.Node{Identity: cluster.Identity{Name: p.Name, Roles: p.Roles}})
		}
	}
	slices.SortFunc(view.Nodes, func(a, b cluster.Node) int { return strings.Compare(a.Name, b.Name) })
	for _, node := range view.Nodes {
		if deputy, _ := view.Deputy(node.Name); deputy != nil && deputy.Name == node.Name {
			deputies = append(deputies, b.cluster.Process(node.Name))
		}
	}
	return deputies
}

// cutDeputies leaves them to take their sections' reports, which they cannot pass on, or not have confirmed.
func (b *breaker) cutDeputies() string {
	senders, receivers := b.deputies(), b.cluster.WithRole(cluster.Control)
	if b.random.IntN(2) == 0 {
		senders, receivers = receivers, senders
	}
	return b.cutBetween(senders, receivers, false)
}

// cutLinks leaves nodes that reach each other only by way of a third.
func (b *breaker) cutLinks() (done string) {
	links := map[link]bool{}
	for range 2 * len(b.cluster.Processes()) {
		pair := b.nodes()
		links[link{pair[0].Name, pair[1].Name}] = true
		done += pair[0].Name + ">" + pair[1].Name + " "
	}
	b.addCuts(links)
	return done
}

// skewClocks restarts some nodes with wrong clocks, at most one of them a control member.
func (b *breaker) skewClocks() (done string) {
	controls := 0
	for _, p := range b.some(3) {
		if p.Has(cluster.Control) {
			if controls++; controls > 1 {
				continue
			}
		}
		offset := load.Pick(b.random, []string{"20s", "-20s", "3s", "-3s", "24h", "-24h"})
		b.kill(p)
		b.start(p, "--clock-offset", offset)
		b.undo = append(b.undo, func() { b.kill(p) })
		done += fmt.Sprintf("[%s %s]", p.Name, offset)
	}
	return done
}

// jumpClocks gives a majority of control one wrong time, for less long than the cluster takes to believe it.
func (b *breaker) jumpClocks() string {
	members := b.cluster.WithRole(cluster.Control)
	members = members[b.random.IntN(1+(len(members)-1)/2):]
	offset := load.Pick(b.random, []string{"20s", "-20s", "24h", "-24h"})
	b.kill(members...)
	for _, p := range members {
		b.start(p, "--clock-offset", offset)
	}
	time.Sleep(jumpLength)
	b.kill(members...)
	b.startAll(members)
	return names(members) + " by " + offset
}

// jumpAllClocks gives every node one wrong time. A jump ahead is short, since it delays scheme changes by its size, and yet it
// would age every hot point.
func (b *breaker) jumpAllClocks() string {
	offset := load.Pick(b.random, []time.Duration{b.Load.Settings.HotRetention + cluster.SmallJump, -24 * time.Hour})
	restartAll := func(flags ...string) {
		if b.random.IntN(2) == 0 {
			b.kill(b.nodes()...)
		}
		for _, p := range b.nodes() {
			if p.Running() {
				time.Sleep(time.Second)
				b.kill(p)
			}
			b.start(p, flags...)
		}
	}
	b.fault.Ahead = max(offset, 0)
	restartAll("--clock-offset", offset.String())
	b.undo = append(b.undo, func() {
		restartAll()
		// Status names this command for clocks that are right again. Without it, the cluster waits for twice the hot retention.
		time.Sleep(2 * cluster.HorizonPatience)
		b.must(b.await(time.Minute, func() error { return b.manage(http.MethodPost, "/v1/clocks/accept", nil, nil) }))
	})
	return "by " + offset.String()
}

func (b *breaker) killInMidChange() string {
	status, _ := b.clients.Status(b.clients.Routers[0])
	for _, node := range status.Nodes {
		if node.ControlLeader {
			sending, sent := make(chan struct{}), make(chan struct{})
			random := rand.New(rand.NewPCG(b.random.Uint64(), 1))
			go func() {
				defer close(sent)
				b.clients.ChangeScheme(random, func() { close(sending) })
			}()
			b.undo = append(b.undo, func() { <-sent })
			select {
			case <-sending:
			case <-sent:
			}
			time.Sleep(b.upTo(changeLength))
			return b.kill(b.cluster.Process(node.Name))
		}
	}
	return missed
}

// coldObjects lists the data objects in the cold store, whose folders are named for their groups.
func (b *breaker) coldObjects() []string {
	objects, _ := filepath.Glob(filepath.Join(b.cluster.Process(local.ColdStore).Dir(), "*/*/*/*.sum.*"))
	return objects
}

// stopUploader strikes a group's leader when its object has arrived, before it can have read it back and committed it.
func (b *breaker) stopUploader() string {
	partitions, _ := b.clients.Partitions(b.clients.Routers[0], b.Load.Settings.ColdRetention)
	leaders := map[string]*local.Process{}
	for _, p := range partitions {
		leaders[strconv.Itoa(p.Group)] = b.cluster.Process(p.Leader)
	}
	before := b.coldObjects()
	for deadline := time.Now().Add(handoverWait); time.Now().Before(deadline); time.Sleep(coldDelay / 6) {
		for _, object := range b.coldObjects() {
			if leader := leaders[filepath.Base(filepath.Dir(object))]; leader != nil && !slices.Contains(before, object) {
				return b.killOrPause(leader)
			}
		}
	}
	return missed
}
