package api

import (
	"crypto/rand"
	"encoding/json"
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

// BackupRoutes copy the cluster to another bucket, begin a restore, and choose what a rebuilt group takes from the cold store.
func BackupRoutes(groups Groups, control Control) []Route {
	s := backups{groups, control}
	return []Route{
		{"POST /v1/backup", auth.Admin, answerJSON(http.StatusOK, s.advance)},
		{"DELETE /v1/backup/{id}", auth.Admin, answerJSON(http.StatusOK, s.abandon)},
		{"POST /v1/histories", auth.Admin, answerJSON(http.StatusOK, s.histories)},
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
	if err != nil {
		return nil, err
	}
	admin := adminOf(s.control, r)
	switch err := admin.AdmitRound(view); {
	case !view.Formed():
		return nil, rpc.Errorf(rpc.Unavailable, "the cluster has not formed yet")
	case err != nil:
		return nil, err
	case b.ID == "":
		if _, err := admin.PrepareBucket(cluster.BucketRequest{URL: b.URL, Backup: true}); err != nil {
			return nil, err
		}
		admin.Overtake()
		b.ID = rand.Text()
		if view, err = admin.BeginBackup(b.ID, catalogTimeout); err != nil {
			return nil, err
		}
		b.ID, b.Began, b.Groups = view.BackupID(b.ID), view.Clock.Now(), liveGroups(view)
		b.Pending = slices.Clone(b.Groups)
	case len(b.Groups) == 0 || slices.ContainsFunc(slices.Concat(b.Groups, b.Pending), func(g timeline.GroupID) bool { return !slices.Contains(liveGroups(view), g) }):
		return nil, rpc.Errorf(rpc.Invalid, "the cluster has no such group of stores")
	case !b.Recorded:
		if err := admin.ContinueBackup(&b.BackupRequest, view); err != nil {
			return nil, err
		}
	}
	b.Advance(sched.Real{}, func(group timeline.GroupID, request []byte) ([]byte, error) {
		return s.groups.CallGroup(group, rpc.KindBackup, catalogTimeout, request, rpc.Signature(callerOf(r).Token))
	})
	if b.Recorded {
		admin.EndBackup(b.ID)
	}
	if b.Whole {
		admin.Overtake()
	}
	return b, nil
}

func (s backups) abandon(r *http.Request) (any, error) {
	id := r.PathValue("id")
	if s.control.View().Format < cluster.FormatBackupLock {
		return nil, rpc.Errorf(rpc.Unavailable, "a backup can be abandoned only once all nodes have been upgraded")
	}
	return map[string]string{"id": id}, adminOf(s.control, r).AbandonBackup(id)
}

// histories passes an operator's choices to the rebuilt groups, and lists those that have yet to take one up.
func (s backups) histories(r *http.Request) (any, error) {
	var choice cluster.HistoryChoice
	if err := readJSON(r, &choice); err != nil {
		return nil, err
	}
	view, err := s.groups.Fresh(catalogTimeout)
	if err != nil {
		return nil, err
	}
	rebuilt := slices.DeleteFunc(liveGroups(view), func(g timeline.GroupID) bool { return view.Groups[g].RebuiltAt == 0 })
	for group := range choice.Take {
		if !slices.Contains(rebuilt, group) {
			return nil, rpc.Errorf(rpc.Invalid, "the cluster has no rebuilt group %d", group)
		}
	}
	found := make([][]cluster.History, len(rebuilt))
	err = sched.Parallel(sched.Real{}, len(rebuilt), groupsAtOnce, func(i int) error {
		answer, err := s.groups.CallGroup(rebuilt[i], rpc.KindColdHistory, catalogTimeout, []byte(choice.Take[rebuilt[i]]), rpc.Signature(callerOf(r).Token))
		if err != nil {
			return err
		}
		return json.Unmarshal(answer, &found[i])
	})
	all := cluster.Histories{Groups: map[timeline.GroupID][]cluster.History{}}
	for i, histories := range found {
		if len(histories) > 0 {
			all.Groups[rebuilt[i]] = histories
		}
	}
	return all, err
}
