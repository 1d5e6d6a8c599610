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
	page   int64 // where the parser's page starts
	done   bool
}

func (s *chunkScan) start(f *file, sel point.Selector, ahead ReadAhead) {
	s.file, s.sel, s.done = f, sel, !sel.Overlaps(f.info.From, f.info.To)
	s.parser.reset(nil)
	s.pages.start(sel, ahead)
}

// next returns the next chunk, which is valid until the next call, or nil at the end.
func (s *chunkScan) next() (*record, error) {
	for !s.done {
		switch {
		case len(s.parser.rest) == 0:
			if err := s.turnPage(); err != nil {
				return nil, err
			}
		case !s.parser.advance():
			return nil, s.file.damaged(s.page, errMalformed)
		case s.wants(s.parser.key.meter) && s.parser.key.time < s.sel.To && !s.superseded():
			return &s.parser.record, nil
		}
	}
	return nil, nil
}

// wants reports whether the meter is selected, and ends the scan once no later one can be.
func (s *chunkScan) wants(meter []byte) bool {
	if len(s.sel.Meters) == 0 {
		s.done = s.sel.Keys.End != "" && string(meter) >= s.sel.Keys.End
		return !s.done && string(meter) >= s.sel.Keys.Start
	}
	for s.sel.Meters[0] < string(meter) {
		if s.done = len(s.sel.Meters) == 1; s.done {
			return false
		}
		s.sel.Meters = s.sel.Meters[1:]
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
	peek := s.parser
	return peek.advance() && peek.key.time <= bound
}

func (s *chunkScan) turnPage() error {
	page, offset, err := s.pages.next(s.file)
	if s.done = page == nil; s.done {
		return err
	}
	payload, err := checkedPayload(page, offset)
	if err != nil {
		return s.file.damaged(offset, err)
	}
	s.page = offset
	s.parser.reset(payload)
	return nil
}
