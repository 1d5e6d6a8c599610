package trial

import (
	"flag"
	"fmt"
	"slices"
	"strings"
)

// changedSpans is no entry of a list. Naming it makes every trial a merging one.
const changedSpans = "changed spans"

// aim has the faults that -faults names.
var aim []string

func init() {
	flag.Func("faults", "draw only these faults, parted by semicolons, from each list that has one of them", func(names string) error {
		aim = strings.FieldsFunc(names, func(r rune) bool { return r == ';' })
		return checkFaults(aim)
	})
}

func checkFaults(names []string) error {
	known := []string{changedSpans}
	for _, f := range slices.Concat(passingFaults, lastingFaults, bucketFaults) {
		known = append(known, f.name)
	}
	for _, k := range ruins {
		known = append(known, k.name)
	}
	for _, name := range names {
		if !slices.Contains(known, name) {
			return fmt.Errorf("%q is not among the faults %q", name, known)
		}
	}
	return nil
}

// aimed returns the kinds that -faults names, or all if it names none of them.
func aimed[K any](kinds []K, name func(K) string) []K {
	named := slices.DeleteFunc(slices.Clone(kinds), func(k K) bool { return !slices.Contains(aim, name(k)) })
	if len(named) == 0 {
		return kinds
	}
	return named
}

func (f fault) String() string { return f.name }
