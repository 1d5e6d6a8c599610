package bench

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
)

// Delivery describes one sending of the whole backlog.
type Delivery struct {
	Points  int64   `json:"points"`
	Seconds float64 `json:"seconds"`
	// BesideLive counts the points that were acknowledged while the fleet was still reporting.
	BesideLive int64 `json:"beside_live"`
	// LiveWaits are those of the live batches that were due meanwhile.
	LiveWaits Percentiles `json:"live_waits"`
	// CPUSeconds is what the servers used meanwhile, less what as many live points cost them before the backlog.
	CPUSeconds float64 `json:"cpu_seconds"`

	began, ended time.Time
}

func (d *Delivery) add(shard Delivery) {
	d.Points, d.BesideLive, d.Seconds = d.Points+shard.Points, d.BesideLive+shard.BesideLive, max(d.Seconds, shard.Seconds)
	d.LiveWaits = d.LiveWaits.join(shard.LiveWaits)
}

// backlog plays the collectors that were cut off. Each has a connection for catching up, on which it sends its next
// request once the last has been answered.
type backlog struct {
	*load
	collectors []*client.Client
	// The load's mutex guards these.
	first, again Delivery
	waits        []time.Duration
}

func newBacklog(l *load) (b *backlog, err error) {
	b = &backlog{load: l}
	b.collectors, err = l.run.newCollectors(len(l.run.fleet.Backlogs(l.run.Shard, false)))
	return b, err
}

// usage is what the servers have used so far, and the live points that they have taken for it.
type usage struct{ cpuSeconds, livePoints float64 }

func (b *backlog) usage(ctx context.Context) usage {
	seconds := b.run.servers.cpuSeconds(ctx)
	b.mu.Lock()
	defer b.mu.Unlock()
	return usage{seconds, float64(b.accepted.Load() - b.first.Points)}
}

func (b *backlog) send(ctx context.Context) {
	config := b.run.Fleet
	if len(b.collectors) == 0 || !Sleep(ctx, time.Until(config.Start.Add(config.BacklogAt))) {
		return
	}
	live := b.usage(ctx)
	measure := func(d *Delivery, again bool) {
		before := b.usage(ctx)
		b.deliver(ctx, d, again)
		after := b.usage(ctx)
		d.CPUSeconds = max(0, after.cpuSeconds-before.cpuSeconds-(after.livePoints-before.livePoints)*ratio(live.cpuSeconds, live.livePoints))
	}
	if !config.BacklogResent || config.Backlog > config.BacklogAt {
		measure(&b.first, false)
	}
	if config.BacklogResent {
		measure(&b.again, true)
	}
}

func (b *backlog) deliver(ctx context.Context, d *Delivery, again bool) {
	d.began = time.Now()
	var senders sync.WaitGroup
	for i, requests := range b.run.fleet.Backlogs(b.run.Shard, again) {
		senders.Go(func() { b.catchUp(ctx, b.collectors[i], requests, d, again) })
	}
	senders.Wait()
	d.ended = time.Now()
	if d.Seconds = d.ended.Sub(d.began).Seconds(); d.Points > 0 {
		b.run.say("%5.0f s  %s", time.Since(b.begin).Seconds(), d.summary(again))
	}
}

// catchUp sends one collector's requests, and gives up the rest after one that fails. The audit requires a batch once
// every request with points of it has been acknowledged in full.
func (b *backlog) catchUp(ctx context.Context, collector *client.Client, requests iter.Seq[fleet.Request], d *Delivery, again bool) {
	defer collector.Close()
	var whole, failed bool
	for request := range requests {
		if failed || !Sleep(ctx, time.Until(d.began.Add(request.Due-b.run.Fleet.BacklogAt))) {
			b.unsent.Add(1)
			continue
		}
		for i := 0; request.First && i < len(request.Batches); i++ {
			b.run.ledger.Sending(request.Batches[i])
		}
		result, err := b.post(ctx, collector, request, d, again)
		whole, failed = (whole || request.First) && err == nil && len(result.Refused) == 0, err != nil
		for i := 0; request.Last && whole && !again && i < len(request.Batches); i++ {
			b.run.ledger.Acknowledged(request.Batches[i], time.Now(), nil)
		}
	}
}

func (b *backlog) post(ctx context.Context, collector *client.Client, request fleet.Request, d *Delivery, again bool) (client.Result, error) {
	body := bodies.Get().(*[]byte)
	*body = b.run.fleet.AppendRequest((*body)[:0], request)
	if again {
		// The servers must compare the points, and cannot get by with knowing the request.
		lines := slices.Collect(bytes.Lines(*body))
		slices.Reverse(lines)
		*body = bytes.Join(lines, nil)
	}
	sent := time.Now()
	result, err := b.write(ctx, collector, body, again)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waits, d.Points = append(b.waits, time.Since(sent)), d.Points+int64(result.Accepted)
	if b.end.IsZero() {
		d.BesideLive += int64(result.Accepted)
	}
	if !again {
		b.accepted.Add(int64(result.Accepted))
	}
	return result, err
}

// summarize adds the backlog's figures to those of the live batches.
func (b *backlog) summarize(w *Writes) {
	for _, d := range []*Delivery{&b.first, &b.again} {
		if start := b.run.Fleet.Start; d.Points > 0 {
			d.LiveWaits = b.load.waits(d.began.Sub(start), d.ended.Sub(start), anyBatch)
			w.Seconds = max(w.Seconds, d.ended.Sub(b.begin).Seconds())
		}
	}
	w.Backlog, w.Resent, w.BacklogWaits = b.first, b.again, PercentilesOf(b.waits)
}
