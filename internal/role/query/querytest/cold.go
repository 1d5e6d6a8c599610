package querytest

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/block/blocktest"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
)

// coldWindows is into how many files a group's time is cut.
const coldWindows = 3

var readAhead = summary.OnDemand(block.ReadAhead{Most: 64 << 10, Gap: 64, Run: func(reads int, read func(int) error) error {
	return sched.Parallel(sched.Real{}, reads, 1, read)
}})

// coldFiles has the summaries of all of a group's time, in each form that a test has asked for.
type coldFiles struct {
	mu     sync.Mutex
	byForm map[coldForm][]*summary.File
}

type coldForm struct {
	bucket   int64
	unparted bool
}

// files returns those that have some of the selected time, and panics if a real store could not read that.
func (g *group) files(sel point.Selector) []*summary.File {
	form := coldForm{int64(g.settings.ColdBucket), g.Unparted}
	g.scan(sel, sel.To <= g.ColdBelow() && sel.From%form.bucket == 0 && sel.To%form.bucket == 0).Close()
	g.cold.mu.Lock()
	defer g.cold.mu.Unlock()
	if info := g.points.Info(); g.cold.byForm[form] == nil {
		width := point.AlignDown((info.To-info.From)/coldWindows, form.bucket) + form.bucket
		for from := point.AlignDown(info.From, form.bucket); from < info.To; from += width {
			g.cold.byForm[form] = append(g.cold.byForm[form], g.summarize(summary.Window{From: from, To: from + width, Bucket: form.bucket}))
		}
	}
	return slices.DeleteFunc(slices.Clone(g.cold.byForm[form]), func(f *summary.File) bool { return !sel.Overlaps(f.From, f.To) })
}

// summarize cuts the file so finely that a few meters have several tiles, leaves and levels of totals.
func (g *group) summarize(window summary.Window) *summary.File {
	var file bytes.Buffer
	w, points := summary.NewWriter(&file, window), g.points.Scan(point.Selector{From: window.From, To: window.To})
	w.Sizes = summary.Sizes{PageBytes: 1 << 10, TileMeters: 3, MaxTileBytes: 16 << 10, LeafBytes: 32, IndexBytes: 64, BandRows: 2, FanOut: 2}
	if g.Unparted {
		must(0, block.Each(blocktest.Summarize(points, window.Bucket), w.Add))
	} else {
		w.Kinds, w.Bare = g.settings.FieldKinds.Of(g.settings.Fields), g.cluster.Current.Format < cluster.FormatSteps
		must(0, w.AddPoints(block.ColumnsOf(points)))
	}
	size := must(w.Close()).Size
	return must(summary.Open(bytes.NewReader(file.Bytes()), size, "test", summary.NewCache(1<<20)))
}

func (g *group) sources(sel point.Selector) (sources []summary.Source) {
	for _, f := range g.files(sel) {
		sources = append(sources, func() (*summary.File, error) { return f, nil })
	}
	return sources
}

func (g *group) ColdRaw(sel point.Selector) point.Cursor[point.Series] {
	return g.scan(sel, sel.To <= g.ColdBelow() && g.settings.KeepRaw)
}

func (g *group) HasCold(point.Selector) bool { return true }

func (g *group) ColdFrom(point.Selector) int64 { return min(g.points.Info().From, g.ColdBelow()) }

func (g *group) ColdReadAhead(point.Selector) int { return 128 << 10 }

func (g *group) ColdFiles(point.Selector) string { return fmt.Sprintf("%p %v", g.points, g.Unparted) }

func (g *group) ColdSummaries(sel point.Selector) point.Cursor[point.Summaries] {
	rows := summary.Scan(slices.Collect(slices.Chunk(g.sources(sel), 1)), sel, readAhead)
	if !sel.Parts {
		rows = block.WholeBuckets(rows)
	}
	if g.cluster.FirstMilestone != nil && sel.Milestones && sel.Keys.Start != "" {
		g.cluster.FirstMilestone()
		return &preceded{rows, &point.Summaries{Meter: []byte(sel.Keys.Start), Times: []int64{point.Milestone}}}
	}
	return rows
}

// preceded is a cursor with one more piece in front.
type preceded struct {
	point.Cursor[point.Summaries]
	first *point.Summaries
}

func (p *preceded) Next() (piece *point.Summaries, _ error) {
	if piece, p.first = p.first, nil; piece != nil {
		return piece, nil
	}
	return p.Cursor.Next()
}

func (g *group) PlanColdSum(sel point.Selector) (plan []summary.Effort) {
	for _, f := range g.files(sel) {
		plan = append(plan, f.EffortOf(sel, 1, f.Rows))
	}
	return plan
}

func (g *group) SumCold(sel point.Selector, into *block.Sums) (unparted bool, _ error) {
	return summary.Sum(g.sources(sel), sel, nil, readAhead, into)
}
