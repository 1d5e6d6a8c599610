package cold

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/doubt"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// maxCarriedTimeline is the most bytes of the timeline that a manifest carries itself.
const maxCarriedTimeline = 256 << 10

// A record of more than maxCarriedEdits goes with the timeline.
const maxCarriedEdits = 8192

// keptTimeline is the last timeline that a Keeper has stored as an object of its own, with the version of its first scheme and the number
// of its schemes.
type keptTimeline struct {
	*catalog.StoredTimeline // nil if there is none
	first                   timeline.Version
	schemes                 int
	edits                   cluster.Edits // those that it has too
}

// manifestOf returns the manifest of a catalog, and first stores the timeline if the manifest would otherwise carry too much of it.
func (k *Keeper) manifestOf(state *catalog.Catalog) (*catalog.Manifest, error) {
	whole, doubts := k.group.Portrait(), k.group.OwnDoubts()
	m := &catalog.Manifest{Catalog: *state, Cluster: whole, Disputes: doubt.WithoutValues(doubts.Disputes), Unverified: doubts.Unverified}
	if whole == nil || len(whole.Schemes) == 0 {
		return m, nil
	}
	encode, edits := catalog.EncodeTimeline, cluster.Edits{}
	if len(whole.Edits.Records) > maxCarriedEdits {
		encode, edits = catalog.EncodeWithEdits, whole.Edits
	}
	leaveOutKept := func() {
		changes, follows := whole.Edits.ChangesFrom(&k.timeline.edits)
		if !follows && len(k.timeline.edits.Records) > 0 {
			return
		}
		m.Cluster, m.Timeline = new(*whole), k.timeline.StoredTimeline
		m.Cluster.Past, m.Cluster.Schemes, m.Cluster.Edits = nil, whole.Schemes[k.timeline.schemes:], changes
	}
	// A node's timeline only grows, until a fold changes its past and its first scheme.
	first := whole.Schemes[0].Version
	if kept := k.timeline; kept.StoredTimeline != nil && kept.first == first && kept.schemes <= len(whole.Schemes) && k.tier.HasTimeline(kept.StoredTimeline) {
		leaveOutKept()
	}
	if len(encode(m.Cluster)) <= maxCarriedTimeline {
		return m, nil
	}
	stored, err := k.tier.PutTimeline(k.folder, state.Stamp(), state.Below, encode(whole))
	k.timeline = keptTimeline{stored, first, len(whole.Schemes), edits}
	leaveOutKept()
	return m, err
}

// deletesTimeline reports whether a stored timeline may go. It stays for as long as the verdict keeps any manifest that may refer to it.
func (v *verdict) deletesTimeline(o objstore.Object) bool {
	current := v.timeline.StoredTimeline != nil && v.timeline.Name == o.Owner && objstore.HoldsData(v.catalog)
	return !current && isDead(o, v.by) && !v.waits(o) && !slices.ContainsFunc(v.held.Manifests, func(m objstore.Object) bool {
		return !v.deletes(m) && objstore.MayUse(m, o, v.held.timelines)
	})
}
