package trial

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// A ruinous trial takes most of a group's disks at once, which no ordinary trial does. Points may then be lost. Each
// that some copy still holds has to come back, and each other has to be declared until an operator accepts the loss.

const (
	firstRuinousSeed = 3_000_000_001
	ruinousSeeds     = 30
	// salvageWindow is a late window that outlasts a trial. Salvage can add every point unless time goes cold.
	salvageWindow = 10 * time.Minute
	shortWindow   = 6 * time.Second
	// checkpointLimit is longer than a point waits for a checkpoint.
	checkpointLimit = 70 * time.Second
)

// ruin is one ruinous trial.
type ruin struct {
	*trial
	stores, spares []*host
	// writer is the router that takes the points. The other is only a way to reach control.
	writer, console *host
	// keptBefore is the time before which every acknowledged point is still in some copy. If that is all of them and
	// the copies can prove it, the cluster must heal with no operator.
	keptBefore time.Duration
	heals      bool
	// forked is like heals, unless both old copies are found out. They might then have forgotten a write that the third never had.
	forked bool
	// blind is set while no one who could be asked can know of the loss.
	blind bool
	// suspects is set if the cluster can still know that it may have a loss. A read must then have a doubt in its place.
	suspects bool
	// clashed are the points that have had both voltages acknowledged.
	clashed []*entry
	// owed is how many points had been sent when a loss was first declared, or else when the ruin was over, or 0 until then.
	// No loss excuses a later one.
	owed int
	// A trial with a short late window may have a cold store, unless staysHot or goesCold decides.
	staysHot, goesCold bool
	// maxAge is the hot retention of a trial whose writer sends points of any hot time, and otherwise 0.
	maxAge time.Duration
}

type ruinKind struct {
	name   string
	strike func(*ruin)
}

var ruins = []ruinKind{
	{"every log damaged", (*ruin).damageLogs},
	{"every log lost", (*ruin).loseLogs},
	{"every disk rolled back", (*ruin).rollBackAll},
	{"forked history", (*ruin).fork},
	{"group given up while cut off", (*ruin).abandon},
}

func TestNoLastCopyIsDestroyed(t *testing.T) {
	requirePromises(t, firstRuinousSeed-1+*firstSeed, ruinousSeeds**seedCount/fullSeeds)
}

// In these seeds, a group may be rebuilt from the history that a router's echo had shown to be lost.
func TestAGapEndsWhenItsHistoryReturns(t *testing.T) {
	t.Parallel()
	program{path: os.Args[0], faults: []string{"forked history"}}.requirePromises(t, firstRuinousSeed+6, 3)
}

// Salvage cannot add a point that has gone cold, so the group has to take those from the bucket, and its copies to see that.
func TestAGroupThatWasGivenUpGetsItsWholePastBack(test *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		r := &ruin{trial: &trial{site: newSite(w, nil), counts: map[string]int{}}, keptBefore: never}
		r.form(true, shortWindow)
		r.Go(r.keepWriting)
		r.Sleep(2 * checkpointLimit)
		r.abandon()
		r.quiet = true
		r.await("serving everything", recoveryLimit, func() error {
			return r.ask(r.writer, func() error {
				missing, lost, err := r.survey()
				if len(missing)+len(lost) > 0 {
					return fmt.Errorf("%d points are missing, in %v", len(missing), lost)
				}
				return err
			})
		})
		r.await("letting the copies go", recoveryLimit, r.nothingAside)
	})
	if err != nil {
		test.Fatal(err)
	}
}

func (t *trial) runRuin(seed uint64) {
	kinds := aimed(ruins, func(k ruinKind) string { return k.name })
	r, kind := &ruin{trial: t, keptBefore: never}, kinds[seed%uint64(len(kinds))]
	if seed >= firstLateSeed && seed < firstBacklogSeed || seed >= firstBacklogSeed && t.Chance(0.25) {
		kind = ruinKind{lateReturn, (*ruin).returnLate}
	}
	if seed >= firstClashingSeed {
		kind = ruinKind{"forgotten points sent anew", (*ruin).clash}
	}
	t.counts["ruin: "+kind.name]++
	lateWindow := pick(t.World, salvageWindow, salvageWindow, shortWindow)
	if kind.name == lateReturn {
		lateWindow, r.staysHot = shortWindow, t.Chance(0.7)
	}
	if seed >= firstBacklogSeed {
		lateWindow, r.maxAge = shortWindow, pick(t.World, 3*shortWindow, 10*time.Minute)
	}
	r.form(kind.name == "group given up while cut off", lateWindow)
	t.Go(r.keepWriting)
	t.Go(r.keepSurveying)
	if t.editing {
		t.startEditing(&editedCluster{trial: t, via: func() *host { return r.writer }, blind: &r.blind})
	}
	t.Sleep(t.Between(time.Second, pick(t.World, 10*time.Second, checkpointLimit)))
	t.log.Warn("RUIN", "kind", kind.name)
	kind.strike(r)
	r.owed = cmp.Or(r.owed, len(r.ledger.all))
	if t.Chance(0.5) {
		r.cutPowerAtEvents()
	}
	t.log.Warn("FAULTS ARE OVER")
	r.settle()
}

