package run

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

const (
	// sieveKeysPerWord takes two bytes a point, and gives about one false answer in two hundred.
	sieveKeysPerWord = 4
	// A scan passes over idsPerPoint ids of a roster in the time that it takes for one point.
	idsPerPoint = 4
	// sieveGroup is how many keys are added at a time, so that their cache misses overlap.
	sieveGroup = 256
)

// Sieve tells, with no read, that a run lacks a point. It is made in memory by one scan of the run.
type Sieve struct{ keys filter }

func pointKey(meterHash uint64, time int64) uint64 { return meterHash + uint64(time) }

// Memory returns how many bytes the Sieve holds. A nil one holds none.
func (s *Sieve) Memory() int64 {
	if s == nil {
		return 0
	}
	return 8 * int64(len(s.keys))
}

// Lacks reports whether the sieve's run surely has no point of the chosen meter at a time. A nil sieve is never sure.
func (f *Finder) Lacks(s *Sieve, time int64) bool {
	return s != nil && !s.keys.admits(pointKey(f.hash, time))
}

// SieveCost returns the work of making the run's Sieve, as a number of points.
func (r *Run) SieveCost() int64 { return int64(r.pages()*pageRows + r.Roster.Len()/idsPerPoint) }

// SieveMaker makes a Sieve in steps.
type SieveMaker struct {
	scan    *Scan
	keys    filter
	rows    Rows
	waiting []uint64
}

// NewSieveMaker starts on a run, which must stay open.
func NewSieveMaker(r *Run) *SieveMaker {
	return &SieveMaker{
		scan: NewScan([]*Run{r}, point.Selector{To: math.MaxInt64}),
		keys: make(filter, r.pages()*pageRows/sieveKeysPerWord), rows: NewRows(0),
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
		hash := xxhash.Sum64(id)
		for i := range m.rows.Len() {
			m.waiting = append(m.waiting, pointKey(hash, m.rows.time(i)))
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
