package cold

import (
	"slices"
	"strings"
	"time"
)

// sweeper deletes what a catalog no longer names, once that catalog is a grace period old. An object that is
// dead in one catalog is dead in all later ones, so a stale sweeper is safe.
type sweeper struct {
	published uint64 // the revision of the last manifest that is in the bucket
	swept     uint64 // the revision of the last catalog that was swept by
	sweptAt   time.Duration

	witness   *Catalog // the catalog of the next sweep, or nil
	witnessAt time.Duration
}

// sweep first brings the bucket's manifest up to date, so that the newest manifest never names a swept object.
func (k *Keeper) sweep() (bool, error) {
	s, state, now := &k.sweeper, &k.catalog.state, k.tier.rt.Elapsed()
	if state.Edition > s.published {
		if err := k.publishManifest(); err != nil {
			return false, err
		}
		s.published = state.Revision
	}
	if s.witness != nil && now-s.witnessAt >= k.ages.grace {
		if err := k.deleteDead(s.witness); err != nil {
			return false, err
		}
		s.swept, s.sweptAt, s.witness = s.witness.state.Revision, now, nil
	}
	if s.witness == nil && (state.Edition > s.swept || state.Edition > 0 && now-s.sweptAt >= k.ages.sweep) {
		s.witness, s.witnessAt = k.catalog, now
	}
	return false, nil
}

func (k *Keeper) deleteDead(witness *Catalog) error {
	return k.tier.bucket.List(strings.TrimSuffix(k.group.Prefix(), "/")+"/", func(object string, _ int64) error {
		if witness.disowns(object) {
			return k.tier.bucket.Delete(object)
		}
		return nil
	})
}

// disowns reports whether an object in the group's folder is dead for good.
func (c *Catalog) disowns(object string) bool {
	owner, revision, ok := parseName(object)
	if isManifest(object) {
		return ok && revision < c.state.Edition
	}
	return ok && revision <= c.state.Revision && owner != c.state.Intent && !c.names(owner)
}

func (c *Catalog) names(name string) bool {
	named := func(s segment) bool { return s.Name == name }
	return slices.ContainsFunc(c.state.Segments, named) || slices.ContainsFunc(c.state.Merging, named)
}
