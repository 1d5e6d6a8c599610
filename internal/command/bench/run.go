// Package bench drives a cluster with a simulated fleet through its public
// interface, and reports how fast it was and whether it kept its promises.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench/audit"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
)

const (
	// openPatience bounds the opening of the connections before a run.
	openPatience = 30 * time.Second
	// openConnections is enough that batches wait for the servers, not for a connection.
	openConnections       = 256
	saturatingConnections = 16
	// maxCollectors bounds the connections of collectors' traffic, which otherwise has one for each collector.
	maxCollectors = 8000
	// settleTimeout bounds the wait for replicas to catch up before the audit.
	settleTimeout = time.Minute
	pollEvery     = 100 * time.Millisecond
)

// Config describes a run.
type Config struct {
	Client client.Config `json:"-"`
	// Fleet starts as soon as the run is ready, unless its Start is set.
	Fleet fleet.Config `json:"fleet"`
	Shard fleet.Shard  `json:"shard"`
	// Connections is how many batches may be in flight. Zero picks a number that suits the mode.
	Connections int `json:"connections"`
	// Pooled has the collectors of each router share one pool of connections, as they do behind a proxy or a gateway.
	Pooled bool `json:"pooled"`
	// UnevenRouters gives the nth router an nth of the first one's connections, and so of its load.
	UnevenRouters bool `json:"uneven_routers,omitempty"`
	// Saturate sends the fleet's last Duration as fast as the cluster takes it.
	Saturate bool `json:"saturate"`
	// Warmup is left out of the waits that are judged.
	Warmup time.Duration `json:"warmup_ns"`
	// Settle keeps counting the servers' CPU time for this long after the writes.
	Settle       time.Duration `json:"settle_ns"`
	QueryRate    float64       `json:"query_rate"`
	ReshapeEvery time.Duration `json:"reshape_every_ns"`
	AuditShare   float64       `json:"audit_share"`
	// Speed, if above 1, says that time runs so many times as fast as in a real cluster. Queries then reach back as many reports as real
	// ones do, but like those they stay within the hot retention.
	Speed float64 `json:"speed,omitempty"`
	// Cores is how many the servers were given, or zero if that is unknown.
	Cores float64 `json:"cores"`
	// OtherProcesses names, by HTTP address, the servers that are no nodes, such as a cold store.
	OtherProcesses map[string]string `json:"-"`
	// Beside are called when the writes begin, with a context that ends when the writes do.
	Beside   []func(context.Context) `json:"-"`
	Progress io.Writer               `json:"-"`
}

// Check names the first value that no run can have.
func (c Config) Check() error {
	switch {
	case c.Shard.Index < 0 || c.Shard.Index >= c.Shard.Count:
		return errors.New("a shard is i/n, with i from 0 to n-1")
	case c.Shard.Count > 1 && c.Fleet.Start.IsZero():
		return errors.New("shards need a common start time")
	case !(c.AuditShare > 0 && c.AuditShare <= 1):
		return errors.New("the audited share must be above 0 and at most 1")
	case c.Connections < 0 || c.QueryRate < 0 || c.Cores < 0 || c.Speed < 0 || min(c.Warmup, c.Settle, c.ReshapeEvery) < 0:
		return errors.New("a count, rate or time cannot be negative")
	case c.Warmup >= c.Fleet.Duration:
		return errors.New("the warm-up must be shorter than the duration")
	}
	return c.Fleet.Check()
}

// settings are those of the cluster's that a run depends on.
type settings struct {
	LateWindow    time.Duration `json:"late_window"`
	HotRetention  time.Duration `json:"hot_retention"`
	ColdBucket    time.Duration `json:"cold_bucket"`
	ColdRetention time.Duration `json:"cold_retention"`
	MaxAge        time.Duration `json:"max_age"`
}

type run struct {
	Config
	client   *client.Client
	settings settings
	fleet    *fleet.Fleet
	roster   fleet.Roster
	ledger   *audit.Ledger
	load     *load
	queries  *queries
	servers  *servers
}

