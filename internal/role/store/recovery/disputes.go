package recovery

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/doubt"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
)

// A salvaged point may have been acknowledged, and so may the value that it meets. Nothing shows which a client relies on. So the group
// keeps both in its own state until an operator chooses, and the copy can go.

// disputeFlags returns the flags that say which of a copy's points are to be disputed.
func disputeFlags(surplus quarantine.Surplus, view *cluster.View) (flags uint64) {
	if view.Format < cluster.FormatDoubts {
		return 0
	}
	if surplus.DisputeClashes {
		flags |= disputeClashes
	}
	if surplus.DisputeCold {
		flags |= disputeCold
	}
	return flags
}

// offerDisputes offers the values that the copy's own history had in dispute. The stored ones must have been sent, so that they come first.
func (v *salvager) offerDisputes() (err error) {
	for i := 0; err == nil && !v.deferred && i < len(v.disputes.Disputes); i++ {
		if d := &v.disputes.Disputes[i]; !d.LacksOther() {
			err = v.offer(d.Partition, []byte(d.Meter), d.Time, d.Other, d.OtherVersion())
		}
	}
	if err != nil {
		return err
	}
	return v.sendAll()
}

// dispute has the group keep the refused points that the flags name, as far as it has room. Those then count as repeats.
func (in *intake) dispute(flags uint64) error {
	wanted := func(outcome point.Outcome) bool {
		return outcome == point.Conflict && flags&disputeClashes != 0 || outcome == point.TooOld && flags&disputeCold != 0
	}
	if !slices.ContainsFunc(in.outcomes, wanted) {
		return nil
	}
	m, snap, err := in.store.Current(in.replica, commitTimeout)
	if err != nil {
		return err
	}
	defer snap.Release()
	var change doubt.Change
	record := m.doubts()
	for i, outcome := range in.outcomes {
		if !wanted(outcome) {
			continue
		}
		d := doubt.Dispute{Meter: string(in.points.Meter(i)), Time: in.points.Times[i], Partition: in.points.Partitions[i], Other: in.points.ValuesOf(i)}
		d.Version[0], d.Version[1] = in.version.Halves()
		d.LastEdit = in.agent.View().Edits.Last
		if !record.Has(d) {
			if len(record.Disputes)+len(change.Add) >= doubt.MaxDisputes {
				continue
			}
			if d.Stored, err = StoredRow(snap, d.Meter, d.Time); err != nil {
				in.replica.Files.Damage(err)
				return err
			}
			change.Add = append(change.Add, d)
		}
		in.outcomes[i] = point.Repeat
	}
	if len(change.Add) == 0 {
		return nil
	}
	refusal, err := in.replica.Commit(entry.Doubts{Change: change}.Encode(), commitTimeout)
	if err == nil && len(refusal) > 0 {
		return rpc.Errorf(rpc.Failed, "the group has not kept the disputed values: %s", refusal)
	}
	return err
}

// StoredRow returns the values of a hot point, or nil.
func StoredRow(snap *hot.Snapshot, meter string, time int64) (values []point.Value, err error) {
	if time < snap.Catalog().Below {
		return nil, nil
	}
	err = block.Each(snap.Scan(point.Selector{Meters: []string{meter}, From: time, To: time + 1}), func(series *point.Series) error {
		for _, column := range series.Values {
			values = append(values, column[0])
		}
		return nil
	})
	return values, err
}
