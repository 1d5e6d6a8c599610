package cold

import (
	"maps"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

// A cutover inside a bucket leaves a meter's summary in parts, which several groups have. Before any of them stores a piece, each
// reviews its part of such buckets. A part that would refuse its new points, or has points and gets none, vetoes the whole bucket.

const vetoedCause = "the cold bucket has readings that these points lack or contradict; to change it, replace all of its points, or delete it first"

// Shared has the meters, in order, whose buckets a group shares with others. Its keys are the buckets' starts.
type Shared map[int64][]string

// Vetoes has some of the meters of a Shared.
type Vetoes map[int64]point.KeyRanges

// exactVetoes is how many meters a review names. A further one widens the range of the one before, and so vetoes those in between too.
const exactVetoes = 10_000

// selectors returns one for each bucket's time, in order.
func (s Shared) selectors(bucket int64) (all []point.Selector) {
	for _, start := range slices.Sorted(maps.Keys(s)) {
		meters := s[start]
		keys := point.KeyRange{Start: meters[0], End: point.MeterRange(meters[len(meters)-1]).End}
		all = append(all, point.Selector{Keys: keys, Meters: meters, From: start, To: start + bucket})
	}
	return all
}

// under returns the time of each meter's buckets that have a veto.
func (s Shared) under(vetoes Vetoes, bucket int64) map[string][]point.Span {
	spans := map[string][]point.Span{}
	for _, sel := range s.selectors(bucket) {
		for _, meter := range sel.Meters {
			if vetoes[sel.From].Contains([]byte(meter)) {
				spans[meter] = append(spans[meter], point.Span{From: sel.From, To: sel.To})
			}
		}
	}
	return spans
}

// reviewSome adds the vetoes of one more bucket's time to a piece that is under review.
func (im *Importer) reviewSome(p *Piece) error {
	k, sel := im.keeper, p.left[len(p.left)-1]
	r := &revision{keeper: k, catalog: k.catalog, piece: p, staged: strip.Bounds{Keys: sel.Keys, From: sel.From, To: sel.To}}
	for _, s := range k.catalog.Segments {
		if sel.Overlaps(s.From, s.To) && sel.Touches(s.Keys()) {
			r.old = append(r.old, s)
		}
	}
	var vetoes point.KeyRanges
	err := k.labour(k.uploadPatience(), func(l *objstore.Labour) error {
		return r.rules(l, func(meter []byte, _ point.Span, _ []int64, _ string) {
			keys := point.MeterRange(string(meter))
			switch _, shared := slices.BinarySearch(sel.Meters, keys.Start); {
			case !shared:
			case len(vetoes) > 0 && p.named+len(vetoes) >= exactVetoes:
				vetoes[len(vetoes)-1].End = keys.End
			default:
				vetoes = append(vetoes, keys)
			}
		}).Review(k.storedIn(l, r.old, sel), r.newPoints(l, new(outcome)))
	})
	if err != nil {
		return k.blame(objstore.BlameBucket(err), r.old...)
	}
	p.Vetoes[sel.From], p.named, p.left = vetoes, p.named+len(vetoes), p.left[:len(p.left)-1]
	return nil
}
