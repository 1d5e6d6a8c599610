package importer

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

// Committed says how far the commit of a piece has come. Its Tally is of the staged points, and counts once it is Done.
type Committed struct {
	Done bool
	// Lost is set beside the error that asks for the piece again.
	Lost bool
	strip.Tally
}

// Commit has the leaders store a piece's staged points, and waits a moment for that. Call it until it is Done. Staged is the sum of
// what the piece's requests were told. If the leaders have any other number, as after a change of leader, it fails with rpc.Conflict and
// they drop the piece. With last set, the edit is done once the piece is.
func (s *Service) Commit(id PieceID, staged int64, last bool) (Committed, error) {
	// The answer to the last commit may have been lost.
	edit, ended := s.running(id.Edit)
	if ended != nil && (edit == nil || edit.State != cluster.EditDone) {
		return Committed{}, ended
	}
	held, err := s.tell(s.allHolders(), PieceCall{PieceID: id, Verb: Ask}, staged)
	unfinished := func() bool { return slices.ContainsFunc(held, func(h holder) bool { return !h.Done }) }
	if ended != nil && (rpc.CodeOf(err) == rpc.Conflict || err == nil && unfinished()) {
		return Committed{}, ended
	}
	unreviewed := func() bool {
		return slices.ContainsFunc(held, func(h holder) bool { return h.Shares > 0 && h.Vetoes == nil })
	}
	if err == nil && unreviewed() {
		held, err = s.tell(held, PieceCall{PieceID: id, Verb: Review}, staged)
	}
	if err == nil && unfinished() && !unreviewed() {
		held, err = s.tell(held, PieceCall{PieceID: id, Verb: Commit}, staged)
	}
	if err != nil || unfinished() {
		return Committed{Lost: errors.Is(err, errMiscounted)}, err
	}
	tally, err := s.addUp(held)
	if s.blameExpiry(tally.Refused); err == nil && last {
		err = s.edits().Finish(id.Edit)
	}
	return Committed{Done: err == nil, Tally: tally}, err
}

var errMiscounted = rpc.Errorf(rpc.Conflict, "send the whole piece again")

// holder is a group, with what it last said of a piece.
type holder struct {
	group timeline.GroupID
	PieceState
}

func (s *Service) allHolders() (all []holder) {
	for _, group := range dataGroups(s.agent.View()) {
		all = append(all, holder{group: group})
	}
	return all
}

// tell makes a call to some groups, and returns those that have some of the piece. It fails unless they have so many points.
func (s *Service) tell(groups []holder, call PieceCall, staged int64) ([]holder, error) {
	errs := s.callEach(groups, call)
	found, balance := int64(0), uint64(0)
	for _, h := range groups {
		found, balance = found+h.Staged, balance+h.Balance
	}
	held, failure := slices.DeleteFunc(groups, func(h holder) bool { return h.Staged == 0 && h.Shares == 0 }), cmp.Or(errs...)
	switch {
	case found == staged && balance == 0 && (failure == nil || call.Verb == Ask):
		return held, nil
	case found <= staged && failure != nil:
		return nil, failure
	}
	s.callEach(held, PieceCall{PieceID: call.PieceID, Verb: Drop}) // A piece that stays fails the next count, and is dropped then.
	if found == staged {
		return nil, fmt.Errorf("a leader has lost its part of piece %d: %w", call.Piece, errMiscounted)
	}
	return nil, fmt.Errorf("the leaders have %d staged points of piece %d, not %d: %w", found, call.Piece, staged, errMiscounted)
}

// callEach renews what each group says. One that fails says nothing.
func (s *Service) callEach(groups []holder, call PieceCall) []error {
	errs, timeout := make([]error, len(groups)), askTimeout
	if call.Verb == Commit || call.Verb == Review {
		timeout += 2 * CommitWait
	}
	before := slices.Clone(groups)
	_ = sched.Parallel(s.agent.Runtime, len(groups), callsAtOnce, func(i int) error {
		own := call
		own.Assurances = s.assurances
		if own.Staged = groups[i].Staged; call.Verb == Commit {
			own.Vetoes = vetoesFor(&before[i], before)
		}
		groups[i].PieceState, errs[i] = order[PieceState](s, groups[i].group, rpc.KindPiece, timeout, asJSON(own))
		return nil
	})
	return errs
}

func (s *Service) addUp(held []holder) (all strip.Tally, _ error) {
	for _, h := range held {
		all.Accepted += h.Accepted
		sel := point.Selector{From: math.MaxInt64}
		for _, r := range h.Refused {
			if r.Meter != "" {
				sel.From, sel.To = min(sel.From, r.From), max(sel.To, r.To)
			}
		}
		owners, err := s.layoutOf(s.agent.View(), sel)
		if err != nil {
			return all, err
		}
		for _, r := range h.Refused {
			if r.Meter == "" {
				all.Refused = append(all.Refused, r)
			} else {
				all.Refused = append(all.Refused, owners.narrow(r, h.group)...)
			}
		}
	}
	return all, nil
}

// blameExpiry gives the true reason to conflicts in time that has expired. A bucket that does so between two requests is staged only in part.
func (s *Service) blameExpiry(refused []strip.Refusal) {
	view := s.agent.View()
	if slices.ContainsFunc(refused, func(r strip.Refusal) bool { return r.Meter != "" && r.From < view.RetainedFrom()+int64(time.Minute) }) {
		_, _ = s.agent.Fresh(viewTimeout) // Another router may have had a newer view. Without control the reason stays as it is.
		view = s.agent.View()
	}
	for i, r := range refused {
		if r.Meter != "" && r.To <= view.RetainedFrom() {
			refused[i].Reason, refused[i].Cause = point.TooOld, cold.ExpiredCause
		}
	}
}
