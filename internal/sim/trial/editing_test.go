package trial

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/test/editors"
)

const (
	// A seed of any kind, plus editingSeeds, gives a trial of that kind in which operators also import, correct and erase points.
	editingSeeds = 10_000_000_000
	// editedSuffix ends the ids of their meters, which the ledger leaves to the package editors.
	editedSuffix = "/edited"
	editedMeters = 4
	// purgeLimit allows for a checkpoint of a resting replica, which may take three minutes to come.
	purgeLimit = 5 * time.Minute
)

func TestEditsHoldUnderFaults(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]uint64{
		"ordinary": 1, "moving": firstMovingSeed, "sluggish": firstSluggishSeed, "forgetful": firstForgetfulSeed, "restful": firstRestfulSeed,
		"ruinous": firstRuinousSeed, "ruinous with late points": firstBacklogSeed,
	} {
		t.Run(name, func(t *testing.T) { requirePromises(t, editingSeeds+first-1+*firstSeed, 1+*seedCount/16) })
	}
}

func isEdited(meter []byte) bool { return strings.HasSuffix(string(meter), editedSuffix) }

// editing is the part of a trial that makes edits.
type editing struct {
	*editors.Clients
	cluster  *editedCluster
	editors  []*editors.Editor
	follower *editors.Follower
	calls    []editors.Call
	busy     int // the clients, until they have stopped
}

// startEditing runs two editors, a writer, a labeller, an exchanger, readers and a consumer of the feed until the trial is quiet.
func (t *trial) startEditing(c *editedCluster) {
	var meters []string
	for i := range editedMeters {
		meters = append(meters, t.meters[i*len(t.meters)/editedMeters+t.Random.IntN(len(t.meters)/editedMeters)]+editedSuffix)
	}
	s, bucket := t.settings, time.Duration(t.ledger.bucket)
	clients := editors.New(c, t, editors.Settings{
		LateWindow: s.LateWindow, MaxAge: s.AgeLimit(), HotRetention: s.HotRetention, ColdBucket: bucket, ColdRetention: s.ColdRetention,
		Slack: postingSlack, Ruinous: c.blind != nil,
	}, meters)
	e := &editing{Clients: clients, cluster: c, follower: clients.NewFollower()}
	e.editors, t.edits = []*editors.Editor{clients.NewEditor(meters[0], meters[2], meters[3]), clients.NewEditor(meters[1])}, e
	repeat := func(longestPause time.Duration, step func()) {
		e.busy++
		t.Go(func() {
			for t.Sleep(t.Between(0, longestPause)); !t.quiet; t.Sleep(t.Between(0, longestPause)) {
				if !t.resting {
					step()
				}
			}
			e.busy--
		})
	}
	repeat(bucket, func() { clients.Report(t.Random) })
	repeat(pick(t.World, time.Second, 5*time.Second), func() { e.editors[0].EditSomething(t.Random) })
	repeat(8*time.Second, func() { e.editors[1].EditSomething(t.Random) })
	repeat(2*time.Second, func() { _ = e.follower.Next() }) // It asks again.
	for range 2 {
		repeat(time.Second, func() { clients.ReadSomething(t.Random, e.calls...) })
	}
	e.calls = []editors.Call{editors.Readings, editors.ByMeter, editors.Totals, editors.Latest, editors.Listing, editors.Corrections}
	if s.ColdURL != "" {
		e.calls = append(e.calls, editors.Energy)
	}
	if c.blind == nil {
		e.calls = append(e.calls, editors.ByLabel, editors.Own, editors.OwnCorrections)
		repeat(10*time.Second, func() { clients.Relabel(t.Random) })
		repeat(10*time.Second, (&exchanger{editedCluster: c, meters: meters}).step)
	} else if s.ColdURL != "" { // The bucket shows an import of a table, whatever becomes of the disks.
		repeat(2*time.Second, (&exchanger{editedCluster: c, meters: meters}).step)
	}
}

func (t *trial) anyRouter() *host { return pick(t.World, t.with(cluster.Router)...) }

func (t *trial) awaitEditors() {
	t.await("stopping the editors", 2*recoveryLimit, func() error {
		if t.edits.busy > 0 {
			return errors.New("a call is still under way")
		}
		return nil
	})
}

// finishEditing requires each kind of edit to succeed once the faults are over, and every answer to be right.
func (t *trial) finishEditing() {
	t.awaitEditors()
	for _, kind := range []editors.Kind{editors.Delete, editors.Import, editors.Replace} {
		t.await("making an edit of the kind "+string(kind), recoveryLimit, func() error { return t.edits.editors[0].Edit(t.Random, kind, recoveryLimit) })
	}
	t.await("following the edits", recoveryLimit, t.edits.follower.Next)
	t.readEdits(never)
	// A purge takes so long that a short retention would leave nothing to restore.
	if t.disaster.kind == noDisaster || t.settings.ColdRetention > 3*recoveryLimit && t.Chance(0.5) {
		t.awaitPurge()
		t.readEdits(never)
	}
}

