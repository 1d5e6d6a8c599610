package cold

import (
	"cmp"
	"maps"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// A manifest has the effects of the orders before it, such as a delete's erasures. So a rebuilt group resumes none that was written
// after an order which an operator has dropped.

func (t *Tier) record() cluster.Record {
	if t.Record == nil {
		return cluster.Record{}
	}
	return t.Record()
}

func ruledOut(record *cluster.Record, c *catalog.Catalog, p *cluster.Portrait) bool {
	return p != nil && record.RulesOut(p, catalog.LastLabelled(c).LabelVersion)
}

// accountsForDropped reports whether the group has, or has declared lost, the acknowledged points that such manifests of its site show.
// It goes on from the catalog kept.
func (k *Keeper) accountsForDropped(kept *catalog.Catalog, portraits map[*catalog.Catalog]*cluster.Portrait, record *cluster.Record) bool {
	newestFirst := func(a, b *catalog.Catalog) int {
		return cmp.Or(cmp.Compare(b.Revision, a.Revision), cmp.Compare(a.Stamp().Writer, b.Stamp().Writer))
	}
	for _, c := range slices.SortedFunc(maps.Keys(portraits), newestFirst) {
		if !ruledOut(record, c, portraits[c]) || c.Receipt.Site != k.group.Receipt().Site {
			continue
		}
		if !k.group.Accounts(c.Receipt.LastAck) {
			k.group.Heed(c.Receipt.LastAck)
			return false
		}
		if imports := lostImports(kept, c); imports.ID != 0 && !k.group.Declare(imports) {
			return false
		}
	}
	return true
}
