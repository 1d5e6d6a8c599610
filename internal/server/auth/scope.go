// Package auth decides who may talk to a Wattshed process: certificates between nodes, tokens for
// clients, and the rules that keep web pages away from a cluster that has neither.
package auth

// A Scope is what a token allows, or what a route needs.
type Scope string

// Admin allows everything. Read and Write do not allow each other, so a collector's token cannot
// read the fleet's data. Edit also allows Read. Monitor allows only metrics. Public marks the routes that need no token.
const (
	Public  Scope = "public"
	Monitor Scope = "monitor"
	Read    Scope = "read"
	Write   Scope = "write"
	Edit    Scope = "edit"
	Admin   Scope = "admin"
)

// TokenScopes are the scopes that a token can have.
var TokenScopes = []Scope{Write, Read, Edit, Monitor, Admin}

// Allows reports whether a token of this scope may use a route that needs the other.
func (s Scope) Allows(needed Scope) bool {
	return needed == Public || s == Admin || s == needed || (s == Read && needed == Monitor) || (s == Edit && Read.Allows(needed))
}

// token names a token of the scope, with its article.
func (s Scope) token() string {
	if s == Edit || s == Admin {
		return "an " + string(s) + " token"
	}
	return "a " + string(s) + " token"
}
