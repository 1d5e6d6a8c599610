package control

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// mostStoresAsked bounds the stores that one request about the record goes to.
const mostStoresAsked = 8

func (s *Service) recordRequest(view *cluster.View) cluster.RecordRequest {
	return cluster.RecordRequest{URL: view.Settings.ColdURL, Cluster: view.Cluster, Nonce: view.BucketNonce, Site: s.agent.Site(), After: view.Record.Last}
}

// storesToAsk returns those that are up, or all if none is.
func storesToAsk(view *cluster.View) []cluster.Node {
	stores := slices.DeleteFunc(slices.Clone(view.Nodes), func(n cluster.Node) bool { return !n.Has(cluster.Store) || n.Retired })
	if up := slices.DeleteFunc(slices.Clone(stores), func(n cluster.Node) bool { return n.Down }); len(up) > 0 {
		return up
	}
	return stores
}

// askStores returns the first answer to a request about the record. A store may be dead or cut off from the bucket, so the next is
// asked as soon as one fails or is slow. It begins with the one that answered last.
func (s *Service) askStores(view *cluster.View, req cluster.RecordRequest) (cluster.RecordPage, error) {
	stores := storesToAsk(view)
	var page atomic.Pointer[cluster.RecordPage]
	var failure atomic.Pointer[error]
	var running atomic.Int64
	var ended sched.Watch
	done := func() bool { return page.Load() != nil || running.Load() == 0 }
	deadline, first := sched.After(s.rt, recordTimeout), s.recordStore.Load()
	for i := first; i < first+int64(min(len(stores), mostStoresAsked)) && page.Load() == nil && deadline.Left() > 0; i++ {
		running.Add(1)
		s.recordStore.Store(i + 1)
		s.rt.Go(func() {
			answer, err := rpc.CallJSON[cluster.RecordPage](s.agent.Endpoint, stores[i%int64(len(stores))].Addr, rpc.KindRecord, deadline.Left(), req)
			if err != nil {
				failure.Store(&err)
			} else if page.CompareAndSwap(nil, &answer) {
				s.recordStore.Store(i)
			}
			running.Add(-1)
			ended.Changed()
		})
		ended.Await(s.rt, nextStorePause, done)
	}
	ended.Await(s.rt, sched.Forever, done)
	if req.URL == view.Settings.ColdURL {
		s.recordHangs.Store(page.Load() == nil && deadline.Left() < recordTimeout-nextStorePause)
	}
	if answer := page.Load(); answer != nil {
		return *answer, nil
	}
	cause := cmp.Or(failure.Load(), new(errors.New("there is none")))
	return cluster.RecordPage{}, rpc.Errorf(rpc.Unavailable, "no store reaches the record of orders in the cold store (%.300v)", *cause)
}

// putEntry fills an entry's slot, and returns errForeign if another has it.
func (s *Service) putEntry(view *cluster.View, o cluster.Order) error {
	return s.putEntryBy(s.recordRequest(view), view, o)
}

func (s *Service) putEntryBy(req cluster.RecordRequest, view *cluster.View, o cluster.Order) error {
	o.Incarnation = view.Incarnation
	req.After, req.Put = o.Slot-1, &o
	page, err := s.askStores(view, req)
	switch {
	case err != nil:
		return err
	case len(page.Entries) == 0 || page.Entries[0].ID != o.ID:
		return errForeign
	case page.Entries[0].Blank() && !o.Blank():
		return rpc.Errorf(rpc.Unavailable, "a later leader or a copy of the cluster has voided the order")
	}
	return nil
}

// readRecord returns the entries after the view's last slot, in order, and reports whether that slot is filled. A recovery also reads
// the records of the site that the view comes from, and of the homes to which the cluster has moved since. Anyone else may be a copy,
// to which its original's orders are nothing. No entry may be carried out unless takes is set.
func (s *Service) readRecord(view *cluster.View, recovers, takes bool) (entries []cluster.Order, reached bool, _ error) {
	fit := s.fitterFor(view, takes)
	var places []cluster.RecordRequest
	add := func(place cluster.RecordRequest, sites ...uint64) {
		for _, place.Site = range sites {
			if !slices.Contains(places, place) {
				places = append(places, place)
			}
		}
	}
	add(s.recordRequest(view), s.agent.Site())
	if recovers {
		add(places[0], view.Record.Site)
	}
	for i := 0; i < len(places); i++ {
		place := places[i]
		found, err := s.readPlace(view, place, recovers, fit)
		if err != nil && place.URL == view.Settings.ColdURL { // A move may be a drill's, to a bucket that is gone.
			return nil, false, err
		}
		add(place, view.Record.LaterHomes(found.Homes)...)
		reached = reached || found.Reached
		for _, o := range found.Entries {
			if o.Site = place.Site; slices.ContainsFunc(entries, func(known cluster.Order) bool { return known.ID == o.ID }) {
				continue
			}
			entries = append(entries, o)
			if moved := place; o.MovesTo() != "" {
				moved.URL, moved.Nonce = o.MovesTo(), o.BucketNonce
				add(moved, moved.Site)
			}
		}
	}
	slices.SortStableFunc(entries, func(a, b cluster.Order) int { return cmp.Compare(a.Slot, b.Slot) })
	return entries, reached, nil
}

// readPlace joins the pages of one site's record in one bucket, up to any that fails. It adds the bucket's homes if they are wanted.
func (s *Service) readPlace(view *cluster.View, req cluster.RecordRequest, wantsHomes bool, fit func([]cluster.Order) error) (all cluster.RecordPage, err error) {
	for page := (cluster.RecordPage{More: true}); page.More; {
		if page, err = s.askStores(view, req); err == nil {
			err = fit(page.Entries)
		}
		if err != nil {
			return all, err
		}
		all.Entries, all.Reached = append(all.Entries, page.Entries...), all.Reached || page.Reached
		if len(page.Entries) > 0 {
			req.After = page.Entries[len(page.Entries)-1].Slot
		}
	}
	if req.Homes = wantsHomes; wantsHomes {
		var page cluster.RecordPage
		page, err = s.askStores(view, req)
		all.Homes = page.Homes
	}
	return all, err
}
