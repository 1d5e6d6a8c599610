// Package faults runs a local cluster under load and breaks it in seeded ways. Unless the run is ruinous, only one disk
// at a time is old, empty or damaged.
package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/test/editors"
	"github.com/veltra-grid/wattshed/tools/faultrun/carry"
	"github.com/veltra-grid/wattshed/tools/faultrun/load"
	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

const (
	shortestFault = time.Second
	restSpread    = 2 * time.Second
	// coldDelay stretches each handover, so that a fault can land within it.
	coldDelay = 30 * time.Millisecond
)

// Config describes a fault run.
type Config struct {
	Cluster           local.Config
	Load              load.Config
	Duration, Longest time.Duration
	// Rest is the least time between two rounds of faults.
	Rest time.Duration
	// SmallDisks gives each process a file system of its own, which can be filled, or lose power.
	SmallDisks bool
	DiskMiB    int64
	// ColdCaches keeps the stores' files out of the page cache.
	ColdCaches bool
	// Lasting adds faults that last a minute or more, and that must not stop service.
	Lasting bool
	// From, if set, is the program of an earlier release. The cluster begins on it, and is upgraded among the faults.
	From string
	// Backups has backups made among the faults, and each restored and read.
	Backups bool
	// Cores, if set, is how many processors the nodes have together.
	Cores int
	// Only limits the faults to those whose names it matches.
	Only *regexp.Regexp
	// Log gets a line for each fault.
	Log io.Writer
}

// breaker makes one round of faults at a time, and undoes it before the next.
type breaker struct {
	Config
	cluster *local.Cluster
	network *network
	clients *load.Clients
	random  *rand.Rand
	upgrade *upgrade

	// These describe the round under way.
	killed map[*local.Process]bool
	paused []*local.Process
	fault  record.Fault
	undo   []func()
	audits []trio

	// Only damaged may lose or corrupt data until damageEnds, by when a flipped bit has been found or has aged out.
	damaged    *local.Process
	retentions int // how often the hot retention has been changed
	damageEnds time.Time
}

// Run forms a cluster, loads and breaks it, lets it heal, and returns what the clients saw.
func Run(ctx context.Context, config Config) (*record.Record, error) {
	b := &breaker{Config: config, network: newNetwork(), random: rand.New(rand.NewPCG(config.Load.Seed, 2)), killed: map[*local.Process]bool{}}
	defer b.network.close()
	unmount, err := b.mountDisks()
	defer unmount()
	if err != nil {
		return nil, err
	}
	config.Load.Upgrading = config.From != ""
	b.clients = load.New(config.Load)
	formed, err := b.clusterConfig()
	if err != nil {
		return nil, err
	}
	if b.cluster, err = local.Start(ctx, formed); err != nil {
		return nil, err
	}
	defer b.cluster.Close()
	kinds := slices.DeleteFunc(b.kinds(), func(k kind) bool { return config.Only != nil && !config.Only.MatchString(k.name) })
	if len(kinds) == 0 {
		return nil, fmt.Errorf("no fault's name matches %q", config.Only)
	}
	b.network.cluster, b.clients.Routers = b.cluster, b.cluster.RouterURLs()
	b.clients.Note(func(r *record.Record) { r.Supervised = true })
	if config.Load.Edits && !config.Load.Upgrading {
		kinds := map[string]string{editors.Fields[0]: editors.Kinds[0], editors.Fields[1]: editors.Kinds[1]}
		b.must(b.manage(http.MethodPatch, "/v1/settings", map[string]any{"field_kinds": kinds}, nil))
	}
	carriers, err := carry.Start(b.Cluster.Binary, b.Cluster.Dir, b.clients.Routers)
	if err != nil {
		return nil, err
	}
	defer func() { b.must(carriers.Close()) }()
	b.clients.Carriers, b.clients.Lake = carriers.All, b.cluster.Process(local.ColdStore).URL()+"/lake"

	loading, stopLoad := context.WithCancel(context.Background())
	go func() {
		defer stopLoad()
		ctx, cancel := context.WithTimeout(ctx, config.Duration)
		defer cancel()
		b.breakUntilDone(ctx, kinds)
		b.upgradeInTurn(ctx)
	}()
	if config.ColdCaches {
		go b.keepDroppingCaches(loading)
	}
	var fleet sync.WaitGroup
	if config.Load.Fleet > 0 {
		fleet.Go(func() { b.must(b.runFleet(ctx)) })
	}
	var operator sync.WaitGroup
	if config.Backups {
		operator.Go(func() { b.keepBackingUp(loading) })
	}
	settling, stopSettling := context.WithCancel(context.Background())
	operator.Go(func() { b.keepSettlingDisputes(settling) })
	r := b.clients.Run(loading)
	stopSettling()
	operator.Wait()
	fleet.Wait()
	b.noteExits()
	return r, nil
}

func (b *breaker) clusterConfig() (config local.Config, err error) {
	config, s := b.Cluster, b.Load.Settings
	if config.Binary, err = b.prepareUpgrade(); err != nil {
		return config, err
	}
	if config.CPUs, err = firstProcessors(b.Cores); err != nil {
		return config, err
	}
	config.Advertise, config.ColdDelay = b.network.advertise, coldDelay
	config.Settings = strings.Fields(fmt.Sprintf("--lead %v --late-window %v --max-future %v --hot-retention %v --cold-bucket %v --cold-retention %v",
		s.Lead, s.LateWindow, s.MaxFuture, s.HotRetention, s.ColdBucket, s.ColdRetention))
	if b.Load.Edits {
		config.Settings = append(config.Settings, "--fields", strings.Join(append(record.Fields[:], editors.Fields[:]...), ","))
	}
	if b.Load.Spread == 0 {
		return config, nil
	}
	sample := filepath.Join(config.Dir, "meters.txt")
	config.Settings = append(config.Settings, "--sample-meters", sample, "--partitions", fmt.Sprint(b.Load.Spread))
	return config, errors.Join(os.MkdirAll(config.Dir, 0o750), os.WriteFile(sample, []byte(strings.Join(append(b.clients.Meters(), b.clients.FloodSample()...), "\n")), 0o600))
}