// awaitPurge waits for every erasure to end, and then decodes all summaries in the bucket, whether a group names them or not.
func (t *trial) awaitPurge() {
	for _, h := range t.hosts {
		if h.gone && h.Has(cluster.Store) && len(t.where(func(other *host) bool { return other.Name == h.Name })) == 0 {
			t.await("retiring "+h.Name, recoveryLimit, func() error {
				err := t.askToRetire(h)
				if err != nil { // A store that `recover` gave up is not retired until the operator does without its copies.
					err = errors.Join(err, t.requestRecovery(t.anyRouter(), cluster.RecoverRequest{AcceptLoss: true}))
				}
				return err
			})
		}
	}
	t.await("purging", purgeLimit, func() error {
		all, err := through(t.edits.cluster, func(h *host) ([]cluster.Edit, error) {
			all, err := h.node.Edits.List()
			for _, e := range all {
				if e.State == cluster.EditRunning { // Its editor gave up, and its staged rows would stay for a quarter of an hour.
					err = errors.Join(err, h.node.Edits.Finish(e.Number))
				}
			}
			return all, err
		})
		for _, e := range all {
			for _, name := range e.Kept {
				t.removeKeptObject(name)
			}
		}
		if i := slices.IndexFunc(all, func(e cluster.Edit) bool { return e.State == cluster.EditPurging }); i >= 0 {
			return fmt.Errorf("edit %d is not done: %s", all[i].Number, all[i].Reason)
		}
		return err
	})
	// A bucket that was put back has lost the blanks that keep those out, and a lost history's intents are lost with it.
	if t.counts["fault: old copy of the bucket"] == 0 && !t.hasOtherHistory() {
		t.counts["uploads that arrived after a purge"] += t.cold.DeliverStragglers()
	}
	remains := editors.Read{Start: t.Now(), End: t.Now(), Asked: editors.Question{Call: editors.Remains}}
	contentsOf(t.cold.Objects).eachSummary(func(_ string, s *point.Summaries) {
		for i := range s.Times {
			if isEdited(s.Meter) {
				remains.Rows = append(remains.Rows, editedRow(&query.Rows{Summaries: *s}, i))
			}
		}
	})
	remains.Revisions = revisionsOf(contentsOf(t.cold.Objects).changes())
	t.checkEdits(remains)
}

// hasOtherHistory reports whether a drill, a move or a lost history may have written to the bucket.
func (t *trial) hasOtherHistory() bool {
	rebuilt := slices.ContainsFunc(t.anyRouter().node.Agent.View().Groups, func(g cluster.Group) bool { return g.RebuiltAt != 0 })
	return rebuilt || t.disaster.drilled > 0 || t.counts["fault: move"] > 0
}

// removeKeptObject takes the manual's step for an object that a drill, a move or a lost history has left.
func (t *trial) removeKeptObject(name string) {
	if t.hasOtherHistory() {
		t.check("removing a kept object", t.cold.Objects.Delete(name))
		t.counts["edits: purges that needed an operator"] = 1
	}
}

// readEdits reads all edited meters in every way, and checks the whole history. Changes from owedBefore on may be missing.
// It stops at the earliest of any cut-offs.
func (t *trial) readEdits(owedBefore time.Duration, cutOffs ...int64) {
	span := t.edits.Everything()
	for _, end := range cutOffs {
		span.To = max(span.From+t.ledger.bucket, min(span.To, end-end%t.ledger.bucket))
	}
	for _, call := range t.edits.calls {
		q := editors.Question{Call: call, Span: span}
		if call == editors.Own || call == editors.OwnCorrections {
			// A reader whose label has never been imported is rightly refused.
			if q.Limit = t.edits.LastLabelling(timestampOf(owedBefore)); !q.Limit.Done {
				continue
			}
		}
		t.await("reading the edited meters", recoveryLimit, func() error {
			_, err := t.edits.Ask(q, timestampOf(owedBefore))
			return err
		})
	}
	t.checkEdits()
}

// surveyEdits requires that no edit has been undone, unless a loss is declared.
func (r *ruin) surveyEdits() {
	r.awaitEditors()
	for _, meter := range r.edits.Everything().Meters {
		q := editors.Question{Call: editors.Readings, Span: r.edits.Everything()}
		q.Meters = []string{meter}
		r.await("reading an edited meter", recoveryLimit, func() error {
			_, err := r.edits.Ask(q, math.MaxInt64)
			if _, declared := errors.AsType[*query.LostError](err); declared {
				return nil
			}
			return err
		})
	}
	r.checkEdits()
}

func timestampOf(elapsed time.Duration) int64 {
	if elapsed == never {
		return math.MaxInt64
	}
	return sim.Epoch.Add(elapsed).UnixNano()
}

func (t *trial) checkEdits(more ...editors.Read) {
	history := t.edits.History()
	history.Reads = slices.Concat(history.Reads, more)
	verdict := editors.Check(history)
	if len(verdict.Broken) > 0 {
		for _, change := range history.Changes {
			t.log.Info("CHANGE " + change.String())
		}
		for _, breach := range verdict.Broken {
			t.log.Error("BROKEN " + breach)
		}
		t.Fail(errors.New(verdict.Broken[0]))
	}
	maps.Copy(t.counts, verdict.Seen)
	for _, h := range t.where((*host).up) {
		const shelved = "edits: volumes of shelved deletes"
		if volumes := len(h.node.Agent.View().Edits.Volumes()); volumes > t.counts[shelved] {
			t.counts[shelved] = volumes
		}
	}
}
