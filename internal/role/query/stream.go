package query

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// farSpans is how many times the span of a first page's rows a bound may lie from them, and still guide a fork.
const farSpans = 4

// stream is one group's part of an answer.
type stream struct {
	lookahead
	pages
	page    page
	decoded Rows
	// divided is set once the stream has had its chance to hand parts of its time to others.
	divided bool
	// parts are those streams, until a reader takes them over.
	parts []*stream
}

func newStream(a *Answer, group timeline.GroupID, req request) *stream {
	s := &stream{pages: pages{answer: a, group: group, req: req, signal: a.reader.rt.NewSignal()}}
	s.source = s.nextRows
	return s
}

// receive waits for the next page, and reports whether there was one.
func (s *stream) receive() (some bool, err error) {
	s.page, some, err = s.take()
	if some {
		s.answer.cost.add(&s.page)
	}
	return some, err
}

// unfinished reports whether a page follows the last that was asked for, which must have been received.
func (s *stream) unfinished() bool { return !s.ended }

// proceed follows a page that was received. After the first it may divide the stream's time, by the page's cuts or into
// forks. Then it reads ahead.
func (s *stream) proceed() error {
	var parts []*stream
	switch {
	case s.page.flags&flagLarge != 0:
		// The next page is the first that says anything.
		s.fetchAhead(1)
		return nil
	case len(s.page.cuts) > 0 && (s.divided || s.unfinished() || s.req.op != opSumOverall):
		return errMalformed
	case len(s.page.cuts) > 0:
		bounds := slices.Concat([]int64{s.req.sel.From}, s.page.cuts, []int64{s.req.sel.To})
		for i, to := range bounds[1:] {
			if bounds[i] >= to {
				return errMalformed
			}
			part := newStream(s.answer, s.group, s.req)
			part.req.sel.From, part.req.sel.To = bounds[i], to
			part.req.pageBytes = max(min(s.req.pageBytes, minPageBytes), s.req.pageBytes/len(bounds))
			parts = append(parts, part)
		}
	case !s.divided && s.unfinished() && s.req.op.stepped():
		// Only steps leave the stores with more work than the router.
		parts = s.fork(s.answer.forksOfEach, s.answer.grain)
	}
	s.divided = true
	for _, part := range parts {
		if err := s.answer.addStream(part.req.pageBytes); err != nil {
			return err
		}
		part.fetchAhead(1)
	}
	s.parts = append(s.parts, parts...)
	s.fetchAhead(s.answer.depth)
	return nil
}

// fork hands parts of the stream's remaining time to at most n new streams, so that its store scans them side
// by side. The first page shows where the points lie, and whether each meter has enough to share out.
func (s *stream) fork(n int, grain int64) (forks []*stream) {
	p := &s.page
	if p.meters < 2 {
		return nil
	}
	// The first meters may have been here for only a part of the range. A bound that is far off is no guide.
	from, to, seen := p.earliest, p.latest, max(1, p.latest-p.earliest)
	if (from-s.req.sel.From)/seen < farSpans {
		from = s.req.sel.From
	}
	if (s.req.sel.To-to)/seen < farSpans {
		to = s.req.sel.To
	}
	parts := min(int64(n)+1, p.scanned/p.meters*max(1, (to-from)/seen)/int64(s.answer.reader.forkRows))
	if parts < 2 {
		return nil
	}
	// Chunks end at whole hours, and one that a cut divides is decoded twice.
	width := (to - from) / parts
	if width >= int64(time.Hour) && int64(time.Hour)%grain == 0 {
		grain = int64(time.Hour)
	}
	s.req.pageBytes = max(min(s.req.pageBytes, minPageBytes), s.req.pageBytes/int(parts))
	for part := parts - 1; part > 0; part-- {
		if cut := roundDown(from+width*part+grain/2, grain); s.req.sel.From < cut && cut < s.req.sel.To {
			later := newStream(s.answer, s.group, s.req)
			later.req.sel.From, later.divided = cut, true
			s.req.sel.To, forks = cut, append(forks, later)
		}
	}
	return forks
}

// nextRows is the stream's cursor.
func (s *stream) nextRows() (*Rows, error) {
	for len(s.page.body) == 0 {
		if s.answer.depth == 0 {
			s.fetchAhead(1)
		}
		if some, err := s.receive(); !some || err != nil {
			return nil, err
		}
		if s.page.flags&flagShifted != 0 {
			return nil, rpc.Errorf(rpc.Unavailable, "the start of the range went cold or expired while it was being read; ask again")
		}
		if err := s.proceed(); err != nil {
			return nil, err
		}
	}
	a, rows := s.answer, &s.decoded
	rest, err := a.codec.decodeRows(rows, s.page.body, a.columns())
	if err != nil || !slices.IsSorted(rows.Times) || !a.steps.covers(rows.Times[0], rows.Times[len(rows.Times)-1]) {
		return nil, errMalformed
	}
	s.page.body = rest
	a.spend(len(rows.Times))
	return rows, nil
}

// inTurn yields the streams' rows a page from each at a time, so that all the groups keep working.
func inTurn(streams []*stream) cursor {
	return func() (*Rows, error) {
		for len(streams) > 0 {
			s := streams[0]
			rows, err := s.nextRows()
			streams, s.parts = append(streams, s.parts...), nil
			if rows == nil && err == nil {
				streams = streams[1:]
				continue
			}
			if len(s.page.body) == 0 {
				streams = append(streams[1:], s)
			}
			return rows, err
		}
		return nil, nil
	}
}
