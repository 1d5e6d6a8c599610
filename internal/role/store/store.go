// Package store is the store role: the replicas of data groups. A group's leader checks where each point
// belongs and proposes it; every replica applies the log to its hot tier and its cold catalog; and reads are
// served from one snapshot of both.
package store

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/replication/groupcall"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/replication/pledge"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/store/purge"
	"github.com/veltra-grid/wattshed/internal/role/store/recovery"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
)

// Store is one node's data replicas.
type Store struct {
	Recovery *recovery.Service

	rt      sched.Runtime
	log     *slog.Logger
	agent   *member.Agent
	host    *consensus.Host
	pledges *pledge.Keeper
	shared  *hot.Shared
	coldSide

	budget    budget
	pacer     *pacer
	checking  *admit.Budget // for writes that wait for a newer view, or for other groups
	lateCalls *admit.Budget // for those that wait to be posted
	silent    sync.Map      // maps each askee that does not answer to an *atomic.Bool, which is set while it is being asked
	pages     *query.Server
	staging   *staging
}

// New returns a Store, which serves requests as soon as the host runs its replicas.
func New(agent *member.Agent, host *consensus.Host, openBucket func(url string) (bucket.Bucket, error)) (*Store, error) {
	pledges, err := pledge.Start(agent, host, func() bool { return mayBeOld(host) }, openBucket)
	if err != nil {
		return nil, err
	}
	serveClaims(agent, host)
	rt := agent.Runtime
	s := &Store{
		rt: rt, log: agent.Log, agent: agent, host: host, pledges: pledges, shared: hot.NewShared(),
		pages: query.NewServer(rt, host.Scheduler),
	}
	s.pages.Within(agent.Memory)
	s.shared.CacheIn(agent.Memory.Caches)
	upkeep := agent.Memory.Upkeep
	s.checking, s.lateCalls = upkeep.Part("unsure_writes", upkeep.FloorShare()/4, 0.1), upkeep.Part("late_writes", upkeep.FloorShare()/2, 0.4)
	s.pacer = newPacer(host.Scheduler.Cores())
	s.startColdSide(openBucket)
	s.pages.BucketProgress = s.tier.Answered
	s.startLabels()
	s.Recovery = recovery.Start(recoveryStore{s}, agent, host, s.tier, s.shelf)
	purge.Start(provenStore{s}, agent, host, s.tier)
	agent.Endpoint.HandleBlocking(rpc.KindErase, s.serveErase)
	agent.Endpoint.HandleBlocking(rpc.KindDisputes, s.serveDisputes)
	agent.Endpoint.HandleBlocking(rpc.KindSettle, s.serveSettle)
	s.serveHistory()
	agent.Endpoint.Handle(rpc.KindWrite, s.serveWrite)
	agent.Endpoint.Handle(rpc.KindStrangers, s.serveStrangers)
	agent.Endpoint.Handle(rpc.KindProbe, s.serveProbe)
	agent.Endpoint.Handle(rpc.KindQuery, s.serveQuery)
	agent.Endpoint.Handle(rpc.KindNarrowQuery, s.serveQuery)
	return s, s.serveImports()
}

// mayBeOld reports whether the bucket shows a later history of a group that the store leads. Its disk may then have forgotten a fence too.
func mayBeOld(host *consensus.Host) bool {
	return slices.ContainsFunc(host.Replicas(), func(r *consensus.Replica) bool {
		m, ok := r.Machine().(*machine)
		return ok && m.coldHealth().Doubts
	})
}

// leaderFor returns the replica that a group call is for, if it leads, and the call's body.
func (s *Store) leaderFor(req *rpc.Request) (*consensus.Replica, []byte, error) {
	return s.admit(req, true)
}

// admit is leaderFor for any call. read says whether the call is a read.
func (s *Store) admit(req *rpc.Request, read bool) (*consensus.Replica, []byte, error) {
	group, lastAck, body, err := groupcall.Open(req.Body)
	if err != nil {
		return nil, nil, err
	}
	if err := s.rollCalls.Check(); err != nil {
		return nil, nil, err
	}
	r := s.host.Replica(group)
	if r == nil || group == cluster.ControlGroup {
		return nil, nil, &rpc.Error{Code: rpc.NotLeader}
	}
	return r, body, r.Admit(lastAck, read)
}

