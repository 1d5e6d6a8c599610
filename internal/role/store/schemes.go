package store

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
)

// The leader of the group schemeKeeper copies the folded schemes to the cold store, and looks for a new fold once in schemePause.
const schemeKeeper, schemePause = 1, 2 * time.Second

func (m *machine) startSchemeKeeper() {
	if m.replica.Group != schemeKeeper {
		return
	}
	var kept timeline.Version
	step := func() (more bool, err error) {
		if folded := m.store.agent.View().Timeline.Past().Version; folded > kept && m.coldHealth().Marked {
			if err = m.keepSchemes("", m.store.agent.View()); err == nil {
				kept = folded
			}
		}
		return false, err
	}
	m.store.rt.Go(func() {
		m.repeat("copy the folded schemes to the cold store", step, func() time.Duration { return schemePause })
	})
}

// backUpSchemes goes by a confirmed view, since another group's part may have a later fold than this store has heard of.
func (m *machine) backUpSchemes(url string) error {
	view, err := m.store.agent.Fresh(commitTimeout)
	if err != nil {
		return err
	}
	return m.keepSchemes(url, view)
}

// keepSchemes copies a view's folded schemes to a backup's bucket, or for "" to the cold store.
func (m *machine) keepSchemes(url string, view *cluster.View) error {
	if view.Timeline.Past().Version == 0 {
		return nil
	}
	return backup.KeepSchemes(m.store.tier.Store, url, view.Cluster, view.Timeline.Past().Version, func(from int64) ([]timeline.Scheme, error) {
		folded, err := m.store.agent.History(view.Timeline, from, timeline.Open)
		return folded.Schemes, err
	})
}
