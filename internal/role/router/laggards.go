package router

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// A group that is always full would set the pace of all the others, if their points waited with its own. It would also use up the
// connections of senders that have few. So while such groups are few, the door keeps them apart, and refuses their points early.

const (
	// A lane lags once it has lacked credit in lagFrom of about the last lagMemory beats, and until that falls to lagUntil.
	lagFrom, lagUntil, lagMemory = 0.7, 0.3, 20
	// Once the rest of a request has gone ahead, its points for laggards wait only for laggardsHeldFor, unless such points come again.
	laggardsHeldFor = 200 * time.Millisecond
	// A group that falls silent again within relapseWithin is not choosing a leader. It has a very slow one.
	relapseWithin = 2 * time.Second
)

// A demand is what the door knows of one class's need for a lane's credit.
type demand struct {
	wanted bool    // requests wait for it
	lack   float64 // the part of the last beats in which there was none
	lags   bool
}

// A muteness is what the door knows of a lane's silences.
type muteness struct {
	silent, relapsed bool
	wary             time.Duration // for how much longer a new silence is a relapse
}

// note takes whether the lane is silent in a beat, and reports whether that may be a failover.
func (m *muteness) note(silent bool) (failover bool) {
	if silent && !m.silent {
		m.relapsed = m.wary > 0
	}
	m.silent, m.wary = silent, max(0, m.wary-rpc.BeatLength)
	if silent {
		m.wary = relapseWithin
	}
	return silent && !m.relapsed
}

// A company is the postings of a request that wait for each other.
type company uint8

const (
	usual   company = iota
	laggard         // for the groups that lag, while those are few
	silent          // each goes by itself
	companies
)

func (d *door) companyOf(p posting, now time.Duration) company {
	switch c := p.first.class; {
	case p.to.demands[c].lags && !d.storesAreFull && 2*d.laggards[c] < len(d.router.layout.Load().serving):
		return laggard
	case p.to.isSilent(now):
		return silent
	}
	return usual
}

// findLaggards is called once in each beat.
func (d *door) findLaggards(lanes []*lane, storesAreFull bool, now time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.laggards, d.storesAreFull = [classes]int{}, storesAreFull
	for _, l := range lanes {
		failover := l.muteness.note(l.isSilent(now))
		for c := range classes {
			demand := &l.demands[c]
			demand.lack -= demand.lack / lagMemory
			if demand.wanted && !l.bears(c, allCharged) && !failover {
				demand.lack += 1.0 / lagMemory
			}
			demand.lags = demand.lack > lagFrom || demand.lags && demand.lack > lagUntil
			if demand.lags {
				d.laggards[c]++
			}
		}
	}
}
