package api

import (
	"net/http"
	"regexp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

var tokenNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}$`)

// TokenGrant registers a token. The client draws the secret and sends only its hash, so the secret
// does not travel, and a repeated request grants the same token.
type TokenGrant struct {
	Scope  auth.Scope `json:"scope"`
	SHA256 auth.Hash  `json:"sha256"`
}

// TokenInfo is all that can be read back about a token.
type TokenInfo struct {
	Name  string     `json:"name"`
	Scope auth.Scope `json:"scope"`
}

// TokenList is the answer that lists the tokens.
type TokenList struct {
	Tokens []TokenInfo `json:"tokens"`
}

type tokens struct{ control Control }

// TokenRoutes list, grant and revoke the clients' tokens.
func TokenRoutes(control Control) []Route {
	t := tokens{control}
	return []Route{
		{"GET /v1/tokens", auth.Admin, answerJSON(http.StatusOK, t.list)},
		{"PUT /v1/tokens/{name}", auth.Admin, answerJSON(http.StatusOK, t.grant)},
		{"DELETE /v1/tokens/{name}", auth.Admin, answerJSON(http.StatusOK, t.revoke)},
	}
}

func (t tokens) list(*http.Request) (any, error) {
	list := TokenList{Tokens: []TokenInfo{}}
	for _, token := range t.control.View().Tokens {
		list.Tokens = append(list.Tokens, TokenInfo{token.Name, auth.Scope(token.Scope)})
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
	}
	token := cluster.Token{Name: name, Scope: string(grant.Scope), Hash: grant.SHA256}
	return TokenInfo{name, grant.Scope}, t.control.Token(cluster.TokenRequest{Token: token})
}

func (t tokens) revoke(r *http.Request) (any, error) {
	name := r.PathValue("name")
	return map[string]string{"name": name}, t.control.Token(cluster.TokenRequest{Token: cluster.Token{Name: name}, Revoke: true})
}
