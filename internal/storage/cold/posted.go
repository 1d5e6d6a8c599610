package cold

import (
	"bytes"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

// A bucket may go cold between two requests of a piece. The first one's points were then posted, and only the second one's are staged.
// So that the bucket is judged whole, the posted points rejoin the staged ones. No tally counts them again.

// maxRejoined bounds the points that do, and so their memory. A bucket that lacks some is refused.
const maxRejoined = 1 << 20

// timestamps has some of each meter's, in order.
type timestamps map[string][]int64

func (t timestamps) within(meter []byte, span point.Span) []int64 {
	from, to := strip.Between(t[string(meter)], span.From, span.To)
	return t[string(meter)][from:to]
}

// rejoined is a piece's posted points in the buckets of its staged ones, and in shared ones. So many of them, added, were not staged too.
type rejoined struct {
	all, added timestamps
	count      int64
}

// rejoin adds those to the piece's parts.
func (im *Importer) rejoin(l *objstore.Labour, p *Piece) error {
	k := im.keeper
	found, strips, room := &rejoined{all: timestamps{}, added: timestamps{}}, []byte(nil), maxRejoined
	bounds, err := strip.Survey(p.Posted, point.Selector{From: math.MinInt64, To: k.catalog.Below}, l.Job.Yield)
	if err != nil {
		return err
	} else if bounds.Points == 0 {
		p.rejoined = found
		return nil
	}
	scan := func(parts []strip.Part) point.Cursor[block.Columns] {
		return objstore.Yielding(strip.Merge(parts, k.wholeBuckets(bounds), func([]byte, int64) {}), l.Job)
	}
	var bucket strip.Tail
	var beside []int64
	var shared bool
	staged, codec, width := &reading{source: scan(p.Parts)}, new(strip.Codec), int64(k.settings.ColdBucket)
	err = block.Each(scan(p.Posted), func(posted *block.Columns) (err error) {
		for row := 0; row < len(posted.Times) && room > 0 && err == nil; row++ {
			time := posted.Times[row]
			if !bucket.Has(posted.Meter, time) {
				bucket.Set(posted.Meter, time, width)
				_, shared = slices.BinarySearch(p.Shared[bucket.Last+1-width], string(posted.Meter))
				beside, err = staged.timesUpTo(posted.Meter, bucket.Last+1-width, bucket.Last+1)
			}
			if len(beside) == 0 && !shared {
				continue
			}
			meter := string(posted.Meter)
			found.all[meter], room = append(found.all[meter], time), room-1
			if _, again := slices.BinarySearch(beside, time); !again {
				found.added[meter], found.count = append(found.added[meter], time), found.count+1
				strips = codec.Append(strips, posted, row, row+1)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	part, err := p.File.Write(strips)
	if err == nil {
		p.Parts, p.rejoined = append(p.Parts, part), found
	}
	return err
}

// timesUpTo moves on to a meter's time end, and returns its timestamps from start on that it has passed.
func (r *reading) timesUpTo(meter []byte, start, end int64) (times []int64, _ error) {
	for {
		if _, err := r.fill(); err != nil || r.piece == nil {
			return times, err
		}
		switch order := bytes.Compare(r.piece.Meter, meter); {
		case order < 0:
			r.at = len(r.piece.Times)
		case order > 0 || r.before(end) == 0:
			return times, nil
		default:
			times = append(times, r.times()[r.before(start):r.before(end)]...)
			r.at += r.before(end)
		}
	}
}

// refuse adds a refusal to an outcome, less the posted points that it covers.
func (p *Piece) refuse(found *outcome, refusal strip.Refusal) {
	if p.rejoined != nil {
		added := int64(len(p.rejoined.added.within([]byte(refusal.Meter), refusal.Span)))
		refusal.Points, found.Accepted = refusal.Points-added, found.Accepted+added
	}
	if refusal.Points > 0 {
		found.refusals.Refuse(refusal)
	}
}

func (p *Piece) posted(meter []byte, bucket point.Span) []int64 {
	if p.rejoined == nil {
		return nil
	}
	return p.rejoined.all.within(meter, bucket)
}
