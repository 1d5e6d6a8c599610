package bucket

import "sync"

// Latest keeps the bucket that was last opened, for those who follow a URL that can change. It is safe for concurrent use.
type Latest struct {
	mu     sync.Mutex
	url    string
	opened Bucket
}

// At returns the bucket at a URL, and opens it unless it is the one that is kept.
func (l *Latest) At(url string, open func(url string) (Bucket, error)) (Bucket, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.opened == nil || url != l.url {
		opened, err := open(url)
		if err != nil {
			return nil, err
		}
		l.opened, l.url = opened, url
	}
	return l.opened, nil
}
