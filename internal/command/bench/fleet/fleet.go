package fleet

import (
	"fmt"
	"sort"
	"time"
)

// Time is cut into slots. An ordinary meter reports in every fifteenth, one in
// a heatwave in every fifth, and a busy one in all. Collectors send at ticks.
const (
	slotsPerTick     = 5
	ticksPerInterval = 3
	slotsPerInterval = slotsPerTick * ticksPerInterval
)

const (
	regions    = 12
	heatRegion = 4
	// typicalCollectors is about how many collectors a large fleet has, when its requests are of one size.
	typicalCollectors = 1000
	// In collectors' traffic a flush holds from leastFlush points up to as many above the mean.
	leastFlush, meanFlush = 22, 100
	// feeders is how many prefixes of ids collectors' traffic has at most.
	feeders = 10_000
	// Every backlogEvery-th collector takes part in a backlog.
	backlogEvery = 10
)

// Fields names the values of a report, in order.
var Fields = [3]string{"voltage", "load", "temperature"}

// Fleet is a simulated fleet. It is safe for concurrent use.
type Fleet struct {
	config     Config
	squads     []squad
	backlogged []*squad
	collectors int
	// These are in milliseconds.
	start, slot, tick, jitter int64

	maxDelayTicks int64
	// No batch lies outside the ticks [firstTick, endTick).
	firstTick, endTick int64
}

// collector serves the meters numbered [first, first+size).
type collector struct {
	first, size int
	batch       int // meters in a request
	prefix      string
	seed        uint64
	heated      bool
	backlogged  bool
	aligned     bool
}

// squad is the meters of one collector that share their batches.
type squad struct {
	*collector
	number       int
	first, count int
	// backlogNumber is its place among the squads with a backlog.
	backlogNumber int
	// phase is when the batch of tick 0 is due, in milliseconds from the start.
	phase              int64
	firstTick, endTick int64
}

// New lays out a fleet.
func New(config Config) (*Fleet, error) {
	if err := config.Check(); err != nil {
		return nil, err
	}
	f := &Fleet{config: config, jitter: config.Jitter.Milliseconds()}
	f.StartAt(config.Start)
	f.slot = config.Interval.Milliseconds() / slotsPerInterval
	f.tick = f.slot * slotsPerTick
	// A late report may also wait for its collector's next batch.
	f.maxDelayTicks = max(0, config.MaxDelay.Milliseconds()/f.tick-(ticksPerInterval-1))
	for _, c := range config.collectors() {
		f.collectors++
		for first := c.first; first < c.first+c.size; first += c.batch {
			f.addSquad(c, first, min(c.batch, c.first+c.size-first))
		}
	}
	for i := range f.squads {
		if s := &f.squads[i]; s.backlogged {
			s.backlogNumber, f.backlogged = len(f.backlogged), append(f.backlogged, s)
		}
	}
	return f, nil
}

// StartAt changes the start. Call it before the fleet is shared. Rosters and schedules stay valid.
func (f *Fleet) StartAt(start time.Time) {
	f.config.Start, f.start = start.Truncate(time.Millisecond), start.UnixMilli()
}

// Config returns the fleet's description.
func (f *Fleet) Config() Config { return f.config }

// Collectors returns how many senders the fleet has.
func (f *Fleet) Collectors() int { return f.collectors }

// Span returns a range that holds every stamp.
func (f *Fleet) Span() (from, to time.Time) {
	earliest := (f.firstTick - f.maxDelayTicks - 2*ticksPerInterval) * f.tick
	return time.UnixMilli(f.start + earliest), f.config.Start.Add(f.config.Duration + f.config.Jitter + time.Millisecond)
}

// regionEnds deals the meters unevenly among the regions.
func (c Config) regionEnds() (ends [regions]int) {
	var weights [regions]float64
	var total, share float64
	for r := range regions {
		if r != heatRegion {
			weights[r] = 1 + 4*fraction(draw(c.Seed, saltRegion, int64(r)))
			total += weights[r]
		}
	}
	for r := range regions {
		if share += weights[r] / total * (1 - c.HeatShare); r == heatRegion {
			share += c.HeatShare
		}
		ends[r] = min(int(share*float64(c.Meters)), c.Meters)
	}
	ends[regions-1] = c.Meters
	return ends
}

// collectors gives each region collectors whose sizes differ by up to eight times.
func (c Config) collectors() (all []*collector) {
	first := 0
	for region, end := range c.regionEnds() {
		for first < end {
			next := &collector{
				first: first, seed: draw(c.Seed, saltCollector, int64(len(all))),
				heated: region == heatRegion, backlogged: c.Backlog > 0 && len(all)%backlogEvery == 0,
			}
			next.aligned = fraction(draw(next.seed, saltAligned, 0)) < c.AlignedShare
			feeder := len(all)
			if c.BatchPoints == 0 {
				next.batch = leastFlush + int(below(next.seed, 2*(meanFlush-leastFlush)+1))
				next.size, feeder = next.batch*slotsPerInterval, first*feeders/c.Meters
			} else {
				next.batch = c.BatchPoints
				next.size = c.BatchPoints * max(1, c.Meters/(4*typicalCollectors*c.BatchPoints)) * int(1+below(next.seed, 8))
			}
			next.size, next.prefix = min(next.size, end-first), fmt.Sprintf("r%02d/c%04d/", region, feeder)
			all, first = append(all, next), first+next.size
		}
	}
	return all
}

// phase returns when a squad's first batch is due. In collectors' traffic the squads of a collector take one slot each. Those
// of different ticks are also a third of a slot apart, so that in a heatwave it flushes three times as often.
func (f *Fleet) phase(s *squad) int64 {
	interval := f.config.Interval.Milliseconds()
	if f.config.BatchPoints > 0 {
		return below(draw(f.config.Seed, saltPhase, int64(s.number)), interval)
	}
	turn := int64((s.first - s.collector.first) / s.batch)
	return (below(draw(s.seed, saltPhase, 0), interval) + turn*f.slot + turn/slotsPerTick*f.slot/ticksPerInterval) % interval
}

func (f *Fleet) addSquad(c *collector, first, count int) {
	s := squad{collector: c, number: len(f.squads), first: first, count: count}
	s.phase = f.phase(&s)
	var begin time.Duration
	if c.backlogged {
		begin = min(0, f.config.BacklogAt-f.config.Backlog)
	}
	s.firstTick = ceilDiv(begin.Milliseconds()-s.phase, f.tick)
	s.endTick = ceilDiv(f.config.Duration.Milliseconds()-s.phase, f.tick)
	f.firstTick, f.endTick = min(f.firstTick, s.firstTick), max(f.endTick, s.endTick)
	f.squads = append(f.squads, s)
}

func (f *Fleet) squadOf(meter int) *squad {
	return &f.squads[sort.Search(len(f.squads), func(i int) bool { return f.squads[i].first > meter })-1]
}

// offset is when a tick of the squad comes, counted from the start.
func (f *Fleet) offset(s *squad, tick int64) time.Duration {
	return time.Duration(s.phase+tick*f.tick) * time.Millisecond
}

// sends reports whether the squad's meters report at a tick.
func (f *Fleet) sends(s *squad, tick int64) bool {
	if tick%ticksPerInterval == 0 {
		return true
	}
	c, at := &f.config, f.offset(s, tick)
	return s.heated && at >= c.HeatAt && at < c.HeatAt+c.HeatFor || c.SurgeAt > 0 && at >= c.SurgeAt
}
