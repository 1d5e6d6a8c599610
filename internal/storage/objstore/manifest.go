package objstore

import (
	"fmt"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// MaxManifestBytes leaves room for the longest timeline.
const MaxManifestBytes = 2 << 30

// HoldsData reports whether the bucket has, or is about to get, some of the group's points, or the labels.
func HoldsData(c *catalog.Catalog) bool {
	return len(c.Segments)+len(c.Blocks)+len(c.Annexes)+len(c.Labels) > 0
}

// ReadManifest returns ErrDamaged if the manifest is gone or corrupt. It leaves out a timeline that is stored apart.
func (t *Store) ReadManifest(o Object) (*catalog.Manifest, error) {
	return ReadWhole(t, o.Name, o.Size, catalog.DecodeManifest)
}

// ReadWhole decodes a manifest, or another object of JSON.
func ReadWhole[T any](t *Store, name string, size int64, decode func([]byte) (*T, error)) (*T, error) {
	if size == 0 || size > MaxManifestBytes {
		return nil, fmt.Errorf("%w: %s has %d bytes", ErrDamaged, name, size)
	}
	data := make([]byte, size)
	var damage error
	for range 2 { // A garbled read is no damage.
		if err := t.Bucket.ReadAt(name, data, 0); err != nil {
			return nil, BlameBucket(err)
		}
		decoded, err := decode(data)
		if err == nil {
			return decoded, nil
		}
		damage = fmt.Errorf("%w: %s: %w", ErrDamaged, name, err)
	}
	return nil, damage
}

// A cluster that has written no manifest for QuietPeriods of its manifest periods is not running.
const QuietPeriods = 8

// ManifestPeriod returns the time between the manifests of a group that does not change. It follows from the late window, which cannot
// be changed, so a copy of the cluster has the same period as its original.
func ManifestPeriod(s *cluster.Settings) time.Duration {
	return min(5*time.Minute, max(s.LateWindow/3, time.Second))
}

// RivalWait returns how long a process must have met no rival before it deletes objects that it did not upload.
func RivalWait(s *cluster.Settings) time.Duration {
	return max(min(24*time.Hour, s.ColdRetention/4), QuietPeriods*ManifestPeriod(s))
}

// WrittenAt returns the time that live points bore when a manifest was written. Written itself lags after a stop of all nodes.
func WrittenAt(m *catalog.Manifest) int64 {
	if m.Cluster == nil {
		return m.Written
	}
	return max(m.Written, m.Cluster.Time)
}
