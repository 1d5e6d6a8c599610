package consensus

import (
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestADiskIsBehindOnlyIfAPeerSawMore(t *testing.T) {
	m := marks{earlier: []cluster.Mark{{Boot: 4, Nonce: 40, Synced: 100}, {Boot: 5, Nonce: 50, Synced: 200}}, own: cluster.Mark{Boot: 6, Nonce: 60}}
	for name, c := range map[string]struct {
		seen  cluster.Mark
		whole bool
	}{
		"never seen":                        {cluster.Mark{}, true},
		"the end of the last boot":          {cluster.Mark{Boot: 5, Nonce: 50, Synced: 200}, true},
		"an earlier boot":                   {cluster.Mark{Boot: 4, Nonce: 40, Synced: 90}, true},
		"this boot":                         {cluster.Mark{Boot: 6, Nonce: 60, Synced: 900}, true},
		"further in the last boot":          {cluster.Mark{Boot: 5, Nonce: 50, Synced: 201}, false},
		"further in a boot since surpassed": {cluster.Mark{Boot: 4, Nonce: 40, Synced: 150}, false},
		"another copy's boot":               {cluster.Mark{Boot: 6, Nonce: 61, Synced: 1}, false},
	} {
		if got := m.remembers(c.seen); got != c.whole {
			t.Errorf("%s: remembers is %v", name, got)
		}
	}
}
