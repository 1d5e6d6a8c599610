package consume

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// lanePatience is how long the one poll waits for full lanes, before their partitions are paused. A pause costs the records that
// were fetched ahead, so it is not for a lane that is only busy.
const lanePatience = 200 * time.Millisecond

// lanes gives each partition a queue and a task of its own.
type lanes struct {
	kafka *kgo.Client
	start func(job func())
	carry func(lane <-chan []*kgo.Record)
	open  map[int32]chan []*kgo.Record
}

func (l *lanes) of(partition int32) chan []*kgo.Record {
	if l.open == nil {
		l.open = map[int32]chan []*kgo.Record{}
	}
	if l.open[partition] == nil {
		lane := make(chan []*kgo.Record, 1)
		l.open[partition] = lane
		l.start(func() { l.carry(lane) })
	}
	return l.open[partition]
}

// deal queues the records of one poll. No poll brings more of a partition until these are in its lane, so they stay in order.
func (l *lanes) deal(ctx context.Context, fetches kgo.Fetches) {
	var partitions []int32
	shares := map[int32][]*kgo.Record{}
	fetches.EachPartition(func(p kgo.FetchTopicPartition) {
		if len(p.Records) > 0 && shares[p.Partition] == nil {
			partitions = append(partitions, p.Partition)
		}
		shares[p.Partition] = append(shares[p.Partition], p.Records...)
	})
	patience, cancel := context.WithTimeout(ctx, lanePatience)
	defer cancel()
	for _, partition := range partitions {
		lane, share := l.of(partition), shares[partition]
		if len(lane) < cap(lane) {
			lane <- share
			continue
		}
		select {
		case lane <- share:
		case <-patience.Done():
			l.pauseFor(ctx, lane, share)
		}
	}
}

// pauseFor fetches no more of a partition until its lane has taken some records.
func (l *lanes) pauseFor(ctx context.Context, lane chan<- []*kgo.Record, records []*kgo.Record) {
	partition := map[string][]int32{records[0].Topic: {records[0].Partition}}
	l.kafka.PauseFetchPartitions(partition)
	l.start(func() {
		select {
		case lane <- records:
			l.kafka.ResumeFetchPartitions(partition)
		case <-ctx.Done():
		}
	})
}
