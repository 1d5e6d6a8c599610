package query

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
)

// A scan of the cold tier reads megabytes ahead, which may be many pages' worth. So a store keeps it when a page ends, and the
// request for the next page goes on with it. That only saves work: a page whose scan is gone opens another.

const (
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
	from    *readAhead       // which granted them
	reader  atomic.Pointer[pager]
	payer   atomic.Pointer[Call]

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
	many        bool // the call reads many meters, so it may hold its memory for long
}

// awaitFetch has the call that read the scan last pay for a read, which may be one ahead for the next page.
func (s *coldScan) awaitFetch(bytes int64) { s.payer.Load().awaitFetch(bytes) }

// readAhead is the memory of the cold scans of queries for a few meters, or of those for many.
type readAhead struct {
	queue
	budget  *admit.Budget
	holders int // the mutex of coldScans guards this
}

// offer returns what one more scan would get. The scans then come to about equal shares.
func (r *readAhead) offer(a readAheadNeed) int {
	free := int(r.budget.Free())
	all := free + int(r.budget.Used())
	return min(max(a.least, min(a.most, all/2/(r.holders+1), free/4)), max(1, all/2))
}

// coldScans grants read-ahead, and keeps scans between pages.
type coldScans struct {
	few, many readAhead

	mu   sync.Mutex
	kept []*coldScan // oldest first
}

func (c *coldScans) memoryFor(a readAheadNeed) *readAhead {
	if a.many {
		return &c.many
	}
	return &c.few
}

// grant waits until the scan has its read-ahead. Kept scans are closed to make room.
func (c *coldScans) grant(s *coldScan, a readAheadNeed, call *Call) error {
	c.release(s)
	from := c.memoryFor(a)
	return from.await(call.rt, call.place, func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		bytes := from.offer(a)
		for ; !from.budget.Try(int64(bytes)); bytes = from.offer(a) {
			if !c.makeRoom(from) {
				return false
			}
		}
		s.bytes, s.from = bytes, from
		from.holders++
		return true
	}, call.unwanted)
}

// makeRoom closes one of the kept scans whose memory would help, and reports whether there was any. It needs the mutex.
func (c *coldScans) makeRoom(in *readAhead) bool {
	victim := -1
	for i, s := range c.kept {
		// Answers take turns, so the scan that was kept last is the last to be wanted again.
		if s.from == in || in == &c.few {
			if victim = i; s.ticks >= staleTicks {
				break
			}
		}
	}
	if victim >= 0 {
		c.drop(victim)
	}
	return victim >= 0
}

// drop closes a kept scan. It needs the mutex.
func (c *coldScans) drop(i int) {
	c.kept[i].close()
	c.kept[i].giveBack()
	c.kept = slices.Delete(c.kept, i, i+1)
}

// giveBack needs the mutex of coldScans.
func (s *coldScan) giveBack() {
	if s.from != nil {
		s.from.budget.Give(admit.Nobody, int64(s.bytes))
		s.from.holders--
		s.bytes, s.from = 0, nil
	}
}

// release takes back the read-ahead of a scan that has no cursor open.
func (c *coldScans) release(s *coldScan) {
	if s.from != nil {
		c.change(s.giveBack)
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
	c.few.changed()
	c.many.changed()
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
	if share := c.memoryFor(a).offer(a); s.bytes > tolerance*share || tolerance*s.bytes < share {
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
	return c.few.holders+c.many.holders > 0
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
	sel.AwaitFetch = p.cold.awaitFetch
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
	a := readAheadNeed{least: max(1, p.src.ColdReadAhead(sel)), most: mostReadAhead, many: p.envelope.readsMany()}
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
	p.cold.payer.Store(p.Call)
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
