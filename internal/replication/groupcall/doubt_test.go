package groupcall

import (
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestNoRefusalIsFinalAfterAnAttemptThatWentUnanswered(t *testing.T) {
	outcomes := []byte{byte(point.Stored), byte(point.Repeat), byte(point.Conflict), byte(point.TooOld)}
	reply, err := Doubted(batch.Answer{Points: len(outcomes), Credit: 1, Outcomes: outcomes}.Append(nil), nil)
	answer, _ := batch.ReadAnswer(reply)
	if want := []byte{byte(point.Stored), byte(point.Repeat), byte(point.Unavailable), byte(point.Unavailable)}; err != nil || !slices.Equal(answer.Outcomes, want) {
		t.Errorf("the outcomes are %v, want %v (%v)", answer.Outcomes, want, err)
	}
}
