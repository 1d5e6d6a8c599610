package cluster

import (
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// Control's state may be lost, or go back. An order that is forgotten then undoes a promise, and one that turns up later erases what
// was written meanwhile. So each order has a numbered slot in the bucket, which only one copy of the cluster can fill. A drill's entry
// looks just like a lost one, so an entry is only evidence: an operator takes or drops it.

// Record is what control knows of the record of orders in the bucket.
type Record struct {
	// Last is the slot up to which control has dealt with every entry, and Site the one at which it filled that.
	Last uint64 `json:",omitempty"`
	Site uint64 `json:",omitempty"`
	// Left has the sites at which this history filled slots before.
	Left []Parting `json:",omitempty"`
	// Pending are for the next slots. Each has taken effect, or is blank: it then holds the place of an order that waits for the bucket.
	Pending []Order `json:",omitempty"`
	// Void is set if the order in the last slot never took effect.
	Void bool `json:",omitempty"`
	// Covers is set once the record has every order that a recovery could lose.
	Covers bool `json:",omitempty"`
	// Unread is set if control was recovered without some nodes, and has yet to see the record.
	Unread bool `json:",omitempty"`
	// Foreign is set if the record has entries that control lacks.
	Foreign bool `json:",omitempty"`
	// Farewells are the moves of the cold store that a former bucket has yet to record.
	Farewells []Farewell `json:",omitempty"`
	// MovedAt is the revision of the last move.
	MovedAt uint64 `json:",omitempty"`
	// Followed are the buckets that other histories have moved to, and whose entries a seal has dealt with.
	Followed []string `json:",omitempty"`
	// Missed are the orders that a lost history gave in any other bucket, as a node has brought them back. They await a choice.
	Missed  []Order   `json:",omitempty"`
	Tables  Tables    `json:",omitzero"`
	Dropped []Dropped `json:",omitempty"`
	// DroppedEdits are the numbers of the imports and replaces that an operator has dropped.
	DroppedEdits []uint64 `json:",omitempty"`
	// TookValues is set from when an operator takes an import or a replace until every group has a leader. The record has no rows, and
	// the stores that missed such an order have most likely missed those too.
	TookValues bool `json:",omitempty"`
}

// A Parting is where a history of control has left a site. Any later entry of that site's record is another history's.
type Parting struct{ Site, Last uint64 }

// Leaving returns what Left is once the history goes on at a site, having dealt with the entries up to a slot.
func (r *Record) Leaving(site, last uint64) []Parting {
	if site == r.Site {
		return r.Left
	}
	left := slices.DeleteFunc(slices.Clone(r.Left), func(p Parting) bool { return p.Site == site })
	return append(left, Parting{r.Site, last})
}

// Pass notes that control has filled a slot at a site.
func (r *Record) Pass(slot, site uint64) {
	r.Left = r.Leaving(site, slot-1)
	r.Last, r.Site = slot, site
}

// A Farewell is the entry of a move, for the bucket that the cluster has left. A recovery from a node that lacks the move looks there.
type Farewell struct {
	Move Order
	// Revision is that of a view which has the move. Saved is set once every node has such a view on its disk.
	Revision uint64
	Saved    bool `json:",omitempty"`
}

// Tables has the latest versions of the labels and of the exchanges. The two share one series.
type Tables struct {
	Labels    uint64 `json:",omitempty"`
	Exchanges uint64 `json:",omitempty"`
	// Facts is set before the first version with any facts or exchanges is made.
	Facts bool `json:",omitempty"`
}

// With returns the later version of each.
func (t Tables) With(other Tables) Tables {
	return Tables{max(t.Labels, other.Labels), max(t.Exchanges, other.Exchanges), t.Facts || other.Facts}
}

// Dropped describes the manifests that may show orders which an operator has dropped.
type Dropped struct {
	// From is the slot of the first such edit or field, and Until that of the seal.
	From, Until uint64
	// Table is the first such version of the labels or exchanges, or 0.
	Table uint64 `json:",omitempty"`
	// An order from before the record has no slot. The manifests that may show it have a view's revision in [FromRevision, UntilRevision).
	FromRevision  uint64 `json:",omitempty"`
	UntilRevision uint64 `json:",omitempty"`
}

// RulesOut reports whether a manifest may show a dropped order. It has a portrait, and a latest version of a table.
func (r *Record) RulesOut(p *Portrait, table uint64) bool {
	return slices.ContainsFunc(r.Dropped, func(d Dropped) bool {
		hasTable := d.Table != 0 && table >= d.Table
		hasUnrecorded := d.FromRevision <= p.Revision && p.Revision < d.UntilRevision
		return hasUnrecorded || p.Slot < d.Until && (p.Slot >= d.From || hasTable)
	})
}

// Unsettled reports whether the record may have orders that control has neither taken nor dropped.
func (r *Record) Unsettled() bool { return r.Unread || r.Foreign }

// MayBeMissed reports whether a disk could take a former bucket for the current one, and so miss all later orders and notes of fences.
func (r *Record) MayBeMissed() bool {
	unsaved := slices.ContainsFunc(r.Farewells, func(f Farewell) bool { return !f.Saved })
	return unsaved || slices.ContainsFunc(r.Pending, func(o Order) bool { return o.MovesFrom != "" })
}

// HasMarkedBucket reports whether the cluster has a bucket that may show its orders, in the record or in manifests.
func (v *View) HasMarkedBucket() bool {
	return v.Formed() && v.Settings.ColdURL != "" && v.Bucket == BucketMarked
}

// RecordsOrders reports whether the cluster keeps the record.
func (v *View) RecordsOrders() bool { return v.Format >= FormatOrders && v.HasMarkedBucket() }

// OrdersInDoubt reports whether control may lack orders that were acknowledged.
func (v *View) OrdersInDoubt() bool {
	return v.Record.Unsettled() || !v.Record.Covers && len(v.Unheard()) > 0
}

// LacksFacts reports whether the view shows that no facts or exchanges have ever been imported. A restore may have brought some.
func (v *View) LacksFacts() bool {
	restoredTables := slices.ContainsFunc(v.Groups, func(g Group) bool { return g.FirstLabels != nil })
	return !v.Record.Tables.Facts && !restoredTables && !v.OrdersInDoubt()
}

// doubtOfOrders covers all points, since a lost delete or replace may concern any.
func (v *View) doubtOfOrders() []Doubt {
	if !v.OrdersInDoubt() {
		return nil
	}
	return []Doubt{{Kind: Unverified, To: math.MaxInt64}}
}

// RecordRequest asks a store for the entries after a slot. If it has an entry to Put into the next slot, it asks only for that slot.
type RecordRequest struct {
	URL, Cluster string
	Nonce, Site  uint64
	After        uint64
	Put          *Order `json:",omitempty"`
	// LeftAt is set if the entry is a Farewell, to its Revision.
	LeftAt uint64 `json:",omitempty"`
	// Group, if set, asks for that group's manifests instead, whose views are after the revision After.
	Group timeline.GroupID `json:",omitempty"`
	// Volume, if set, asks instead for the volume of folded schemes that begins with that version.
	Volume timeline.Version `json:",omitempty"`
	// Homes asks for the bucket's instead. A store of an earlier release answers with none.
	Homes bool `json:",omitempty"`
}

// RecordPage is the answer to a RecordRequest.
type RecordPage struct {
	Entries []Order `json:",omitempty"`
	// Portraits has the newest of each of the group's leaders, with no timeline.
	Portraits []SitePortrait `json:",omitempty"`
	// Schemes are those of the volume, if the bucket has it.
	Schemes []timeline.Scheme `json:",omitempty"`
	Homes   Homes             `json:",omitempty"`
	// More is set if later entries were left out, and Reached if the slot After is filled.
	More, Reached bool `json:",omitempty"`
}

// SitePortrait is the portrait in a manifest that was written at a site.
type SitePortrait struct {
	Site uint64
	Portrait
}