// Run writes, queries and audits. An error means that the run could not be
// made; what went wrong during one is in the Report.
func Run(ctx context.Context, config Config) (*Report, error) {
	r, err := prepare(ctx, config)
	if err != nil {
		return nil, err
	}
	defer r.client.Close()
	report := &Report{Config: r.Config}
	if r.drive(ctx, report); ctx.Err() == nil {
		r.audit(ctx, report)
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	report.judge()
	return report, nil
}

func prepare(ctx context.Context, config Config) (r *run, err error) {
	if err := config.Check(); err != nil {
		return nil, err
	}
	r = &run{Config: config}
	if err := r.connect(ctx); err != nil {
		return nil, err
	}
	if err := r.fitCluster(); err != nil {
		return nil, err
	}
	if r.fleet, err = fleet.New(r.Fleet); err != nil {
		return nil, err
	}
	r.Connections, r.roster = cmp.Or(r.Connections, r.usualConnections()), r.fleet.Roster(r.Shard, r.AuditShare)
	if r.roster.Len() == 0 {
		return nil, errors.New("no meter is left to audit; use more meters, a larger audited share or fewer shards")
	}
	r.ledger = audit.NewLedger(r.fleet)
	r.queries, r.servers = newQueries(r), newServers(r)
	if r.load, err = newLoad(r); err != nil {
		return nil, err
	}
	return r, r.chooseStart(ctx)
}

func (r *run) connect(ctx context.Context) (err error) {
	if r.client, err = client.New(r.Client); err != nil {
		return err
	}
	if err := r.client.Call(ctx, http.MethodGet, "/v1/settings", nil, &r.settings); err != nil {
		return fmt.Errorf("reading the cluster's settings: %w", err)
	}
	return nil
}

// fitCluster shortens the delays of late points to what the cluster must accept.
func (r *run) fitCluster() error {
	usable := r.settings.LateWindow * 9 / 10
	var oldest time.Duration
	// A late report waits up to an interval for its batch, and that batch may be sent again later still.
	r.Fleet.MaxDelay = min(r.Fleet.MaxDelay, r.settings.LateWindow*2/3, max(0, usable-r.Fleet.Interval-r.Fleet.ReplayWithin()))
	if r.Saturate {
		r.Fleet.MaxDelay = min(r.Fleet.MaxDelay, usable-r.Fleet.Duration)
		oldest = r.Fleet.Duration
	}
	// A busy meter's reports wait up to an interval for their batch.
	if oldest = max(oldest, r.Fleet.Interval) + r.Fleet.Interval/10; oldest > usable {
		return fmt.Errorf("some points would be %s old, too near the cluster's late window of %s; shorten the interval or a saturating run", oldest, r.settings.LateWindow)
	}
	limit := cmp.Or(r.settings.MaxAge, r.settings.HotRetention)
	if oldest += r.Fleet.Backlog + r.Fleet.BacklogDrain; r.Fleet.Backlog > 0 && oldest > limit*9/10 {
		return fmt.Errorf("some of the backlog would be %s old, too near the cluster's max-age of %s; shorten it", oldest, limit)
	}
	return nil
}

func (r *run) usualConnections() int {
	switch {
	case r.Saturate && r.Fleet.BatchPoints > 0:
		return saturatingConnections
	case r.Saturate || r.Fleet.BatchPoints > 0:
		return openConnections
	}
	return min(max(r.fleet.Collectors()/r.Shard.Count, openConnections), maxCollectors)
}

func (r *run) chooseStart(ctx context.Context) error {
	begin := cmp.Or(r.Fleet.Start, time.Now())
	if time.Since(begin) > time.Second {
		return fmt.Errorf("the start time %s has passed", begin.Format(time.RFC3339))
	}
	patience := openPatience
	if !r.Fleet.Start.IsZero() {
		patience = min(patience, time.Until(begin)-time.Second)
	}
	r.startAt(begin)
	if err := r.checkUnused(ctx); err != nil {
		return err
	}
	r.load.open(ctx, patience)
	r.servers.sample(ctx)
	if now := time.Now(); r.Shard.Count == 1 && now.After(begin) {
		r.startAt(now)
	}
	return nil
}

func (r *run) startAt(begin time.Time) {
	if r.load.begin = begin; r.Saturate {
		begin = begin.Add(-r.Fleet.Duration)
	}
	r.fleet.StartAt(begin)
	r.Fleet = r.fleet.Config()
}

// checkUnused refuses a cluster in which the audit would meet another run's points.
func (r *run) checkUnused(ctx context.Context) error {
	from, _ := r.fleet.Span()
	rows, err := r.client.Readings(ctx, client.Query{Meters: r.roster.Slice(0, 20).IDs(), From: from, To: time.Now()})
	if err != nil {
		return err
	}
	defer rows.Close()
	if rows.Next() {
		return fmt.Errorf("the cluster already has recent points of the meter %s; give this run an --id-prefix of its own", rows.Row().Meter)
	}
	return rows.Err()
}

func (r *run) drive(ctx context.Context, report *Report) {
	Sleep(ctx, time.Until(r.load.begin))
	watching, stopWatching := context.WithCancel(ctx)
	writing, stopWriting := context.WithCancel(ctx)
	var watcher, beside sync.WaitGroup
	watcher.Go(func() { r.servers.watch(watching) })
	beside.Go(func() { r.narrate(writing) })
	beside.Go(func() { r.queries.mix(ctx, writing.Done()) })
	beside.Go(func() { r.queries.probeFreshness(ctx, writing.Done()) })
	for _, work := range r.Beside {
		beside.Go(func() { work(writing) })
	}
	if r.ReshapeEvery > 0 && r.Shard.Index == 0 {
		beside.Go(func() { report.Reshapes = r.reshape(writing) })
	}
	ownCPU := cpuTime()
	r.load.send(ctx)
	report.Writes = r.load.summarize()
	report.Writes.GeneratorCores = (cpuTime() - ownCPU).Seconds() / report.Writes.Seconds
	report.Writes.GeneratorBusy = report.Writes.GeneratorCores / float64(runtime.GOMAXPROCS(0))
	backlog, arrears := r.servers.waitingWork(ctx)
	stopWriting()
	beside.Wait()
	Sleep(ctx, r.Settle)
	stopWatching()
	watcher.Wait()
	r.servers.sample(ctx)
	report.Servers = r.servers.usage
	report.Servers.Backlog, report.Servers.Arrears = backlog, arrears
}

func (r *run) audit(ctx context.Context, report *Report) {
	// All the shards together ask no more often than one would. The status of a large cluster is dear to control.
	pause := pollEvery * time.Duration(r.Shard.Count)
	Sleep(ctx, pollEvery*time.Duration(r.Shard.Index))
	for deadline := time.Now().Add(settleTimeout); time.Now().Before(deadline) && ctx.Err() == nil; Sleep(ctx, pause) {
		if status, err := r.client.Status(ctx); err == nil && status.Settled {
			break
		}
	}
	r.queries.idle(ctx)
	report.Queries = r.queries.summarize()
	var err error
	report.Cutovers, err = r.load.cutovers(ctx)
	r.readBack(ctx, report, err)
}

// readBack audits the points. Its error joins an earlier one, which may be nil, in the report.
func (r *run) readBack(ctx context.Context, report *Report, earlier error) {
	began := time.Now()
	meters := r.roster
	if r.AuditShare < 1 {
		meters = r.fleet.Neighbours(r.Shard, r.AuditShare)
	}
	r.say("Auditing %d meters.", meters.Len())
	var err error
	report.Audit, err = audit.Final{
		Client: r.client, Ledger: r.ledger, Meters: meters, Shard: r.Shard, Share: r.AuditShare,
		HotRetention: r.settings.HotRetention, ColdRetention: r.settings.ColdRetention,
	}.Run(ctx)
	r.say("The audit took %.1f s.", time.Since(began).Seconds())
	report.AuditError = ""
	if err := errors.Join(earlier, err); err != nil {
		report.AuditError = err.Error()
	}
}

func (r *run) say(format string, args ...any) {
	if r.Progress != nil {
		fmt.Fprintf(r.Progress, format+"\n", args...)
	}
}

// narrate prints a line for each window.
func (r *run) narrate(ctx context.Context) {
	var before int64
	for next := r.load.begin.Add(Window); Sleep(ctx, time.Until(next)); next = next.Add(Window) {
		accepted := r.load.accepted.Load()
		line := fmt.Sprintf("%5.0f s  %9s points/s  longest wait %6.0f ms", next.Sub(r.load.begin).Seconds(),
			count(float64(accepted-before)/Window.Seconds()), milliseconds(time.Duration(r.load.longest.Swap(0))))
		r.say("%s%s", line, r.servers.describe())
		before = accepted
	}
}

// Sleep reports false if the context ended first.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
