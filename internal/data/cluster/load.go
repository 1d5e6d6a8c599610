package cluster

import "github.com/veltra-grid/wattshed/internal/data/timeline"

// LoadHistory is the load that the control leader has seen. Every rate is in points stored a second.
type LoadHistory struct {
	Time int64 // cluster time
	// Latest covers the last 4 to 30 seconds. It is nil if the leader did not see them.
	Latest *LoadStep
	// Steps are in order of time. The leader did not see a time that none covers.
	Steps []LoadStep
}

// LoadStep is the mean load over a stretch of cluster time.
type LoadStep struct {
	From, To int64
	Stored   float64 // by the Groups, which count a point once however often it is sent
	// Rates[i] is that of Partitions[i]. What a group stored is shared among its partitions by what each was offered.
	Partitions []timeline.PartitionID
	Rates      []float64
	Groups     []timeline.GroupID // those whose leaders reported
}
