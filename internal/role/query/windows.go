package query

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"time"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/windows"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// A question about a fleet mostly computes something from each meter's recent points, and keeps little of it. Sending the points to a
// router costs more than all the rest. So in a report of windows, a store evaluates each meter that no other group had during the
// range, and sends its samples, or only the tallies of its groups. Of any other meter it sends its part of each window, and the router joins those.

const (
	// maxWindows bounds the windows of a plan, and maxWindowPoints the points of one meter in all of them, which are held at once.
	maxWindows, maxWindowPoints = 1 << 14, 1 << 18
	// windowPointBytes is what each of those takes, in lists that grow by doubling.
	windowPointBytes = 40
	// maxNoteBytes bounds what a page has of one meter, whose labels may have changed thousands of times.
	maxNoteBytes = 4 << 20
	// maxOverlap bounds how many windows may add up one point, and so the work between two pauses.
	maxOverlap = 64
)

var (
	errColdWindows = rpc.Errorf(rpc.Invalid, "the windows reach into cold time")
	errManyPoints  = rpc.Errorf(rpc.Invalid, "a meter has more than %d points in the windows", maxWindowPoints)
)

// windowing is the part of a survey that a report of windows has.
type windowing struct {
	plan.Windows
	// groupLabels is how many of the survey's labels in by make a group. The others only tell a meter's series apart.
	groupLabels int
}

func (r *Reader) windows(ctx context.Context, p plan.Plan, w plan.Windows) (*Answer, error) {
	s := &survey{report: reportOfWindows, byMeter: p.ByMeter, windowing: &windowing{w, len(p.By)}}
	if !s.windowing.isSound() {
		return nil, rpc.Errorf(rpc.Invalid, "the windows are too many, overlap too much, or lie outside the times that can be stored")
	}
	p.From, p.To, p.Skip = w.First-int64(w.Reach)+1, w.End(w.Count-1)+1, plan.Only(w.Field)
	if r.MayBeCold(p.From) {
		return nil, errColdWindows
	}
	how := program{op: opSumByMeter, group: plan.Group{By: slices.Concat(p.By, w.Apart)}, survey: s}
	if w.Count == 1 && w.Function.TakesLastPoint() {
		how.op = opNewest
	}
	a, err := r.open(ctx, p, how)
	if err != nil {
		return nil, err
	}
	if a.By = p.By; a.Widened {
		a.Close()
		return nil, errColdWindows
	}
	return a, nil
}

func (w *windowing) isSound() bool { return CanEvaluate(w.Windows) && w.groupLabels >= 0 }

// CanEvaluate reports whether windows are within the limits of a plan.
func CanEvaluate(w plan.Windows) bool {
	const farthest = math.MaxInt64 / 2
	step, reach := int64(w.Step), int64(w.Reach)
	switch {
	case w.Count < 1 || w.Count > maxWindows || w.First < 0 || w.First > farthest || reach <= 0 || reach > farthest:
		return false
	case w.Count > 1 && (step <= 0 || step > farthest/int64(w.Count)):
		return false
	case w.Count > maxOverlap && !w.Function.TakesLastPoint() && reach/step > maxOverlap:
		return false
	}
	isRank := 0 <= w.Across.Rank && w.Across.Rank <= 1
	return step >= 0 && isRank && w.Function < plan.Functions && w.Across.Kind < plan.AggregateKinds
}

func appendFloat(dst []byte, f float64) []byte {
	return binary.LittleEndian.AppendUint64(dst, math.Float64bits(f))
}

func (p *parser) float() float64 {
	if len(p.Rest) < 8 {
		p.Fail()
		return 0
	}
	return math.Float64frombits(binary.LittleEndian.Uint64(p.Take(8)))
}

func (w *windowing) append(dst []byte) []byte {
	dst = appendInts(dst, w.First, int64(w.Count), int64(w.Step), int64(w.Reach), int64(w.Function), int64(w.Across.Kind), int64(w.groupLabels), int64(w.Best))
	dst = appendInts(dst, int64(len(w.Then)))
	for _, o := range w.Then {
		dst = appendFloat(appendInts(dst, int64(o.Operator), flag(o.Swapped, 1), flag(o.Flag, 1)), o.Constant)
	}
	return dst
}

func (p *parser) windowing() *windowing {
	w := new(windowing)
	w.First, w.Count, w.Step, w.Reach = p.Int(), int(p.Int()), time.Duration(p.Int()), time.Duration(p.Int())
	w.Function, w.Across.Kind, w.groupLabels = plan.Function(p.Int()), plan.AggregateKind(p.Int()), int(p.Int())
	w.Best = int(p.Int())
	for range p.count() {
		w.Then = append(w.Then, plan.Operation{Operator: plan.Operator(p.Int()), Swapped: p.Int() != 0, Flag: p.Int() != 0, Constant: p.float()})
	}
	return w
}

