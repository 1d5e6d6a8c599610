package control

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A store that a recovery gave up may take writes beyond a cut, so answers are in doubt. But a machine that refuses connections shows
// that its store does not run. That counts from the recovery until the machine first does anything else, and never again after that.
// It also ends once no leader has asked for downAfter, since the store may have run meanwhile.

// refusing returns those of some nodes whose machines refuse connections.
func (s *Service) refusing(view *cluster.View, nodes []string) (names []string) {
	refuses := make([]bool, len(nodes))
	_ = sched.Parallel(s.rt, len(nodes), gatherWidth, func(i int) error {
		refuses[i] = rpc.NoListener(s.agent.Pull(view.Node(nodes[i]).Addr, gatherTimeout))
		return nil
	})
	s.askedHalted.Store(int64(s.rt.Elapsed()))
	for i, name := range nodes {
		if refuses[i] {
			names = append(names, name)
		}
	}
	return names
}

// markHalted notes which of the stores that the draft is the first to give up are known not to run.
func (d *draft) markHalted(refusing []string) {
	for i := range d.Nodes {
		n := &d.Nodes[i]
		if n.IsLeftBehind() && !d.view.Node(n.Name).IsLeftBehind() {
			n.Halted = d.view.Format >= cluster.FormatFencing && slices.Contains(refusing, n.Name)
		}
	}
}

// watchHalted takes the mark off each store whose machine no longer refuses connections, or has gone unwatched.
func (l *leader) watchHalted() {
	unwatched := false
	for ; l.leads(); sched.Sleep(l.rt, chorePause) {
		view := l.view()
		var halted []string
		for i := range view.Nodes {
			if n := &view.Nodes[i]; n.Halted && n.IsLeftBehind() {
				halted = append(halted, n.Name)
			}
		}
		asked := time.Duration(l.askedHalted.Load())
		unwatched = len(halted) > 0 && (unwatched || asked == 0 || l.rt.Elapsed()-asked > downAfter)
		var refusing []string
		if !unwatched {
			refusing = l.refusing(view, halted)
		}
		if len(refusing) == len(halted) {
			continue
		}
		_ = l.amend(func(d *draft) error { // The next round tries again.
			for _, name := range halted {
				if n := *d.view.Node(name); n.Halted && !slices.Contains(refusing, name) {
					n.Halted = false
					d.setNode(n)
				}
			}
			return nil
		})
	}
}
