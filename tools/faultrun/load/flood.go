package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

const (
	// The flood's meters have serial numbers, so that one request touches every group. An audit asks about one block of them.
	floodBlocks, floodMeters = 16, 1 << 18
	// One meter in so many is recorded line by line, since a tally is exact only where no line is uncertain.
	recordedEvery = 1021
	// The flood comes in waves, so that the cluster has to recover too.
	waveLength, wavePeriod = 20 * time.Second, 32 * time.Second
	floodPatience          = 30 * time.Second
)

// A flood is more points than the cluster can store. There are too many to record, so it keeps a tally for each block and cold bucket.
// Every answer about those must lie between what has been acknowledged, and what has not been refused.
type flood struct {
	*Clients
	senders *http.Client

	mu        sync.Mutex
	lastStamp int64
	accounts  map[floodCell]*account
}

type floodCell struct {
	block  int
	bucket int64
}

type account struct{ acknowledged, unrefused record.Tally }

// A floodLine is uncertain once an attempt may have stored it.
type floodLine struct {
	meter, load int
	uncertain   bool
}

func (l floodLine) isRecorded() bool { return l.meter%recordedEvery == 0 }

func (c *Clients) floodID(meter int) string { return fmt.Sprint(c.floodPrefix(), serial(meter)) }

func (c *Clients) floodPrefix() string { return fmt.Sprintf("flood%d/", c.began.UnixMilli()) }

// FloodSample returns some ids from all over the flood's range.
func (c *Clients) FloodSample() (ids []string) {
	for meter := 0; meter < floodMeters && c.Flood > 0; meter += floodMeters / 256 {
		ids = append(ids, c.floodID(meter))
	}
	return ids
}

// serial begins with two digits that name the meter's block.
func serial(meter int) int { return (10+blockOf(meter))*1e6 + meter }

func blockOf(meter int) int { return meter * floodBlocks / floodMeters }

// startFlood starts the senders and an auditor. It returns the audit of all that is still retained.
func (c *Clients) startFlood(ctx context.Context, start func(time.Duration, func(*rand.Rand))) (finish func(deadline time.Time)) {
	f := &flood{Clients: c, accounts: map[floodCell]*account{}}
	f.senders = &http.Client{Timeout: callTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: c.Flood}}
	for range c.Flood {
		start(10*time.Millisecond, func(random *rand.Rand) { f.send(ctx, random) })
	}
	start(250*time.Millisecond, func(random *rand.Rand) {
		_ = f.audit(c.anyRouter(random), random.IntN(floodBlocks), c.anyRange(random), random.IntN(4) == 0) // It may fail during faults.
	})
	start(100*time.Millisecond, func(random *rand.Rand) {
		q := c.anyRange(random)
		q.Prefix = c.floodID(random.IntN(floodMeters/recordedEvery) * recordedEvery)
		_ = c.read(c.anyRouter(random), q) // Likewise.
	})
	return func(deadline time.Time) {
		all := record.Question{Kind: record.Readings, From: c.began.Add(-time.Minute).UnixNano(), To: time.Now().UnixNano()}
		for meter := 0; meter < floodMeters; meter += recordedEvery {
			all.Prefix = c.floodID(meter)
			c.require(deadline, "a meter of the flood is read", func() error { return c.read(c.Routers[0], all) })
		}
		for block := range floodBlocks {
			c.require(deadline, "the flood is read", func() error { return f.audit(c.Routers[block%len(c.Routers)], block, all, false) })
		}
	}
}

// send makes a batch of any size, live or late, and tries it until each line has a final outcome. One in five is tried only once.
func (f *flood) send(ctx context.Context, random *rand.Rand) {
	if into := time.Since(f.began) % wavePeriod; into > waveLength && !Sleep(ctx, wavePeriod-into) {
		return
	}
	age := Pick(random, []time.Duration{0, 0, 0, 0, 0, f.Settings.LateWindow / 2, f.Settings.LateWindow * 9 / 8})
	stamp := f.freshStamp(age)
	lines, first := make([]floodLine, Pick(random, []int{1, 100, 100, 1000, 5000, 10_000})), random.IntN(floodMeters)
	stride := Pick(random, []int{1, 1 + 2*random.IntN(floodMeters/2)}) // An odd one meets no meter twice.
	for i := range lines {
		lines[i] = floodLine{meter: (first + i*stride) % floodMeters, load: 1 + random.IntN(1000)}
		if lines[i].isRecorded() {
			lines[i].load = 1 << random.IntN(record.MarkBits)
		}
	}
	f.book(lines, stamp, func(a *account, load int) { a.unrefused.Add(1, load) })

	deadline := time.Now().Add(Pick(random, []time.Duration{0, floodPatience, floodPatience, floodPatience, floodPatience}))
	for lines = f.attempt(f.anyRouter(random), lines, stamp); len(lines) > 0 && time.Now().Before(deadline); {
		time.Sleep(time.Duration(random.Int64N(int64(retryPause))))
		lines = f.attempt(f.anyRouter(random), lines, stamp)
	}
	f.giveUp(lines, stamp)
}

