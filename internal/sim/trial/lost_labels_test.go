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

func (t *trial) labelA(via *host, feeder string) {
	t.insist(via, "labelling", func() error {
		header, _ := labels.ParseHeader([]string{"meter", "feeder"})
		job := labelling.NewImport(via.node.Agent, t.Rand(), "", &header)
		defer job.Close()
		t.check("a row", job.Add([]string{"a", feeder}, 0))
		_, err := job.Commit(true)
		return err
	})
}

func (t *trial) listLabels(via *host) error {
	return t.ask(via, func() error { _, err := labelling.List(via.node.Agent, point.Selector{}, 1); return err })
}

func TestOlderLabelsAreRefusedOnceARolledBackImportIsTaken(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		router := t.with(cluster.Router)[0]
		t.labelA(router, "old")
		t.Sleep(5 * time.Second)
		putBack := t.copyDisks()
		t.labelA(router, "new")
		t.Sleep(5 * time.Second)
		putBack()
		t.giveUp(router)
		t.insist(router, "the labels that were taken", func() error {
			listing, err := labelling.List(router.node.Agent, point.Selector{}, 1)
			if err == nil && listing.Rows[0].Values[0] != "new" {
				test.Errorf("the older labels are listed: %+v", listing.Rows)
			}
			return err
		})
		t.labelA(router, "again")
		t.check("the new labels", t.listLabels(router))
	})
}

func TestLabelsThatOnlyControlRemembersAreRefused(test *testing.T) {
	for _, olderSurvives := range []bool{false, true} {
		play(test, controlApart(3), func(t *trial) {
			router := t.with(cluster.Router)[0]
			if olderSurvives {
				t.labelA(router, "old")
			}
			t.Sleep(5 * time.Second)
			image := contentsOf(t.cold.Objects)
			t.labelA(router, "new")
			for _, h := range t.with(cluster.Store) {
				h.machine.CutPower()
				h.machine.Disk.Wipe()
			}
			t.cold.Objects = image.putInto(membucket.New())
			t.Sleep(20 * time.Second)
			t.check("the recovery", t.askRecovery(router, labels.Group))
			t.Sleep(30 * time.Second)
			if err := t.listLabels(router); err == nil || strings.Contains(err.Error(), "searching") {
				t.Fail(fmt.Errorf("a listing gets %w; an older version survives: %v", err, olderSurvives))
			}
			t.labelA(router, "again")
			t.check("the new labels", t.listLabels(router))
		})
	}
}
