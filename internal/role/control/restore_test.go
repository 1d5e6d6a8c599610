package control

import (
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestARestoreByAnEarlierReleasesCommandIsRefused(t *testing.T) {
	view := &cluster.View{Groups: make([]cluster.Group, 1)}
	for _, format := range []cluster.Format{0, cluster.NewestFormat - 1, cluster.NewestFormat} {
		err := checkRestore(view, &cluster.Restore{Portrait: &cluster.Portrait{Groups: 2}, Version: 1, Format: format})
		if (err == nil) != (format == cluster.NewestFormat) {
			t.Errorf("a command of format %d gets %v", format, err)
		}
	}
}
