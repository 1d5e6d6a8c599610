package trial

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// The end of the second prefix is no UTF-8.
var fedPrefixes = []string{"a", "甲县", "甲市"}

const fedBucket = int64(5 * time.Second)

// A fedSite is a small cluster whose changes are followed. Its first host is control and the router.
type fedSite struct {
	*gateway
	settings cluster.Settings
	meters   []string
	// sent has every point that was offered. edited has the buckets that an import or a replace was sent into, or a delete has cut.
	sent   []rowKey
	edited map[rowKey]bool
	// late has the buckets into which a point was written that was past the late window by the time of its answer.
	late    map[rowKey]bool
	deletes []point.Selector
	edits   int
}

func inFedSite(t *testing.T, seed uint64, change func(*sim.World, *cluster.Settings), script func(*fedSite)) {
	shut := func() {}
	err := sim.Run(seed, func(w *sim.World) {
		s, f := newSite(w, nil), &fedSite{settings: cluster.DefaultSettings(), edited: map[rowKey]bool{}, late: map[rowKey]bool{}}
		f.settings.LateWindow, f.settings.HotRetention, f.settings.MaxAge = 4*time.Second, 30*time.Second, 30*time.Second
		f.settings.ColdBucket, f.settings.ColdURL, f.settings.Autopilot = time.Duration(fedBucket), posterURL, false
		change(w, &f.settings)
		s.control = []string{s.addHost("", cluster.Control, cluster.Router).Addr}
		for _, prefix := range fedPrefixes {
			s.addHost("", cluster.Store)
			f.meters = append(f.meters, prefix+"0", prefix+"1", prefix+"2")
		}
		s.form(f.settings, []string{f.meters[1]}, time.Minute)
		s.await("settling", time.Minute, s.whole)
		f.gateway, shut = openGateway(s, s.hosts[0])
		script(f)
	})
	if shut(); err != nil {
		t.Errorf("seed %d: %v", seed, err)
	}
}

func (f *fedSite) lines(fields string, points []rowKey) (body []byte) {
	for _, p := range points {
		body = fmt.Appendf(body, "r,meter=%s %s %d\n", p.meter, fields, p.time)
	}
	f.sent = append(f.sent, points...)
	return body
}

// attempt makes a call on the router. It may be refused or fail in any way, since a read says in the end what the cluster has.
func (f *fedSite) attempt(call func(h *host) error) {
	_ = f.ask(f.hosts[0], func() error { return call(f.hosts[0]) })
}

func (f *fedSite) write(fields string, points ...rowKey) {
	f.attempt(func(h *host) error {
		h.router.Write(f.lines(fields, points), time.Nanosecond)
		return nil
	})
	for _, p := range points {
		if p.time < f.ago(f.settings.LateWindow) {
			f.late[bucketOfRow(p)] = true
		}
	}
}

func (f *fedSite) begin(h *host, request cluster.EditRequest) (uint64, error) {
	f.edits++
	request.RequestID = fmt.Sprint(f.edits)
	return h.node.Edits.Begin(request)
}

func (f *fedSite) load(kind cluster.EditKind, fields string, points ...rowKey) {
	for _, p := range points {
		f.edited[bucketOfRow(p)] = true
	}
	f.attempt(func(h *host) error {
		request := cluster.EditRequest{Kind: kind}
		if kind == cluster.EditReplace {
			request.Restores = point.MaxEdit
		}
		number, err := f.begin(h, request)
		if err != nil {
			return err
		}
		staged, err := h.importer.StageLines(importer.PieceID{Edit: number}, f.lines(fields, points), time.Nanosecond)
		for end := (importer.Committed{}); err == nil && !end.Done && !end.Lost; {
			end, err = h.importer.Commit(importer.PieceID{Edit: number}, staged.Staged, true)
		}
		return err
	})
}

func (f *fedSite) erase(sel point.Selector) {
	f.deletes = append(f.deletes, sel)
	for _, meter := range sel.Meters {
		for _, bound := range []int64{sel.From, sel.To} {
			if bound%fedBucket != 0 {
				f.edited[bucketOfRow(rowKey{meter, bound})] = true
			}
		}
	}
	f.attempt(func(h *host) error {
		_, err := f.begin(h, cluster.EditRequest{Kind: cluster.EditDelete, Meters: sel.Meters, From: sel.From, To: sel.To})
		return err
	})
}

