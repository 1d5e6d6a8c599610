package cluster

import (
	"slices"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// giveOrders returns the entries of some steps. A step adds a field, sets a kind, or is a seal that drops all before it.
func giveOrders(t *testing.T, first Settings, steps ...string) (entries []Order) {
	now := first
	for i, step := range steps {
		o, next := Order{ID: uint64(i + 1), Slot: uint64(i + 1)}, now
		for word := range strings.FieldsSeq(step) {
			switch name, text, isKind := strings.Cut(word, "="); {
			case isKind:
				kind, err := point.ParseFieldKind(text)
				if err != nil {
					t.Fatal(err)
				}
				next.SetKinds(FieldKinds{name: kind})
			case word == "seal":
				o.Seal, now, next = &OrderChoice{}, first, first
				for _, dropped := range entries {
					o.Seal.Drop = append(o.Seal.Drop, dropped.Name())
				}
			default:
				next.Fields = append(slices.Clip(next.Fields), word)
			}
		}
		o.Settings, now = now.changesTo(&next), next
		entries = append(entries, o)
	}
	return entries
}

func TestATakenOrderMakesOnlyItsOwnChange(t *testing.T) {
	first := DefaultSettings()
	first, _ = first.After(&giveOrders(t, first, "load=power")[0])
	for _, c := range []struct {
		steps        []string
		taken        []int
		listed, want string // the last order, and the added fields, the kinds and the first kinds
	}{
		{[]string{"load=energy", "voltage=energy"}, []int{1}, "set field-kind voltage=energy", "/load=power voltage=energy/load=power"},
		{[]string{"kwh kwh=power", "kwh=energy"}, []int{0, 1}, "set field-kind kwh=energy", "kwh/kwh=energy load=power/kwh=power"},
		{[]string{"voltage=power", "voltage=energy"}, []int{1}, "set field-kind voltage=energy", "/load=power voltage=energy/voltage=power"},
		{[]string{"load=energy", "load=power"}, []int{0, 1}, "set field-kind load=power", "/load=power/load=power"},
		{[]string{"a", "b"}, []int{0, 1}, "add field b", "a b/load=power/"},
		{[]string{"a", "b"}, []int{1}, "add field b", "refused"},
		{[]string{"a", "a=power"}, []int{1}, "set field-kind a=power", "refused"},
		{[]string{"a a=power", "load=energy"}, []int{1}, "set field-kind load=energy", "/load=energy/load=power"},
		{[]string{"a load=energy", "seal", "a load=energy"}, []int{2}, "add field a, set field-kind load=energy", "a/load=energy/load=power"},
	} {
		entries := giveOrders(t, first, c.steps...)
		first.Trace(entries, entries)
		got, err := first, error(nil)
		for _, i := range c.taken {
			if err == nil {
				got, err = got.Take(&entries[i], &first)
			}
		}
		outcome := "refused"
		if err == nil {
			outcome = strings.Join(got.fieldsBeyond(&first), " ") + "/" + got.FieldKinds.String() + "/" + got.FirstKinds.String()
		}
		kinds := strings.NewReplacer("=power", "="+first.FieldKinds["load"].String())
		if listed := entries[len(entries)-1].Describe(); outcome != kinds.Replace(c.want) || listed != kinds.Replace(c.listed) {
			t.Errorf("of %q, taking %v gives %q (%v), and the last is listed as %q", c.steps, c.taken, outcome, err, listed)
		}
	}
}
