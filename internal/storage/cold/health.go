package cold

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// Health is what a Keeper last found of the bucket. It holds only while its replica leads.
type Health struct {
	// Importing is why the last step of an import failed, or nil.
	Importing error
	// Marked says that the bucket answered, and had the cluster's mark.
	Marked bool
	// Rival names a recent manifest of a copy of the cluster.
	Rival string
	// Doubts says that the bucket shows data which the group may have forgotten, and no loss has been declared for it yet.
	Doubts bool
	// OnlyImports says that imports of cold time, labels or exchanges brought all that. Imported is the time of their points.
	OnlyImports bool
	Imported    point.Span
	// Undecided says that the group was rebuilt, and waits for an operator to choose its history.
	Undecided bool
	// searched says that the Keeper has looked for such data. It has to look again after any seam but searchedUnder.
	searched      bool
	searchedUnder uint64
	// borrowers names the restored clusters for whose loans the last sweep left dead objects.
	borrowers string
	// away says that the bucket belongs to another site than the Keeper's own, which is site.
	away bool
	site uint64
	// outdated is the delete for which the last upload was put off, or nil.
	outdated *objstore.LackedDelete
	// Refused says that the last upload of some kind failed. A bucket that is nearly full still takes manifests.
	Refused bool
	// Stuck is the error of a chore that keeps failing, or nil.
	Stuck error
	// damageMet says that reads keep meeting damage which the Keeper has yet to check.
	damageMet bool
	// blankRefused says the same of the settler.
	blankRefused bool
	// These are the last errors of looking for the mark, putting a manifest, and removing old versions.
	reaching, writing, purging error
}

// With returns the health of a group's Keeper, with what its mirror has found.
func (h Health) With(mirror Health) Health {
	h.Refused, h.outdated = h.Refused || mirror.Refused, cmp.Or(h.outdated, mirror.outdated)
	h.Stuck = cmp.Or(h.Stuck, mirror.Stuck)
	return h
}

// WrongBucket reports whether the bucket answered, and is not the cluster's.
func (h Health) WrongBucket() bool { return errors.Is(h.reaching, objstore.ErrWrongBucket) }

// Searching reports whether the Keeper has yet to look for points that the group has forgotten, in a bucket that may have some.
func (h Health) Searching() bool {
	return !h.searched && !h.WrongBucket() && !errors.Is(h.reaching, errUnmarked)
}

// KeepsVersions reports whether the bucket holds on to versions of deleted objects.
func (h Health) KeepsVersions() bool { return h.purging != nil }

// Problems returns the warnings for an operator. Groups with the same trouble give the same text where they can.
func (h Health) Problems() (problems []cluster.Problem) {
	add := func(kind, format string, args ...any) {
		problems = append(problems, cluster.Problem{Kind: kind, Message: fmt.Sprintf(format, args...)})
	}
	switch {
	case h.WrongBucket():
		add("wrong_bucket", "Nothing goes cold and cold reads fail, since %v. Put the right bucket back. If it is lost for good, "+
			"put an empty object of that name to go on with this one.", h.reaching)
	case (h.writing != nil || h.Refused) && h.reaching == nil:
		add("cold_store_failing", "The cold store refuses writes, so nothing goes cold. It may be full; the stores' logs have its answer.")
	}
	if h.damageMet {
		add("cold_damaged", "Reads keep failing on cold segments that are missing or corrupt. `wattshed check-cold --deep` names them.")
	}
	if h.Doubts {
		add("reclaiming", "The cold store shows data that a group lacks, as after its disks were put back. Its reads fail or are unverified until it has told that from a "+
			"copy of the cluster, which takes up to a late window.")
	}
	if h.Undecided {
		add("reclaiming", "A group that was rebuilt has found several histories in the cold store, as after a drill at the cluster's addresses. "+
			"It waits until you choose one with `wattshed histories`.")
	}
	if h.Rival != "" {
		add("bucket_rival", "A copy of this cluster, or a history that its disks have forgotten, has just written to the same bucket. All is served, "+
			"but nothing there is deleted until a day after that has stopped. `wattshed check-cold` lists its manifests.")
	}
	if h.away {
		add("bucket_rival", "This cluster has moved or is a copy, so it keeps what the other site may need in the bucket, even if that has expired or been erased. "+
			"All is served. If it has moved for good, run `wattshed sites --cold-url URL --home %d`.", h.site)
	}
	if h.outdated != nil && h.outdated.Elsewhere {
		add("bucket_rival", "This cluster uploads no points and makes none cold, since %v. If it has moved for good, and that delete was a drill's, "+
			"run `wattshed sites --cold-url URL --home %d`.", h.outdated, h.outdated.Site)
	}
	if h.borrowers != "" {
		add("bucket_rival", "Loans keep old objects in the bucket for %s, which was restored from it. All is served. A loan ends once "+
			"its cluster has copied all. If that cluster is gone, end it with `wattshed loans --abandon`.", h.borrowers)
	}
	if h.purging != nil {
		add("versions_kept", "The bucket may keep versions of expired data: %v", h.purging)
	}
	return problems
}

// sharedHealth lets other tasks read a Keeper's Health.
type sharedHealth struct {
	mu sync.Mutex
	Health
}

func (s *sharedHealth) update(change func(*Health)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.Health)
}

// Health returns what the Keeper last found of the bucket. It may be called from any task.
func (k *Keeper) Health() (h Health) {
	k.health.update(func(current *Health) { h = *current })
	h.Refused = h.Refused || h.blankRefused && len(k.editor.Catalog().Unsettled) > 0
	if seam := k.seamSinceManifest(); seam != 0 && seam != h.searchedUnder {
		h.searched = false
	}
	h.Undecided, h.damageMet = len(k.Histories("")) > 0, k.suspects.failing()
	return h
}
