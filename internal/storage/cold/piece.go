package cold

import (
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// ExpiredCause is why an import's points are refused in time that the cold retention has passed.
const ExpiredCause = "the timestamp is before retained_from, which `wattshed settings --cold-retention` can move only while nothing has expired"

// A Piece is staged points of cold time that are committed together. A Keeper puts them into one segment after another, so a piece
// that fails may be stored in part. Committing it again does no harm.
type Piece struct {
	Parts []strip.Part
	// Posted has the leader's copies of the piece's points that were accepted as hot. Recall finds those of its edit, which has posted
	// none before PostedFrom. File takes further parts. None of these counts if Recall is nil.
	Posted     []strip.Part
	Recall     Recall
	PostedFrom int64
	File       *strip.File
	// MayLackPosted is set if Posted may not have them all.
	MayLackPosted bool
	// AssumeRepeats is as in a summary.Revision.
	AssumeRepeats bool
	// Replace is the number of the replace that sent the points, or 0 for an import.
	Replace uint64
	// Note is that of the replace, or zero if no history is kept.
	Note trail.Note
	Gaps trail.Gaps
	// Shared has the buckets of the whole piece in which the group has a part beside others. Its points are refused in those of Vetoes.
	Shared Shared
	Vetoes Vetoes
	// Ended is called once, on the Keeper's task. Without an error, a manifest in the bucket names all the accepted points.
	Ended func(strip.Tally, error)

	// left has the ids and times that are still to be done. The last comes next.
	left  []point.Selector
	tally strip.Tally
	// divided is the time of the window that was last divided for it.
	divided point.Span
	// reviewing is set if it is only to be reviewed, and named counts its vetoes so far.
	reviewing bool
	named     int
	vetoed    map[string][]point.Span
	rejoined  rejoined // zero until the posted points have been looked for
}

// Follow gives a piece the points of its review. Those have the posted ones, which the annexes may have lost since.
func (p *Piece) Follow(review *Piece) { p.Parts, p.rejoined = review.Parts, review.rejoined }

// Importer is a Keeper's queue of pieces, and the chore that stores them. Its exported methods may be called from any task.
type Importer struct {
	keeper *Keeper

	mu      sync.Mutex
	waiting []*Piece
}

// Importer returns the queue that takes the group's imported pieces.
func (k *Keeper) Importer() *Importer { return &k.importer }

func (im *Importer) first() *Piece {
	im.mu.Lock()
	defer im.mu.Unlock()
	if len(im.waiting) == 0 {
		return nil
	}
	return im.waiting[0]
}

// Import queues a piece, all of whose points are below the catalog's Below. The replica must have applied all that its group had
// committed before the call.
func (im *Importer) Import(p *Piece) {
	p.left, p.vetoed = []point.Selector{{From: math.MinInt64, To: math.MaxInt64}}, p.Shared.under(p.Vetoes, im.bucket())
	im.queue(p)
}

// Review is like Import, but stores nothing. The piece ends with the group's own Vetoes, which have each key of its Shared.
func (im *Importer) Review(p *Piece) {
	p.left, p.reviewing, p.Vetoes = p.Shared.selectors(im.bucket()), true, Vetoes{}
	im.queue(p)
}

func (im *Importer) bucket() int64 { return int64(im.keeper.group.Settings().ColdBucket) }

func (im *Importer) queue(p *Piece) {
	im.mu.Lock()
	defer im.mu.Unlock()
	im.waiting = append(im.waiting, p)
}

// Withdraw takes a piece out of the queue. A segment that is under way may still be committed.
func (im *Importer) Withdraw(p *Piece) {
	im.mu.Lock()
	defer im.mu.Unlock()
	im.waiting = slices.DeleteFunc(im.waiting, func(other *Piece) bool { return other == p })
}

// Importing reports whether a piece waits.
func (im *Importer) Importing() bool { return im.first() != nil }

// needsApart reports whether the piece under way has had a window of some time divided, which a merge would join again.
func (im *Importer) needsApart(from, to int64) bool {
	p := im.first()
	return p != nil && !p.divided.Within(from, to).Empty()
}

// importPieces stores queued pieces for up to ages.watch. It does several segments in one turn, because a client is waiting.
func (im *Importer) importPieces() (bool, error) {
	if !im.Importing() {
		return false, nil
	}
	return im.keeper.withUploadTurn(im.importInTurn)
}

func (im *Importer) importInTurn() (worked bool, _ error) {
	k := im.keeper
	for turn := sched.After(k.tier.Runtime, k.ages.watch); !worked || turn.Left() > 0 && k.editor.Leading(); worked = true {
		p := im.first()
		// The catalog is read after the queue, so that it is as new as Import promises.
		if k.settings, k.catalog = k.group.Settings(), k.editor.Catalog(); p == nil || k.catalog.SurvivedAt(k.editor.RebuiltAt()) != nil {
			break
		}
		finished, err := im.importSome(p)
		if _, lost := errors.AsType[*strip.UnreadableError](err); finished || lost || errors.Is(err, catalog.ErrSuperseded) {
			im.Withdraw(p)
			p.tally.Accepted -= p.rejoined.count
			p.Ended(p.tally, err)
		} else if err != nil {
			k.health.update(func(h *Health) { h.Importing = err })
			return worked, err
		}
		k.health.update(func(h *Health) { h.Importing = nil })
	}
	return worked, nil
}

// importSome stores the piece's points in one more segment. It reports finished once none are left and all are durable.
func (im *Importer) importSome(p *Piece) (finished bool, err error) {
	k := im.keeper
	switch replaced := k.catalog.Replaced; {
	case p.Recall != nil && p.rejoined.all == nil && len(p.Parts)+len(p.Shared) > 0:
		return false, k.labour(k.uploadPatience(), func(l *objstore.Labour) error { return im.rejoin(l, p) })
	case p.reviewing && len(p.left) > 0:
		return false, im.reviewSome(p)
	case p.reviewing || len(p.Parts) == 0:
		return true, nil
	case p.Replace != 0 && p.Replace < replaced:
		return false, catalog.ErrSuperseded
	case p.Replace > replaced:
		// The number is committed first, so that an older replace cannot change even the points that this one finds equal.
		return false, k.edit(catalog.Edit{Kind: catalog.TakeReplace, Number: p.Replace})
	case len(p.left) == 0:
		// Repeats need a manifest too, since an earlier leader may have stored them and written none.
		_, err = k.publish()
		return err == nil, err
	}
	last := len(p.left) - 1
	var next step
	err = k.labour(k.uploadPatience(), func(l *objstore.Labour) (err error) {
		next, err = im.nextStep(l, p, p.left[last])
		return err
	})
	var found outcome
	switch {
	case err != nil:
		return false, k.blame(objstore.BlameBucket(err), next.old...)
	case next.divide != nil:
		p.divided = point.Span{From: next.divide[0].From, To: next.divide[0].To}
		return false, k.divide(next.divide)
	case next.expired:
		found, err = expire(p, next.staged)
	case next.staged.Points > 0:
		if found, err = next.compare(k.wholeBuckets(next.staged)); err == nil && found.Changed {
			found, err = next.commit()
		}
	}
	if err == nil {
		found.refusals.Accepted = found.Accepted
		p.tally.Add(found.refusals)
		p.left = append(p.left[:last], next.left...)
	}
	return false, err
}

// expire refuses a piece's points whose time has expired since they were staged.
func expire(p *Piece, points strip.Bounds) (found outcome, _ error) {
	clash := func(meter []byte, time int64) {
		found.refusals.RefuseAt(meter, []int64{time}, point.TooOld, ExpiredCause)
	}
	err := block.Each(strip.Merge(p.Parts, points.Selector(), clash), func(c *block.Columns) error {
		found.refuseAt(c.Meter, c.Times, p.rejoined.added, point.TooOld, ExpiredCause)
		return nil
	})
	return found, err
}
