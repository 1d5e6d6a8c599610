package summary

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// A Revision adds points to stored summaries, and takes erased buckets out. One meter's bucket is its unit, since a summary cannot
// be taken apart.
type Revision struct {
	Bucket int64
	// Kinds and Bare are as in a Writer.
	Kinds []point.FieldKind
	Bare  bool
	// Replace lets the new points of a bucket take the place of its stored ones.
	Replace bool
	// Erased returns the spans, in order and of whole buckets, in which a meter's stored rows are dropped.
	Erased func(meter []byte) []point.Span
	// Posted returns the timestamps of those new points of a bucket that their sender had stored while it was hot.
	Posted func(meter []byte, bucket point.Span) []int64
	// Forgetful is set if Posted may lack some. Any stored points that are among the new ones then count as the sender's.
	Forgetful bool
	// AssumeRepeats lets equal figures stand in for the timestamps of a bucket that has none.
	AssumeRepeats bool
	// Refuse is told of each bucket whose new points are left out, with their timestamps.
	Refuse func(meter []byte, bucket point.Span, times []int64, cause string)
	// Note, if set, is told of the result's rows in order, and whether they differ from the stored ones.
	Note func(meter []byte, times []int64, changed bool)
	// Record, if set, is told in order of each bucket that changes, with no note. Apply then goes on to the end, even with no Writer.
	Record func(*trail.Change)
	// Pause is called after each stored chunk.
	Pause func()
	// EnoughRows, unless it is 0, ends a revision with no new points at the first meter after the Writer has so many rows.
	EnoughRows int64
}

// Tally says what a revision has done so far.
type Tally struct {
	// Accepted counts the new points that the result holds, with those that were there already.
	Accepted int64
	// Gained is how many more points the result has than were stored. It may be negative.
	Gained int64
	// Changed is set if the result differs from what was stored.
	Changed bool
	// Rest is the meter at which it ended early, or "".
	Rest string
}

// Stored is the summaries that a Revision starts from.
type Stored struct {
	// next returns a nil table at the end. It also gives the table's chunk, if the Writer can copy that.
	next  func(*Writer) (meter, chunk []byte, _ *table, _ error)
	close func()
}

// StoredIn is the selected rows of some windows, which are as for Scan.
func StoredIn(windows [][]Source, sel point.Selector, ahead ReadAhead) Stored {
	sel.Flows = true
	s, c := newChunkScan(windows, sel, ahead), codecs.Get().(*codec)
	next := func(w *Writer) (meter, chunk []byte, t *table, _ error) {
		r, l, err := s.next()
		if r == nil {
			return nil, nil, nil, err
		}
		if w != nil && w.canCopyFrom(l.file) && sel.From <= l.file.From && l.file.To <= sel.To {
			chunk = r.chunk
		}
		t, err = l.decode(c, r)
		return r.meter, chunk, t, err
	}
	return Stored{next, func() {
		s.close()
		codecs.Put(c)
	}}
}

// StoredAs is the rows of a cursor that yields the parts of each bucket together.
func StoredAs(pieces point.Cursor[point.Summaries]) Stored {
	t := new(table)
	return Stored{close: pieces.Close, next: func(*Writer) (meter, chunk []byte, _ *table, _ error) {
		piece, err := pieces.Next()
		if piece == nil {
			return nil, nil, nil, err
		}
		t.load(piece, 0, len(piece.Times))
		return piece.Meter, nil, t, nil
	}}
}

// errChanged ends a revision that writes nothing.
var errChanged = errors.New("the revision changes something")

// Apply adds the result to w, and closes both sources. Given no Writer it stops at the first change, and the Tally is then incomplete.
func (r *Revision) Apply(w *Writer, stored Stored, points point.Cursor[block.Columns], tally *Tally) error {
	return (&reviser{Revision: r, Tally: tally, writer: w, stored: stored}).run(points)
}

// Review changes nothing, and tells Refuse of all the buckets that Apply would. It also tells it of each stored bucket for which there
// is no new point. It closes both sources.
func (r *Revision) Review(stored Stored, points point.Cursor[block.Columns]) error {
	return (&reviser{Revision: r, Tally: new(Tally), reviewing: true, stored: stored}).run(points)
}

func (v *reviser) run(points point.Cursor[block.Columns]) error {
	defer v.stored.close()
	s := newSummarizer(v.Bucket, v.Kinds, v.Bare)
	v.judge.Revision, s.source = v.Revision, &v.judge.source
	err := s.summarize(points, v.add)
	if err == nil {
		err = v.keepBefore(nil, 0)
	}
	if errors.Is(err, errChanged) {
		return nil
	}
	return err
}

// rows is those of a table from index from up to to.
type rows struct {
	*table
	from, to int
}

var noRows = rows{table: new(table)}

// before returns the rows that are stored under an earlier time.
func (r rows) before(time int64) rows {
	n, _ := slices.BinarySearch(r.times[r.from:r.to], time)
	return rows{r.table, r.from, r.from + n}
}

// start returns where the first row's bucket begins.
func (r rows) start() int64 {
	start, _ := block.PartAt(r.times[r.from])
	return start
}

func (r rows) firstBucket() rows {
	to := r.from + 1
	for to < r.to && r.times[to]-r.times[r.from] <= int64(block.LastPiece) {
		to++
	}
	return rows{r.table, r.from, to}
}

func (r rows) points() int64 { return addUp(r.counts[r.from:r.to]) }

type reviser struct {
	*Revision
	*Tally
	writer    *Writer // may be nil
	reviewing bool
	stored    Stored

	// old is what remains of the last stored table, which is of the meter. chunk is all of that table, or nil.
	meter, chunk []byte
	old          rows
	erased       []point.Span
	ended        bool
	lastMeter    []byte

	judge judge
}

