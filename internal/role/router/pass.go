package router

import (
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/lineproto"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// stageSize is how many points are looked up together, so that their cache misses overlap.
const stageSize = 32

// A pass places points under one view. Two lines for one point are therefore always sent in the same pass.
type pass struct {
	request *request
	view    *cluster.View
	layout  *layout
	// A point this close below the bound of certainty may be further ahead than the cluster allows, and is held
	// for control to judge. It is 0 unless max-future is shorter than the lead.
	doubt int64

	trail  trail[target]
	parser lineproto.Parser
	sorter sorter
	staged int
	stage  [stageSize]stagedPoint
}

type stagedPoint struct {
	meter  []byte
	time   int64
	line   uint32
	to     target
	values [point.MaxFields]point.Value
}

var passes = sync.Pool{New: func() any { return new(pass) }}

func (q *request) newPass() *pass {
	p := passes.Get().(*pass)
	p.request = q
	p.view, p.layout = q.router.current()
	p.doubt = max(0, p.view.Clock.Horizon-p.view.Newest())
	return p
}

// add takes a point, whose meter must not change before finish.
func (p *pass) add(line uint32, meter []byte, time int64, values []point.Value) {
	s := &p.stage[p.staged]
	s.line, s.meter, s.time = line, meter, time
	copy(s.values[:], values)
	if p.staged++; p.staged == stageSize {
		p.flush()
	}
}

// flush puts each staged point in a parcel, holds it for a newer view, or refuses it.
func (p *pass) flush() {
	stage, view := p.stage[:p.staged], p.view
	var found [stageSize]*target
	for i := range stage {
		found[i] = p.layout.index.find(stage[i].meter, &p.trail)
	}
	for i := range stage {
		stage[i].to = *found[i]
	}
	oldest, horizon, fields := p.oldest(), view.Horizon()-p.doubt, len(view.Settings.Fields)
	for i := range stage {
		s := &stage[i]
		if s.time < oldest {
			p.request.refuseTime(point.TooOld, s.line, s.time, view)
			continue
		}
		if s.time < s.to.from {
			s.to = p.rewind(s.to, s.meter, s.time)
		}
		if s.time < horizon || s.time < view.Sure(view.Timeline.Partition(s.to.partition))-p.doubt {
			p.sorter.add(s.to, s.line, s.meter, s.time, s.values[:fields])
		} else {
			p.request.unsure.add(s.line, s.meter, s.time, s.values[:fields])
		}
	}
	p.staged = 0
}

// oldest returns the bound below which a point is too old. No partition starts before the epoch.
func (p *pass) oldest() int64 { return max(p.view.Oldest(), 0) }

// rewind returns the target of a point, given that of its meter's newest points.
func (p *pass) rewind(current target, meter []byte, time int64) target {
	schemes := p.view.Timeline
	return targetOf(schemes.Rewind(schemes.Partition(current.partition), meter, time))
}

// finish sends the pass's parcels, and ends the pass.
func (p *pass) finish() {
	p.flush()
	r, chains := p.request.router, p.sorter.drain()
	now := r.rt.Elapsed()
	if !p.request.relayed {
		r.relays.noteCrowd(len(chains), now)
		if relays := r.usableRelays(p.view, len(p.layout.serving), now); len(relays) > 0 {
			chains = p.bundle(chains, relays, now)
		}
	}
	for _, c := range chains {
		p.send(p.layout.groups[c.group], c, now)
	}
	p.request, p.view, p.layout = nil, nil, nil
	p.trail.reset()
	passes.Put(p)
}

// send gives a chain to a lane. The request stays open until the chain has its outcomes.
func (p *pass) send(to *lane, c chain, now time.Duration) {
	backfill := to.isBackfill(time.Duration(p.view.Clock.Now()-c.newest), now)
	for part := c.first; part != nil; part = part.next {
		part.seal(p.request, backfill)
	}
	p.request.holds.Add(1)
	to.offer(c.first, now)
}
