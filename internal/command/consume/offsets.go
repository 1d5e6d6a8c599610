package consume

import (
	"context"
	"errors"
	"fmt"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

var errOffsetsGone = errors.New("the brokers have forgotten the group's offsets, as they do when a topic is deleted")

// checkSameTopic fails with errOffsetsGone if the consumer's places may be those of an earlier topic of this name.
func (c *consumer) checkSameTopic(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	own := c.kafka.CommittedOffsets()[c.Topic]
	known, err := c.askCommitted(ctx, kadm.NewClient(c.kafka))
	for partition, place := range own {
		if offset, has := known[partition]; err == nil && place.Offset > 0 && (!has || offset.At < 0) {
			return fmt.Errorf("topic %q: %w; a new start reads it from the oldest record", c.Topic, errOffsetsGone)
		}
	}
	return err
}

// awaitSameTopic is checkSameTopic, and waits for an answer.
func (c *consumer) awaitSameTopic(ctx context.Context) error {
	for {
		err := c.checkSameTopic(ctx)
		if err == nil || errors.Is(err, errOffsetsGone) || ctx.Err() != nil {
			return err
		}
		c.Log.Warn("waiting for the brokers", "error", err)
		pause(ctx)
	}
}

// acceptExpiry has the oldest offset committed in place of each that has left the topic, if that loss is accepted. The library only moves its
// place, so a partition that gets no new record would stop the next start again.
func (c *consumer) acceptExpiry(ctx context.Context) error {
	if !c.AcceptLoss {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	starts, committed, err := c.askStarts(ctx, kadm.NewClient(c.kafka))
	if err != nil {
		return err
	}
	places := map[int32]kgo.EpochOffset{}
	for partition, offset := range committed {
		if oldest := starts[partition]; offset.At >= 0 && offset.At < oldest.Offset {
			c.warnOfLoss(partition, oldest.Offset)
			places[partition] = kgo.EpochOffset{Epoch: max(oldest.LeaderEpoch, offset.LeaderEpoch), Offset: oldest.Offset}
		}
	}
	c.kafka.MarkCommitOffsets(map[string]map[int32]kgo.EpochOffset{c.Topic: places})
	return nil
}

func (c *consumer) warnOfLoss(partition int32, next int64) {
	c.Log.Warn("records may have gone unread, and that loss is accepted", "partition", partition, "going_on_from", next)
}

func (c *consumer) askCommitted(ctx context.Context, admin *kadm.Client) (map[int32]kadm.OffsetResponse, error) {
	committed, err := admin.FetchOffsets(ctx, c.Group)
	if errors.Is(err, kerr.GroupIDNotFound) {
		return nil, nil // It has yet to commit any.
	}
	return committed[c.Topic], errors.Join(err, committed.Error())
}

// askStarts returns, by partition, the topic's oldest offsets and those that the group has committed.
func (c *consumer) askStarts(ctx context.Context, admin *kadm.Client) (map[int32]kadm.ListedOffset, map[int32]kadm.OffsetResponse, error) {
	starts, err := admin.ListStartOffsets(ctx, c.Topic)
	if err != nil {
		return nil, nil, err
	}
	committed, err := c.askCommitted(ctx, admin)
	return starts[c.Topic], committed, errors.Join(err, starts.Error())
}

// warnOfUnknownStarts is for a group that is new, or whose offsets the brokers have forgotten. Nothing tells those two apart.
func (c *consumer) warnOfUnknownStarts(ctx context.Context, admin *kadm.Client) {
	starts, committed, err := c.askStarts(ctx, admin)
	for partition, start := range starts {
		if offset, known := committed[partition]; err == nil && start.Offset > 0 && (!known || offset.At < 0) {
			c.Log.Warn("the group has no offset, and earlier records have left the topic; if it is not new, they may have gone unread",
				"partition", partition, "oldest", start.Offset)
		}
	}
}
