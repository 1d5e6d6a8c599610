package block

import "github.com/veltra-grid/wattshed/internal/data/point"

// Summarize is SummarizeParts, but gives each bucket Whole, as clusters stored it before format 2. No node writes that any
// more. Tests use it to show that such files are still read, and as a reference for WholeBuckets.
func Summarize(source point.Cursor[point.Series], bucket int64) point.Cursor[point.Summaries] {
	return &summarizer{source: source, bucket: bucket}
}
