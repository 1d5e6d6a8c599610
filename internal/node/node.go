// Package node puts together the parts of one node that talk to other nodes. It knows nothing of sockets,
// HTTP or the operating system, so the same Node runs in a process and in the simulator.
package node

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/replication/transfer"
	"github.com/veltra-grid/wattshed/internal/replication/witness"
	"github.com/veltra-grid/wattshed/internal/role/control"
	"github.com/veltra-grid/wattshed/internal/role/edits"
	"github.com/veltra-grid/wattshed/internal/role/health"
	"github.com/veltra-grid/wattshed/internal/role/store"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// Config is what a Node is and runs on.
type Config struct {
	Identity cluster.Identity // its Disk and Format are the node's to set
	Control  []string         // the addresses of the control members
	Runtime  sched.Runtime
	FS       disk.FS
	Endpoint *rpc.Endpoint
	Log      *slog.Logger

	OpenBucket func(url string) (bucket.Bucket, error)
	Usage      func() cluster.Usage
	// Problems, if set, returns those that the process has found by itself.
	Problems func() []cluster.Problem
	// Machine may be left zero.
	Machine admit.Machine
	// Applied is consensus.Config's.
	Applied func(bytes int)
	// Boot may be left zero.
	Boot control.Boot
	// AwaitCallers, if set, returns once other nodes can call this one. Until then its replicas do not
	// ask to lead, and it is not ready.
	AwaitCallers func()
	// Fatal ends the process. It is called when a sync of the log fails, or the node cannot serve its cluster.
	Fatal func(error)
}

// Node runs until its process ends; after a crash at any moment, it starts again from its disk.
type Node struct {
	Agent *member.Agent
	Store *store.Store    // nil without the role
	Host  *consensus.Host // nil on a node that is only a router
	Edits *edits.Service
	Probe *health.Probe // nil on a node that is no router

	cfg     Config
	control *control.Service
	witness *witness.Register
	peers   *health.Peers // nil on a node that is no store
	gauges  gauges
}

// Start reads the node's disk, and then runs it in the background.
func Start(cfg Config) (*Node, error) {
	if len(cfg.Control) == 0 {
		return nil, errors.New("a node needs the addresses of the control members")
	}
	cfg.Identity.Format = cluster.NewestFormat
	cfg.Endpoint.Identify(cfg.Identity.Name, func() uint64 { return 0 })
	agent, err := member.Start(member.Config{
		Identity: cfg.Identity, Runtime: cfg.Runtime, FS: cfg.FS, Endpoint: cfg.Endpoint, Log: cfg.Log, Control: cfg.Control,
		Fatal: cfg.Fatal, Scheduler: admit.NewScheduler(cfg.Runtime, cfg.Machine),
		Memory: admit.NewMemory(cfg.Runtime, cfg.Machine.Memory, cfg.Identity.Has(cluster.Store), cfg.Identity.Has(cluster.Router)),
	})
	if err != nil {
		return nil, err
	}
	n := &Node{Agent: agent, Edits: edits.New(agent), cfg: cfg}
	n.witness = witness.Serve(cfg.Runtime, cfg.FS, cfg.Endpoint, cfg.Identity.Name)
	if cfg.Identity.Has(cluster.Control) || cfg.Identity.Has(cluster.Store) {
		if err := n.startReplicas(); err != nil {
			return nil, err
		}
	}
	if cfg.Identity.Has(cluster.Router) {
		n.Probe = health.Start(agent)
	}
	agent.ServeBequests()
	cfg.Runtime.Go(func() { agent.KeepReporting(n.report) })
	return n, nil
}

func (n *Node) startReplicas() (err error) {
	cfg := n.cfg
	// A backlog keeps every replica writing annexes at once. Other large files are spread out by the clock.
	files := disk.TakingTurns(cfg.Runtime, cfg.FS, func(name string) bool { return catalog.IsAnnex(strings.TrimPrefix(name, durable.StrayPrefix)) })
	n.Host, err = consensus.Open(consensus.Config{
		Name: cfg.Identity.Name, Runtime: cfg.Runtime, FS: files, Endpoint: cfg.Endpoint, Log: cfg.Log, Fatal: cfg.Fatal,
		Scheduler: n.Agent.Scheduler, OpenMachine: n.openMachine, Applied: cfg.Applied, Mirror: n.mirror, NewestView: n.Agent.View,
		ListMembers: n.listMembers, Deputy: n.Agent.Deputy, ControlAddrs: n.Agent.ControlAddrs,
		ColdWitness: &witness.Cold{Runtime: cfg.Runtime, Node: cfg.Identity.Name, View: n.Agent.View, Site: n.Agent.Site, Open: cfg.OpenBucket},
	})
	if err != nil {
		return err
	}
	cfg.Endpoint.Identify(cfg.Identity.Name, n.Host.Disk)
	if cfg.AwaitCallers != nil {
		n.Host.Hidden.Store(true)
		cfg.Runtime.Go(func() {
			cfg.AwaitCallers()
			n.Host.Hidden.Store(false)
		})
	}
	if cfg.Identity.Has(cluster.Store) {
		n.Store, err = store.New(n.Agent, n.Host, cfg.OpenBucket)
		if err != nil {
			return err
		}
		n.witness.ServeCold(n.Host.ColdWitness)
		n.peers = health.WatchPeers(n.Agent, n.replicates)
	}
	if cfg.Identity.Has(cluster.Control) {
		n.control = control.New(n.Agent, n.Host, n.identity, cfg.Boot)
		n.control.Start()
	}
	cfg.Runtime.Go(n.followLoop)
	return nil
}

