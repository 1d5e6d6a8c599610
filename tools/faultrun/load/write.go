package load

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

const (
	metersPerFeeder = 20
	// reportsPerBucket is below record.MarkBits, so that the marks within a bucket differ.
	reportsPerBucket = 16
	retryPause       = 400 * time.Millisecond
	maxAttempts      = 20
	carriedEvery     = 40

	linesPath, jsonPath = "/api/v2/write", "/v1/write/json?precision=ns"
)

func (c *Clients) reportInterval() time.Duration { return c.Settings.ColdBucket / reportsPerBucket }

func (c *Clients) feederPrefix(feeder int) string {
	return fmt.Sprintf("%sf%03d/", c.record.Prefix, feeder)
}

func (c *Clients) meterID(feeder, meter int) string {
	return fmt.Sprintf("%sm%02d", c.feederPrefix(feeder), meter)
}

// collector sends the points of one feeder, without waiting for earlier answers.
type collector struct {
	*Clients
	feeder  int
	sending *sync.WaitGroup
	reports int
	held    []heldLine
}

type heldLine struct {
	record.Line
	until time.Time
}

// report takes a reading from each meter, and sends the lines that are due in two batches through two routers.
func (c *collector) report(random *rand.Rand) {
	now := time.Now()
	c.reports++
	for meter := range metersPerFeeder {
		if c.silent(meter, now) {
			continue
		}
		line := record.Line{Meter: c.meterID(c.feeder, meter), Time: c.stamp(meter, now)}
		line.Values = record.Values{220 + float64(random.IntN(200))/10, math.Ldexp(1, c.reports%record.MarkBits)}
		c.plan(random, line, now)
	}
	var batches [2][]record.Line
	c.held = slices.DeleteFunc(c.held, func(held heldLine) bool {
		if held.until.After(now) {
			return false
		}
		batch := &batches[random.IntN(len(batches))]
		*batch = append(*batch, held.Line)
		return true
	})
	for _, batch := range batches {
		own := rand.New(rand.NewPCG(random.Uint64(), 1))
		c.sending.Go(func() { c.deliver(own, batch) })
	}
}

// silent gives every fifth feeder a fault of its line, which keeps most of its meters away for long enough to be forgotten.
func (c *collector) silent(meter int, now time.Time) bool {
	return c.feeder%5 == 4 && meter > 1 && now.Sub(c.began)/(3*c.Settings.LateWindow)%2 == 1
}

// addsFields holds for one late window in three. A field that comes late has its span sealed again whole, and the
// other spans take their late points as a layer.
func (c *collector) addsFields(now time.Time) bool {
	return now.Sub(c.began)/c.Settings.LateWindow%3 == 0
}

// stamp is the very time of the reading, or for every other feeder a whole millisecond at a steady pace.
func (c *collector) stamp(meter int, now time.Time) int64 {
	if c.feeder%2 == 0 {
		return now.UnixNano() + int64(meter)
	}
	return now.Truncate(c.reportInterval()).UnixNano() + int64(1+meter)*int64(time.Millisecond)
}

// plan decides when a reading is sent, and what else is sent for the same point.
func (c *collector) plan(random *rand.Rand, line record.Line, now time.Time) {
	hold := func(line record.Line, d time.Duration) { c.held = append(c.held, heldLine{line, now.Add(d)}) }
	// Some delays pass the late window, so that points race the closing of their time.
	delay := time.Duration(random.Int64N(int64(c.Settings.LateWindow * 5 / 4)))
	// Others reach closed time, and some of those race its going cold.
	longDelay := c.Settings.LateWindow + time.Duration(random.Int64N(int64(Pick(random, []time.Duration{c.Settings.MaxAge - c.Settings.LateWindow*3/4, 4 * c.Settings.MaxAge}))))
	other := line
	other.Values[2] = 1 + random.Float64()
	switch random.IntN(40) {
	case 0, 1, 2, 3: // It is late.
		hold(line, delay)
		return
	case 4, 5: // It is resent.
		hold(line, delay)
	case 6, 7: // A field is added.
		other.Values[0] = 0
		if c.addsFields(now) {
			hold(other, delay/2)
		}
	case 8: // Another value races it.
		other.Values[0]++
		hold(other, 0)
	case 9: // Another value follows it.
		other.Values[0]++
		hold(other, delay/2)
	case 10: // The meter's clock is fast.
		line.Time += random.Int64N(int64(c.Settings.MaxFuture / 4))
	case 11: // The meter's clock is far out.
		line.Time += int64(time.Hour)
	case 12, 13: // It waits out an outage of its collector.
		hold(line, longDelay)
		return
	case 14: // It is resent long after.
		hold(line, longDelay)
	case 15: // A field is added long after.
		other.Values[0] = 0
		hold(other, longDelay)
	case 16: // Another value follows it long after.
		other.Values[0]++
		hold(other, longDelay)
	case 17: // It waits out an outage, and then races another value.
		other.Values[0]++
		hold(other, longDelay)
		hold(line, longDelay)
		return
	}
	hold(line, 0)
}

