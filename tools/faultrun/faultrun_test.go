package main

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/test/breadth"
	"github.com/veltra-grid/wattshed/tools/faultrun/check"
	"github.com/veltra-grid/wattshed/tools/faultrun/faults"
	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

func TestMain(m *testing.M) { localtest.Main(m) }

func TestEveryPromiseHoldsUnderFaults(t *testing.T) {
	o := parse([]string{"-for", "50s", "-longest", "2s", "-feeders", "3", "-stores", "4", "-controls", "0", "-routers", "2", "-cold-retention", "40s"})
	o.Cluster.Binary, o.Cluster.Dir, o.Log = localtest.Binary(t), t.TempDir(), t.Output()
	r, err := faults.Run(t.Context(), o.Config)
	localtest.Must(t, err)
	file := filepath.Join(t.TempDir(), o.file)
	localtest.Must(t, r.Save(file))
	report := check.Check(r)
	if report.Print(t.Output()); len(report.Broken) > 0 {
		t.FailNow()
	}
	for _, evidence := range []string{"lines conflict", "lines too_old", "lines future", "rows cold", "rows aggregated", "replicas audited", "changes answered", "health ok", "rows of the feed that came late",
		"lines acknowledged after the late window",
		"lines acknowledged as JSON", "lines acknowledged through consume", "lines acknowledged through the Go Writer", "lines acknowledged through the command line"} {
		if report.Seen[evidence] == 0 {
			t.Errorf("the run had no %s", evidence)
		}
	}
	t.Run("a stall of the load is not held against a router", func(t *testing.T) {
		w := lastWrite(r)
		r.Stalls = append(r.Stalls, record.Stall{Start: w.End, End: w.End + int64(5*time.Second)})
		if w.End += int64(5 * time.Second); check.Check(r).Broken[check.Prompt] > 0 {
			t.Error("the checker found a slow answer")
		}
	})
	for some := range slices.Chunk(plants, breadth.Of(8, 1)) {
		plant := some[0]
		t.Run(plant.name, func(t *testing.T) {
			t.Parallel()
			r, err := record.Open(file)
			localtest.Must(t, err)
			if plant.apply(r); check.Check(r).Broken[plant.breaks] == 0 {
				t.Errorf("the checker did not find this broken: %s", plant.breaks)
			}
		})
	}
}

func TestEveryPromiseHoldsWhileReplicasRest(t *testing.T) {
	breadth.FullOnly(t, "it is a second fault run of a minute")
	o := parse([]string{"-for", "45s", "-longest", "2s", "-feeders", "3", "-stores", "3", "-controls", "1", "-routers", "1", "-restful", "-only", "resting"})
	o.Cluster.Binary, o.Cluster.Dir, o.Log = localtest.Binary(t), t.TempDir(), t.Output()
	r, err := faults.Run(t.Context(), o.Config)
	localtest.Must(t, err)
	report := check.Check(r)
	if report.Print(t.Output()); len(report.Broken) > 0 || report.Seen["replicas resting when a fault began"] == 0 {
		t.Fail()
	}
}

// lastRow returns the last complete readings, of a router or a replica, that have a wanted row, and that row's index.
func lastRow(r *record.Record, replica bool, wanted func(record.Row) bool) (*record.Read, int) {
	for i := range slices.Backward(r.Reads) {
		read := &r.Reads[i]
		if row := slices.IndexFunc(read.Rows, wanted); row >= 0 && read.Complete && read.Asked.Kind == record.Readings && replica == (read.Asked.Partition != 0) {
			return read, row
		}
	}
	panic("the record has no such row")
}

func raw(row record.Row) bool  { return row.End == 0 }
func cold(row record.Row) bool { return row.End != 0 && row.Count > 2 }

func dropRow(wanted func(record.Row) bool) func(*record.Record) {
	return func(r *record.Record) {
		read, i := lastRow(r, false, wanted)
		read.Rows = slices.Delete(read.Rows, i, i+1)
	}
}

func editRow(replica bool, wanted func(record.Row) bool, edit func(*record.Row)) func(*record.Record) {
	return func(r *record.Record) {
		read, i := lastRow(r, replica, wanted)
		edit(&read.Rows[i])
	}
}

