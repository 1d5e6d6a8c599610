package trial

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// Some trials end with the loss of every disk. A cluster of another shape is then restored, from the cold store or from
// backups that ran through the storm, and must hold all that it says that it does.

const backupURL, sourceURL = "backup", "source"

type disasterKind int

const (
	noDisaster disasterKind = iota
	keptBucket
	keptBackup
)

type disaster struct {
	kind disasterKind
	// backedUp is when the last backup that became whole began, or 0.
	backedUp time.Duration
	// drilled is when the last drill ended, or 0.
	drilled time.Duration
	// drilledManifests are those that the bucket had then.
	drilledManifests map[string]*catalog.Manifest
	// rivalled is set once a drill at other addresses has been sent points, or has announced some as its own.
	rivalled bool
	lags     []lag
	// Once it has struck, answers owe only the points that the restore has claimed.
	struck  bool
	claimed func(*entry) bool
}

func (d *disaster) owedBefore() time.Duration {
	if d.struck && d.kind == keptBackup {
		return d.backedUp
	}
	return never
}

func (d *disaster) owes(e *entry) bool { return d.claimed == nil || d.claimed(e) }

// afterDrill counts the groups that a plan takes from a manifest that came after the last drill, and so from the original. The times in
// the manifests cannot show that, since clocks may have been wrong. A group in which the drill put none is the original's in either plan.
func (d *disaster) afterDrill(plan *backup.Plan) (groups int) {
	for _, origin := range plan.Origins {
		if d.drilledManifests[origin.Manifest] == nil {
			groups++
		}
	}
	return groups
}

func (t *trial) foreseeDisaster() {
	t.disaster.kind = pick(t.World, noDisaster, noDisaster, noDisaster, noDisaster, keptBucket, keptBackup)
	if t.moving {
		t.disaster.kind = keptBucket
	}
	if t.disaster.kind != keptBackup {
		return
	}
	t.buckets[backupURL] = t.NewBucket()
	t.buckets[backupURL].Failure = pick(t.World, 0, 0.02)
	t.Go(func() {
		for t.Sleep(t.Between(0, 20*time.Second)); !t.calm; t.Sleep(t.Between(0, 10*time.Second)) {
			_ = t.backUp(t.Between(0, 15*time.Second)) // An operator may interrupt one.
		}
	})
}

func (t *trial) backUp(patience time.Duration) error {
	began := t.Elapsed()
	_, err := t.runBackup(pick(t.World, 0, time.Nanosecond, 10*time.Second), patience)
	if err == nil {
		t.disaster.backedUp = max(t.disaster.backedUp, began)
		t.counts["backups made"]++
	} else if errors.Is(err, member.ErrSpoilt) {
		t.counts["backups spoilt"]++
	}
	return err
}

// backUpSlowly makes a backup whose uploads take up to 10 s each, while points come and partitions change.
func (t *trial) backUpSlowly() {
	vault := t.buckets[backupURL]
	quick := vault.Objects
	vault.Objects = delaying{quick, func(name string) {
		if strings.Contains(name, objstore.CopySuffix) && t.Chance(0.5) {
			t.Sleep(t.Between(0, 10*time.Second))
		}
	}}
	var whole, calm bool
	t.Go(func() {
		for ; !whole; t.Sleep(250 * time.Millisecond) {
			if h := t.anyRouter(); t.Chance(0.3) {
				_ = t.ask(h, func() error { return t.change(h, t.nextChange()) }) // Not every change fits the layout.
			}
			t.sendBatch()
		}
		calm = true
	})
	t.check("the slow backup", t.backUp(10*recoveryLimit))
	for whole, vault.Objects = true, quick; !calm; {
		t.Sleep(restartPause)
	}
	t.counts["slow backups made"]++
}

// runBackup does what `wattshed backup` does, for as long as its patience lasts.
func (s *site) runBackup(keep, patience time.Duration) (*backup.Run, error) {
	run := &backup.Run{}
	for deadline := sched.After(s, patience); !run.Whole; s.Sleep(100 * time.Millisecond) {
		// A backup that began in the storm can outlast the cluster.
		routers := s.with(cluster.Router)
		if deadline.Left() <= 0 || len(routers) == 0 {
			return run, errors.New("the backup is not whole: " + run.Trouble)
		}
		h, next := pick(s.World, routers...), *run
		next.Parts = maps.Clone(run.Parts)
		switch err := s.ask(h, func() error { return s.advanceBackup(h, &next, keep) }); {
		case err == nil:
			run = &next
		case errors.Is(err, member.ErrSpoilt):
			return run, err
		}
	}
	return run, nil
}

