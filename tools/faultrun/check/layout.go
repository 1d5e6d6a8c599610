package check

import (
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

func (c *checker) checkLayout() {
	timeline := c.checkSchemes()
	c.checkChanges(timeline)
	c.partitions = map[int]record.Partition{}
	for _, listing := range c.Listings {
		c.checkListing(withoutBackdating(listing, timeline))
	}
	for _, scheme := range timeline {
		for _, id := range scheme.Begins {
			if p, listed := c.partitions[id]; listed && p.From != scheme.Effective {
				c.fail(OneTimeline, "%+v does not begin with %+v", p, scheme)
			}
		}
		for _, id := range scheme.Ends {
			if p, listed := c.partitions[id]; listed && p.Until != 0 && p.Until != scheme.Effective {
				c.fail(OneTimeline, "%+v does not end with %+v", p, scheme)
			} else if listed {
				p.Until = scheme.Effective
				c.partitions[id] = p
			}
		}
	}
}

// withoutBackdating gives the first scheme's partitions back the time before the second scheme, if a backdated one has taken some.
func withoutBackdating(listing []record.Partition, timeline []record.Scheme) []record.Partition {
	listing = slices.Clone(listing)
	if slices.ContainsFunc(timeline, func(s record.Scheme) bool { return len(s.Backdated) > 0 }) {
		for i, p := range listing {
			if slices.Contains(timeline[0].Begins, p.ID) && p.From < timeline[1].Effective {
				listing[i].From = timeline[0].Effective
			}
		}
	}
	return listing
}

// checkSchemes holds every router's copy against the longest one, which it returns.
func (c *checker) checkSchemes() (timeline []record.Scheme) {
	for _, held := range c.Schemes {
		if len(held.Schemes) > len(timeline) {
			timeline = held.Schemes
		}
	}
	c.Seen["schemes"], c.Seen["copies of the timeline"] = len(timeline), len(c.Schemes)
	for i, scheme := range timeline {
		if scheme.Version != i+1 || scheme.Effective%int64(time.Millisecond) != 0 || i > 0 && scheme.Effective <= timeline[i-1].Effective {
			c.fail(OneTimeline, "%+v is out of order, or between milliseconds", scheme)
		}
	}
	for _, held := range c.Schemes {
		n := len(held.Schemes)
		if n > 0 && !reflect.DeepEqual(held.Schemes, timeline[:n]) {
			c.fail(OneTimeline, "%s has another history than the rest", describe(held.Call))
		}
		if n < len(timeline) && len(timeline[n].Begins)+len(timeline[n].Ends) == 0 {
			n++ // A backdated scheme changes nothing at its threshold.
		}
		if n < len(timeline) && timeline[n].Effective < held.Horizon {
			c.fail(Horizon, "%s was sure below %s without %+v", describe(held.Call), clock(held.Horizon), timeline[n])
		}
	}
	return timeline
}

func (c *checker) checkChanges(timeline []record.Scheme) {
	made := map[string]int{}
	for _, change := range c.Changes {
		version := made[change.RequestID]
		switch change.Status {
		case 0, http.StatusServiceUnavailable:
			continue
		case http.StatusOK:
			c.Seen["changes answered"]++
			made[change.RequestID] = change.Version
			i := slices.IndexFunc(timeline, func(s record.Scheme) bool { return s.Version == change.Version })
			if i < 0 || timeline[i].Effective != change.Effective || !slices.Contains(timeline[i].Ends, change.Ends[0]) {
				c.fail(OneTimeline, "%+v is not in the timeline", change)
			}
		}
		if version != 0 && version != change.Version {
			c.fail(OneTimeline, "%+v had made version %d before", change, version)
		}
	}
}

// checkListing requires a partition to keep its bounds, and the open ones to cover every id once.
func (c *checker) checkListing(listing []record.Partition) {
	open := map[string]string{}
	overlap := false
	for _, p := range listing {
		before, seen := c.partitions[p.ID]
		if seen && (p.Start != before.Start || p.End != before.End || p.From != before.From || p.Until != 0 && before.Until != 0 && p.Until != before.Until) {
			c.fail(OneTimeline, "%+v was %+v before", p, before)
		}
		if before.Until == 0 {
			c.partitions[p.ID] = p
		}
		if p.Until == 0 {
			_, taken := open[p.Start]
			open[p.Start], overlap = p.End, overlap || taken
		}
	}
	next, starts := "", slices.Sorted(maps.Keys(open))
	for i, start := range starts {
		overlap, next = overlap || start != next || i > 0 && next == "", open[start]
	}
	if overlap || next != "" || len(open) == 0 {
		c.fail(OneTimeline, "the open partitions, which start at %s, leave a gap or overlap", strings.Join(starts, ", "))
	}
}
