package witness

import (
	"maps"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// ExchangeAnyWay is Exchange, and has the stores among some other nodes make it too, if this one has no key or has lately missed the cold
// store. So a group can use that for as long as one of its stores can. addrs has the nodes' addresses by name.
func (c *Cold) ExchangeAnyWay(ep *rpc.Endpoint, addrs map[string]string, name string, group timeline.GroupID, offer State, timeout time.Duration) (State, error) {
	view := c.View()
	if view.Format < cluster.FormatColdDetours {
		return c.Exchange(name, group, offer, timeout)
	}
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(addrs)), func(node string) bool { return node == c.Node || !view.HasColdKey(node) })
	ask := func(store string) (State, error) {
		state, err := Exchange(ep, addrs[store], name, group, offer, timeout)
		if b, _ := c.find(name); err == nil && b != nil {
			c.keep(b, group, state)
		}
		return state, err
	}
	if !view.HasColdKey(c.Node) {
		return c.firstAnswer(others, ask)
	}
	ways := []string{c.Node}
	if c.misses(name) {
		ways = append(ways, others...)
	}
	return c.firstAnswer(ways, func(store string) (State, error) {
		if store != c.Node {
			return ask(store)
		}
		return c.attempt(name, group, offer, timeout, func() { _, _ = c.firstAnswer(others, ask) })
	})
}

func (c *Cold) firstAnswer(stores []string, ask func(store string) (State, error)) (State, error) {
	for _, state := range sched.Poll(c.Runtime, stores, func(answers map[string]State) bool { return len(answers) > 0 }, ask) {
		return state, nil
	}
	return State{}, errColdSilent
}

// misses reports whether the node's own way to a cold store is in doubt. Its view may be too old to name that.
func (c *Cold) misses(name string) bool {
	b, _ := c.find(name)
	c.mu.Lock()
	defer c.mu.Unlock()
	return b == nil || b.missed || c.err != nil && c.Runtime.Elapsed()-c.checkedAt >= ColdTimeout
}

// ServeCold has a store make other nodes' exchanges with the cold store.
func (r *Register) ServeCold(c *Cold) { r.cold.Store(c) }