// advanceBackup does what a router does with one request.
func (s *site) advanceBackup(h *host, run *backup.Run, keep time.Duration) error {
	view, err := h.node.Agent.Fresh(time.Second)
	if err != nil || !view.Formed() {
		return errors.Join(err, errors.New("the cluster cannot be backed up"))
	}
	admin := h.node.Agent.As("")
	if run.ID != "" && !run.Recorded {
		if err := admin.ContinueBackup(&run.BackupRequest, view); err != nil {
			return err
		}
	}
	if run.ID == "" {
		id := fmt.Sprint(s.Rand())
		if view, err = admin.BeginBackup(id, time.Second); err != nil {
			return err
		}
		run.BackupRequest = cluster.BackupRequest{URL: cmp.Or(run.URL, backupURL), ID: view.BackupID(id), Began: view.Clock.Now(), Keep: keep}
		for _, g := range view.Groups[1:] {
			if g.Live {
				run.Groups = append(run.Groups, g.ID)
			}
		}
		run.Pending = run.Groups
	}
	run.Advance(h.process, func(group timeline.GroupID, request []byte) ([]byte, error) {
		return h.node.Agent.CallGroup(group, rpc.KindBackup, time.Second, request)
	})
	if run.Recorded {
		admin.EndBackup(run.ID)
	}
	return nil
}

// backedUpAnOldBucket reports whether the newest backup says that it lacks segments or labels which the cold store may have lacked
// at the time. An operator who is told so backs up again once those are back, and that backup must lack nothing.
func (t *trial) backedUpAnOldBucket() bool {
	if t.counts["fault: old copy of the bucket"] == 0 {
		return false
	}
	vault := t.buckets[backupURL].Objects
	plan, err := tierOf(vault).PlanRestore(sourceURL, "", math.MaxInt64)
	if err != nil || len(plan.Lacks) == 0 {
		return false
	}
	all, declared := contentsOf(vault), int64(0)
	for group, origin := range plan.Origins {
		var damaged int64
		if m, err := catalog.DecodeManifest(all[origin.Manifest]); err == nil {
			damaged = m.Usage().Damaged
		}
		if declared += damaged; damaged < int64(len(plan.Unreadable[group])) {
			return false // It has not said so.
		}
	}
	return declared >= int64(len(plan.Lacks))
}

// lag is how far a store's cluster time was behind the true time at some moment. It follows a stop of all nodes only after a while.
type lag struct{ at, length time.Duration }

// observeLags keeps those of the last late window.
func (t *trial) observeLags() {
	d := &t.disaster
	for len(d.lags) > 0 && d.lags[0].at < t.Elapsed()-t.settings.LateWindow {
		d.lags = d.lags[1:]
	}
	for _, h := range t.where(func(h *host) bool { return h.Has(cluster.Store) && h.up() }) {
		if view := h.node.Agent.View(); view.Formed() {
			d.lags = append(d.lags, lag{t.Elapsed(), time.Duration(t.Now() - view.Clock.Time)})
		}
	}
}

// lagOf returns how far behind the true time the manifests of the last late window are. A writer's fast clock makes that seem
// more, so it counts only as far as some view was seen to lag, and as a stop could explain.
func (t *trial) lagOf(b bucket.Bucket) time.Duration {
	var shown, seen time.Duration
	for _, m := range contentsOf(b).manifests() {
		if m.Receipt.Clock > t.ago(t.settings.LateWindow) {
			shown = max(shown, time.Duration(m.Receipt.Clock-m.Cluster.Time))
		}
	}
	for _, l := range t.disaster.lags {
		seen = max(seen, l.length)
	}
	return min(shown, seen, stormLength)
}

// quietTime is how long before its original a drill must have ended for a restore to pass over it.
func (t *trial) quietTime() time.Duration { return 4 * max(t.settings.LateWindow, 3*time.Second) }

