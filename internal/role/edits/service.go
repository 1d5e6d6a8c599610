// Package edits is a router's part in imports, replaces and deletes. Control numbers and records them, and each group's leader
// carries them out. docs/formats/edits.md has the rules.
package edits

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/role/control/editlog"
	"github.com/veltra-grid/wattshed/internal/role/shelving"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	viewTimeout = 3 * time.Second
	// eraseTimeout outlasts an election in a group. A delete calls up to groupsAtOnce of them at a time.
	eraseTimeout = 10 * time.Second
	groupsAtOnce = 256
)

// Service has no state, so any router can go on with an edit that another has begun.
type Service struct {
	agent  *member.Agent
	token  string
	sender member.Sender
}

// New returns the Service of a node, for a cluster with no tokens.
func New(agent *member.Agent) *Service { return &Service{agent: agent} }

// As returns a Service whose calls bear an admin's token.
func (s *Service) As(token string) *Service { return &Service{s.agent, token, s.sender} }

// For returns a Service that begins edits for a sender.
func (s *Service) For(sender member.Sender) *Service { return &Service{s.agent, s.token, sender} }

// Begin records an edit, and returns its number. A delete returns once every group hides its points. If one fails after it was
// recorded, its number comes with the error, and the groups that were not reached hide the points as soon as they serve again.
func (s *Service) Begin(req cluster.EditRequest) (number uint64, err error) {
	if req.Motive != "" && s.agent.View().Format < cluster.FormatHistory {
		return 0, rpc.Errorf(rpc.Unavailable, "a reason needs cluster format %d; ask again once every node is upgraded", cluster.FormatHistory)
	}
	number, err = s.agent.As(s.token).For(s.sender).BeginEdit(req)
	if err != nil || req.Kind != cluster.EditDelete {
		return number, err
	}
	if err = s.erase(number); err != nil && rpc.CodeOf(err) != rpc.Conflict {
		err = rpc.Errorf(rpc.Unavailable, "delete %d is on record, but some of its points may not be hidden yet; repeat it: %v", number, err)
	}
	return number, err
}

// erase waits until each group that may hold points of a delete hides them. A delete up to the present also waits
// for its end to pass, so that it refuses no reading which is taken after it has returned.
func (s *Service) erase(number uint64) error {
	view, err := s.agent.WithEdit(number, viewTimeout)
	edit := view.Edits.Find(number)
	if edit == nil {
		return err // Without an error, its time has expired.
	}
	// Of cluster time, control's clocks and the monotonic ones, the earliest may be right.
	if ahead := time.Duration(edit.To-view.Clock.Time) - min(0, view.Clock.Jump, view.Clock.Least); ahead > 0 && edit.To > edit.Time {
		passed := sched.After(s.agent.Runtime, min(ahead, cluster.DeleteReach+cluster.SmallJump))
		defer func() { sched.Sleep(s.agent.Runtime, max(0, passed.Left())) }()
	}
	var groups []timeline.GroupID
	for _, p := range view.Timeline.Touching(edit.Selector()) {
		groups = append(groups, p.Group)
	}
	slices.Sort(groups)
	groups = slices.Compact(groups)
	return sched.Parallel(s.agent.Runtime, len(groups), groupsAtOnce, func(i int) error {
		_, err := s.agent.CallGroup(groups[i], rpc.KindErase, eraseTimeout, binary.AppendUvarint(nil, number))
		return err
	})
}

// Running returns the record of an import or a replace. It fails with rpc.NotFound if there is none, with rpc.Invalid for a delete,
// and with rpc.Conflict, beside the record, if the edit has ended. It may not know yet of an end in the last moments.
func (s *Service) Running(number uint64) (*cluster.Edit, error) {
	view, err := s.agent.WithEdit(number, viewTimeout)
	if err != nil {
		return nil, err
	}
	return editlog.Running(view, number)
}

// Finish records that an import or a replace is done. Repeating it does no harm.
func (s *Service) Finish(number uint64) error { return s.agent.As(s.token).FinishEdit(number) }

// List returns the record of edits, oldest first. Each delete that is purging has a Reason.
func (s *Service) List() ([]cluster.Edit, error) {
	view, err := s.agent.Fresh(viewTimeout)
	if err != nil {
		return nil, err
	}
	found, err := s.agent.Purging()
	records := slices.Clone(view.Edits.Records)
	for i := range records {
		if edit := &records[i]; edit.State == cluster.EditPurging {
			edit.Reason = cmp.Or(editlog.Unripe(view, edit, math.MaxInt64), found.Held[edit.Number], "control has yet to ask the stores")
			edit.Kept, found.Kept = found.Kept, nil
		}
	}
	return records, err
}

// ShelvedWith returns the records of a delete and of those that are shelved in the same volume, with their meters.
func (s *Service) ShelvedWith(number uint64) ([]cluster.Edit, error) {
	records, err := s.List()
	i := slices.IndexFunc(records, func(e cluster.Edit) bool { return e.Number == number && e.Shelved != nil })
	if err != nil || i < 0 {
		return slices.DeleteFunc(records, func(e cluster.Edit) bool { return e.Number != number }), err
	}
	name := records[i].Shelved.Volume
	records = slices.DeleteFunc(records, func(e cluster.Edit) bool { return e.Shelved == nil || e.Shelved.Volume != name })
	volume, err := shelving.Fetch(s.agent, name)
	for i := range records {
		records[i].Meters, records[i].Shelved = volume.Of(records[i].Number), nil
	}
	return records, err
}
