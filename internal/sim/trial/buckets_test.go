package trial

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// bucketFaults are lasting faults that put another bucket behind the cluster, or another cluster in front of the bucket.
// They have nothing to do with rest, so restful trials spend no time on them.
var bucketFaults = []fault{
	{"empty bucket", (*trial).swapBucket},
	{"old copy of the bucket", (*trial).rollBackBucket},
	{"drill on copied disks", (*trial).drill},
}

// contents is a copy of a bucket's objects, by name. It lacks the cold tier's blanks, which hold nothing.
type contents map[string][]byte

func contentsOf(b bucket.Bucket) contents {
	c := contents{}
	_ = b.List("", func(name string, size int64) error { // A bucket in memory does not fail.
		if o, ofTier := objstore.ParseName(name); ofTier && !o.Manifest && size == 0 {
			return nil
		}
		c[name] = make([]byte, size)
		return b.ReadAt(name, c[name], 0)
	})
	return c
}

func (c contents) putInto(b bucket.Bucket) bucket.Bucket {
	for name, data := range c {
		_ = b.Put(name, bytes.NewReader(data), int64(len(data)))
	}
	return b
}

// marked reports whether every store knows that the cluster has a bucket. Before that, any bucket is its own.
func (t *trial) marked() bool {
	return !slices.ContainsFunc(t.with(cluster.Store), func(h *host) bool {
		return !h.up() || h.node.Agent.View().Bucket != cluster.BucketMarked
	})
}

// swapBucket puts an empty bucket in the place of the real one for a while. Whatever it is given is lost.
func (t *trial) swapBucket(*host) {
	if !t.marked() {
		return
	}
	own := t.cold.Objects
	t.cold.Objects = membucket.New()
	t.Sleep(t.Between(0, 10*time.Second))
	t.cold.Objects = own
}

// rollBackBucket restores an old copy of the bucket, and later adds to it all that the newer one had. The
// cluster must have deleted no summary that the old copy alone could give.
func (t *trial) rollBackBucket(*host) {
	for waited := 0; waited < 30 && len(contentsOf(t.cold.Objects)) < 10; waited++ {
		t.Sleep(time.Second)
	}
	if !t.marked() {
		return
	}
	image := contentsOf(t.cold.Objects)
	t.Sleep(t.Between(0, 10*time.Second))
	// No request outlasts a restore, so no sweep lists one bucket and deletes from the other.
	t.shelterAll()
	t.cold.Failure = 1
	t.Sleep(time.Second)
	newer := contentsOf(t.cold.Objects)
	t.cold.Objects, t.cold.Failure, t.sheltered = image.putInto(membucket.New()), 0, nil
	t.Sleep(t.Between(0, 25*time.Second))
	left, listed := contentsOf(t.cold.Objects).summaries(), image.listed()
	image.eachSummary(func(object string, s *point.Summaries) {
		for row, at := range s.Times {
			id := identity{path.Dir(object) + "/" + string(s.Meter), at}
			isOwed := listed(object) && at >= t.ago(t.settings.ColdRetention)
			if isOwed && !slices.Contains(left, id) && !t.mayPurge(s, row) {
				t.Fail(fmt.Errorf("lost: the restored bucket's last summary of %v was deleted", id))
			}
		}
	})
	newer.putInto(t.cold.Objects)
}

// mayPurge reports whether a delete may have erased a row. Its purge must then take that out of any bucket.
func (t *trial) mayPurge(s *point.Summaries, row int) bool {
	var sums []float64
	for _, field := range s.Fields {
		if len(field.Counts) > 0 && field.Counts[row] > 0 {
			sums = append(sums, field.Sum[row].Float())
		}
	}
	return t.edits != nil && new(t.edits.History()).MayPurge(string(s.Meter), s.Times[row], sums)
}

// manifests returns the sound ones, by name.
func (c contents) manifests() map[string]*catalog.Manifest {
	all := map[string]*catalog.Manifest{}
	for name, data := range c {
		if !strings.HasPrefix(path.Base(name), "manifest-") {
			continue
		}
		if m, err := catalog.DecodeManifest(data); err == nil {
			all[name] = m
		}
	}
	return all
}

