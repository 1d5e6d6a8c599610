package consume

import "github.com/twmb/franz-go/pkg/kgo"

// Brokers bound a fetch by its compressed bytes, which may unpack to ten times as many. The client passes over all of a fetch's records
// several times, so one that outgrows the processor's caches costs a fifth more. journal/kafka.md has the figures.

// A fetch brings up to fetchBytes in all, and mostPartitionBytes of one partition.
const fetchBytes, mostPartitionBytes = 50 << 20, 4 * batchBytes

// fetchSizer has a fetch bring about one request's worth of each partition, once it is unpacked.
type fetchSizer struct{ client *kgo.Client }

// OnNewClient implements kgo.HookNewClient.
func (s *fetchSizer) OnNewClient(client *kgo.Client) {
	s.client = client
	client.UpdateFetchMaxBytes(fetchBytes, batchBytes)
}

// OnFetchBatchRead implements kgo.HookFetchBatchRead.
func (s *fetchSizer) OnFetchBatchRead(_ kgo.BrokerMetadata, _ string, _ int32, read kgo.FetchBatchMetrics) {
	s.client.UpdateFetchMaxBytes(fetchBytes, partitionBytes(int64(read.CompressedBytes), int64(read.UncompressedBytes)))
}

// partitionBytes returns the bound for producers' batches of some size. It leaves room for a whole one, since a broker gives a larger one
// only for the first partition of a fetch.
func partitionBytes(packed, unpacked int64) int32 {
	return int32(min(max(batchBytes*packed/max(1, unpacked), packed+packed/2, batchBytes/16), mostPartitionBytes))
}
