package sealed

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// planImport commits the blocks that this replica sealed by itself, under the first release. Another replica may
// have committed its own up to the middle of one, and then the rest of that is made anew.
func (s *Shelf) planImport(v *Version) *build {
	c := v.Catalog
	b := &build{edit: catalog.Edit{Kind: catalog.Seal, From: c.Sealed, To: v.Sealed}, within: time.Duration(s.cfg.Limits.Spans[0])}
	for _, own := range v.Blocks {
		switch entry := entryOf(own); {
		case entry.To <= c.Sealed:
		case max(entry.From, c.Below) < c.Sealed:
			b.from, b.to, b.edit.To = c.Sealed, entry.To, entry.To
			b.scan(s.cfg.Scan)
			return b
		default:
			b.edit.Blocks = append(b.edit.Blocks, entry)
		}
	}
	return b
}
