package importer

import (
	"encoding/binary"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

// PieceID names a piece. Its sender chooses the Piece.
type PieceID struct{ Edit, Piece uint64 }

// StageCall is an rpc.KindStage: some of a request's points for one group's leader.
type StageCall struct {
	PieceID
	// Part is the same whenever the same request is sent, so that its points are staged once.
	Part uint64
	// Revision is that of the view by which the points were placed.
	Revision uint64
	// Strips are in order of meter and time.
	Strips []byte
}

// head returns the bytes that go before the strips.
func (c *StageCall) head() (head []byte) {
	for _, n := range []uint64{c.Edit, c.Piece, c.Part, c.Revision} {
		head = binary.AppendUvarint(head, n)
	}
	return head
}

// ReadStageCall returns the call with a body, which it refers to.
func ReadStageCall(body []byte) (c StageCall, _ error) {
	r := varint.Reader{Rest: body}
	c.Edit, c.Piece, c.Part, c.Revision = r.Uint(), r.Uint(), r.Uint(), r.Uint()
	if c.Strips = r.Rest; r.Bad {
		return c, rpc.Errorf(rpc.Invalid, "the call is malformed")
	}
	return c, nil
}

// StageAnswer answers a StageCall, as JSON.
type StageAnswer struct {
	// Outcomes is empty, or has a point.Outcome for each point. That of a staged point is point.Stored.
	Outcomes []byte
	Staged   int64
	// Unprepared is set if nothing was taken, since the backdated scheme has to come first.
	Unprepared bool
	// ColdBelow is the time below which the points were staged.
	ColdBelow int64
	// Stamp is as in the answer to a write.
	Stamp cluster.Stamp
}

// Verb says what a PieceCall asks for.
type Verb string

// The verbs. Each is answered with the PieceState.
const (
	Ask Verb = "ask"
	// Share adds some buckets to those of the piece that the group shares with others.
	Share Verb = "share"
	// Review is like Commit, but only finds the group's vetoes.
	Review Verb = "review"
	// Commit begins to store the piece, if it has as many points as the call says, and waits a moment for the end.
	Commit Verb = "commit"
	Drop   Verb = "drop"
)

// PieceCall is an rpc.KindPiece, as JSON.
type PieceCall struct {
	PieceID
	Verb   Verb
	Staged int64
	// Shared goes to two groups, under ids that add up to 0. So the sum of all ids shows whether a group has lost any.
	Shared  cold.Shared `json:",omitempty"`
	ShareID uint64      `json:",omitempty"`
	// Vetoes are the other groups', for a Commit.
	Vetoes cold.Vetoes `json:",omitempty"`
	Assurances
}

// Assurances are what a piece's sender says of it, for a Review or a Commit. A leader of the last release takes both for granted.
type Assurances struct {
	// AssumeRepeats takes its points for repeats in a bucket that has their summary and no timestamps.
	AssumeRepeats bool `json:",omitempty"`
	// WholeBuckets means that all the points of a meter's bucket came in one request.
	WholeBuckets bool `json:",omitempty"`
}

// PieceState is what one leader has of a piece. Its Tally counts once it is Done.
type PieceState struct {
	Staged int64
	Done   bool
	strip.Tally
	// Shares counts the calls of Share, and Balance adds up their ids. Vetoes is nil until a review of their buckets has ended.
	Shares  int         `json:",omitempty"`
	Balance uint64      `json:",omitempty"`
	Vetoes  cold.Vetoes `json:",omitzero"`
}

// CedeCall is an rpc.KindCede, as JSON.
type CedeCall struct {
	// Until is where the time of the backdated scheme ends, for a group of the first scheme to record. With 0, any group makes the time
	// cold that is due to be, and answers with its ColdTime.
	Until int64
}

// ColdTime is that of one group.
type ColdTime struct {
	// All time is cold in it below Below. It has no point below EmptyBelow, and can get one there only by an import.
	Below, EmptyBelow int64
	RetainedFrom      int64
}