// form makes a cluster of three stores, so that each is in every group. A wide one has three more to rebuild on.
func (r *ruin) form(wide bool, lateWindow time.Duration) {
	roles := []cluster.Role{cluster.Store}
	if !wide && r.Chance(0.5) {
		roles = append(roles, cluster.Control)
	}
	for range 3 {
		r.stores = append(r.stores, r.addHost("", roles...))
	}
	if len(roles) == 1 {
		r.addHost("", cluster.Control)
	}
	for _, h := range r.with(cluster.Control) {
		r.control = append(r.control, h.Name)
	}
	r.writer, r.console = r.addHost("", cluster.Router), r.addHost("", cluster.Router)
	// Terms recur once a majority has forgotten them.
	r.onEvent, r.Preemption = func(*host) { clear(r.elected) }, pick(r.World, 0, 0.01, 0.2)
	r.settings = cluster.DefaultSettings()
	r.settings.Autopilot, r.settings.LateWindow = false, lateWindow
	if s := &r.settings; s.LateWindow < salvageWindow && (r.Chance(0.7) || r.goesCold) && !r.staysHot {
		s.ColdURL, s.HotRetention, s.ColdBucket = "simulated", 2*s.LateWindow, time.Second
	}
	if r.maxAge != 0 {
		r.settings.HotRetention, r.settings.MaxAge = r.maxAge, r.maxAge
	}
	r.chooseFields(&r.settings)
	r.meters, r.ledger = []string{"a", "b", "k", "m", "x", "z"}, newLedger(time.Second)
	r.site.form(r.settings, []string{"b", "m"}, formLimit)
	r.await("becoming whole", formLimit, r.whole)
	for i := 0; wide && i < 3; i++ {
		r.addHost("", cluster.Store)
	}
}

func (r *ruin) keepWriting() {
	for ; !r.quiet; r.Sleep(r.Between(0, 300*time.Millisecond)) {
		var lines []line
		for range 1 + r.Random.IntN(4) {
			late := r.Between(0, pick(r.World, time.Millisecond, 4*time.Second))
			if r.maxAge != 0 && r.Chance(0.3) {
				late = r.Between(0, r.maxAge)
			}
			if e := r.pointOf(r.Random.IntN(len(r.meters)), r.Now()-int64(late)); e != nil {
				lines = append(lines, line{entry: e})
			}
		}
		h := r.writer
		h.spawn(func() { _ = r.write(h, lines) })
	}
}

func (r *ruin) keepSurveying() {
	for ; !r.quiet; r.Sleep(r.Between(0, 2*time.Second)) {
		if !r.excused() {
			r.writer.spawn(func() { _, _, _ = r.survey() })
		}
	}
}

func (r *ruin) excused() bool { return r.blind && !r.suspects }

// survey reads everything. A point that is missing fails the run unless its span is declared or doubted, or the cluster is excused.
func (r *ruin) survey() (missing []*entry, lost []cluster.LostSpan, err error) {
	tally, blind := r.ledger.newTally(r), r.excused()
	answer, err := r.writer.reader.Run(context.Background(), plan.Plan{Scan: everything(), Terms: plan.Terms{Timeout: readTimeout}})
	if err != nil {
		return nil, nil, err
	}
	defer answer.Close()
	err = r.readRows(r.writer, answer, tally, false)
	if declared, ok := errors.AsType[*query.LostError](err); ok {
		lost, r.owed = declared.Spans, cmp.Or(r.owed, len(r.ledger.all))
	} else if err != nil {
		return nil, nil, err
	}
	r.counts["answers with doubts"] += min(1, len(answer.Doubts()))
	r.check(r.writer.Name, tally.finish(func(*entry) bool { return true }, func(e *entry) bool {
		missing = append(missing, e)
		return !blind && !r.excused() && !doubted(answer.Doubts(), e.identity) && !slices.ContainsFunc(lost, func(s cluster.LostSpan) bool {
			return within(s.Keys, e.meter) && e.time >= s.From && e.time < s.Until
		})
	}))
	return missing, lost, nil
}

// forgetLastAcks restarts the writer, so that the disks alone have to show the loss.
func (r *ruin) forgetLastAcks() {
	r.blind = true
	r.writer.process.Kill()
}

