package query

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// tardyMeter is a store's clock and its only meter. Each scan begins with two milestones, and each piece takes longer than a page may.
type tardyMeter struct {
	sched.Real
	Source
	elapsed      time.Duration
	stored, left []int64
	wait         func(func())
}

func (m *tardyMeter) Elapsed() time.Duration    { return m.elapsed }
func (*tardyMeter) Settings() *cluster.Settings { return &cluster.Settings{ColdBucket: 10} }
func (*tardyMeter) OlderBelow() int64           { return 0 }
func (*tardyMeter) ColdBelow() int64            { return 0 }
func (*tardyMeter) RetainedFrom() int64         { return 0 }
func (*tardyMeter) ExpiredEarly() bool          { return false }
func (*tardyMeter) Close()                      {}

func (m *tardyMeter) Hot(sel point.Selector) point.Cursor[point.Series] {
	m.wait = sel.Wait
	if first, _ := slices.BinarySearch(m.stored, sel.From); sel.Keys.Start <= "a" {
		m.left = append([]int64{point.Milestone, point.Milestone}, m.stored[first:]...)
	}
	return m
}

func (m *tardyMeter) Next() (piece *point.Series, _ error) {
	if m.wait(func() { m.elapsed += 2 * maxPageTime }); len(m.left) > 0 {
		piece, m.left = &point.Series{Meter: []byte("a"), Times: m.left[:1], Values: [][]point.Value{{point.Zero}}}, m.left[1:]
	}
	return piece, nil
}

func TestAPageThatIsLateBeforeItsFirstRowStillMovesOn(t *testing.T) {
	meter := &tardyMeter{stored: []int64{10, 20, 30}}
	maker := pageMaker{Call: &Call{Server: NewServer(meter, nil), turns: newTurns(1)}, pageScratch: new(pageScratch), src: meter}
	req := &request{op: opReadings, sel: point.Selector{To: 100, Fields: 1}, pageBytes: maxPageBytes, work: largeWork, large: true}
	for _, step := range [][2]position{{{"a", 0}, {"a", 20}}, {{"a", 20}, {"a", 30}}, {{"a", 30}, {}}} {
		req.resume = step[0]
		if g, err := maker.make(req, position{}); err != nil || g.scanned != 1 || g.next != step[1] {
			t.Errorf("the page from %v has %d rows and ends at %v, want 1 and %v: %v", step[0], g.scanned, g.next, step[1], err)
		}
	}
}
