package store

import (
	"encoding/json"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/doubt"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/control/editlog"
	"github.com/veltra-grid/wattshed/internal/role/store/recovery"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// disputesFor returns the disputes of the group that a call is for, with its machine and the call's body.
func (s *Store) disputesFor(req *rpc.Request) (*machine, []doubt.Dispute, []byte, error) {
	r, body, err := s.leaderFor(req)
	if err != nil {
		return nil, nil, nil, err
	}
	applied, err := r.Read(readTimeout)
	if err != nil {
		return nil, nil, nil, err
	}
	m := applied.(*machine)
	err = m.takeErasures()
	return m, m.doubts.Load().Disputes, body, err
}

// serveDisputes lists each with the values that are stored now, as far as those are hot.
func (s *Store) serveDisputes(req *rpc.Request) ([]byte, error) {
	m, disputes, _, err := s.disputesFor(req)
	if err != nil {
		return nil, err
	}
	snap, err := m.snapshot()
	if err != nil {
		return nil, err
	}
	defer snap.Release()
	disputes = slices.Clone(disputes)
	for i, d := range disputes {
		if row, err := recovery.StoredRow(snap.Snapshot, d.Meter, d.Time); err != nil {
			m.damage(err)
			return nil, err
		} else if row != nil {
			disputes[i].Stored = row
		}
	}
	return json.Marshal(disputes)
}

// serveSettle ends some disputes. It stores their other values first if those are chosen, so a failure leaves them open.
func (s *Store) serveSettle(req *rpc.Request) ([]byte, error) {
	m, disputes, body, err := s.disputesFor(req)
	if err != nil {
		return nil, err
	}
	var choice doubt.Settlement
	if json.Unmarshal(body, &choice) != nil {
		return nil, rpc.Errorf(rpc.Invalid, "the settlement is malformed")
	}
	chosen := slices.DeleteFunc(slices.Clone(disputes), func(d doubt.Dispute) bool {
		_, named := slices.BinarySearch(choice.IDs, d.ID())
		return !named
	})
	outcomes := slices.Repeat([]point.Outcome{point.Repeat}, len(chosen))
	if choice.Replace != 0 && len(chosen) > 0 {
		if outcomes, err = m.storeOthers(chosen, choice.Replace); err != nil {
			return nil, err
		}
	}
	var settled doubt.Settled
	for i, outcome := range outcomes {
		switch {
		case outcome.Accepted():
			settled.Ended = append(settled.Ended, chosen[i].ID())
		case outcome.Retryable():
			return nil, rpc.Errorf(rpc.Failed, "the group cannot store corrections now; ask again")
		default:
			settled.Cold = append(settled.Cold, chosen[i].ID())
		}
	}
	if slices.Sort(settled.Ended); len(settled.Ended) > 0 {
		err = m.changeDoubts(doubt.Change{Settle: settled.Ended})
	}
	if err != nil {
		return nil, err
	}
	return json.Marshal(settled)
}

// storeOthers stores the other values of some disputes as points of a replace.
func (m *machine) storeOthers(disputes []doubt.Dispute, replace uint64) ([]point.Outcome, error) {
	view, err := m.store.agent.WithEdit(replace, commitTimeout)
	if err != nil {
		return nil, err
	}
	edit, err := editlog.Running(view, replace)
	if err != nil {
		return nil, err
	}
	points := batch.Points{Fields: len(view.Settings.Fields)}
	for _, d := range disputes {
		row := slices.Repeat([]point.Value{point.Missing}, points.Fields)
		copy(row, d.Other)
		points.Add(d.Partition, []byte(d.Meter), d.Time, row)
	}
	return m.storeEdited(&points, edit)
}

// settleReplaced ends the disputes whose values a posting has replaced, since an operator has then chosen. Only Apply may call it.
func (m *machine) settleReplaced(e entry.Posting) error {
	record := m.doubts.Load()
	if len(record.Disputes) == 0 {
		return nil
	}
	posted, err := m.engine.AnnexOf(e)
	if err != nil {
		return err
	}
	type place struct {
		meter string
		time  int64
	}
	replaced := map[place]point.Version{}
	err = posted.Each(0, func(rows *point.Series, version point.Version) error {
		for i := 0; version.Replaces() && i < len(rows.Times); i++ {
			replaced[place{string(rows.Meter), rows.Times[i]}] = version
		}
		return nil
	})
	if err == nil && len(replaced) > 0 {
		m.doubts.Store(record.Without(func(d doubt.Dispute) bool {
			version, found := replaced[place{d.Meter, d.Time}]
			return found && d.SettledBy(version)
		}))
	}
	return err
}
