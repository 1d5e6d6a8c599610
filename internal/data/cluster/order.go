package cluster

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// An Order is what one of an admin's requests changes, in a form that another history of control can carry out.
type Order struct {
	// ID is drawn at random. Slot is 0 for an order that is not in the record.
	ID          uint64
	Slot        uint64      `json:",omitempty"`
	Time        int64       `json:",omitempty"`
	Incarnation Incarnation `json:",omitempty"`
	// VoidsLast is set if the order in the slot before never took effect.
	VoidsLast bool `json:",omitempty"`
	// Confirms is set if it did, and its sender may be waiting for this entry.
	Confirms bool `json:",omitempty"`
	// Grown is set if a control of one member has gained others.
	Grown bool `json:",omitempty"`

	Edit *Edit `json:",omitempty"`
	// Settings has those that change, as in their JSON. BucketNonce and the former URL go with a new cold URL.
	Settings    map[string]json.RawMessage `json:",omitempty"`
	BucketNonce uint64                     `json:",omitempty"`
	MovesFrom   string                     `json:",omitempty"`
	// Tokens are revoked. Each has the time at which it was created, which tells it from a namesake.
	Tokens map[string]int64 `json:",omitempty"`
	Hosts  Revocations      `json:",omitempty"`
	Tables Tables           `json:",omitzero"`
	// Seal is an operator's choice among the entries before it.
	Seal *OrderChoice `json:",omitempty"`
	// WentTo is set in an order that only a node shows, to the bucket in which its history went on.
	WentTo string `json:",omitempty"`
	// ShownAt is set in an order that only manifests show. It is the first revision that may have it.
	ShownAt uint64 `json:"-"`
	// Site is that of the record from which the order was read.
	Site uint64 `json:"-"`
	// Before has the settings that the order changed, once Trace has found them.
	Before *Settings `json:"-"`
	// Unknown is set in the stand-in for entries that the bucket has lost or damaged.
	Unknown bool `json:",omitempty"`
}

// OrderChoice names the orders that control lacks, and says of each whether it is to be carried out.
type OrderChoice struct {
	Take []string `json:"take,omitempty"`
	Drop []string `json:"drop,omitempty"`
}

// LackedOrder is an order that control lacks, as an operator sees it.
type LackedOrder struct {
	Name   string    `json:"name"`
	Time   time.Time `json:"time,omitzero"`
	Effect string    `json:"effect"`
	// Outcome is "taken" or "dropped" if this request has settled it.
	Outcome string `json:"outcome,omitempty"`
}

// Name is what an operator calls the order.
func (o *Order) Name() string { return fmt.Sprintf("%08x", uint32(o.ID)) }

// Blank reports whether the order changes nothing.
func (o *Order) Blank() bool {
	return o.Edit == nil && len(o.Settings)+len(o.Tokens)+len(o.Hosts) == 0 && o.Tables == Tables{} && !o.Unknown && o.WentTo == ""
}

// HoldsPlace reports whether a pending entry says nothing by itself, and so may stand for an order that waits for the bucket.
func (o *Order) HoldsPlace() bool { return o.Blank() && !o.Confirms && !o.Grown }

// VoidedBy reports whether one of the record's entries says that the order never took effect.
func (o *Order) VoidedBy(entries []Order) bool {
	return slices.ContainsFunc(entries, func(next Order) bool {
		return next.VoidsLast && next.Slot == o.Slot+1 && next.Incarnation == o.Incarnation
	})
}

// Has reports whether an edit from some history of control is on record.
func (e Edits) Has(edit *Edit) bool {
	own := e.Find(edit.Number)
	return own != nil && own.RequestID == edit.RequestID
}

// Revokes reports whether the order ends some access.
func (o *Order) Revokes() bool { return len(o.Tokens)+len(o.Hosts) > 0 }

// MovesTo returns the cold URL that the order sets, or "".
func (o *Order) MovesTo() (url string) {
	_ = json.Unmarshal(o.Settings["cold_url"], &url) // It fails if the order has none.
	return url
}

// AddsFields reports whether the order changes the list of fields.
func (o *Order) AddsFields() bool { return o.Settings["fields"] != nil }

