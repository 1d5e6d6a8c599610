package trial

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/bits"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

const (
	stormLength = 45 * time.Second
	// recoveryLimit is how long each sign of progress may take once the faults have stopped.
	recoveryLimit = 60 * time.Second
	// maxLag is the longest that a bad network holds up a frame.
	maxLag = 2 * time.Second
	// requestLimit is longer than a node retries an operator's request, and a bad network then holds it up.
	requestLimit = 10 * time.Second
	// clockSlack allows for control's rounding of its time.
	clockSlack = time.Millisecond
	// maxBytesSent is about five times what the busiest trials send.
	maxBytesSent = 1e9
)

// trial is one seed's run.
type trial struct {
	// dropsOrder, if set, chooses the lacked orders that the operator does not take.
	dropsOrder func(cluster.LackedOrder) bool
	*site
	settings    cluster.Settings
	meters      []string
	changeEvery time.Duration
	maxBatch    int
	restful     bool
	crowded     bool
	sluggish    bool
	moving      bool
	forgetful   bool
	fronted     bool
	// prelude is how long the cluster takes writes before the storm.
	prelude time.Duration
	// varied trials send points of many shapes, with any of the first fields fields, and ask more kinds of question.
	varied bool
	fields int
	// merging trials mostly have hot retentions under which blocks merge.
	merging bool
	// editing trials have edits, once the cluster has formed.
	editing bool
	edits   *editing

	disaster disaster
	ledger   *ledger
	history  history
	changes  []answeredChange
	counts   map[string]int
	// reconfiguringUntil is when the operator's last change of the retentions can no longer be under way.
	reconfiguringUntil time.Duration
	// lengthened is set once the operator has asked for more than the least cold retention.
	lengthened bool
	watched    []watched
	expired    expiries
	audited    []*catalog.Catalog
	// heir is the restored cluster, once that is read in place of the original.
	heir *site

	// fickle are the control members whose clocks may be wrong, and sheltered the hosts that no fault may strike.
	fickle, sheltered []*host
	striking          []*int
	losing, replacing bool
	// jumpedAhead is the furthest that many clocks have been ahead.
	jumpedAhead time.Duration
	// calm ends the faults, and quiet the clients' traffic. While they are resting, clients change nothing.
	calm, quiet, resting bool
	calmed               sched.Watch
}

// outcome is what a run showed.
type outcome struct {
	Seed        uint64
	Failure     string
	Fingerprint uint64
	Counts      map[string]int
}

// runTrial runs one seed, and writes the nodes' logs and the faults to log unless that is nil.
func runTrial(seed uint64, log io.Writer) outcome {
	result := outcome{Seed: seed, Counts: map[string]int{}}
	err := sim.Run(seed, func(w *sim.World) {
		t := &trial{site: newSite(w, log), counts: result.Counts, editing: seed >= editingSeeds}
		seed := seed % editingSeeds
		t.crowded = seed >= firstCrowdedSeed
		t.restful = seed >= firstRestfulSeed && !t.crowded
		t.sluggish = seed >= firstSluggishSeed && seed < firstForgetfulSeed
		t.forgetful = seed >= firstForgetfulSeed && seed < firstRestfulSeed
		t.moving = seed >= firstMovingSeed && seed < firstSluggishSeed
		t.fronted = seed >= firstFrontedSeed && seed < firstMovingSeed
		t.varied, t.crampedReaders = seed%2 == 0, seed%3 == 0
		w.MaxBytesSent = maxBytesSent
		defer func() { result.Fingerprint, result.Counts["MB sent"] = w.Fingerprint(), w.BytesSent/1e6 }()
		if seed >= firstRuinousSeed {
			t.runRuin(seed)
			return
		}
		t.build()
		t.configure()
		t.storm()
		if t.sluggish {
			t.serveSlowly()
		}
		t.recover()
		t.await("giving back the memory of requests", time.Minute, t.holdsNoRequests)
		t.counts["elections won at rest"] = t.wonAtRest
		t.counts["seconds simulated"] = int(w.Elapsed().Seconds())
	})
	if err != nil {
		result.Failure = err.Error()
	}
	return result
}

// check fails the run if a promise is broken.
func (t *trial) check(who string, broken error) {
	if broken != nil {
		t.Fail(fmt.Errorf("%w (asking %s)", broken, who))
	}
}

// clock shows a timestamp as the time since the run began.
func clock(timestamp int64) string { return time.Duration(timestamp - sim.Epoch.UnixNano()).String() }

