package strip

import (
	"bytes"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Tail is the meter's cold bucket in which some strips end. The zero Tail has no point.
type Tail struct {
	meter []byte
	// Last is the last time of the bucket.
	Last int64
}

// Set makes it the bucket of a point.
func (t *Tail) Set(meter []byte, time, width int64) {
	t.meter, t.Last = append(t.meter[:0], meter...), point.AlignDown(time, width)+width-1
}

// Has reports whether a point that follows those strips lies in the bucket.
func (t *Tail) Has(meter []byte, time int64) bool {
	return time <= t.Last && bytes.Equal(meter, t.meter)
}