func bucketOfRow(row rowKey) rowKey { return rowKey{row.meter, point.AlignDown(row.time, fedBucket)} }

func selects(sel point.Selector, row rowKey) bool {
	return slices.Contains(sel.Meters, row.meter) && sel.From <= row.time && row.time < sel.To
}

func (f *fedSite) sentIn(sel point.Selector) (points []rowKey) {
	for _, p := range f.sent {
		if selects(sel, p) && !slices.Contains(points, p) {
			points = append(points, p)
		}
	}
	return points
}

func (f *fedSite) newConsumer(feed client.Feed, table rowTable) *tableConsumer {
	mayDrop := func(r client.Range, row rowKey) bool {
		changed := f.edited[bucketOfRow(row)] || f.late[bucketOfRow(row)] && f.isShared(row)
		return !r.Erased && changed || slices.ContainsFunc(f.deletes, func(sel point.Selector) bool { return selects(sel, row) })
	}
	return &tableConsumer{Feed: feed, table: table, at: client.Cursor{From: time.Unix(0, f.final())}, mayDrop: mayDrop}
}

// isShared reports whether a move has divided a row's bucket between two groups. A late row has a consumer read such a bucket afresh.
func (f *fedSite) isShared(row rowKey) bool {
	line, meter, start := f.hosts[0].node.Agent.View().Timeline, []byte(row.meter), bucketOfRow(row).time
	last := line.Place(meter, start+fedBucket-1)
	for p := last; p != nil && p.Group == last.Group; p = line.Place(meter, p.From-1) {
		if p.From <= start {
			return false
		}
	}
	return true
}

func (f *fedSite) ago(age time.Duration) int64 { return f.Now() - int64(age) }

// final returns a time up to which the feed is final.
func (f *fedSite) final() int64 { return f.ago(f.settings.LateWindow + time.Second) }

// catchUp gives some consumers all that has been posted so far.
func (f *fedSite) catchUp(consumers ...*tableConsumer) {
	f.Sleep(f.settings.LateWindow + 2*time.Second)
	for _, c := range consumers {
		f.follow(c, f.final())
	}
}

// totals returns the count and the fields' sums of each bucket. A row that is raw in the other table stands alone.
func (t rowTable) totals(other rowTable) map[string]float64 {
	totals := map[string]float64{}
	for key, row := range t {
		if same, both := other[key]; !both || same.IsSummary() {
			key = bucketOfRow(key)
		}
		place := key.meter + " at " + clock(key.time)
		totals["the count of "+place] += float64(row.Count)
		for _, field := range row.Fields {
			totals["the "+field.Name+" of "+place] += field.Sum
		}
	}
	return totals
}

// requireCopies requires each of some tables to have just what a read gives.
func (f *fedSite) requireCopies(tables ...rowTable) {
	read := f.readAll()
	want := read.totals(read)
	for i, table := range tables {
		got := table.totals(read)
		for _, what := range slices.Concat(slices.Sorted(maps.Keys(want)), slices.Sorted(maps.Keys(got))) {
			if got[what] != want[what] {
				f.Fail(fmt.Errorf("%s is %v in table %d, and %v in a read", what, got[what], i, want[what]))
			}
		}
	}
}

// fill writes a reading of some meters for each second of three buckets, and returns where those begin.
func (f *fedSite) fill(meters ...string) int64 {
	start := point.AlignDown(f.ago(20*time.Second), fedBucket)
	for at := start; at < start+3*fedBucket; at += int64(time.Second) {
		for _, meter := range meters {
			f.write("load=1", rowKey{meter, at})
		}
	}
	return start
}

func TestAConsumerGetsReplacedReadingsOnceThoughTheyHaveGoneCold(t *testing.T) {
	inFedSite(t, 1, func(*sim.World, *cluster.Settings) {}, func(f *fedSite) {
		together, apart := f.newConsumer(client.Feed{}, rowTable{}), f.newConsumer(client.Feed{Span: time.Second}, rowTable{})
		start := f.fill("a1")
		f.catchUp(together, apart)
		erased := point.Selector{Meters: []string{"a1"}, From: start + fedBucket/2, To: start + 5*fedBucket/2}
		f.erase(erased)
		f.Sleep(2 * time.Second)
		f.load(cluster.EditReplace, "load=2", f.sentIn(erased)...)
		f.Sleep(21 * time.Second)
		f.follow(together, f.final())
		f.follow(apart, f.final())
		if middle := f.readAll()[rowKey{"a1", start + fedBucket}]; !middle.IsSummary() || middle.Fields[0].Sum != 10 {
			f.Fail(fmt.Errorf("the replaced bucket is %+v", middle))
		}
		f.requireCopies(together.table, apart.table)
	})
}

