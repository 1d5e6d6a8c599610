package query

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// wireVersion begins every request and page. docs/formats/query.md draws both.
const wireVersion = 7

// operation says what a store makes of the points that it scans.
type operation uint8

const (
	opReadings operation = iota
	opNewest
	opSumByMeter
	opSumOverall
	opLastOfSteps
	opChanges
	operations
)

func (op operation) stepped() bool { return op != opReadings && op != opNewest && op != opChanges }

// position is a place in the order of rows. The zero position is the beginning.
type position struct {
	meter string
	time  int64
}

// envelope is what a store reads of a message before it admits it.
type envelope struct {
	id uint64 // the same in each attempt of one call
	priority
	body []byte // a request
}

// class is a kind of call. A store admits each class separately, so that neither large answers nor a hanging cold store
// shut out the others. A labelled call reads only hot time, but also the labels, which are in the cold store. A list
// is a small call for many meters.
type class struct{ large, cold, labelled, list bool }

// needsBucket reports whether such a call may have to wait for the cold store.
func (c class) needsBucket() bool { return c.cold || c.labelled }

// These mark calls in an envelope, beside flagLarge and flagCold. A store that does not know one ignores it.
const flagLabelled, flagList = 1, 1 << 2

// priority is a call's class and its answer's work so far, which together decide its place in a store's queue.
type priority struct {
	class
	spent int64 // the work that all stores have done for the answer so far
}

// flag returns the bit if set is true.
func flag(set bool, bit int64) int64 {
	if set {
		return bit
	}
	return 0
}

// abandons reports whether the message withdraws the call with its id.
func (e envelope) abandons() bool { return len(e.body) == 0 }

func encodeEnvelope(id uint64, s priority) []byte {
	flags := flag(s.large, flagLarge) | flag(s.cold, flagCold) | flag(s.labelled, flagLabelled) | flag(s.list, flagList)
	return appendInts([]byte{wireVersion}, int64(id), flags, s.spent)
}

func decodeEnvelope(message []byte) (envelope, error) {
	p, err := newParser(message)
	if err != nil {
		return envelope{}, err
	}
	id, flags := uint64(p.Int()), p.Int()
	e := envelope{id: id, priority: priority{class{flags&flagLarge != 0, flags&flagCold != 0, flags&flagLabelled != 0, flags&flagList != 0}, max(0, p.Int())}}
	if p.Bad {
		return envelope{}, errMalformed
	}
	e.body = p.Rest
	return e, nil
}

// request asks for the page that starts at resume.
type request struct {
	op     operation
	sel    point.Selector
	steps  steps
	resume position
	// The page ends once it has pageBytes or has cost work. Its rows from the meter farFrom on are not needed soon, so there it ends at farBytes.
	pageBytes, work, farBytes int
	farFrom                   string
	// The page may leave out the rows that fail the sieve, except in the shared ids. If screen is set, few are expected to pass.
	sieve  sieve
	shared []point.KeyRange
	screen bool
	// inOrder is set once a page has had flagInOrder.
	inOrder bool
	// ownStart is sent as flagOwnStart.
	ownStart bool
	// large is copied from the envelope.
	large bool
	// wantsDoubts is sent as flagDoubts. A router of format 4 could not read them.
	wantsDoubts bool
	// watchZeros asks for flagNegativeZero.
	watchZeros bool
	// A request for changes chooses points by when they were posted, too. With lateOnly it leaves out those that came on time.
	posted   point.Span
	lateOnly bool
	// Its first page only says whether there are notices. With onlyNotices it is for a page of those.
	onlyNotices bool
	survey      *survey
}

// The flags of a page.
const (
	flagHot = 1 << iota // it read the hot tier
	flagCold
	flagShifted      // the group's tiers or fields no longer allow an exact answer, and the page has no rows
	flagInOrder      // it is a sum over meters that could not be made in any order, or a report that needs more than newest rows
	flagLarge        // it is a sum that a small page cannot make, and has no rows
	flagParts        // the request is for the parts of cold buckets
	flagWhole        // the request was for parts, and the page has a bucket that was stored whole
	flagNegativeZero // the request asks whether a value is -0, or the page may have added one up
	flagLateOnly     // the request is for the changes that came late
	flagFull         // the page ended because it had its bytes
	flagPending      // the page is not ready, and the call is to be repeated
	flagScreen       // the request's screen, or what the page suggests for it
	flagBackdated    // the router has the backdated scheme, or the page is shifted because it lacks that
	flagByBucket     // it is a report of energy that has given up the hours
	flagNotices      // the request is for changes, or notices remain to be fetched after the page
	flagOnlyNotices  // the request has onlyNotices
	flagOwnStart     // the request may begin at a bound that the group has from a shorter retention, or the page's retainedFrom is such a bound
	flagOlder        // the request is for parts, and reaches into time that an earlier release may have summarized
	flagDoubts       // the request has wantsDoubts, or the page has doubts
)

