package faults

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// loseControl kills most of control, and recovers it on the rest.
func (b *breaker) loseControl() string {
	return b.recoverControlAfter(func(lost []*local.Process) string { return b.kill(lost...) })
}

// strandControl cuts most of control off, where it goes on by itself, and recovers it on the rest. When the cut heals,
// the two have to become one.
func (b *breaker) strandControl() string {
	return b.recoverControlAfter(func(lost []*local.Process) string {
		rest := slices.DeleteFunc(b.nodes(), func(p *local.Process) bool { return slices.Contains(lost, p) })
		return b.cutBetween(lost, rest, true)
	})
}

// recoverControlAfter takes most of control away, whose members must be no stores. After the recovery a store dies too,
// so that writes need a horizon.
func (b *breaker) recoverControlAfter(lose func([]*local.Process) string) string {
	members := b.any(cluster.Control, b.Cluster.Controls)
	lost := lose(members[:len(members)/2+1])
	request := cluster.RecoverRequest{Groups: []timeline.GroupID{cluster.ControlGroup}}
	b.must(b.await(time.Minute, func() error { return b.recoverTaking(request, new(cluster.Recovery)) }))
	return lost + ", and then " + b.kill(b.any(cluster.Store, 1)...)
}
