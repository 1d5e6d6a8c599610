package bulkimport

import (
	"cmp"
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

const (
	// A piece ends after piecePages of the temporary file, which is 1 GiB, since each piece rewrites the old segments that it touches. It
	// also ends with a window once it has enoughPages, or after pieceSlices.
	piecePages, enoughPages, pieceSlices = 16 << 10, 128, 512
	piecesAtOnce                         = 3
	// The cluster gets from enoughSample to sampleIDs ids to cut its earliest time by.
	enoughSample, sampleIDs = 32, 4096
	// A piece is sent up to pieceAttempts times. Each attempt keeps the segments that the one before has stored.
	pieceAttempts, editAttempts = 100, 8
	// One that is lost after wholeAttempts may take longer to send than the leaders last.
	wholeAttempts = 2
	// DefaultBatchPoints and DefaultParallel suit a cluster nearby.
	DefaultBatchPoints, DefaultParallel = 1 << 20, 8
	// namedRefusals bounds the memory that refusals take. Further ones are only counted.
	namedRefusals = 1 << 20
)

// Sender sends the points of a Spool as one edit.
type Sender struct {
	API      *client.Client
	Settings *cluster.Settings
	Replace  bool
	// AssumeRepeats is as in a client.Piece.
	AssumeRepeats bool
	// Measurement is that of the rows, if the Settings name none yet.
	Measurement string
	// RestoreUpTo is the number of the last delete that a replace may undo. The cluster refuses the points that later ones have erased.
	RestoreUpTo uint64
	// Reason goes on record with the edit.
	Reason string
	// BatchPoints bounds a request, and Parallel those in flight.
	BatchPoints, Parallel int

	edit  uint64
	turns chan struct{}
	// tookUp is set if another run began the edit. foreign has those that this one may not go on with.
	tookUp  bool
	foreign []uint64
	// hotFrom is about where hot time begins.
	hotFrom int64
	sent    atomic.Int64
	size    bodySize

	mu     sync.Mutex
	result Result
}

// Result says what has become of the points of the pieces that were committed.
type Result struct {
	Edit     uint64
	Accepted int64
	// Named has refusals by meter and time. Unnamed counts the other refused points.
	Named   []strip.Refusal
	Unnamed [point.Outcomes]int64
	// Refused counts them all.
	Refused int64
}

func (r *Result) refuse(refusal strip.Refusal) {
	if r.Refused += refusal.Points; refusal.Meter == "" || len(r.Named) >= namedRefusals {
		r.Unnamed[refusal.Reason] += refusal.Points
	} else {
		r.Named = append(r.Named, refusal)
	}
}

func (r *Result) take(accepted int64, refused []client.RefusedSpan) {
	r.Accepted += accepted
	for _, span := range refused {
		reason := point.Invalid
		for o := range point.Outcome(point.Outcomes) {
			if o.String() == string(span.Reason) {
				reason = o
			}
		}
		r.refuse(strip.Refusal{
			Reason: reason, Cause: unique.Make(span.Detail).Value(), Meter: span.Meter, Points: span.Points,
			Span: point.Span{From: span.Time.UnixNano(), To: span.End.UnixNano()},
		})
	}
}

func (r *Result) add(other *Result) {
	r.Accepted += other.Accepted
	for _, refusal := range other.Named {
		r.refuse(refusal)
	}
	for reason, points := range other.Unnamed {
		r.refuse(strip.Refusal{Reason: point.Outcome(reason), Points: points})
	}
}

// Send sends a finished Spool. After an error, the Result is of the pieces that were committed.
func (s *Sender) Send(ctx context.Context, spool *Spool) (*Result, error) {
	if s.hotFrom = math.MinInt64; s.Settings.ColdURL != "" {
		s.hotFrom = cold.DueBelow(s.Settings, time.Now().UnixNano())
	}
	all, sample := spool.cut(s.hotFrom)
	if len(all) == 0 {
		return &s.result, nil
	}
	s.turns = make(chan struct{}, s.Parallel)
	for attempt := 1; ; attempt++ {
		err := s.begin(ctx, spool.digest(), sample)
		if err == nil {
			err = s.sendAll(ctx, all)
		}
		// Another run of the same import may have taken up the edit, and finished it. Or the edit is another token's.
		refusal, ok := errors.AsType[*client.Error](err)
		if ok && refusal.Status == http.StatusForbidden && s.tookUp {
			s.foreign = append(s.foreign, s.edit)
		} else if !ok || refusal.Status != http.StatusConflict || s.Replace || attempt >= editAttempts {
			return &s.result, err
		}
		s.mu.Lock()
		s.result = Result{}
		s.mu.Unlock()
		s.sent.Store(0)
	}
}

// sendAll sends the slices as pieces, and ends the edit.
func (s *Sender) sendAll(ctx context.Context, all []slice) error {
	pieces, sending := errgroup.WithContext(ctx)
	pieces.SetLimit(piecesAtOnce)
	for len(all) > 0 && sending.Err() == nil {
		piece := nextPiece(all)
		all = all[len(piece):]
		pieces.Go(func() error { return s.sendPiece(sending, piece) })
	}
	err := cmp.Or(pieces.Wait(), ctx.Err())
	if err == nil {
		_, err = s.API.CommitPiece(ctx, client.Piece{Edit: s.edit}, 0, true)
	}
	slices.SortFunc(s.result.Named, func(a, b strip.Refusal) int {
		return cmp.Or(cmp.Compare(a.Meter, b.Meter), cmp.Compare(a.From, b.From))
	})
	return err
}

// begin takes up the unfinished import of the same rows, or else begins an edit. A replace always begins one, which ends the other.
func (s *Sender) begin(ctx context.Context, digest uint64, sample []string) error {
	prefix := fmt.Sprintf("rows-%016x-", digest)
	own := prefix + crand.Text()
	id := own
	s.tookUp = false
	edits, err := s.API.Edits(ctx)
	if err != nil {
		return err
	}
	for _, e := range edits {
		if !s.Replace && e.Kind == string(cluster.EditImport) && e.State == string(cluster.EditRunning) && strings.HasPrefix(e.RequestID, prefix) &&
			e.Reason == s.Reason && !slices.Contains(s.foreign, e.Number) {
			id = e.RequestID
		}
	}
	s.edit, err = s.API.Begin(ctx, client.Importing{RequestID: id, Replace: s.Replace, Restores: s.RestoreUpTo, Reason: s.Reason})
	if err != nil {
		return err
	}
	s.tookUp = id != own
	if s.Measurement != "" {
		if err := s.API.Call(ctx, http.MethodPost, fmt.Sprintf("/v1/edits/%d/prepare", s.edit), map[string]string{"measurement": s.Measurement}, nil); err != nil {
			return err
		}
	}
	// The first request has a better sample of a small import.
	if s.result.Edit = s.edit; len(sample) < enoughSample {
		return nil
	}
	thinned := make([]string, min(len(sample), sampleIDs))
	for i := range thinned {
		thinned[i] = sample[i*len(sample)/len(thinned)]
	}
	return s.API.PrepareImport(ctx, s.edit, thinned)
}

// Progress returns how many points have been sent, and how many of those are in pieces that have been committed. It may be called on
// any goroutine.
func (s *Sender) Progress() (sent, committed int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sent.Load(), s.result.Accepted + s.result.Refused
}

func nextPiece(all []slice) []slice {
	pages := 0
	for i, next := range all {
		if newWindow := next.keys.Start == ""; pages >= piecePages || i >= pieceSlices || newWindow && pages >= enoughPages {
			return all[:i]
		}
		pages += next.pages
	}
	return all
}

// sendPiece sends some slices until they are committed. If a store has no room for them all, or they keep getting lost, it sends them in halves.
func (s *Sender) sendPiece(ctx context.Context, piece []slice) (failure error) {
	for attempt := 1; attempt <= pieceAttempts; attempt++ {
		// Nothing that an earlier attempt or process has staged counts toward a new number.
		id := client.Piece{Edit: s.edit, Number: 1 + rand.Uint64N(1<<52), AssumeRepeats: s.AssumeRepeats}
		result, err := s.tryPiece(ctx, id, piece)
		switch {
		case err == nil:
			s.mu.Lock()
			defer s.mu.Unlock()
			s.result.add(result)
			return nil
		case errors.Is(err, errBodyTooLarge):
			// Requests that are cut otherwise would be staged beside the earlier ones.
			if err := s.API.DropPiece(ctx, id); err != nil {
				return err
			}
		case len(piece) > 1 && (errors.Is(err, client.ErrPieceTooLarge) || errors.Is(err, client.ErrPieceLost) && attempt >= wholeAttempts):
			if err = s.API.DropPiece(ctx, id); err == nil {
				err = s.sendPiece(ctx, piece[:len(piece)/2])
			}
			if err != nil {
				return err
			}
			return s.sendPiece(ctx, piece[len(piece)/2:])
		case errors.Is(err, client.ErrPieceTooLarge):
			if err := s.API.DropPiece(ctx, id); err != nil {
				return err
			}
			time.Sleep(time.Second) // Other pieces may be taking the room.
		case !errors.Is(err, client.ErrPieceLost):
			return err
		}
		failure = err
	}
	return failure
}

func (s *Sender) tryPiece(ctx context.Context, id client.Piece, piece []slice) (_ *Result, err error) {
	tries := make([]sliceTry, len(piece))
	defer func() {
		for i := 0; i < len(tries) && err != nil; i++ {
			s.sent.Add(-tries[i].points)
		}
	}()
	all, staging := errgroup.WithContext(ctx)
	for i := range tries {
		s.turns <- struct{}{}
		tries[i] = sliceTry{Sender: s, piece: id}
		all.Go(func() error {
			defer func() { <-s.turns }()
			return tries[i].stage(staging, &piece[i])
		})
	}
	if err := all.Wait(); err != nil {
		return nil, err
	}
	result, staged := new(Result), int64(0)
	for i := range tries {
		result.add(&tries[i].outcome)
		staged += tries[i].staged
	}
	if staged == 0 {
		return result, nil
	}
	id.WholeBuckets = !slices.ContainsFunc(tries, func(try sliceTry) bool { return try.splitBucket })
	committed, err := s.API.CommitPiece(ctx, id, staged, false)
	result.take(committed.Accepted, committed.Refused)
	return result, err
}
