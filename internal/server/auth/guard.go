package auth

import (
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

// A Refusal is why a request may not go on. It never holds any part of the request.
type Refusal struct {
	Status  int
	Message string
}

// A Grant is the name and the rights of a token.
type Grant struct {
	Name string
	Rights
}

// A Caller is who has made a request. It is empty where no token is needed.
type Caller struct {
	Grant
	Token string
}

// Tokens looks up the revocable tokens by hash. It returns an empty Grant for one that it does not
// know, and says whether its list is current.
type Tokens func(hash Hash) (grant Grant, current bool)

// A Guard admits or refuses HTTP requests.
type Guard struct {
	// Credentials turn tokens on. Without them every scope is open.
	Credentials *Credentials
	Tokens      Tokens
	// LoopbackOnly refuses a request addressed to any name but localhost. A web page can point its
	// own name at 127.0.0.1, and would then count as the same origin.
	LoopbackOnly bool
	// BrowserHosts are public names under which a browser may reach a process that has no Credentials.
	BrowserHosts []string
}

var crossOrigin = http.NewCrossOriginProtection()

// Check returns nil if the request may use a route that needs the scope.
func (g *Guard) Check(r *http.Request, needed Scope) *Refusal {
	_, refusal := g.Admit(r, needed)
	return refusal
}

// Recheck returns a function that reports whether Check passes, and with what rights, for a request that comes again and again.
// Once it has, only the token can change the answer. The function is for one goroutine at a time.
func (g *Guard) Recheck(r *http.Request, needed Scope) func() (Rights, bool) {
	var caller Caller
	passed := false
	return func() (Rights, bool) {
		var refusal *Refusal
		if !passed {
			caller, refusal = g.Admit(r, needed)
		} else if g.Credentials != nil {
			caller, refusal = g.CheckToken(caller.Token, needed)
		}
		passed = refusal == nil
		return caller.Rights, passed
	}
}

// Admit is Check that also says who is asking.
func (g *Guard) Admit(r *http.Request, needed Scope) (Caller, *Refusal) {
	host := (&url.URL{Host: r.Host}).Hostname()
	if g.LoopbackOnly && !IsLoopback(host) {
		return Caller{}, &Refusal{http.StatusForbidden, "this process has no credentials, so it answers only requests addressed to localhost or a loopback address"}
	}
	if g.Credentials == nil && g.mayBeRebound(r, host) {
		return Caller{}, &Refusal{http.StatusForbidden, "this process has no credentials, and cannot tell its name from another site's; open it by its address, or give it that name with --browser-host"}
	}
	// Reads count as unsafe too, since a page that cannot see an answer could still start a scan.
	unsafe := http.Request{Method: http.MethodPost, URL: r.URL, Header: r.Header, Host: r.Host}
	if (needed != Public || r.Method != http.MethodGet) && crossOrigin.Check(&unsafe) != nil {
		return Caller{}, &Refusal{http.StatusForbidden, "requests from other web sites are refused"}
	}
	if g.Credentials == nil || needed == Public {
		return Caller{}, nil
	}
	return g.CheckToken(presentedToken(r), needed)
}

// CheckToken judges a token alone, and leaves it to its caller to keep any Limit. The guard must have Credentials.
func (g *Guard) CheckToken(token string, needed Scope) (Caller, *Refusal) {
	if token == "" {
		return Caller{}, &Refusal{http.StatusUnauthorized, fmt.Sprintf("this needs %s; send it as `Authorization: Token TOKEN`, or with --token", needed.token())}
	}
	hash := HashToken(token)
	grant, current := g.Credentials.builtInGrant(hash), true
	if grant.Rights == "" && g.Tokens != nil {
		grant, current = g.Tokens(hash)
	}
	switch scope := grant.Scope(); {
	case scope == "" && !current:
		// Collectors drop a batch on a 401, so a node that may have missed a new token asks for a retry.
		return Caller{}, &Refusal{http.StatusServiceUnavailable, "this node cannot check the token until it hears from the control group"}
	case scope == "":
		return Caller{}, &Refusal{http.StatusUnauthorized, "the token is unknown, expired or revoked"}
	case !scope.Allows(needed):
		return Caller{}, &Refusal{http.StatusForbidden, fmt.Sprintf("this needs %s, and got %s", needed.token(), scope.token())}
	}
	return Caller{grant, token}, nil
}

// IsLoopback reports whether a host name or address can only mean this machine.
func IsLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || (err == nil && address.IsLoopback())
}