func TestAnImportHasAConsumerDropOnlyWhatItChanges(t *testing.T) {
	for _, raw := range []bool{false, true} {
		inFedSite(t, 1, func(_ *sim.World, s *cluster.Settings) { s.KeepRaw = raw }, func(f *fedSite) {
			c := f.newConsumer(client.Feed{}, rowTable{})
			start := f.fill("a2")
			for range 6 {
				f.catchUp(c)
			}
			f.load(cluster.EditImport, "load=2", rowKey{"a1", start}, rowKey{"a3", start})
			c.given = nil
			f.requireGiven(c, "a1=2 a3=2")
			f.requireCopies(c.table)
		})
	}
}

// requireGiven catches up, and requires that the consumer has got just these loads since it last did.
func (f *fedSite) requireGiven(c *tableConsumer, want string) {
	var got []string
	f.catchUp(c)
	for _, row := range c.given {
		got = append(got, fmt.Sprint(row.Meter, "=", row.Fields[0].Sum))
	}
	if c.given = nil; strings.Join(got, " ") != want {
		f.Fail(fmt.Errorf("the feed gives %q, and should give %q", got, want))
	}
}

func TestARowThatIsStampedAheadHoldsUpNoOtherChange(t *testing.T) {
	inFedSite(t, 1, func(_ *sim.World, s *cluster.Settings) { s.MaxFuture = time.Minute }, func(f *fedSite) {
		c, erased, ahead := f.newConsumer(client.Feed{}, rowTable{}), rowKey{"a2", f.Now()}, rowKey{"甲县0", f.ago(-25 * time.Second)}
		f.write("load=1", erased, ahead)
		f.requireGiven(c, "a2=1")
		f.load(cluster.EditReplace, "load=2", ahead)
		f.write("load=3", rowKey{"a1", f.ago(20 * time.Second)})
		f.erase(point.Selector{Meters: []string{erased.meter}, To: erased.time + 1})
		if f.requireGiven(c, "a1=3"); len(c.table) != 1 {
			f.Fail(fmt.Errorf("after the delete the consumer has %v", c.table))
		}
		f.Sleep(15 * time.Second)
		f.requireGiven(c, "甲县0=2")
	})
}

func TestTheFeedGivesOnlyWhatAReplaceHasChanged(t *testing.T) {
	inFedSite(t, 1, func(_ *sim.World, s *cluster.Settings) { s.HotRetention = 2 * time.Minute }, func(f *fedSite) {
		prompt, away := f.newConsumer(client.Feed{}, rowTable{}), f.newConsumer(client.Feed{}, rowTable{})
		onTime, late, wrong := rowKey{"a1", f.Now()}, rowKey{"a2", f.ago(20 * time.Second)}, rowKey{"甲县0", f.Now()}
		f.write("load=1", onTime, late)
		f.write("load=2", wrong)
		f.load(cluster.EditReplace, "load=1", onTime, late)
		f.requireGiven(prompt, "a1=1 a2=1 甲县0=2")
		f.load(cluster.EditReplace, "load=1", onTime, late, wrong)
		f.requireGiven(prompt, "甲县0=1")
		f.Sleep(20 * time.Second) // The annexes are merged.
		f.requireGiven(away, "a1=1 a2=1 甲县0=1")
	})
}

func TestACorrectionMakesNoOtherReadingLate(t *testing.T) {
	inFedSite(t, *firstSeed, func(*sim.World, *cluster.Settings) {}, func(f *fedSite) {
		f.Sleep(5 * time.Second)
		all, late := f.newConsumer(client.Feed{}, rowTable{}), f.newConsumer(client.Feed{LateOnly: true}, rowTable{})
		punctual := rowKey{"a1", f.ago(2 * time.Second)}
		f.load(cluster.EditReplace, "load=1", rowKey{"a1", f.Now()})
		f.write("load=2", punctual)
		f.requireGiven(late, "a1=1")
		if f.requireGiven(all, "a1=2 a1=1"); all.table[punctual].Posted.UnixNano() != punctual.time {
			f.Fail(fmt.Errorf("the feed gives %+v", all.table[punctual]))
		}
	})
}
