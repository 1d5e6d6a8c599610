package consume

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/jsonreading"
)

const retryPause = time.Second

// carry sends the records of any partitions together, until it fails or the context ends. A partition with a line that must be sent
// again goes on by itself, in a task that start begins.
func (c *consumer) carry(ctx context.Context, from *lanes, start func(task func() error)) error {
	var b batch
	for shares := from.take(ctx); len(shares) > 0; shares = from.take(ctx) {
		c.fill(&b, slices.Concat(shares...))
		pending, _ := c.store(ctx, &b) // Its cause comes up again.
		waiting := b.partitionsOf(pending)
		letters := slices.DeleteFunc(b.letters(), func(l letter) bool { return waiting[l.record.Partition] })
		if err := c.bury(ctx, letters); err != nil {
			return err
		}
		for _, share := range shares {
			if waiting[share[0].Partition] {
				start(func() error { return c.carryAlone(ctx, from, share) })
			} else {
				from.settled(share)
			}
		}
	}
	return ctx.Err()
}

// carryAlone sends a share again until each line has an outcome.
func (c *consumer) carryAlone(ctx context.Context, from *lanes, share []*kgo.Record) error {
	var b batch
	c.fill(&b, share)
	err := c.insist(ctx, func() error {
		c.repeatTurns <- struct{}{} // Those who have the turns end with the context.
		defer func() { <-c.repeatTurns }()
		_, err := c.store(ctx, &b)
		return err
	})
	if err == nil {
		err = c.bury(ctx, b.letters())
	}
	if err == nil {
		from.settled(share)
	}
	return err
}

func (c *consumer) fill(b *batch, records []*kgo.Record) {
	if b.precision = c.Precision; c.JSON {
		names := c.names.Load()
		b.json, b.precision = &jsonreading.Converter{MeterTag: names.MeterTag, Fields: names.Fields, Unit: c.Precision.Unit()}, client.Nanoseconds
	}
	b.fill(records)
}

// insist repeats a call to the cluster until it succeeds. Nothing is dropped for a wrong token either, but that needs an operator.
func (c *consumer) insist(ctx context.Context, call func() error) error {
	for told := time.Now(); ; pause(ctx) {
		err := call()
		if err == nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		if answer, ok := errors.AsType[*client.Error](err); ok && (answer.Status == http.StatusUnauthorized || answer.Status == http.StatusForbidden) {
			return fmt.Errorf("the cluster refuses this consumer's token: %w", err)
		}
		if time.Since(told) >= reportEvery {
			told = time.Now()
			c.Log.Warn("waiting for the cluster", "error", err)
		}
	}
}

func pause(ctx context.Context) {
	select {
	case <-time.After(retryPause):
	case <-ctx.Done():
	}
}

// store sends a batch. If that fails, the batch keeps only the lines that have no outcome yet, and it returns those.
func (c *consumer) store(ctx context.Context, b *batch) (pending []int, _ error) {
	result, err := c.API.WriteLines(ctx, b.body, b.precision)
	c.stored.Add(int64(result.Accepted))
	var refused []refusal
	for _, r := range result.Refused {
		if r.Retryable {
			pending = append(pending, r.Lines...)
		} else {
			refused = append(refused, refusalsOf(r)...)
		}
	}
	if err == nil {
		refused = c.askCauses(ctx, b.body, b.precision, refused)
	}
	b.refused = append(b.refused, refused...)
	if err != nil || len(result.Retried) > 0 {
		b.keepOnly(pending)
	}
	return pending, err
}
