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

// BackupRoutes copy the cluster to another bucket.
func BackupRoutes(groups Groups, control Control) []Route {
	return []Route{{"POST /v1/backup", auth.Admin, answerJSON(http.StatusOK, backups{groups, control}.advance)}}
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