// sampleCell is a cell of a report of windows. Its steps are the windows' numbers.
type sampleCell struct{ windows.Tally }

const sampleCellBytes = int(unsafe.Sizeof(sampleCell{}))

var windowNumbers = steps{width: 1}

func (c *sampleCell) empty() bool                { return c.IsEmpty() }
func (c *sampleCell) appendTo(dst []byte) []byte { return c.Append(dst) }
func (c *sampleCell) addFrom(p *parser)          { c.Join(&p.Reader) }

// An evaluator takes the samples of whole meters, on a store or on a router.
type evaluator struct {
	*windowing
	splitsGroups bool // by further labels
	// cells is nil in a report by meter.
	cells *grid[sampleCell, *sampleCell]
	// samples are those of the series in hand.
	samples []windows.Sample
	// note has the samples of the meter in hand, in a report by meter.
	note []byte
	// leaders is set if only the best samples are wanted.
	leaders *windows.Leaders
	// waiting are samples on their way to the cells of a large grid. hashes has those of their tiles, and texts their names and meters.
	waiting []waitingSample
	hashes  []uint64
	texts   []byte
}

type waitingSample struct {
	value float64
	place int // in its tile
	// Its tile's name ends here in the texts, and then its meter.
	nameEnd, meterEnd int
}

func newEvaluator(s *survey) *evaluator {
	e := &evaluator{windowing: s.windowing, splitsGroups: len(s.by) > s.windowing.groupLabels}
	if !s.byMeter {
		e.cells = newGrid[sampleCell](point.Span{To: int64(e.Count)}, &windowNumbers, sampleCellBytes)
		e.cells.skipCell = func(p *parser) { windows.Skip(&p.Reader) }
	} else if e.Best != 0 {
		e.leaders = windows.NewLeaders(e.Best, e.Count)
	}
	return e
}

// keep takes the samples of one series.
func (e *evaluator) keep(meter, key []byte) {
	if e.leaders != nil {
		e.samples = e.leaders.Sift(meter, e.samples)
	}
	switch {
	case len(e.samples) == 0:
	case e.cells == nil:
		e.note = appendInts(appendText(e.note, key), int64(len(e.samples)))
		previous := 0
		for _, s := range e.samples {
			e.note, previous = appendFloat(binary.AppendUvarint(e.note, uint64(s.Window-previous)), s.Value), s.Window
		}
	case len(e.samples) == 1 && e.cells.isLarge():
		e.wait(e.groupOf(key), meter, e.samples[0])
	default:
		key = e.groupOf(key)
		for _, s := range e.samples {
			cell, _ := e.cells.at(key, int64(s.Window))
			e.tally(cell, s.Value, meter)
		}
	}
}

func (e *evaluator) tally(cell *sampleCell, sample float64, meter []byte) {
	if cell.Add(e.Across.Kind, sample, meter); e.Across.Kind == plan.Quantile {
		e.cells.grow(windows.SampleBytes)
	}
}

// wait holds a sample back until the cells of several can be fetched together.
func (e *evaluator) wait(key, meter []byte, s windows.Sample) {
	tile, place := uint64(s.Window/tileSteps), s.Window%tileSteps
	e.texts = binary.BigEndian.AppendUint64(append(e.texts, key...), tile)
	nameEnd := len(e.texts)
	if s.Value == 0 { // Only then does the meter matter.
		e.texts = append(e.texts, meter...)
	}
	e.waiting, e.hashes = append(e.waiting, waitingSample{s.Value, place, nameEnd, len(e.texts)}), append(e.hashes, hashOfTile(key, tile))
	if len(e.waiting) == warmNames {
		e.flush()
	}
}

// flush puts the samples that wait into their cells.
func (e *evaluator) flush() {
	if len(e.waiting) == 0 {
		return
	}
	e.cells.warmth += e.cells.warm(e.hashes)
	start := 0
	for i, s := range e.waiting {
		tile := e.cells.named(e.texts[start:s.nameEnd], e.hashes[i])
		e.tally(&tile[s.place], s.value, e.texts[s.nameEnd:s.meterEnd])
		start = s.meterEnd
	}
	e.waiting, e.hashes, e.texts = e.waiting[:0], e.hashes[:0], e.texts[:0]
}

// groupOf returns the part of a series' key that makes its group.
func (e *evaluator) groupOf(key []byte) []byte {
	if !e.splitsGroups {
		return key
	}
	end := 0
	for range e.groupLabels {
		end += bytes.IndexByte(key[end:], valueEnd) + 1
	}
	return key[:end]
}

