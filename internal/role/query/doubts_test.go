package query_test

import (
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
)

// A group that has forgotten an import may have no row that is as old as its doubt.
func TestADoubtBeforeAGroupsOldestColdRowIsShown(t *testing.T) {
	n := newNetwork(1)
	bucket := int64(n.Current.Settings.ColdBucket)
	n.BeforePage = nil
	n.SetTiers(querytest.Tiers{ColdBelow: (end/bucket + 1) * bucket})
	n.Doubts = func(timeline.GroupID) []cluster.Doubt {
		return []cluster.Doubt{{Kind: cluster.Unverified, From: bucket, To: 2 * bucket}}
	}
	q := everything
	q.From = 0
	a := must(n.reader.Run(t.Context(), q))
	defer a.Close()
	if _, err := drain(a); err != nil || len(a.Doubts()) == 0 {
		t.Errorf("the answer has the doubts %v, and ends with %v", a.Doubts(), err)
	}
}
