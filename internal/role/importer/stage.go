package importer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/role/shelving"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

// A call is full once it has callBytes, or callHotPoints that are not cold. It then takes only the rest of its last bucket, so that no
// part of that can go cold by itself, and at most overfill times as much in all.
const callBytes, callHotPoints, overfill = 1 << 20, 32 << 10, 2

// Staged says what has become of a request's points. Rows of one meter and time count as one point.
type Staged struct {
	// Accepted counts the hot points that are durable, and Staged the cold ones that wait for the piece's commit.
	Accepted, Staged int64
	// AcceptedRows has the accepted points by their places in the strips or, for line protocol, by their lines.
	AcceptedRows []Rows
	accepted     []acceptedRun
	Refused      []strip.Refusal
	// Lines has the same refusals by line, with the lines that gave no point. It is only for line protocol.
	Lines []LineRefusal
	// NoRoom is set if some points are refused because a store can stage no more.
	NoRoom bool
}

// Retryable reports whether the request has to be sent again.
func (s *Staged) Retryable() bool {
	return slices.ContainsFunc(s.Refused, func(r strip.Refusal) bool { return r.Reason.Retryable() })
}

// The causes for which a router refuses points.
const (
	noScheme    = "no scheme covers that time, so nothing can be placed there"
	lacksScheme = "control has yet to get the schemes of that time back from the cold store or a former member's disk"
	inTheFuture = "the timestamp is ahead of cluster time by more than max-future"
	erased      = cold.ErasedCause + `, if it has consent (in the API, "restores")`
	notYetSure  = "this router is not yet sure of the scheme at that timestamp"
)

// causes has those for the outcomes that a leader gives.
var causes = [point.Outcomes]string{
	point.Invalid:      "the replicas cannot take such a point",
	point.Conflict:     "the meter has another value at that timestamp, or a delete has erased it; only a later replace changes that",
	point.TooOld:       cold.ExpiredCause,
	point.SchemeUnsure: "the replicas are not yet sure of the scheme at that timestamp",
	point.Unavailable:  "the replicas cannot store the point now, as while its time is going cold; it may or may not be stored",
	point.Overloaded:   "the replicas have more to do than they can",
}

// Stage takes points of a piece, as strips in order of meter and time. Sending the same ones again stages them once.
func (s *Service) Stage(id PieceID, strips []byte) (Staged, error) {
	edit, err := s.running(id.Edit)
	if err != nil {
		return Staged{}, err
	}
	s.keepPiece(id)
	seen, err := inspect(strips)
	if err != nil || seen.points == 0 {
		return Staged{}, err
	}
	d := &dealer{edit: edit, prefix: []byte(s.prefix), open: map[timeline.GroupID]*call{}}
	if err := s.chooseView(d, &seen); err != nil {
		return Staged{}, err
	}
	d.sel = point.Selector{Keys: seen.keys, From: max(seen.first, d.view.ImportsFrom()), To: min(seen.last, d.view.Newest()+int64(time.Hour)) + 1}
	d.bucket = int64(d.view.Settings.ColdBucket)
	buckets := point.Selector{Keys: seen.keys, From: point.AlignDown(d.sel.From, d.bucket), To: point.AlignDown(d.sel.To-1, d.bucket) + d.bucket}
	if d.layout, err = s.layoutOf(d.view, buckets); err != nil {
		return Staged{}, err
	}
	if d.view.Settings.ColdURL != "" {
		d.hotFrom = cold.DueBelow(&d.view.Settings, edit.Time)
	}
	if err := d.findErased(s.agent, strips); err != nil {
		return Staged{}, err
	}
	if err := strip.Each(strips, d.deal); err != nil {
		return Staged{}, err
	}
	request := xxhash.Sum64(strips)
	_ = sched.Parallel(s.agent.Runtime, len(d.calls), len(d.open), func(i int) error {
		c := d.calls[i]
		head := StageCall{PieceID: id, Part: xxhash.Sum64(c.strips) ^ request, Revision: d.view.Revision}
		if c.answer, c.err = order[StageAnswer](s, c.group, rpc.KindStage, stageTimeout, head.head(), c.strips); c.err == nil {
			s.agent.Remember(c.group, c.answer.Stamp)
			c.err = s.share(&head, c)
		}
		return nil
	})
	// Time may be cold within the hot retention, if that was lengthened. The next try then finds it prepared.
	if slices.ContainsFunc(d.calls, func(c *call) bool { return c.answer.Unprepared }) {
		return Staged{}, cmp.Or(s.Prepare(id.Edit, seen.sample), rpc.Errorf(rpc.Unavailable, "the cluster was not ready for points of that time; send them again"))
	}
	for _, c := range d.calls {
		if err := d.settle(c); err != nil {
			return Staged{}, err
		}
	}
	d.result.accepted, err = d.acceptedRuns()
	for _, run := range d.result.accepted {
		d.result.AcceptedRows = appendRows(d.result.AcceptedRows, run.rows)
	}
	return d.result, err
}