// firstProcessors returns up to so many of those that this program may use.
func firstProcessors(count int) (first []int, err error) {
	var own unix.CPUSet
	err = unix.SchedGetaffinity(0, &own)
	for cpu := 0; len(first) < min(count, own.Count()); cpu++ {
		if own.IsSet(cpu) {
			first = append(first, cpu)
		}
	}
	return first, err
}

// breakUntilDone deals the kinds of fault like cards, so that each comes up before any repeats.
func (b *breaker) breakUntilDone(ctx context.Context, kinds []kind) {
	for {
		for _, i := range b.random.Perm(len(kinds)) {
			if !load.Sleep(ctx, b.Rest+b.upTo(restSpread)) {
				return
			}
			round := []kind{kinds[i]}
			if second := load.Pick(b.random, kinds); !kinds[i].alone && second.joins && b.random.IntN(2) == 0 {
				round = append(round, second)
			}
			b.play(ctx, round)
			b.upgradeInTurn(ctx)
		}
	}
}

func (b *breaker) play(ctx context.Context, round []kind) {
	resting := b.awaitRest(ctx)
	b.fault = record.Fault{Start: time.Now().UnixNano(), Resting: resting}
	// Most faults are short, and a few last long enough for repair to begin.
	length := max(round[0].least, shortestFault+b.upTo(b.upTo(b.Longest)))
	if round[0].brief {
		length = 0
	}
	var done []string
	for _, k := range round {
		done = append(done, k.name+" "+k.inject())
	}
	b.fault.What = strings.Join(done, ", and ")
	fmt.Fprintf(b.Log, "%s %s for %v, with %d replicas resting\n", time.Now().UTC().Format("15:04:05.000"), b.fault.What, length.Round(time.Millisecond), resting)
	injected := time.Now().UnixNano()
	load.Sleep(ctx, length)
	for _, p := range b.cluster.Processes() {
		frozen := slices.Contains(b.paused, p)
		if frozen {
			b.fault.Frozen = append(b.fault.Frozen, p.URL())
		}
		if p.Name != local.ColdStore && (frozen || !p.Running()) {
			b.fault.Down = injected
		}
	}
	b.heal()
	if b.fault.Ruinous {
		b.settleLosses()
	}
	b.fault.End = time.Now().UnixNano()
	b.clients.Note(func(r *record.Record) { r.Faults = append(r.Faults, b.fault) })
	for _, t := range b.audits {
		b.audit(t)
	}
	b.audits = nil
}

func (b *breaker) heal() {
	b.noteExits()
	b.network.setCuts(nil)
	for _, p := range b.paused {
		p.Resume()
	}
	for _, undo := range b.undo {
		undo()
	}
	b.startStopped()
	b.paused, b.undo = nil, nil
}

func (b *breaker) startStopped() {
	for _, p := range b.cluster.Processes() {
		if !p.Running() {
			b.start(p)
		}
	}
}

func (b *breaker) noteExits() {
	for _, p := range b.cluster.Processes() {
		if !p.Running() && !b.killed[p] {
			b.must(p.ExitError())
		}
	}
}

// must makes an error fail the run.
func (b *breaker) must(err error) {
	if err != nil {
		b.clients.Note(func(r *record.Record) { r.Troubles = append(r.Troubles, err.Error()) })
	}
}

func (b *breaker) upTo(d time.Duration) time.Duration {
	return time.Duration(b.random.Int64N(int64(d) + 1))
}

func (b *breaker) start(p *local.Process, flags ...string) {
	delete(b.killed, p)
	if b.upgrade != nil {
		b.must(b.upgrade.chooseProgram(p))
	}
	b.must(p.Start(flags...))
}

func (b *breaker) kill(processes ...*local.Process) string {
	b.noteExits()
	for _, p := range processes {
		// Freezing them all first makes them die at one moment.
		p.Pause()
	}
	return b.end(processes, (*local.Process).Kill)
}

func (b *breaker) stop(processes ...*local.Process) string {
	b.noteExits()
	return b.end(processes, (*local.Process).Stop)
}

func (b *breaker) end(processes []*local.Process, how func(*local.Process)) string {
	// A process in a slow sync takes long to die, and the others must not stay frozen meanwhile.
	var dying sync.WaitGroup
	b.strike(processes)
	for _, p := range processes {
		b.killed[p], b.fault.Ended = true, append(b.fault.Ended, p.URL())
		dying.Go(func() { how(p) })
	}
	dying.Wait()
	return names(processes)
}

func (b *breaker) pause(processes ...*local.Process) string {
	for _, p := range processes {
		p.Pause()
	}
	b.strike(processes)
	b.paused = append(b.paused, processes...)
	return names(processes)
}

// strike notes whether harm to the processes can part a router from control.
func (b *breaker) strike(processes []*local.Process) {
	for _, p := range processes {
		b.fault.Control = b.fault.Control || p.Has(cluster.Control) || p.Has(cluster.Router)
	}
}

func names(processes []*local.Process) string {
	var all []string
	for _, p := range processes {
		all = append(all, p.Name)
	}
	return fmt.Sprint(all)
}
