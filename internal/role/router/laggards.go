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
	case p.to.demands[c].lags && !d.flood.lasts(now) && 2*d.laggards[c] < len(d.router.layout.Load().serving):
		return laggard
	case p.to.isSilent(now):
		return silent
	}
	return usual
}

// findLaggards is called once in each beat.
func (d *door) findLaggards(lanes []*lane, now time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.laggards = [classes]int{}
	short := 0
	for _, l := range lanes {
		failover := l.muteness.note(l.isSilent(now))
		if !l.isSilent(now) && (!l.bears(live, allCharged) || !l.bears(backfill, allCharged)) {
			short++
		}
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
	d.flood.note(2*short > len(d.router.layout.Load().serving) && d.router.queue.refusedWithin(floodRefusals, now), now)
}

// When all groups are offered too much, one is still the slowest. While it holds the others up, they look as if they had time to spare.
// Only letting them go ahead shows that they have none. That wastes their work, so what it shows is believed for a while.
const (
	// A flood is when most groups lack credit and the queue has refused a write within floodRefusals, in floodFrom of about the last
	// floodMemory beats. It is taken to go on for floodLasts.
	floodFrom, floodMemory    = 0.5, 6
	floodRefusals, floodLasts = 5 * rpc.BeatLength, 4 * time.Second
)

// A flood is an overload of most groups, in which no part of a request goes ahead.
type flood struct {
	level float64 // the part of the last beats that showed one
	until time.Duration
}

func (f *flood) note(shows bool, now time.Duration) {
	if f.level -= f.level / floodMemory; shows {
		f.level += 1.0 / floodMemory
	}
	if f.level > floodFrom {
		f.until = now + floodLasts
	}
}

func (f *flood) lasts(now time.Duration) bool { return f.until != 0 && now < f.until }
