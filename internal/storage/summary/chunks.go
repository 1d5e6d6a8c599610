package summary

import (
	"bytes"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// How far each window plans ahead. A range of ids needs every tile of a leaf, and a list perhaps one.
const (
	rangeFiles, listedFiles   = 1, 32
	rangeLeaves, listedLeaves = 16, 256
	plannedLoads              = 1024
)

// chunkScan yields the selected chunks of some windows, in order of meter and then of time. Whenever one window runs out, all of them
// go on together, so that they share each wait.
type chunkScan struct {
	fetcher
	sel point.Selector
	// These two are for a Check.
	checking, shallow bool
	scans             []*windowScan

	meter []byte
	at    int // the windows before this one have no more chunks of the meter
	// rounds counts the flights that it has waited for.
	rounds int
	// The ready loads have held bytes. They may have allowed, which grows to the whole read-ahead, since many scans end early.
	held, allowed int64
	// listing is the memory that the last load's records took, for each byte that was fetched.
	listing float64
	// sparing is set while a scan that may well end within its first meter is there. It then fetches the windows in turn.
	sparing bool
}

// windowScan is one window's progress. Each part of it passes through these queues in turn.
type windowScan struct {
	unopened       []Source
	leaves         []*list
	planned, ready []*load
}

// newChunkScan takes windows in order of time, each with its files in order of id.
func newChunkScan(windows [][]Source, sel point.Selector, ahead ReadAhead) *chunkScan {
	s := &chunkScan{fetcher: fetcher{ahead, sel.Stopped, min(maxLoad, ahead.Bytes/int64(2*max(1, len(windows))))}, sel: sel, at: len(windows)}
	if s.allowed = s.Bytes / 4; len(sel.Meters) > 0 {
		s.allowed = s.Bytes
	}
	if s.sparing = len(windows) > 1 && sel.FirstRead > 0 && int64(sel.FirstRead) < s.Bytes; s.sparing {
		s.allowed = int64(sel.FirstRead)
	}
	for _, sources := range windows {
		s.scans = append(s.scans, &windowScan{unopened: sources})
	}
	return s
}

// next returns a chunk with its load, or nil at the end. They are valid until the next call.
func (s *chunkScan) next() (*record, *load, error) {
	if s.sparing && s.at == len(s.scans) {
		if err := s.guessFirstMeter(); err != nil {
			return nil, nil, err
		}
	}
	for {
		for ; s.at < len(s.scans); s.at++ {
			l, err := s.head(s.scans[s.at])
			if err != nil {
				return nil, nil, err
			}
			if l != nil && bytes.Equal(l.records[0].meter, s.meter) {
				r := &l.records[0]
				l.records = l.records[1:]
				return r, l, nil
			}
		}
		s.sparing = false
		var lowest []byte
		for i, windowScan := range s.scans {
			l, err := s.head(windowScan)
			if err != nil {
				return nil, nil, err
			}
			if l != nil && (s.at == len(s.scans) || bytes.Compare(l.records[0].meter, lowest) < 0) {
				lowest, s.at = l.records[0].meter, i
			}
		}
		if s.at == len(s.scans) {
			return nil, nil, nil
		}
		s.meter = append(s.meter[:0], lowest...)
	}
}

// guessFirstMeter begins at the lowest id that the indexes allow, which takes no window's tile to learn.
func (s *chunkScan) guessFirstMeter() error {
	for _, l := range s.scans {
		for len(l.planned) == 0 && l.unplanned() {
			if err := s.advance(); err != nil {
				return err
			}
		}
	}
	start := s.sel.Keys.Start
	if len(s.sel.Meters) > 0 {
		start = s.sel.Meters[0]
	}
	if first := s.nextByMeter(); first != nil {
		s.meter, s.at = []byte(max(start, first.planned[0].first)), 0
	}
	return nil
}

// head returns the load with the window's next chunk, or nil at its end.
func (s *chunkScan) head(l *windowScan) (_ *load, err error) {
	for err == nil {
		switch {
		case len(l.ready) == 0 && len(l.planned) == 0 && !l.unplanned():
			return nil, nil
		case len(l.ready) == 0:
			err = s.advance()
		case l.ready[0].flight != nil:
			err = s.land(l.ready[0].flight)
		case len(l.ready[0].records) > 0:
			return l.ready[0], nil
		default:
			s.held -= l.ready[0].held()
			l.ready[0].release()
			if l.ready = l.ready[1:]; s.held <= s.allowed-s.allowed/flights {
				err = s.advance()
			}
		}
	}
	return nil, err
}

func (s *chunkScan) land(fl *flight) error {
	err := s.await(fl)
	for i := 0; i < len(fl.loads) && err == nil; i++ {
		l := fl.loads[i]
		s.held += l.held() - l.expected
		s.listing = float64(l.listed) / float64(l.size)
	}
	s.allowed, s.rounds = min(2*s.allowed, s.Bytes), s.rounds+1
	return err
}

// expect returns about the memory that a load will take.
func (s *chunkScan) expect(l *load) int64 { return l.size + int64(s.listing*float64(l.size)) }

func (l *windowScan) unplanned() bool { return len(l.leaves)+len(l.unopened) > 0 }

// advance does the earliest stage that some window is waiting for.
func (s *chunkScan) advance() error {
	stage := s.fetchMore
	for _, l := range s.scans {
		switch {
		case len(l.planned) > 0:
		case len(l.leaves) > 0:
			stage = s.planMore
		case len(l.unopened) > 0:
			return s.openMore()
		}
	}
	return stage()
}

func (s *chunkScan) reach() (files, leaves int) {
	if len(s.sel.Meters) > 0 {
		return listedFiles, listedLeaves
	}
	return rangeFiles, max(1, rangeLeaves/len(s.scans))
}

func (s *chunkScan) openMore() error {
	var sources []Source
	var owners []*windowScan
	files, leaves := s.reach()
	for _, l := range s.scans {
		for n := 0; n < files && len(l.unopened) > 0 && len(l.leaves) < leaves; n++ {
			sources, owners, l.unopened = append(sources, l.unopened[0]), append(owners, l), l.unopened[1:]
		}
	}
	opened, err := s.open(sources)
	for i := 0; i < len(opened) && err == nil; i++ {
		v := newView(opened[i], &s.sel)
		v.checking = s.checking
		owners[i].leaves, err = v.leaves(owners[i].leaves)
	}
	return err
}

func (s *chunkScan) planMore() error {
	var lists []*list
	var owners []*windowScan
	_, leaves := s.reach()
	for _, l := range s.scans {
		for n := 0; n < leaves && len(l.leaves) > 0 && len(l.planned) <= plannedLoads/len(s.scans); n++ {
			lists, owners, l.leaves = append(lists, l.leaves[0]), append(owners, l), l.leaves[1:]
		}
	}
	err := s.fetchLists(lists)
	for i := 0; i < len(lists) && err == nil; i++ {
		owners[i].planned, err = s.planTiles(owners[i].planned, lists[i])
		lists[i].entries = nil
	}
	return err
}

// fetchMore gives every window that needs one its next load, and fills the read-ahead with the loads that come next by meter.
func (s *chunkScan) fetchMore() error {
	var loads []*load
	before := s.held
	take := func(l *windowScan) {
		next := l.planned[0]
		next.expected = s.expect(next)
		loads, s.held = append(loads, next), s.held+next.expected
		l.ready, l.planned = append(l.ready, l.planned[0]), l.planned[1:]
	}
	for i, l := range s.scans {
		if len(l.ready) > 0 || len(l.planned) == 0 || s.sparing && i < s.at {
			continue
		}
		if s.sparing && i > s.at && s.held+l.planned[0].size > s.allowed {
			break
		}
		take(l)
	}
	if s.held-before > s.Bytes {
		// Each batch must first shrink to its selected meters.
		for batch := range batches(loads, s.Bytes) {
			if err := s.land(s.launch(batch)); err != nil {
				return err
			}
		}
		return nil
	}
	for l := s.nextByMeter(); l != nil && !s.sparing && s.held+s.expect(l.planned[0]) <= s.allowed; l = s.nextByMeter() {
		take(l)
	}
	for batch := range batches(loads, s.allowed/flights) {
		s.launch(batch)
	}
	return nil
}

// nextByMeter returns the window whose planned load is needed first, or nil if that cannot be told without planning more.
func (s *chunkScan) nextByMeter() (first *windowScan) {
	for _, l := range s.scans {
		switch {
		case len(l.planned) == 0 && l.unplanned():
			return nil
		case len(l.planned) > 0 && (first == nil || l.planned[0].first < first.planned[0].first):
			first = l
		}
	}
	return first
}

func (s *chunkScan) close() {
	for _, l := range s.scans {
		abandon(l.ready)
	}
	s.scans, s.at = nil, 0
}