// freshStamp returns a time of about that age which no other batch has, since its nanoseconds count the batches.
func (f *flood) freshStamp(age time.Duration) int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.lastStamp++
	return time.Now().Add(-age).Truncate(10*time.Millisecond).UnixNano() + f.lastStamp%int64(10*time.Millisecond)
}

// attempt sends the lines once, and returns those that have no final outcome.
func (f *flood) attempt(router string, lines []floodLine, stamp int64) (left []floodLine) {
	head, tail := "reading,meter="+f.floodPrefix(), fmt.Sprintf(" %d\n", stamp)
	var body []byte
	for _, line := range lines {
		body = strconv.AppendInt(append(body, head...), int64(serial(line.meter)), 10)
		body = strconv.AppendInt(append(body, " voltage=230,load="...), int64(line.load), 10)
		body = append(body, tail...)
	}
	write := record.Write{Lines: make([]record.Line, len(lines))}
	write.Call, _ = callWith(f.senders, router, linesPath, string(body), &write) // The Call has the error.

	var acknowledged, refused []floodLine
	seen, sample := map[string]int{}, record.Write{Call: write.Call, Sampled: true}
	for i, outcome := range write.Outcomes() {
		line := lines[i]
		if line.isRecorded() {
			sample.Lines = append(sample.Lines, record.Line{Meter: f.floodID(line.meter), Time: stamp, Values: record.Values{230, float64(line.load)}})
			sample.Refused = append(sample.Refused, record.Refusal{Reason: outcome, Lines: []int{len(sample.Lines)}})
		}
		line.uncertain = line.uncertain || outcome == record.Unanswered || outcome == "unavailable"
		switch seen[outcome]++; {
		case outcome == record.Acknowledged:
			acknowledged = append(acknowledged, line)
		case record.Final(outcome):
			refused = append(refused, line)
		default:
			left = append(left, line)
		}
	}
	f.book(acknowledged, stamp, func(a *account, load int) { a.acknowledged.Add(1, load) })
	f.giveUp(refused, stamp)
	f.Note(func(r *record.Record) {
		if len(sample.Lines) > 0 {
			r.Writes = append(r.Writes, sample)
		}
		r.Surges = append(r.Surges, record.Surge{Call: write.Call, Time: stamp, Accepted: write.Accepted, Outcomes: seen})
	})
	return left
}

// giveUp notes that the lines which every attempt has refused will never be stored.
func (f *flood) giveUp(lines []floodLine, stamp int64) {
	var refused []floodLine
	for _, line := range lines {
		if !line.uncertain {
			refused = append(refused, line)
		}
	}
	f.book(refused, stamp, func(a *account, load int) { a.unrefused.Add(-1, -load) })
}

func (f *flood) book(lines []floodLine, stamp int64, change func(a *account, load int)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var accounts [floodBlocks]*account
	for _, line := range lines {
		block := blockOf(line.meter)
		if accounts[block] == nil {
			cell := floodCell{block, stamp - stamp%int64(f.Settings.ColdBucket)}
			if f.accounts[cell] == nil {
				f.accounts[cell] = new(account)
			}
			accounts[block] = f.accounts[cell]
		}
		change(accounts[block], line.load)
	}
}

// audit asks for a block's totals in each bucket of a range, and records them beside its tallies.
func (f *flood) audit(router string, block int, q record.Question, byMeter bool) error {
	bucket := int64(f.Settings.ColdBucket)
	q.Kind, q.Step, q.ByMeter, q.Prefix = record.Aggregate, f.Settings.ColdBucket, byMeter, fmt.Sprint(f.floodPrefix(), 10+block)
	q.From, q.To = q.From-q.From%bucket, q.To-q.To%bucket+bucket
	if byMeter {
		q.To = min(q.To, q.From+2*bucket)
	}
	before := f.balances(block, q)
	var answer record.Answer
	call, err := f.call(router, path(q), "", &answer)
	if err != nil {
		return err
	} else if !answer.Complete {
		return errIncomplete
	}
	shown := map[int64]record.Tally{}
	for _, row := range answer.Rows {
		tally := shown[row.Time]
		tally.Add(row.Count, int(row.Load.Sum))
		shown[row.Time] = tally
	}
	after := f.balances(block, q)
	f.Note(func(r *record.Record) {
		for at := q.From; at < q.To; at += bucket {
			if at >= answer.RetainedFrom {
				r.Counts = append(r.Counts, record.Count{Call: call, Asked: q, Bucket: at, Least: before[at].acknowledged, Shown: shown[at], Most: after[at].unrefused})
			}
		}
	})
	return nil
}

func (f *flood) balances(block int, q record.Question) map[int64]account {
	f.mu.Lock()
	defer f.mu.Unlock()
	all := map[int64]account{}
	for at := q.From; at < q.To; at += int64(f.Settings.ColdBucket) {
		if a := f.accounts[floodCell{block, at}]; a != nil {
			all[at] = *a
		}
	}
	return all
}