func (n *Node) openMachine(r *consensus.Replica, dir string, state []byte) (consensus.Machine, error) {
	switch {
	case r.Group == cluster.ControlGroup && n.control != nil:
		return n.control.OpenMachine(dir, state)
	case r.Group != cluster.ControlGroup && n.Store != nil:
		return n.Store.OpenMachine(r, dir, state)
	}
	return nil, errNoRole
}

var errNoRole = errors.New("the node was started without the role that this replica needs")

func (n *Node) mirror(dir string, state []byte) (transfer.Source, error) {
	if n.Store == nil {
		return nil, errNoRole
	}
	return n.Store.Mirror(dir, state)
}

// listTimeout outlasts an election of control's leader.
const listTimeout = 3 * time.Second

// listMembers has control confirm a data group's members. Control's own are confirmed by the nodes that it may have grown to.
func (n *Node) listMembers(group timeline.GroupID) (listing consensus.Listing) {
	var err error
	switch {
	case group == cluster.ControlGroup && n.control != nil:
		listing.Silent = n.control.AskOtherMembers()
	case group != cluster.ControlGroup && n.Agent.View().Settings.Replicas == 1:
		// No group of such a cluster bears an old disk, and each must be able to start while control is down.
		return consensus.Listing{Confirmed: true}
	default:
		_, err = n.Agent.Fresh(listTimeout)
	}
	if groups := n.Agent.View().Groups; err == nil && len(listing.Silent) == 0 && int(group) < len(groups) {
		listing.Members, listing.Confirmed = groups[group].Members, true
	}
	return listing
}

// followLoop keeps the node's replicas as the view wants them.
func (n *Node) followLoop() {
	n.Host.Start(n.Agent.View(), n.cfg.Control)
	for view := n.Agent.View(); ; {
		n.Host.Follow(view)
		followed := view.Revision
		view = n.Agent.Await(sched.Forever, func(v *cluster.View) bool { return v.Revision > followed })
	}
}

func (n *Node) identity() cluster.Identity {
	id := n.cfg.Identity
	if n.Host != nil {
		id.Disk = n.Host.Disk()
	}
	return id
}

// report describes the node for control. It returns nil until the disk has been
// checked and its replicas are listed.
func (n *Node) report() *cluster.Report {
	report := &cluster.Report{
		Identity: n.identity(),
		Usage:    n.cfg.Usage(), Ready: n.Ready() == nil,
	}
	if n.Host != nil {
		if report.Disk == 0 || !n.Host.Started() {
			return nil
		}
		// The replicas are read before the copies, so that a replica which is being set
		// aside is in at least one of the lists.
		replicas := n.Host.Replicas()
		report.Mark, report.Aside, report.Problems = n.Host.Mark(), n.Host.Aside(), append(n.Host.Problems(), n.Host.ColdWitness.Problems()...)
		for _, r := range replicas {
			report.Replicas = append(report.Replicas, r.Report())
		}
	}
	if n.Store != nil {
		n.Store.Describe(report)
	}
	n.measure(report)
	report.Problems = slices.Concat(report.Problems, n.Probe.Problems(), n.peers.Problems(), n.witness.Problems())
	if n.cfg.Problems != nil {
		report.Problems = append(report.Problems, n.cfg.Problems()...)
	}
	return report
}

// Status returns the health of the cluster, with or without control.
func (n *Node) Status() (*cluster.Status, error) { return health.Status(n.Agent, n.Probe.Problems()) }

// Ready returns why the node cannot do its job yet, or nil.
func (n *Node) Ready() error {
	view, id := n.Agent.View(), n.identity()
	if !view.Formed() {
		return member.ErrNotFormed
	}
	if record := view.Node(id.Name); record == nil || record.Disk != id.Disk {
		return errors.New("the node has not joined the cluster on this disk yet")
	}
	if n.Host != nil && n.Host.Hidden.Load() {
		return fmt.Errorf("other nodes may not reach this one at %s yet, since that name did not lead here when it started", id.Addr)
	}
	if err := n.Probe.Ready(); err != nil {
		return err
	}
	for _, group := range view.Groups {
		for _, m := range group.Members {
			if m.Node == id.Name && !m.Leaving && !n.caughtUp(&group, m) {
				return fmt.Errorf("the replica of group %d is catching up", group.ID)
			}
		}
	}
	return nil
}

func (n *Node) caughtUp(group *cluster.Group, m cluster.Member) bool {
	if n.Host == nil {
		return false
	}
	r := n.Host.Replica(group.ID)
	return r != nil && r.ID == m.Replica && r.Report().CaughtUp
}

// replicates reports whether some replica of a data group has caught up.
func (n *Node) replicates() bool {
	return slices.ContainsFunc(n.Host.Replicas(), func(r *consensus.Replica) bool { return r.Group != cluster.ControlGroup && r.Report().CaughtUp })
}

// Drain hands the leadership of the node's groups to other members, ahead of a planned stop.
func (n *Node) Drain(timeout time.Duration) {
	if n.Host != nil {
		n.Host.Drain(timeout)
	}
}
