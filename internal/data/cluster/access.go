package cluster

import (
	"slices"
	"time"
)

// Token is a client's credential. Only the hash of its secret is kept.
type Token struct {
	// From FormatAccess on, Scope may also spell a limit. See auth.Rights.
	Name, Scope string
	Hash        [32]byte
	Created     int64 `json:",omitempty"`
	// Expires is when control removes it, or 0 for never.
	Expires int64 `json:",omitempty"`
	// Revision is that of the view which granted it, or 0 if that was before cluster format 4.
	Revision uint64 `json:",omitempty"`
}

// TokenRequest adds a token or revokes the one of its name.
type TokenRequest struct {
	Token  Token
	Revoke bool
}

// Revocations maps a host to a time. The host's certificates that were issued before it are
// revoked.
type Revocations map[string]int64

// RevokeRequest revokes, in one step, the certificates and tokens that an
// intruder may hold.
type RevokeRequest struct {
	Hosts []string `json:"hosts,omitempty"`
	// IssuedBefore is by the clock that issued the hosts' certificates.
	IssuedBefore time.Time `json:"issued_before,omitzero"`
	// TokensSince, if set, chooses the tokens that were created from then on.
	TokensSince time.Time `json:"tokens_since,omitzero"`
}

// Revoked says what a RevokeRequest has ended.
type Revoked struct {
	Tokens []string `json:"tokens"`
	// Nodes are the nodes on the revoked hosts. Retiring are those of them whose replicas are now
	// rebuilt elsewhere.
	Nodes    []string `json:"nodes"`
	Retiring []string `json:"retiring"`
	// Unmatched are the hosts under whose names no node has joined.
	Unmatched []string `json:"unmatched,omitempty"`
}

// Outlives reports whether most of a group's staying members are up and on none of the given hosts.
func (v *View) Outlives(g *Group, hosts []string) bool {
	members, left := g.Staying(), 0
	for _, m := range members {
		if n := v.Node(m.Node); !n.Down && !slices.Contains(hosts, n.Host) {
			left++
		}
	}
	return 2*left > len(members)
}

// BucketRequest asks a store to make a bucket ready for the cluster's cold tier, or for its backups.
type BucketRequest struct {
	URL    string
	Backup bool
}
