package store

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	claimNote = "claim"
	claimWait = time.Second
)

var errDiskNotReady = rpc.Errorf(rpc.Unavailable, "the store's disk is not ready")

// claims keeps the name that the store was offered for the cluster's first measurement.
type claims struct {
	agent *member.Agent
	host  *consensus.Host
	turn  *sched.Semaphore
}

func serveClaims(agent *member.Agent, host *consensus.Host) {
	c := &claims{agent, host, sched.NewSemaphore(agent.Runtime, 1)}
	rpc.HandleJSON(agent.Endpoint, rpc.KindClaim, c.serveClaim)
	agent.Runtime.Go(c.forgetClaims)
}

// serveClaim keeps the first name that it is offered for the cluster's first measurement, and answers with that.
func (c *claims) serveClaim(_ string, req cluster.ClaimRequest) (kept string, err error) {
	if req.Disk == 0 || req.Disk != c.host.Disk() || !c.turn.Acquire(1, claimWait) {
		return "", errDiskNotReady
	}
	defer c.turn.Release(1)
	if !c.agent.View().Settings.Unclaimed() || req.Name != "" && !cluster.Listable(req.Name) {
		return "", rpc.Errorf(rpc.Conflict, "the cluster has its first measurement, or that name cannot be it")
	}
	if err := c.host.LoadNote(claimNote, &kept); err != nil || kept != "" || req.Name == "" {
		return kept, err
	}
	c.host.SaveNote(claimNote, req.Name)
	return req.Name, nil
}

// forgetClaims drops the name whenever the settings have one, since an operator may empty their list again.
func (c *claims) forgetClaims() {
	for {
		c.agent.Await(sched.Forever, func(view *cluster.View) bool { return !view.Settings.Unclaimed() })
		c.turn.Acquire(1, sched.Forever)
		var kept string
		if _ = c.host.LoadNote(claimNote, &kept); kept != "" {
			c.host.SaveNote(claimNote, "")
		}
		c.turn.Release(1)
		c.agent.Await(sched.Forever, func(view *cluster.View) bool { return view.Settings.Unclaimed() })
	}
}