func (t *trial) loseEverything() {
	source := t.cold
	if t.disaster.kind == keptBackup {
		source = t.buckets[backupURL]
		source.Failure = 0
		if t.disaster.backedUp == 0 || t.Chance(0.3) || t.backedUpAnOldBucket() {
			t.await("backing up", recoveryLimit, func() error { return t.backUp(recoveryLimit) })
		}
		if t.Chance(0.4) {
			t.backUpSlowly()
		}
	}
	// A cluster that formed late in the storm has sealed nothing yet.
	t.await("putting a first manifest", recoveryLimit, func() error {
		for name := range contentsOf(source.Objects) {
			if strings.Contains(name, "/manifest-") {
				return nil
			}
		}
		return errors.New("the bucket has none")
	})
	if t.moving && !t.disaster.rivalled && t.counts["fault: move"] == 0 && t.settings.ColdRetention > 3*t.quietTime() {
		t.Sleep(t.Between(0, 2*t.quietTime())) // Some idle drills then ended long ago, and not all points have expired.
	}
	t.log.Warn("FAULT every disk is lost")
	site := t.where((*host).up)[0].node.Agent.Site()
	for _, h := range t.hosts {
		h.gone = true
		h.machine.CutPower()
	}
	plan := t.planRestore(source, site)
	if plan == nil {
		return
	}
	t.disaster.struck = true
	t.checkTails(source)
	if t.disaster.kind == keptBucket {
		line, err := plan.Portrait.Timeline()
		t.check("the bucket", err)
		claims := func(e *entry, acknowledged time.Duration) bool {
			p := line.Place([]byte(e.meter), e.time)
			onTime := acknowledged < time.Duration(e.time-sim.Epoch.UnixNano())+catalog.Grace(t.settings.LateWindow)-clockSlack
			if p != nil {
				if from, cut := plan.CutOffs[p.Group]; !cut || e.time < from {
					return true // Reads call that time complete.
				}
			}
			stamped := time.Duration(e.time - sim.Epoch.UnixNano())
			if plan.LateUntil != 0 && acknowledged >= max(stamped+t.settings.LateWindow, time.Duration(plan.LateUntil-sim.Epoch.UnixNano()))-clockSlack {
				return false // It may be a late point that had not reached the bucket.
			}
			return (e.time < plan.Until || onTime && e.time < plan.OnTimeUntil) && (p == nil || !slices.Contains(plan.Unknown, p.Group))
		}
		for _, e := range t.ledger.all {
			if !claims(e, e.warmed) {
				e.warmed = never // A field that came late is owed no more than a late point.
			}
			e.gains = slices.DeleteFunc(e.gains, func(g gain) bool { return !claims(e, g.at) })
		}
		t.disaster.claimed = func(e *entry) bool { return claims(e, e.stored) }
	}
	target := t.restoreFrom(plan, source)
	if t.disaster.kind == keptBucket {
		t.acceptCutOffs(target)
	} else {
		t.acceptUnverified(target, plan, source)
	}
	t.readRestored(target, plan, source)
}

// acceptUnverified requires that a restored cluster calls lost just the time that its backup called unverified. Every point is still owed.
func (t *trial) acceptUnverified(target *site, plan *backup.Plan, source *sim.Bucket) {
	manifests, groups, doubted := contentsOf(source.Objects).manifests(), target.hosts[0].node.Agent.View().Groups, false
	for _, group := range slices.Sorted(maps.Keys(plan.Origins)) {
		var declared point.Span
		for _, loss := range groups[group].Losses {
			if loss.CutOff {
				declared = point.Span{From: loss.From, To: loss.Until}
			}
		}
		want := manifests[plan.Origins[group].Manifest].Unverified
		if declared != want {
			t.Fail(fmt.Errorf("lost: the backup of group %d calls %v unverified, and the restored one declares %v", group, want, declared))
		}
		doubted = doubted || !want.Empty()
	}
	if doubted {
		t.counts["restores of unverified time"]++
		t.check("the restored cluster", target.noLossDeclared())
		target.acceptLoss()
	}
}

// readRestored reads everything from a restored cluster, first with its source and then without.
func (t *trial) readRestored(target *site, plan *backup.Plan, source *sim.Bucket) {
	t.heir, t.watched, t.expired = target, nil, nil // It may have what its source expired later.
	read := func(summed bool) {
		t.await("reading the restored cluster", recoveryLimit, func() error {
			t.check("the restored cluster", target.noLossDeclared())
			return t.ask(target.hosts[0], func() error { return t.read(target.hosts[0], everything(), summed) })
		})
	}
	for _, summed := range []bool{false, true} {
		if read(summed); !summed {
			t.await("auditing the restored cluster", recoveryLimit, func() error { return t.auditRestored(target) })
		}
		if !summed && t.Chance(0.5) { // Otherwise the second answer still has only what was restored.
			t.sendAgain(target)
			read(false)
		}
		if t.editing {
			t.edits.cluster.via = func() *host { return target.hosts[0] }
			t.readEdits(t.disaster.owedBefore(), slices.Collect(maps.Values(plan.CutOffs))...)
		}
		// The second answer has to do without the source.
		t.await("copying the source", recoveryLimit, target.independent)
		if !summed {
			t.await("releasing the loans", recoveryLimit, func() error { return noLoansIn(source) })
		}
		source.Failure = 1
		for _, h := range target.hosts[1:] {
			h.machine.CutPower()
		}
	}
	t.counts["clusters restored"]++
}

