package cluster

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// FieldKinds says, by name, how energy follows from some of the fields. Summaries are made by it, so a kind is set once. Views share
// the map, which must not be changed.
type FieldKinds map[string]point.FieldKind

// With returns the kinds with some others set.
func (k FieldKinds) With(others FieldKinds) FieldKinds {
	if len(others) == 0 {
		return k
	}
	all := maps.Collect(maps.All(k))
	maps.Copy(all, others)
	return all
}

// Keeps returns an error unless each of the earlier kinds is among these.
func (k FieldKinds) Keeps(earlier FieldKinds) error {
	for _, name := range slices.Sorted(maps.Keys(earlier)) {
		if k[name] != earlier[name] {
			return fmt.Errorf("field %q already has the kind %v, which cannot change, since cold data is summarized by it", name, earlier[name])
		}
	}
	return nil
}

// Of returns the kind of each of the fields, which is zero if it has none.
func (k FieldKinds) Of(fields []string) []point.FieldKind {
	kinds := make([]point.FieldKind, len(fields))
	for i, name := range fields {
		kinds[i] = k[name]
	}
	return kinds
}

// String lists the kinds as --field-kind takes them.
func (k FieldKinds) String() string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(k)) {
		pairs = append(pairs, name+"="+k[name].String())
	}
	return strings.Join(pairs, " ")
}

func (k FieldKinds) validate(fields []string) error {
	for _, name := range slices.Sorted(maps.Keys(k)) {
		if !slices.Contains(fields, name) {
			return fmt.Errorf("field-kind names %q, and the fields are %s", name, strings.Join(fields, ", "))
		}
		if _, err := point.ParseFieldKind(k[name].String()); err != nil {
			return err
		}
	}
	return nil
}
