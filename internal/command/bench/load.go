package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
)

// giveUpAfter ends a run that has fallen hopelessly behind. A batch that was
// never acknowledged counts as having waited this long.
const giveUpAfter = time.Minute

// load sends the fleet's batches when they are due, whether or not earlier ones have been answered.
type load struct {
	run      *run
	schedule []fleet.Batch
	// outcomes has an entry for each batch of the schedule.
	outcomes   []outcome
	collectors []*client.Client
	backlog    *backlog
	// end is when the last live batch was answered. It is set under mu.
	begin, end time.Time

	accepted atomic.Int64
	longest  atomic.Int64
	// unsent counts the requests of a backlog that were given up.
	unsent atomic.Int64
	// reached is the Due of the newest live batch sent.
	reached atomic.Int64

	mu     sync.Mutex
	writes Writes
}

type outcome struct {
	wait time.Duration
	// points counts those that the batch was first to have acknowledged.
	points int32
	sent   bool
}

func newLoad(r *run) (l *load, err error) {
	l = &load{run: r, schedule: r.fleet.Schedule(r.Shard)}
	l.outcomes = make([]outcome, len(l.schedule))
	l.writes = Writes{Retried: map[client.Reason]int64{}, Refused: map[client.Reason]int64{}}
	if l.collectors, err = r.newCollectors(r.Connections); err != nil {
		return nil, err
	}
	l.backlog, err = newBacklog(l)
	return l, err
}

// newCollectors returns a client for each of n senders, which stays with one router as a collector does.
func (r *run) newCollectors(n int) (collectors []*client.Client, _ error) {
	pools := map[int]*client.Client{}
	for i := range n {
		config, first := r.Client, r.routerOf(i)
		if pool := pools[first]; r.Pooled && pool != nil {
			collectors = append(collectors, pool)
			continue
		}
		config.URLs, config.InOrder = slices.Concat(config.URLs[first:], config.URLs[:first]), true
		// With the same fallback, all the collectors of a router that stops would crowd onto one other.
		rest := config.URLs[1:]
		rand.Shuffle(len(rest), func(a, b int) { rest[a], rest[b] = rest[b], rest[a] })
		collector, err := client.New(config)
		if err != nil {
			return nil, err
		}
		collectors, pools[first] = append(collectors, collector), collector
	}
	return collectors, nil
}

// routerOf returns which router a sender stays with.
func (r *run) routerOf(sender int) int {
	routers := len(r.Client.URLs)
	if !r.UnevenRouters {
		return (sender + r.Shard.Index*r.Connections) % routers
	}
	// Neighbours get batches that are due together, so they must not have the same router.
	_, draw := math.Modf(float64(sender) * math.Phi)
	shares := make([]float64, routers+1)
	for i := range routers {
		shares[i+1] = shares[i] + 1/float64(i+1)
	}
	router, _ := slices.BinarySearch(shares[1:], draw*shares[routers])
	return router
}

// open makes the collectors' connections, as a running fleet has them. One generator that began thousands of TLS handshakes in
// the first second would measure its own processor. A connection that fails here is made when it is needed.
func (l *load) open(ctx context.Context, patience time.Duration) {
	const atOnce = 16
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var opening errgroup.Group
	opening.SetLimit(atOnce)
	for _, collector := range l.collectors {
		opening.Go(func() error {
			if answer, err := collector.Get(ctx, "/ping"); err == nil {
				answer.Close()
			}
			return nil
		})
	}
	_ = opening.Wait()
}

func (l *load) send(ctx context.Context) {
	var backlog sync.WaitGroup
	backlog.Go(func() { l.backlog.send(ctx) })
	l.sendLive(ctx)
	l.mu.Lock()
	l.end = time.Now()
	l.mu.Unlock()
	backlog.Wait()
}

func (l *load) sendLive(ctx context.Context) {
	due := make(chan int)
	var senders sync.WaitGroup
	for _, collector := range l.collectors {
		senders.Go(func() {
			defer collector.Close()
			for i := range due {
				l.sendBatch(ctx, collector, i)
			}
		})
	}
	for i, batch := range l.schedule {
		wait := time.Until(l.run.Fleet.Start.Add(batch.Due))
		if !Sleep(ctx, wait) || !l.run.Saturate && -wait > giveUpAfter {
			break
		}
		due <- i
		l.reached.Store(int64(batch.Due))
	}
	close(due)
	senders.Wait()
}

var bodies = sync.Pool{New: func() any { return new([]byte) }}

func (l *load) sendBatch(ctx context.Context, collector *client.Client, i int) {
	batch, body := l.schedule[i], bodies.Get().(*[]byte)
	taken := time.Now()
	*body = l.run.fleet.AppendLines((*body)[:0], batch.ID)
	made := time.Now()
	var wrote atomic.Int64
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { wrote.Store(int64(time.Since(made))) }})
	since := l.run.Fleet.Start.Add(batch.Due)
	if l.run.Saturate {
		since = time.Now()
	}
	l.run.ledger.Sending(batch.ID)
	result, err := l.write(ctx, collector, body, batch.Replay)
	now := time.Now()
	l.outcomes[i] = outcome{wait: now.Sub(since), sent: true}
	if len(l.schedule) < 1e6 || i%64 == 0 {
		fmt.Printf("WAIT %d %d %d %d %d %d\n", since.UnixMilli(), taken.Sub(since).Microseconds(), made.Sub(taken).Microseconds(), wrote.Load()/1000, now.Sub(since).Microseconds(), len(*body))
	}
	if err != nil {
		l.outcomes[i].wait = giveUpAfter
	}
	if !batch.Replay && result.Accepted > 0 {
		var refused []int
		for _, refusal := range result.Refused {
			refused = append(refused, refusal.Lines...)
		}
		l.run.ledger.Acknowledged(batch.ID, now, refused)
		l.outcomes[i].points = int32(result.Accepted)
		l.accepted.Add(int64(result.Accepted))
		if len(refused) == 0 {
			l.run.queries.offer(acknowledgment{batch.ID, now})
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.longest.Store(max(l.longest.Load(), int64(l.outcomes[i].wait)))
}

// write sends a body from the pool, and counts its bytes, retries and refusals.
func (l *load) write(ctx context.Context, collector *client.Client, body *[]byte, replay bool) (client.Result, error) {
	result, err := collector.WriteLines(ctx, *body, client.Nanoseconds)
	l.count(result, len(*body), replay)
	if err == nil && len(result.Retried) == 0 {
		bodies.Put(body)
	}
	return result, err
}

func (l *load) count(result client.Result, size int, replay bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writes.Bytes += int64(size)
	if replay {
		l.writes.Replayed += int64(result.Accepted)
	}
	for reason, n := range result.Retried {
		l.writes.Retried[reason] += int64(n)
	}
	for _, refusal := range result.Refused {
		l.writes.Refused[refusal.Reason] += int64(len(refusal.Lines))
		if l.writes.FirstRefusal == "" {
			l.writes.FirstRefusal = refusal.String()
		}
	}
}
