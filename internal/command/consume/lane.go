package consume

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/jsonreading"
)

const (
	retryPause = time.Second
	// maxLetterBytes cuts a dead letter to a size that any topic takes. It is well above the longest line that a cluster stores.
	maxLetterBytes = 256 << 10
	// loggedLetters is how many of one request's refusals the log quotes.
	loggedLetters = 3
)

// carry settles a lane's records in order, until it fails or the context ends.
func (c *consumer) carry(ctx context.Context, lane <-chan []*kgo.Record) error {
	var b batch
	precision := c.Precision
	if c.JSON {
		b.json = &jsonreading.Converter{MeterTag: c.meterTag, Unit: c.Precision.Unit()}
		precision = client.Nanoseconds
	}
	for {
		var records []*kgo.Record
		select {
		case records = <-lane:
		case <-ctx.Done():
			return ctx.Err()
		}
		for len(records) > 0 {
			records = b.fill(records)
			if err := c.insist(ctx, func() error { return c.store(ctx, &b, precision) }); err != nil {
				return err
			}
			if err := c.bury(ctx, b.letters()); err != nil {
				return err
			}
			c.kafka.MarkCommitRecords(b.lastOfPartitions()...)
		}
	}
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
		select {
		case <-time.After(retryPause):
		case <-ctx.Done():
		}
	}
}

// lineNumber is how a refusal's detail names a line of the request, which would mean nothing beside a record.
var lineNumber = regexp.MustCompile(`(^|\. )line \d+`)

// store sends a batch. If that fails, the batch keeps only the lines that have no outcome yet.
func (c *consumer) store(ctx context.Context, b *batch, precision client.Precision) error {
	result, err := c.API.WriteLines(ctx, b.body, precision)
	c.stored.Add(int64(result.Accepted))
	var pending []int
	for _, r := range result.Refused {
		if r.Retryable {
			pending = append(pending, r.Lines...)
			continue
		}
		detail := lineNumber.ReplaceAllString(r.Detail, "${1}a line")
		for _, line := range r.Lines {
			b.refused = append(b.refused, refusal{line: line, reason: r.Reason, detail: detail})
		}
	}
	if err != nil || len(result.Retried) > 0 {
		b.keepOnly(pending)
	}
	return err
}

// bury puts refusals on record.
func (c *consumer) bury(ctx context.Context, letters []letter) error {
	var records []*kgo.Record
	for i, l := range letters {
		if c.DeadLetter != "" {
			records = append(records, l.asRecord())
		} else if i < loggedLetters {
			c.Log.Warn("refused for good", "partition", l.record.Partition, "offset", l.record.Offset, "line", l.number,
				"reason", l.reason, "detail", l.detail, "text", fmt.Sprintf("%.200s", l.text), "in_this_request", len(letters))
		}
	}
	if err := c.kafka.ProduceSync(ctx, records...).FirstErr(); err != nil {
		return fmt.Errorf("refused lines cannot be put in topic %q, so their offsets stay uncommitted: %w", c.DeadLetter, err)
	}
	for _, l := range letters {
		c.countRefused(l.reason)
	}
	return nil
}

func (l letter) asRecord() *kgo.Record {
	cut := func(text []byte) []byte { return text[:min(len(text), maxLetterBytes)] }
	r := &kgo.Record{Key: cut(l.record.Key), Value: cut(l.text)}
	for _, header := range [][2]string{
		{"reason", string(l.reason)}, {"detail", l.detail}, {"topic", l.record.Topic}, {"partition", strconv.Itoa(int(l.record.Partition))},
		{"offset", strconv.FormatInt(l.record.Offset, 10)}, {"line", strconv.Itoa(l.number)},
	} {
		r.Headers = append(r.Headers, kgo.RecordHeader{Key: "wattshed-" + header[0], Value: []byte(header[1])})
	}
	return r
}
