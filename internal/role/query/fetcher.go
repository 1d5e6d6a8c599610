package query

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Rows are merged in order of meter, and a partition's rows can fill many pages. So that the groups work at once, an answer
// fetches pages long before it needs them. The position at which a stream's next page starts says when that page will be needed,
// and memory goes to the nearest first.

const (
	// pageOverhead is about what a page takes besides its rows.
	pageOverhead = 256
	// callWork is what a page costs besides its scan, counted in rows.
	callWork = 1 << 13
	// An answer's window is divided among up to windowSharers of its streams.
	windowSharers = 16
)

// fetcher fetches the pages of one answer's streams.
type fetcher struct {
	answer *Answer
	signal sched.Signal // wakes the answer's reader

	mu sync.Mutex
	// ahead holds the streams that may be fetched before they are needed, by the position of their next page.
	ahead []*pages
	// own is the bytes for pages that the answer was admitted with, and ownUsed how many of them are in use. borrowed
	// is what it has borrowed to read ahead.
	own, ownUsed, borrowed int
	streams                int // that have pages left to fetch
	inFlight               int // the bytes that the open calls may bring
	window                 window
	priority               priority
	sieve                  sieve
	shared                 []point.KeyRange // the ids that several groups had, once there is a sieve
	closed                 bool
}

// room is the memory that one page has been given.
type room struct {
	bytes    int
	borrowed bool
}

// begin asks for the next page of each stream, with memory that is already accounted for.
func (f *fetcher) begin(streams ...*pages) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, p := range streams {
		f.start(p, f.charge(room{bytes: p.allowance}))
	}
}

// resize notes that the answer has more streams, and more memory for pages.
func (f *fetcher) resize(streams, bytes int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.streams, f.own = f.streams+streams, f.own+bytes
}

// enlarge makes the answer a large one, with the given bytes of memory for pages.
func (f *fetcher) enlarge(bytes int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.priority.large, f.priority.list, f.own = true, false, bytes
}

// sift lets the stores leave rows out of the pages that are asked for from now on.
func (f *fetcher) sift(s sieve) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.streams == 0 || !s.suits(f.answer.program.op, len(f.answer.Fields)) {
		return
	}
	if f.sieve.test == keepAll {
		f.shared = sharedKeys(f.answer.partitions)
	}
	f.sieve = s
}

// readAhead lets a stream's pages be fetched before they are needed. Its request is the fetcher's from then on.
func (f *fetcher) readAhead(p *pages) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !p.readsAhead {
		p.readsAhead = true
		f.place(p)
		f.fill()
	}
}

// place puts a stream where its next page belongs.
func (f *fetcher) place(p *pages) {
	if i := slices.Index(f.ahead, p); i >= 0 {
		f.ahead = slices.Delete(f.ahead, i, i+1)
	}
	if p.readsAhead && !p.ended {
		i, _ := slices.BinarySearchFunc(f.ahead, p, func(a, b *pages) int {
			return cmp.Or(strings.Compare(a.req.resume.meter, b.req.resume.meter), cmp.Compare(a.req.resume.time, b.req.resume.time), -1)
		})
		f.ahead = slices.Insert(f.ahead, i, p)
	}
}

// share is how much of the answer's own memory each stream may hold until its rows are needed.
func (f *fetcher) share() int { return f.own / 2 / max(1, f.streams) }

// portion is the most of the window that one page may take. While that is small, a few long pages would fill it and leave the other
// groups idle. The page that is needed first may take a quarter, since the others' streams may have no memory to go on.
func (f *fetcher) portion(first bool) int {
	sharers := windowSharers
	if first {
		sharers = 4
	}
	return max(f.window.limit()/min(max(1, f.streams), sharers), minPageBytes)
}

// fill starts the calls that there is room for. Each stream sets aside one more page before those behind it may borrow.
func (f *fetcher) fill() {
	credit := f.answer.reader.shares.readAheadLimit() - f.borrowed
	for i, p := range f.ahead {
		bytes := min(p.allowance, f.portion(i == 0))
		switch {
		case f.closed || f.inFlight+bytes > f.window.limit() && !p.fetching:
			return
		case p.fetching:
		case f.ownUsed+bytes <= f.own && (i == 0 || p.held+bytes <= f.share()):
			f.start(p, f.charge(room{bytes: bytes}))
		case bytes <= credit && f.answer.reader.shares.ahead.Try(int64(bytes)):
			credit -= bytes
			f.start(p, f.charge(room{bytes, true}))
		}
		if f.answer.gatherer == nil { // The pages of a report are used up as they arrive.
			credit -= bytes
		}
	}
}

