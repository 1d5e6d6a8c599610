package api

import (
	"crypto/rand"
	"net/http"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
)

// groupsAtOnce bounds the calls of a request that goes to every group.
const groupsAtOnce = 256

type backups struct {
	groups  Groups
	control Control
}

// BackupRoutes copy the cluster to another bucket, and begin a restore.
func BackupRoutes(groups Groups, control Control) []Route {
	s := backups{groups, control}
	return []Route{
		{"POST /v1/backup", auth.Admin, answerJSON(http.StatusOK, s.advance)},
		{"POST /v1/init/begin", auth.Admin, answerJSON(http.StatusOK, withoutBody(s.begin))},
	}
}

// begin gives the cluster its id, under which a restore takes its loans. The nodes can still be formed with any settings.
func (s backups) begin(r *http.Request) (any, error) {
	settings := cluster.DefaultSettings()
	if s.control.View().Cluster == "" {
		if err := adminOf(s.control, r).Begin(cluster.InitRequest{Settings: settings, Stores: settings.Replicas}); err != nil {
			return nil, err
		}
	}
	view, err := s.groups.Fresh(catalogTimeout)
	if err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "waiting for control: %v", err)
	}
	return cluster.Beginning{Cluster: view.Cluster, HasGroups: len(view.Groups) > 1}, nil
}

func (s backups) advance(r *http.Request) (any, error) {
	var b backup.Run
	if err := readJSON(r, &b); err != nil {
		return nil, err
	}
	view, err := s.groups.Fresh(catalogTimeout)
	switch {
	case err != nil:
		return nil, err
	case !view.Formed():
		return nil, rpc.Errorf(rpc.Unavailable, "the cluster has not formed yet")
	case b.ID == "":
		if _, err := adminOf(s.control, r).PrepareBucket(cluster.BucketRequest{URL: b.URL, Backup: true}); err != nil {
			return nil, err
		}
		b.ID, b.Began, b.Groups = rand.Text(), view.Clock.Now(), liveGroups(view)
		b.Pending = slices.Clone(b.Groups)
	case len(b.Groups) == 0 || slices.ContainsFunc(slices.Concat(b.Groups, b.Pending), func(g timeline.GroupID) bool { return !slices.Contains(liveGroups(view), g) }):
		return nil, rpc.Errorf(rpc.Invalid, "the cluster has no such group of stores")
	}
	b.Advance(sched.Real{}, func(group timeline.GroupID, request []byte) ([]byte, error) {
		return s.groups.CallGroup(group, rpc.KindBackup, catalogTimeout, request, rpc.Signature(callerOf(r).Token))
	})
	return b, nil
}
