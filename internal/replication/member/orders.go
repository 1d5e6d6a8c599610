package member

import (
	"cmp"
	"fmt"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	adminTimeout = 6 * time.Second
	// One member gets a third of recoverTimeout, which has to cover a roll call.
	recoverTimeout = 105 * time.Second
	// restartPatience is how long a control that has just been rebuilt may take to start work.
	restartPatience = 30 * time.Second
	// signOfLife is how long a running member may take over a question that needs no work.
	signOfLife = 2 * time.Second
	// bucketTimeout outlasts a call to a bucket that does not answer.
	bucketTimeout = 30 * time.Second
)

// Admin gives orders with an admin's token, which the node that carries one out checks for itself.
type Admin struct {
	agent *Agent
	token string // empty in a cluster with no tokens
	// avoided are the hosts that must not see the token.
	avoided []string
	sender  Sender
	// call is set while an order with a ticket is being given.
	call *call
}

// As returns an Admin whose orders bear the token.
func (a *Agent) As(token string) Admin { return Admin{agent: a, token: token} }

func send[Reply any](a Admin, kind rpc.Kind, timeout time.Duration, request any) (reply Reply, err error) {
	var answer error
	err = a.agent.CallLeader(cluster.ControlGroup, timeout, func(addr string, timeout time.Duration) (err error) {
		if a.avoids(addr) {
			return &rpc.Error{Code: rpc.NotLeader}
		}
		// A recovery takes so long that its own timeout would be slow to pass over a silent member, of which there are some just then.
		if kind == rpc.KindRecover {
			if _, err := rpc.CallJSON[siteAnswer](a.agent.Endpoint, addr, rpc.KindSite, signOfLife, struct{}{}); rpc.CodeOf(err) == rpc.Unavailable {
				return err
			}
		}
		reply, err = rpc.OrderJSON[Reply](a.agent.Endpoint, addr, kind, timeout, request, a.token)
		a.call.note(kind, err)
		if rpc.Answered(err) && rpc.CodeOf(err) == rpc.Unavailable {
			answer = err
		}
		if kind == rpc.KindRecover && rpc.CodeOf(err) == rpc.Stale {
			_ = a.agent.Pull(addr, signOfLife) // Without control, the next ticket comes from this node's view.
		}
		return err
	})
	// A member that has said what it waits for, such as the cold store, is not to blame.
	if rpc.CodeOf(err) == rpc.Unavailable && answer != nil && a.call != nil {
		err = answer
	}
	return reply, err
}

func callControl[Reply any](a *Agent, kind rpc.Kind, timeout time.Duration, request any) (Reply, error) {
	return send[Reply](a.As(""), kind, timeout, request)
}

// command asks control for a change, and lets this node's own view show it before returning.
func command[Reply any](a Admin, kind rpc.Kind, request any) (Reply, error) {
	reply, err := send[Reply](a, kind, adminTimeout, request)
	if err == nil {
		_, _ = a.agent.Fresh(statusTimeout) // the change stands even if this fails
	} else if rpc.CodeOf(err) == rpc.Failed {
		err = rpc.Errorf(rpc.Unavailable, "%v", err)
	}
	return reply, err
}

func order(a Admin, kind rpc.Kind, request any) error {
	_, err := command[struct{}](a, kind, request)
	return err
}

// Begin takes only the first step of Init, after which stores can join.
func (a Admin) Begin(req cluster.InitRequest) error { return order(a, rpc.KindBegin, req) }

// Init takes the next steps of forming the cluster. While it returns rpc.Unavailable, which says what the
// cluster waits for, call it again.
func (a Admin) Init(req cluster.InitRequest) error {
	if req.Restore != nil { // Control's leader may be too old to check that.
		if err := req.Restore.CheckPrograms(a.agent.View()); err != nil {
			return err
		}
	}
	return order(a, rpc.KindInit, req)
}

// Change makes one scheme of an operator's changes.
func (a Admin) Change(req cluster.ChangeRequest) (cluster.ChangeResult, error) {
	if req.RequestID == "" {
		req.RequestID = a.newRequestID()
	}
	if a.agent.View().Format < cluster.FormatOrders {
		return command[cluster.ChangeResult](a, rpc.KindChange, req)
	}
	a.sender.Ticket = a.agent.NewTicket(cluster.Ticket{}) // It serves only to withdraw the call, so control need not confirm it.
	return decide[cluster.ChangeResult](a, rpc.KindChange, req)
}

// newRequestID returns an id for a request that has none, so that a retry does not take effect twice.
func (a Admin) newRequestID() string {
	return fmt.Sprintf("%016x", cmp.Or(a.sender.Ticket.ID, a.agent.Runtime.Rand()))
}

// Backdate commits the backdated scheme, unless the timeline has one.
func (a Admin) Backdate(req cluster.BackdateRequest) error { return order(a, rpc.KindBackdate, req) }

// Retire starts to move every replica off a node.
func (a Admin) Retire(name string) error { return decree(a, rpc.KindRetire, name) }

