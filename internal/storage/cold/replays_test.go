package cold

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

func TestANameIsFreedOnlyOnceItsUploadIsTooOldToReplay(t *testing.T) {
	var r replays
	for minute := range uint64(200) {
		r.note(minute, time.Duration(minute)*time.Minute)
		age := time.Duration(minute-r.below) * time.Minute
		if r.below > 0 && age < objstore.ReplayWindow || age > objstore.ReplayWindow+5*time.Minute {
			t.Fatalf("at minute %d, names are free up to those of minute %d", minute, r.below)
		}
	}
}
