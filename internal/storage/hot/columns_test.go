package hot

import (
	"errors"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// requireColumns holds the sealed part of a selector, as a handover reads it, against the selector's rows.
func requireColumns(snapshot *Snapshot, sel point.Selector, want []row) error {
	var got []row
	sel = point.Selector{Keys: sel.Keys, From: sel.From, To: min(sel.To, snapshot.version.Sealed)}
	err := block.Each(snapshot.ScanColumns(sel), func(c *block.Columns) error {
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
	return errors.Join(err, difference(got, slices.DeleteFunc(slices.Clone(want), func(r row) bool { return r.time >= sel.To })))
}
