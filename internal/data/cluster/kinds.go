package cluster

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// FieldKinds says, by name, how energy follows from some of the fields. Views share the map, which must not be changed.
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

// SetKinds declares or changes the kinds of some fields. Summaries from before cluster format 5 do not say by which kind they were made,
// so a field's first kind stays in FirstKinds once it has changed.
func (s *Settings) SetKinds(kinds FieldKinds) {
	replaced := maps.Clone(s.FieldKinds)
	maps.DeleteFunc(replaced, func(name string, old point.FieldKind) bool {
		kind, given := kinds[name]
		return !given || kind == old
	})
	if len(replaced) > 0 {
		s.FirstKinds = replaced.With(s.FirstKinds)
	}
	s.FieldKinds = s.FieldKinds.With(kinds)
}

// HasHadKinds reports whether each of the kinds is its field's present one, or its first.
func (s *Settings) HasHadKinds(kinds FieldKinds) bool {
	for name, kind := range kinds {
		if kind != s.FieldKinds[name] && kind != s.FirstKinds[name] {
			return false
		}
	}
	return true
}

// NeedsFormatSteps reports whether a kind is one that programs before that format do not know, or has changed.
func (s *Settings) NeedsFormatSteps() bool {
	isNew := func(k point.FieldKind) bool { return k.Quantity.IsNew() }
	return len(s.FirstKinds) > 0 || slices.ContainsFunc(s.FieldKinds.Of(s.Fields), isNew)
}

// validateKindsAfter returns an error unless SetKinds can make these kinds of the old ones.
func (s *Settings) validateKindsAfter(old *Settings) error {
	want := *old
	want.SetKinds(s.FieldKinds)
	if !maps.Equal(want.FieldKinds, s.FieldKinds) || !maps.Equal(want.FirstKinds, s.FirstKinds) {
		return errors.New("a field's kind may change, but it cannot be removed, and neither can the record of its first")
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