// listed reports whether some manifest names an object's segment.
func (c contents) listed() func(object string) bool {
	named := map[string]bool{}
	for _, m := range c.manifests() {
		for _, s := range m.Segments {
			named[s.Name+".sum.000000"] = true
		}
	}
	return func(object string) bool { return named[object] }
}

// summaries returns the rows of all objects, each with its folder in front of its meter.
func (c contents) summaries() (rows []identity) {
	c.eachSummary(func(name string, s *point.Summaries) {
		for _, at := range s.Times {
			rows = append(rows, identity{path.Dir(name) + "/" + string(s.Meter), at})
		}
	})
	return rows
}

// changes decodes the history in every object that ends with one.
func (c contents) changes() (all []*trail.Change) {
	for _, name := range slices.Sorted(maps.Keys(c)) {
		if !strings.Contains(name, ".sum.") {
			continue
		}
		f, err := trail.Open(salted(c[name]), int64(len(c[name])), trail.SizeIn(c[name]), name)
		if err == nil {
			err = f.Scan(point.Selector{}).Each(func(change *trail.Change) error {
				all = append(all, change)
				return nil
			})
		}
		if err != nil {
			panic(fmt.Errorf("no check can see the history of %s: %w", name, err))
		}
	}
	return all
}

// eachSummary decodes every object that holds summaries.
func (c contents) eachSummary(visit func(object string, rows *point.Summaries)) {
	for _, name := range slices.Sorted(maps.Keys(c)) {
		if !strings.Contains(name, ".sum.") {
			continue
		}
		r, opening := summary.Open(salted(c[name]), int64(len(c[name]))-trail.SizeIn(c[name]), name, summary.NewCache(1<<20))
		file, inTurn := func() (*summary.File, error) { return r, opening }, func(n int, read func(int) error) error { return sched.Parallel(sched.Real{}, n, 1, read) }
		err := block.Each(summary.Scan([][]summary.Source{{file}}, point.Selector{To: math.MaxInt64}, summary.OnDemand(block.ReadAhead{Run: inTurn})), func(s *point.Summaries) error {
			visit(name, s)
			return nil
		})
		if err != nil {
			panic(fmt.Errorf("no check can see the rows of %s: %w", name, err))
		}
	}
}

// drill starts copies of all the disks on a network of their own, with the same bucket. The copy takes other points and often
// keeps far less, but one at other addresses may also stand idle. The original is silent for no longer than a restart.
func (t *trial) drill(*host) {
	t.Sleep(t.Between(0, 15*time.Second))
	t.shelterAll()
	clone := newSite(t.World, nil)
	clone.cold, clone.control, clone.realm = t.cold, t.control, fmt.Sprint("drill at ", t.Elapsed(), ": ")
	suffix := "" // of its addresses
	if t.moving {
		suffix = fmt.Sprint("+", t.counts["fault: drill at other addresses"])
		clone.control = suffixed(t.control, suffix)
	}
	originals := t.where(func(*host) bool { return true })
	site := originals[0].node.Agent.Site()
	var before, unseen map[string]*catalog.Manifest // those when the original went down, and when it was back
	if t.Chance(0.5) {
		before = contentsOf(t.cold.Objects).manifests()
		for _, h := range originals {
			t.takeDown(h, false)
		}
		t.Go(func() {
			t.Sleep(t.Between(0, 3*time.Second))
			for _, h := range originals {
				h.keptDown--
			}
			for slices.ContainsFunc(originals, func(h *host) bool { return !h.up() }) {
				t.Sleep(time.Millisecond)
			}
			unseen = contentsOf(t.cold.Objects).manifests()
		})
	}
	for _, h := range originals {
		id := h.Identity
		id.Addr += suffix
		clone.addMachine(id).machine.Disk.Restore(h.machine.Disk.Copy())
	}
	if t.moving && t.Chance(0.5) {
		t.standIdle(site)
	} else {
		t.disaster.rivalled = t.moving
		clone.exercise(t.meters, t.Chance(0.7), t.Between(4*time.Second, 20*time.Second))
	}
	for _, h := range clone.hosts {
		h.gone = true
		h.machine.CutPower()
	}
	t.disaster.drilled, t.disaster.drilledManifests = t.Elapsed(), contentsOf(t.cold.Objects).manifests()
	maps.DeleteFunc(unseen, func(name string, _ *catalog.Manifest) bool { return before[name] != nil })
	if !t.moving {
		t.acceptAsRollback(unseen)
	}
}

