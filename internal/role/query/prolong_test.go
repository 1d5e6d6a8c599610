package query

import "time"

// Prolong returns a page that took its store so much longer.
func Prolong(encoded []byte, by time.Duration) ([]byte, error) {
	g, err := decodePage(encoded)
	g.took += by
	return g.encode(), err
}
