package api

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

// groupsAtOnce bounds the calls of one round of a backup.
const groupsAtOnce = 256

// Backup is both the request and the answer. A caller begins with only the URL, and sends each answer back until
// that is Whole.
type Backup struct {
	cluster.BackupRequest
	cluster.BackupProgress
	// Pending are the groups that have not finished, and FinishedBytes the size of the others.
	Pending       []timeline.GroupID `json:"pending"`
	FinishedBytes int64              `json:"finished_bytes"`
}

type backups struct {
	groups  Groups
	control Control
}

// BackupRoutes copy the cluster to another bucket.
func BackupRoutes(groups Groups, control Control) []Route {
	return []Route{{"POST /v1/backup", auth.Admin, answerJSON(http.StatusOK, backups{groups, control}.advance)}}
}

func (s backups) advance(r *http.Request) (any, error) {
	var b Backup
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
		if err := adminOf(s.control, r).PrepareBucket(cluster.BucketRequest{URL: b.URL, Backup: true}); err != nil {
			return nil, err
		}
		b.ID, b.Began, b.Groups = rand.Text(), view.Clock.Now(), liveGroups(view)
		b.Pending = slices.Clone(b.Groups)
	case slices.ContainsFunc(b.Pending, func(g timeline.GroupID) bool { return !slices.Contains(liveGroups(view), g) }):
		return nil, rpc.Errorf(rpc.Invalid, "the cluster has no such group of stores")
	}
	s.poll(&b, callerOf(r).Token)
	return b, nil
}

// poll asks each pending group how far it is. One that cannot say is asked again in the next round.
func (s backups) poll(b *Backup, token string) {
	request, _ := json.Marshal(b.BackupRequest) // It cannot fail on strings and integers.
	parts := make([]cluster.BackupProgress, len(b.Pending))
	_ = sched.Parallel(sched.Real{}, len(parts), groupsAtOnce, func(i int) error {
		answer, err := s.groups.CallGroup(b.Pending[i], rpc.KindBackup, catalogTimeout, request, rpc.Signature(token))
		if err == nil {
			err = json.Unmarshal(answer, &parts[i])
		}
		if err != nil {
			parts[i].Trouble = err.Error()
		}
		return nil
	})
	asked := b.Pending
	b.Pending, b.BackupProgress = []timeline.GroupID{}, cluster.BackupProgress{DoneBytes: b.FinishedBytes, TotalBytes: b.FinishedBytes}
	for i, part := range parts {
		b.DoneBytes, b.TotalBytes, b.Trouble = b.DoneBytes+part.DoneBytes, b.TotalBytes+part.TotalBytes, cmp.Or(b.Trouble, part.Trouble)
		if part.Whole {
			b.FinishedBytes += part.TotalBytes
		} else {
			b.Pending = append(b.Pending, asked[i])
		}
	}
	b.Whole = len(b.Pending) == 0
}
