package query

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A scan of the cold tier reads megabytes ahead, which may be many pages' worth. So a store keeps it when a page ends, and the
// request for the next page goes on with it. That only saves work: a page whose scan is gone opens another.

const (
	// All of a store's cold scans share readAheadMemory. Those of large answers leave smallReadAhead of it free.
	readAheadMemory, smallReadAhead = 192 << 20, 48 << 20
	// A scan can use up to mostReadAhead. The first page of a range of ids, which is short, takes only firstReadAhead.
	mostReadAhead, firstReadAhead = 16 << 20, 1 << 20
	// A meter's summaries come from the bucket with those of up to tileMeters.
	tileMeters = 16
	// A kept scan is closed after keptTicks, and is the first to make room after staleTicks.
	keptTicks, staleTicks = int(30 * time.Second / tick), int(10 * time.Second / tick)
)

// coldScan reads the cold rows of a request from some position on.
type coldScan struct {
	tiers
	pending []point.Selector // what is left to open
	bytes   int              // of read-ahead that it has been granted
	reader  atomic.Pointer[pager]

	// These are set while it is kept.
	key   string
	ticks int
}

func newColdScan(pending []point.Selector) *coldScan {
	return &coldScan{tiers: tiers{cold: lookahead{source: noRows}}, pending: pending}
}

func (s *coldScan) stopped() error {
	if p := s.reader.Load(); p != nil {
		return p.stopped()
	}
	return nil
}

func (s *coldScan) wait(read func()) { s.reader.Load().awaitCold(read) }

// readAheadNeed is how much read-ahead a scan needs and how much it can use.
type readAheadNeed struct {
	least, most int
	large       bool
}

// coldScans grants read-ahead, and keeps scans between pages. The zero value is ready for use.
type coldScans struct {
	small, large queue

	mu      sync.Mutex
	granted int // bytes
	holders int
	kept    []*coldScan // oldest first
}

// offer returns what one more scan would get, and whether that is free. The scans then come to about equal shares. It needs the mutex.
func (c *coldScans) offer(a readAheadNeed) (bytes int, free bool) {
	all := readAheadMemory
	if a.large {
		all -= smallReadAhead
	}
	bytes = min(max(a.least, min(a.most, all/2/(c.holders+1), (all-c.granted)/4)), all/2)
	return bytes, c.granted+bytes <= all
}

// grant waits until the scan has its read-ahead. Kept scans are closed to make room.
func (c *coldScans) grant(s *coldScan, a readAheadNeed, call *Call) error {
	c.release(s)
	q := &c.small
	if a.large {
		q = &c.large
	}
	return q.await(call.rt, call.place, func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		bytes, free := c.offer(a)
		for ; !free && len(c.kept) > 0; bytes, free = c.offer(a) {
			// Answers take turns, so the scan that was kept last is the last to be wanted again.
			victim := len(c.kept) - 1
			if c.kept[0].ticks >= staleTicks {
				victim = 0
			}
			c.drop(victim)
		}
		if free {
			s.bytes, c.granted, c.holders = bytes, c.granted+bytes, c.holders+1
		}
		return free
	}, call.unwanted)
}

// drop closes a kept scan. It needs the mutex.
func (c *coldScans) drop(i int) {
	c.kept[i].close()
	c.granted, c.holders = c.granted-c.kept[i].bytes, c.holders-1
	c.kept = slices.Delete(c.kept, i, i+1)
}

// release takes back the read-ahead of a scan that has no cursor open.
func (c *coldScans) release(s *coldScan) {
	if s.bytes > 0 {
		c.change(func() { s.bytes, c.granted, c.holders = 0, c.granted-s.bytes, c.holders-1 })
	}
}

func (c *coldScans) keep(s *coldScan, key string) {
	s.reader.Store(nil)
	c.change(func() { s.key, s.ticks, c.kept = key, 0, append(c.kept, s) })
}

// change makes an edit after which a waiting scan may find room.
func (c *coldScans) change(edit func()) {
	c.mu.Lock()
	edit()
	c.mu.Unlock()
	c.small.changed()
	c.large.changed()
}

// resume returns the scan that was kept under a key, or nil. One whose read-ahead is far from its share by now is closed.
func (c *coldScans) resume(key string, a readAheadNeed) *coldScan {
	const tolerance = 3
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.IndexFunc(c.kept, func(s *coldScan) bool { return s.key == key })
	if i < 0 {
		return nil
	}
	s := c.kept[i]
	if share, _ := c.offer(a); s.bytes > tolerance*share || tolerance*s.bytes < share {
		c.drop(i)
		return nil
	}
	c.kept = slices.Delete(c.kept, i, i+1)
	return s
}

