package cold

import (
	"bytes"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

// A bucket may go cold between two requests of a piece, or two attempts at one. The first one's points were then posted, and only the
// second one's are staged. So that the bucket is judged whole, the posted points rejoin the staged ones. No refusal names them.

// A Recall visits, in order, the selected points that the group's annexes have from one edit. Unlike a leader's copies, those outlast the
// leader. But they lack the points that the edit found stored already, and those whose posted time has gone cold.
type Recall func(point.Selector, *admit.Job, func(*block.Columns) error) error

// maxRejoined bounds the points that do, and so their memory. A bucket that lacks some is refused.
const maxRejoined = 1 << 21

// timestamps has some of each meter's, in order.
type timestamps map[string][]int64

func (t timestamps) within(meter []byte, span point.Span) []int64 {
	from, to := strip.Between(t[string(meter)], span.From, span.To)
	return t[string(meter)][from:to]
}

func (t timestamps) has(meter []byte, time int64) bool {
	_, found := slices.BinarySearch(t[string(meter)], time)
	return found
}

func (t timestamps) add(meter []byte, times ...int64) {
	t[string(meter)] = append(t[string(meter)], times...)
}

// rejoined is all of a piece's posted points in the buckets of its staged ones, and in shared ones.
type rejoined struct {
	// So many of them, added, were not staged too. standing has those, and the ones that were staged again with no other value.
	all, added, standing timestamps
	count                int64
	// forgetful is set if the edit is so old that the annexes may lack some of its postings.
	forgetful bool
}

// rejoin adds those to the piece's parts.
func (im *Importer) rejoin(l *objstore.Labour, p *Piece) error {
	k := im.keeper
	bounds, err := strip.Survey(p.Parts, point.Selector{From: math.MinInt64, To: math.MaxInt64}, l.Job.Yield)
	for _, sel := range p.Shared.selectors(im.bucket()) {
		bounds.Add(strip.Bounds{Keys: sel.Keys, From: sel.From, To: sel.To, Points: 1})
	}
	if err != nil {
		return err
	}
	sel := k.wholeBuckets(bounds)
	sel.To = min(sel.To, k.catalog.Below)
	scan := func(parts ...strip.Part) point.Cursor[block.Columns] {
		return objstore.Yielding(strip.Merge(parts, sel, func([]byte, int64) {}), l.Job)
	}
	codec, strips := new(strip.Codec), []byte(nil)
	if err := p.Recall(sel, l.Job, p.beside(scan(p.Parts...), im.bucket(), func(posted *block.Columns, row int, _ *block.Columns) {
		strips = codec.Append(strips, posted, row, row+1)
	})); err != nil {
		return err
	}
	recalled, err := p.File.Write(strips)
	if err != nil {
		return err
	}
	found := rejoined{all: timestamps{}, added: timestamps{}, standing: timestamps{}}
	found.forgetful, strips = p.PostedFrom < k.editor.Catalog().Below, nil
	if err := block.Each(scan(append(slices.Clip(p.Posted), recalled)...), p.beside(scan(p.Parts...), im.bucket(),
		func(posted *block.Columns, row int, staged *block.Columns) {
			if found.take(posted, row, staged) {
				strips = codec.Append(strips, posted, row, row+1)
			}
		})); err != nil {
		return err
	}
	part, err := p.File.Write(strips)
	if err == nil {
		p.rejoined = found
	}
	if len(part) > 0 {
		p.Parts = append(p.Parts, part)
	}
	return err
}

// beside returns a function that takes posted points in order. It visits each one whose bucket is shared or has staged points, with those.
func (p *Piece) beside(
	parts point.Cursor[block.Columns], width int64, visit func(posted *block.Columns, row int, staged *block.Columns),
) func(*block.Columns) error {
	var bucket strip.Tail
	var staged block.Columns
	var shared bool
	all, room := &reading{source: parts}, maxRejoined
	return func(posted *block.Columns) (err error) {
		for row := 0; row < len(posted.Times) && room > 0 && err == nil; row++ {
			if time := posted.Times[row]; !bucket.Has(posted.Meter, time) {
				bucket.Set(posted.Meter, time, width)
				_, shared = slices.BinarySearch(p.Shared[bucket.Last+1-width], string(posted.Meter))
				err = all.upTo(posted.Meter, bucket.Last+1-width, bucket.Last+1, &staged)
				room -= len(staged.Times)
			}
			if len(staged.Times) > 0 || shared {
				visit(posted, row, &staged)
				room--
			}
		}
		return err
	}
}

// upTo moves on to a meter's time end, and copies its points from start on that it has passed.
func (r *reading) upTo(meter []byte, start, end int64, into *block.Columns) error {
	for into.Times = into.Times[:0]; ; {
		if _, err := r.fill(); err != nil || r.piece == nil {
			return err
		}
		switch order := bytes.Compare(r.piece.Meter, meter); {
		case order < 0:
			r.at = len(r.piece.Times)
		case order > 0 || r.before(end) == 0:
			return nil
		case r.before(start) > 0:
			r.at += r.before(start)
		default:
			rows := r.before(end)
			into.Extend(&r.take(rows).Points, 0, rows)
		}
	}
}

// take adds the next posted point, given the staged ones of its bucket. It reports whether those lack it.
func (r *rejoined) take(posted *block.Columns, row int, staged *block.Columns) (added bool) {
	meter, time := posted.Meter, posted.Times[row]
	r.all.add(meter, time)
	at, again := slices.BinarySearch(staged.Times, time)
	if again {
		for field := range staged.Fields.All() {
			if value := valueOf(staged, field, at); value != point.Missing && value != valueOf(posted, field, row) {
				return false
			}
		}
	} else {
		r.added.add(meter, time)
		r.count++
	}
	r.standing.add(meter, time)
	return !again
}

// refuseAt refuses a meter's points at some times, but for those that are spared. These count as accepted.
func (found *outcome) refuseAt(meter []byte, times []int64, spared timestamps, reason point.Outcome, cause string) {
	for len(times) > 0 {
		run := slices.IndexFunc(times, func(time int64) bool { return spared.has(meter, time) })
		if run == 0 {
			found.Accepted, times = found.Accepted+1, times[1:]
			continue
		} else if run < 0 {
			run = len(times)
		}
		found.refusals.RefuseAt(meter, times[:run], reason, cause)
		times = times[run:]
	}
}

// refuseBucket refuses the new points of a bucket, but for those that stand.
func (r *revision) refuseBucket(found *outcome, meter []byte, bucket point.Span, times []int64, cause string) {
	switch posted := &r.piece.rejoined; {
	case posted.forgetful:
		// A wider span might have a point that the piece has stored as hot.
		for one := range slices.Chunk(times, 1) {
			found.refuseAt(meter, one, posted.standing, point.Conflict, cause)
		}
	case len(posted.standing.within(meter, bucket)) > 0:
		found.refuseAt(meter, times, posted.standing, point.Conflict, cause)
	default:
		found.refusals.Refuse(strip.Refusal{Reason: point.Conflict, Cause: cause, Meter: string(meter), Span: bucket, Points: int64(len(times))})
	}
}
