package summary

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/seam/buffer"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// A request costs a store as much as reading a few hundred kB, and waits for tens of milliseconds. So a reader first plans which
// pages it needs from all its files, joins those that lie close, and then fetches them side by side.

// maxLoad ends the joining of pages, so that a long run of them is still fetched side by side.
const maxLoad = 1 << 20

// ReadAhead says how a reader fetches pages.
type ReadAhead struct {
	// Bytes is how much it may hold. Up to Gap unwanted bytes are read to join two requests.
	Bytes, Gap int64
	// Start begins some reads of about so many bytes in all. They may run in any order and on any tasks, and must have ended when wait
	// returns, which is called once at most, on the reader's task.
	Start func(reads int, bytes int64, read func(i int) error) (wait func() error)
}

// OnDemand returns a ReadAhead that makes each batch of reads only when it is needed, as a block's scan does.
func OnDemand(ahead block.ReadAhead) ReadAhead {
	return ReadAhead{ahead.Most, ahead.Gap, func(reads int, _ int64, read func(int) error) func() error {
		return func() error { return ahead.Run(reads, read) }
	}}
}

// use says why a page is read.
type use uint8

const (
	// plainly is for a page whose rows are wanted.
	plainly use = iota
	// A check reads both levels of a tile that has two.
	besideHours
	besideBuckets
)

type wantedPage struct {
	span
	use use
}

// load is one request: some pages of a file, with any bytes between them.
type load struct {
	*view
	span
	pages []wantedPage
	first string // no meter of its pages lies below this

	// flight is set while other tasks may be filling in the rest.
	flight *flight
	// Once it has been fetched, records has its selected chunks in order of meter and then of time. They lie in the buffer.
	records []record
	buffer  *[]byte
	// listed is the memory of the records. For short chunks that is several times their own.
	listed int64
	// expected is the memory that its scan has set aside for it while it is on its way.
	expected int64
}

// recordBytes is the size of a record.
const recordBytes = 56

type record struct {
	meter, chunk []byte
	use          use
}

// fetcher makes the requests of one scan or sum.
type fetcher struct {
	ReadAhead
	stopped func() error // may be nil
	joinTo  int64        // the size beyond which no load grows by joining
}

// join appends a load to a queue, or adds its pages to the last one.
func (f *fetcher) join(queue []*load, next load) []*load {
	if len(next.pages) == 0 {
		return queue
	}
	start, end := next.pages[0].offset, next.pages[len(next.pages)-1].end()
	if len(queue) > 0 {
		if last := queue[len(queue)-1]; last.view == next.view && start >= last.end() && start-last.end() <= f.Gap && end-last.offset <= f.joinTo {
			last.pages, last.size = append(last.pages, next.pages...), end-last.offset
			return queue
		}
	}
	next.span = span{start, end - start}
	return append(queue, new(next))
}

// flight is some jobs that run side by side. One failure is enough, since they mostly have one cause, so no job starts after it.
type flight struct {
	ended atomic.Bool
	wait  func() error
	loads []*load // that they fetch, if any
}

func (f *fetcher) begin(jobs int, bytes int64, job func(i int) error) *flight {
	fl := &flight{wait: func() error { return nil }}
	if jobs > 0 {
		fl.wait = f.Start(jobs, bytes, func(i int) error {
			if fl.ended.Load() {
				return nil
			}
			if err := job(i); err != nil && !fl.ended.Swap(true) {
				return err
			}
			return nil
		})
	}
	return fl
}

// await waits for a flight, unless its rows are no longer wanted. After a failure its loads must be left alone.
func (f *fetcher) await(fl *flight) (err error) {
	if f.stopped != nil {
		err = f.stopped()
	}
	if err == nil {
		err = fl.wait()
	}
	for i := 0; i < len(fl.loads) && err == nil; i++ {
		fl.loads[i].flight = nil
	}
	fl.ended.Store(true)
	return err
}

// run is for jobs that read little.
func (f *fetcher) run(jobs int, job func(i int) error) error { return f.await(f.begin(jobs, 0, job)) }

// A reader keeps its read-ahead in so many flights, so that the later ones arrive while it decodes the first.
const flights = 3