// standIdle lets a drill run with no writes. If it is the first to announce a leadership under which the original at a site
// stored points, the bucket cannot show whose they are.
func (t *trial) standIdle(site uint64) {
	announced := map[uint64]bool{}
	for _, m := range contentsOf(t.cold.Objects).manifests() {
		announced[m.Receipt.LastAck.Leadership] = true
	}
	t.Sleep(t.Between(4*time.Second, 20*time.Second))
	for _, m := range contentsOf(t.cold.Objects).manifests() {
		if r := m.Receipt; r.Site != site && r.LastAck.Index != 0 && !announced[r.LastAck.Leadership] {
			t.disaster.rivalled = true
		}
	}
}

// acceptAsRollback has an operator accept one kind of declared loss. A group's drill that wrote its last manifest while the original was
// down, at the original's addresses, has left the same disks and the same bucket as a rollback. Every point is still owed.
func (t *trial) acceptAsRollback(unseen map[string]*catalog.Manifest) {
	last := contentsOf(t.cold.Objects).manifests()
	var shown []cluster.Stamp
	for name, m := range unseen {
		if !slices.ContainsFunc(slices.Collect(maps.Keys(last)), func(later string) bool {
			return path.Dir(later) == path.Dir(name) && unseen[later] == nil && last[later].Continues(m.Stamp())
		}) {
			shown = append(shown, m.Receipt.LastAck.Stamp)
		}
	}
	t.drillStamps = append(t.drillStamps, shown...)
	if len(shown) == 0 {
		return
	}
	t.Go(func() {
		for ; !t.disaster.struck && len(t.with(cluster.Router)) > 0; t.Sleep(time.Second) {
			h := pick(t.World, t.with(cluster.Router)...)
			if !h.up() {
				continue
			}
			var losses []cluster.KnownLoss
			for _, g := range h.node.Agent.View().Groups {
				losses = append(losses, g.Losses...)
			}
			if len(losses) > 0 && !slices.ContainsFunc(losses, func(g cluster.KnownLoss) bool { return g.Shown.Index == 0 || !slices.Contains(shown, g.Shown) }) {
				t.counts["drills taken for rollbacks"]++
				_ = t.ask(h, func() error { // It is tried again.
					_, err := h.node.Agent.Recover(cluster.RecoverRequest{AcceptLoss: true})
					return err
				})
			}
		}
	})
}

// exercise writes points that no ledger knows, at a voltage that no other client sends.
func (s *site) exercise(meters []string, shorten bool, length time.Duration) {
	h := s.with(cluster.Router)[0]
	for end := s.Elapsed() + length; s.Elapsed() < end; s.Sleep(250 * time.Millisecond) {
		line := fmt.Appendf(nil, "reading,meter=%s voltage=1,load=%d %d\n", pick(s.World, meters...), int64(1)<<maxPerBucket, s.Now())
		h.spawn(func() {
			old := h.node.Agent.View().Settings
			short := old
			short.HotRetention, short.ColdRetention = old.LateWindow, old.LateWindow
			if shorten && old.ColdRetention != short.ColdRetention {
				_ = h.node.Agent.Configure(old, short)
			}
			h.router.Write(line, time.Nanosecond)
		})
	}
}

// init does what a router does with one request to form the cluster.
func (s *site) init(h *host, request cluster.InitRequest) (err error) {
	if view, url := h.node.Agent.View(), request.Settings.ColdURL; url != "" && view.Cluster != "" && !view.Formed() && !view.HasMarked(url) {
		// A node's first view may name a cluster that control never commits, and the bucket must not be claimed for that one.
		if view, err = h.node.Agent.Fresh(2 * time.Second); err != nil {
			return err
		}
		if request.BucketNonce, err = objstore.Mark(cmp.Or(s.buckets[url], s.cold).Objects, view.Cluster, s.Rand()); err != nil {
			return err
		}
	}
	return h.node.Agent.Init(request)
}
