// Package consume carries the records of a Kafka topic into a cluster.
//
// Kafka keeps one offset for each partition, and delivers again from there after any failure. A repeated point stores nothing. So
// nothing is lost or doubled if an offset is committed only once every line before it is stored, or is refused for good and on record.
package consume

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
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
	// askTimeout bounds a question to the brokers, and all that follows a stop.
	askTimeout = 10 * time.Second
	// fetchWait is how long a fetch waits for records, and so how long a partition that has room again may wait for the next fetch.
	fetchWait = 500 * time.Millisecond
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

	// API must give up on a write after about a second, since other partitions share its request. The consumer tries again.
	API *client.Client
	// JSON is set if records hold that, and not line protocol.
	JSON      bool
	Precision client.Precision
	// Parallel is how many requests may be in flight, beside as many that have failed before. Those of one partition go one at a
	// time, so its first value for a point stands.
	Parallel int

	Log     *slog.Logger
	Metrics prometheus.Registerer
}

type consumer struct {
	Config
	kafka *kgo.Client
	// hasTopicID is set if the brokers can tell the topic from a later one of its name, as they do from Kafka 2.8 on.
	hasTopicID bool
	names      atomic.Pointer[clusterNames] // only for JSON
	// repeatTurns bounds the requests of the partitions that wait.
	repeatTurns chan struct{}
	*progress
}

type clusterNames struct {
	MeterTag string   `json:"meter_tag"`
	Fields   []string `json:"fields"`
}

// Run consumes until the context ends, and then returns nil. It waits out a failure of the brokers or the cluster, and fails on
// whatever needs an operator.
func Run(ctx context.Context, config Config) error {
	c := &consumer{Config: config, progress: newProgress(config.Metrics)}
	c.repeatTurns = make(chan struct{}, c.Parallel)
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
	for err = c.checkTopics(ctx, admin); isAway(err) && ctx.Err() == nil; err = c.checkTopics(ctx, admin) {
		c.Log.Warn("waiting for the brokers", "error", err)
		pause(ctx)
	}
	if err != nil {
		return fmt.Errorf("%v", err) //nolint:errorlint // The cluster is not the cause.
	}
	return c.insist(ctx, func() error { return c.learnNames(ctx) })
}

// isAway reports whether no broker has answered at all.
func isAway(err error) bool {
	failure, isNetwork := errors.AsType[*net.OpError](err)
	return isNetwork && (failure.Op == "dial" || failure.Timeout()) || errors.Is(err, context.DeadlineExceeded)
}

func (c *consumer) learnNames(ctx context.Context) error {
	if !c.JSON {
		return nil
	}
	names := new(clusterNames)
	err := c.API.Call(ctx, "GET", "/v1/fields", nil, names)
	if err == nil {
		c.names.Store(names)
	}
	return err
}

// followNames learns of the fields that are added while the consumer runs. It keeps the last ones while the cluster is away.
func (c *consumer) followNames(ctx context.Context) {
	for due := time.Tick(reportEvery); ctx.Err() == nil; {
		select {
		case <-due:
			_ = c.learnNames(ctx)
		case <-ctx.Done():
		}
	}
}

func (c *consumer) checkTopics(ctx context.Context, admin *kadm.Client) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	names := slices.DeleteFunc([]string{c.Topic, c.DeadLetter}, func(name string) bool { return name == "" })
	topics, err := admin.ListTopics(ctx, names...)
	if err != nil {
		return fmt.Errorf("the brokers cannot be asked; check --brokers, and their TLS and SASL: %w", err)
	}
	for _, name := range names {
		if err := topics[name].Err; err != nil {
			return fmt.Errorf("topic %q cannot be used: %w", name, err)
		}
	}
	c.hasTopicID = topics[c.Topic].ID != kadm.TopicID{}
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
		kgo.ConsumeResetOffset(reset), kgo.WithHooks(new(fetchSizer)), kgo.FetchMaxWait(fetchWait),
		// A transaction ends in a control record. Passing it lets the offset reach the end of the partition.
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords(),
		kgo.AutoCommitMarks(), kgo.AutoCommitInterval(commitEvery),
		kgo.DefaultProduceTopic(c.DeadLetter), kgo.RecordPartitioner(bySource), kgo.ProducerBatchMaxBytes(letterBatchBytes),
		kgo.AllowIdempotentProduceCancellation(), kgo.DisableClientMetrics(),
	)
}

