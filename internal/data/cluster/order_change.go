package cluster

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// An order has each setting that it changes whole. The fields and their kinds build up over many orders, so their values also show what
// earlier orders did, which an operator may drop. An order's own change is what it made of the settings that its history had before it.

// Trace sets Before in each of some lacked orders that changes settings. They are in order of slot, and among the entries after a view
// that has these settings.
func (s *Settings) Trace(lacked, entries []Order) {
	for i := range lacked {
		o, before := &lacked[i], *s
		if o.Slot == 0 || len(o.Settings) == 0 {
			continue
		}
		for _, earlier := range lacked[:i] {
			if len(earlier.Settings) > 0 && o.buildsOn(&earlier, entries) {
				if next, err := before.After(&earlier); err == nil { // Otherwise that order cannot be taken either.
					before = next
				}
			}
		}
		o.Before = &before
	}
}

// buildsOn reports whether an earlier order was in force when this one was given. It was not if a seal between them has dropped it, or if
// it is of a site that this one's history had left.
func (o *Order) buildsOn(earlier *Order, entries []Order) bool {
	return earlier.Slot != 0 && earlier.Slot < o.Slot && !slices.ContainsFunc(entries, func(e Order) bool {
		left := e.Site == o.Site && earlier.Site != o.Site && e.Slot <= earlier.Slot
		return left || e.Seal != nil && earlier.Slot < e.Slot && e.Slot < o.Slot && slices.Contains(e.Seal.Drop, earlier.Name())
	})
}

// Take returns the settings with an order's own change, which must pass the checks of a live request. An order with no Before is a
// change to the settings first.
func (s *Settings) Take(o *Order, first *Settings) (next Settings, err error) {
	before := o.Before
	if before == nil {
		before = first
	}
	theirs, err := before.After(o)
	if err == nil {
		next, err = s.After(o)
	}
	if err != nil {
		return next, err
	}
	next.Fields, next.FieldKinds, next.FirstKinds = s.Fields, s.FieldKinds, s.FirstKinds
	if o.AddsFields() && !s.HasFields(theirs.Fields) {
		// A stored point has its fields by their places.
		if added := theirs.fieldsBeyond(before); !theirs.HasFields(s.Fields) || !isSubset(theirs.fieldsBeyond(s), added) {
			return next, fmt.Errorf("it makes the fields %s, and they are %s without it; a field cannot change its place, so take "+
				"the orders that added those before it, or drop it too", strings.Join(theirs.Fields, ", "), strings.Join(s.Fields, ", "))
		}
		next.Fields = theirs.Fields
	}
	next.SetKinds(theirs.FieldKinds.changedSince(before.FieldKinds))
	// Summaries may have been made by a kind that only the lost history had.
	for name, kind := range theirs.FirstKinds {
		if _, known := next.FirstKinds[name]; !known && next.FieldKinds[name] != (point.FieldKind{}) {
			next.FirstKinds = next.FirstKinds.With(FieldKinds{name: kind})
		}
	}
	return next, next.Validate()
}

func (s *Settings) fieldsBeyond(other *Settings) []string {
	return slices.DeleteFunc(slices.Clone(s.Fields), func(name string) bool { return slices.Contains(other.Fields, name) })
}

func isSubset(some, all []string) bool {
	return !slices.ContainsFunc(some, func(name string) bool { return !slices.Contains(all, name) })
}

func (k FieldKinds) changedSince(old FieldKinds) FieldKinds {
	changed := maps.Clone(k)
	maps.DeleteFunc(changed, func(name string, kind point.FieldKind) bool { return kind == old[name] })
	return changed
}

// describeFields says what an order does to the fields and their kinds, if its Before is known. It returns the keys that this covers.
func (o *Order) describeFields() (parts, keys []string) {
	if o.Before == nil {
		return nil, nil
	}
	theirs, err := o.Before.After(o)
	if err != nil {
		return nil, nil
	}
	if added := theirs.fieldsBeyond(o.Before); len(added) > 0 {
		parts, keys = append(parts, "add "+Named("field", added)), append(keys, "fields")
	}
	if changed := theirs.FieldKinds.changedSince(o.Before.FieldKinds); len(changed) > 0 {
		parts, keys = append(parts, "set field-kind "+changed.String()), append(keys, "field_kinds", "first_kinds")
	}
	return parts, keys
}
