package query_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// barren is a hot tier whose scan finds no row, and goes on until it is stopped.
type barren struct {
	query.Source
	settings *cluster.Settings
	stopped  func() error
	began    func()
	ended    chan error
}

func (*barren) Doubts(point.Selector) []cluster.Doubt { return nil }

func (*barren) Whole(point.Selector) error { return nil }

func (b *barren) Settings() *cluster.Settings { return b.settings }
func (*barren) OlderBelow() int64             { return 0 }
func (*barren) ColdBelow() int64              { return 0 }
func (*barren) RetainedFrom() int64           { return 0 }
func (*barren) ExpiredEarly() bool            { return false }
func (*barren) Close()                        {}

func (b *barren) Hot(sel point.Selector) point.Cursor[point.Series] {
	b.stopped = sel.Stopped
	return b
}

func (b *barren) Next() (*point.Series, error) {
	for b.began(); b.stopped() == nil; {
		time.Sleep(time.Millisecond)
	}
	b.ended <- b.stopped()
	return nil, b.stopped()
}

// frozen is a clock on which no deadline passes.
type frozen struct{ sched.Real }

func (frozen) Elapsed() time.Duration { return 0 }

func TestAStoreStopsThePageOfACallerThatHasLeft(t *testing.T) {
	c := querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 1, ids), nil)
	ctx, leave := context.WithCancel(t.Context())
	server, tier := query.NewServer(frozen{}, nil), &barren{settings: &c.Current.Settings, began: leave, ended: make(chan error, 1)}
	reader := query.NewReader(sched.Real{}, tapped{c, func(message []byte) ([]byte, error) { return querytest.Serve(server, tier, message) }})
	if _, err := reader.Run(ctx, everything); err == nil || <-tier.ended == nil {
		t.Errorf("the query ended with %v", err)
	}
}

func TestARepeatedCallSharesThePageThatIsRunning(t *testing.T) {
	c := querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 1, ids), nil)
	var message []byte
	askEverything(t.Context(), tapped{c, func(sent []byte) ([]byte, error) {
		message = sent
		return nil, nil
	}})
	var pages []string
	note := func(page []byte, _ error) { pages = append(pages, string(page)) }
	call := c.Stores.Admit(message, note)
	if c.Stores.Admit(message, note) != nil {
		t.Fatal("the page would be read twice")
	}
	call.Finish([]byte("page"), nil)
	if !slices.Equal(pages, []string{"page", "page"}) {
		t.Errorf("the two attempts got %q", pages)
	}
}

func TestALongListOfMetersIsAskedForInParts(t *testing.T) {
	q, values := everything, querytest.Values(1, 2, 3)
	var points []querytest.Point
	for i := range 20_000 {
		q.Meters = append(q.Meters, fmt.Sprintf("m%05d", i))
		// The first requests find nothing.
		if i > 9000 && i%3 != 0 {
			points = append(points, querytest.Point{Meter: q.Meters[i], Time: begin + int64(i%250)*second, Values: values})
		}
	}
	_, reader := moved(t, points)
	for _, pageBytes := range []int{1 << 20, 5000} {
		reader.LimitPages(pageBytes)
		rows, _ := whole(t)(reader.Run(t.Context(), q))
		sum, _ := whole(t)(reader.Run(t.Context(), q.Grouped(plan.Group{}, plan.Summary{})))
		if err := accountFor(rows, points); err != nil || int(sum[0].count) != len(points) {
			t.Errorf("%d points were counted: %v", sum[0].count, err)
		}
	}
}

// spied is a source that shows the selector of its hot scans.
type spied struct {
	barren
	seen []point.Selector
}

func (s *spied) Hot(sel point.Selector) point.Cursor[point.Series] {
	s.seen = append(s.seen, sel)
	return querytest.Block(nil, 3).Scan(sel)
}

func TestAGroupIsNotReadForTheTimeThatAMeterWasAway(t *testing.T) {
	move := func(id timeline.PartitionID, at int64, to timeline.GroupID) timeline.Scheme {
		return timeline.Scheme{Version: timeline.Version(id), Effective: at, Ends: []timeline.PartitionID{id - 1}, Begins: []timeline.Partition{{ID: id, Group: to}}}
	}
	line := must(new(timeline.Timeline).Append(
		timeline.Scheme{Version: 1, Begins: []timeline.Partition{{ID: 1, Group: 1}}}, move(2, begin+bucket+second, 2), move(3, end-bucket, 1)))
	c := querytest.New(querytest.Settings(time.Duration(bucket)), line, nil)
	var one sync.Mutex
	source := &spied{barren: barren{settings: &c.Current.Settings}}
	whole(t)(query.NewReader(sched.Real{}, tapped{c, func(message []byte) ([]byte, error) {
		one.Lock()
		defer one.Unlock()
		return querytest.Serve(c.Stores, source, message)
	}}).Run(t.Context(), everything))
	for from, want := range map[int64]int{begin: 1, begin + bucket: 2, begin + 2*bucket: 1, end - bucket: 1} {
		if got := len(slices.DeleteFunc(slices.Clone(source.seen), func(s point.Selector) bool { return !s.Overlaps(from, from+bucket) })); got != want {
			t.Errorf("%d groups read the bucket from %d, want %d", got, from, want)
		}
	}
}
