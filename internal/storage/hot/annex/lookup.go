package annex

import (
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
)

// One scan has one span of time for all its meters. In a file with over deepRows for each meter, which take several chunks, it therefore
// takes only meters whose times lie within scanSlack of each other.
const deepRows, scanSlack = 160, int64(30 * time.Minute)

// A Source has some of a group's points, all stamped in [From, To).
type Source struct {
	From, To int64
	Scan     func(point.Selector) cursor

	deep   bool
	filter *filter // may be nil
	seen   bool    // the Vacancies have seen its rows
}

// SourceOf returns the Source of a file.
func SourceOf(file *block.Reader[point.Series]) Source {
	info := file.Info()
	return Source{From: info.From, To: info.To, Scan: file.Scan, deep: file.Meters() > 0 && info.Rows > deepRows*file.Meters()}
}

// lookUp finds what the group has of the points, and brings the vacancies up to date as if all were stored. It is given the number of the
// vacancy for each place of the batch.
func (c *comparison) lookUp(sources []Source, known *Vacancies, numbers []uint32, floor int64) error {
	var unknown, inOrder []int
	c.seenBelow = make([]int64, len(c.meters))
	// A meter has a step only if it is to get a new expectation.
	vacancies, steps := make([]*vacancy, len(c.meters)), make([]int64, len(c.meters))
	for m := range vacancies {
		vacancies[m] = known.at(numbers[c.places[c.firsts[m]]])
	}
	for m, v := range vacancies {
		times := c.timesOf(m)
		first, last := times[0], times[len(times)-1]
		if v.marks&missed != 0 && !c.takeExpected(m, known.expected(v)) {
			if unknown = append(unknown, m); v.last < first && first < v.last+inOrderGap {
				if inOrder = append(inOrder, m); v.repeated && known.expectAnew(v) {
					steps[m] = (last - v.last) / int64(len(times))
				}
			}
		}
		c.seenBelow[m], v.marks = v.seenBelow, 0
		v.see(last)
	}
	err := c.findStored(sources, unknown, steps, func(m int, later *point.Series) {
		known.expected(vacancies[m]).learn(later, vacancies[m].last, steps[m])
	})
	if err != nil {
		return err
	}
	for _, m := range unknown {
		vacancies[m].repeated = fieldsOf(c.row(c.starts[m+1]-1)) != 0
	}
	// A meter whose last point is stored is probably sending its backlog again, and has no vacancy.
	return c.findVacancies(sources, slices.DeleteFunc(inOrder, func(m int) bool { return vacancies[m].repeated }), vacancies, floor)
}

// findStored takes the stored rows of some meters' points. A repeat mostly follows soon, so its search ends in one of the last postings.
// For a meter with a step it also passes on the rows that follow those.
func (c *comparison) findStored(sources []Source, meters []int, steps []int64, learn func(m int, rows *point.Series)) error {
	c.found = make([]int, len(c.meters))
	return c.search(sources, meters, 0, func(m int, s *Source) (from, to int64) {
		times := c.timesOf(m)
		if steps[m] > 0 {
			return max(times[0], s.From), min(times[len(times)-1]+(expectedRows+1)*steps[m], s.To)
		}
		if c.found[m] == len(times) {
			return 0, 0
		}
		first, _ := slices.BinarySearch(times, s.From)
		if end, _ := slices.BinarySearch(times, s.To); first < end && s.filter.admits(c.hashes[m], times[first:end]) {
			return times[first], times[end-1] + 1
		}
		return 0, 0
	}, func(m int, series *point.Series) bool {
		if steps[m] > 0 {
			learn(m, series)
		}
		return c.take(m, series) || steps[m] > 0
	})
}

// findVacancies looks for the next stored point of some meters.
func (c *comparison) findVacancies(sources []Source, meters []int, vacancies []*vacancy, floor int64) error {
	until := make([]int64, len(c.meters))
	for _, m := range meters {
		until[m] = min(floor, vacancies[m].last+lookAhead)
	}
	sources = slices.Clone(sources)
	for i := range sources {
		sources[i].filter = nil // A filter knows of single points only.
	}
	err := c.search(sources, meters, point.AllFields, func(m int, s *Source) (from, to int64) {
		return max(vacancies[m].last+1, s.From), min(until[m], s.To)
	}, func(m int, series *point.Series) bool {
		if next, _ := slices.BinarySearch(series.Times, vacancies[m].last+1); next < len(series.Times) {
			until[m] = min(until[m], series.Times[next])
		}
		return true
	})
	for i := 0; i < len(meters) && err == nil; i++ {
		v := vacancies[meters[i]]
		v.gap = gap{top: v.last, until: until[meters[i]]}
	}
	return err
}

