package audit

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
)

const (
	metersPerQuery = 500
	parallelReads  = 8
	// readAttempts lets an audit outlast an answer that honestly breaks off.
	readAttempts = 3
	// A resting replica replays up to three minutes of its log before it can be read, and its store waits only 30 s for that.
	replayPatience = 5 * time.Minute
)

// Final reads everything back once the writes have ended.
type Final struct {
	Client *client.Client
	Ledger *Ledger
	// Meters is the Share of the shard's meters that is read back. The same share
	// of the partitions is read from each replica; shards divide them.
	Meters fleet.Roster
	Shard  fleet.Shard
	Share  float64

	HotRetention, ColdRetention time.Duration
}

// Report is the result of a Final audit.
type Report struct {
	Share  float64 `json:"share"`
	Meters int     `json:"meters"`
	// Queries is what the routers returned, and Replicas what each store holds.
	Queries  Findings `json:"queries"`
	Replicas Findings `json:"replicas"`
	// ReplicasDown counts the replicas that were passed over because their store was down.
	ReplicasRead int `json:"replicas_read"`
	ReplicasDown int `json:"replicas_down"`
}

// Run returns an error, and what it had found by then, if some answer could not be had.
func (a Final) Run(ctx context.Context) (Report, error) {
	report := Report{Share: a.Share, Meters: a.Meters.Len()}
	from, to := a.Ledger.fleet.Span()
	check := Check{Ledger: a.Ledger, From: from, To: to, AcknowledgedBy: time.Now(), Missing: Lost}
	// The replicas come first, because they give up their points as those go cold.
	if err := a.readReplicas(ctx, check, &report); err != nil {
		return report, err
	}
	reads := newReads(ctx, &report.Queries)
	check.KeptFor, check.Source = a.ColdRetention, "readings"
	for i := 0; i < a.Meters.Len(); i += metersPerQuery {
		check.Meters = a.Meters.Slice(i, metersPerQuery)
		query := client.Query{Meters: check.Meters.IDs(), From: from, To: to}
		reads.start(check, func(ctx context.Context) (*client.Rows, error) { return a.Client.Readings(ctx, query) })
	}
	err := reads.group.Wait()
	return report, err
}

func (a Final) readReplicas(ctx context.Context, whole Check, report *Report) error {
	status, err := a.Client.Status(ctx)
	if err != nil {
		return err
	}
	// A misplaced point may be in any partition, so the listing has no range.
	partitions, err := a.Client.Partitions(ctx, time.Time{}, time.Time{})
	if err != nil {
		return err
	}
	checkTiling(partitions, time.Now().Add(clockSlack-a.HotRetention), &report.Replicas)
	reads := newReads(ctx, &report.Replicas)
	stride := a.Shard.Count * int(math.Round(1/a.Share))
	for i := a.Shard.Index; i < len(partitions); i += stride {
		partition := &partitions[i]
		check := a.within(whole, partition)
		for _, name := range partition.Replicas {
			n := slices.IndexFunc(status.Nodes, func(node client.NodeStatus) bool { return node.Name == name })
			if n < 0 || status.Nodes[n].State == "down" {
				report.ReplicasDown++
				continue
			}
			report.ReplicasRead++
			check.Source = fmt.Sprintf("partition %d on %s", partition.ID, name)
			reads.start(check, func(ctx context.Context) (*client.Rows, error) {
				return readReplica(ctx, a.Client.Node(status.Nodes[n].HTTP), partition.ID)
			})
		}
	}
	return reads.group.Wait()
}

// readReplica asks a store again for as long as its replica may be replaying.
func readReplica(ctx context.Context, store *client.Client, partition client.PartitionID) (*client.Rows, error) {
	for began := time.Now(); ; {
		rows, err := store.ReplicaReadings(ctx, partition)
		refusal, answered := errors.AsType[*client.Error](err)
		if !answered || refusal.Status != http.StatusServiceUnavailable || time.Since(began) > replayPatience || ctx.Err() != nil {
			return rows, err
		}
	}
}

// within narrows a check to what one replica of a partition must hold.
func (a Final) within(check Check, p *client.Partition) Check {
	check.Partition, check.Meters, check.KeptFor = p, a.Meters.Between(p.Start, p.End), a.HotRetention
	if p.From.After(check.From) {
		check.From = p.From
	}
	if p.Until != nil && p.Until.Before(check.To) {
		check.To = *p.Until
	}
	return check
}

// reads runs checks side by side and gathers their findings.
type reads struct {
	ctx      context.Context
	group    *errgroup.Group
	mu       sync.Mutex
	findings *Findings
}

func newReads(ctx context.Context, findings *Findings) *reads {
	r := &reads{findings: findings}
	r.group, r.ctx = errgroup.WithContext(ctx)
	r.group.SetLimit(parallelReads)
	return r
}

func (r *reads) start(check Check, open func(context.Context) (*client.Rows, error)) {
	r.group.Go(func() error {
		for attempt := 1; ; attempt++ {
			rows, err := open(r.ctx)
			if err != nil {
				return fmt.Errorf("%s: %w", check.Source, err)
			}
			findings, err := check.Rows(rows)
			if err == nil || len(findings.Faults) > 0 {
				r.mu.Lock()
				defer r.mu.Unlock()
				r.findings.Add(findings)
				return err
			}
			if attempt == readAttempts {
				return fmt.Errorf("%s: %w", check.Source, err)
			}
		}
	})
}