// Reinstate undoes Retire.
func (a Admin) Reinstate(name string) error { return decree(a, rpc.KindReinstate, name) }

// Configure replaces the settings with to, provided that they still equal from.
func (a Admin) Configure(from, to cluster.Settings) error {
	return decree(a, rpc.KindConfigure, cluster.ConfigureRequest{From: from, To: to})
}

// Reconfigure is Configure for an operator's request. If that changes the cold URL, a store prepares the bucket first.
func (a Admin) Reconfigure(req cluster.ConfigureRequest) error {
	prepared := req.To.ColdURL == req.From.ColdURL
	return a.give(func(a Admin, ticket cluster.Ticket) (err error) {
		// Control will not carry out an order that another has overtaken, so that one must not mark a bucket either.
		if !prepared && (ticket.ID == 0 || len(a.agent.View().Orders.After(ticket.Revision)) == 0) {
			if req.BucketNonce, err = a.PrepareBucket(cluster.BucketRequest{URL: req.To.ColdURL}); err != nil {
				return err
			}
			prepared = true
		}
		return order(a, rpc.KindConfigure, Ticketed[any]{ticket, req})
	})
}

// Token adds or revokes a client's token.
func (a Admin) Token(req cluster.TokenRequest) error { return decree(a, rpc.KindToken, req) }

// Recover describes the groups that have lost their majority and the known losses, and does what the request says.
func (a Admin) Recover(req cluster.RecoverRequest) (plan cluster.Recovery, _ error) {
	if req.OnlyAsks() {
		return send[cluster.Recovery](a, rpc.KindRecover, recoverTimeout, req)
	}
	err := a.give(func(a Admin, ticket cluster.Ticket) (err error) {
		plan, err = send[cluster.Recovery](a, rpc.KindRecover, recoverTimeout, Ticketed[any]{ticket, req})
		return err
	})
	if err == nil && len(req.Without) > 0 && len(plan.Losses) == 1 && plan.Losses[0].Group == cluster.ControlGroup {
		taken := plan.Orders
		plan, err = a.recoverAfterControl(req, plan.Losses[0])
		plan.Orders = append(taken, plan.Orders...)
		return plan, err
	}
	if err == nil {
		_, _ = a.agent.Fresh(statusTimeout) // so that this node's next read shows it
	}
	return plan, err
}

// recoverAfterControl repeats a request for the data groups, once the control that it has just rebuilt is at work. That is
// another order, to a control that takes no earlier ticket, so it is given only if the sender still waits.
func (a Admin) recoverAfterControl(req cluster.RecoverRequest, control cluster.GroupRecovery) (plan cluster.Recovery, err error) {
	deadline := sched.After(a.agent.Runtime, restartPatience)
	for _, err = a.agent.Fresh(freshTimeout); err != nil && deadline.Left() > 0; _, err = a.agent.Fresh(freshTimeout) {
		sched.Sleep(a.agent.Runtime, failurePause)
	}
	if err == nil {
		req.Groups, a.sender.Ticket = nil, cluster.Ticket{}
		plan, err = a.Recover(req)
	}
	if err != nil {
		return plan, rpc.Errorf(rpc.CodeOf(err), "control is recovered, but no group is; repeat the command: %v", err)
	}
	plan.Losses = append([]cluster.GroupRecovery{control}, plan.Losses...)
	return plan, nil
}

// Maintain starts or ends the maintenance of some nodes, or of this one if the request names none. It returns their names.
func (a Admin) Maintain(req cluster.MaintenanceRequest) ([]string, error) {
	if len(req.Nodes) == 0 {
		req.Nodes = []string{a.agent.Identity.Name}
	}
	err := decree(a, rpc.KindMaintain, req)
	nodes, notKept := FirstAnswer(a, a.agent.View(), req.Nodes)
	return nodes, cmp.Or(err, notKept)
}

// AcceptClocks has cluster time follow a jump of the clocks now.
func (a Admin) AcceptClocks() error { return decree(a, rpc.KindAcceptClocks, struct{}{}) }

// PrepareBucket has a store do the work, since no other node has the bucket's key. It returns the nonce of the mark, if the
// store has made the bucket the cluster's own.
func (a Admin) PrepareBucket(req cluster.BucketRequest) (nonce uint64, _ error) {
	var stores []string
	a.agent.Await(statusTimeout, func(view *cluster.View) bool {
		for _, n := range view.Nodes {
			if n.Has(cluster.Store) && !n.Down && !n.Retiring {
				stores = append(stores, n.Addr)
			}
		}
		return len(stores) > 0
	})
	if len(stores) == 0 {
		return 0, rpc.Errorf(rpc.Unavailable, "waiting for stores: none is up to try the bucket")
	}
	store := stores[a.agent.Runtime.Rand()%uint64(len(stores))]
	return rpc.OrderJSON[uint64](a.agent.Endpoint, store, rpc.KindBucket, bucketTimeout, req, a.token)
}
