package cold

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// replays tracks which uploads are too old for the service to take them again. A listing gives no dates, so it goes by when the
// sweeper saw that the uploads under some revision had ended.
type replays struct {
	// below is the revision under which none can be replayed.
	below uint64
	// ended has later revisions, oldest first.
	ended []endedUploads
}

type endedUploads struct {
	below uint64
	at    time.Duration // in elapsed time
}

// note records that no upload under a revision is being made any more.
func (r *replays) note(below uint64, now time.Duration) {
	const steps = 16
	for len(r.ended) > 0 && now-r.ended[0].at >= objstore.ReplayWindow {
		r.below, r.ended = r.ended[0].below, r.ended[1:]
	}
	if last := len(r.ended) - 1; last < 0 || now-r.ended[last].at >= objstore.ReplayWindow/steps {
		r.ended = append(r.ended, endedUploads{below, now})
	}
}

// keepsName reports whether an upload may still arrive under the name of a dead object or a blank, and bring back erased values.
func (s *sweeper) keepsName(o objstore.Object, v *verdict) bool {
	atAnyAge := bucket.TakesOldUploads(s.keeper.tier.Bucket.Bucket) && s.guards(o)
	return v.held.flagged[o.Name] || atAnyAge || s.keepsExpiredName(o)
}

// keepsExpiredName is keepsName for an object whose time has expired. Its upload may have been made just before that.
func (s *sweeper) keepsExpiredName(o objstore.Object) bool {
	return o.Revision >= s.replays.below && s.guards(o)
}

// guards reports whether an object's name is kept from an upload that has no flag.
func (s *sweeper) guards(o objstore.Object) bool {
	return hasPoints(o) && s.keeper.editor.Format() >= cluster.FormatNamedUploads
}
