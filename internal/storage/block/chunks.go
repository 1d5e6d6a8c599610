package block

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// chunkScan lists the encoded chunks that may hold rows of a selector.
type chunkScan struct {
	file  *file
	sel   point.Selector // its Meters shrink as they are passed
	pages pageFetcher

	parser pageParser
	peek   pageParser // a local one would be allocated
	page   placed     // the parser's
	done   bool
	// limit is the next listed meter, or the start of the range. Once the scan is inside the range, it is its end.
	limit  limit
	inside bool
	// whole is set if the scan wants every meter of the page, and would pass no chunk for a later one.
	whole bool
	// barren counts the rounds of reads since the last row.
	barren  int
	skipper point.Skipper
}

func (s *chunkScan) start(f *file, sel point.Selector, ahead ReadAhead) {
	s.file, s.sel, s.done, s.inside = f, sel, !sel.Overlaps(f.info.From, f.info.To), false
	s.barren, s.whole = 0, false
	s.parser.reset(nil)
	s.pages.start(sel, ahead)
	s.limit.set(sel.Keys.Start)
	if len(sel.Meters) > 0 {
		s.limit.set(sel.Meters[0])
	}
}

// skipTo makes a scan of a range of ids pass all the meters below one in that range.
func (s *chunkScan) skipTo(meter []byte) {
	s.limit.id, s.limit.matched, s.inside, s.whole = append(s.limit.id[:0], meter...), point.MaxMeterLen, false, false
	if s.pages.skipTo(s.file, meter) {
		s.parser.reset(nil)
	}
}

// next returns the next chunk, which is valid until the next call, or nil at the end. One that comes while it is idle may
// not be selected.
func (s *chunkScan) next() (*record, error) {
	for !s.done {
		switch {
		case len(s.parser.rest) == 0:
			if err := s.turnPage(); err != nil {
				return nil, err
			}
		case !s.parser.advance():
			return nil, s.damaged(errMalformed)
		case s.whole && s.parser.key.time < s.sel.To:
			if !s.skipper.Skips(&s.sel, s.parser.key.meter) {
				return &s.parser.record, nil
			}
		case !s.inside && s.limit.above(&s.parser):
		case s.wants() && (s.parser.key.time < s.sel.To && !s.superseded() && !s.skipper.Skips(&s.sel, s.parser.key.meter) || s.idle()):
			return &s.parser.record, nil
		}
	}
	return nil, nil
}

// idle reports whether a whole round of reads has given no row, and the selector asks to be told.
func (s *chunkScan) idle() bool { return s.sel.Milestones && s.barren > 1 }

// damaged blames the page in hand.
func (s *chunkScan) damaged(reason error) error { return s.file.damaged(s.page.offset, reason) }

// wants reports whether the parser's meter, which is not below the next that could be, is selected. It ends the scan once no
// later one can be, and leaves a page that has no more of them.
func (s *chunkScan) wants() bool {
	if len(s.sel.Meters) > 0 {
		return s.wantsListed(s.parser.key.meter)
	}
	if !s.inside {
		s.inside = true
		s.limit.set(s.sel.Keys.End)
	}
	s.done = s.sel.Keys.End != "" && !s.limit.above(&s.parser)
	return !s.done
}

func (s *chunkScan) wantsListed(meter []byte) bool {
	for s.sel.Meters[0] < string(meter) {
		s.done = len(s.sel.Meters) == 1
		if s.done {
			return false
		}
		s.sel.Meters = s.sel.Meters[1:]
		s.limit.set(s.sel.Meters[0])
	}
	if len(s.sel.Meters) <= s.page.listedAfter {
		s.parser.rest = nil
	}
	return s.sel.Meters[0] == string(meter)
}

// superseded reports whether the next chunk of the page proves this one useless: it ends before the range, or
// only the newest row is wanted and it has a later one.
func (s *chunkScan) superseded() bool {
	bound := s.sel.From
	if s.sel.Newest {
		bound = s.sel.To - 1
	}
	if s.parser.key.time >= bound || len(s.parser.rest) == 0 || s.parser.rest[0]&(idRespelt|suffixMask) != 0 {
		return false
	}
	s.peek = s.parser
	return s.peek.advance() && s.peek.key.time <= bound
}

func (s *chunkScan) turnPage() (err error) {
	if s.pages.visited == len(s.pages.pages) {
		s.barren++
	}
	var page []byte
	page, s.page, err = s.pages.next(s.file)
	s.done = page == nil
	if s.done {
		return err
	}
	payload, err := s.file.checked(page, s.page.span, s.file.salt)
	if err != nil {
		return s.damaged(err)
	}
	s.parser.reset(payload)
	// A page is not the last of a range of ids if another has been chosen after it.
	s.whole = s.inside && (s.pages.visited < len(s.pages.pages) || !s.pages.walk.done) && !s.sel.Newest && s.sel.From <= s.file.info.From
	return nil
}
