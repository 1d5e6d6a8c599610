package member

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const statusTimeout = 2 * time.Second

// ErrNotFormed is the answer of a cluster that has no scheme yet.
var ErrNotFormed = rpc.Errorf(rpc.Unavailable, "the cluster is not formed yet; `wattshed init` or `wattshed restore` forms it")

// Learn tells control of the new names that a router has seen in points. This node's view may not show the result yet.
func (a *Agent) Learn(seen cluster.Sighting, timeout time.Duration) error {
	_, err := callControl[struct{}](a, rpc.KindLearn, timeout, seen)
	return err
}

// Status returns the control leader's picture of the cluster.
func (a *Agent) Status() (*cluster.Status, error) {
	return callControl[*cluster.Status](a, rpc.KindStatus, statusTimeout, struct{}{})
}

// History returns, in full, those of a timeline's folded schemes and partitions that may touch a range of time.
// It asks control only if the range reaches back that far.
func (a *Agent) History(line *timeline.Timeline, from, to int64) (all timeline.Volume, err error) {
	req := cluster.HistoryRequest{From: from, To: to, Folded: line.Past().Version}
	for req.Folded > 0 && from < line.Schemes()[0].Effective {
		page, err := callControl[cluster.HistoryPage](a, rpc.KindHistory, statusTimeout, req)
		all.Partial = all.Partial || page.Partial
		if err != nil || page.Volume == nil || page.Volume.Schemes[0].Version > req.Folded {
			return all, err
		}
		all.Schemes, all.Ended = append(all.Schemes, page.Volume.Schemes...), append(all.Ended, line.Backdating().Ceded(page.Volume.Ended)...)
		req.Next = page.Next
	}
	return all, nil
}

// Plan returns the scheme that the autopilot would make now, or nil.
func (a *Agent) Plan() (*timeline.Scheme, error) {
	return callControl[*timeline.Scheme](a, rpc.KindPlan, statusTimeout, struct{}{})
}