// contents is what a request's strips hold.
type contents struct {
	keys        point.KeyRange
	first, last int64
	fields      point.FieldSet
	points      int
	sample      []string
}

// inspect checks each strip, and their order.
func inspect(strips []byte) (c contents, _ error) {
	const samples = 1024
	var before strip.Strip
	codec, points, unsampled := new(strip.Codec), new(block.Columns), len(strips)
	c.first, c.last = math.MaxInt64, math.MinInt64
	err := strip.Each(strips, func(s *strip.Strip) error {
		if order := bytes.Compare(s.Meter, before.Meter); order < 0 || order == 0 && s.First <= before.Last {
			return errors.New("the strips are not in order of meter and time")
		}
		if c.points += s.Points(); c.points > MaxPoints {
			return fmt.Errorf("a request may have at most %d points", MaxPoints)
		}
		if unsampled += len(s.Chunk); unsampled >= len(strips)/samples {
			c.sample, unsampled = append(c.sample, string(s.Meter)), 0
		}
		c.first, c.last, c.fields, before = min(c.first, s.First), max(c.last, s.Last), c.fields|s.Fields, *s
		return codec.DecodeUntrusted(s, points)
	})
	if err != nil {
		return c, rpc.Errorf(rpc.Invalid, "%v; nothing was stored", err)
	} else if c.points > 0 {
		c.keys = point.KeyRange{Start: c.sample[0], End: point.MeterRange(string(before.Meter)).End}
	}
	return c, nil
}

// chooseView gives a dealer a view that can place the points, as far as any can.
func (s *Service) chooseView(d *dealer, seen *contents) error {
	view := s.agent.View()
	if seen.first < view.Clock.Time-int64(view.Settings.HotRetention) && seen.last >= view.RetainedFrom() && Backdatable(view.Timeline, seen.first) {
		if err := s.Prepare(d.edit.Number, seen.sample); err != nil {
			return err
		}
	}
	d.view, d.futureFrom = s.agent.View(), math.MaxInt64
	hasNewField := func() bool { return seen.fields&^point.FirstFields(len(d.view.Settings.Fields)) != 0 }
	if seen.last >= d.view.Horizon() || seen.first < d.view.RetainedFrom() || hasNewField() {
		s.agent.Bear(min(seen.last, d.view.Clock.Now()))
		// Only a view that control has just confirmed may refuse a point for good.
		view, err := s.agent.Fresh(viewTimeout)
		if err != nil {
			return err
		}
		d.view, d.futureFrom = view, view.Newest()+1
	}
	if hasNewField() {
		return rpc.Errorf(rpc.Invalid, "a strip has a field that the cluster lacks; nothing was stored")
	}
	return nil
}

// A dealer sorts one request's points into calls.
type dealer struct {
	edit       *cluster.Edit
	prefix     []byte
	view       *cluster.View
	futureFrom int64
	bucket     int64
	// hotFrom goes by the edit's own time, so that a request which is sent again falls into the same calls.
	hotFrom int64
	sel     point.Selector // holds all the points that can be placed
	layout  *layout
	erased  map[string][]point.Span

	// dealt counts the rows so far.
	dealt  int
	calls  []*call
	open   map[timeline.GroupID]*call
	result Staged

	codec  strip.Codec
	points block.Columns
}

