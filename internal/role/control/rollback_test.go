package control

import (
	"errors"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

func TestWhatControlMakesOfANodesView(t *testing.T) {
	view := cluster.EmptyView()
	view.Timeline, _ = view.Timeline.Append(timeline.Scheme{Version: 1, Begins: []timeline.Partition{{ID: 1, Group: 1}}})
	view.Revision, view.Incarnation, view.Format, view.Clock.Horizon = 10, 5, 1, 100
	for name, c := range map[string]struct {
		change  func(*cluster.Report)
		newer   bool
		refusal error
	}{
		"the same":                    {change: func(*cluster.Report) {}},
		"an older one":                {change: func(r *cluster.Report) { r.Position.Revision, r.Position.Version = 3, 0 }},
		"one of the last incarnation": {change: func(r *cluster.Report) { r.Position.Incarnation, r.Position.Revision = 4, 99 }},
		"a later revision":            {change: func(r *cluster.Report) { r.Position.Revision++ }, newer: true},
		"a later horizon":             {change: func(r *cluster.Report) { r.Horizon++ }, newer: true},
		"a later incarnation":         {change: func(r *cluster.Report) { r.Position.Incarnation++ }, newer: true},
		"other schemes":               {change: func(r *cluster.Report) { r.Hash++ }, refusal: cluster.ErrSuperseded},
		"more schemes, sooner":        {change: func(r *cluster.Report) { r.Position.Version++ }, refusal: cluster.ErrSuperseded},
		"an older program":            {change: func(r *cluster.Report) { r.Format-- }, refusal: cluster.ErrTooOld},
	} {
		o := rollbackWatch{newer: map[string]*cluster.Report{}, forked: map[string]cluster.Position{}}
		report := &cluster.Report{Identity: cluster.Identity{Format: 1}, Position: view.Position(), Hash: view.Timeline.Hash(), Horizon: 100}
		c.change(report)
		err := o.check(report, view)
		if (len(o.newer) > 0) != c.newer || (err == nil) != (c.refusal == nil) || err != nil && err.Error() != c.refusal.Error() {
			t.Errorf("%s: newer is %v, and the answer %v", name, len(o.newer) > 0, err)
		}
	}
}

func TestAnEntryThatCannotBeReadEndsTheNode(t *testing.T) {
	var ended error
	m := &machine{fatal: func(err error) { ended = err }}
	if _, _, err := m.Apply([]byte{formatVersion + 1, '{', '}'}); err == nil || !errors.Is(ended, cluster.ErrTooOld) {
		t.Errorf("the entry gave %v, and the node ended with %v", err, ended)
	}
}