// age counts a tick, and closes the scans that no request has come for.
func (c *coldScans) age() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.kept {
		s.ticks++
	}
	for len(c.kept) > 0 && c.kept[0].ticks >= keptTicks {
		c.drop(0)
	}
}

func (c *coldScans) any() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.holders > 0
}

// budgeted is a page's Source, whose cold scans wait for their read-ahead.
type budgeted struct {
	Source
	pager *pager
}

func (b budgeted) ColdSummaries(sel point.Selector) point.Cursor[point.Summaries] {
	return openGranted(b.pager, sel, b.Source.ColdSummaries)
}

func (b budgeted) ColdRaw(sel point.Selector) point.Cursor[point.Series] {
	return openGranted(b.pager, sel, b.Source.ColdRaw)
}

func openGranted[T any](p *pager, sel point.Selector, open func(point.Selector) point.Cursor[T]) point.Cursor[T] {
	var err error
	if a := p.readAheadNeed(sel); p.cold.bytes < a.least {
		p.awaitCold(func() { err = p.coldScans.grant(p.cold, a, p.Call) })
	}
	if err != nil {
		return Failing[T](err)
	}
	sel.ReadAhead, sel.Bulk, sel.Stopped, sel.Wait = p.cold.bytes, p.req.large, p.cold.stopped, p.cold.wait
	if p.req.large {
		// Most groups' first pages are short, and their next are not needed for long.
		sel.FirstRead = tileMeters * p.req.pageBytes * p.storedPerRow()
	}
	return open(sel)
}

// storedPerRow returns about how many cold rows are read for each row of the page, or 0 if that may be many.
func (p *pager) storedPerRow() int {
	switch step := time.Duration(p.req.steps.width); {
	case p.req.op == opReadings:
		return 1
	case p.req.op != opSumByMeter || p.req.survey != nil || step > time.Hour:
		return 0
	case step == time.Hour:
		return 1 // Tiles keep their meters' hours.
	default:
		return int(step / max(1, p.src.Settings().ColdBucket))
	}
}

// readAheadNeed returns how much read-ahead the page's cold scan needs, and can use, to read sel.
func (p *pager) readAheadNeed(sel point.Selector) readAheadNeed {
	a := readAheadNeed{least: max(1, p.src.ColdReadAhead(sel)), most: mostReadAhead, large: p.req.large}
	if listed := len(p.req.sel.Meters); listed > 0 {
		a.most = min(a.most, 2*listed*a.least)
	} else if p.req.resume.meter == "" {
		a.most = firstReadAhead
	}
	return a
}

// coldRest returns the cold part of the request's ids from a position on, and a key that names those rows and their files.
func (p *pager) coldRest(at position) (point.Selector, string) {
	sel, _ := StartingAt(p.req.sel, at.meter)
	sel.To = min(sel.To, p.src.ColdBelow())
	rows := request{op: p.req.op, sel: sel, steps: p.req.steps, resume: at, watchZeros: p.req.watchZeros}
	rows.sel.Backdated = false // It changes no row, and differs between an answer's first page and its second.
	return sel, string(appendInts(rows.encode(), p.src.RetainedFrom())) + p.src.ColdFiles(sel)
}

// beginCold gives the page the scan that the one before it left, or a new one.
func (p *pager) beginCold() {
	if p.req.resume.meter != "" && !p.unlimited && p.req.op != opChanges && p.req.sel.From < p.src.ColdBelow() {
		sel, key := p.coldRest(p.req.resume)
		p.cold = p.coldScans.resume(key, p.readAheadNeed(sel))
	}
	if p.cold == nil {
		p.cold = newColdScan(p.pending)
	}
	p.cold.reader.Store(p)
}

// endCold keeps the page's scan if the page is sound, and the next will go on with it.
func (p *pager) endCold(sound bool) {
	if sound && p.next.meter != "" && p.cold.cold.rows != nil {
		_, key := p.coldRest(p.next)
		p.coldScans.keep(p.cold, key)
		return
	}
	p.cold.close()
	p.coldScans.release(p.cold)
}

// Failing returns a cursor that fails.
func Failing[T any](err error) point.Cursor[T] { return failing[T]{err} }

type failing[T any] struct{ err error }

func (f failing[T]) Next() (*T, error) { return nil, f.err }

func (failing[T]) Close() {}
