package cold

import (
	"errors"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

var errMisplaced = errors.New("the copy has points that the timeline places elsewhere")

// Vet reads a stranded block, and reports whether all its series are placed rightly, so that it may come back whole. One that is misplaced
// or damaged is left to be absorbed.
func (t *Tier) Vet(g Group, editor *catalog.Editor, scheduler *admit.Scheduler, copied catalog.Copy, placed func(*point.Series) bool) bool {
	k := t.newKeeper(g, editor, scheduler, catalog.Merging)
	k.settings, k.catalog, k.ages = g.Settings(), editor.Catalog(), agesOf(g.Settings())
	err := k.labour(k.ages.sweep, func(l *objstore.Labour) error {
		return l.ScanCopy(copied, point.MaxFields, func(series *point.Series) error {
			if !placed(series) {
				return errMisplaced
			}
			return nil
		})
	})
	if errors.Is(err, errMisplaced) || errors.Is(err, objstore.ErrDamaged) {
		t.suspect(copied.Object)
	}
	return err == nil
}
