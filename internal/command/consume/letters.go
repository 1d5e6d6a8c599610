package consume

import (
	"context"
	"fmt"
	"strconv"

	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	// maxLetterBytes cuts a dead letter's text. It is well above the longest line that a cluster stores.
	maxLetterBytes, maxHeaderBytes = 256 << 10, 8 << 10
	// A topic's max.message.bytes applies to a whole batch, so that has room for just the largest letter.
	letterBatchBytes = maxLetterBytes + 3*maxHeaderBytes
)

// bySource keeps the letters of one partition in their order.
var bySource = kgo.BasicConsistentPartitioner(func(string) func(*kgo.Record, int) int {
	return func(r *kgo.Record, partitions int) int { return int(r.Partition) % partitions }
})

// bury puts refusals on record.
func (c *consumer) bury(ctx context.Context, letters []letter) error {
	var records []*kgo.Record
	for _, l := range letters {
		if c.DeadLetter != "" {
			records = append(records, l.asRecord())
		} else {
			c.Log.Warn("refused for good", "partition", l.record.Partition, "offset", l.record.Offset, "line", l.number,
				"reason", l.reason, "detail", l.detail, "text", fmt.Sprintf("%.200s", l.text))
		}
	}
	if err := c.kafka.ProduceSync(ctx, records...).FirstErr(); err != nil {
		return fmt.Errorf("refused lines cannot be put in topic %q, which must take messages of %d bytes, so their offsets stay uncommitted: %w",
			c.DeadLetter, letterBatchBytes, err)
	}
	for _, l := range letters {
		c.countRefused(l.reason)
	}
	return nil
}

// asRecord gives each letter a key of its own, so a compacted topic keeps them all.
func (l letter) asRecord() *kgo.Record {
	from := l.record
	key := fmt.Appendf(nil, "%s/%d/%d/%d/%d", from.Topic, from.Partition, from.Offset, l.number, from.Timestamp.UnixMilli())
	r := &kgo.Record{Partition: from.Partition, Key: key, Value: l.text[:min(len(l.text), maxLetterBytes)]}
	for _, header := range [][2]string{
		{"reason", string(l.reason)}, {"detail", l.detail}, {"topic", from.Topic}, {"partition", strconv.Itoa(int(from.Partition))},
		{"offset", strconv.FormatInt(from.Offset, 10)}, {"line", strconv.Itoa(l.number)}, {"key", string(from.Key)},
	} {
		r.Headers = append(r.Headers, kgo.RecordHeader{Key: "wattshed-" + header[0], Value: []byte(header[1][:min(len(header[1]), maxHeaderBytes)])})
	}
	return r
}
