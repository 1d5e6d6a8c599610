package audit

import (
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/client"
)

// checkTiling makes sure that, from a time on, each id has exactly one
// partition. A point in a gap would be looked for on no replica.
func checkTiling(partitions []client.Partition, since time.Time, findings *Findings) {
	moments := []time.Time{since}
	for _, p := range partitions {
		if moments = append(moments, p.From); p.Until != nil {
			moments = append(moments, *p.Until)
		}
	}
	slices.SortFunc(moments, time.Time.Compare)
	byStart := slices.SortedFunc(slices.Values(partitions), func(a, b client.Partition) int { return strings.Compare(a.Start, b.Start) })
	for _, moment := range slices.CompactFunc(moments, time.Time.Equal) {
		if moment.Before(since) {
			continue
		}
		if id, tiled := tiles(byStart, moment); !tiled {
			findings.note(Misplaced, 1, id, moment.UnixNano(), "the layout has a gap or an overlap there")
		}
	}
}

// tiles also returns the id up to which the partitions in force fit together.
func tiles(byStart []client.Partition, moment time.Time) (reached string, tiled bool) {
	for i := range byStart {
		p := &byStart[i]
		if !p.Holds(p.Start, moment) {
			continue
		}
		if tiled || p.Start != reached {
			return reached, false
		}
		reached, tiled = p.End, p.End == ""
	}
	return reached, tiled
}
