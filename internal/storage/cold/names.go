package cold

import (
	"strconv"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// Names returns a key for caching the rows of a selection. It names the segments that a scan reads, their buckets and the last erasure.
// Segments never change, so two catalogs with the same key give the same rows.
func Names(c *catalog.Catalog, sel point.Selector) string {
	var names strings.Builder
	for _, s := range Touched(c, sel) {
		names.WriteString(s.Source)
		names.WriteString(s.Name)
	}
	return names.String() + strconv.FormatUint(c.Erased, 10)
}

// From returns the start of the oldest segment that a scan of the selection reads, or the end of cold time if there is none.
func From(c *catalog.Catalog, sel point.Selector) int64 {
	from := c.Below
	for _, s := range Touched(c, sel) {
		from = min(from, s.From)
	}
	return from
}
