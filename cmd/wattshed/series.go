package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/pflag"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func addSeriesFlags(set *pflag.FlagSet, s *cluster.Series) {
	set.StringSliceVar((*[]string)(&s.IgnoreTags), "ignore-tags", s.IgnoreTags, "tags that are dropped, or * for all; a line with any other tag is refused")
	set.StringSliceVar((*[]string)(&s.FieldTags), "field-tags", s.FieldTags, "tags that choose a field: with phase, load on a line with phase=L1 is the field load_L1")
	set.StringSliceVar((*[]string)(&s.Measurements), "measurements", s.Measurements, "measurement names that are taken, or * for all; with none, the first name that is stored")
}

func describeSeries(out io.Writer, s cluster.Series) {
	list := func(names cluster.Names, none string) string { return cmp.Or(strings.Join(names, ","), none) }
	fmt.Fprintf(out, "ignore-tags\t%s\nfield-tags\t%s\nmeasurements\t%s\n",
		list(s.IgnoreTags, "none"), list(s.FieldTags, "none"), list(s.Measurements, "none yet; the first name that is stored"))
}

// describeDropping quotes the names, since any writer can choose them.
func describeDropping(out io.Writer, dropping map[string][]string) {
	if tags := dropping[cluster.DroppedTags]; len(tags) > 0 {
		fmt.Fprintf(out, "Dropping the tags %q, which may merge series. Choose with `wattshed settings --ignore-tags` and --field-tags.\n", tags)
	}
	if names := dropping[cluster.DroppedMeasurements]; len(names) > 0 {
		fmt.Fprintf(out, "Storing the measurements %q as one series. Choose with `wattshed settings --measurements`.\n", names)
	}
}
