package cluster

// BucketState is what is known of a cluster's bucket. In a view it only rises. In a report it is what the leader
// of one group knows.
type BucketState uint32

// The states of a bucket.
const (
	// BucketUnknown means that the bucket may hold cold data, and yet lack the cluster's mark. Only a
	// group that finds its own objects there may mark it.
	BucketUnknown BucketState = iota
	// BucketUnused means that no group has data in the bucket, so whichever bucket the cold URL leads
	// to may be marked.
	BucketUnused
	// BucketMarked means that the cluster has marked its bucket, so a bucket
	// without the mark is the wrong one.
	BucketMarked
)

// HasMarked reports whether control has recorded the mark of the bucket at a URL.
func (v *View) HasMarked(url string) bool {
	return v.Bucket == BucketMarked && v.Settings.ColdURL == url
}
