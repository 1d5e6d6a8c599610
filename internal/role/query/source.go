package query

import (
	"iter"

	"errors"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
)

// Source is one snapshot of one group's data. A scan closes every cursor that it opens, may have two open at
// once, and never asks a tier for times on the other side of ColdBelow.
type Source interface {
	Settings() *cluster.Settings
	// ColdBelow is a multiple of the bucket. Earlier times are cold, and the rest are hot.
	ColdBelow() int64
	// OlderBelow is the end of the cold time that an earlier release may have summarized.
	OlderBelow() int64
	// RetainedFrom is a multiple of the bucket. Earlier points may have been dropped.
	RetainedFrom() int64
	// ExpiredEarly reports whether RetainedFrom is within the cold retention, which has been lengthened. Other groups may have older points.
	ExpiredEarly() bool
	// Whole fails if selected points may be missing, and the answer would not say so.
	Whole(point.Selector) error
	// Doubts returns a new slice of the group's doubts that may touch the selection. The router cuts them to the group's partitions.
	Doubts(point.Selector) []cluster.Doubt
	Hot(point.Selector) point.Cursor[point.Series]
	// ScanColumns gives the same points as Hot, as integers.
	ScanColumns(point.Selector) point.Cursor[block.Columns]
	// Blocks and SumOpen give the same points as Hot, for a range of ids and in no order: the sealed files with what of the
	// selector may be read in them, and one of so many shares of the rest. The open window has none before OpenFrom.
	Blocks(point.Selector) ([]*block.Reader[point.Series], point.Selector)
	SumOpen(sel point.Selector, share, shares int, into *block.Sums) error
	OpenFrom() int64
	// SumsOpen reports whether SumOpen may add any point. It also adds the meters that have been edited, at any time.
	SumsOpen(point.Selector) bool
	// SumSpans divides the selector's time into the spans that are best added up apart.
	SumSpans(point.Selector) []point.Span
	// FinalBelow returns a time below which nothing more will be posted. It first tries to make that at least the given time,
	// for which it may move on to a later snapshot.
	FinalBelow(wanted int64) (int64, error)
	// Changes gives the selected points that were posted in a span that is hot, whatever the tier of their timestamps. Three columns
	// after the fields have that time in units of catalog.PostedUnit and the halves of the point.Version, or Missing for a point that came on time.
	Changes(sel point.Selector, posted point.Span, lateOnly bool) point.Cursor[point.Series]
	// Notices gives the ranges of the selected meters that an edit has changed otherwise, by when that was posted.
	Notices(sel point.Selector, posted point.Span) iter.Seq[catalog.Notice]
	// HasCold reports whether the cold tier may have rows of the selection. If not, it is left alone.
	HasCold(point.Selector) bool
	// ColdFrom returns a time before which the cold tier has no row of the selection. It is ColdBelow at the latest.
	ColdFrom(point.Selector) int64
	// ColdReadAhead returns the least read-ahead that a scan of the selection needs.
	ColdReadAhead(point.Selector) int
	// ColdFiles returns a text that changes with the files which hold the selection. While it stays the same, a cursor of the
	// cold tier stays valid, even after its Source has been released.
	ColdFiles(point.Selector) string
	// ColdSummaries is given only bounds that are multiples of the bucket.
	ColdSummaries(point.Selector) point.Cursor[point.Summaries]
	// PlanColdSum says what SumCold would take in each window of time. SumCold adds up a range of ids by the selector's Steps, where
	// that plan has totals throughout. It reports whether some buckets may be stored whole.
	PlanColdSum(point.Selector) []summary.Effort
	SumCold(sel point.Selector, into *block.Sums) (unparted bool, _ error)
	// ColdRaw is called only if the cluster keeps raw points.
	ColdRaw(point.Selector) point.Cursor[point.Series]
}

// ErrBackdated is what Whole returns to a router that needs the backdated scheme for its read, and lacks it.
var ErrBackdated = errors.New("other groups now have the earliest time")
