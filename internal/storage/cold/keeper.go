package cold

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/doubt"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// Group is what a Keeper needs of one replica of a group. Anything that it returns may be stale.
type Group interface {
	// ID returns the cluster's id, and the group's folder in the bucket.
	ID() (cluster, folder string)
	// Bucket returns what control has recorded about the cluster's bucket.
	Bucket() cluster.BucketState
	// BucketNonce returns the nonce of the bucket's mark, or 0 if control has recorded none.
	BucketNonce() uint64
	// AwaitedFrom returns the first time for which lost points may still be salvaged, or math.MaxInt64 if there is none.
	AwaitedFrom() int64
	// RetentionsInDoubt reports whether the true retentions may be longer than the settings say.
	RetentionsInDoubt() bool
	Settings() *cluster.Settings
	// Time returns cluster time. Aged returns the time by which retention is judged, which is earlier while the clocks are behind cluster
	// time.
	Time() int64
	Aged() int64
	// Portrait returns the part of the replica's view that a manifest carries for a restore.
	Portrait() *cluster.Portrait
	// OwnDoubts returns the group's disputes, and the time that its own restarts have left unverified.
	OwnDoubts() doubt.Record
	// SealedSnapshot captures the applied state at one position in the log. It may lack the time that is not sealed.
	SealedSnapshot() (objstore.Snapshot, error)
	// StoreLate stores those points of closed time that the group lacks, whatever their age. One that it cannot take yet is Unavailable.
	StoreLate(*batch.Points, point.Version) ([]point.Outcome, error)
	// StoreHistory stores those changes that the group lacks, once it has their points. It reports false if it cannot take them yet.
	StoreHistory([]*trail.Change) (bool, error)
	// Declare asks control to record a known loss, and reports whether it has.
	Declare(cluster.KnownLoss) bool
	// Receipt returns the receipt for the next manifest. Accounts reports whether the log holds an acknowledged entry that another manifest
	// names, or its loss has been declared. Heed asks the replica to declare that loss.
	Receipt() catalog.Receipt
	Accounts(cluster.LastAck) bool
	Heed(cluster.LastAck)
	// SeamSince returns the id of the newest leadership that a voter on an old disk may have elected, if that is later than an earlier
	// ancestry of the log. Otherwise it returns 0.
	SeamSince(*cluster.Ancestry) uint64
	// FirstLabels returns the files with which the group was restored.
	FirstLabels() (catalog.FirstTables, error)
}

// Keeper does the chores of one group's cold tier. Any number of Keepers may run for a group at once without harm, however stale they
// are. Only one task may use a Keeper, except for the methods that say otherwise.
type Keeper struct {
	tier      *Tier
	group     Group
	editor    *catalog.Editor
	scheduler *admit.Scheduler

	task              catalog.Task // the kind of the intents that it commits
	clusterID, folder string
	health            sharedHealth
	suspects          suspects

	// These three are renewed for each chore.
	settings *cluster.Settings
	ages     ages
	catalog  *catalog.Catalog

	chores     []chore
	coldWanted atomic.Bool
	// handoverEnded is when the handovers last ended their turn.
	handoverEnded time.Duration
	backlog       backlog
	uploading     uint64 // the intent of the upload under way
	notice        string // the name of its notice, if it has points and has yet to look for deletes that the cluster lacks
	answered      uint64 // the last intent that left no request on its way
	copied        bool   // whether all of that upload's summaries were copied from other files
	// firstLook holds the manifests that a new leader listed first. Its first manifest uses that listing instead of another, which helps a
	// leader that does not last. It is dropped at the end of the same Step.
	firstLook  *[]objstore.Object
	published  publication
	timeline   keptTimeline
	publishDue time.Duration // when publishMeanwhile may try again after a failure
	rivals     rivals
	fork       fork
	watchDue   time.Duration
	tablesDue  time.Duration // when to look for a missing table again
	lateDue    time.Duration // when new postings may next be copied

	settler  settler
	sweeper  sweeper
	merger   merger
	importer Importer
}

