package daemon

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

// tokenTimeout is how long a request with an unknown token waits for the newest list.
const tokenTimeout = time.Second

// A validity says how sure a node is that a token has expired. Control removes a token by cluster time, which lags
// after a stop, and a node that is cut off never hears of it. But collectors drop a batch on a 401, so no single
// clock may end a token.
type validity int

const (
	undoubted validity = iota // this node's clock is before the expiry
	unended                   // this node's clock is past the expiry, but control's clocks may not be
	ending                    // control's clocks are past it too, but may have only just jumped
	ended                     // the live time is past it, or the token is unknown
	revoked                   // this node has learned so without control
)

func (p *process) grantOf(view *cluster.View, hash auth.Hash) (auth.Grant, validity) {
	for i := range view.Tokens {
		if token := &view.Tokens[i]; token.Hash == hash {
			if p.hearsay.revokes(token) {
				return auth.Grant{}, revoked
			}
			return auth.Grant{Name: token.Name, Rights: auth.Rights(token.Scope)}, validityOf(token.Expires, view.Clock)
		}
	}
	return auth.Grant{}, ended
}

func validityOf(expires int64, clock cluster.Clock) validity {
	switch {
	case expires == 0 || time.Now().UnixNano() < expires:
		return undoubted
	case clock.Now() >= expires:
		return ended
	case clock.Time+int64(clock.Jump) >= expires:
		return ending
	}
	return unended
}

// knownTokens returns a guard that never waits for control. It refuses a token that this node has not heard of, or
// whose validity is worse than the given one.
func (p *process) knownTokens(worst validity) auth.Guard {
	known := p.guard
	known.Tokens = func(hash auth.Hash) (auth.Grant, bool) {
		if grant, validity := p.grantOf(p.agent.View(), hash); validity <= worst {
			return grant, false
		}
		return auth.Grant{}, false
	}
	return known
}

// lookUpToken asks control before it calls a token unknown or expired, so that a new token works on every node at
// once. The agent batches those calls, so a flood of wrong tokens costs control one call at a time.
func (p *process) lookUpToken(hash auth.Hash) (auth.Grant, bool) {
	if grant, validity := p.grantOf(p.agent.View(), hash); validity == undoubted || validity == revoked {
		return grant, true
	}
	view, err := p.agent.Fresh(tokenTimeout)
	grant, validity := p.grantOf(view, hash)
	if validity == undoubted || validity == unended && err == nil {
		return grant, true
	}
	return auth.Grant{}, err == nil && validity >= ended
}