// page is a store's answer to a request.
type page struct {
	flags                   int64
	coldBelow, retainedFrom int64
	fields                  int64            // that the store knows of
	from                    int64            // where later requests may begin their range
	finalBelow              int64            // the group's floor, in a page of changes
	scanned, meters         int64            // rows read from the tiers, and of how many meters
	work, cores             int64            // what the page cost, and how many pages its store can work on at once
	took                    time.Duration    // on the store
	earliest, latest        int64            // among the times of those rows
	next                    position         // zero after the last page
	cuts                    []int64          // if any, the page has no rows, and the times between them are to be asked for apart
	notices                 []catalog.Notice // without Posted
	doubts                  []cluster.Doubt
	body                    []byte // runs of rows, as appendRows writes them
	kept                    int64  // about how many runs the body has; it is not sent
}

// last reports whether no page follows.
func (g *page) last() bool { return g.next.meter == "" && g.flags&flagLarge == 0 }

var errMalformed = rpc.Errorf(rpc.Failed, "a query message between nodes is malformed")

func appendInts(dst []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		dst = binary.AppendVarint(dst, n)
	}
	return dst
}

func appendText[T string | []byte](dst []byte, text T) []byte {
	return append(appendInts(dst, int64(len(text))), text...)
}

// parser reads what appendInts and appendText wrote.
type parser struct{ varint.Reader }

func newParser(message []byte) (parser, error) {
	if len(message) == 0 {
		return parser{}, errMalformed
	}
	if message[0] != wireVersion {
		return parser{}, rpc.Errorf(rpc.Unavailable, "a query message has version %d, but this node knows only %d", message[0], wireVersion)
	}
	return parser{varint.Reader{Rest: message[1:]}}, nil
}

// count reads the length of a list whose items take at least a byte each.
func (p *parser) count() int {
	n := p.Int()
	if n < 0 || n > int64(len(p.Rest)) {
		p.Fail()
		return 0
	}
	return int(n)
}

func (p *parser) text() []byte { return p.Take(p.count()) }

func (r *request) encode() []byte {
	flags := flag(r.inOrder, flagInOrder) | flag(r.sel.Parts, flagParts) | flag(r.watchZeros, flagNegativeZero) | flag(r.lateOnly, flagLateOnly) |
		flag(r.screen, flagScreen) | flag(r.sel.Backdated, flagBackdated) | flag(r.ownStart, flagOwnStart) | flag(r.op == opChanges, flagNotices) | flag(r.onlyNotices, flagOnlyNotices)
	flags |= flag(r.wantsDoubts, flagDoubts)
	out := appendInts(make([]byte, 0, 256), int64(r.op), int64(r.pageBytes), flags, int64(r.sel.Skip), r.sel.From, r.sel.To, r.resume.time)
	out = appendInts(out, r.posted.From, r.posted.To, int64(r.work), int64(r.farBytes))
	out = appendInts(r.sieve.append(appendText(out, r.farFrom)), int64(r.sel.Fields), int64(len(r.shared)))
	for _, keys := range r.shared {
		out = appendText(appendText(out, keys.Start), keys.End)
	}
	out = appendText(appendText(appendText(out, r.resume.meter), r.sel.Keys.Start), r.sel.Keys.End)
	out = appendInts(out, int64(len(r.sel.Meters)))
	for _, meter := range r.sel.Meters {
		out = appendText(out, meter)
	}
	out = appendSpans(out, r.sel.During)
	out = appendInts(out, r.steps.width, r.steps.offset, r.steps.lag, int64(len(r.steps.bounds)))
	return r.survey.append(appendInts(out, r.steps.bounds...))
}

