package hot

import (
	"errors"
	"fmt"
	"hash/crc32"
	"maps"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// requireColumns holds a selector's points, as a handover or an aggregate reads them, against its rows.
func requireColumns(snapshot *Snapshot, sel point.Selector, want []row) error {
	sel = point.Selector{Keys: sel.Keys, From: sel.From, To: sel.To, Milestones: true}
	got, err := columnRows(snapshot, sel)
	return errors.Join(err, difference(got, want), requireWanted(snapshot, sel, want))
}

// requireWanted does so for a read that wants only some meters and skips a field, and for those meters' newest rows.
func requireWanted(snapshot *Snapshot, sel point.Selector, want []row) error {
	sel.Skip, sel.Wants = 2, func(meter []byte) bool {
		return (crc32.ChecksumIEEE(meter)+uint32(len(want)))%uint32(2+len(want)%20) == 0
	}
	wanted := func(rows []row) (kept []row) {
		for _, r := range rows {
			if r.values[1] = point.Missing; sel.Wants([]byte(r.meter)) {
				kept = append(kept, r)
			}
		}
		return kept
	}
	got, err := columnRows(snapshot, sel)
	gotLast, wantLast := map[string]int64{}, map[string]int64{}
	for _, r := range wanted(want) {
		wantLast[r.meter] = r.time
	}
	sel.Newest, sel.Milestones = true, false
	err = errors.Join(err, block.Each(snapshot.Scan(sel), func(s *point.Series) error {
		if sel.Wants(s.Meter) {
			gotLast[string(s.Meter)] = s.Times[len(s.Times)-1]
		}
		return nil
	}))
	if !maps.Equal(gotLast, wantLast) {
		err = errors.Join(err, fmt.Errorf("the wanted meters were last heard at %v, not %v", gotLast, wantLast))
	}
	return errors.Join(err, difference(wanted(got), wanted(want)))
}

func columnRows(snapshot *Snapshot, sel point.Selector) (got []row, _ error) {
	err := block.Each(snapshot.ScanColumns(sel), func(c *block.Columns) error {
		if c.Times[0] == point.Milestone {
			return nil
		}
		for i, stamp := range c.Times {
			r, columns := row{pointKey: pointKey{string(c.Meter), stamp}, partition: c.Partition}, c.Columns
			for field := range r.values {
				if r.values[field] = point.Missing; c.Fields.Has(field) {
					r.values[field], columns = columns[0].At(i), columns[1:]
				}
			}
			got = append(got, r)
		}
		return nil
	})
	return got, err
}
