package trial

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/labelling"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

func TestLabelsThatOnlyControlRemembersAreRefused(test *testing.T) {
	for _, olderSurvives := range []bool{false, true} {
		play(test, controlApart(3), func(t *trial) {
			router := t.with(cluster.Router)[0]
			relabel := func(feeder string) {
				t.insist(router, "labelling", func() error {
					header, _ := labels.ParseHeader([]string{"meter", "feeder"})
					job := labelling.NewImport(router.node.Agent, t.Rand(), "", &header)
					defer job.Close()
					t.check("a row", job.Add([]string{"a", feeder}, 0))
					_, err := job.Commit(true)
					return err
				})
			}
			list := func() error {
				return t.ask(router, func() error { _, err := labelling.List(router.node.Agent, point.Selector{}, 1); return err })
			}
			if olderSurvives {
				relabel("old")
			}
			t.Sleep(5 * time.Second)
			image := contentsOf(t.cold.Objects)
			relabel("new")
			for _, h := range t.with(cluster.Store) {
				h.machine.CutPower()
				h.machine.Disk.Wipe()
			}
			t.cold.Objects = image.putInto(membucket.New())
			t.Sleep(20 * time.Second)
			t.check("the recovery", t.askRecovery(router, labels.Group))
			t.Sleep(30 * time.Second)
			if err := list(); err == nil || strings.Contains(err.Error(), "searching") {
				t.Fail(fmt.Errorf("a listing gets %w; an older version survives: %v", err, olderSurvives))
			}
			relabel("again")
			t.check("the new labels", list())
		})
	}
}