// build draws the cluster's shape.
func (t *trial) build() {
	w := t.World
	controls, stores, zones := pick(w, 3, 3, 3, 5), pick(w, 3, 3, 4, 5, 6), pick(w, 1, 3)
	shared := t.Chance(0.4)
	if t.fronted {
		stores = pick(w, 8, 9, 12)
	}
	if t.forgetful && t.Chance(0.4) {
		// The smallest clusters have few witnesses or none.
		controls, stores, shared = 3, pick(w, 3, 3, 4), true
	}
	for i := range controls {
		roles := []cluster.Role{cluster.Control}
		if shared && stores > 0 {
			roles, stores = append(roles, cluster.Store, cluster.Router), stores-1
		}
		t.control = append(t.control, t.addHost(fmt.Sprint("zone", i%zones), roles...).Name)
	}
	t.fickle = slices.Clone(t.hosts[:controls/2])
	for i := range stores {
		t.addHost(fmt.Sprint("zone", i%zones), cluster.Store)
	}
	for len(t.with(cluster.Router)) < 2 {
		t.addHost("", cluster.Router)
	}
	if t.forgetful && t.Chance(0.3) {
		t.addHost("", cluster.Router)
	}
	if t.crowded {
		t.addCrowd()
	}
	for _, h := range t.hosts {
		h.machine.Disk.MaxSync = pick(w, time.Millisecond, time.Millisecond, 20*time.Millisecond)
	}
	t.Preemption = pick(w, 0, 0.01, 0.2)
}

// configure draws the cluster's settings and its workload.
func (t *trial) configure() {
	w, s := t.World, cluster.DefaultSettings()
	if len(t.with(cluster.Store)) >= 5 && t.Chance(0.2) {
		s.Replicas = 5
	}
	s.Lead, s.LateWindow = pick(w, 1, 2, s.Lead/time.Second)*time.Second, pick(w, 3*time.Second, 6*time.Second, 12*time.Second)
	if t.forgetful && t.Chance(0.4) {
		s.LateWindow = 15 * time.Second // so that resent points are still judged after a long wait
	}
	mustMerge := slices.Contains(aim, changedSpans)
	if mustMerge {
		s.LateWindow = 3 * time.Second
	}
	s.HotRetention, s.ColdBucket = s.LateWindow+pick(w, 0, s.LateWindow), pick(w, time.Second, 2500*time.Millisecond, 4*time.Second)
	s.ColdURL, s.ColdRetention = "simulated", pick(w, 30*time.Second, 100*time.Second, 5*time.Minute)
	s.KeepRaw, s.Autopilot = t.Chance(0.25), t.Chance(0.75)
	t.chooseFields(&s)
	t.settings, t.ledger, t.changeEvery = s, newLedger(s.ColdBucket), pick(w, time.Second, time.Second, 5*time.Second)
	t.maxBatch, t.merging = pick(w, 4, 20, 20), mustMerge || s.LateWindow <= 6*time.Second && t.Chance(0.4)
	if s.Autopilot && t.Chance(0.3) {
		// The autopilot ignores a light load, and leaves an operator's partitions alone.
		t.maxBatch, t.changeEvery = 60, time.Minute
	}
	if t.fronted {
		t.configureFront()
	}
	for i := range 40 {
		t.meters = append(t.meters, fmt.Sprintf("%c/m%02d", 'a'+i/10, i))
	}
	t.log.Info("built", "hosts", len(t.hosts), "settings", fmt.Sprintf("%+v", t.settings))
}

// storm forms the cluster, and runs clients and faults against it. In some runs the faults start first.
func (t *trial) storm() {
	early := t.Chance(0.15) && t.prelude == 0
	if early {
		t.Go(t.keepStriking)
	}
	t.Go(func() {
		t.Sleep(t.prelude + stormLength)
		t.calm = true
		t.calmed.Changed()
	})
	sparse := pick(t.World, 0.7, 0.9, 1)
	cuts := slices.DeleteFunc(slices.Clone(t.meters[1:]), func(string) bool { return t.Chance(sparse) })
	t.form(t.longer(t.settings), cuts, stormLength+recoveryLimit)
	t.Go(t.keepObserving)
	t.await("publishing the first scheme", stormLength+recoveryLimit, func() error {
		if len(t.history.schemes) == 0 {
			return errors.New("no node holds it")
		}
		return nil
	})
	if t.fronted {
		t.playPrelude()
	}
	if !early && (!t.restful || t.Chance(0.3)) && (!t.forgetful || t.Chance(0.6)) {
		t.Go(t.keepStriking)
	}
	if t.restful {
		t.Go(t.keepRaiding)
		t.Go(t.watchRest)
	}
	if t.sluggish {
		t.Go(t.keepSlowing)
	}
	if t.varied {
		t.Go(t.keepAddingFields)
	}
	if t.editing {
		t.startEditing(&editedCluster{trial: t, via: t.anyRouter})
	}
	t.losing = true
	lasting := t.keepLosing
	if t.moving {
		lasting = t.keepMoving
	} else if t.forgetful {
		lasting = t.keepForgetting
	}
	for _, task := range []func(){t.keepWriting, t.keepReading, t.keepFollowing, t.keepChanging, t.dropDrillsOrders, lasting} {
		t.Go(task)
	}
	t.foreseeDisaster()
	t.calmed.Await(t, sched.Forever, func() bool { return t.calm })
	for len(t.striking) > 0 || t.losing {
		t.Sleep(restartPause)
	}
}

