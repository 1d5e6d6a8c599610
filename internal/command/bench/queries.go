package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench/audit"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

const (
	maxQueriesInFlight = 256
	queryTimeout       = time.Minute
	idleQueries        = 200
	probeEvery         = 100 * time.Millisecond
)

// A kind of query reads the given number of meters, or else a prefix, back from the present.
type kind struct {
	name    string
	percent int
	meters  int
	back    time.Duration
	// Steps are a cold bucket long, and keep meters apart. A total is one row for everything.
	steps, total bool
}

var kinds = []kind{
	{name: "one meter", percent: 70, meters: 1, back: 30 * time.Minute},
	{name: "20 meters", percent: 10, meters: 20, back: 5 * time.Minute},
	{name: "prefix", percent: 8, back: 5 * time.Minute},
	{name: "steps", percent: 7, meters: 1, back: 24 * time.Hour, steps: true},
	{name: "total of 100", percent: 5, meters: 100, back: 15 * time.Minute, total: true},
}

// The names of the waits that are not of a kind in the mix.
const (
	idleName      = "one meter, idle"
	freshnessName = "acknowledged to read"
)

// Queries describes the queries that ran beside the writes.
type Queries struct {
	Waits        map[string]Percentiles `json:"waits"`
	Failed       int                    `json:"failed"`
	FirstFailure string                 `json:"first_failure,omitempty"`
	Findings     audit.Findings         `json:"findings"`
}

type acknowledgment struct {
	batch fleet.BatchID
	at    time.Time
}

type queries struct {
	run    *run
	random *rand.Rand
	// acknowledged is unbuffered, so a probe gets a batch at the moment of its acknowledgment.
	acknowledged chan acknowledgment

	mu     sync.Mutex
	waits  map[string][]time.Duration
	result Queries
}

func newQueries(r *run) *queries {
	return &queries{
		run: r, random: rand.New(rand.NewPCG(r.Fleet.Seed, uint64(r.Shard.Index))),
		acknowledged: make(chan acknowledgment), waits: map[string][]time.Duration{},
	}
}

// mix asks at a steady rate until stop is closed, and then waits for the answers.
func (q *queries) mix(ctx context.Context, stop <-chan struct{}) {
	if q.run.QueryRate == 0 {
		return
	}
	var asking errgroup.Group
	asking.SetLimit(maxQueriesInFlight)
	gap := time.Duration(float64(time.Second) * float64(q.run.Shard.Count) / q.run.QueryRate)
	for due := time.Now().Add(gap); ; due = due.Add(gap) {
		select {
		case <-stop:
			_ = asking.Wait()
			return
		case <-time.After(time.Until(due)):
		}
		k, first := q.drawKind(), q.random.IntN(q.run.roster.Len())
		since := due
		asking.Go(func() error {
			findings, err := q.ask(ctx, k, first)
			q.record(k.name, time.Since(since), findings, err)
			return nil
		})
	}
}

func (q *queries) drawKind() kind {
	draw := q.random.IntN(100)
	for _, k := range kinds {
		if draw -= k.percent; draw < 0 {
			return k
		}
	}
	return kinds[0]
}

// idle asks the commonest query, one at a time, of a cluster that has nothing else to do.
func (q *queries) idle(ctx context.Context) {
	for range idleQueries {
		began := time.Now()
		findings, err := q.ask(ctx, kinds[0], q.random.IntN(q.run.roster.Len()))
		if q.record(idleName, time.Since(began), findings, err); err != nil {
			return
		}
	}
}

// ask makes and checks one query about the meters from the given place in the roster on.
func (q *queries) ask(ctx context.Context, k kind, first int) (audit.Findings, error) {
	r := q.run
	earliest, _ := r.fleet.Span()
	present := r.Fleet.Start.Add(time.Duration(r.load.reached.Load()) + time.Millisecond)
	back := min(k.back, present.Sub(earliest))
	if r.Speed > 1 {
		back = min(back, time.Duration(float64(k.back)/r.Speed), r.settings.HotRetention-r.settings.ColdBucket)
	}
	query := client.Query{From: present.Add(-back), To: present}
	meters := r.roster.Slice(first, k.meters)
	if query.Meters = meters.IDs(); k.meters == 0 {
		query.Prefix = r.roster.Meter(first).Neighbourhood()
		meters = r.roster.Between(query.Prefix, query.Prefix+"\xff")
	}
	if k.steps {
		query.Step, query.ByMeter = r.settings.ColdBucket, true
		query.From, query.To = alignDown(query.From, query.Step), alignDown(query.To, query.Step).Add(query.Step)
	}
	return q.check(ctx, k, query, meters)
}

func alignDown(t time.Time, step time.Duration) time.Time {
	return time.Unix(0, point.AlignDown(t.UnixNano(), int64(step)))
}

func (q *queries) check(ctx context.Context, k kind, query client.Query, meters fleet.Roster) (audit.Findings, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	check := audit.Check{
		Ledger: q.run.ledger, Meters: meters, From: query.From, To: query.To, Source: "query of " + k.name,
		AcknowledgedBy: time.Now().Add(-audit.FreshWithin), KeptFor: q.run.settings.ColdRetention, Missing: audit.Stale,
	}
	read := q.run.client.Readings
	if k.steps || k.total {
		read = q.run.client.Aggregate
	}
	rows, err := read(ctx, query)
	if err != nil {
		return audit.Findings{}, err
	}
	if k.total {
		return check.Total(rows)
	}
	return check.Rows(rows)
}

// offer hands a batch to the freshness probe, if that is waiting for one.
func (q *queries) offer(a acknowledgment) {
	select {
	case q.acknowledged <- a:
	default:
	}
}

// probeFreshness measures how soon after its acknowledgment a point can be read.
func (q *queries) probeFreshness(ctx context.Context, stop <-chan struct{}) {
	for {
		select {
		case <-stop:
			return
		case a := <-q.acknowledged:
			for report := range q.run.fleet.Reports(a.batch) {
				q.probe(ctx, report, a.at)
				break
			}
		}
		Sleep(ctx, probeEvery*time.Duration(q.run.Shard.Count))
	}
}

func (q *queries) probe(ctx context.Context, report fleet.Report, acknowledged time.Time) {
	stamp := time.Unix(0, report.Stamp())
	query := client.Query{Meters: []string{report.Meter.ID()}, From: stamp, To: stamp.Add(1)}
	for {
		overdue := time.Since(acknowledged) > audit.FreshWithin
		findings, err := q.check(ctx, kind{name: "a fresh point"}, query, report.Meter.Alone())
		if err != nil || overdue || findings.RawPoints+findings.SummarizedPoints > 0 {
			q.record(freshnessName, time.Since(acknowledged), findings, err)
			return
		}
		Sleep(ctx, pollEvery/10)
	}
}

func (q *queries) record(name string, wait time.Duration, findings audit.Findings, err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.result.Findings.Add(findings)
	if err == nil {
		q.waits[name] = append(q.waits[name], wait)
	} else if q.result.Failed++; q.result.Failed == 1 {
		q.result.FirstFailure = fmt.Sprintf("%s: %v", name, err)
	}
}

func (q *queries) summarize() Queries {
	q.result.Waits = map[string]Percentiles{}
	for name, waits := range q.waits {
		q.result.Waits[name] = PercentilesOf(waits)
	}
	return q.result
}
