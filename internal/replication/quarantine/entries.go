package quarantine

import (
	"bytes"
	"cmp"
	"math"
	"path"
	"slices"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// This file reads the log of a copy.

// entries passes on the readable entries of the copy's log above an index, in order, until visit fails. An
// entry's Data is valid only during the call.
func (c *Copy) entries(above uint64, visit func(wal.Entry) error) error {
	if c.Tail != nil {
		return c.tailEntries(above, visit)
	}
	return c.logged(above, math.MaxUint64, visit)
}

// logged is like entries, but reads only the copy's segments of the log, and only up to the index last.
func (c *Copy) logged(above, last uint64, visit func(wal.Entry) error) error {
	dir := path.Join(c.dir, durable.LogDir)
	refused := func(segment string) { c.noteUnread(path.Join(durable.LogDir, segment)) }
	log, err := c.keeper.siftLog(dir, refused)
	f := log.streams[c.Replica.Stream]
	if err != nil || f == nil {
		return err
	}
	var failure error
	_, err = wal.Sift(c.keeper.FS, dir, func(e wal.Entry, pos wal.Position) {
		i, found := slices.BinarySearch(f.indexes, e.Index)
		if failure == nil && e.Stream == c.Replica.Stream && e.Index > above && e.Index <= last && found && f.slots[i].pos == pos {
			failure = visit(e)
		}
	}, func() {}, refused)
	return cmp.Or(failure, err)
}

func (c *Copy) tailEntries(above uint64, visit func(wal.Entry) error) error {
	if above < c.Hard.Commit {
		if err := c.logged(above, c.Hard.Commit, visit); err != nil {
			return err
		}
	}
	for _, e := range c.Tail {
		if e.Index <= above {
			continue
		}
		if err := visit(e); err != nil {
			return err
		}
	}
	return nil
}

// Rewrite passes on the entries after the copy's checkpoint for a new replica to log, with no index
// missing. It returns how many entries no copy had. Those become empty entries, and the first
// begins a new leadership, so that a copy which does hold them is later seen to differ from the
// group. write may keep an entry's Data.
func (c *Copy) Rewrite(write func(wal.Entry)) (lost int, err error) {
	index, term := c.Replica.Checkpoint.Index, c.Replica.Checkpoint.Term
	next := func(kind uint8, data []byte) {
		index++
		write(wal.Entry{Index: index, Term: term, Type: kind, Data: data})
	}
	var strike func(wal.Entry) wal.Entry // nil until an entry is lost
	err = c.filledEntries(func(e wal.Entry) (err error) {
		for term = max(term, e.Term); index+1 < e.Index; lost++ {
			if lost == 0 {
				next(durable.EntryLeadership, durable.LeadershipID(c.keeper.Runtime.Rand(), false))
				if strike, err = c.striker(); err != nil {
					return err
				}
			} else {
				next(durable.EntryOrdinary, nil)
			}
		}
		if strike != nil {
			e = strike(e)
		}
		if lost > 0 && e.Type == durable.EntryLeadership {
			next(durable.EntryOrdinary, nil)
		} else {
			next(e.Type, bytes.Clone(e.Data))
		}
		return nil
	})
	return lost, err
}
