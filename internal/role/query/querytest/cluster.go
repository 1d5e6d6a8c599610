// Package querytest is a cluster in memory, for tests of the read path. Its groups hold real blocks and
// serve real pages, and a test moves their tiers at will.
package querytest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// Point is one report of one meter.
type Point struct {
	Meter  string
	Time   int64
	Values []point.Value
}

// Tiers says where a group's tiers meet.
type Tiers struct {
	// OlderBelow is that of a query.Source.
	OlderBelow              int64
	ColdBelow, RetainedFrom int64
	ExpiredEarly            bool
	// Floor is the time below which the group posts nothing more. Zero stands for all time.
	Floor int64
	// Unparted stores whole cold buckets, as cluster format 1 does.
	Unparted bool
}

// Cluster implements query.Agent.
type Cluster struct {
	// Doubts, if set, gives those of each page.
	Doubts func(timeline.GroupID) []cluster.Doubt
	// ViewAge is how long ago control published the view.
	ViewAge time.Duration
	// Current is the router's view. A test may change its clock between queries.
	Current *cluster.View
	// BeforePage, if set, runs before each page, for one page at a time. It may move the group's tiers, or fail
	// the call.
	BeforePage func(timeline.GroupID, *Tiers) error
	// DuringPage, if set, runs on the store once a page has its turn, and OnColdScan whenever a scan of the cold tier is opened.
	DuringPage func(timeline.GroupID)
	OnColdScan func(point.Selector)
	// FirstMilestone, if set, runs and then begins each scan of summaries that starts at an id with a milestone there.
	FirstMilestone func()
	// Folded is what control would know of the schemes that the view's timeline has folded.
	Folded timeline.Volume
	// PostedAt returns when a point was posted, or 0 if it came on time. It may be set before the first query.
	PostedAt func(Point) int64
	// Edited has the groups' erasures and notices, which only the change feed's ranges show.
	Edited map[timeline.GroupID]catalog.Edited
	// Stores serves the pages of all the groups.
	Stores *query.Server

	labelFiles []*labels.File // by version, from 1
	mu         sync.Mutex
	groups     map[timeline.GroupID]*group
}

type group struct {
	Tiers
	id       timeline.GroupID
	settings *cluster.Settings
	points   *block.Reader[point.Series]
	cold     *coldFiles
	changes  *sync.Map // of each changesForm, a function that returns its block
	owned    []Point
	cluster  *Cluster
}

// New returns a cluster in which each point lies hot in the group that the timeline names.
func New(settings cluster.Settings, line *timeline.Timeline, points []Point) *Cluster {
	c := &Cluster{Current: &cluster.View{Settings: settings, Timeline: line, Format: cluster.NewestFormat}, Stores: query.NewServer(Unhurried{}, nil), groups: map[timeline.GroupID]*group{}}
	c.PostedAt = func(Point) int64 { return 0 }
	owned := map[timeline.GroupID][]Point{}
	for _, p := range points {
		id := line.Place([]byte(p.Meter), p.Time).Group
		owned[id], c.Current.Clock.Horizon = append(owned[id], p), max(c.Current.Clock.Horizon, p.Time+1)
	}
	for _, p := range line.Partitions() {
		if c.groups[p.Group] == nil {
			c.groups[p.Group] = &group{id: p.Group, cluster: c, owned: owned[p.Group], settings: &c.Current.Settings, points: placedBlock(owned[p.Group], len(settings.Fields), line)}
			c.groups[p.Group].changes = new(sync.Map)
			c.groups[p.Group].cold = &coldFiles{byForm: map[coldForm][]*summary.File{}}
		}
	}
	return c
}

// Sort puts points in order of meter, then time.
func Sort(points []Point) {
	slices.SortFunc(points, func(a, b Point) int { return cmp.Or(cmp.Compare(a.Meter, b.Meter), cmp.Compare(a.Time, b.Time)) })
}

// Block sorts the points and returns a block that holds them.
func Block(points []Point, fields int) *block.Reader[point.Series] {
	return placedBlock(points, fields, nil)
}

// placedBlock is Block, and stores each point under its partition unless the timeline is nil.
func placedBlock(points []Point, fields int, line *timeline.Timeline) *block.Reader[point.Series] {
	Sort(points)
	var file bytes.Buffer
	writer := block.NewWriter[point.Series](&file, fields)
	series := point.Series{Times: make([]int64, 1), Values: make([][]point.Value, fields)}
	for _, p := range points {
		series.Meter, series.Times[0] = append(series.Meter[:0], p.Meter...), p.Time
		for f := range fields {
			series.Values[f] = p.Values[f : f+1]
		}
		if line != nil {
			series.Partition = uint32(line.Place(series.Meter, p.Time).ID)
		}
		must(0, writer.Add(&series))
	}
	must(writer.Close())
	return must(block.Open[point.Series](bytes.NewReader(file.Bytes()), int64(file.Len()), "test", block.NewCache(1<<20)))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// SetTiers gives every group the same tiers.
func (c *Cluster) SetTiers(tiers Tiers) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, g := range c.groups {
		g.Tiers = tiers
	}
}

// View implements query.Agent.
func (c *Cluster) View() *cluster.View { return c.Current }

// Fresh implements query.Agent.
func (c *Cluster) Fresh(time.Duration) (*cluster.View, error) { return c.View(), nil }

// WithRecentSettings implements query.Agent.
func (c *Cluster) WithRecentSettings() (*cluster.View, error) { return c.View(), nil }