// editAnswers changes every answer of a kind that has rows. In any one, the row may be about points that it need not show.
func editAnswers(kind record.Kind, edit func(*record.Read)) func(*record.Record) {
	return func(r *record.Record) {
		for i := range r.Reads {
			if read := &r.Reads[i]; read.Asked.Kind == kind && len(read.Rows) > 0 {
				edit(read)
			}
		}
	}
}

func editFeed(edit func(*record.Read)) func(*record.Record) {
	return func(r *record.Record) {
		for i := range r.Feed {
			if page := &r.Feed[i]; len(page.Rows) > 0 {
				edit(page)
			}
		}
	}
}

func dropFirst(read *record.Read) { read.Rows = read.Rows[1:] }

// lastWrite is a fresh point from every meter, which was acknowledged and then read.
func lastWrite(r *record.Record) *record.Write { return &r.Writes[len(r.Writes)-1] }

func refuseLast(reason string) func(*record.Record) {
	return func(r *record.Record) {
		lastWrite(r).Status, lastWrite(r).Refused = 422, []record.Refusal{{Reason: reason}}
	}
}

// plants are faults put into a good record, each of which the checker must find.
var plants = []struct {
	name   string
	breaks check.Promise
	apply  func(*record.Record)
}{
	{"a lost point", check.Durable, dropRow(raw)},
	{"a lost summary", check.Durable, dropRow(cold)},
	{"a lost field", check.Durable, editRow(false, raw, func(row *record.Row) { row.Voltage.Value = 0 })},
	{"an empty replica", check.Durable, func(r *record.Record) {
		read, _ := lastRow(r, true, func(row record.Row) bool { return row.Time == lastWrite(r).Lines[0].Time })
		read.Rows = nil
	}},
	{"a meter missing from a band", check.Durable, editAnswers(record.Band, dropFirst)},
	{"a meter within its band", check.Once, editAnswers(record.Band, func(read *record.Read) { read.Rows[0].Voltage.Max = 230 })},
	{"a ranking without its first", check.Durable, editAnswers(record.Top, dropFirst)},
	{"a ranking upside down", check.Once, editAnswers(record.Top, func(read *record.Read) { slices.Reverse(read.Rows) })},
	{"a reading that is not the latest", check.Durable, editAnswers(record.Latest, func(read *record.Read) { read.Rows[0].Time, read.Rows[0].End = 1, 0 })},
	{"a silent meter left out", check.Durable, editAnswers(record.Silent, func(read *record.Read) { read.Rows, read.Asked.Since = nil, 2*read.To })},
	{"a silent meter that was heard", check.Once, editAnswers(record.Silent, func(read *record.Read) { read.Asked.Since = read.Rows[0].Time })},
	{"an unlisted meter", check.Durable, editAnswers(record.Meters, dropFirst)},
	{"a listed meter that never reported", check.OnlySent, editAnswers(record.Meters, func(read *record.Read) { read.Rows[0].Meter += "x" })},
	{"a lost series", check.Durable, editAnswers(record.Prometheus, dropFirst)},
	{"a sum over time that is off", check.Summaries, editAnswers(record.Prometheus, func(read *record.Read) { read.Rows[0].Load.Sum *= 2 })},
	{"points that the feed leaves out", check.Durable, editFeed(dropFirst)},
	{"points that the feed gives twice", check.Once, editFeed(func(page *record.Read) { page.Rows = append(page.Rows, page.Rows[0]) })},
	{"a doubled point", check.Once, func(r *record.Record) {
		read, i := lastRow(r, false, raw)
		read.Rows = slices.Insert(read.Rows, i, read.Rows[i])
	}},
	{"a point in both tiers", check.Once, func(r *record.Record) {
		read, i := lastRow(r, false, cold)
		read.Rows = slices.Insert(read.Rows, i+1, record.Row{Meter: read.Rows[i].Meter, Time: read.Rows[i].End - 1})
	}},
	{"a summary that counts a point twice", check.Summaries, editRow(false, cold, func(row *record.Row) { row.Load.Sum += row.Load.Min })},
	{"a changed value", check.FirstStands, editRow(false, raw, func(row *record.Row) { row.Voltage.Value += 0.5 })},
	{"an invented point", check.OnlySent, editRow(false, raw, func(row *record.Row) { row.Time-- })},
	{"a refused point that is stored", check.OnlySent, refuseLast("too_old")},
	{"a refusal without cause", check.JustRefusals, refuseLast("future")},
	{"a late point that is refused within the hot retention", check.JustRefusals, func(r *record.Record) {
		refuseLast("too_old")(r)
		w := lastWrite(r)
		w.Lines = w.Lines[:1]
		w.Lines[0].Time -= int64(r.Settings.LateWindow + time.Second)
	}},
	{"a misplaced point", check.Placed, editRow(true, raw, func(row *record.Row) { row.Time = -1 })},
	{"early expiry", check.Retention, func(r *record.Record) {
		read, _ := lastRow(r, false, raw)
		read.RetainedFrom = read.Start
	}},
	{"a slow answer", check.Prompt, func(r *record.Record) { lastWrite(r).End += int64(4*time.Second) + lastWrite(r).Own }},
	{"a slow answer to a flood", check.Prompt, func(r *record.Record) {
		r.Surges = []record.Surge{{Call: record.Call{URL: "a router that no fault struck", End: int64(5 * time.Second), Own: int64(time.Second / 2), Status: 204}}}
	}},
	{"an answer that is slower than a stall of the load explains", check.Prompt, func(r *record.Record) {
		w := lastWrite(r)
		r.Stalls = []record.Stall{{Start: w.Start - int64(time.Minute), End: w.Start + int64(time.Second)}}
		w.End += int64(5 * time.Second)
	}},
	{"an answer that had not come when a stall of the load ended", check.Prompt, func(r *record.Record) {
		w := lastWrite(r)
		r.Stalls = []record.Stall{{Start: w.Start + int64(time.Second), End: w.Start + int64(4*time.Second)}}
		w.End += int64(5 * time.Second)
	}},
	{"a wrong status", check.WellFormed, func(r *record.Record) { lastWrite(r).Status = 500 }},
	{"two timelines", check.OneTimeline, func(r *record.Record) { r.Schemes[len(r.Schemes)-1].Schemes[1].Effective -= 1e6 }},
	{"a gap among the partitions", check.OneTimeline, func(r *record.Record) { r.Listings[0] = r.Listings[0][1:] }},
	{"a scheme below a horizon", check.Horizon, func(r *record.Record) { r.Schemes[0].Horizon = lastWrite(r).End }},
	{"a stored request that was cut off", check.OnlySent, func(r *record.Record) { lastWrite(r).CutOff = true }},
	{"a connection dropped without cause", check.WellFormed, func(r *record.Record) { lastWrite(r).Status, r.Faults = 0, nil }},
	{"an outage that health hides", check.Honest, func(r *record.Record) {
		for i := range r.Healths {
			h := &r.Healths[i]
			h.Health, h.Problems = "ok", nil
		}
		plantOutage(r)
	}},
	{"an outage that pages no one", check.Honest, func(r *record.Record) {
		for i := range r.Healths {
			r.Healths[i].Health = "failing"
		}
		plantOutage(r)
		for i := range r.Scrapes {
			r.Scrapes[i].Paging = false
		}
	}},
	{"an outage during a fault that has to be borne", check.Heals, func(r *record.Record) {
		plantOutage(r)
		r.Faults = append(r.Faults, record.Fault{Borne: 1, End: lastWrite(r).End})
	}},
	{"a dead node that health hides", check.Honest, func(r *record.Record) {
		r.Faults = append(r.Faults, record.Fault{Down: 1, End: lastWrite(r).End})
	}},
	{"a fast line stored while control is there", check.JustRefusals, func(r *record.Record) {
		r.Settings.Lead, r.Faults = time.Hour, nil
		lastWrite(r).Lines[0].Time += int64(2 * r.Settings.MaxFuture)
	}},
	{"a line stored beyond the lead", check.JustRefusals, func(r *record.Record) {
		r.Faults = append(r.Faults, record.Fault{Control: true, End: lastWrite(r).End})
		lastWrite(r).Lines[0].Time += int64(2 * r.Settings.MaxFuture)
	}},
	{"a loss declared without a disaster", check.NoFalseLoss, func(r *record.Record) {
		read, _ := lastRow(r, false, raw)
		read.Complete, read.Lost = false, []record.Span{{}}
	}},
	{"a lost point outside the declared spans", check.Durable, func(r *record.Record) {
		read, i := lastRow(r, false, raw)
		read.Complete, read.Lost = false, []record.Span{{Until: read.Rows[i].Time}}
		read.Rows = slices.Delete(read.Rows, i, i+1)
	}},
	{"a proven loss after a disaster that spared the stores", check.NoFalseLoss, func(r *record.Record) {
		read, _ := lastRow(r, false, raw)
		read.Complete, read.Lost = false, []record.Span{{Proven: true}}
		r.Faults = append(r.Faults, record.Fault{Ruinous: true})
	}},
	{"an acknowledged point that a choice drops after ordinary faults", check.Durable, func(r *record.Record) {
		dropRow(raw)(r)
		r.Choices = []record.Loss{{Call: record.Call{Start: 1, End: lastWrite(r).End}, Spans: []record.Span{{}}}}
	}},
	{"a doubt before any fault", check.NoFalseDoubt, func(r *record.Record) {
		r.Reads[0].Doubts, r.Faults = []record.Doubt{{Kind: record.Unverified}}, nil
	}},
	{"a doubt that outlasts the faults", check.NoFalseDoubt, func(r *record.Record) {
		for i := range r.Reads {
			r.Reads[i].Doubts = []record.Doubt{{Kind: record.Unverified}}
		}
		r.Faults = append(r.Faults, record.Fault{End: lastWrite(r).End})
	}},
	{"a dispute about an answered line", check.NoFalseDoubt, func(r *record.Record) {
		read, _ := lastRow(r, false, raw)
		line := lastWrite(r).Lines[0]
		read.Doubts = []record.Doubt{{Kind: record.Disputed, Start: line.Meter, End: line.Meter + "\x00", From: line.Time, To: line.Time + 1}}
	}},
	{"a lost point that is only doubted", check.Durable, func(r *record.Record) {
		read, i := lastRow(r, false, raw)
		read.Doubts, read.Rows = []record.Doubt{{Kind: record.Unverified}}, slices.Delete(read.Rows, i, i+1)
	}},
	{"a program that miscounts", check.WellFormed, func(r *record.Record) {
		w := lastWrite(r)
		w.Via, w.Status, w.Refused = "a program", 0, []record.Refusal{{Reason: "unavailable", Lines: []int{1}}}
	}},
	{"health that stays bad", check.Honest, func(r *record.Record) {
		h := &r.Healths[len(r.Healths)-1]
		h.Health, h.Start, h.End = "degraded", h.Start+int64(time.Minute), h.End+int64(time.Minute)
	}},
	{"a flood's count that lacks an acknowledged point", check.Durable, plantCount(record.Tally{Points: 1, Load: 9})},
	{"a flood's count with a refused point", check.OnlySent, plantCount(record.Tally{Points: 4, Load: 9})},
	{"a flood's count with another value", check.OnlySent, plantCount(record.Tally{Points: 3, Load: 8})},
	{"a flood that is refused for good", check.JustRefusals, func(r *record.Record) {
		r.Surges = []record.Surge{{Call: lastWrite(r).Call, Time: lastWrite(r).Start, Outcomes: map[string]int{"too_old": 1}}}
	}},
	{"a cluster that stays broken", check.Heals, func(r *record.Record) { r.Troubles = []string{"it is not settled"} }},
}

// plantCount has an audit show a tally, where two points of a flood were acknowledged and a third is uncertain.
func plantCount(shown record.Tally) func(*record.Record) {
	return func(r *record.Record) {
		r.Counts = []record.Count{{Least: record.Tally{Points: 2, Load: 5}, Shown: shown, Most: record.Tally{Points: 3, Load: 9}}}
	}
}

// plantOutage has one router fail a read every second of the run.
func plantOutage(r *record.Record) {
	first, last := r.Healths[0], r.Healths[len(r.Healths)-1]
	for at := first.Start; at < last.End; at += int64(time.Second) {
		r.Reads = append(r.Reads, record.Read{Call: record.Call{URL: first.URL, Start: at, End: at, Status: 503}})
	}
}
