package member

import (
	"fmt"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const (
	adminTimeout   = 6 * time.Second
	recoverTimeout = 30 * time.Second
	statusTimeout  = 2 * time.Second
)

// ErrNotFormed is the answer of a cluster that has no scheme yet.
var ErrNotFormed = rpc.Errorf(rpc.Unavailable, "the cluster is not formed yet; run `wattshed init`")

// command asks control for a change, and lets this node's own view show it before returning.
func command[Reply any](a *Agent, kind rpc.Kind, request any) (Reply, error) {
	reply, err := callControl[Reply](a, kind, adminTimeout, request)
	if err == nil {
		_, _ = a.Fresh(statusTimeout) // the change stands even if this fails
	} else if rpc.CodeOf(err) == rpc.Failed {
		err = rpc.Errorf(rpc.Unavailable, "%v", err)
	}
	return reply, err
}

func order(a *Agent, kind rpc.Kind, request any) error {
	_, err := command[struct{}](a, kind, request)
	return err
}

// Init takes the next steps of forming the cluster. While it returns rpc.Unavailable, which says what the
// cluster waits for, call it again.
func (a *Agent) Init(req cluster.InitRequest) error { return order(a, rpc.KindInit, req) }

// Change makes one scheme of an operator's changes.
func (a *Agent) Change(req cluster.ChangeRequest) (cluster.ChangeResult, error) {
	if req.RequestID == "" {
		req.RequestID = fmt.Sprintf("%016x", a.Runtime.Rand()) // so that a retry makes no second scheme
	}
	return command[cluster.ChangeResult](a, rpc.KindChange, req)
}

// Retire starts to move every replica off a node.
func (a *Agent) Retire(name string) error { return order(a, rpc.KindRetire, name) }

// Configure changes the settings, unless they are no longer from.
func (a *Agent) Configure(from, to cluster.Settings) error {
	return order(a, rpc.KindConfigure, cluster.ConfigureRequest{From: from, To: to})
}

// Learn tells control of names that a router has met. This node's view may not show the result yet.
func (a *Agent) Learn(seen cluster.Sighting, timeout time.Duration) error {
	_, err := callControl[struct{}](a, rpc.KindConfigure, timeout, cluster.ConfigureRequest{Seen: &seen})
	return err
}

// Token adds or revokes a client's token.
func (a *Agent) Token(req cluster.TokenRequest) error { return order(a, rpc.KindToken, req) }

// Recover describes the groups that have lost their majority and the known losses, and does what the request says.
func (a *Agent) Recover(req cluster.RecoverRequest) (cluster.Recovery, error) {
	plan, err := callControl[cluster.Recovery](a, rpc.KindRecover, recoverTimeout, req)
	if err == nil && (req.AcceptLoss || len(req.Groups) > 0) {
		_, _ = a.Fresh(statusTimeout) // so that this node's next read shows it
	}
	return plan, err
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
		if err != nil || page.Volume == nil || page.Volume.Schemes[0].Version > req.Folded {
			return all, err
		}
		all.Schemes, all.Ended = append(all.Schemes, page.Volume.Schemes...), append(all.Ended, page.Volume.Ended...)
		req.Next = page.Next
	}
	return all, nil
}

// Plan returns the scheme that the autopilot would make now, or nil.
func (a *Agent) Plan() (*timeline.Scheme, error) {
	return callControl[*timeline.Scheme](a, rpc.KindPlan, statusTimeout, struct{}{})
}
