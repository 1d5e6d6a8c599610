// Package importer is a router's part in an import or a replace. It sends each point to the group that the point's own timestamp
// names. The leader stores hot points at once, and stages cold ones until their piece is committed. docs/formats/imports.md has the rules.
package importer

import (
	"encoding/json"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/role/edits"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
)

const (
	viewTimeout = 3 * time.Second
	// stageTimeout outlasts an election, and the storing of a call's hot points. askTimeout is for a group that may have no part in a piece.
	stageTimeout, askTimeout = 15 * time.Second, 2 * time.Second
	// CommitWait is how long a leader holds the answer to a commit that has not ended.
	CommitWait  = 2 * time.Second
	callsAtOnce = 64
	// MaxPoints bounds the points of one request.
	MaxPoints = 4 << 20
)

// Service keeps nothing that an import needs, so each request may go to another router.
type Service struct {
	*shared
	token      string
	assurances Assurances
	prefix     string
}

// shared is what the Services of one node have in common.
type shared struct {
	agent   *member.Agent
	archive archive
	reports reports[uint64]
	pieces  reports[PieceID]
	// ceded is set once the groups of the first scheme are known to have recorded the backdated one.
	ceded atomic.Bool
}

// New returns the Service of a node, for a cluster with no tokens.
func New(agent *member.Agent) *Service {
	return &Service{shared: &shared{agent: agent}}
}

// As returns a Service whose calls bear an admin's token.
func (s *Service) As(token string) *Service { return &Service{shared: s.shared, token: token} }

// With returns a Service whose commits pass on some assurances.
func (s *Service) With(a Assurances) *Service { return &Service{s.shared, s.token, a, s.prefix} }

// Within returns a Service that refuses the points of the meters whose ids lack a prefix.
func (s *Service) Within(prefix string) *Service {
	return &Service{s.shared, s.token, s.assurances, prefix}
}

func (s *Service) edits() *edits.Service { return edits.New(s.agent).As(s.token) }

// order gives a group's leader an order whose answer is JSON.
func order[Answer any](s *Service, group timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) (answer Answer, _ error) {
	reply, err := s.agent.CallGroup(group, kind, timeout, append(body, rpc.Signature(s.token))...)
	if err == nil {
		err = json.Unmarshal(reply, &answer)
	}
	return answer, err
}

func asJSON(call any) []byte {
	body, _ := json.Marshal(call) // It holds only numbers and strings.
	return body
}

// Prepare makes the time before the cluster's oldest point ready for imports, unless it is. The sample has some of the ids that are
// to come. Stage does this by itself, but has only its own points to go by.
func (s *Service) Prepare(edit uint64, sample []string) error {
	if _, err := s.running(edit); err != nil || s.ceded.Load() || s.agent.View().Settings.ColdURL == "" {
		return err
	}
	view := s.agent.View()
	if view.Timeline.Backdating().Version == 0 {
		req, err := s.survey(view)
		if req.Sample = slices.Sorted(slices.Values(sample)); err == nil {
			err = s.agent.As(s.token).Backdate(req)
		}
		if err == nil {
			view, err = s.agent.Fresh(viewTimeout)
		}
		if err != nil {
			return err
		}
	}
	founders, call := foundersOf(view.Timeline), CedeCall{Until: view.Timeline.Backdating().Until}
	err := sched.Parallel(s.agent.Runtime, len(founders), callsAtOnce, func(i int) error {
		_, err := order[ColdTime](s, founders[i], rpc.KindCede, stageTimeout, asJSON(call))
		return err
	})
	s.ceded.Store(err == nil)
	return err
}

// foundersOf returns the groups of the first scheme.
func foundersOf(line *timeline.Timeline) (groups []timeline.GroupID) {
	for _, p := range line.Founding()[0].Begins {
		groups = append(groups, p.Group)
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// survey finds the time that can be backdated. It must be empty in the groups that give it up. It must also be cold in those that get it,
// or one of them could take an ordinary write there, behind the change feed and the record of edits. A group that does not answer gets none.
func (s *Service) survey(view *cluster.View) (cluster.BackdateRequest, error) {
	groups, founders := dataGroups(view), foundersOf(view.Timeline)
	answers := make([]ColdTime, len(groups))
	err := sched.Parallel(s.agent.Runtime, len(groups), callsAtOnce, func(i int) (err error) {
		if answers[i], err = order[ColdTime](s, groups[i], rpc.KindCede, 2*askTimeout, asJSON(CedeCall{})); slices.Contains(founders, groups[i]) {
			return err
		}
		return nil
	})
	req := cluster.BackdateRequest{Until: math.MaxInt64, Width: cold.WindowWidth(&view.Settings)}
	for i, answer := range answers {
		if slices.Contains(founders, groups[i]) {
			req.Until, req.Expired = min(req.Until, answer.EmptyBelow), max(req.Expired, answer.RetainedFrom)
		} else if answer.Below == 0 {
			continue
		}
		req.Until, req.Groups = min(req.Until, answer.Below), append(req.Groups, groups[i])
	}
	return req, err
}

// dataGroups returns those that can have points.
func dataGroups(view *cluster.View) (groups []timeline.GroupID) {
	founders := foundersOf(view.Timeline)
	for _, g := range view.Groups {
		if g.ID != cluster.ControlGroup && g.Live || slices.Contains(founders, g.ID) {
			groups = append(groups, g.ID)
		}
	}
	return groups
}

// Backdatable reports whether a backdated scheme has some time, or could yet have it.
func Backdatable(line *timeline.Timeline, time int64) bool {
	if backdating := line.Backdating(); backdating.Version != 0 {
		return time < backdating.Until
	}
	founding := line.Founding()
	return len(founding) < 2 || time < founding[1].Effective
}
