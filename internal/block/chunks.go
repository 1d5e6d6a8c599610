package block

import (
	"math"

	"github.com/veltra-grid/wattshed/internal/point"
)

// gapShare sets how many unwanted bytes are read to spare a second read: the read-ahead divided by this.
const gapShare = 8

// chunkScan lists the encoded chunks that may hold rows of a selector.
type chunkScan struct {
	file      *file
	sel       point.Selector // its Meters shrink as they are passed
	walk      pageWalk
	readAhead int64

	planned []span // pages to visit; those within loaded are in buffer
	visited int
	loaded  span
	buffer  []byte

	parser pageParser
	page   int64 // where the parser's page starts
	done   bool
}

func (s *chunkScan) start(f *file, sel point.Selector, readAhead int64) {
	*s = chunkScan{
		file: f, sel: sel, readAhead: readAhead, planned: s.planned[:0], buffer: s.buffer,
		walk: pageWalk{sel: sel, target: s.walk.target},
		done: max(sel.From, f.info.From) >= min(sel.To, f.info.To),
	}
	s.walk.aim(key{time: math.MinInt64})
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
		case s.wants(s.parser.key.meter) && s.parser.key.time < s.sel.To && !s.endsTooEarly():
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

// endsTooEarly reports whether the next chunk of the page proves that this one ends before the range.
func (s *chunkScan) endsTooEarly() bool {
	if s.parser.key.time >= s.sel.From || len(s.parser.rest) == 0 || s.parser.rest[0]&(idRespelt|suffixMask) != 0 {
		return false
	}
	peek := s.parser
	return peek.advance() && peek.key.time <= s.sel.From
}

func (s *chunkScan) turnPage() error {
	if s.visited == len(s.planned) || s.planned[s.visited].end() > s.loaded.end() {
		if err := s.load(); err != nil || s.done {
			return err
		}
	}
	page := s.planned[s.visited]
	s.visited++
	payload, err := checkedPayload(s.buffer[page.offset-s.loaded.offset:][:page.size], page.offset)
	if err != nil {
		return s.file.damaged(page.offset, err)
	}
	s.page = page.offset
	s.parser.reset(payload)
	return nil
}

// load fetches, in one read, as many of the coming pages as lie close together.
func (s *chunkScan) load() error {
	s.planned, s.visited = append(s.planned[:0], s.planned[s.visited:]...), 0
	var extent span
	if len(s.planned) > 0 {
		extent = s.planned[0]
	}
	for !s.walk.done {
		page, err := s.walk.next(s.file)
		if err != nil {
			return err
		}
		if page.offset < max(extent.end(), s.loaded.end()) {
			return s.file.damaged(page.offset, errMalformed)
		}
		if s.planned = append(s.planned, page); len(s.planned) == 1 {
			extent = page
		} else if page.end()-extent.offset > s.readAhead || page.offset-extent.end() > s.readAhead/gapShare {
			break
		}
		extent.size = page.end() - extent.offset
	}
	if s.done = len(s.planned) == 0; s.done {
		return nil
	}
	s.loaded, s.buffer = extent, resized(s.buffer, int(extent.size))
	return s.file.read(s.buffer, extent.offset)
}
