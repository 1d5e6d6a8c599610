package load

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

const (
	oddInterval = 400 * time.Millisecond
	// leastOddMeters is how many meters the odd sender has in a cluster of few partitions.
	leastOddMeters = 20
	// manyRepeats of one line fill more than one message between nodes.
	manyRepeats = 130_000
	burstPoints = 600
)

func (c *Clients) oddPrefix() string { return c.record.Prefix + "odd/" }

func (c *Clients) oddMeter(meter int) string { return fmt.Sprintf("%s%04d", c.oddPrefix(), meter) }

func (c *Clients) oddMeters() int { return max(leastOddMeters, c.Spread) }

// Meters returns the id of every meter that the load will write.
func (c *Clients) Meters() (ids []string) {
	for i := range c.Feeders * metersPerFeeder {
		ids = append(ids, c.meterID(i/metersPerFeeder, i%metersPerFeeder))
	}
	for meter := range c.oddMeters() {
		ids = append(ids, c.oddMeter(meter))
	}
	return ids
}

// oddSender makes requests of extreme shapes, and never retries: the reads must agree with the one answer.
type oddSender struct {
	*Clients
	lines int
}

// send puts a few requests on one connection.
func (o *oddSender) send(random *rand.Rand) {
	requests := [][]record.Line{o.sweep(random)}
	switch draw := random.IntN(24); {
	case draw == 0:
		repeated := o.burst(random, random.IntN(o.oddMeters()), 100)
		repeated[0].Repeats = manyRepeats
		// With only a few meters before them, the repeats are often alone in their group, and take hardly any bytes.
		requests = append(requests, slices.Concat(o.sweep(random)[:leastOddMeters], repeated))
	case draw < 5:
		requests = append(requests, o.burst(random, 0, burstPoints))
	case draw < 12:
		requests = slices.AppendSeq(requests, slices.Chunk(o.burst(random, random.IntN(o.oddMeters()), 8), 1))
	}
	random.Shuffle(len(requests), func(i, j int) { requests[i], requests[j] = requests[j], requests[i] })
	o.converse(random, o.anyRouter(random), requests)
}

func (o *oddSender) line(random *rand.Rand, meter int, stamp int64) record.Line {
	o.lines++
	return record.Line{Meter: o.oddMeter(meter), Time: stamp, Values: record.Values{220 + 20*random.Float64(), math.Ldexp(1, o.lines%record.MarkBits)}}
}

// sweep has a point of each meter, in no order. A few are stamped on either side of the limit for fast clocks.
func (o *oddSender) sweep(random *rand.Rand) (lines []record.Line) {
	for _, meter := range random.Perm(o.oddMeters()) {
		stamp := time.Now().UnixNano()
		if random.IntN(o.oddMeters()) == 0 {
			stamp += random.Int64N(int64(2 * o.Settings.MaxFuture))
		}
		lines = append(lines, o.line(random, meter, stamp))
	}
	return lines
}

// burst has points of one meter that are about a millisecond apart, forwards or backwards from a recent time.
func (o *oddSender) burst(random *rand.Rand, meter, points int) (lines []record.Line) {
	stamp := time.Now().Add(-time.Second).UnixNano() - random.Int64N(int64(o.Settings.LateWindow/2))
	step := Pick(random, []int64{1e6, -1e6})
	for i := range int64(points) {
		lines = append(lines, o.line(random, meter, stamp+i*step))
	}
	return lines
}

// readOdd asks about the odd sender's meters, which the other readers meet only in questions about the whole run.
func (c *Clients) readOdd(random *rand.Rand) {
	q := c.anyRange(random)
	q.Prefix = c.oddMeter(Pick(random, []int{0, random.IntN(c.oddMeters())}))
	if q.Kind = Pick(random, []record.Kind{record.Readings, record.Aggregate, record.Latest}); q.Kind != record.Readings {
		q.Prefix, q.ByMeter = c.oddPrefix(), q.Kind == record.Aggregate
	}
	_ = c.read(c.anyRouter(random), q)
}