// deliver sends a batch until each line has a final outcome, at times whole and at times only what is left.
func (c *Clients) deliver(random *rand.Rand, lines []record.Line) {
	for attempt := 1; len(lines) > 0 && attempt <= maxAttempts; attempt++ {
		write := c.writeSomehow(random, lines)
		var left []record.Line
		for i, outcome := range write.Outcomes() {
			if !record.Final(outcome) {
				left = append(left, lines[i])
			}
		}
		// Giving up now and then leaves points whose fate only the reads can tell.
		if len(left) == 0 || random.IntN(10) == 0 {
			return
		}
		if random.IntN(2) == 0 {
			lines = left
		}
		time.Sleep(retryPause)
	}
}

// writeSomehow gives one batch in carriedEvery to each carrier.
func (c *Clients) writeSomehow(random *rand.Rand, lines []record.Line) record.Write {
	draw := random.IntN(carriedEvery)
	if draw >= len(c.Carriers) {
		path, body := linesPath, spell(lines)
		if !c.Upgrading && random.IntN(4) == 0 {
			path, body = jsonPath, spellJSON(random, lines)
		}
		write, _ := c.write(c.anyRouter(random), path, body, lines)
		return write
	}
	start := time.Now().UnixNano()
	write := c.Carriers[draw](random, spell(lines))
	write.URL, write.Start, write.End, write.Lines = write.Via, start, time.Now().UnixNano(), lines
	c.Note(func(r *record.Record) { r.Writes = append(r.Writes, write) })
	return write
}

func (c *Clients) writeAllMeters(router string) error {
	var lines []record.Line
	now := time.Now().UnixNano()
	for i := range c.Feeders * metersPerFeeder {
		lines = append(lines, record.Line{Meter: c.meterID(i/metersPerFeeder, i%metersPerFeeder), Time: now, Values: record.Values{230, 1}})
	}
	_, err := c.write(router, linesPath, spell(lines), lines)
	return err
}

func spell(lines []record.Line) string {
	var body strings.Builder
	for _, line := range lines {
		var fields []string
		for field, value := range line.Values {
			if value != 0 {
				fields = append(fields, record.Fields[field]+"="+strconv.FormatFloat(value, 'f', -1, 64))
			}
		}
		body.WriteString(strings.Repeat(fmt.Sprintf("reading,meter=%s %s %d\n", line.Meter, strings.Join(fields, ","), line.Time), 1+line.Repeats))
	}
	return body.String()
}

// spellJSON gives readings in an array or one after the other, with their times as numbers or as text.
func spellJSON(random *rand.Rand, lines []record.Line) string {
	var readings []string
	for _, line := range lines {
		stamp := Pick(random, []string{fmt.Sprint(line.Time), strconv.Quote(time.Unix(0, line.Time).UTC().Format(time.RFC3339Nano))})
		reading := fmt.Sprintf(`{"meter":%q,"time":%s`, line.Meter, stamp)
		for field, value := range line.Values {
			if value != 0 {
				reading += fmt.Sprintf(`,%q:%v`, record.Fields[field], value)
			} else if random.IntN(2) == 0 {
				reading += fmt.Sprintf(`,%q:null`, record.Fields[field])
			}
		}
		readings = append(readings, reading+"}")
	}
	return Pick(random, []string{"[" + strings.Join(readings, ",") + "]", strings.Join(readings, "\n")})
}

func (c *Clients) write(router, path, body string, lines []record.Line) (write record.Write, err error) {
	var answer record.Write
	write.Call, err = c.call(router, path, body, &answer)
	write.Lines, write.Accepted, write.Refused = lines, answer.Accepted, answer.Refused
	write.JSON = path == jsonPath
	c.Note(func(r *record.Record) { r.Writes = append(r.Writes, write) })
	return write, err
}