// windowBooks is a router's state while it gathers a report of windows.
type windowBooks struct {
	*evaluator
	// partials are what the groups have sent of the meter in hand, if it lay in several.
	partials []keyedPartial
	// unread is what is left of the samples of the meter in hand, and out has those of one series.
	unread parser
	out    Rows
}

type keyedPartial struct {
	windows.Partial
	key []byte
}

// gatherWindows prepares the answer for a report of windows.
func (a *Answer) gatherWindows(s *survey) {
	b := &windowBooks{evaluator: newEvaluator(s)}
	nextSeries := cursor(b.nextSeries)
	a.gatherer = &gatherer{
		answer: a, addCells: func(p *parser) error { return b.addCells(p, a.gatherer.grant) }, addNote: b.addNote, memory: b.memory, rows: b.groups,
		endMeter: func(meter []byte) (cursor, error) { return nextSeries, b.endMeter(meter) },
	}
}

func (b *windowBooks) memory() int {
	bytes := cap(b.partials) * int(unsafe.Sizeof(keyedPartial{}))
	if b.cells != nil {
		bytes += b.cells.memory
	}
	return bytes
}

func (b *windowBooks) addCells(p *parser, grant func() error) error {
	switch {
	case len(p.Rest) == 0:
		return nil
	case b.cells == nil:
		return errMalformed
	case b.Across.Kind == plan.Quantile:
		b.cells.grow(len(p.Rest) * windows.SampleBytes / 8)
	}
	return b.cells.addTiles(p, grant)
}

func (b *windowBooks) addNote(kind byte, note *parser) error {
	if kind == noteOfSamples {
		b.unread = *note
		return nil
	}
	for len(note.Rest) > 0 {
		key := note.text()
		b.partials = append(b.partials, keyedPartial{windows.ReadPartial(&note.Reader, &b.Windows), key})
	}
	if note.Bad || kind != noteOfPartials {
		return errMalformed
	}
	return nil
}

// endMeter makes the samples of a meter of which the groups have sent partials.
func (b *windowBooks) endMeter(meter []byte) (err error) {
	if b.out.Meter = meter; len(b.partials) == 0 {
		return nil
	}
	partials := b.partials
	if b.Function == plan.Current {
		slices.SortFunc(partials, func(x, y keyedPartial) int { return cmp.Or(x.Window-y.Window, cmp.Compare(y.Time, x.Time)) })
		partials = slices.CompactFunc(partials, func(x, y keyedPartial) bool { return x.Window == y.Window })
		partials = slices.DeleteFunc(partials, func(p keyedPartial) bool { return p.Count == 0 })
	}
	slices.SortFunc(partials, func(x, y keyedPartial) int { return cmp.Or(bytes.Compare(x.key, y.key), x.Window-y.Window) })
	b.note, b.samples = b.note[:0], b.samples[:0]
	for i := 0; i < len(partials) && err == nil; i++ {
		p := &partials[i]
		endsSeries := i+1 == len(partials) || !bytes.Equal(p.key, partials[i+1].key)
		if !endsSeries && partials[i+1].Window == p.Window {
			err = partials[i+1].Join(p.Partial, b.Function)
		} else if b.samples, err = p.Finish(b.samples, &b.Windows); endsSeries {
			b.keep(meter, p.key)
			b.samples = b.samples[:0]
		}
	}
	b.partials, b.unread.Rest = b.partials[:0], b.note
	return blameWindow(meter, err)
}

// blameWindow makes a failure of the arithmetic a refusal, after which PromQL evaluates the points.
func blameWindow(meter []byte, err error) error {
	if err == nil {
		return nil
	}
	return rpc.Errorf(rpc.Invalid, "meter %q: %v", meter, err)
}

// nextSeries is the cursor over the series of the meter in hand.
func (b *windowBooks) nextSeries() (*Rows, error) {
	p, out := &b.unread, &b.out
	if len(p.Rest) == 0 {
		return nil, nil
	}
	out.Labels, out.Times, out.Samples = p.text(), out.Times[:0], out.Samples[:0]
	window := 0
	for range p.count() {
		window += p.Below(b.Count - window)
		out.Times, out.Samples = append(out.Times, b.End(window)), append(out.Samples, p.float())
	}
	if p.Bad || len(out.Times) == 0 {
		return nil, errMalformed
	}
	return out, nil
}

// groups returns the rows of the cells.
func (b *windowBooks) groups() cursor {
	if b.cells == nil {
		return noRows
	}
	b.flush()
	begin := func(r *Rows, key []byte) { r.Labels, r.Times, r.Samples = key, r.Times[:0], r.Samples[:0] }
	return b.cells.rows(begin, func(r *Rows, c *sampleCell, window point.Span) {
		r.Times, r.Samples = append(r.Times, b.End(int(window.From))), append(r.Samples, c.Result(b.Across.Rank))
	})
}