// advance moves on to the next stored row that is not erased, unless it is at one.
func (v *reviser) advance() (err error) {
	for !v.ended {
		switch {
		case v.old.from == v.old.to:
			var t *table
			if v.meter, v.chunk, t, err = v.stored.next(v.writer); t == nil {
				v.ended = true
				return err
			}
			if !bytes.Equal(v.meter, v.lastMeter) && v.EnoughRows > 0 && v.writer.Rows() >= v.EnoughRows {
				v.Rest, v.ended = string(v.meter), true
				return nil
			}
			v.lastMeter = append(v.lastMeter[:0], v.meter...)
			v.old, v.erased = rows{t, 0, len(t.times)}, v.Erased(v.meter)
			v.Pause()
		case len(v.erased) > 0 && v.erased[0].From <= v.old.times[v.old.from]:
			gone := v.old.before(v.erased[0].To)
			v.Gained, v.Changed = v.Gained-gone.points(), v.Changed || gone.to > gone.from
			v.old.from, v.erased = gone.to, v.erased[1:]
		default:
			return nil
		}
	}
	return nil
}

// failure returns why the revision cannot or need not go on.
func (v *reviser) failure() error {
	if v.writer != nil {
		return v.writer.err
	} else if v.Changed && !v.reviewing && v.Record == nil {
		return errChanged
	}
	return nil
}

// keepBefore writes the stored rows that come before a meter's time. A nil meter follows all others.
func (v *reviser) keepBefore(meter []byte, time int64) error {
	for {
		if err := cmp.Or(v.advance(), v.failure()); err != nil || v.ended {
			return err
		}
		kept := v.old
		if order := bytes.Compare(v.meter, meter); order > 0 && meter != nil || order == 0 && kept.times[kept.from] >= time {
			return nil
		} else if order == 0 {
			kept = kept.before(time)
		}
		if len(v.erased) > 0 {
			kept = kept.before(v.erased[0].From)
		}
		switch {
		case v.reviewing:
			kept = kept.firstBucket()
			v.Refuse(v.meter, point.Span{From: kept.start(), To: kept.start() + v.Bucket}, nil, fewerPoints)
		case v.chunk != nil && kept.to-kept.from == len(kept.times):
			v.writer.copyChunk(v.meter, v.chunk, kept.table)
		default:
			v.write(v.meter, kept)
		}
		v.note(v.meter, kept, false)
		v.old.from = kept.to
	}
}

func (v *reviser) note(meter []byte, r rows, changed bool) {
	if v.Note != nil && r.from < r.to {
		v.Note(meter, r.times[r.from:r.to], changed)
	}
}

// record tells Record of each bucket of some new rows. Unless the old rows are none, both are of one bucket.
func (v *reviser) record(meter []byte, old, fresh rows) {
	for v.Record != nil && fresh.from < fresh.to {
		now := fresh.firstBucket()
		change := &trail.Change{Position: trail.Position{Meter: string(meter), Time: now.start()}, End: now.start() + v.Bucket}
		for field := range (old.valued() | now.valued()).All() {
			was, is := old.figures(field), now.figures(field)
			// Values that have only changed places leave the totals as they were.
			if was != is || sameParts(old, now) && showsOtherValues(old, now, field) || v.judge.contradicts(old, field) {
				change.Fields = append(change.Fields, trail.Field{Index: field, Old: was, New: is})
			}
		}
		v.Record(change)
		fresh.from = now.to
	}
}

func (r rows) figures(field int) trail.Figures {
	if t := r.total(field); t.count > 0 {
		return trail.Figures{Count: t.count, Min: t.least, Max: t.greatest, Sum: t.sum}
	}
	return trail.Figures{}
}

func (v *reviser) write(meter []byte, r rows) {
	switch w := v.writer; {
	case w == nil:
	case r.to-r.from == len(r.times):
		w.addTable(meter, r.table)
	default:
		w.loaded.reset()
		w.loaded.extend(r.table, r.from, r.to)
		w.addTable(meter, &w.loaded)
	}
}

// add takes some of a meter's new buckets.
func (v *reviser) add(meter []byte, buckets *table) error {
	for fresh := (rows{buckets, 0, len(buckets.times)}); fresh.from < fresh.to; {
		if err := v.keepBefore(meter, fresh.start()); err != nil {
			return err
		}
		taken := fresh
		switch shared := !v.ended && bytes.Equal(v.meter, meter); {
		case shared && v.old.start() == fresh.start():
			old := v.old.firstBucket()
			taken, v.old.from = fresh.firstBucket(), old.to
			result := v.resolve(meter, old, taken)
			v.note(meter, result, result != old)
			if result != old {
				v.record(meter, old, result)
			}
			v.write(meter, result)
		case shared:
			taken = fresh.before(v.old.start())
			fallthrough
		default:
			points := taken.points()
			v.Accepted, v.Gained, v.Changed = v.Accepted+points, v.Gained+points, true
			v.note(meter, taken, true)
			v.record(meter, noRows, taken)
			v.write(meter, taken)
		}
		fresh.from = taken.to
	}
	return v.failure()
}

// resolve returns what a bucket holds that has both stored and new rows.
func (v *reviser) resolve(meter []byte, old, fresh rows) rows {
	bucket := point.Span{From: old.start(), To: old.start() + v.Bucket}
	result, refusal := v.judge.decide(old, fresh, v.Posted(meter, bucket))
	if refusal != "" {
		from, to := v.judge.source.between(bucket.From, bucket.To)
		v.Refuse(meter, bucket, v.judge.source.Times[from:to], refusal)
		return old
	}
	v.Accepted, v.Gained, v.Changed = v.Accepted+fresh.points(), v.Gained+result.points()-old.points(), v.Changed || result != old
	return result
}
