package control

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A router that cannot reach control reads lines by the rules that the stores have. So a change that makes those rules wrong needs most
// stores of each group, much as a scheme needs fences. A group that can take a point then has a store that knows better, and
// its leader refuses a write that names the former rules.

// Twice rulesPatience is within one attempt of an order. Its sender makes more, for which the reports have time to come.
const rulesPatience, rulesPoll = 800 * time.Millisecond, 50 * time.Millisecond

func (l *leader) configure(ticket cluster.Ticket, req cluster.ConfigureRequest) (none, error) {
	if err := req.To.ValidateChange(&req.From); err != nil {
		return none{}, rpc.Errorf(rpc.Invalid, "%v", err)
	}
	// A request that chooses the rules in force may repeat one that the stores had not heard of.
	if again := req.ChoosesSeries && req.From.SameRules(&req.To.Series); !again && req.From.ReadsAlike(&req.To.Series) {
		return none{}, l.changeSettings(ticket, req)
	}
	if !l.view().Settings.SameRules(&req.To.Series) {
		if err := l.awaitStores(0, "nothing was changed, since"); err != nil {
			return none{}, err
		}
	}
	if err := l.changeSettings(ticket, req); err != nil {
		return none{}, err
	}
	return none{}, l.awaitStores(l.view().Revision, "the settings have changed, but")
}

// awaitStores waits until most stores of each group with points report a view of some revision or later. Its error begins with the
// outcome. It has the sender make another attempt at once, unless those stores are silent.
func (l *leader) awaitStores(revision uint64, outcome string) error {
	for patience := sched.After(l.rt, rulesPatience); ; sched.Sleep(l.rt, rulesPoll) {
		group, code := l.groupBehind(revision), rpc.Unavailable
		switch {
		case group < 0:
			return nil
		case patience.Left() > 0:
			continue
		case l.listened() >= downAfter && l.groupBehind(0) >= 0:
			code = rpc.Failed
		}
		return rpc.Errorf(code, "%s most stores of group %d cannot be reached, and may go on taking lines by the old tags and measurements; "+
			"repeat this when they are back", outcome, group)
	}
}

// groupBehind returns a group with points of which most stores have not lately reported some revision, or -1.
func (l *leader) groupBehind(revision uint64) int {
	reports := l.fresh(downAfter)
	return slices.IndexFunc(l.view().Groups, func(g cluster.Group) bool {
		informed := slices.DeleteFunc(g.Staying(), func(m cluster.Member) bool {
			return reports[m.Node] == nil || reports[m.Node].Position.Revision < revision
		})
		return g.ID != cluster.ControlGroup && g.Live && 2*len(informed) < len(g.Staying())
	})
}
