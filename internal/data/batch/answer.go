package batch

import (
	"encoding/binary"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// An Answer is what became of the points of a batch.
type Answer struct {
	// Points is how many points the answer covers. It says nothing of any others.
	Points int
	// Outcomes holds a point.Outcome for each of them, or is empty if all were accepted.
	Outcomes []byte
}

// Append appends the encoding of a to dst.
func (a Answer) Append(dst []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(a.Points)), a.Outcomes...)
}

// ReadAnswer decodes all of data, and reports false if it is no Answer. The result refers to data.
func ReadAnswer(data []byte) (Answer, bool) {
	points, n := binary.Uvarint(data)
	if n <= 0 {
		return Answer{}, false
	}
	a := Answer{int(points), data[n:]}
	return a, len(a.Outcomes) == 0 || len(a.Outcomes) == a.Points && slices.Max(a.Outcomes) < point.Outcomes
}
