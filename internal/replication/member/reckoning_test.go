package member

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestANodeGivesUpItsCountOnlyForATimeThatControlKeepsPublishing(t *testing.T) {
	const origin = 1000 * time.Second
	// Each clock is heard at a second of the node's life, and is so many seconds behind the true time.
	for name, c := range map[string]struct {
		heard  [][2]time.Duration
		behind time.Duration
	}{
		"a late clock":                       {[][2]time.Duration{{10, 2}}, 0},
		"that, and one from before a pause":  {[][2]time.Duration{{10, 2}, {30, 21}}, 0},
		"old clocks at two elections":        {[][2]time.Duration{{30, 20}, {36, 26}}, 0},
		"a replay of old clocks":             {[][2]time.Duration{{10, 2}, {30, 20}, {30, 16}, {30, 12}}, 0},
		"a time that was set back":           {[][2]time.Duration{{10, 60}, {13, 61}, {16, 60}}, 60},
		"the same, after a clock came late":  {[][2]time.Duration{{5, 2}, {10, 60}, {16, 60}}, 60},
		"a time that has just been set back": {[][2]time.Duration{{10, 60}, {13, 60}}, 0},
	} {
		r := reckoning{origin: int64(origin)}
		for _, h := range c.heard {
			r.hear(cluster.Clock{Time: int64(origin + (h[0]-h[1])*time.Second)}, h[0]*time.Second)
		}
		if behind := origin - time.Duration(r.origin); behind != c.behind*time.Second {
			t.Errorf("%s: the count is %v behind", name, behind)
		}
	}
}
