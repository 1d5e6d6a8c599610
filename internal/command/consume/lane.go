package consume

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/jsonreading"
)

const retryPause = time.Second

// batches keeps the buffers of idle partitions from adding up.
var batches = sync.Pool{New: func() any { return new(batch) }}

// carry settles a partition's records in order, until it fails or the context ends.
func (c *consumer) carry(ctx context.Context, lane <-chan []*kgo.Record) (err error) {
	for err == nil {
		select {
		case records := <-lane:
			for len(records) > 0 && err == nil {
				records, err = c.settle(ctx, records)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

// settle stores the first records or puts their refusals on record, and returns the rest.
func (c *consumer) settle(ctx context.Context, records []*kgo.Record) (rest []*kgo.Record, _ error) {
	b, precision, turns := batches.Get().(*batch), c.Precision, c.firstTurns
	if b.json = nil; c.JSON {
		names := c.names.Load()
		b.json, precision = &jsonreading.Converter{MeterTag: names.MeterTag, Fields: names.Fields, Unit: c.Precision.Unit()}, client.Nanoseconds
	}
	rest = b.fill(records)
	err := c.insist(ctx, func() error {
		turn := turns
		turns = c.repeatTurns
		turn <- struct{}{} // Those who have the turns end with the context.
		defer func() { <-turn }()
		return c.store(ctx, b, precision)
	})
	if err == nil {
		err = c.bury(ctx, b.letters())
	}
	if err == nil {
		c.kafka.MarkCommitRecords(b.records[len(b.records)-1])
		b.records = nil
		batches.Put(b)
	}
	return rest, err
}

// insist repeats a call to the cluster until it succeeds. Nothing is dropped for a wrong token either, but that needs an operator.
func (c *consumer) insist(ctx context.Context, call func() error) error {
	for {
		err := call()
		if err == nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		if answer, ok := errors.AsType[*client.Error](err); ok && (answer.Status == http.StatusUnauthorized || answer.Status == http.StatusForbidden) {
			return fmt.Errorf("the cluster refuses this consumer's token: %w", err)
		}
		c.Log.Warn("waiting for the cluster", "error", err)
		pause(ctx)
	}
}

func pause(ctx context.Context) {
	select {
	case <-time.After(retryPause):
	case <-ctx.Done():
	}
}

// store sends a batch. If that fails, the batch keeps only the lines that have no outcome yet.
func (c *consumer) store(ctx context.Context, b *batch, precision client.Precision) error {
	result, err := c.API.WriteLines(ctx, b.body, precision)
	c.stored.Add(int64(result.Accepted))
	var pending []int
	var refused []refusal
	for _, r := range result.Refused {
		if r.Retryable {
			pending = append(pending, r.Lines...)
		} else {
			refused = append(refused, refusalsOf(r)...)
		}
	}
	if err == nil {
		refused = c.askCauses(ctx, b.body, precision, refused)
	}
	b.refused = append(b.refused, refused...)
	if err != nil || len(result.Retried) > 0 {
		b.keepOnly(pending)
	}
	return err
}