// A taker gets some rows of the meter with a number, and reports whether they were of use.
type taker func(m int, rows *point.Series) (used bool)

// search passes on the rows of some meters, given by their rising numbers, from the last source to the first. wanted returns the time
// for which a meter needs a source. A source is asked only for the meters that do, so one old point does not make the others read all
// the time in between. The skipped fields of the rows may hold anything.
func (c *comparison) search(sources []Source, meters []int, skip point.FieldSet, wanted func(m int, s *Source) (from, to int64), take taker) error {
	all, anySource := point.Span{From: math.MaxInt64}, &Source{To: math.MaxInt64}
	for _, m := range meters {
		from, to := wanted(m, anySource)
		all = point.Span{From: min(all.From, from), To: max(all.To, to)}
	}
	q := &question{sel: point.Selector{Fields: c.fields, Skip: skip}}
	amongSeen := held.Keep(meters, func(m int) bool {
		from, _ := wanted(m, anySource)
		return from < c.seenBelow[m]
	})
	for i := range slices.Backward(sources) {
		s, meters := &sources[i], meters
		if s.seen {
			meters = amongSeen
		}
		if s.From >= all.To || s.To <= all.From {
			continue
		}
		for _, m := range meters {
			from, to := wanted(m, s)
			if from >= to {
				continue
			}
			if s.deep && !q.suits(from, to) {
				if err := c.ask(s, q, take); err != nil {
					return err
				}
			}
			q.add(m, c.meters[m], from, to)
		}
		if err := c.ask(s, q, take); err != nil {
			return err
		}
		if err := s.filter.build(s, c.job); err != nil {
			return err
		}
	}
	return nil
}

// A question gathers the meters of one scan.
type question struct {
	sel     point.Selector
	numbers []int // of the selector's meters
	longest int64 // of the times that they need
}

func (q *question) add(m int, id string, from, to int64) {
	if len(q.numbers) == 0 {
		q.sel.From, q.sel.To, q.longest = from, to, 0
	}
	q.sel.From, q.sel.To, q.longest = min(q.sel.From, from), max(q.sel.To, to), max(q.longest, to-from)
	q.sel.Meters, q.numbers = append(q.sel.Meters, id), append(q.numbers, m)
}

// suits reports whether a meter that needs some time would leave the scan's time about as short as it is.
func (q *question) suits(from, to int64) bool {
	return max(q.sel.To, to)-min(q.sel.From, from) <= max(q.longest, to-from)+scanSlack
}

// ask makes the scan of a question, which it empties.
func (c *comparison) ask(s *Source, q *question, take taker) error {
	if len(q.numbers) == 0 {
		return nil
	}
	at, work, inVain := 0, 0, len(q.numbers)
	err := block.Each(s.Scan(q.sel), func(series *point.Series) error {
		for q.sel.Meters[at] != string(series.Meter) {
			at++
		}
		if take(q.numbers[at], series) {
			inVain--
		}
		if work += len(series.Times) + pieceWork; work >= pauseRows {
			work = 0
			c.job.Yield()
		}
		return nil
	})
	s.filter.missed(inVain)
	q.sel.Meters, q.numbers = q.sel.Meters[:0], q.numbers[:0]
	c.job.Yield()
	return err
}

// take notes the rows of a series that are among the points of meter m, and reports whether there are any. The first row
// of a point is its latest, and stands for the others.
func (c *comparison) take(m int, series *point.Series) (found bool) {
	skipped, _ := slices.BinarySearch(c.timesOf(m), series.Times[0])
	for n, row := c.starts[m]+skipped, 0; n < c.starts[m+1] && row < len(series.Times); {
		switch time := series.Times[row]; {
		case time < c.times[n]:
			row++
		case time > c.times[n]:
			n++
		case fieldsOf(c.row(n)) != 0:
			n, row = n+1, row+1
		default:
			c.found[m]++
			for field := range c.fields {
				c.row(n)[field] = series.Values[field][row]
			}
			c.under[n], n, row, found = series.Partition, n+1, row+1, true
		}
	}
	return found
}