func (c *consumer) consume(ctx context.Context) (err error) {
	if c.kafka, err = kgo.NewClient(c.options()...); err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	var running sync.WaitGroup
	start := func(task func() error) {
		running.Go(func() {
			if err := task(); err != nil {
				stop(err)
			}
		})
	}
	queues := newLanes(ctx, c.kafka, c.Topic)
	for range c.Parallel {
		start(func() error { return c.carry(ctx, queues, start) })
	}
	start(func() error { return c.report(ctx) })
	running.Go(func() { c.followNames(ctx) })
	c.Log.Info("consuming", "topic", c.Topic, "group", c.Group)
	stop(c.deal(ctx, queues))

	// Some calls of the library outlast their contexts while the brokers hang. To abandon them loses nothing, as a kill does not.
	last, cancel := context.WithTimeout(context.WithoutCancel(ctx), askTimeout)
	defer cancel()
	left := make(chan error, 1)
	go func() {
		running.Wait()
		left <- c.leave(last)
	}()
	select {
	case err = <-left:
	case <-last.Done():
		err = last.Err()
	}
	if err != nil {
		c.Log.Warn("the last offsets may not be committed, so some records will be read again", "error", err)
	}
	c.logTotals(c.Log, "stopped")
	return context.Cause(ctx)
}

func (c *consumer) leave(ctx context.Context) error {
	defer c.kafka.Close()
	return errors.Join(c.acceptExpiry(ctx), c.kafka.CommitMarkedOffsets(ctx), c.kafka.LeaveGroupContext(ctx))
}

// deal passes each partition's records to its lane.
func (c *consumer) deal(ctx context.Context, to *lanes) error {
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
		if !c.hasTopicID && !fetches.Empty() {
			if err := c.awaitSameTopic(ctx); err != nil {
				return err
			}
		}
		to.deal(ctx, fetches)
	}
}

// judge logs a failure that is known to pass, and returns an error for any other.
func (c *consumer) judge(failure kgo.FetchError) error {
	is := func(cause *kerr.Error) bool { return errors.Is(failure.Err, cause) }
	truncation, truncated := errors.AsType[*kgo.ErrDataLoss](failure.Err)
	switch {
	case truncated && c.AcceptLoss:
		// The library has gone there already, but would commit the former place until it has read a record.
		c.warnOfLoss(failure.Partition, truncation.ResetTo)
		c.kafka.SetOffsets(map[string]map[int32]kgo.EpochOffset{c.Topic: {failure.Partition: {Epoch: -1, Offset: truncation.ResetTo}}})
		return nil
	case truncated, is(kerr.OffsetOutOfRange):
		return fmt.Errorf("the offset of group %q in partition %d of %q is no longer in the topic, so records may have gone unread; "+
			"have their readings sent again, and run once with --accept-loss to go on with the records that are left", c.Group, failure.Partition, failure.Topic)
	case is(kerr.UnknownTopicID):
		return fmt.Errorf("topic %q has been deleted, and its offsets with it: %w", c.Topic, failure.Err)
	case slices.ContainsFunc([]*kerr.Error{kerr.TopicAuthorizationFailed, kerr.GroupAuthorizationFailed, kerr.SaslAuthenticationFailed}, is):
		return fmt.Errorf("the brokers refuse this consumer: %w", failure.Err)
	case !passes(failure.Err):
		return fmt.Errorf("topic %q cannot be read on, at partition %d: %v", c.Topic, failure.Partition, failure.Err) //nolint:errorlint // The cluster is not the cause.
	}
	c.Log.Warn("a fetch has failed, and will be repeated", "partition", failure.Partition, "error", failure.Err)
	return nil
}

// passes reports whether the library gets over a failure by itself, with no record left out.
func passes(err error) bool {
	if answer, isAnswer := errors.AsType[*kerr.Error](err); isAnswer {
		rejoins := []*kerr.Error{kerr.UnknownMemberID, kerr.IllegalGeneration, kerr.RebalanceInProgress, kerr.FencedMemberEpoch, kerr.StaleMemberEpoch}
		return answer.Retriable && answer != kerr.CorruptMessage || slices.Contains(rejoins, answer)
	}
	_, isSession := errors.AsType[*kgo.ErrGroupSession](err)
	_, isNetwork := errors.AsType[net.Error](err)
	return isSession || isNetwork || errors.Is(err, io.EOF) || kgo.IsRetryableBrokerErr(err)
}
