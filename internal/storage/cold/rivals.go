package cold

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// A rival is a copy of the cluster that reaches the same bucket. Neither knows which is the original, and each
// still needs the objects from before they parted. So a rival stops deletion, and nothing else.

// rivals is what one Keeper has seen of manifests that its log did not commit.
type rivals struct {
	looked bool
	latest map[uint64]sighting // by writer
	// blindUntil gives a rival time to show itself after the bucket has been away.
	blindUntil time.Duration
	forgotten  forgotten
}

type sighting struct {
	objstore.Object
	writtenAt, seenAt time.Duration // in elapsed time
	// local is set if it was there at the first look, and is from this site. It may then be the cluster's own, from before a rollback.
	local bool
}

func (r *rivals) blindAt(now time.Duration, a ages) { r.blindUntil = now + objstore.QuietBeats*a.beat }

// noteRivals takes in a whole listing of the group's manifests.
func (k *Keeper) noteRivals(manifests []objstore.Object) error {
	r, now, current := &k.rivals, k.tier.Runtime.Elapsed(), k.editor.Catalog()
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
		return now-s.writtenAt < objstore.QuietBeats*k.ages.beat || !s.local && now-s.writtenAt < k.ages.wait
	})
	k.health.update(func(h *Health) { h.Rival = rival })
	return nil
}

// sight dates a manifest that the Keeper has not seen before. One that was there at the first look may be of a
// drill long past, and is the only kind whose own date is believed.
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
			k.rivals.forgotten = forgotten{} // That history goes on.
		}
	case err == nil && theirs.Written > 0:
		s.writtenAt -= time.Duration(max(0, k.group.Aged()-objstore.WrittenAt(theirs)))
		s.local = theirs.Receipt.Site == k.group.Receipt().Site
		k.recall(&theirs.Catalog, now)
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

// contested reports whether a rival may be running. Whatever a manifest's date, its writer gets the time to show itself.
func (k *Keeper) contested() bool {
	now := k.tier.Runtime.Elapsed()
	return k.rival(func(s sighting) bool {
		return now-s.writtenAt < k.ages.wait || now-s.seenAt < objstore.QuietBeats*k.ages.beat
	}) != ""
}

// settled reports whether the process has run for so long that a rival would have shown itself. Until then it
// may be the copy, and deletes only what it has uploaded itself.
func (k *Keeper) settled() bool {
	now := k.tier.Runtime.Elapsed()
	return now-k.tier.started >= k.ages.wait && now >= k.rivals.blindUntil
}
