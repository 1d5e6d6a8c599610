package daemon

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

const (
	// reviewPause is how long a revoked host or token may keep its connections and queries, once this
	// node has heard of the revocation.
	reviewPause = 250 * time.Millisecond
	reloadPause = 2 * time.Second
)

// every calls do at each pause until the context ends.
func every(ctx context.Context, pause time.Duration, do func()) {
	for ; ctx.Err() == nil; time.Sleep(pause) {
		do()
	}
}

// fits returns why a certificate is not one for this node, or nil.
func (c *NodeConfig) fits(holder auth.Holder) error {
	for _, role := range c.Roles {
		if err := holder.Allows(string(role)); err != nil {
			return err
		}
	}
	if err := holder.VerifyHostname(hostOf(c.Advertise)); err != nil {
		return fmt.Errorf("other nodes would refuse this one; list its name in `wattshed credentials`: %w", err)
	}
	return nil
}

// followCredentials reloads the host's credentials folder at intervals, until the context ends.
func (p *process) followCredentials(ctx context.Context, fits func(auth.Holder) error) {
	credentials := p.guard.Credentials
	host, complaint := credentials.Holder().Host(), ""
	every(ctx, reloadPause, func() {
		changed, err := credentials.Reload(func(holder auth.Holder) error {
			if holder.Host() != host {
				return fmt.Errorf("the certificate is for %s, and this process was started as %s", holder.Host(), host)
			}
			return fits(holder)
		})
		switch {
		case changed:
			p.Log.Info("took up new credentials", "expires", credentials.Holder().NotAfter)
		case err != nil && err.Error() != complaint:
			p.Log.Warn("the credentials folder is unusable, so the old certificate stays", "error", err)
		}
		complaint = fmt.Sprint(err)
	})
}

// vet returns what a peer's certificate allows.
func (p *process) vet(certificate *x509.Certificate) (*rpc.Sender, error) {
	<-p.viewRead
	holder := auth.Holder{Certificate: certificate}
	sender := &rpc.Sender{Host: holder.Host(), Roles: rpc.RolesOf(holder.Roles()...)}
	switch {
	case sender.Roles == 0:
		return nil, fmt.Errorf("the certificate of %s carries no role of a node", sender.Host)
	case time.Now().After(holder.NotAfter):
		return nil, fmt.Errorf("the certificate of %s has expired", sender.Host)
	case holder.Issued() < p.revokedBefore(sender.Host):
		return nil, fmt.Errorf("the certificate of %s is revoked", sender.Host)
	}
	return sender, nil
}

// frequentOrders come many times for one command, so they are not logged.
var frequentOrders = []rpc.Kind{rpc.KindBackup, rpc.KindExport, rpc.KindStage, rpc.KindPiece}

// editorsOrders are those that imports, replaces, labels and exchanges need, besides the one that begins an edit.
var editorsOrders = []rpc.Kind{
	rpc.KindContinueEdit, rpc.KindFinishEdit, rpc.KindWithdraw, rpc.KindBackdate, rpc.KindCede, rpc.KindStage, rpc.KindPiece, rpc.KindRelabel,
}

// scopeOf returns the scope that an order needs.
func scopeOf(req *rpc.Request) auth.Scope {
	var begin member.Ticketed[cluster.EditRequest]
	beginsCorrection := req.Kind() == rpc.KindBeginEdit && json.Unmarshal(req.Body, &begin) == nil && !begin.Request.ConcernsErasure()
	if beginsCorrection || slices.Contains(editorsOrders, req.Kind()) {
		return auth.Edit
	}
	return auth.Admin
}

// checkOrder checks the token of an admin's request, which another node or this one has passed
// on.
func (p *process) checkOrder(req *rpc.Request, token string) error {
	<-p.viewRead
	caller, refusal := p.guard.CheckToken(token, scopeOf(req))
	switch {
	case refusal == nil:
		if sender := req.Sender(); sender != nil && !slices.Contains(frequentOrders, req.Kind()) {
			p.LogEnd.actions.Info("took an admin's order", "token", caller.Name, "through", sender.Host)
		}
		return nil
	case refusal.Status == http.StatusServiceUnavailable:
		return rpc.Errorf(rpc.Unavailable, "%s", refusal.Message)
	}
	p.Log.Warn("refused an order", "from", req.From, "error", refusal.Message)
	return rpc.Errorf(rpc.Denied, "node %s refuses the request: %s", p.agent.Identity.Name, refusal.Message)
}

// stillValid reports whether a token that was admitted has not ended since.
func (p *process) stillValid(caller auth.Caller) bool {
	if p.guard.Credentials == nil {
		return true
	}
	known := p.knownTokens(unended)
	now, refusal := known.CheckToken(caller.Token, auth.Public)
	return refusal == nil && now.Rights == caller.Rights
}
