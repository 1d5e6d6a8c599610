package run

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

const (
	// sieveKeysPerWord takes two bytes a point, and gives about one false answer in two hundred. A sparse run's sieve
	// has up to a word for each point: the runs of late points are small but many, and their false answers add up.
	sieveKeysPerWord = 4
	// A scan passes over idsPerPoint ids of a roster in the time that it takes for one point.
	idsPerPoint = 4
	// sieveGroup is how many keys are added at a time, so that their cache misses overlap.
	sieveGroup = 256
)

// Sieve tells, with no read, that a run lacks a point. It is made in memory by one scan of the run.
type Sieve struct{ keys filter }

// A Key stands for a meter and a time.
type Key = uint64

// KeyOf returns the Key of a point.
func KeyOf(id []byte, time int64) Key { return xxhash.Sum64(id) + uint64(time) }

// Lacks reports whether the run surely has no such point. A nil Sieve is never sure.
func (s *Sieve) Lacks(key Key) bool { return s != nil && !s.keys.admits(key) }

// Touch brings what Lacks needs into the processor's cache. The result means nothing.
func (s *Sieve) Touch(key Key) uint64 {
	word, _ := s.keys.locate(key)
	return s.keys[word]
}

// Memory returns how many bytes the Sieve holds. A nil one holds none.
func (s *Sieve) Memory() int64 {
	if s == nil {
		return 0
	}
	return 8 * int64(len(s.keys))
}

// SieveCost returns the work of making the run's Sieve, as a number of points.
func (r *Run) SieveCost() int64 { return int64(r.pages()*pageRows + r.Roster.Len()/idsPerPoint) }

// SieveMaker makes a Sieve in steps.
type SieveMaker struct {
	scan    *Scan
	keys    filter
	rows    Rows
	waiting []Key
}

// NewSieveMaker starts on a run, which must stay open.
func NewSieveMaker(r *Run) *SieveMaker {
	return &SieveMaker{
		scan: NewScan([]*Run{r}, point.Selector{To: math.MaxInt64}),
		keys: make(filter, min(r.pages()*pageRows, int(r.SieveCost()/sieveKeysPerWord))), rows: NewRows(0),
	}
}

// Step reads about the given number of points. It returns nil until the Sieve has all of the run's.
func (m *SieveMaker) Step(points int) (*Sieve, error) {
	for ; points > 0; points -= m.rows.Len() {
		id, err := m.scan.Next()
		if err != nil {
			return nil, err
		}
		if id == nil {
			m.addWaiting()
			return &Sieve{m.keys}, nil
		}
		m.rows.Reset()
		if err := m.scan.Collect(&m.rows); err != nil {
			return nil, err
		}
		for i := range m.rows.Len() {
			m.waiting = append(m.waiting, KeyOf(id, m.rows.time(i)))
		}
		if len(m.waiting) >= sieveGroup {
			m.addWaiting()
		}
	}
	return nil, nil
}

func (m *SieveMaker) addWaiting() {
	m.keys.add(m.waiting)
	m.waiting = m.waiting[:0]
}
