package daemon

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// Reads go on while control is down, so a node cannot refuse a token merely because it hears nothing. But the cold store records each
// revocation. While control is silent, stores read that record, and every node asks some stores what they know. The same
// rounds show that the fields or their kinds have changed.

const (
	// The rounds are leastHearsayPause apart, or hearsayPausePerNode for each node of a large cluster.
	leastHearsayPause, hearsayPausePerNode = time.Second, 20 * time.Millisecond
	storesAsked                            = 8
)

// A tokenID tells a token from an earlier one of its name.
type tokenID struct {
	Name    string
	Created int64
}

// revocations is what one store knows, as it tells another node.
type revocations struct {
	Tokens []tokenID
	Hosts  cluster.Revocations
	// Kept has all the tokens of the store's view, if that is Newer than the asker's.
	Kept  []tokenID
	Newer bool
	// FieldsSlot is that of the last order which changes the fields or their kinds, if the store's view lacks it.
	FieldsSlot uint64 `json:",omitempty"`
}

// hearsay has the revocations that a node has learned of without control.
type hearsay struct {
	mu         sync.RWMutex
	tokens     map[tokenID]bool
	hosts      cluster.Revocations
	fieldsSlot uint64
}

func idOf(t *cluster.Token) tokenID { return tokenID{t.Name, t.Created} }

func (h *hearsay) revokes(t *cluster.Token) bool {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.tokens[idOf(t)]
}

func (h *hearsay) revokedBefore(host string) int64 {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.hosts[host]
}

// outdates reports whether the record has fields or kinds that a view lacks.
func (h *hearsay) outdates(view *cluster.View) bool {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.fieldsSlot > view.Record.Last
}

// add takes what is known elsewhere. The view is the one that was asked about.
func (h *hearsay) add(view *cluster.View, known revocations) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.tokens == nil {
		h.tokens, h.hosts = map[tokenID]bool{}, cluster.Revocations{}
	}
	h.fieldsSlot = max(h.fieldsSlot, known.FieldsSlot)
	for _, id := range known.Tokens {
		h.tokens[id] = true
	}
	for i := range view.Tokens {
		if id := idOf(&view.Tokens[i]); known.Newer && !slices.Contains(known.Kept, id) {
			h.tokens[id] = true
		}
	}
	for host, before := range known.Hosts {
		if before > view.Revoked[host] {
			h.hosts[host] = max(h.hosts[host], before)
		}
	}
}

func (h *hearsay) isEmpty() bool {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return len(h.tokens)+len(h.hosts) == 0 && h.fieldsSlot == 0
}

func (h *hearsay) forget() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.tokens, h.hosts, h.fieldsSlot = nil, nil, 0
}

// tell returns what a node whose view has some revision may lack.
func (h *hearsay) tell(view *cluster.View, revision uint64) revocations {
	h.mu.RLock()
	defer h.mu.RUnlock()
	known := revocations{Tokens: slices.Collect(maps.Keys(h.tokens)), Hosts: cluster.Revocations{}, Newer: view.Revision > revision, FieldsSlot: h.fieldsSlot}
	if known.Newer {
		maps.Copy(known.Hosts, view.Revoked)
		for i := range view.Tokens {
			known.Kept = append(known.Kept, idOf(&view.Tokens[i]))
		}
	}
	maps.Copy(known.Hosts, h.hosts)
	return known
}

// revokedBefore returns the time before which a host's certificates count as revoked.
func (p *process) revokedBefore(host string) int64 {
	return max(p.agent.RevokedBefore(host), p.hearsay.revokedBefore(host))
}

// followRevocations keeps the hearsay up to date until the context ends.
func (p *process) followRevocations(ctx context.Context) {
	const patience = 2 * time.Second
	rpc.HandleJSON(p.agent.Endpoint, rpc.KindReached, func(_ string, revision uint64) (bool, error) {
		return p.agent.Await(patience, func(v *cluster.View) bool { return v.Revision >= revision }).Revision >= revision, nil
	})
	if p.agent.Identity.Has(cluster.Store) {
		rpc.HandleJSON(p.agent.Endpoint, rpc.KindRevocations, func(_ string, revision uint64) (revocations, error) {
			return p.hearsay.tell(p.agent.View(), revision), nil
		})
		// The cold store may hang, so it has a task of its own.
		go p.whileControlIsSilent(ctx, p.readRevocations)
	}
	go p.whileControlIsSilent(ctx, p.askForRevocations)
	go every(ctx, leastHearsayPause, func() {
		if p.hearsay.isEmpty() || p.agent.Overdue() {
			return
		}
		// Control has the last word, since an operator may have dropped an order.
		if _, err := p.agent.Fresh(patience); err == nil {
			p.hearsay.forget()
		}
	})
}

// whileControlIsSilent also makes a round at the start, since the node's stored view may be of any age.
func (p *process) whileControlIsSilent(ctx context.Context, round func(*cluster.View)) {
	for first := true; ctx.Err() == nil; first = false {
		view := p.agent.View()
		if view.Formed() && (first || p.agent.Overdue()) {
			round(view)
		}
		time.Sleep(max(leastHearsayPause, hearsayPausePerNode*time.Duration(len(view.Nodes))))
	}
}

// readRevocations takes those that the record of orders has beyond a view. A failure leaves them to the next round.
func (p *process) readRevocations(view *cluster.View) {
	objects, err := p.openBucket(view.Settings.ColdURL)
	req := cluster.RecordRequest{Cluster: view.Cluster, Nonce: view.BucketNonce, Site: p.agent.Site(), After: view.Record.Last}
	for page := (cluster.RecordPage{More: view.RecordsOrders()}); err == nil && page.More; {
		if page, err = objstore.ServeRecord(sched.Real{}, objects, &req); err != nil {
			return
		}
		for _, order := range page.Entries {
			known := revocations{Hosts: order.Hosts}
			inView := slices.ContainsFunc(view.Record.Pending, func(own cluster.Order) bool { return own.ID == order.ID && !own.Blank() })
			if !inView && (order.AddsFields() || order.Settings["field_kinds"] != nil) {
				known.FieldsSlot = order.Slot
			}
			for name, created := range order.Tokens {
				known.Tokens = append(known.Tokens, tokenID{name, created})
			}
			p.hearsay.add(view, known)
			req.After = order.Slot
		}
	}
}

func (p *process) askForRevocations(view *cluster.View) {
	stores := slices.DeleteFunc(slices.Clone(view.Nodes), func(n cluster.Node) bool {
		return !n.Has(cluster.Store) || n.Retired || view.Format < cluster.FormatRevocations
	})
	rand.Shuffle(len(stores), func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
	_ = sched.Parallel(sched.Real{}, min(len(stores), storesAsked), storesAsked, func(i int) error {
		known, err := rpc.CallJSON[revocations](p.agent.Endpoint, stores[i].Addr, rpc.KindRevocations, leastHearsayPause, view.Revision)
		if err == nil {
			p.hearsay.add(view, known)
		}
		return err
	})
}