// demand starts the call for a page that the reader waits for, in whatever room there is.
func (f *fetcher) demand(p *pages) {
	f.start(p, f.charge(room{bytes: min(p.allowance, f.portion(true), max(f.own-f.ownUsed, f.share(), minPageBytes))}))
}

func (f *fetcher) charge(r room) room {
	if r.borrowed {
		f.borrowed += r.bytes
	} else {
		f.ownUsed += r.bytes
	}
	return r
}

// refund gives back a part of a stream's room.
func (f *fetcher) refund(p *pages, r room) {
	p.held -= r.bytes
	f.charge(room{-r.bytes, r.borrowed})
	if r.borrowed && !f.closed {
		f.answer.reader.shares.ahead.Charge(admit.Nobody, -int64(r.bytes))
	}
}

// start fetches a stream's next page on a task of its own, since a call over a slow link can outlast the query.
func (f *fetcher) start(p *pages, r room) {
	req, priority := p.req, f.priority
	req.pageBytes, priority.cold = r.bytes, p.cold
	priority.labelled = !p.cold && f.answer.readsLabels()
	if priority.spent > 0 && priority.large {
		p.req.work = min(pageGrowth*p.req.work, f.answer.reader.pageWork)
		req.work = p.req.work
		req.farBytes = max(leastPageBytes, f.share()+f.answer.reader.shares.readAheadLimit()/4/max(1, f.streams))
	}
	if !p.partial {
		req.sieve, req.shared = f.sieve, firstRanges(rangesFrom(f.shared, req.resume.meter), maxShared)
		// Until a page has shown how many rows pass, few are expected to.
		req.screen, p.sifted = req.screen || !p.sifted && !p.cold, f.sieve.test != keepAll
	}
	p.fetching, p.held, f.inFlight = true, p.held+r.bytes, f.inFlight+r.bytes
	flying := f.inFlight
	f.answer.reader.rt.Go(func() {
		var next fetched
		var onLink, now time.Duration
		err := Contain(f.answer.reader.rt, func() (err error) {
			if next, onLink, err = p.fetch(req, priority); err != nil {
				return err
			}
			now = f.answer.reader.rt.Elapsed()
			err = f.answer.gatherer.takeCells(&next.page, priority.large)
			next.keepExcess(f.answer, r.bytes)
			return err
		})
		f.mu.Lock()
		defer f.mu.Unlock()
		if next.room = r; err == nil {
			f.window.observe(flying, next.size, onLink, now)
		}
		f.arrive(p, next, err)
	})
}

// arrive takes the outcome of a call.
func (f *fetcher) arrive(p *pages, next fetched, err error) {
	allowed := next.room.bytes
	if next.room.bytes = min(allowed, len(next.body)+pageOverhead); len(next.body) > allowed {
		// A page that cannot end within a meter may be far larger than its room. No more is read ahead until that is repaid.
		next.room.bytes = len(next.body)
	}
	f.refund(p, room{allowed - next.room.bytes, next.room.borrowed})
	f.inFlight, f.priority.spent = f.inFlight-allowed, f.priority.spent+max(0, next.work)+callWork
	p.follow(next, allowed, err)
	if p.ended {
		f.streams--
	}
	f.place(p)
	f.fill()
	if p.awaited {
		f.signal.Notify()
	}
}

// take waits for a stream's next page, and reports whether there was one.
func (f *fetcher) take(p *pages) (next fetched, some bool, err error) {
	for {
		f.mu.Lock()
		some = len(p.arrived) > 0
		if some {
			next, p.arrived[0], p.arrived = p.arrived[0], fetched{}, p.arrived[1:]
		} else if err = p.failure; !p.ended && !p.fetching {
			f.demand(p)
		}
		settled := some || p.ended
		p.awaited = !settled
		f.mu.Unlock()
		if settled && !some && err == nil {
			return next, false, nil
		}
		if err := cmp.Or(f.answer.interrupted(), err); err != nil || settled {
			return next, some, err
		}
		if f.answer.calls.queued.Load() > 0 {
			f.answer.noteProgress()
		}
		f.answer.job.Aside(func() { f.signal.Wait(pollInterval) })
	}
}

// used gives back the memory of a page that has been read.
func (f *fetcher) used(p *pages, page *fetched) {
	page.keepExcess(f.answer, 0)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.refund(p, page.room)
	f.fill()
}

// close repays all that is borrowed, and starts no more calls.
func (f *fetcher) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closed = true
	f.answer.reader.shares.ahead.Give(admit.Nobody, int64(f.borrowed))
}
