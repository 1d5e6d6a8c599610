package member

import (
	"encoding/json"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// maxCachedAnswers bounds the memory of an answerCache. An answer is about a megabyte at most, in the largest cluster.
const maxCachedAnswers = 8

// answerKey is all that the answer to a poll depends on, besides the view.
type answerKey struct {
	have                        cluster.Position
	site                        uint64
	expected, stored, following bool
}

// answerCache encodes the answer to a poll once for all the nodes that ask from the same position, as those of a zone
// do when it returns. It keeps only the answers from the last view.
type answerCache struct {
	mu      sync.Mutex
	view    *cluster.View
	answers map[answerKey][]byte
}

func (c *answerCache) encode(view *cluster.View, key answerKey) ([]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if answer := c.answers[key]; view == c.view && answer != nil {
		return answer, nil
	}
	if view != c.view || len(c.answers) == maxCachedAnswers {
		c.view, c.answers = view, map[answerKey][]byte{}
	}
	d := Deliver(view, key.have)
	d.Site, d.Expected, d.Stored, d.Following = key.site, key.expected, key.stored, key.following
	answer, err := json.Marshal(d)
	c.answers[key] = answer
	return answer, err
}
