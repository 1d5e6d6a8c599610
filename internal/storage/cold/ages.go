package cold

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

const (
	day   = 24 * time.Hour
	month = 32 * day
	// A merge joins up to fanIn segments. A level that would join fewer than minFanIn is not worth a rewrite.
	fanIn    = 32
	minFanIn = 4
	// A cluster that runs undisturbed writes a manifest within silentPeriods.
	silentPeriods = 3
)

// ages are the cold tier's widths and pauses, which all follow from the cluster's settings.
type ages struct {
	// widths are the spans of time of a handover, and then of each level of merge. Each is a multiple of the
	// one before, and the first of the bucket.
	widths []int64
	// grace is how long a reader can go on using a catalog that has been replaced.
	grace time.Duration
	// lag is how far data may outstay a retention. It outlasts the grace, and the delay of the change feed, whose position may then stand for the hot retention.
	lag time.Duration
	// sweep is how often to look for uploads that arrived after their intent was abandoned.
	sweep time.Duration
	// scrub is how long it takes to read everything back once.
	scrub time.Duration
	// retry is the pause after a failure.
	retry time.Duration
	// period is the time between two manifests of a group that does not change. watch is the time between two checks of the bucket's mark.
	period, watch time.Duration
	// late is the least time between two copies of new postings. Each costs a manifest.
	late time.Duration
	// wait is how long a process must have met no rival before it deletes objects that it did not upload.
	wait time.Duration
}

// agesOf derives the ages from the settings. They keep data for at most a sixth beyond the hot retention and a fifth beyond the cold one,
// unless a single cold bucket, or the late window, is wider than that allows.
func agesOf(s *cluster.Settings) ages {
	widest := min(month, s.ColdRetention/10)
	width := multipleWithin(s.ColdBucket, min(day, s.HotRetention/6, widest))
	a := ages{grace: min(15*time.Minute, s.ColdRetention/32), scrub: min(month, s.ColdRetention)}
	a.lag = max(a.grace, min(s.LateWindow+s.FloorStep()+s.Pulse(), s.ColdRetention/32))
	a.sweep, a.retry = 8*a.grace, min(time.Minute, width/8)
	a.period, a.wait = objstore.ManifestPeriod(s), objstore.RivalWait(s)
	a.watch, a.late = min(a.period, 10*time.Second), a.period/2
	for previous := time.Duration(0); width/minFanIn >= previous; width = multipleWithin(width, min(widest, fanIn*min(width, month))) {
		a.widths, previous = append(a.widths, int64(width)), width
	}
	return a
}

// widest returns the width of the last level of merge.
func (a ages) widest() int64 { return a.widths[len(a.widths)-1] }

// WindowWidth returns the width of the widest windows. They are aligned to the epoch, so an import costs least if it sends the points
// of one such width after another.
func WindowWidth(s *cluster.Settings) int64 { return agesOf(s).widest() }

// DueBelow returns the time below which all is due to be cold, when retention is judged by the time aged.
func DueBelow(s *cluster.Settings, aged int64) int64 {
	a := agesOf(s)
	return min(a.ripe(aged, s.HotRetention), point.AlignDown(aged-int64(s.HotRetention+s.FeedLag()), a.widths[0]))
}

// EmptyBelow returns the time below which a group has no hot point, and which it can therefore make cold at once.
func EmptyBelow(s *cluster.Settings, c *catalog.Catalog, aged int64) int64 {
	return min(DueBelow(s, aged), point.AlignDown(c.HotFrom(), agesOf(s).widths[0]))
}

// ripe returns the end of the last whole handover width that is past a retention. It lags a little, so that a query planned on a
// slightly older time finds its data in the tier that it expects.
func (a ages) ripe(aged int64, retention time.Duration) int64 {
	return point.AlignDown(aged-int64(retention+min(a.lag, retention/8)), a.widths[0])
}

// Overstay returns how far past the cold retention a running cluster's oldest data may be.
func Overstay(s *cluster.Settings) time.Duration {
	a := agesOf(s)
	return time.Duration(a.widths[0]) + max(a.lag, s.HotRetention+s.FeedLag()-s.ColdRetention)
}

// multipleWithin returns the largest multiple of base that is within limit, or else base.
func multipleWithin(base, limit time.Duration) time.Duration { return base * max(1, limit/base) }
