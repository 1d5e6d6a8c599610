package run

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

// Remains passes on the points of every sound page whose meters the roster can still name, until visit fails.
func (r *Run) Remains(visit func(*point.Series) error) error {
	var ids rosterCursor
	rows, room := NewRows(r.fields), new(scratch)
	for index := range r.pages() {
		c := &cursor{scratch: room} // a new one does not read ahead, into a bad sector
		from, to, err := c.within(r, index, 0, r.Roster.count)
		for piece := from; disk.UnlessCorrupt(err) == nil && piece < to; piece++ {
			var id []byte
			if id, err = ids.at(r.Roster, c.page.ranks[piece]); err != nil {
				continue
			}
			rows.Resize(0)
			c.page.decode(&rows, piece, piece+1, 0, room)
			rows.Reduce(0)
			if err := visit(&point.Series{Meter: id, Partition: rows.Partitions[0], Times: rows.Times, Values: rows.Values}); err != nil {
				return err
			}
		}
		if err := disk.UnlessCorrupt(err); err != nil {
			return err
		}
	}
	return nil
}
