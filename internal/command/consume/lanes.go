package consume

import (
	"context"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	// No poll begins while the lanes hold heldBytes, and none brings more of a partition whose lane holds laneBytes.
	heldBytes, laneBytes = 64 << 20, 8 << 20
	// recordBytes is the memory that a record takes beside its value.
	recordBytes = 200
	// lanePatience is how long the one poll waits for full lanes, before their partitions are paused. A pause costs the records that
	// were fetched ahead, so it is not for a lane that is only busy.
	lanePatience = 200 * time.Millisecond
)

// lanes gives each partition a queue of its own. One task at a time has the first records of each, so they are settled in order.
type lanes struct {
	kafka *kgo.Client
	topic string

	mu      sync.Mutex
	changed *sync.Cond
	all     map[int32]*lane
	ready   []*lane // those that have records and are not taken, in their turn
	bytes   int
}

type lane struct {
	records       []*kgo.Record
	bytes         int // of those, and of the ones that are taken
	taken, paused bool
}

func newLanes(ctx context.Context, kafka *kgo.Client, topic string) *lanes {
	l := &lanes{kafka: kafka, topic: topic, all: map[int32]*lane{}}
	l.changed = sync.NewCond(&l.mu)
	context.AfterFunc(ctx, l.wake)
	return l
}

func (l *lanes) wake() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.changed.Broadcast()
}

func sizeOf(records []*kgo.Record) (bytes int) {
	for _, r := range records {
		bytes += recordBytes + len(r.Value)
	}
	return bytes
}

// deal queues the records of one poll, and waits until there is room for another.
func (l *lanes) deal(ctx context.Context, fetches kgo.Fetches) {
	l.mu.Lock()
	defer l.mu.Unlock()
	fetches.EachPartition(func(p kgo.FetchTopicPartition) {
		if l.all[p.Partition] == nil {
			l.all[p.Partition] = new(lane)
		}
		to, size := l.all[p.Partition], sizeOf(p.Records)
		if size > 0 && len(to.records) == 0 && !to.taken {
			l.ready = append(l.ready, to)
		}
		to.records, to.bytes, l.bytes = append(to.records, p.Records...), to.bytes+size, l.bytes+size
	})
	l.changed.Broadcast()
	patience, cancel := context.WithTimeout(ctx, lanePatience)
	defer cancel()
	defer context.AfterFunc(patience, l.wake)()
	for ctx.Err() == nil && (l.bytes >= heldBytes || patience.Err() == nil && len(l.full()) > 0) {
		l.changed.Wait()
	}
	for _, partition := range l.full() {
		l.all[partition].paused = true
		l.kafka.PauseFetchPartitions(map[string][]int32{l.topic: {partition}})
	}
}

// full returns the partitions that have no room, and are not paused.
func (l *lanes) full() (partitions []int32) {
	for partition, lane := range l.all {
		if lane.bytes >= laneBytes && !lane.paused {
			partitions = append(partitions, partition)
		}
	}
	return partitions
}

// take waits for records, and returns about a request's worth, by partition. Each share must be given to settled. It returns none once
// the context has ended.
func (l *lanes) take(ctx context.Context) (shares [][]*kgo.Record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.ready) == 0 && ctx.Err() == nil {
		l.changed.Wait()
	}
	for size := 0; len(l.ready) > 0 && size < batchBytes && ctx.Err() == nil; l.ready = l.ready[1:] {
		from, n := l.ready[0], 0
		for ; n < len(from.records) && size < batchBytes; n++ {
			size += len(from.records[n].Value) + 1
		}
		shares, from.taken = append(shares, from.records[:n:n]), true
		if from.records = from.records[n:]; len(from.records) == 0 {
			from.records = nil
		}
	}
	return shares
}

// settled has a share's offset committed, and lets the records behind it go.
func (l *lanes) settled(share []*kgo.Record) {
	last, size := share[len(share)-1], sizeOf(share)
	l.kafka.MarkCommitRecords(last)
	clear(share) // The lane's later records keep its array.
	l.mu.Lock()
	defer l.mu.Unlock()
	from := l.all[last.Partition]
	from.bytes, l.bytes, from.taken = from.bytes-size, l.bytes-size, false
	if len(from.records) > 0 {
		l.ready = append(l.ready, from)
	}
	if from.paused && from.bytes < laneBytes {
		from.paused = false
		l.kafka.ResumeFetchPartitions(map[string][]int32{l.topic: {last.Partition}})
	}
	l.changed.Broadcast()
}