// recover requires the cluster to do each of its jobs again, and audits all that it holds.
func (t *trial) recover() {
	t.log.Warn("FAULTS ARE OVER")
	start := t.Elapsed()
	if slices.ContainsFunc(t.hosts, func(h *host) bool { return h.up() && t.lacksWitnesses(h.node.Agent.View()) }) {
		t.Go(t.endWaitForLostWitnesses)
	}
	t.Go(func() { t.endWaitForProof() })
	t.await("taking writes", recoveryLimit, t.writeEverywhere)
	t.counts[fmt.Sprintf("runs that took writes again within %2d s", 1<<bits.Len(uint((t.Elapsed()-start)/time.Second)))]++
	t.await("becoming whole", recoveryLimit, t.whole)
	t.giveUpUnheard()
	t.quiet = true
	routers, restored := t.with(cluster.Router), t.Elapsed()
	t.restoreRetentions()
	t.await("changing the scheme", recoveryLimit, func() error {
		err := t.ask(routers[0], func() error { return t.change(routers[0], t.nextChange()) })
		if err != nil && t.schemesWait() {
			return nil
		}
		return err
	})
	t.await("moving old data to the cold tier", recoveryLimit, t.tiered)
	t.endDoubts(routers[0])
	t.await("auditing the replicas", recoveryLimit, t.auditReplicas)
	for i, h := range routers[:2] {
		t.await("reading everything", recoveryLimit, func() error {
			return t.ask(h, func() error { return t.read(h, everything(), i == 1) })
		})
	}
	t.checkPlacement()
	t.checkChanges()
	if t.editing {
		t.finishEditing()
	}
	if t.disaster.kind != noDisaster {
		t.loseEverything()
	} else if t.settings.ColdRetention < recoveryLimit && t.Chance(0.3) && !t.holdsFarFuture() {
		limit := sched.After(t, 3*recoveryLimit)
		// An operator's request that was still being retried may rightly take effect after the restoring one.
		if t.reconfiguringUntil > restored {
			t.Sleep(max(0, t.reconfiguringUntil-t.Elapsed()))
			t.restoreRetentions()
		}
		t.await("giving back the space of expired data", limit.Left(), t.emptied)
	}
}

func (t *trial) restoreRetentions() {
	h := t.with(cluster.Router)[0]
	t.await("setting the retentions", recoveryLimit, func() error {
		return t.ask(h, func() error { return h.node.Agent.Configure(h.node.Agent.View().Settings, t.settings) })
	})
}

// emptied returns nil once neither the bucket nor any store's groups hold points.
func (t *trial) emptied() error {
	for _, h := range t.with(cluster.Store) {
		for _, name := range slices.Sorted(maps.Keys(h.machine.Disk.Files())) {
			if strings.HasPrefix(name, "groups/") && !strings.HasPrefix(path.Base(name), "state.") {
				return fmt.Errorf("%s still has %s", h.Name, name)
			}
		}
	}
	return t.cold.Objects.List(t.with(cluster.Store)[0].node.Agent.View().Cluster+"/", func(name string, size int64) error {
		if o, ok := objstore.ParseName(name); ok && !o.Manifest && size == 0 {
			return nil // A blank keeps its name for 40 minutes after the upload, which outlasts any trial.
		}
		isTable := strings.Contains(name, ".labels.") || strings.Contains(name, ".exchanges.")
		if t.editing && (isTable || strings.Contains(name, "/1/manifest-")) {
			return nil // Labels and exchanges never expire, and the first group's manifests name them.
		}
		return fmt.Errorf("the bucket still has %s", name)
	})
}

// tiered returns nil once no store holds hot data that is long past the hot retention.
func (t *trial) tiered() error {
	for _, h := range t.with(cluster.Store) {
		err := t.ask(h, func() error {
			if lag := h.node.Store.Stats().TieringLag; lag > t.settings.HotRetention+2*t.settings.ColdBucket {
				return fmt.Errorf("%s holds data that is %v past the hot retention", h.Name, lag)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
