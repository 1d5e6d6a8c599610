package block

import (
	"bytes"
	"cmp"
	"math"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// rosterScan walks the runs of a file's roster, and the ids of the run in hand.
type rosterScan struct {
	runs chunkScan
	run  *record // its key is its last id; nil at the end and after an error
	rest []byte  // of its body
	id   []byte  // the last that was read from it
	err  error
}

// start makes the first run that reaches an id the run in hand.
func (s *rosterScan) start(f *file, sel *point.Selector) {
	ahead := f.ahead
	ahead.First = rosterPageBytes
	s.runs.start(f.guide(f.roster), point.Selector{Keys: point.KeyRange{Start: sel.Keys.Start}, From: math.MinInt64, To: math.MaxInt64, Stopped: sel.Stopped}, ahead)
	s.nextRun()
}

func (s *rosterScan) nextRun() {
	s.rest, s.id = nil, s.id[:0]
	if s.run, s.err = s.runs.next(); s.run != nil {
		s.rest = s.run.body
	}
}

// nextID reports false at the end of the run.
func (s *rosterScan) nextID() bool {
	rest := s.rest
	if len(rest) == 0 {
		return false
	}
	if len(rest) < 2 || int(rest[0]) > len(s.id) || 2+int(rest[1]) > len(rest) {
		s.run, s.rest, s.err = nil, nil, s.runs.damaged(errMalformed)
		return false
	}
	s.id, s.rest = append(s.id[:rest[0]], rest[2:][:rest[1]]...), rest[2:][rest[1]:]
	return true
}

// has reports whether the roster has an id, which must not be below the last that it was asked about.
func (s *rosterScan) has(id []byte) bool {
	for s.run != nil && string(s.run.key.meter) < string(id) {
		s.nextRun()
	}
	order := bytes.Compare(s.id, id)
	for order < 0 && s.nextID() {
		order = bytes.Compare(s.id, id)
	}
	return order == 0
}

// departures lists the meters of one file that a later file lacks. It passes the runs that both have without looking at their ids.
type departures struct {
	older, newer rosterScan
	// passed counts the runs since the last id was returned.
	passed int
	id     [math.MaxUint8 + 8]byte
}

// runsPerStop bounds how far departures look ahead of what their caller has asked for.
const runsPerStop = 64

// next returns the next such meter, or nil at the end. Now and then it returns one that both files have.
func (d *departures) next() ([]byte, error) {
	older, newer := &d.older, &d.newer
	for older.run != nil && newer.err == nil {
		last := older.run.key.meter
		if newer.run == nil || !bytes.Equal(older.run.body, newer.run.body) {
			for d.passAlike(); older.nextID(); d.passAlike() {
				if !newer.has(older.id) {
					d.passed = 0
					return older.id, newer.err
				}
			}
		}
		if older.err != nil {
			break
		}
		if d.passed++; d.passed > runsPerStop {
			d.passed = 0
			return last, newer.err
		}
		for newer.run != nil && string(newer.run.key.meter) <= string(last) {
			newer.nextRun()
		}
		older.nextRun()
	}
	return nil, cmp.Or(older.err, newer.err)
}

// passAlike passes the ids that come next in both runs, if those are at the same id. The same bytes then stand for the same ids.
func (d *departures) passAlike() {
	older, newer := &d.older, &d.newer
	if !bytes.Equal(older.id, newer.id) {
		return
	}
	rest := older.rest
	alike := point.SharedPrefix(rest, newer.rest)
	if alike == len(rest) && alike == len(newer.rest) {
		older.rest, newer.rest = nil, nil
		return
	}
	// A suffix is mostly copied as one word. Whatever that cannot do is left to nextID.
	id, size, at := &d.id, copy(d.id[:], older.id), 0
	for at+2+8 <= len(rest) && rest[at+1] <= 8 && at+2+int(rest[at+1]) <= alike && int(rest[at]) <= size {
		shared, suffix := int(rest[at]), int(rest[at+1])
		*(*[8]byte)(id[shared:]) = [8]byte(rest[at+2:])
		size, at = shared+suffix, at+2+suffix
	}
	older.id, newer.id = append(older.id[:0], id[:size]...), append(newer.id[:0], id[:size]...)
	older.rest, newer.rest = rest[at:], newer.rest[at:]
}

func (d *departures) close() {
	d.older.runs.pages.release()
	d.newer.runs.pages.release()
}
