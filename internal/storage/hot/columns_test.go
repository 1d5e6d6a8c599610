package hot

import (
	"errors"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// requireColumns holds a selector's points, as a handover or an aggregate reads them, against its rows.
func requireColumns(snapshot *Snapshot, sel point.Selector, want []row) error {
	var got []row
	sel = point.Selector{Keys: sel.Keys, From: sel.From, To: sel.To, Milestones: true}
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
	return errors.Join(err, difference(got, want))
}
