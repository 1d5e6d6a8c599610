// Package control is the control group: a Raft group whose state is the cluster's view. Its leader renews
// the horizon, keeps cluster time, commits schemes, and keeps the groups' membership whole.
package control

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	commitTimeout = 2 * time.Second
	// standbyPause is how often a member looks for its replica, while it has none or cannot take up the lead.
	standbyPause = 25 * time.Millisecond
)

// Service is a node's part in the control group.
type Service struct {
	rt         sched.Runtime
	log        *slog.Logger
	agent      *member.Agent
	host       *consensus.Host
	identity   func() cluster.Identity
	stopwatch  *stopwatch
	founding   *sched.Semaphore
	claiming   *sched.Semaphore
	leader     atomic.Pointer[leader] // nil unless this member leads
	callers    callers
	redirected callers // those that this member could send to a leader
	// yieldedAt is the elapsed time at which this member last gave up the lead because some nodes could not reach it,
	// or 0.
	yieldedAt atomic.Int64
	// recordStore counts through the stores, to the one that is asked first about the record of orders.
	recordStore atomic.Int64
	// recordHangs is set if the last request about the record has failed, and was slow to.
	recordHangs atomic.Bool
	// askedHalted is the elapsed time up to which some leader is known to have watched the halted stores, or 0.
	askedHalted atomic.Int64
	// recoveries counts the operators' recoveries that are under way here.
	recoveries atomic.Int32
	recovered  atomic.Pointer[recovered]
}

// New returns the service. It answers requests from Start on.
func New(agent *member.Agent, host *consensus.Host, identity func() cluster.Identity, boot Boot) *Service {
	return &Service{
		rt: agent.Runtime, log: agent.Log, agent: agent, host: host, identity: identity,
		founding: sched.NewSemaphore(agent.Runtime, 1), claiming: sched.NewSemaphore(agent.Runtime, 1), stopwatch: openStopwatch(agent.FS, boot),
	}
}

// Start serves requests, and leads whenever this member is elected.
func (s *Service) Start() {
	endpoint := s.agent.Endpoint
	rpc.HandleJSON(endpoint, rpc.KindFound, s.serveFounder)
	rpc.HandleJSON(endpoint, rpc.KindBegin, s.serveBegin)
	rpc.HandleJSON(endpoint, rpc.KindInit, s.serveInit)
	rpc.HandleJSON(endpoint, rpc.KindFreshView, s.serveFreshView)
	rpc.HandleJSON(endpoint, rpc.KindRecover, s.serveRecover)
	rpc.HandleJSON(endpoint, rpc.KindRecovering, s.serveRecovering)
	rpc.HandleJSON(endpoint, rpc.KindAwaited, s.serveAwaited)
	rpc.HandleJSON(endpoint, rpc.KindRevoke, s.serveRevoke)
	endpoint.HandleBlocking(rpc.KindReport, s.serveReport)
	endpoint.HandleBlocking(rpc.KindReports, s.serveReports)
	handle(s, rpc.KindStatus, (*leader).status)
	handle(s, rpc.KindTicket, (*leader).ticket)
	handle(s, rpc.KindOvertake, (*leader).overtake)
	handle(s, rpc.KindWithdraw, (*leader).withdraw)
	handle(s, rpc.KindBackupNews, (*leader).hearOfBackup)
	handle(s, rpc.KindLoad, (*leader).load)
	handleOrder(s, rpc.KindChange, (*leader).change)
	handle(s, rpc.KindBackdate, backdate)
	handle(s, rpc.KindPlan, (*leader).plan)
	handleOrder(s, rpc.KindRetire, (*leader).retire)
	handleOrder(s, rpc.KindReinstate, (*leader).reinstate)
	handleOrder(s, rpc.KindMaintain, (*leader).maintain)
	handleOrder(s, rpc.KindAcceptClocks, (*leader).acceptClocks)
	handleOrder(s, rpc.KindConfigure, (*leader).configure)
	rpc.HandleJSON(endpoint, rpc.KindHistory, s.serveHistory)
	handle(s, rpc.KindPortrait, (*leader).takePortrait)
	handle(s, rpc.KindFork, (*leader).takeFork)
	handle(s, rpc.KindTables, (*leader).hearOfTables)
	handle(s, rpc.KindLull, (*leader).recordLull)
	handle(s, rpc.KindLearn, (*leader).learn)
	handleOrder(s, rpc.KindToken, (*leader).token)
	s.serveEdits()
	s.rt.Go(s.standby)
	s.rt.Go(s.watchControl)
	s.rt.Go(s.keepArchiveWhole)
	if s.stopwatch.boot.ID != "" {
		s.rt.Go(func() { s.stopwatch.keep(s.agent) })
	}
}

// none is the request or the reply of a call that has none.
type none = struct{}

// handle serves a kind of request that only the leader can answer.
func handle[Request, Reply any](s *Service, kind rpc.Kind, serve func(*leader, Request) (Reply, error)) {
	rpc.HandleJSON(s.agent.Endpoint, kind, func(_ string, req Request) (reply Reply, err error) {
		l, err := s.leading()
		if err != nil {
			return reply, err
		}
		return serve(l, req)
	})
}

// leading returns this member's leader, or the error that redirects the caller.
func (s *Service) leading() (*leader, error) {
	if l := s.leader.Load(); l != nil && l.leads() {
		return l, nil
	}
	if r := s.host.Replica(cluster.ControlGroup); r != nil {
		if err := r.Redirect(); err != nil {
			return nil, err
		}
	}
	return nil, &rpc.Error{Code: rpc.NotLeader}
}

func (s *Service) standby() {
	for sleep := s.rt.NewSignal(); ; sleep.Wait(standbyPause) {
		if r := s.host.Replica(cluster.ControlGroup); r != nil && r.AwaitLead() {
			if l := s.newLeader(r); l != nil {
				s.leader.Store(l)
				l.run()
				s.leader.Store(nil)
			}
		}
	}
}

// publish makes a committed view this node's own.
func (s *Service) publish(view *cluster.View) {
	if own := s.agent.View(); own.Cluster == "" && len(own.Bequests) > 0 {
		return // The node was forked and has lost its view for that. Its log would bring the same history back.
	}
	if err := s.agent.Adopt(view.Since(s.agent.View().Position())); err != nil {
		s.log.Error("the committed view does not continue this node's copy", "error", err)
	}
	s.agent.ShareTimeline(view.Timeline)
}
