package trial

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/labelling"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// grid is a saver whose meters have labels. Its first host is the client's, and suffers no fault.
type grid struct {
	*saver
	meters []string
	points []querytest.Point
	// rows has each meter's history in order of time.
	rows []querytest.LabelRow
}

func withKinds(s *cluster.Settings) {
	s.FieldKinds = cluster.FieldKinds{
		"voltage": {Quantity: point.PowerEnd}, "load": {Quantity: point.Power}, "temperature": {Quantity: point.Register, Rate: 1e4, Slack: 1},
	}
	s.ColdRetention, s.KeepRaw = 10*time.Minute, false
}

func newGrid(s *saver) *grid {
	g := &grid{saver: s}
	for i := range 12 {
		g.meters = append(g.meters, fmt.Sprintf("%c%d", 'a'+2*i, i))
	}
	return g
}

// report writes a reading of most meters, until all are acknowledged.
func (g *grid) report() {
	at := point.AlignDown(g.Now(), int64(time.Millisecond))
	var body []byte
	for _, meter := range g.meters {
		if g.Chance(0.8) {
			values := []float64{float64(g.Random.IntN(900)) / 10, float64(g.Random.IntN(900)-300) / 100, float64(g.Elapsed()/time.Millisecond) / 1000 * float64(min(1, g.Random.IntN(12)))}
			g.points = append(g.points, querytest.Point{Meter: meter, Time: at, Values: querytest.Values(values...)})
			body = fmt.Appendf(body, "r,meter=%s voltage=%v,load=%v,temperature=%v %d\n", meter, values[0], values[1], values[2], at)
		}
	}
	g.run("writing", func(h *host) error {
		if result := h.router.Write(slices.Clone(body), time.Nanosecond); result.Accepted != bytes.Count(body, []byte("\n")) {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
}

// relabel moves some meters to other feeders from recent times on, and sends the table until an import is acknowledged.
func (g *grid) relabel() {
	var table []querytest.LabelRow
	for _, i := range g.Random.Perm(len(g.meters))[:5] {
		row := querytest.LabelRow{Meter: g.meters[i], Values: []string{fmt.Sprint("F", g.Random.IntN(3))}}
		row.From = point.AlignDown(g.Now(), int64(time.Second)) - g.Random.Int64N(50)*int64(time.Second)
		table = append(table, row)
		g.rows = append(slices.DeleteFunc(g.rows, func(old querytest.LabelRow) bool { return old.Meter == row.Meter && old.From >= row.From }), row)
	}
	header, err := labels.ParseHeader([]string{"meter", "feeder"})
	g.must(err)
	done, h := g.NewSignal(), g.hosts[0]
	h.spawn(func() {
		for err := errors.ErrUnsupported; err != nil; sched.Sleep(h.node.Agent.Runtime, time.Second/4) {
			job := labelling.NewImport(h.node.Agent, h.node.Agent.Runtime.Rand(), "", &header)
			job.BatchBytes, err = 40, nil
			for i := 0; i < len(table) && err == nil; i++ {
				err = job.Add([]string{table[i].Meter, table[i].Values[0]}, table[i].From)
			}
			if err == nil {
				_, err = job.Commit(false)
			}
			job.Close()
		}
		done.Notify()
	})
	g.require(done.Wait(3*time.Minute), "no import was acknowledged")
}

// check holds an answer about energy against the points and the labels.
func (g *grid) check() {
	q := querytest.EnergyQuery{Field: g.Random.IntN(3), Hold: 2 * time.Second, Group: plan.Group{Step: 5 * time.Second, By: []string{"feeder"}}}
	q.From, q.To = point.AlignDown(g.Now()-g.Random.Int64N(int64(g.Elapsed())), int64(time.Second)), g.Now()
	if g.Chance(0.5) {
		q.Tests = []plan.Test{plan.Is("feeder", "F1")}
	}
	querytest.Sort(g.points)
	g.run("asking for energy", func(h *host) error {
		answer, err := h.reader.Run(context.Background(), q.Planned())
		if err != nil {
			return err
		}
		defer answer.Close()
		want := querytest.EnergyOracle{
			Kind: h.reader.View().Settings.FieldKinds[answer.Fields[0]], From: answer.From, To: answer.To, Hold: int64(q.Hold), Grain: int64(time.Second),
			ColdBelow: answer.To, Present: g.Now(),
			RowOf: func(meter string, t int64) (querytest.EnergyRow, bool) {
				feeder := strings.Join(querytest.LabelsAt(g.rows, meter, t), "")
				return querytest.EnergyRow{Key: feeder + "\x00", Time: point.AlignDown(t, int64(q.Step))}, q.Tests == nil || feeder == "F1"
			},
		}
		want.Add(g.points, q.Field)
		if err = want.Check(answer); err != nil && answer.Figures.LacksOutskirts {
			// A fault kept readings around the range from it. It must say so, and is asked again until it is exact.
			rows, failure := answer.Next()
			for rows != nil && failure == nil {
				rows, failure = answer.Next()
			}
			totals := answer.Figures.TotalValues
			warns := slices.ContainsFunc(answer.Warnings(), func(w string) bool { return strings.HasPrefix(w, "some readings around the range") })
			g.require(failure != nil || warns, "%+v lacks readings, and does not warn: %v", q, err)
			g.require(totals == nil || totals[0] != point.Zero || !want.Kind.Quantity.IsTotal(), "%+v lacks readings, and is no estimate: %v", q, err)
			return err
		}
		_, refused := errors.AsType[*rpc.Error](err)
		g.require(err == nil || refused, "%+v: %v", q, err)
		return err
	})
}

// keepShaking changes the scheme, cuts the power of one host at a time and spoils the bucket, until calm is set.
func (g *grid) keepShaking(calm *bool) {
	for ; !*calm; g.Sleep(time.Duration(g.Random.Int64N(int64(2 * time.Second)))) {
		switch h, meter := pick(g.World, g.hosts[1:]...), pick(g.World, g.meters...); g.Random.IntN(6) {
		case 0:
			h.keptDown++
			h.machine.CutPower()
			g.Sleep(2 * time.Second)
			h.keptDown--
		case 1:
			g.cold.Failure, g.cold.Garble = 0.3, 0.2
			g.Sleep(time.Second)
			g.cold.Failure, g.cold.Garble = 0, 0
		default:
			agent, splits := g.hosts[0].node.Agent, g.Chance(0.3)
			_ = g.ask(g.hosts[0], func() error { // A change that fails is just not made.
				change := cluster.Change{Move: agent.View().Timeline.Place([]byte(meter), timeline.Open-1).ID}
				if splits {
					change = cluster.Change{Split: change.Move, At: []string{meter}}
				}
				_, err := agent.Change(cluster.ChangeRequest{Changes: []cluster.Change{change}})
				return err
			})
		}
	}
}

func TestEnergyByFeederIsRightThroughCutoversImportsAndFaults(t *testing.T) {
	for seed := range uint64(breadth.Of(2, 24)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inSaver(t, 30*time.Second, func(s *saver) {
				for range seed { // The saver's world always has the same seed.
					s.Random.Uint64()
				}
				g, calm := newGrid(s), false
				g.relabel()
				s.Go(func() { g.keepShaking(&calm) })
				for s.Elapsed() < 90*time.Second {
					g.report()
					s.Sleep(time.Millisecond + time.Duration(s.Random.Int64N(int64(time.Second))))
					if s.Chance(0.1) {
						g.relabel()
					}
					if s.Chance(0.3) {
						g.check()
					}
				}
				calm = true
				s.require(len(named(s.cold.Objects, ".sum.")) > 0 && s.hosts[0].reader.View().Timeline.Version() > 5, "nothing went cold, or few ranges moved")
			}, withKinds)
		})
	}
}

func TestLabelsOutliveSweepsExpiryAndRestores(t *testing.T) {
	inSaver(t, 12*time.Second, func(s *saver) {
		g := newGrid(s)
		listed := func(of *saver) (listing labelling.Listing) {
			of.run("listing the labels", func(h *host) (err error) {
				listing, err = labelling.List(h.node.Agent, point.Selector{}, len(g.meters))
				return err
			})
			return listing
		}
		g.relabel()
		g.relabel()
		want := listed(s).Rows
		s.Sleep(5 * time.Minute)
		s.require(len(named(s.cold.Objects, ".labels.")) == 1, "the bucket has the labels %v", named(s.cold.Objects, ".labels."))
		s.backUp(0)
		second, _ := s.restored(s.buckets[backupURL])
		second.Sleep(time.Minute)
		s.require(listed(second).Source == "", "the labels are still read from the backup")
		third, _ := second.restored(second.cold, func(target *saver) {
			guard(target.cold).refuses = func(name string) bool { return strings.Contains(name, ".labels.") }
		})
		s.require(len(want) >= 5 && reflect.DeepEqual(listed(third).Rows, want), "the labels were %v, and are %v", want, listed(third).Rows)
		g.saver = third
		g.report()
		g.check()
	}, withKinds, func(s *cluster.Settings) { s.ColdRetention = time.Minute })
}

func TestARestoredGroupWithNoDiskAndNoManifestKeepsItsLabelsOrSaysSo(t *testing.T) {
	for _, copied := range []bool{false, true} {
		inSaver(t, time.Minute, func(s *saver) {
			g := newGrid(s)
			list := func(h *host) (labelling.Listing, error) {
				return labelling.List(h.node.Agent, point.Selector{}, len(g.meters))
			}
			listed := func(of *saver) (listing labelling.Listing) {
				of.run("listing the labels", func(h *host) (err error) { listing, err = list(h); return err })
				return listing
			}
			g.relabel()
			want := listed(s).Rows
			s.backUp(0)
			var own *guarded
			heir, _ := s.restored(s.buckets[backupURL], func(target *saver) {
				for _, h := range target.hosts[:3] {
					h.Roles = []cluster.Role{cluster.Control, cluster.Router}
					target.addHost("", cluster.Store)
				}
				own = guard(target.cold)
				own.refuses = func(name string) bool {
					return !copied && (strings.Contains(name, "manifest") || strings.Contains(name, ".labels."))
				}
			})
			heir.Sleep(20 * time.Second)
			s.require(copied == (listed(heir).Source == ""), "the labels are read from %q", listed(heir).Source)
			for _, h := range heir.with(cluster.Store) {
				h.machine.CutPower()
				h.machine.Disk.Wipe()
			}
			heir.Sleep(20 * time.Second) // Uploads may still be on their way.
			for _, name := range slices.Concat(named(own, "manifest"), named(own, ".labels.")) {
				s.must(own.Delete(name))
			}
			own.refuses = func(string) bool { return false }
			heir.run("recovering", func(h *host) error {
				_, err := h.node.Agent.Recover(cluster.RecoverRequest{Groups: []timeline.GroupID{labels.Group}, Stopped: true})
				return err
			})
			heir.Sleep(time.Minute)
			if !copied {
				got := listed(heir)
				s.require(reflect.DeepEqual(got.Rows, want) && got.Source == "", "the labels were %v, and are %+v", want, got)
				return
			}
			heir.run("missing the labels", func(h *host) error {
				if got, err := list(h); err == nil {
					return fmt.Errorf("the labels are %+v", got)
				}
				status, err := h.node.Agent.Status()
				if err == nil && !strings.Contains(fmt.Sprint(status.Problems), "labels import --replace") {
					err = fmt.Errorf("the problems are %v", status.Problems)
				}
				return err
			})
			heir.run("replacing the labels", func(h *host) error {
				header, _ := labels.ParseHeader([]string{"meter", "feeder"})
				job := labelling.NewImport(h.node.Agent, h.node.Agent.Runtime.Rand(), "", &header)
				defer job.Close()
				s.must(job.Add([]string{"a", "F"}, 0))
				_, err := job.Commit(true)
				return err
			})
			s.require(len(listed(heir).Rows) == 1, "the new labels are %+v", listed(heir))
		}, withKinds)
	}
}

// restoredApart returns a saver whose control and stores are apart, which only a restore makes.
func (s *saver) restoredApart() *saver {
	s.backUp(0)
	apart, _ := s.restored(s.buckets[backupURL], func(target *saver) {
		for _, h := range target.hosts[:3] {
			h.Roles = []cluster.Role{cluster.Control, cluster.Router}
			target.addHost("", cluster.Store)
		}
	})
	return apart
}

// rebuildWipedGroups wipes every store, and recovers all groups, with or without the first one's manifests.
func (s *saver) rebuildWipedGroups(keepManifests bool) {
	for _, h := range s.with(cluster.Store) {
		h.machine.CutPower()
		h.machine.Disk.Wipe()
	}
	s.Sleep(20 * time.Second) // Uploads may still be on their way.
	for _, name := range named(s.cold, "/1/manifest") {
		if !keepManifests {
			s.must(s.cold.Delete(name))
		}
	}
	s.run("recovering", func(h *host) error {
		var all []timeline.GroupID
		for _, g := range h.node.Agent.View().Groups[labels.Group:] {
			all = append(all, g.ID)
		}
		_, err := h.node.Agent.Recover(cluster.RecoverRequest{Groups: all, Stopped: true})
		return err
	})
}

func TestAGroupWithNoDiskAndNoManifestDeclaresItsLabelsLostIfItHadAny(t *testing.T) {
	for _, labelled := range []bool{true, false} {
		inSaver(t, time.Minute, func(source *saver) {
			s := source.restoredApart() // Its source has no labels.
			g := newGrid(s)
			g.report()
			if labelled {
				g.relabel()
			}
			s.Sleep(20 * time.Second)
			s.rebuildWipedGroups(false)
			s.Sleep(time.Minute)
			expect := func(lost bool, rows int) {
				s.run("checking the labels", func(h *host) error {
					if got, err := labelling.List(h.node.Agent, point.Selector{}, len(g.meters)); lost != (err != nil) || len(got.Rows) != rows {
						return errors.Join(fmt.Errorf("the labels are %+v", got), err)
					}
					status, err := h.node.Agent.Status()
					if err == nil && lost != strings.Contains(fmt.Sprint(status.Problems), "labels import --replace") {
						err = fmt.Errorf("the problems are %v", status.Problems)
					}
					return err
				})
			}
			expect(labelled, 0)
			s.buckets[backupURL] = s.NewBucket()
			s.backUp(0)
			s.run("replacing the labels", func(h *host) error {
				header, _ := labels.ParseHeader([]string{"meter", "feeder"})
				job := labelling.NewImport(h.node.Agent, h.node.Agent.Runtime.Rand(), "", &header)
				defer job.Close()
				s.must(job.Add([]string{"a", "F"}, 0))
				_, err := job.Commit(true)
				return err
			})
			expect(false, 1)
		}, withKinds)
	}
}