// whileOff cuts the power of all the stores, changes their disks, and starts them at different moments.
func (r *ruin) whileOff(change func(i int, d *sim.Disk)) {
	for _, h := range r.stores {
		r.takeDown(h, true)
	}
	for i, h := range r.stores {
		change(i, h.machine.Disk)
	}
	for _, h := range r.stores {
		r.Sleep(r.Between(0, pick(r.World, 0, time.Second, 6*time.Second)))
		h.keptDown--
	}
}

func logFiles(d *sim.Disk) map[string]int {
	sizes := d.Files()
	maps.DeleteFunc(sizes, func(name string, size int) bool { return !strings.HasPrefix(name, "wal/") || size == 0 })
	return sizes
}

// garble leaves no record whole in a part of a file.
func garble(d *sim.Disk, file string, from, to int) {
	end := min(to, d.Files()[file])
	for offset := from; offset < end; offset += 16 {
		d.FlipBit(file, offset)
	}
}

// damageLogs garbles a few batches of each log, which were written at different times.
func (r *ruin) damageLogs() {
	files, offsets := make([]string, len(r.stores)), make([]int, len(r.stores))
	for i, h := range r.stores {
		sizes := logFiles(h.machine.Disk)
		files[i] = slices.Max(slices.Collect(maps.Keys(sizes)))
		offsets[i] = sizes[files[i]]
		r.Sleep(r.Between(3*time.Second, 4*time.Second))
	}
	r.whileOff(func(i int, d *sim.Disk) { garble(d, files[i], offsets[i], offsets[i]+4*disk.BlockBytes) })
}

func (r *ruin) loseLogs() {
	r.Sleep(checkpointLimit)
	r.keptBefore = r.Elapsed() - checkpointLimit
	if r.Chance(0.5) {
		r.forgetLastAcks()
	}
	r.whileOff(func(_ int, d *sim.Disk) {
		sizes := logFiles(d)
		for _, name := range slices.Sorted(maps.Keys(sizes)) {
			garble(d, name, 0, sizes[name])
		}
	})
}

// rollBackAll restores images that were taken together, or a moment apart.
func (r *ruin) rollBackAll() {
	r.keptBefore = r.Elapsed()
	var images []sim.Image
	for _, h := range r.stores {
		images = append(images, h.machine.Disk.Copy())
		r.Sleep(pick(r.World, 0, 0, 1500*time.Millisecond))
	}
	r.Sleep(r.Between(2*time.Second, 10*time.Second))
	if !r.stores[0].Has(cluster.Control) && r.Chance(0.5) {
		r.forgetLastAcks()
	}
	r.whileOff(func(i int, d *sim.Disk) { d.Restore(images[i]) })
}

// fork lets two old copies go on together, while the store that holds everything reboots. One old copy would only make the group wait.
func (r *ruin) fork() { r.forkFor(func(func()) { r.Sleep(r.Between(0, 20*time.Second)) }) }

// forkFor has that store stay away for as long as a function takes, which may let control back in.
func (r *ruin) forkFor(stayAway func(mend func())) {
	order := r.Random.Perm(3)
	whole, old := r.stores[order[0]], []*host{r.stores[order[1]], r.stores[order[2]]}
	images := []sim.Image{old[0].machine.Disk.Copy(), old[1].machine.Disk.Copy()}
	r.Sleep(r.Between(2*time.Second, 6*time.Second))
	if r.suspects = true; r.Chance(0.5) {
		r.forgetLastAcks()
	}
	// Control would tell the old copies what they are.
	mend := r.isolate(r.where(func(h *host) bool { return h.Has(cluster.Control) && !h.Has(cluster.Store) }))
	r.takeDown(whole, true)
	for i, h := range old {
		r.takeDown(h, true)
		h.machine.Disk.Restore(images[i])
	}
	for _, h := range old {
		h.keptDown--
	}
	stayAway(mend)
	whole.keptDown--
	r.Sleep(r.Between(0, 3*time.Second))
	mend()
	r.forked = true
}

