package trial

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
)

const readTimeout = 10 * time.Second

// keepReading asks routers for random ranges, and stores for what their replicas hold.
func (t *trial) keepReading() {
	for ; !t.quiet; t.Sleep(t.Between(0, 500*time.Millisecond)) {
		h, sel, summed := pick(t.World, t.with(cluster.Router)...), t.nextSelector(), t.Chance(0.3)
		h.spawn(func() { _ = t.read(h, sel, summed) })
		if t.varied && t.Chance(0.5) {
			step := pick[time.Duration](t.World, 1, 2, 12, 3600) * t.settings.ColdBucket
			h.spawn(pick(t.World, func() { t.readTotals(h, sel, step) }, func() { t.readLatest(h, sel) }))
		}
		if partitions := t.history.partitions; len(partitions) > 0 && !t.restful {
			store, p := pick(t.World, t.with(cluster.Store)...), pick(t.World, partitions[max(0, len(partitions)-20):]...)
			store.spawn(func() { _ = t.auditReplica(store, p.ID) })
		}
	}
}

func (t *trial) nextSelector() point.Selector {
	sel := point.Selector{From: t.Now() - int64(t.Between(0, pick(t.World, t.settings.LateWindow, t.Elapsed())))}
	sel.To = t.Now() + int64(time.Minute)
	if t.Chance(0.5) {
		sel.To = sel.From + 1 + t.Random.Int64N(t.Now()-sel.From+1)
	}
	switch meter := pick(t.World, t.meters...); t.Random.IntN(3) {
	case 0:
		sel.Meters = slices.Compact(slices.Sorted(slices.Values([]string{meter, pick(t.World, t.meters...)})))
	case 1:
		sel.Keys = point.KeyRange{Start: meter[:2], End: meter[:2] + "~"}
	}
	return sel
}

func everything() point.Selector {
	return point.Selector{From: sim.Epoch.Add(-time.Hour).UnixNano(), To: sim.Epoch.Add(time.Hour).UnixNano()}
}

func within(keys point.KeyRange, meter string) bool {
	return meter >= keys.Start && (keys.End == "" || meter < keys.End)
}

// read asks for readings, or for each meter's sums by bucket. A wrong answer fails the run, and the error
// returned is that of an answer that could not be had.
func (t *trial) read(h *host, sel point.Selector, summed bool) (err error) {
	tally, q := t.ledger.newTally(t), plan.Plan{Scan: sel, Terms: plan.Terms{Timeout: readTimeout}}
	tally.began = min(tally.began, t.disaster.owedBefore())
	tally.optional = ^uint64(0) << t.fields // No client has sent these yet.
	expired := t.observeCatalogs()
	var answer *query.Answer
	if summed {
		answer, err = h.reader.Run(context.Background(), q.Grouped(plan.Group{Step: t.settings.ColdBucket, ByMeter: true}, plan.Summary{}))
	} else {
		answer, err = h.reader.Run(context.Background(), q)
	}
	if err == nil {
		defer answer.Close()
		err = t.readRows(h, answer, tally, summed)
	}
	if rpc.CodeOf(err) == rpc.Invalid {
		t.check(h.Name, fmt.Errorf("refused: a sound query was refused for good: %w", err))
	}
	if err != nil {
		t.counts["queries failed"]++
		return err
	}
	t.counts["queries answered"]++
	t.counts["answers with doubts"] += min(1, len(answer.Doubts()))
	t.check(h.Name, t.judgeExtent(sel, answer.Extent))
	t.check(h.Name, tally.finish(t.scope(sel, answer, expired)))
	return nil
}

func (t *trial) readRows(h *host, answer *query.Answer, tally *tally, summed bool) error {
	for last := (identity{}); ; {
		rows, err := answer.Next()
		if rows == nil {
			return err
		}
		for i, at := range rows.Times {
			id := identity{string(rows.Meter), at}
			switch {
			case id.meter < last.meter || id.meter == last.meter && at < last.time:
				err = fmt.Errorf("disordered: %v follows %v", id, last)
			case isEdited(rows.Meter):
			case rows.Raw():
				_, err = tally.rawRow(id, rows.Values, i)
			case !summed && (t.settings.KeepRaw || answer.End(at) > t.ago(t.settings.HotRetention)):
				err = fmt.Errorf("lost: %v is a summary, and should still have its full resolution", id)
			default:
				err = tally.summaryRow(rows, i)
			}
			t.check(h.Name, err)
			last = id
		}
	}
}

// ago returns the latest time that the cluster may take to be as old as age.
func (t *trial) ago(age time.Duration) int64 { return t.Now() - int64(age-clockSlack) }

func (t *trial) judgeExtent(sel point.Selector, extent query.Extent) error {
	bucket := int64(t.settings.ColdBucket)
	switch {
	case extent.From > sel.From || extent.From <= sel.From-bucket || extent.To < sel.To || extent.To >= sel.To+bucket:
		return fmt.Errorf("lost: the range from %s to %s was answered from %s to %s",
			clock(sel.From), clock(sel.To), clock(extent.From), clock(extent.To))
	case extent.RetainedFrom > t.ago(t.settings.ColdRetention):
		return fmt.Errorf("lost: history is retained only from %s", clock(extent.RetainedFrom))
	}
	return nil
}

// auditReplica checks that a replica holds all of a partition's hot points, and notes where each lies.
func (t *trial) auditReplica(h *host, id timeline.PartitionID) error {
	tally := t.ledger.newTally(t)
	cursor, err := h.node.Store.ReplicaScan(id, readTimeout)
	if err != nil {
		return err
	}
	defer cursor.Close()
	for {
		series, err := cursor.Next()
		if err != nil {
			return err
		}
		if series == nil {
			break
		}
		if isEdited(series.Meter) {
			continue
		}
		for i, at := range series.Times {
			e, err := tally.rawRow(identity{string(series.Meter), at}, series.Values, i)
			t.check(h.Name, err)
			if err == nil && e.partition == 0 {
				e.partition = uint32(id)
			} else if err == nil && e.partition != uint32(id) {
				t.check(h.Name, fmt.Errorf("misplaced: %v is in partitions %d and %d", e.identity, e.partition, id))
			}
		}
	}
	t.counts["replicas audited"]++
	t.checkPlacement()
	p, hotFrom := t.history.partitions[id-1], t.ago(t.settings.HotRetention)
	t.check(h.Name, tally.finish(func(*entry) bool { return true }, func(e *entry) bool { return e.time >= hotFrom && owns(p, e) }))
	return nil
}

// auditReplicas audits every replica of every partition that may still have hot points.
func (t *trial) auditReplicas() error {
	for _, h := range t.with(cluster.Store) {
		err := t.ask(h, func() error {
			for _, p := range t.history.partitions {
				if p.Until < t.ago(t.settings.HotRetention) {
					continue
				}
				if err := t.auditReplica(h, p.ID); err != nil && rpc.CodeOf(err) != rpc.NotFound {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
