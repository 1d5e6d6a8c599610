package daemon

import (
	"errors"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
)

// foundingTimeout is how long a node that knows of no cluster asks control whether there is one.
const foundingTimeout = time.Second

// prepareBucket makes sure that a cold URL leads to a bucket that the cluster may use. A cluster with no bucket yet takes
// one that is no other's, and leaves its mark as soon as it has an id. Any other takes only its own, at a new address.
func (p *process) prepareBucket(agent *member.Agent, url string) error {
	objects, err := bucket.OpenS3(url, p.roots())
	if err != nil {
		return rpc.Errorf(rpc.Invalid, "%v", err)
	}
	view := agent.View()
	if view.Formed() && view.Settings.ColdURL != "" && view.Bucket != cluster.BucketUnused {
		own, err := cold.Holds(objects, view.Cluster)
		if err == nil && !own {
			err = rpc.Errorf(rpc.Conflict, "that bucket is not this cluster's; copy all the objects of %s into it first", view.Settings.ColdURL)
		}
		return final(err)
	}
	return claimBucket(agent, objects, url, cold.Mark)
}

// prepareBackup makes sure that a backup's bucket exists, and is neither the cluster's own nor another's.
func (p *process) prepareBackup(agent *member.Agent, url string) error {
	objects, err := bucket.OpenS3(url, p.roots())
	switch {
	case err != nil:
		return rpc.Errorf(rpc.Invalid, "%v", err)
	case strings.TrimSuffix(url, "/") == strings.TrimSuffix(agent.View().Settings.ColdURL, "/"):
		return final(cold.ErrOwnBucket)
	}
	return claimBucket(agent, objects, url, cold.MarkBackup)
}

// final keeps a caller from retrying a refusal.
func final(err error) error {
	if errors.Is(err, cold.ErrBackup) || errors.Is(err, cold.ErrOwnBucket) {
		return rpc.Errorf(rpc.Conflict, "%v", err)
	}
	return err
}

func claimBucket(agent *member.Agent, objects *bucket.S3, url string, mark func(bucket.Bucket, string) error) error {
	if err := objects.Create(); err != nil {
		return err
	}
	view := agent.View()
	occupant, err := cold.Occupant(objects, view.Cluster)
	if occupant != "" && view.Cluster == "" {
		// This node may be the last to hear of the cluster that an earlier request has founded.
		if view, err := agent.Fresh(foundingTimeout); err == nil && view.Cluster == occupant {
			return nil
		}
	}
	switch {
	case occupant != "":
		return rpc.Errorf(rpc.Conflict, "the bucket holds the cluster %s; give another bucket, or add a prefix, as in %s/second",
			occupant, strings.TrimSuffix(url, "/"))
	case err != nil || view.Cluster == "":
		return err
	}
	return final(mark(objects, view.Cluster))
}