// abandon has an operator give up on stores that go on serving the writer, on the other side of a cut.
func (r *ruin) abandon() {
	r.await("becoming whole", recoveryLimit, r.whole)
	side := append(slices.Clone(r.stores), r.writer)
	mend := r.cutWhere(func(from, to *host) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
	r.blind = true
	r.Sleep(witnessTime)
	if r.settings.ColdURL != "" && r.Chance(0.5) && r.recoverAll() == nil && r.anyRebuilt() {
		r.Fail(errors.New("diverged: a group was rebuilt though its stores work and reach the cold store"))
	}
	mendCold := cutFromCold(side)
	r.await("recovering", recoveryLimit, r.recoverAll)
	r.Sleep(r.Between(0, 20*time.Second))
	mendCold()
	r.Sleep(pick(r.World, 0, 5*time.Second))
	mend()
	r.heals = true
}

func (r *ruin) recover(request cluster.RecoverRequest) (plan cluster.Recovery, err error) {
	request.Stopped = true // The operator may be wrong, which only the cold store can show.
	err = r.askRollCall(r.console, func() (err error) {
		if r.controlWasOld { // Only then may control lack an order that the cold store records.
			plan, err = r.recoverChoosing(r.console, request)
		} else {
			plan, err = r.console.node.Agent.Recover(request)
		}
		return err
	})
	return plan, err
}

// recoverAll rebuilds whatever has no majority.
func (r *ruin) recoverAll() error {
	var request cluster.RecoverRequest
	plan, err := r.recover(request)
	for _, loss := range plan.Losses {
		request.Groups = append(request.Groups, loss.Group)
	}
	if len(request.Groups) > 0 {
		r.log.Warn("FAULT recovering", "groups", request.Groups)
		_, err = r.recover(request)
	}
	return err
}

// cutPowerAtEvents strikes stores just as they set a replica aside, restore one, or do anything else of note.
func (r *ruin) cutPowerAtEvents() {
	left := 1 + r.Random.IntN(3)
	r.onEvent = func(h *host) {
		clear(r.elected)
		if left == 0 || !h.Has(cluster.Store) || !r.Chance(0.1) {
			return
		}
		left--
		r.Go(func() {
			r.Sleep(r.Between(0, 10*time.Millisecond))
			r.log.Warn("FAULT", "kind", "power cut", "host", h.Name)
			h.machine.CutPower()
		})
	}
	r.Sleep(15 * time.Second)
	left = 0
}

// settle requires the cluster to serve what its copies hold, to declare the rest, and then to let the copies go.
func (r *ruin) settle() {
	r.awaitWhole()
	r.Sleep(2 * witnessTime)
	r.quiet, r.blind = true, false
	r.await("taking writes", recoveryLimit, r.writeEverywhere)
	salvageable := r.settings.ColdURL == ""
	var missing []*entry
	r.await("serving what the copies hold", recoveryLimit, func() error {
		return r.ask(r.writer, func() (err error) {
			var lost []cluster.LostSpan
			missing, lost, err = r.survey()
			kept := slices.IndexFunc(missing, func(e *entry) bool { return e.stored < r.keptBefore })
			later := slices.IndexFunc(missing, func(e *entry) bool { return slices.Index(r.ledger.all, e) >= r.owed })
			switch {
			case later >= 0:
				return fmt.Errorf("%v was acknowledged after the loss, and is not served", missing[later].identity)
			case kept >= 0 && (salvageable || r.keptBefore != never):
				return fmt.Errorf("%v is in a copy, and is not served", missing[kept].identity)
			case len(lost) > 0 && salvageable && (r.heals || r.forked && !r.anyRebuilt()):
				return fmt.Errorf("%d spans are declared lost, though the copies prove that nothing is", len(lost))
			}
			return err
		})
	})
	if r.editing {
		r.surveyEdits()
	}
	r.requireClashesKnown()
	r.counts["points lost and declared"] += len(missing)
	for _, e := range missing {
		e.stored = never
	}
	r.await("letting the copies go", recoveryLimit, func() error {
		_, err := r.recover(cluster.RecoverRequest{AcceptLoss: true})
		return errors.Join(err, r.nothingAside(), r.whole())
	})
	r.endDoubts(r.writer)
	r.await("reading everything", recoveryLimit, func() error {
		return r.ask(r.writer, func() error { return r.read(r.writer, everything(), false) })
	})
}

func (r *ruin) anyRebuilt() bool {
	return slices.ContainsFunc(r.routersView().Groups, func(g cluster.Group) bool { return g.RebuiltAt != 0 })
}

// awaitWhole calls an operator only where a log is lost before its replica has any checkpoint to show.
func (r *ruin) awaitWhole() {
	patience := sched.After(r, recoveryLimit/2)
	r.await("becoming whole", 2*recoveryLimit, func() error {
		err := r.whole()
		if err != nil && patience.Left() <= 0 && r.counts["ruin: every log lost"] > 0 {
			return errors.Join(err, r.recoverAll())
		}
		return err
	})
}

func (r *ruin) nothingAside() error {
	for _, h := range r.hosts {
		for _, name := range slices.Sorted(maps.Keys(h.machine.Disk.Files())) {
			if strings.HasPrefix(name, "aside/") {
				return fmt.Errorf("%s still has %s", h.Name, name)
			}
		}
	}
	return nil
}
