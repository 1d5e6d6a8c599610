package control

import (
	"cmp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Before cluster format 5 there is no record of orders. But each manifest has the edits and settings of its leader's view, so a
// recovery lists those that its own view lacks. The manifests may be a drill's, so they too are only evidence.

// foldersAtOnce bounds the groups whose manifests are being read.
const foldersAtOnce = 32

// ordersInManifests returns the orders that the view lacks, and that manifests show but the record's entries do not.
func (s *Service) ordersInManifests(view *cluster.View, entries []cluster.Order) (orders []cluster.Order, _ error) {
	known := recoveredAt(view)
	portraits, err := s.laterPortraits(view, known)
	if err != nil {
		return nil, err
	}
	var rest cluster.Order
	for _, p := range portraits {
		later := &cluster.Bequest{Settings: p.Settings, Tokens: view.Tokens, Revoked: p.Revoked, Edits: p.Edits}
		edits, changes := view.OrdersTo(later)
		for i := range edits {
			edits[i].ShownAt = known + 1
		}
		orders = append(orders, withoutEditsOf(edits, slices.Concat(orders, entries))...)
		if ofLostHistory := p.Revision < known+revisionLeap; ofLostHistory {
			rest, rest.ShownAt = changes, known+1
		}
	}
	if !rest.Blank() {
		orders = append(orders, rest)
	}
	return named(orders), nil
}

// recoveredAt returns the last revision that the view shares with the history that a recovery has given up, or is about to.
func recoveredAt(view *cluster.View) uint64 {
	revision := view.Revision
	for _, n := range view.Nodes {
		if n.MayKnowMore() && view.Record.Unread {
			revision = min(revision, n.Told().Revision)
		}
	}
	return revision
}

// laterPortraits returns those in the groups' last manifests that are after a revision, in order. It leaves out the other sites'
// unless there are only such, as when the recovery is also a move.
func (s *Service) laterPortraits(view *cluster.View, revision uint64) (all []cluster.SitePortrait, _ error) {
	groups := view.Groups[1:]
	pages := make([]cluster.RecordPage, len(groups))
	err := sched.Parallel(s.rt, len(groups), foldersAtOnce, func(i int) (err error) {
		req := s.recordRequest(view)
		req.Group, req.After = groups[i].ID, revision
		pages[i], err = s.askStores(view, req)
		return err
	})
	for _, page := range pages {
		all = append(all, page.Portraits...)
	}
	elsewhere := func(p cluster.SitePortrait) bool { return p.Site != s.agent.Site() }
	if own := slices.DeleteFunc(slices.Clone(all), elsewhere); len(own) > 0 {
		all = own
	}
	slices.SortStableFunc(all, func(a, b cluster.SitePortrait) int { return cmp.Compare(a.Revision, b.Revision) })
	return all, err
}

// withoutEditsOf removes from some orders the edits that are among the others too.
func withoutEditsOf(orders, others []cluster.Order) []cluster.Order {
	return slices.DeleteFunc(orders, func(o cluster.Order) bool {
		return o.Edit != nil && slices.ContainsFunc(others, func(other cluster.Order) bool {
			return other.Edit != nil && other.Edit.Number == o.Edit.Number && other.Edit.RequestID == o.Edit.RequestID
		})
	})
}
