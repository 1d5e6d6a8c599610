package control

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// recordMark drafts the nonce of the mark that a store has written at a URL, which is about to
// become the cold URL. Only the first mark of a URL is recorded.
func (d *draft) recordMark(url string, nonce uint64) {
	if nonce != 0 && !d.view.HasMarked(url) {
		d.revise()
		d.Bucket, d.BucketNonce = cluster.BucketMarked, nonce
	}
}

// recordBucket is for a cluster of an earlier release, whose mark control has not recorded. It remembers what single groups
// cannot know of the bucket: that some group has seen its mark, or that none has any data there.
func (l *leader) recordBucket(d *draft) error {
	if d.view.Bucket == cluster.BucketMarked || d.view.Settings.ColdURL == "" || !d.view.Formed() {
		return nil
	}
	leaders := leadersOf(l.fresh(downAfter))
	var states []cluster.BucketState
	for _, g := range d.view.Groups[1:] {
		if g.Live {
			states = append(states, leaders[g.ID].Bucket)
		}
	}
	state := cluster.BucketUnknown
	switch {
	case slices.Contains(states, cluster.BucketMarked):
		state = cluster.BucketMarked
	case !slices.Contains(states, cluster.BucketUnknown):
		state = cluster.BucketUnused
	}
	if state > d.view.Bucket {
		d.revise()
		d.Bucket = state
	}
	return nil
}
