// Package consume carries the records of a Kafka topic into a cluster.
//
// Kafka keeps one offset for each partition, and delivers again from there after any failure. A repeated point stores nothing. So
// nothing is lost or doubled if an offset is committed only once every line before it is stored, or is refused for good and on record.
package consume

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/veltra-grid/wattshed/client"
)

const (
	commitEvery = time.Second
	// sessionTimeout is how long the partitions of a consumer that was killed stay unread.
	sessionTimeout = 10 * time.Second
	// askTimeout bounds a question to the brokers, and the last commit.
	askTimeout = 10 * time.Second
)

// Config says what to read, and where to.
type Config struct {
	// Brokers has the options by which to reach them: their addresses, TLS and SASL.
	Brokers      []kgo.Opt
	Topic, Group string
	// DeadLetter is the topic for what is refused for good. Without one, that is logged and counted.
	DeadLetter string
	// AcceptLoss lets a partition whose offset is gone go on from its oldest record.
	AcceptLoss bool

	// API must give up on a write after some seconds. The consumer logs the cause, and tries again.
	API *client.Client
	// JSON is set if records hold that, and not line protocol.
	JSON      bool
	Precision client.Precision
	// Parallel is how many requests may be in flight. Those of one partition go one at a time, so its first value for a point stands.
	Parallel int

	Log     *slog.Logger
	Metrics prometheus.Registerer
}

type consumer struct {
	Config
	kafka    *kgo.Client
	meterTag string
	*progress
}

// Run consumes until the context ends, and then returns nil. It waits out a failure of the brokers or the cluster, and fails on
// whatever needs an operator.
func Run(ctx context.Context, config Config) error {
	c := &consumer{Config: config, progress: newProgress(config.Metrics)}
	err := c.prepare(ctx)
	if err == nil {
		err = c.consume(ctx)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// prepare finds what is wrong with the configuration before the consumer takes any partition from its group.
func (c *consumer) prepare(ctx context.Context) error {
	admin, err := kadm.NewOptClient(c.Brokers...)
	if err != nil {
		return err
	}
	defer admin.Close()
	if err := c.checkTopics(ctx, admin); err != nil {
		return err
	}
	if !c.JSON {
		return nil
	}
	var names struct {
		MeterTag string `json:"meter_tag"`
	}
	err = c.insist(ctx, func() error { return c.API.Call(ctx, "GET", "/v1/fields", nil, &names) })
	c.meterTag = names.MeterTag
	return err
}

func (c *consumer) checkTopics(ctx context.Context, admin *kadm.Client) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	names := slices.DeleteFunc([]string{c.Topic, c.DeadLetter}, func(name string) bool { return name == "" })
	topics, err := admin.ListTopics(ctx, names...)
	if err != nil {
		return fmt.Errorf("the brokers cannot be asked; check --brokers, and their TLS and SASL: %v", err) //nolint:errorlint // The cluster is not the cause.
	}
	for _, name := range names {
		if err := topics[name].Err; err != nil {
			return fmt.Errorf("topic %q cannot be used: %w", name, err)
		}
	}
	c.warnOfUnknownStarts(ctx, admin)
	return nil
}

func (c *consumer) options() []kgo.Opt {
	reset := kgo.NoResetOffset().AtStart() // A group with no offset begins there, and not at the end.
	if c.AcceptLoss {
		reset = kgo.NewOffset().AtStart()
	}
	return append(slices.Clone(c.Brokers),
		kgo.ConsumeTopics(c.Topic), kgo.ConsumerGroup(c.Group), kgo.SessionTimeout(sessionTimeout),
		kgo.ConsumeResetOffset(reset), kgo.WithHooks(new(fetchSizer)),
		// A transaction ends in a control record. Passing it lets the offset reach the end of the partition.
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords(),
		kgo.AutoCommitMarks(), kgo.AutoCommitInterval(commitEvery),
		kgo.DefaultProduceTopic(c.DeadLetter), kgo.DisableClientMetrics(),
	)
}

func (c *consumer) consume(ctx context.Context) (err error) {
	if c.kafka, err = kgo.NewClient(c.options()...); err != nil {
		return err
	}
	defer c.leave(ctx)
	ctx, stop := context.WithCancelCause(ctx)
	var running sync.WaitGroup
	lanes := make([]chan []*kgo.Record, c.Parallel)
	for i := range lanes {
		lanes[i] = make(chan []*kgo.Record, 1)
		running.Go(func() { stop(c.carry(ctx, lanes[i])) })
	}
	running.Go(func() { c.report(ctx) })
	c.Log.Info("consuming", "topic", c.Topic, "group", c.Group)
	stop(c.deal(ctx, lanes))
	running.Wait()
	return context.Cause(ctx)
}

func (c *consumer) leave(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), askTimeout)
	defer cancel()
	if err := errors.Join(c.kafka.CommitMarkedOffsets(ctx), c.kafka.LeaveGroupContext(ctx)); err != nil {
		c.Log.Warn("the last offsets may not be committed, so some records will be read again", "error", err)
	}
	c.kafka.Close()
	c.logTotals(c.Log, "stopped")
}

// deal passes each partition's records to one lane, and so in their order.
func (c *consumer) deal(ctx context.Context, lanes []chan []*kgo.Record) error {
	for {
		fetches := c.kafka.PollFetches(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		for _, failure := range fetches.Errors() {
			if err := c.judge(failure); err != nil {
				return err
			}
		}
		shares := make([][]*kgo.Record, len(lanes))
		fetches.EachPartition(func(p kgo.FetchTopicPartition) {
			lane := int(p.Partition) % len(lanes)
			if len(p.Records) > 0 {
				shares[lane] = append(shares[lane], p.Records...)
			}
		})
		for i, share := range shares {
			if len(share) == 0 {
				continue
			}
			select {
			case lanes[i] <- share:
			case <-ctx.Done():
			}
		}
	}
}

// judge returns an error for a failure that needs an operator, and logs any other.
func (c *consumer) judge(failure kgo.FetchError) error {
	is := func(cause *kerr.Error) bool { return errors.Is(failure.Err, cause) }
	switch {
	case is(kerr.OffsetOutOfRange):
		return fmt.Errorf("the offset of group %q in partition %d of %q is no longer in the topic, so records may have gone unread; "+
			"have their readings sent again, and run once with --accept-loss to go on from the oldest record", c.Group, failure.Partition, failure.Topic)
	case is(kerr.UnknownTopicID):
		return fmt.Errorf("topic %q has been deleted, and its offsets with it: %w", c.Topic, failure.Err)
	case slices.ContainsFunc([]*kerr.Error{kerr.TopicAuthorizationFailed, kerr.GroupAuthorizationFailed, kerr.SaslAuthenticationFailed}, is):
		return fmt.Errorf("the brokers refuse this consumer: %w", failure.Err)
	}
	c.Log.Warn("a fetch has failed, and will be repeated", "partition", failure.Partition, "error", failure.Err)
	return nil
}
