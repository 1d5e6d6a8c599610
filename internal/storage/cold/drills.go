package cold

import (
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// A drill uploads the points of its copied disks under a prefix of its own, where no sweep goes. It stops that once it finds a delete in
// the record of orders, but an order of its own can hide that slot from it.

// leftByDrills is Leftover for what drills have put: a group's points, or orders. It removes the old versions of those points.
func (t *Tier) leftByDrills(folder string) (found string, kept []string, err error) {
	b, orders := t.Bucket.Bucket, objstore.OrdersOf(path.Dir(folder))
	isPoints := func(name string) bool {
		name, _ = bucket.NameInDrill(name)
		o, ok := objstore.ParseName(name)
		return ok && strings.HasPrefix(name, folder+"/") && hasPoints(o)
	}
	drills, err := bucket.Drills(b)
	for _, drill := range drills {
		for _, prefix := range []string{folder + "/", orders} {
			err = errors.Join(err, b.List(bucket.PutByDrill(drill, prefix), func(name string, size int64) error {
				if size > 0 && (prefix == orders || isPoints(name)) {
					kept = append(kept, name)
				}
				if len(kept) >= cluster.MaxKeptObjects {
					return objstore.ErrFound
				}
				return nil
			}))
		}
		if len(kept) > 0 {
			return fmt.Sprintf("%s%s/, which is kept for a drill; remove all of that once the drill has ended", bucket.DrillPrefix, drill), kept, nil
		}
	}
	if versioned, ok := b.(bucket.Versioned); ok && err == nil {
		err = versioned.Purge(bucket.DrillPrefix, isPoints)
	}
	return "", nil, err
}
