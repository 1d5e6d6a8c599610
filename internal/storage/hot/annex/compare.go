package annex

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// A comparison or a merge gives way to other work after pauseRows. Finding and decoding a piece counts for pieceWork of those.
const pauseRows, pieceWork = 1 << 10, 16

// A Closed is what one snapshot of a group holds of its closed time.
type Closed struct {
	Catalog *catalog.Catalog
	Floor   int64
	// Fields is at least as many as any of its points has.
	Fields  int
	OnTime  []Source
	Annexes *Version
	// SilentFrom sets, for each of at most siftGroup points, a time from which on the window has never had a point of its meter. It reports
	// whether it could. It may be nil.
	SilentFrom func(points *batch.Points, times []int64) bool
}

// A Batch is some late points, and what judging them needs.
type Batch struct {
	Points  *batch.Points
	Origins []Origin // of the points; nil if all are ordinary writes
	// History has, for the points of a replace, a change with only its note and whether it is uncertain. For a salvaged point it has a change that is to be stored in
	// the point's place.
	History  []*trail.Change
	Outcomes []point.Outcome
	Now      int64      // cluster time
	Known    *Vacancies // may be nil
	Job      *admit.Job
	// Ahead holds the annexes, made by Of, of the postings that have been proposed and may not have been applied yet, in order.
	Ahead []*File
	// LastAttempt dates every point as a late one, so that the posting is not void if the floor passes one on its way.
	LastAttempt bool
}

// Compare sets the outcome of each point, as if they came one after the other: Stored, Repeat or Conflict. One whose time is cold or
// shut is TooOld, and one that lacks a claim which it needs is Unavailable. It returns the posting that makes the Stored ones true, or nil if
// there are none. The outcomes hold once that has taken effect or, if there is none, once all the postings ahead have.
func (g Closed) Compare(b Batch) (*entry.Posting, error) {
	if slices.ContainsFunc(b.Origins, func(o Origin) bool { return o.Version.Replaces() }) {
		b.Known = nil // It takes stored values for final. It will forget them at the next batch, since it has missed this posting.
	}
	// A later row of a point stands for the earlier ones. So it needs a column for each of their fields, and the sources are in order of posting.
	expected, files := g.after(b.Ahead)
	sources, known := slices.Clip(g.OnTime), cmp.Or(b.Known, NewVacancies(0))
	known.follow(expected, g.Floor)
	for _, f := range files {
		s := SourceOf(f.points)
		s.filter, s.seen = known.filters.of(f), f.PostedFrom > known.seenAfter
		sources = append(sources, s)
	}
	known.filters.dropUnused()
	sifted := sieves.Get().(*sieve)
	defer sieves.Put(sifted)
	sifted.sift(&g, &b, known)
	c := newComparison(b.Points, sifted, max(g.Fields, b.Points.Fields, mostFields(files)), b.Job)
	if err := c.lookUp(sources, known, sifted.vacancies, g.Floor); err != nil {
		return nil, err
	}
	edited, err := c.lookUpEdits(&g.Catalog.Edited, files)
	if err != nil {
		return nil, err
	}
	posting, body, err := c.decide(&b, sifted, edited, g.dating(&b, expected))
	if posting != nil {
		posting.After = expected.Postings
		posting.Posted = justAfter(max(b.Now-1, g.Floor-1, posting.Date-1, body.To-1, expected.Posted))
		known.postings = describe(*posting, body).Chain(posting.After)
	}
	return posting, err
}

// after returns the catalog and the annexes that the group will have once it has applied some postings. Those that it has applied
// already, and those that will be void, change nothing.
func (g Closed) after(postings []*File) (*catalog.Catalog, []*File) {
	expected, files := g.Catalog, slices.Clip(g.Annexes.Files)
	for _, f := range postings {
		if next, void := expected.Post(f.Annex, f.after, g.Floor); void == nil {
			expected, files = next, append(files, f)
		}
	}
	return expected, files
}

// mostFields returns how many fields the widest of some annexes has.
func mostFields(files []*File) (fields int) {
	for _, f := range files {
		fields = max(fields, f.Fields())
	}
	return fields
}

// comparison is the state of Compare for the points that are not plain.
type comparison struct {
	points *batch.Points // a copy of those to judge, in order of meter, time and place
	places []int32       // of those in their batch
	fields int
	job    *admit.Job

	// The distinct points are numbered in that order. Those of meter m are from starts[m] up to starts[m+1].
	meters    []string
	hashes    []uint64 // of the meters
	starts    []int
	times     []int64
	firsts    []int         // where the points of each meter begin, and where those of the last end
	stored    []point.Value // what the group has of each, a row after a row
	under     []uint32      // the partition of each
	found     []int         // by meter, how many of its points are stored
	seenBelow []int64       // by meter, that of its vacancy before this batch
}

