package objstore

import (
	"errors"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// One site's record has a delete in slot 5.
func TestOnlyADeleteThatTheClusterLacksAndMustHeedStopsUploads(t *testing.T) {
	const formed, moved, copied = 0, 1, 2
	for name, c := range map[string]struct {
		deletedAt, home, site uint64
		record                cluster.Record
		voided, lacked        bool
	}{
		"disks that were put back":           {record: cluster.Record{Last: 4}, lacked: true},
		"the cluster's own, under way":       {record: cluster.Record{Last: 4, Pending: []cluster.Order{{ID: 9}}}},
		"one that was dealt with":            {record: cluster.Record{Last: 5}},
		"one that was void":                  {record: cluster.Record{Last: 4}, voided: true},
		"a copy that has just started":       {site: copied, record: cluster.Record{Last: 4}, lacked: true},
		"a copy with orders of its own":      {site: copied, record: cluster.Record{Site: copied, Last: 8, Left: []cluster.Parting{{Site: formed, Last: 4}}}, lacked: true},
		"a cluster that moved after it":      {site: moved, record: cluster.Record{Site: moved, Last: 8, Left: []cluster.Parting{{Site: formed, Last: 5}}}},
		"a home whose old site was drilled":  {home: moved, site: moved, record: cluster.Record{Site: moved, Last: 8, Left: []cluster.Parting{{Site: formed, Last: 4}}}},
		"a home whose copy has deleted":      {deletedAt: copied, record: cluster.Record{Last: 4}},
		"old disks at the site that it left": {deletedAt: moved, home: moved, record: cluster.Record{Last: 8}, lacked: true},
	} {
		b, view := membucket.New(), cluster.EmptyView()
		line, err := view.Timeline.Append(timeline.Scheme{Version: 1, Begins: []timeline.Partition{{ID: 1, Group: 1}}})
		view.Cluster, view.Timeline, view.Settings.ColdURL, view.Bucket, view.Record = "c", line, "url", cluster.BucketMarked, c.record
		err = errors.Join(err, MoveHome(b, view.Cluster, c.home))
		erase := &cluster.Edit{Number: 1, EditRequest: cluster.EditRequest{Kind: cluster.EditDelete}}
		for _, o := range []cluster.Order{{ID: 9, Slot: 5, Edit: erase}, {ID: 10, Slot: 6, VoidsLast: c.voided}} {
			data, invalid := encodeOrder(&o)
			err = errors.Join(err, invalid, b.PutNew(orderName(&cluster.RecordRequest{Cluster: view.Cluster, Site: c.deletedAt}, o.Slot), data))
		}
		if err != nil {
			t.Fatal(err)
		}
		_, err = New(sched.Real{}, b).FindLackedDelete(func() *cluster.View { return view }, c.site)
		if _, lacked := errors.AsType[*LackedDelete](err); lacked != c.lacked || !lacked && err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