func decodeRequest(body []byte) (*request, error) {
	p := parser{varint.Reader{Rest: body}}
	r := &request{op: operation(p.Int()), pageBytes: int(min(p.Int(), maxReportBytes))}
	flags := p.Int()
	r.inOrder, r.sel.Skip = flags&flagInOrder != 0, point.FieldSet(p.Int())
	r.sel.From, r.sel.To, r.resume.time = p.Int(), p.Int(), p.Int()
	r.posted.From, r.posted.To, r.lateOnly = p.Int(), p.Int(), flags&flagLateOnly != 0
	r.onlyNotices, r.wantsDoubts = flags&flagOnlyNotices != 0, flags&flagDoubts != 0
	r.work, r.farBytes, r.farFrom = int(min(p.Int(), largeWork)), int(p.Int()), string(p.text())
	r.sieve, r.screen, r.sel.Fields = p.sieve(), flags&flagScreen != 0, int(p.Int())
	for range p.count() {
		r.shared = append(r.shared, point.KeyRange{Start: string(p.text()), End: string(p.text())})
	}
	r.resume.meter, r.sel.Keys.Start, r.sel.Keys.End = string(p.text()), string(p.text()), string(p.text())
	for range p.count() {
		r.sel.Meters = append(r.sel.Meters, string(p.text()))
	}
	r.sel.During = p.spans()
	r.steps.width, r.steps.offset, r.steps.lag = p.Int(), p.Int(), p.Int()
	for range p.count() {
		r.steps.bounds = append(r.steps.bounds, p.Int())
	}
	if r.survey = p.survey(); p.Bad || len(p.Rest) > 0 || !r.valid() {
		return nil, errMalformed
	}
	r.sel.Newest, r.sel.Parts, r.sel.Backdated = r.op == opNewest && !r.inOrder, flags&flagParts != 0, flags&flagBackdated != 0
	if !r.survey.isReport() {
		r.pageBytes = min(r.pageBytes, maxPageBytes)
	}
	r.ownStart = flags&flagOwnStart != 0
	r.steps.parts, r.watchZeros = r.sel.Parts, flags&flagNegativeZero != 0
	return r, nil
}

// fields returns the number of fields in the rows.
func (r *request) fields() int { return (point.FirstFields(r.sel.Fields) &^ r.sel.Skip).Len() }

func (r *request) valid() bool {
	return 0 < r.sel.Fields && r.sel.Fields <= point.MaxFields && r.fields() > 0 && r.sieve.suits(r.op, r.fields()) &&
		r.op < operations && r.pageBytes > 0 && r.work > 0 && 0 <= r.sel.From && r.sel.From < r.sel.To && (r.op != opChanges || r.sel.Skip == 0) &&
		slices.IsSorted(r.sel.Meters) && !slices.Contains(r.sel.Meters, "") && slices.IsSorted(r.steps.bounds) &&
		len(slices.Compact(r.steps.bounds)) == len(r.steps.bounds) && (r.steps.lag == 0 || r.steps.lag > 0 && r.steps.width > 0) &&
		r.stepsAndSurveyFit()
}

func (g *page) encode() []byte {
	out := append(make([]byte, 0, len(g.next.meter)+len(g.body)+128), wireVersion)
	out = appendInts(out, g.flags|flag(len(g.doubts) > 0, flagDoubts), g.coldBelow, g.retainedFrom, g.finalBelow, g.scanned, g.meters, g.earliest, g.latest, g.next.time)
	out = appendInts(out, g.work, g.cores, int64(g.took), g.fields, g.from)
	out = appendInts(appendInts(appendText(out, g.next.meter), int64(len(g.cuts))), g.cuts...)
	out = appendInts(out, int64(len(g.notices)))
	for _, n := range g.notices {
		if n.Erased {
			n.End = n.Start
		}
		out = appendInts(appendText(appendText(out, n.Start), n.End), n.From, n.To)
		if n.Erased {
			out = appendInts(out, n.ColdBelow)
		}
	}
	if len(g.doubts) > 0 {
		out = appendDoubts(out, g.doubts)
	}
	return append(out, g.body...)
}

func decodePage(message []byte) (page, error) {
	p, err := newParser(message)
	if err != nil {
		return page{}, err
	}
	g := page{flags: p.Int(), coldBelow: p.Int(), retainedFrom: p.Int(), finalBelow: p.Int(), scanned: p.Int(), meters: p.Int()}
	g.earliest, g.latest, g.next.time = p.Int(), p.Int(), p.Int()
	g.work, g.cores, g.took, g.fields, g.from = p.Int(), p.Int(), time.Duration(p.Int()), p.Int(), p.Int()
	g.next.meter = string(p.text())
	for range p.count() {
		g.cuts = append(g.cuts, p.Int())
	}
	for range p.count() {
		n := catalog.Notice{Start: string(p.text()), End: string(p.text()), From: p.Int(), To: p.Int()}
		if n.Erased = n.Start != "" && n.End == n.Start; n.Erased {
			n.End, n.ColdBelow = point.MeterRange(n.Start).End, p.Int()
		}
		g.notices = append(g.notices, n)
	}
	if g.flags&flagDoubts != 0 {
		g.doubts, g.flags = p.doubts(), g.flags&^flagDoubts
	}
	g.body = p.Rest
	if p.Bad {
		return page{}, errMalformed
	}
	return g, nil
}