// launch begins to fetch the chunks of some loads.
func (f *fetcher) launch(loads []*load) *flight {
	var due []*load
	var size int64
	for _, l := range loads {
		if !l.takeKept() {
			due, size = append(due, l), size+l.size
		}
	}
	fl := f.begin(len(due), size, func(i int) error { return due[i].fetchChunks() })
	fl.loads = loads
	for _, l := range loads {
		l.flight = fl
	}
	return fl
}

// abandon lets go of some loads. It does not wait for those that are on their way.
func abandon(loads []*load) {
	for _, l := range loads {
		if l.flight != nil {
			l.flight.ended.Store(true)
		} else {
			l.release()
		}
	}
}

func (f *fetcher) open(sources []Source) ([]*File, error) {
	files := make([]*File, len(sources))
	return files, f.run(len(sources), func(i int) (err error) {
		files[i], err = sources[i]()
		return err
	})
}

var buffers buffer.Pool

// slackBytes after a chunk spare its decoder a copy.
const slackBytes = 16

// read fetches the load into its buffer, and shows each page's payload to visit.
func (l *load) read(visit func(page wantedPage, payload []byte) bool) error {
	l.buffer = buffers.Get(int(l.size) + slackBytes)
	if err := l.file.read((*l.buffer)[:l.size], l.offset); err != nil {
		return err
	}
	for _, page := range l.pages {
		payload, err := block.CheckedPayload((*l.buffer)[page.offset-l.offset:][:page.size], page.offset+l.file.salt)
		if err == nil && !visit(page, payload) {
			err = errMalformed
		}
		if err != nil {
			return l.file.damaged(page.offset, err)
		}
	}
	return nil
}

func (l *load) release() {
	if l.buffer != nil {
		buffers.Put(l.buffer)
	}
	l.buffer, l.records = nil, nil
}

// readChunk returns a page's next chunk, and its meter in the memory of the one before.
func readChunk(r *varint.Reader, before []byte) (meter, chunk []byte) {
	meter = readID(r, before, before)
	return meter, r.Take(r.Below(len(r.Rest)))
}

// recordList collects the selected chunks of a load, which have so many bytes.
type recordList struct {
	records []record
	ids     []byte
	bytes   int
}

func (r *recordList) add(meter, chunk []byte, use use) {
	r.ids = append(r.ids, meter...)
	r.records, r.bytes = append(r.records, record{r.ids[len(r.ids)-len(meter):], chunk, use}), r.bytes+len(chunk)
}

// fetchChunks fills the load's records.
func (l *load) fetchChunks() error {
	if done, err := l.fetchShared(); done {
		return err
	}
	var found recordList
	var meter, chunk []byte
	err := l.read(func(page wantedPage, payload []byte) bool {
		r, listed := varint.Reader{Rest: payload}, l.sel.Meters
		for meter = meter[:0]; len(r.Rest) > 0; {
			meter, chunk = readChunk(&r, meter)
			listed = listedFrom(listed, meter)
			if len(listed) > 0 && listed[0] == string(meter) || len(l.sel.Meters) == 0 && l.sel.Keys.Contains(meter) {
				found.add(meter, chunk, page.use)
			}
		}
		return !r.Bad
	})
	if err != nil {
		l.release()
		return err
	}
	l.take(&found)
	return nil
}

// take gives the load its records, in a buffer that has little else.
func (l *load) take(found *recordList) {
	if found.bytes == 0 {
		l.release()
		return
	}
	l.records, l.listed = found.records, int64(cap(found.records)*recordBytes+cap(found.ids))
	slices.SortStableFunc(l.records, func(a, b record) int { return bytes.Compare(a.meter, b.meter) })
	size := found.bytes + slackBytes
	if l.buffer != nil && buffer.Size(size) >= len(*l.buffer) {
		return
	}
	smaller := buffers.Get(size)
	room := *smaller
	for i := range l.records {
		n := copy(room, l.records[i].chunk)
		l.records[i].chunk, room = room[:n], room[n:]
	}
	if l.buffer != nil {
		buffers.Put(l.buffer)
	}
	l.buffer = smaller
}

