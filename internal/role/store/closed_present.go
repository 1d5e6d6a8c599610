package store

import (
	"bytes"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// excuseClosedPresent returns an answer that asks for a retry in place of each TooOld, if the group's floor is ahead of cluster time.
// Only clocks that were believed while they were ahead can do that. The router has refused the points that are really too old.
func (m *machine) excuseClosedPresent(encoded []byte) []byte {
	answer, _ := batch.ReadAnswer(encoded)
	if !slices.Contains(answer.Outcomes, byte(point.TooOld)) || m.engine.Floor() <= m.store.agent.View().Clock.Aged {
		return encoded
	}
	answer.Outcomes = bytes.ReplaceAll(answer.Outcomes, []byte{byte(point.TooOld)}, []byte{byte(point.Unavailable)})
	return answer.Append(nil)
}
