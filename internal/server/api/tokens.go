package api

import (
	"cmp"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

var tokenNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}$`)

// TokenGrant registers a token. The client draws the secret and sends only its hash, so the secret
// does not travel, and a repeated request grants the same token.
type TokenGrant struct {
	Scope auth.Scope `json:"scope"`
	auth.Limit
	SHA256  auth.Hash `json:"sha256"`
	Expires time.Time `json:"expires,omitzero"`
}

// TokenInfo is all that can be read back about a token.
type TokenInfo struct {
	Name  string     `json:"name"`
	Scope auth.Scope `json:"scope"`
	auth.Limit
	Created time.Time `json:"created,omitzero"`
	Expires time.Time `json:"expires,omitzero"`
}

func infoOf(token cluster.Token) TokenInfo {
	rights := auth.Rights(token.Scope)
	info := TokenInfo{Name: token.Name, Scope: rights.Scope()}
	info.Limit, _ = rights.Limit()
	if token.Created != 0 {
		info.Created = time.Unix(0, token.Created).UTC()
	}
	if token.Expires != 0 {
		info.Expires = time.Unix(0, token.Expires).UTC()
	}
	return info
}

// TokenList is the answer that lists the tokens.
type TokenList struct {
	Tokens []TokenInfo `json:"tokens"`
}

// Unreached names the nodes that may lack a revocation. That changes, so it is no part of the answer that a repeated order gets again.
type Unreached struct {
	Nodes []string `json:"nodes"`
}

type tokens struct {
	control Control
	peers   *rpc.Endpoint
}

// TokenRoutes list, grant and revoke the clients' tokens, and revoke hosts.
func TokenRoutes(control Control, peers *rpc.Endpoint) []Route {
	t := tokens{control, peers}
	return []Route{
		{"GET /v1/access", auth.Read, answerJSON(http.StatusOK, ownAccess)},
		{"GET /v1/tokens", auth.Admin, answerJSON(http.StatusOK, t.list)},
		{"PUT /v1/tokens/{name}", auth.Admin, answerJSON(http.StatusOK, t.grant)},
		{"DELETE /v1/tokens/{name}", auth.Admin, answerJSON(http.StatusOK, withTicket(control, t.revoke))},
		{"POST /v1/revoke", auth.Admin, answerJSON(http.StatusOK, t.shutOut)},
		{"GET /v1/unreached", auth.Admin, answerJSON(http.StatusOK, t.unreached)},
	}
}

func (t tokens) list(*http.Request) (any, error) {
	view, err := formed(t.control.View())
	if err != nil {
		return nil, err
	}
	list := TokenList{Tokens: []TokenInfo{}}
	for _, token := range view.Tokens {
		list.Tokens = append(list.Tokens, infoOf(token))
	}
	return list, nil
}

func (t tokens) grant(r *http.Request) (any, error) {
	var grant TokenGrant
	name := r.PathValue("name")
	switch err := readJSON(r, &grant); {
	case err != nil:
		return nil, err
	case !tokenNamePattern.MatchString(name):
		return nil, rpc.Errorf(rpc.Invalid, "a token's name is up to 64 letters, digits and _.@-, and starts with a letter or a digit")
	case !slices.Contains(auth.TokenScopes, grant.Scope):
		return nil, rpc.Errorf(rpc.Invalid, "scope must be one of %v", auth.TokenScopes)
	case grant.SHA256 == auth.Hash{}:
		return nil, rpc.Errorf(rpc.Invalid, "sha256, the hash of the token's secret, is missing")
	case !grant.Expires.IsZero() && !fitsNanoseconds(grant.Expires):
		return nil, rpc.Errorf(rpc.Invalid, "expires must lie between 1970 and 2262")
	}
	if err := cmp.Or(invalid(grant.Check(grant.Scope)), requireTicket(t.control, r)); err != nil {
		return nil, err
	}
	// An older node would refuse such a token, and a collector would then drop its batch.
	if isNew := grant.Scope == auth.Edit || !grant.IsZero(); isNew && t.control.View().Format < cluster.FormatAccess {
		return nil, rpc.Errorf(rpc.Unavailable, "a limit and the scope edit need cluster format %d; ask again once every node is upgraded", cluster.FormatAccess)
	}
	token := cluster.Token{Name: name, Scope: string(auth.RightsOf(grant.Scope, grant.Limit)), Hash: grant.SHA256}
	if !grant.Expires.IsZero() {
		token.Expires = grant.Expires.UnixNano()
	}
	return infoOf(token), adminOf(t.control, r).Token(cluster.TokenRequest{Token: token})
}

func (t tokens) revoke(r *http.Request) (any, error) {
	name := r.PathValue("name")
	return map[string]string{"name": name}, adminOf(t.control, r).Token(cluster.TokenRequest{Token: cluster.Token{Name: name}, Revoke: true})
}

// unreached waits briefly until every node has all that control has committed, and names those that have not said so.
func (t tokens) unreached(*http.Request) (any, error) {
	const patience, atOnce = 3 * time.Second, 256
	view, err := t.control.Fresh(patience)
	if err != nil {
		return nil, err
	}
	nodes := slices.DeleteFunc(slices.Clone(view.Nodes), func(n cluster.Node) bool { return n.Retired })
	names := make([]string, len(nodes))
	_ = sched.Parallel(sched.Real{}, len(nodes), atOnce, func(i int) error {
		reached := !nodes[i].Down
		if reached && view.Format >= cluster.FormatRevocations {
			reached, _ = rpc.AskJSON[bool](t.peers, view.Callee(&nodes[i]), rpc.KindReached, patience, view.Revision) // Silence is a no.
		}
		if !reached {
			names[i] = nodes[i].Name
		}
		return nil
	})
	return Unreached{slices.DeleteFunc(names, func(name string) bool { return name == "" })}, nil
}

func fitsNanoseconds(t time.Time) bool { return t.Unix() > 0 && time.Unix(0, t.UnixNano()).Equal(t) }

func (t tokens) shutOut(r *http.Request) (any, error) {
	// A revocation cannot be undone, and one dated far ahead would keep a host out for that long.
	const skew = time.Hour
	now := time.Now()
	request := cluster.RevokeRequest{IssuedBefore: now}
	switch err := readJSON(r, &request); {
	case err != nil:
		return nil, err
	case len(request.Hosts) == 0 && request.TokensSince.IsZero():
		return nil, rpc.Errorf(rpc.Invalid, "give hosts, tokens_since or both")
	case slices.ContainsFunc(request.Hosts, func(host string) bool { return !auth.IsHost(host) }):
		return nil, rpc.Errorf(rpc.Invalid, "a host is one name or address, with no port: the first that its certificate was issued for")
	case !fitsNanoseconds(request.IssuedBefore) || time.Until(request.IssuedBefore) > skew:
		return nil, rpc.Errorf(rpc.Invalid, "issued_before lies before 1970, or over an hour ahead of this node's clock")
	}
	// A repeat would also revoke the tokens that were made since, or the certificates, unless the request gives their date.
	if dated := !request.IssuedBefore.Equal(now); !dated || !request.TokensSince.IsZero() {
		if err := requireTicket(t.control, r); err != nil {
			return nil, err
		}
	}
	return adminOf(t.control, r).Revoke(request)
}