// Describe says in words what the order does.
func (o *Order) Describe() string {
	var parts []string
	add := func(applies bool, format string, args ...any) {
		if applies {
			parts = append(parts, fmt.Sprintf(format, args...))
		}
	}
	if e := o.Edit; e != nil {
		stamp := func(t int64) string { return time.Unix(0, t).UTC().Format(time.RFC3339) }
		meters := Named("meter", e.Meters)
		if e.Shelved != nil {
			meters = fmt.Sprint(e.Shelved.Meters, " meters")
		}
		add(e.Kind == EditDelete, "delete %d, of %q from %s to %s", e.Number, meters, stamp(e.From), stamp(e.To))
		add(e.Kind != EditDelete, "%s %d, with the request id %q", e.Kind, e.Number, e.RequestID)
		add(e.Token != "", "by the token %s", e.Token)
	}
	ofFields, described := o.describeFields()
	parts = append(parts, ofFields...)
	for _, key := range slices.Sorted(maps.Keys(o.Settings)) {
		var value any = string(o.Settings[key])
		if duration := time.Duration(0); json.Unmarshal(o.Settings[key], &duration) == nil {
			value = duration
		}
		add(!slices.Contains(described, key), "set %s to %v", strings.ReplaceAll(key, "_", "-"), value)
	}
	add(len(o.Tokens) > 0, "revoke %s", Named("token", slices.Sorted(maps.Keys(o.Tokens))))
	add(len(o.Hosts) > 0, "revoke %s", Named("host", slices.Sorted(maps.Keys(o.Hosts))))
	add(o.Tables.Labels != 0, "expect version %d of the labels, and refuse older ones", o.Tables.Labels)
	add(o.Tables.Exchanges != 0, "expect version %d of the exchanges, and refuse older ones", o.Tables.Exchanges)
	add(o.Tables.Facts, "expect facts or exchanges")
	add(o.Seal != nil, "a recovery of control, by this cluster or a copy of it")
	add(o.WentTo != "", "a move to %s, which is not carried out, though that bucket may have later cold data", o.WentTo)
	add(o.Grown, "more members of control, which are to be started and named in --control unless they are lost")
	add(o.Unknown, "orders up to number %d that the bucket has lost, which you have to repeat", o.Slot)
	return strings.Join(parts, ", ")
}

// OrdersTo returns the orders that lead from the view to a later state: each new edit, and then one with all else, which may be blank.
func (v *View) OrdersTo(later *Bequest) (edits []Order, rest Order) {
	for _, e := range later.Edits.Records {
		if e.Number > v.Edits.Last {
			edits = append(edits, Order{Time: e.Time, Edit: &e})
		}
	}
	rest = Order{Settings: v.Settings.changesTo(&later.Settings), Tokens: map[string]int64{}, Hosts: Revocations{}}
	if rest.MovesTo() != "" {
		rest.BucketNonce, rest.MovesFrom = later.BucketNonce, v.Settings.ColdURL
	}
	for _, t := range v.Tokens {
		if t.Revision <= later.Revision && !slices.ContainsFunc(later.Tokens, func(kept Token) bool { return kept.Hash == t.Hash }) {
			rest.Tokens[t.Name] = t.Created
		}
	}
	for host, before := range later.Revoked {
		if before > v.Revoked[host] {
			rest.Hosts[host] = before
		}
	}
	return edits, rest
}

func (s *Settings) byKey() (values map[string]json.RawMessage) {
	text, _ := json.Marshal(s) // Neither step can fail on settings.
	_ = json.Unmarshal(text, &values)
	return values
}

func (s *Settings) changesTo(next *Settings) map[string]json.RawMessage {
	old, changes := s.byKey(), next.byKey()
	for key := range old {
		if changes[key] == nil {
			changes[key] = json.RawMessage("null")
		}
	}
	maps.DeleteFunc(changes, func(key string, value json.RawMessage) bool { return bytes.Equal(value, old[key]) })
	return changes
}

// After returns the settings with an order's changes. They may not be valid.
func (s *Settings) After(o *Order) (next Settings, _ error) {
	values := s.byKey()
	maps.Copy(values, o.Settings)
	text, err := json.Marshal(values)
	if err == nil {
		err = json.Unmarshal(text, &next)
	}
	return next, err
}
