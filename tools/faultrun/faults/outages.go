package faults

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// outageLength leaves seconds in which health has to be true.
const outageLength = 20 * time.Second

// outages are faults that last long enough to hold health and the alerts against them.
func (b *breaker) outages() (kinds []kind) {
	for _, outage := range []kind{
		{name: "one node", inject: func() string { return b.killOrPause(b.some(1)...) }},
		{name: "two stores", inject: func() string { return b.killOrPause(b.any(cluster.Store, 2)...) }},
		{name: "the cold store", inject: func() string { return b.killOrPause(b.cluster.Process(local.ColdStore)) }},
		{name: "control and a store", inject: func() string {
			return b.killOrPause(slices.Concat(b.any(cluster.Control, 2), b.any(cluster.Store, 1))...)
		}},
		{name: "a router's links to the stores", inject: func() string {
			return b.cutBetween(b.any(cluster.Router, 1), b.cluster.WithRole(cluster.Store), b.random.IntN(2) == 0)
		}},
	} {
		kinds = append(kinds, kind{name: "outage of " + outage.name, inject: outage.inject, alone: true, least: outageLength})
	}
	return kinds
}

// any draws up to so many nodes with the role.
func (b *breaker) any(role cluster.Role, count int) []*local.Process {
	nodes := slices.DeleteFunc(b.nodes(), func(p *local.Process) bool { return !p.Has(role) })
	return nodes[:min(count, len(nodes))]
}
