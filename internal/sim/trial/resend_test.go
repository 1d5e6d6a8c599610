package trial

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// sendAgain has the collectors send a restored cluster every point that its source acknowledged, and whose fields it has.
func (t *trial) sendAgain(target *site) {
	h := target.hosts[0]
	settings := h.node.Agent.View().Settings
	var lines []line
	for _, e := range t.ledger.all {
		if e.winner != unknown && e.extras>>len(settings.Fields) == 0 && e.time < t.Now() {
			lines = append(lines, line{entry: e, voltage: e.winner})
		}
	}
	for batch := range slices.Chunk(lines, 200) {
		t.await("sending the points again", recoveryLimit, func() error {
			// Some get too old meanwhile.
			batch = slices.DeleteFunc(slices.Clone(batch), func(l line) bool { return l.time < t.ago(t.settings.AgeLimit()-time.Second) })
			return t.ask(h, func() error { return t.write(h, batch) })
		})
		t.counts["points sent again after a restore"] += len(batch)
	}
}

// auditRestored requires that the hot points which a restored cluster serves are just those that its partitions own.
func (t *trial) auditRestored(target *site) error {
	held, router := map[identity]bool{}, target.hosts[0]
	for _, h := range target.with(cluster.Store) {
		for _, p := range router.node.Agent.View().Timeline.Partitions() {
			err := t.ask(h, func() error {
				cursor, err := h.node.Store.ReplicaScan(p.ID, readTimeout)
				if err != nil {
					return err
				}
				return block.Each(cursor, func(series *point.Series) error {
					for _, at := range series.Times {
						id := identity{string(series.Meter), at}
						if held[id] = true; !owns(*p, &entry{identity: id}) {
							t.Fail(fmt.Errorf("misplaced: %v is restored under partition %d, which does not own it", id, p.ID))
						}
					}
					return nil
				})
			})
			if err != nil && rpc.CodeOf(err) != rpc.NotFound {
				return err
			}
		}
	}
	return t.ask(router, func() error {
		answer, err := router.reader.Run(context.Background(), plan.Plan{Scan: point.Selector{From: t.ago(t.settings.HotRetention), To: t.Now()}})
		_, err = rowsOf(answer, err, func(rows *query.Rows, i int) {
			if id := (identity{string(rows.Meter), rows.Times[i]}); rows.Raw() && id.time >= t.ago(t.settings.HotRetention) && !held[id] {
				t.Fail(fmt.Errorf("misplaced: %v is restored under no partition of the timeline", id))
			}
		})
		return err
	})
}

// checkTails requires that each part of a backup has only points of partitions that its own timeline has.
func (t *trial) checkTails(source *sim.Bucket) {
	manifests, reading := contentsOf(source.Objects).manifests(), objstore.Labour{Store: tierOf(source.Objects).Store}
	for _, name := range slices.Sorted(maps.Keys(manifests)) {
		m := manifests[name]
		if m.Backup == nil || m.Backup.Tail == nil {
			continue
		}
		line, err := m.Cluster.Timeline()
		t.check(name, err)
		_ = reading.ScanCopy(*m.Backup.Tail, 1, func(series *point.Series) error { // The tail of an unfinished backup may be gone.
			if line.Partition(timeline.PartitionID(series.Partition)) == nil {
				t.Fail(fmt.Errorf("misplaced: %s has points of partition %d, which its timeline lacks", name, series.Partition))
			}
			return nil
		})
	}
}

// The late windows of the other trials are so short that a flush nearly always ends what a snapshot shows of later points.
func TestASlowBackupIsOneCutUnderALongLateWindow(test *testing.T) {
	for seed := range uint64(breadth.Of(1, 8)) {
		err := sim.Run(seed+1, func(w *sim.World) {
			t := &trial{site: newSite(w, nil), counts: map[string]int{}}
			t.build()
			t.configure()
			s := &t.settings
			s.LateWindow, s.HotRetention, s.ColdRetention = 10*time.Minute, time.Hour, 2*time.Hour
			t.form(t.settings, t.meters[10:15], recoveryLimit)
			t.Go(t.keepObserving)
			t.await("taking writes", recoveryLimit, t.writeEverywhere)
			t.disaster.kind, t.buckets[backupURL] = keptBackup, t.NewBucket()
			for range 20 {
				t.sendBatch()
				t.Sleep(100 * time.Millisecond)
			}
			t.backUpSlowly()
			t.loseEverything()
		})
		if err != nil {
			test.Errorf("seed %d: %v", seed+1, err)
		}
	}
}