type chore struct {
	name      string
	run       func() (worked bool, err error)
	pressing  func() bool // if it is set and true, a failure is followed by no rest
	notBefore time.Duration
	refused   bool // the bucket did not take its last upload
	failure   Failure
}

// NewKeeper returns a Keeper for a group of a cluster that has a bucket.
func (t *Tier) NewKeeper(g Group, editor *catalog.Editor, scheduler *admit.Scheduler) *Keeper {
	k := t.newKeeper(g, editor, scheduler, catalog.Uploading)
	purge, scrub := &purger{keeper: k}, &scrubber{keeper: k}
	k.chores = append(k.chores,
		chore{name: "reopening", run: k.reopen},
		chore{name: "watch", run: k.watch, pressing: func() bool { return k.Health().Searching() }},
		chore{name: "check of a suspect", run: k.checkSuspect},
		chore{name: "recovery", run: func() (bool, error) { return false, k.resume() }},
		chore{name: "search for labels", run: k.takeTablesBack},
		chore{name: "handover", run: k.handOverInTurn},
		chore{name: "expiry", run: k.expire},
		chore{name: "strays", run: (&evictor{keeper: k}).evictSome},
		chore{name: "import", run: k.importer.importPieces, pressing: k.importer.Importing},
		chore{name: "manifest", run: k.publish},
		chore{name: "restore", run: k.bringHome},
		chore{name: "search for sources", run: k.merger.findRemake},
		chore{name: "merge", run: k.merger.merge},
		chore{name: "rewriting of labels", run: k.rewriteLabels},
		chore{name: "gathering", run: k.gather},
		chore{name: "purge", run: purge.purgeSome},
		chore{name: "sweep", run: k.sweeper.sweep},
		chore{name: "scrub", run: scrub.scrubSome},
		chore{name: "scrub of the mirror", run: scrub.scrubCopy},
		chore{name: "recheck", run: scrub.recheck},
	)
	return k
}

func (t *Tier) newKeeper(g Group, editor *catalog.Editor, scheduler *admit.Scheduler, task catalog.Task) *Keeper {
	k := &Keeper{tier: t, group: g, editor: editor, scheduler: scheduler, task: task, rivals: rivals{latest: map[uint64]sighting{}}}
	k.clusterID, k.folder = g.ID()
	k.suspects.reads = map[string]int{}
	k.sweeper.keeper, k.merger.keeper, k.importer.keeper = k, k, k
	k.chores = []chore{{name: "tidying", run: k.tidy}}
	return k
}

// Pause returns how long the caller should wait after a Step that did no work.
func (k *Keeper) Pause() time.Duration { return min(time.Second, agesOf(k.group.Settings()).retry/2) }

// Step does each chore that is due, once, and reports whether there may be more to do at once. A chore
// that fails rests for a while, and does not hold up the others. A
// *disk.CorruptError among the errors comes from the Snapshot's Scan.
func (k *Keeper) Step() (worked bool, err error) {
	for i := range k.chores {
		c := &k.chores[i]
		if !k.editor.Leading() || k.tier.Runtime.Elapsed() < c.notBefore {
			continue
		}
		did, failure := k.do(c)
		if failure == nil || errors.Is(failure, catalog.ErrOvertaken) || errors.Is(failure, errUnmarked) {
			c.failure = Failure{}
		} else {
			c.failure.Note(k.tier.Runtime.Elapsed(), fmt.Errorf("cold %s: %w", c.name, failure))
			if c.pressing == nil || !c.pressing() {
				c.notBefore = k.tier.Runtime.Elapsed() + k.ages.retry
			}
			err = errors.Join(err, c.failure.last)
		}
		worked, c.refused = worked || did && failure == nil, errors.Is(failure, objstore.ErrNotPut)
	}
	k.firstLook = nil
	k.excuseOutage()
	k.health.update(func(h *Health) {
		h.Refused, h.Stuck = false, nil
		for _, c := range k.chores {
			h.Refused, h.Stuck = h.Refused || c.refused, cmp.Or(h.Stuck, c.failure.Lasting())
		}
	})
	return worked, err
}