type call struct {
	group  timeline.GroupID
	strips []byte
	// firstRows has the row of the request with which each strip begins.
	firstRows   []int
	points, hot int
	tail        strip.Tail
	shared      []sharedBucket
	answer      StageAnswer
	err         error
}

func (c *call) holds(calls int) bool {
	return len(c.strips) >= calls*callBytes || c.hot >= calls*callHotPoints
}

// findErased looks up the erased spans that no leader would keep the edit from filling. A replace outranks all earlier deletes, whether
// or not it has consent to undo them. And the groups of the backdated scheme lack the erasures that came before it.
func (d *dealer) findErased(agent *member.Agent, strips []byte) error {
	d.erased = map[string][]point.Span{}
	add := func(meter string, span point.Span) { d.erased[meter] = point.JoinSpans(append(d.erased[meter], span)) }
	var shelved shelving.Deletes
	rank, undone := d.edit.Version().Rank(), d.edit.Restores
	if !d.edit.Guarded {
		undone = rank
	}
	for e := range d.view.Edits.Deletes(undone) {
		span := point.Span{From: max(e.From, d.sel.From), To: e.To}
		if e.Number > rank {
			span.To = min(span.To, d.view.Timeline.Backdating().Until)
		}
		first, _ := slices.BinarySearch(e.Meters, d.sel.Keys.Start)
		for i := first; i < len(e.Meters) && e.Meters[i] < d.sel.Keys.End && !span.Empty(); i++ {
			add(e.Meters[i], span)
		}
		shelved.Add(e, span.Within(d.sel.From, d.sel.To))
	}
	if !shelved.Any() {
		return nil
	}
	return shelved.Search(agent, metersOf(strips), add)
}

// metersOf returns those of some strips that have been inspected.
func metersOf(strips []byte) (meters []string) {
	_ = strip.Each(strips, func(s *strip.Strip) error {
		if len(meters) == 0 || meters[len(meters)-1] != string(s.Meter) {
			meters = append(meters, string(s.Meter))
		}
		return nil
	})
	return meters
}

// A fate is what becomes of a meter's points up to and including the time last. They go to the partition, or else are refused.
type fate struct {
	last      int64
	partition *timeline.Span
	reason    point.Outcome
	cause     string
}

func (d *dealer) fateOf(meter []byte, time int64) fate {
	switch {
	case !bytes.HasPrefix(meter, d.prefix):
		return fate{last: math.MaxInt64, reason: point.Forbidden, cause: router.OutsidePrefix}
	case time < d.sel.From:
		return fate{last: d.sel.From - 1, reason: point.TooOld, cause: cold.ExpiredCause}
	case time >= d.futureFrom:
		return fate{last: math.MaxInt64, reason: point.Future, cause: inTheFuture}
	}
	end := d.futureFrom
	for _, span := range d.erased[string(meter)] {
		if span.Contains(time) {
			return fate{last: span.To - 1, reason: point.Conflict, cause: erased}
		} else if time < span.From {
			end = min(end, span.From)
		}
	}
	partitions := d.layout.of(meter)
	i := sort.Search(len(partitions), func(i int) bool { return partitions[i].Until > time })
	if i == len(partitions) {
		return d.layout.unplaced(end - 1)
	}
	p := &partitions[i]
	sure := p.Until
	if sure == timeline.Open {
		sure = d.view.Sure(d.view.Timeline.Partition(p.ID))
	}
	switch {
	case time < p.From:
		return d.layout.unplaced(min(end, p.From) - 1)
	case time >= sure:
		return fate{last: end - 1, reason: point.SchemeUnsure, cause: notYetSure}
	}
	return fate{last: min(end, sure) - 1, partition: p}
}