// held returns about the memory of a load that has been fetched.
func (l *load) held() int64 {
	if l.buffer == nil {
		return 0
	}
	return int64(len(*l.buffer)) + l.listed
}

// batches yields the loads in groups that each have at most so many bytes, or are one load.
func batches(loads []*load, bytes int64) func(yield func([]*load) bool) {
	return func(yield func([]*load) bool) {
		for n := 0; len(loads) > 0; loads = loads[n:] {
			size := loads[0].size
			for n = 1; n < len(loads) && size+loads[n].size <= bytes; n++ {
				size += loads[n].size
			}
			if !yield(loads[:n]) {
				return
			}
		}
	}
}

// list is a page of entries that a view needs.
type list struct {
	*view
	span
	entries []byte // nil until it has been fetched
}

// fetchLists fills in the entries of the lists, from the cache where it has them.
func (f *fetcher) fetchLists(lists []*list) error {
	var loads []*load
	owners := map[*load][]*list{}
	for _, l := range lists {
		if l.entries = l.file.keptList(l.span); l.entries == nil {
			loads = f.join(loads, load{view: l.view, pages: []wantedPage{{span: l.span}}})
			owners[loads[len(loads)-1]] = append(owners[loads[len(loads)-1]], l)
		}
	}
	for batch := range batches(loads, f.Bytes) {
		err := f.run(len(batch), func(i int) error {
			waiting := owners[batch[i]]
			defer batch[i].release()
			return batch[i].read(func(page wantedPage, payload []byte) bool {
				waiting[0].entries, waiting = batch[i].file.keepList(page.span, payload), waiting[1:]
				return true
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// view is a file as one selector sees it.
type view struct {
	file *File
	sel  *point.Selector
	// hourly is set if the tiles' hours give the same answer as their buckets, and checking if both are wanted.
	hourly, checking bool
	// shared is set if it reads the Cache's stretches.
	shared bool
}

func newView(f *File, sel *point.Selector) *view {
	return &view{file: f, sel: sel, hourly: (!sel.Flows || f.Unjoined&^sel.Skip == 0) && f.hoursServe(sel), shared: f.isSharedBy(sel)}
}

// leaves appends those that may have a selected meter.
func (v *view) leaves(lists []*list) ([]*list, error) {
	err := v.file.eachEntry(v.file.leaves, v.sel, func(_ *entry, leaf *pages) { lists = append(lists, &list{view: v, span: leaf.tail}) })
	return lists, err
}

// slabs returns those of an entry's slabs that have some of the selected time, and their bytes.
func (v *view) slabs(p *pages) (wanted []wantedPage, size int64) {
	f := v.file
	startOf := func(page slabPage) int64 { return (f.From/f.Slab + page.slab) * f.Slab }
	for _, page := range p.slabs {
		superseded := v.sel.Newest && page.slab < p.settled && min(startOf(p.slabs[len(p.slabs)-1])+f.Slab, f.To) <= v.sel.To
		if !superseded && v.sel.Overlaps(startOf(page), startOf(page)+f.Slab) {
			wanted, size = append(wanted, wantedPage{span: page.span}), size+page.size
		}
	}
	return wanted, size
}

// planTiles appends the loads of the tiles in a leaf that has been fetched.
func (f *fetcher) planTiles(queue []*load, leaf *list) ([]*load, error) {
	err := leaf.file.eachEntry(leaf.entries, leaf.sel, func(tile *entry, p *pages) {
		wanted, size := leaf.slabs(p)
		switch {
		case p.tail.size == 0:
		case leaf.checking:
			for i := range wanted {
				wanted[i].use = besideHours
			}
			wanted = append(wanted, wantedPage{p.tail, besideBuckets})
		case leaf.hourly && p.tail.size < size:
			wanted = []wantedPage{{span: p.tail}}
		}
		if next := (load{view: leaf.view, pages: wanted, first: string(tile.first)}); len(wanted) == 1 && leaf.shared {
			queue = joinByStretch(queue, next)
		} else {
			queue = f.join(queue, next)
		}
	})
	return queue, err
}
