package consensus

import (
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// The disk went back within boot 4, and then ran as boot 5, of which control heard.
func TestAnOldDiskThatCrashesAsItIsExposedIsExposedAgain(t *testing.T) {
	m := marks{earlier: []cluster.Mark{{Boot: 4, Nonce: 40, Synced: 100}, {Boot: 5, Nonce: 50, Synced: 120}}}
	for synced, sound := range map[uint64]bool{100: true, 101: false} {
		seen := markAnswer{Mark: cluster.Mark{Boot: 5, Nonce: 50, Synced: 110}, Before: cluster.Mark{Boot: 4, Nonce: 40, Synced: synced}}
		if m.remembers(m.furthest(seen)) != sound {
			t.Errorf("after %+v, sound is not %v", seen, sound)
		}
	}
}

func TestAnExposureNamesTheBootsSinceItsObserverLastAnswered(t *testing.T) {
	for observer, want := range map[string][]uint64{"long away": {50, 60}, "just away": {60}, "": {60}, "never away": nil} {
		m := marks{
			earlier: []cluster.Mark{{Disk: 1, Boot: 4, Nonce: 40}, {Disk: 1, Boot: 5, Nonce: 50}}, own: cluster.Mark{Disk: 1, Boot: 6, Nonce: 60},
			unasked: map[string]uint64{"long away": 5, "just away": 6},
		}
		if m.noteExposure(1, observer); !slices.Equal(m.exposure.OldBoots, want) {
			t.Errorf("%q exposes %+v", observer, m.exposure)
		}
	}
}
