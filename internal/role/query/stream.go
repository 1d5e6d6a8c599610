package query

import (
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// stream is one group's part of an answer. It decodes a run only when that is the next to be used, so hundreds of streams
// need the memory of a few runs.
type stream struct {
	pages
	page fetched
	// head is the run that holds the first unused row, with that row's time. While the stream is between pages, it has no chunk, and
	// lies before every row that is to come.
	head    run
	between bool
	// coded is the page's body from the head on.
	coded []byte
	// in holds the head's rows once they have been decoded.
	in lookahead
	// divided is set once the stream has had its chance to hand parts of its work to others.
	divided bool
	// parts are those streams, until a reader takes them over.
	parts []*stream
}

// part returns a stream with the same request, of which no page has been fetched.
func (s *stream) part() *stream {
	return &stream{
		pages: pages{answer: s.answer, group: s.group, partitions: s.partitions, owned: s.owned, req: s.req, cold: s.cold, allowance: s.allowance},
		head:  run{time: math.MinInt64}, between: true,
	}
}

// receive waits for the next page, and reports whether there was one.
func (s *stream) receive() (some bool, err error) {
	s.page, some, err = s.answer.fetcher.take(&s.pages)
	if !some || err != nil {
		return false, err
	}
	s.answer.cost.add(&s.page)
	s.answer.doubt(s.group, s.page.doubts)
	return true, s.nextRun()
}

// nextRun moves the head to the page's next run, or between pages.
func (s *stream) nextRun() (err error) {
	if s.in.rows != nil {
		s.answer.spare, s.in.rows = append(s.answer.spare, s.in.rows), nil
	}
	if s.between = len(s.page.body) == 0; !s.between {
		s.coded = s.page.body
		s.page.body, err = s.head.cut(s.coded)
		return err
	}
	s.answer.fetcher.used(&s.pages, &s.page)
	s.head, s.page.body, s.coded = run{time: math.MinInt64, meter: []byte(s.page.next.meter)}, nil, nil
	return nil
}

// turnPage is receive for a stream that is between pages, once the answer has begun.
func (s *stream) turnPage() (bool, error) {
	if some, err := s.receive(); !some || err != nil {
		return false, err
	}
	if s.page.flags&flagShifted != 0 || s.page.flags&flagOwnStart != 0 && s.page.retainedFrom > max(s.answer.Begins, s.answer.RetainedFrom) {
		return false, rpc.Errorf(rpc.Unavailable, "the start of the range went cold or expired while it was being read; ask again")
	}
	return true, s.proceed()
}

// decode gives the stream the rows of its head.
func (s *stream) decode() error {
	a := s.answer
	if len(a.spare) == 0 {
		// The answer was admitted with memory for one.
		if err := a.Reserve(min(a.decoded, 1) * a.runBytes()); err != nil {
			return err
		}
		a.spare, a.decoded = append(a.spare, new(Rows)), a.decoded+1
	}
	rows := a.spare[len(a.spare)-1]
	a.spare, s.in = a.spare[:len(a.spare)-1], lookahead{rows: rows}
	if err := a.decode(a.codec, rows, &s.head); err != nil {
		return err
	}
	a.spend(len(rows.Times))
	return nil
}

// decode fills rows with one of the answer's runs. Any task that has a codec of its own may call it.
func (a *Answer) decode(codec *rowCodec, rows *Rows, from *run) error {
	err := codec.decodeRows(rows, from, a.columns())
	if err != nil || !slices.IsSorted(rows.Times) || !a.steps.covers(rows.Times[0], rows.Times[len(rows.Times)-1]) {
		return errMalformed
	}
	return nil
}

// unfinished reports whether a page follows the last that was received.
func (s *stream) unfinished() bool { return !s.page.last() }

// proceed follows a page that was received. After the first it may divide the stream's time, by the page's cuts or into
// forks. Then it reads ahead.
func (s *stream) proceed() error {
	var parts []*stream
	switch {
	case s.page.flags&flagLarge != 0:
		// The next page is the first that says anything.
		s.answer.fetcher.begin(&s.pages)
		return nil
	case len(s.page.cuts) > 0 && (s.divided || s.unfinished() || s.req.op != opSumOverall):
		return errMalformed
	case len(s.page.cuts) > 0:
		bounds := slices.Concat([]int64{s.req.sel.From}, s.page.cuts, []int64{s.req.sel.To})
		for i, to := range bounds[1:] {
			if bounds[i] >= to {
				return errMalformed
			}
			part := s.part()
			part.req.sel.From, part.req.sel.To = bounds[i], to
			part.cold = bounds[i] < s.page.coldBelow
			parts = append(parts, part)
		}
	case !s.divided && s.unfinished() && s.answer.large:
		parts = s.fork()
	}
	s.divided = true
	for _, part := range parts {
		if err := s.answer.addStream(part.allowance); err != nil {
			return err
		}
		s.answer.fetcher.begin(&part.pages)
		if part.divided {
			// The reader comes to a fork by ids only once it is done with all earlier ids, and its store must not wait for that.
			s.answer.fetcher.readAhead(&part.pages)
		}
	}
	s.parts = append(s.parts, parts...)
	if s.unfinished() && !s.answer.few {
		s.answer.fetcher.readAhead(&s.pages)
	}
	return nil
}

// inTurn yields the streams' rows a page from each at a time, so that all the groups keep working.
func inTurn(streams []*stream) cursor {
	return func() (*Rows, error) {
		for len(streams) > 0 {
			var some bool
			var err error
			switch s := streams[0]; {
			case s.in.rows != nil:
				if err = s.nextRun(); s.between {
					streams = append(streams[1:], s)
				}
			case s.between:
				if some, err = s.turnPage(); !some {
					streams = streams[1:]
				}
				streams, s.parts = append(streams, s.parts...), nil
			default:
				if err = s.decode(); err == nil {
					return s.in.rows, nil
				}
			}
			if err != nil {
				return nil, err
			}
		}
		return nil, nil
	}
}
