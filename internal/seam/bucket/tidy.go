package bucket

import "sync/atomic"

// A Tidier removes the old versions of small objects that are put and deleted all the time, which would otherwise pile up for good in a
// bucket that keeps versions. Its zero value is ready, and any task may use it.
type Tidier struct {
	busy   atomic.Bool
	spared atomic.Int64 // the calls that are still to do nothing
}

// Tidy removes all but the present objects under a prefix. It does nothing during another call, and after a failure it rests for many
// calls, since under an object lock each listing is longer than the last. The sweep reports such a bucket.
func (t *Tidier) Tidy(b Bucket, prefix string) {
	const rest = 1000
	versioned, ok := b.(Versioned)
	if !ok || !versioned.KeepsVersions() || t.spared.Add(-1) >= 0 || t.busy.Swap(true) {
		return
	}
	defer t.busy.Store(false)
	if versioned.Purge(prefix, func(string) bool { return true }) != nil {
		t.spared.Store(rest)
	}
}
