// Package recovery brings back the points that a data group has lost, and until then keeps reads from claiming to be complete.
//
// A store's Service salvages the copies that the store has set aside, and takes the points that other stores salvage for the groups that it
// leads. Each open replica has a Replica, which knows what its group still expects, and tells control what is lost.
package recovery

import (
	"log/slog"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/doubt"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/role/shelving"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
)

// commitTimeout is how long a leader waits for its group to commit salvaged points, or to confirm a read.
const commitTimeout = 2 * time.Second

// Store is what a Service needs of the store that it serves.
type Store interface {
	// LeaderFor returns the replica that a group call is for, if it leads, and the call's body.
	LeaderFor(*rpc.Request) (*consensus.Replica, []byte, error)
	// Of returns the Replica of a group's state machine, or nil while that is closed.
	Of(*consensus.Replica) *Replica
	// Current returns a snapshot that holds all that the group had acknowledged when the call began, and the Replica that it is of.
	Current(r *consensus.Replica, timeout time.Duration) (*Replica, *hot.Snapshot, error)
	// OpenCopy opens the checkpoint of a copy, and leaves out some of its files.
	OpenCopy(surplus quarantine.Surplus, without []string) (*hot.Engine, *doubt.Record, error)
	// CatalogOfCopy returns the catalog in that checkpoint, and opens none of its files.
	CatalogOfCopy(quarantine.Surplus) (*catalog.Catalog, error)
}

// Service is the part of recovery that belongs to a whole store.
type Service struct {
	store Store
	rt    sched.Runtime
	log   *slog.Logger
	agent *member.Agent
	host  *consensus.Host
	tier  *cold.Tier
	shelf *shelving.Keeper
}

// Start returns a store's Service, which from now on answers the calls of salvage and serves the host's copies.
func Start(store Store, agent *member.Agent, host *consensus.Host, tier *cold.Tier, shelf *shelving.Keeper) *Service {
	s := &Service{store: store, rt: agent.Runtime, log: agent.Log, agent: agent, host: host, tier: tier, shelf: shelf}
	host.Quarantine.Salvage = s.Salvage
	host.Quarantine.NewRefusals = func() quarantine.Refusals {
		return refusals{map[uint64]entry.Refusals{}}
	}
	agent.Endpoint.HandleBlocking(rpc.KindSalvage, s.serveSalvage)
	return s
}