// Covering implements query.Agent.
func (c *Cluster) Covering(point.Selector, time.Duration) (*cluster.View, error) {
	return c.Current, nil
}

// History implements query.Agent.
func (c *Cluster) History(*timeline.Timeline, int64, int64) (timeline.Volume, error) {
	return c.Folded, nil
}

// Congested implements query.Agent.
func (c *Cluster) Congested() time.Duration { return 0 }

// Reckon implements query.Agent.
func (c *Cluster) Reckon() int64 { return c.View().Clock.Time + int64(c.ViewAge) }

// CallGroup implements query.Agent.
func (c *Cluster) CallGroup(id timeline.GroupID, kind rpc.Kind, _ time.Duration, body ...[]byte) (_ []byte, err error) {
	if kind == rpc.KindLabels {
		return c.listLabels(slices.Concat(body...))
	}
	c.mu.Lock()
	if c.BeforePage != nil {
		err = c.BeforePage(id, &c.groups[id].Tiers)
	}
	snapshot := *c.groups[id]
	c.mu.Unlock()
	if err != nil {
		return nil, err
	}
	if kind == rpc.KindOldValues {
		return serveHistory(&snapshot, slices.Concat(body...))
	}
	return Serve(c.Stores, &snapshot, slices.Concat(body...))
}

// serveHistory gives a page with no changes, since no point is ever replaced.
func serveHistory(src query.Source, body []byte) ([]byte, error) {
	var call query.HistoryCall
	if err := json.Unmarshal(body, &call); err != nil {
		return nil, err
	}
	page, err := call.Serve(src, trail.Of(), nil)
	if err != nil {
		return nil, err
	}
	return json.Marshal(page)
}

// Deliver hands a message to a group's store, and serves it on the caller's task. Any task may call reply, and earlier.
func (c *Cluster) Deliver(id timeline.GroupID, body [][]byte, reply func([]byte, error)) {
	if call := c.Stores.Admit(slices.Concat(body...), reply); call != nil {
		call.Finish(serveInTurn(call, c.groups[id]))
	}
}

func serveInTurn(call *query.Call, src query.Source) ([]byte, error) {
	if err := call.AwaitTurn(); err != nil {
		return nil, err
	}
	return call.Serve(src)
}

// Serve answers one message as a store would, on the caller's task, and repeats it while its page is pending. It must not
// repeat a call that is running.
func Serve(server *query.Server, src query.Source, message []byte) (page []byte, err error) {
	var admitted, served atomic.Bool
	var reply func([]byte, error)
	reply = func(p []byte, e error) {
		if !admitted.Load() {
			page, err = p, e
		} else if e == nil && !served.Load() {
			server.Admit(message, reply)
		}
	}
	call := server.Admit(message, reply)
	if call != nil {
		admitted.Store(true)
		page, err = serveInTurn(call, src)
		served.Store(true)
		call.Finish(page, err)
	}
	return page, err
}

func (g *group) Settings() *cluster.Settings { return g.settings }
func (g *group) OlderBelow() int64           { return g.Tiers.OlderBelow }
func (g *group) ColdBelow() int64            { return g.Tiers.ColdBelow }
func (g *group) RetainedFrom() int64         { return g.Tiers.RetainedFrom }
func (g *group) ExpiredEarly() bool          { return g.Tiers.ExpiredEarly }

// scan reads a tier, and panics if a real store could not.
func (g *group) scan(sel point.Selector, allowed bool) point.Cursor[point.Series] {
	if !allowed || sel.From < g.RetainedFrom() {
		panic(fmt.Sprintf("a group with tiers %+v cannot read %+v", g.Tiers, sel))
	}
	if g.cluster.OnColdScan != nil && sel.From < g.ColdBelow() {
		g.cluster.OnColdScan(sel)
	}
	return g.points.Scan(sel)
}

func (g *group) Hot(sel point.Selector) point.Cursor[point.Series] {
	return g.scan(sel, sel.From >= g.ColdBelow())
}

func (g *group) ScanColumns(sel point.Selector) point.Cursor[block.Columns] {
	return block.ColumnsOf(g.Hot(sel))
}

func (g *group) Doubts(point.Selector) []cluster.Doubt {
	if g.cluster.Doubts == nil {
		return nil
	}
	return g.cluster.Doubts(g.id)
}

func (g *group) Whole(point.Selector) error {
	if g.cluster.DuringPage != nil {
		g.cluster.DuringPage(g.id)
	}
	return nil
}

// The points after the middle of a group's time count as its open window.
func (g *group) OpenFrom() int64 { return g.points.Info().From/2 + g.points.Info().To/2 }

func (g *group) Blocks(sel point.Selector) ([]*block.Reader[point.Series], point.Selector) {
	g.Hot(sel).Close()
	sel.To = min(sel.To, g.OpenFrom())
	return []*block.Reader[point.Series]{g.points}, sel
}

func (g *group) SumsOpen(sel point.Selector) bool { return sel.To > g.OpenFrom() }

func (g *group) SumSpans(sel point.Selector) []point.Span {
	middle := min(max(g.OpenFrom()/2+g.points.Info().From/2, sel.From), sel.To)
	return []point.Span{{From: sel.From, To: middle}, {From: middle, To: sel.To}}
}

func (g *group) SumOpen(sel point.Selector, share, shares int, into *block.Sums) error {
	sel.From = max(sel.From, g.OpenFrom())
	return block.Each(g.Hot(sel), func(s *point.Series) error {
		if int(s.Meter[len(s.Meter)-1])%shares != share {
			return nil
		}
		return into.AddSeries(s)
	})
}
