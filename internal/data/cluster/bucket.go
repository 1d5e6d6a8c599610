package cluster

// BucketState is what is known of a cluster's bucket. In a view it only rises. In a report it is what the leader
// of one group knows.
type BucketState uint32

// The states of a bucket.
const (
	// BucketUnknown may hold cold data, and lack the cluster's mark. Only a group that finds its own objects there
	// may mark it.
	BucketUnknown BucketState = iota
	// BucketUnused holds nothing that is needed, so whichever bucket the cold URL leads to may be marked.
	BucketUnused
	// BucketMarked has had the mark. A bucket without one is some other.
	BucketMarked
)

// HasMarked reports whether control has recorded the mark of the bucket at a URL.
func (v *View) HasMarked(url string) bool {
	return v.Bucket == BucketMarked && v.Settings.ColdURL == url
}
