package query

import (
	"sync"
	"time"
)

// On a slow link a large page holds up those of other answers. So an answer's pages start
// small, and double while all take under briskPage. They halve when one takes over twice that.
const (
	briskPage = 400 * time.Millisecond
	// So much of the time of a page with cold rows is put down to the bucket, which smaller pages would only wait for more often.
	bucketAllowance = 700 * time.Millisecond
	// After a page that was not brisk, none grows for calmAfter, since the streams may share one link.
	calmAfter = 3 * time.Second
)

// A window bounds the pages of one answer. The zero window is ready for use.
type window struct {
	mu        sync.Mutex
	bytes     int // or 0 for the first size
	calmAt    time.Duration
	disturbed bool
}

// share makes the first pages of so many groups together no larger than one full page.
func (w *window) share(groups int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.bytes = min(smallPageBytes, max(minPageBytes, maxPageBytes/groups))
}

func (w *window) limit() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.bytes == 0 {
		w.bytes = smallPageBytes
	}
	return w.bytes
}

// observe follows a page for which so many bytes were allowed. One that is far from full says nothing of the link.
func (w *window) observe(allowed, size int, asked, now time.Duration) {
	if 2*size < allowed {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	switch took := now - asked; {
	case took >= briskPage:
		w.calmAt, w.disturbed = now+calmAfter, true
		if took > 2*briskPage {
			allowed = max(allowed/2, minPageBytes)
		}
		w.bytes = min(w.bytes, allowed)
	case !w.disturbed || now >= w.calmAt:
		w.bytes = max(w.bytes, 2*allowed)
	}
}
