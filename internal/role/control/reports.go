package control

import (
	"reflect"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const (
	// downAfter is how long a node may be silent before it counts as down.
	downAfter = 3 * time.Second
	// A leader that gets no report for deafAfter, not even its own node's, assumes that it was paused.
	deafAfter = 1500 * time.Millisecond
)

// heard is a node's last report.
type heard struct {
	*cluster.Report
	at time.Duration
}

func (s *Service) serveReport(req *rpc.Request) ([]byte, error) {
	l, err := s.leading()
	if caller := s.caller(req); err != nil || len(movedNodes(s.agent.View(), []founder{{Identity: caller}})) > 0 {
		s.callers.note(req.From, caller, s.rt.Elapsed())
	}
	if err != nil {
		// A member that knows no leader may be cut off together with its callers, and is no better placed than they are once that heals.
		if rpc.LeaderOf(err) != "" {
			s.redirected.note(req.From, cluster.Identity{}, s.rt.Elapsed())
		}
		return nil, err
	}
	if err := member.CheckReport(req, l.view()); err != nil {
		return nil, err
	}
	return nil, l.takeReport(req.Body, false)
}

// serveReports takes a deputy's bundle, and answers with a byte for each report: 1 if it was
// accepted. A node whose report was refused then sends it directly, and so learns the reason.
func (s *Service) serveReports(req *rpc.Request) ([]byte, error) {
	l, err := s.leading()
	if err != nil {
		return nil, err
	}
	reports, err := cluster.DecodeBundle(req.Body)
	if err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%v", err)
	}
	taken := make([]byte, len(reports))
	for i, report := range reports {
		if l.takeReport(report, true) == nil {
			taken[i] = 1
		}
	}
	return taken, nil
}

func (l *leader) takeReport(encoded []byte, passedOn bool) error {
	report, err := cluster.DecodeReport(encoded)
	if err != nil {
		return rpc.Errorf(rpc.Invalid, "%v", err)
	}
	view := l.view()
	if report.Position.Cluster != view.Cluster {
		return rpc.Errorf(rpc.Conflict, "this node's folder belongs to another cluster; give it an empty one")
	}
	l.host.NoteMark(report.Mark)
	l.mu.Lock()
	defer l.mu.Unlock()
	now, old := l.rt.Elapsed(), l.reports[report.Name]
	if now-l.lastHeard >= deafAfter {
		l.listeningSince = now
	}
	l.lastHeard = now
	if err := l.rollbackWatch.check(report, view); err != nil {
		return err
	}
	if passedOn && !continues(report, view.Node(report.Name), old.Report) {
		return rpc.Errorf(rpc.Failed, "the node must bring this report itself")
	}
	if old.Report != nil && old.Addr != report.Addr && now-old.at < downAfter {
		return rpc.Errorf(rpc.Conflict, "the name %s is in use by the node at %s", report.Name, old.Addr)
	}
	if err := l.checkName(view, report, now); err != nil {
		return err
	}
	l.reports[report.Name] = heard{report, now}
	l.planner.Observe(now, report)
	l.loads.note(l.liveTime(), report, old.Report)
	return nil
}

// continues reports whether a report is only the next one from a node that is up, with the same
// identity. record and last may be nil. A deputy may have held the report for any time, so it must
// not mark a down node as up, bring back an earlier disk, or replace a later report.
func continues(report *cluster.Report, record *cluster.Node, last *cluster.Report) bool {
	return record != nil && !record.Down && reflect.DeepEqual(record.Identity, report.Identity) &&
		(last == nil || reflect.DeepEqual(last.Identity, report.Identity) && last.Clock < report.Clock)
}

// listened returns how long the leader has been receiving reports without a break.
// A node that was silent for that long really did not reach it.
func (l *leader) listened() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := l.rt.Elapsed(); now-l.lastHeard < deafAfter {
		return now - l.listeningSince
	}
	return 0
}

// hears reports whether a node has reported lately.
func (l *leader) hears(name string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	last, known := l.reports[name]
	return known && l.rt.Elapsed()-last.at < downAfter
}

// fresh returns the reports that are younger than age, by node.
func (l *leader) fresh(age time.Duration) map[string]*cluster.Report {
	l.mu.Lock()
	defer l.mu.Unlock()
	reports, now := map[string]*cluster.Report{}, l.rt.Elapsed()
	for name, h := range l.reports {
		if now-h.at < age {
			reports[name] = h.Report
		}
	}
	return reports
}
