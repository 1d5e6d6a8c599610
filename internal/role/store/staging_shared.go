package store

import (
	"maps"
	"slices"

	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
)

// The lists of shared buckets stay in memory, and may take maxSharedBytes. A meter counts for sharedMeterBytes beside its id.
const maxSharedBytes, sharedMeterBytes = 128 << 20, 32

// sharedBuckets is what one call of importer.Share has brought.
type sharedBuckets struct {
	id      uint64
	buckets cold.Shared
	bytes   int
}

// shared returns the buckets of all the piece's shares.
func (p *stagedPiece) shared() cold.Shared {
	all := cold.Shared{}
	for _, share := range p.shares {
		for start, meters := range share.buckets {
			all[start] = append(all[start], meters...)
		}
	}
	for start, meters := range all {
		slices.Sort(meters)
		all[start] = slices.Compact(meters)
	}
	maps.DeleteFunc(all, func(_ int64, meters []string) bool { return len(meters) == 0 })
	return all
}

// share notes buckets of a piece that the group shares with another.
func (g *staging) share(m *machine, call *importer.PieceCall) error {
	share := sharedBuckets{id: call.ShareID, buckets: call.Shared}
	for _, meters := range call.Shared {
		for _, meter := range meters {
			share.bytes += sharedMeterBytes + len(meter)
		}
	}
	has := func(p *stagedPiece) bool {
		return slices.ContainsFunc(p.shares, func(other sharedBuckets) bool { return other.id == share.id })
	}
	fits := func(*stagedPiece) bool {
		size := share.bytes
		return !g.any(func(p *stagedPiece) bool {
			for _, other := range p.shares {
				size += other.bytes
			}
			return size > maxSharedBytes
		})
	}
	return g.extend(m, call.PieceID, has, fits, func(p *stagedPiece) error {
		g.locked(func() { p.shares = append(p.shares, share) })
		return nil
	})
}