// excuseOutage forgets the chores' failures while the bucket is known to fail. Health names that cause itself, and a chore may rest
// for long after it has ended.
func (k *Keeper) excuseOutage() {
	if k.tier.Failure() == nil {
		return
	}
	for i := range k.chores {
		k.chores[i].failure = Failure{}
	}
}

// renew reads the group's present settings and catalog.
func (k *Keeper) renew() {
	k.settings, k.catalog = k.group.Settings(), k.editor.Catalog()
	k.ages = agesOf(k.settings)
}

// commit proposes an edit, renews k.catalog, and returns the revision that the edit made.
func (k *Keeper) commit(e catalog.Edit) (revision uint64, err error) {
	if e.Kind != catalog.Resume && k.catalog.SurvivedAt(k.editor.RebuiltAt()) != nil {
		return 0, catalog.ErrOvertaken // The log would refuse it too.
	}
	k.tier.enrol(k.editor.Writer)
	e.Swept, e.Settled = k.sweeper.swept, cmp.Or(e.Settled, k.answered)
	revision, err = k.editor.Propose(e)
	if k.catalog = k.editor.Catalog(); e.Kind == catalog.Intend {
		k.noteIntent(revision)
	}
	return revision, err
}

func (k *Keeper) edit(e catalog.Edit) error {
	_, err := k.commit(e)
	return err
}

// ripe returns the end of the last whole handover width that is past a retention and within limit.
func (k *Keeper) ripe(retention time.Duration, limit int64) int64 {
	return min(k.ages.ripe(k.group.Aged(), retention), point.AlignDown(limit, k.ages.widths[0]))
}

func (k *Keeper) expire() (bool, error) {
	bound := k.ripe(k.settings.ColdRetention, k.catalog.Below)
	if bound <= k.catalog.RetainedFrom || k.neverHadTimeBelow(bound) || k.group.RetentionsInDoubt() {
		return false, nil
	}
	return true, k.edit(catalog.Edit{Kind: catalog.Expire, To: bound})
}

// neverHadTimeBelow reports whether neither the group nor another history in its folder has anything to expire below a bound. RetainedFrom
// then stays at 0, so that a longer retention can still open earlier time to imports.
func (k *Keeper) neverHadTimeBelow(bound int64) bool {
	c := k.catalog
	if last := k.sweeper.last; last != nil && slices.ContainsFunc(last.owners, func(o objstore.Object) bool { return hasPoints(o) && o.Until < bound }) {
		return false
	}
	for _, rival := range k.rivals.latest {
		if k.tier.Runtime.Elapsed()-rival.writtenAt > k.settings.ColdRetention {
			return false
		}
	}
	return c.RetainedFrom == 0 && (len(c.Segments) == 0 || c.Segments[0].From >= bound)
}

// withUploadTurn runs job if one of the process's turns to upload comes free soon.
func (k *Keeper) withUploadTurn(job func() (bool, error)) (bool, error) {
	if !k.tier.uploads.Acquire(1, k.Pause()) {
		return false, nil
	}
	defer k.tier.uploads.Release(1)
	return job()
}

// labour runs background work that yields to other work for the given time at most. That time is raised to a late window, except for the
// copies of new postings.
func (k *Keeper) labour(within time.Duration, work func(*objstore.Labour) error) error {
	if k.task != catalog.MirroringLate {
		within = max(within, k.settings.LateWindow)
	}
	// A Keeper does one chore at a time. So whatever it does holds up the next handover, and takes over that one's deadline.
	if k.task == catalog.Uploading {
		if left, due := k.handoverLeft(); due {
			within = min(within, left)
		}
	}
	return k.tier.Labour(k.scheduler, within, func(l *objstore.Labour) error {
		if k.task == catalog.Uploading {
			l.Meanwhile = k.publishMeanwhile
		}
		return work(l)
	})
}