func newComparison(all *batch.Points, sifted *sieve, fields int, job *admit.Job) *comparison {
	places, points := sifted.others, new(batch.Points)
	sifted.sortPlaces(all, places)
	job.Yield()
	pickPoints(points, all, places)
	c := &comparison{points: points, fields: fields, job: job, places: places}
	most := len(places) + 1
	c.meters, c.hashes, c.starts, c.firsts = make([]string, 0, most), make([]uint64, 0, most), make([]int, 0, most), make([]int, 0, most)
	c.times, c.under = make([]int64, 0, most), make([]uint32, 0, most)
	ids := string(points.IDs)
	for at, time := range points.Times {
		if id := points.Meter(at); at == 0 || !bytes.Equal(id, points.Meter(at-1)) {
			end := int(points.IDEnds[at])
			c.meters, c.starts, c.firsts = append(c.meters, ids[end-len(id):end]), append(c.starts, len(c.times)), append(c.firsts, at)
			c.hashes = append(c.hashes, xxhash.Sum64(id))
		} else if c.times[len(c.times)-1] == time {
			continue
		}
		c.times, c.under = append(c.times, time), append(c.under, points.Partitions[at])
	}
	c.starts, c.stored = append(c.starts, len(c.times)), slices.Repeat([]point.Value{point.Missing}, len(c.times)*fields)
	c.firsts = append(c.firsts, len(places))
	return c
}

func (c *comparison) row(n int) []point.Value { return c.stored[n*c.fields:][:c.fields] }

func (c *comparison) timesOf(m int) []int64 { return c.times[c.starts[m]:c.starts[m+1]] }

// decide sets the outcomes, and returns a posting of the rows that they change and of the plain points, or nil. It also describes the posting's body.
func (c *comparison) decide(b *Batch, sifted *sieve, edited []editState, dates dating) (*entry.Posting, block.Info, error) {
	body, plain := &sifted.body, sifted.sortPlain(b)
	body.Reset()
	w := newRowWriter(body, c.fields, int64(len(c.times)+plain.Len()))
	w.file.Link()
	w.file.WithoutGuides() // A posting is small, and is soon merged.
	if 2*(len(c.meters)+sifted.plainMeters) > len(c.times)+plain.Len() {
		w.file.WithoutTotals() // Its rows are mostly lone, and such rows seldom share enough cells.
	}
	origins, changes := make([]Origin, len(c.places)), recorder{given: b.History}
	for at, i := range c.places {
		origins[at] = b.origin(int(i))
	}
	for m := range c.meters {
		at := c.firsts[m]
		id := c.points.Meter(at)
		plain.writeBelow(id, w, &dates, c.job)
		for n := c.starts[m]; n < c.starts[m+1]; n++ {
			row := c.row(n)
			prior, state := fieldsOf(row), editState{}
			if edited != nil {
				state = edited[n].begin(row)
			}
			changed := false
			for ; at < c.firsts[m+1] && c.points.Times[at] == c.times[n]; at++ {
				var outcome point.Outcome
				if origin := origins[at]; origin.History == 0 {
					outcome = state.take(row, c.points.ValuesOf(at), origin)
				} else {
					outcome = changes.take(&state, trail.Position{Meter: c.meters[m], Time: c.times[n]}, row, c.points.ValuesOf(at), origin)
				}
				b.Outcomes[c.places[at]], changed = outcome, changed || outcome == point.Stored
			}
			if changed {
				posted, ordinary := dates.column(c.times[n], prior, state), prior == 0 && state.version == point.Version{}
				if lone := ordinary && len(c.timesOf(m)) == 1; !lone || !w.addLone(id, c.under[n], c.times[n], row, posted) {
					w.addPoint(id, c.under[n], c.times[n], row, fieldsOf(row), prior, state.version, posted)
				}
			}
			if n%pauseRows == 0 {
				c.job.Yield()
			}
		}
	}
	plain.writeBelow(nil, w, &dates, c.job)
	info, err := w.close()
	if err == nil {
		err = changes.appendTo(body)
	}
	if err != nil || w.points+w.amends == 0 {
		return nil, info, err
	}
	return &entry.Posting{Date: dates.date, PunctualFrom: dates.punctualFrom, Points: w.points, Amends: w.amends, Body: bytes.Clone(body.Bytes())}, info, nil
}

func fieldsOf(row []point.Value) (set point.FieldSet) {
	for field, value := range row {
		if value != point.Missing {
			set = set.With(field)
		}
	}
	return set
}
