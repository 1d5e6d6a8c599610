package query

// Before cluster format 2, a cold bucket was stored whole, and not as its edge and its rest. Such summaries are still read.

// ReadWholeBuckets reports whether any page so far had such a bucket, which may hold a point at its start among its others.
// The query must have asked for Parts.
func (a *Answer) ReadWholeBuckets() bool { return a.cost.flags&flagWhole != 0 }

// MayHaveOlderBuckets reports whether any page so far reached into time that an earlier release may have summarized. Before cluster
// format 3, a summary did not keep which of 0 and -0 came first. The query must have asked for Parts.
func (a *Answer) MayHaveOlderBuckets() bool { return a.cost.flags&flagOlder != 0 }