// planRestore returns nil if the bucket may rightly be refused. The cluster was last at site.
func (t *trial) planRestore(source *sim.Bucket, site uint64) *backup.Plan {
	tier := backup.NewArchive(t, source.Objects)
	plan, err := tier.PlanRestore(sourceURL, "", math.MaxInt64)
	// A bucket that a drill also wrote until lately has two histories, and only an operator can choose. So has one with a
	// drill at other addresses that could be the cluster after a move: it took points, the cluster has moved too, or wrong
	// clocks have dated its manifests after the cluster's last.
	drilled := t.disaster.drilled > 0
	ended := t.disaster.drilled + t.jumpedAhead // as its manifests may date it
	lately := drilled && t.Elapsed()-t.lagOf(source.Objects)-ended < t.quietTime()
	unclear := t.moving && (lately || t.disaster.rivalled || drilled && t.counts["fault: move"]+t.counts["fault: long jump of many clocks"] > 0)
	if drilled && t.moving && !unclear {
		t.counts["restores that must pass over an idle drill"]++
	}
	if unclear && err != nil && strings.Contains(err.Error(), "choose one with --site") {
		t.counts["restores of a chosen site"]++
		tier.Site = &site
		plan, err = tier.PlanRestore(sourceURL, "", math.MaxInt64)
	}
	// The order of two backups and their times disagree after clocks went back, and a drill at the cluster's own addresses
	// leaves points that no one owes. The operator knows that the cluster itself ran until now.
	if doubt, ok := errors.AsType[*backup.ChoiceError](err); ok && doubt.AsOf != nil && (t.disaster.kind == keptBackup && t.hadWrongClocks() || drilled && !t.moving) {
		t.counts["restores of a chosen time"]++
		plan, err = tier.PlanRestore(sourceURL, "", doubt.AsOf[0])
		if err == nil && t.disaster.kind == keptBucket {
			other, otherErr := tier.PlanRestore(sourceURL, "", doubt.AsOf[1])
			if first := t.disaster.afterDrill(plan); first == 0 || otherErr == nil && t.disaster.afterDrill(other) > first {
				plan, err = other, otherErr // The drill's clocks were ahead.
			}
		}
	}
	if lately && !t.moving && err != nil && strings.Contains(err.Error(), "two copies of the cluster") {
		return nil
	}
	if err != nil {
		t.Fail(fmt.Errorf("lost: the bucket cannot be restored from: %w", err))
	}
	if len(plan.Lacks) > 0 {
		t.Fail(fmt.Errorf("lost: the bucket's manifests name what it lacks: %v", plan.Lacks))
	}
	return plan
}

// independent returns nil once the cluster is whole, and no longer reads from its source.
func (s *site) independent() error {
	h := s.hosts[0]
	return errors.Join(s.whole(), s.ask(h, func() error {
		status, err := h.node.Agent.Status()
		for i := 0; err == nil && i < len(status.Problems); i++ {
			if status.Problems[i].Kind == "restoring" {
				err = errors.New(status.Problems[i].Message)
			}
		}
		return err
	}))
}

// restoreFrom does what `wattshed restore` does, while a store loses power.
func (t *trial) restoreFrom(plan *backup.Plan, source *sim.Bucket) *site {
	target := newSite(t.World, nil)
	target.realm, target.log, target.buckets[sourceURL] = "heir: ", t.log, source
	target.control = []string{target.addHost("", cluster.Control, cluster.Router).Addr}
	for range pick(t.World, 3, 4, 7) {
		target.addHost("", cluster.Store)
	}
	t.Go(func() {
		t.Sleep(t.Between(0, 2*time.Second))
		target.hosts[1].machine.CutPower()
	})
	target.formBy(plan, source)
	return target
}

// formBy restores a cluster through its first host.
func (s *site) formBy(plan *backup.Plan, source *sim.Bucket) {
	request := cluster.InitRequest{Settings: plan.Portrait.Settings, Stores: len(s.with(cluster.Store))}
	request.Settings.Replicas = 3
	folded, err := backup.NewArchive(s, source.Objects).FoldedSchemes(plan)
	steps, failure := plan.Steps(folded)
	if err := errors.Join(err, failure); err != nil {
		s.Fail(err)
	}
	deadline := sched.After(s, recoveryLimit)
	s.borrow(plan, source)
	for _, request.Restore = range steps {
		s.await("restoring", deadline.Left(), func() error {
			request.Restore.Time = s.Now()
			return s.ask(s.hosts[0], func() error { return s.init(s.hosts[0], request) })
		})
	}
}