// deal adds a strip's points to the calls. One that goes to a single call and partition is not coded again.
func (d *dealer) deal(s *strip.Strip) error {
	firstRow := d.dealt + 1
	d.dealt += s.Points()
	if f, c := d.callFor(s.Meter, s.First); c != nil && s.Last <= f.last {
		d.count(c, s.Meter, f.partition, s.Points(), s.First, s.Last)
		s.Partition = uint32(f.partition.ID)
		c.strips, c.firstRows = s.Append(c.strips), append(c.firstRows, firstRow)
		return nil
	}
	if err := d.codec.Decode(s, &d.points); err != nil {
		return err
	}
	for from, to, times := 0, 0, d.points.Times; from < len(times); from = to {
		f, c := d.callFor(s.Meter, times[from])
		if to = sort.Search(len(times), func(i int) bool { return times[i] > f.last }); c == nil {
			d.result.Refused = append(d.result.Refused, strip.RefusalAt(s.Meter, times[from:to], f.reason, f.cause))
			continue
		}
		d.count(c, s.Meter, f.partition, to-from, times[from], times[to-1])
		d.points.Partition = uint32(f.partition.ID)
		c.strips, c.firstRows = d.codec.Append(c.strips, &d.points, from, to), append(c.firstRows, firstRow+from)
	}
	return nil
}

// callFor returns the fate of a meter's next points, and the call that is to take them unless they are refused.
func (d *dealer) callFor(meter []byte, time int64) (fate, *call) {
	f := d.fateOf(meter, time)
	if f.partition == nil {
		return f, nil
	}
	group := f.partition.Group
	switch c := d.open[group]; {
	case c != nil && !c.holds(1):
	case c != nil && !c.holds(overfill) && c.tail.Has(meter, time):
		f.last = min(f.last, c.tail.Last)
	default:
		d.open[group] = &call{group: group}
		d.calls = append(d.calls, d.open[group])
	}
	return f, d.open[group]
}

// count prepares a call for some points of a meter, which run from first to last.
func (d *dealer) count(c *call, meter []byte, p *timeline.Span, points int, first, last int64) {
	c.tail.Set(meter, last, d.bucket)
	d.noteShared(c, meter, p, first, last)
	if room := cap(c.strips) - len(c.strips); room < len(c.strips)/8 { // Doubling leaves less garbage than append's own growth.
		c.strips = slices.Grow(c.strips, len(c.strips))
	}
	if c.points += points; last >= d.hotFrom {
		c.hot += points
	}
}

// settle adds a call's outcomes to the result. It fails if the whole request has.
func (d *dealer) settle(c *call) error {
	outcomes, cause := c.answer.Outcomes, ""
	switch code := rpc.CodeOf(c.err); {
	case c.err == nil && len(outcomes) == 0:
		d.result.Accepted, d.result.Staged = d.result.Accepted+int64(c.points)-c.answer.Staged, d.result.Staged+c.answer.Staged
		return nil
	case c.err == nil && len(outcomes) != c.points:
		return rpc.Errorf(rpc.Failed, "group %d answered for %d of %d points", c.group, len(outcomes), c.points)
	case code == rpc.Conflict || code == rpc.Denied || code == rpc.NotFound:
		return c.err
	case code == rpc.Overloaded || code == rpc.NoRoom:
		d.result.NoRoom = d.result.NoRoom || code == rpc.NoRoom
		outcomes, cause = bytes.Repeat([]byte{byte(point.Overloaded)}, c.points), c.err.Error()
	case c.err != nil:
		outcomes, cause = bytes.Repeat([]byte{byte(point.Unavailable)}, c.points), c.err.Error()
	}
	if c.err == nil {
		d.result.Accepted, d.result.Staged = d.result.Accepted-c.answer.Staged, d.result.Staged+c.answer.Staged
	}
	return strip.Each(c.strips, func(s *strip.Strip) error {
		err := d.codec.Decode(s, &d.points)
		for times := d.points.Times; len(times) > 0 && err == nil; {
			outcome, run := point.Outcome(outcomes[0]), len(times)-len(bytes.TrimLeft(outcomes[:len(times)], string(outcomes[:1])))
			if outcome.Accepted() {
				d.result.Accepted += int64(run)
			} else {
				d.result.Refused = append(d.result.Refused, strip.RefusalAt(s.Meter, times[:run], outcome, cmp.Or(cause, causes[outcome])))
			}
			times, outcomes = times[run:], outcomes[run:]
		}
		return err
	})
}
