package cold

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// A rival is a copy of the cluster that reaches the same bucket. Neither knows which is the original, and each
// still needs the objects from before they parted. So a rival stops deletion, and nothing else.

// rivals is what one Keeper has seen of manifests that its log did not commit.
type rivals struct {
	looked bool
	seam   uint64              // the last seam after which it has begun anew
	latest map[uint64]sighting // by writer
	// blindUntil is when a rival has had time to show itself after the bucket was unreachable.
	blindUntil time.Duration
	forgotten  forgotten
	// home is set if the last look, after the wait, found that the bucket belongs to this site.
	home bool
}

type sighting struct {
	objstore.Object
	writtenAt, seenAt time.Duration // in elapsed time
	// local is set if the manifest was in the Keeper's first listing, and is from this site. It may then be the cluster's own, from before a
	// rollback.
	local bool
}

func (r *rivals) blindAt(now time.Duration, a ages) {
	r.blindUntil = now + objstore.QuietPeriods*a.period
}

// noteRivals records the newest manifest of each writer that the log does not know. It needs a list of all the group's manifests.
func (k *Keeper) noteRivals(manifests []objstore.Object) error {
	r, now, current := &k.rivals, k.tier.Runtime.Elapsed(), k.editor.Catalog()
	if seam := k.seamSinceManifest(); seam != 0 && seam != r.seam {
		r.seam, r.looked, r.latest = seam, false, map[uint64]sighting{}
	}
	newest := map[uint64]objstore.Object{}
	for _, o := range manifests {
		if !current.Committed(o.Stamp) {
			newest[o.Writer] = o
		}
	}
	maps.DeleteFunc(r.latest, func(writer uint64, s sighting) bool { return newest[writer].Name == "" && now-s.seenAt >= k.ages.wait })
	for _, writer := range slices.Sorted(maps.Keys(newest)) {
		if r.latest[writer].Name == newest[writer].Name {
			continue
		}
		s, err := k.sight(newest[writer], now)
		if err != nil {
			return err
		}
		r.latest[writer] = s
	}
	r.looked = true
	rival := k.rival(func(s sighting) bool {
		return now-s.writtenAt < objstore.QuietPeriods*k.ages.period || !s.local && now-s.writtenAt < k.ages.wait
	})
	k.health.update(func(h *Health) { h.Rival = rival })
	return k.noteHome(manifests)
}

// noteHome looks whether the bucket belongs to the Keeper's site, once that is all that it needs to be settled.
func (k *Keeper) noteHome(manifests []objstore.Object) error {
	if k.rivals.home = false; !k.waited() {
		return nil
	}
	home, err := objstore.Home(k.tier.Bucket, k.clusterID)
	if site := k.group.Receipt().Site; err == nil {
		k.rivals.home = site == home || home == 0 && allOfSite(manifests, k.editor.Catalog(), site)
		k.health.update(func(h *Health) { h.away, h.site = !k.rivals.home, site })
	}
	return err
}

// allOfSite reports whether a catalog's own history wrote all of a folder's manifests at a site. No other site then has anything to lose
// there, as when the cluster moved under a release that deleted the former site's objects unasked.
func allOfSite(manifests []objstore.Object, c *catalog.Catalog, site uint64) bool {
	return c.Receipt.Site == site && !slices.ContainsFunc(manifests, func(o objstore.Object) bool {
		return o.Writer == 0 || o.Revision < c.Inherited || !c.Committed(o.Stamp)
	})
}

// sight decides when a manifest that the Keeper has not seen before was written. It trusts the manifest's own date only in the first
// listing, where it may be from a drill long past. Any later one counts as written now.
func (k *Keeper) sight(o objstore.Object, now time.Duration) (sighting, error) {
	s := sighting{Object: o, writtenAt: now, seenAt: now}
	if k.rivals.looked && len(k.rivals.forgotten.histories) == 0 {
		return s, nil
	}
	theirs, err := k.tier.ReadManifest(o)
	switch {
	case errors.Is(err, objstore.ErrDamaged):
		return s, nil
	case err == nil && k.rivals.looked:
		if theirs.Receipt.Site == k.group.Receipt().Site {
			k.rivals.forgotten = forgotten{} // That history is still running, so it is a rival.
		}
	case err == nil && theirs.Written > 0:
		s.writtenAt -= time.Duration(max(0, k.group.Aged()-objstore.WrittenAt(theirs)))
		s.local = theirs.Receipt.Site == k.group.Receipt().Site
		k.recall(theirs, now)
	}
	return s, err
}

// rival returns the name of a rival's manifest that counts, or "". A Keeper whose log lags takes its successor for
// a rival, so each is judged again by the current catalog.
func (k *Keeper) rival(counts func(sighting) bool) string {
	current := k.editor.Catalog()
	for _, writer := range slices.Sorted(maps.Keys(k.rivals.latest)) {
		if s := k.rivals.latest[writer]; counts(s) && !current.Committed(s.Stamp) {
			return s.Name
		}
	}
	return ""
}

// contested reports whether a rival may be running. Even a manifest with an old date counts until its writer has had time to put another.
func (k *Keeper) contested() bool {
	now := k.tier.Runtime.Elapsed()
	return k.rival(func(s sighting) bool {
		return now-s.writtenAt < k.ages.wait || now-s.seenAt < objstore.QuietPeriods*k.ages.period
	}) != ""
}

// settled reports whether the process is known to be the cluster's own. Until then it may be a copy's, and deletes only what it has
// uploaded itself.
func (k *Keeper) settled() bool { return k.rivals.home && k.waited() }

// waited reports whether the process has run for so long that a rival would have shown itself.
func (k *Keeper) waited() bool {
	now := k.tier.Runtime.Elapsed()
	return now-k.tier.started >= k.ages.wait && now >= k.rivals.blindUntil
}