func (s *Store) machine(group timeline.GroupID) *machine {
	if r := s.host.Replica(group); r != nil {
		m, _ := r.Machine().(*machine)
		return m
	}
	return nil
}

// Describe adds what the store knows to a report. It starts a new period of counting load.
func (s *Store) Describe(report *cluster.Report) {
	report.PointsApplied, report.Pledge = s.host.Tally(), s.pledges.Pledge()
	report.Pledge.Fences, report.NotedScheme = nil, timeline.Version(s.schemeNote.found.Load())
	report.Unchecked = s.host.Unchecked()
	exposure := s.host.Exposure()
	report.RanOld, report.OldBoots = exposure.RanOld, exposure.OldBoots
	report.Problems = append(report.Problems, s.overdueWork()...)
	s.describeBudget(report)
	s.describeReach(report)
	report.Problems = append(report.Problems, s.rollCalls.Problems()...)
	for i := range report.Replicas {
		r := &report.Replicas[i]
		s.describeSource(report, r.Group)
		if m := s.machine(r.Group); m != nil {
			stats := m.engine.Stats()
			floors := m.Floors()
			r.Meters, r.HotBytes, r.Floor, r.Final = stats.Meters, stats.DiskBytes, floors.Floor, floors.Final
			r.Loans = m.loanStage()
			if load := m.load.take(s.rt.Elapsed()); r.Leads {
				load.Thin(len(s.agent.View().Groups))
				r.Load = load
				m.describeCold(report, r)
				m.describeStrays(r)
				report.Problems = append(report.Problems, m.stuckWork()...)
				report.Problems = append(report.Problems, m.doubtProblems()...)
			}
		}
	}
}

// Stats sums up a node's data replicas.
type Stats struct {
	PointsApplied, HotPoints, HotBytes, HotBytesWritten, MemoryBytes, Meters int64
	BacklogEntries, LogBytes, Replicas, Leading, Resting, Mending            int64
	Budget                                                                   BudgetStats
	// TieringLag is how far the oldest hot point has outlived the hot retention.
	TieringLag time.Duration
	// Annexes counts the files of late points. LatePoints and UnmirroredLatePoints count the groups that the node leads.
	Annexes, LatePoints, UnmirroredLatePoints int64
	// ColdBytes, ColdUntiledBytes and ColdDamaged count the groups that the node leads, so that they add up over a cluster.
	ColdBytes, ColdUntiledBytes, ColdDamaged, ColdReads, ColdBytesWritten int64
	PageWaits                                                             []query.Waited
	Cold                                                                  ColdStats
}

func pointsOfAnnexes(annexes []catalog.Annex) (points int64) {
	for _, a := range annexes {
		points += a.Points
	}
	return points
}

// Stats returns the current figures.
func (s *Store) Stats() Stats {
	total := Stats{PointsApplied: s.host.Tally(), LogBytes: s.host.LogBytes(), Mending: s.host.Mending(), Budget: s.budgetStats()}
	total.ColdReads, total.ColdBytesWritten = s.tier.Traffic()
	total.PageWaits = s.pages.Waits()
	view := s.agent.View()
	for _, r := range s.host.Replicas() {
		if r.Group == cluster.ControlGroup {
			continue
		}
		total.Replicas++
		total.BacklogEntries += r.Backlog()
		if r.Leads() != 0 {
			total.Leading++
		} else if r.Resting() {
			total.Resting++
		}
		if m := s.machine(r.Group); m != nil {
			stats := m.engine.Stats()
			total.HotPoints += stats.Points
			total.HotBytes += stats.DiskBytes
			total.HotBytesWritten += stats.BytesWritten
			total.MemoryBytes += stats.MemoryBytes
			total.Meters += stats.Meters
			total.TieringLag = max(total.TieringLag, m.tieringLag(view))
			total.Annexes += int64(len(m.Catalog().Annexes))
			if m.Leading() {
				total.LatePoints += pointsOfAnnexes(m.Catalog().Annexes)
				total.UnmirroredLatePoints += pointsOfAnnexes(m.Catalog().UnmirroredAnnexes())
				usage := m.Catalog().Usage()
				total.ColdBytes += usage.SummaryBytes + usage.RawBytes
				total.ColdUntiledBytes += cold.UntiledBytes(m.Catalog())
				total.ColdDamaged += usage.Damaged
				total.Cold.add(m.coldHealth())
			}
		}
	}
	return total
}
