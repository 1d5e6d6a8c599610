package trial

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/labelling"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// These trials know what each meter has truly used. A bill must be that, or be marked, and it is marked only until its cause is settled.

const (
	billedField, billedName = 2, "temperature"
	// A home uses up to 1 a second, and a depot 50. A rate is for an hour.
	homeRate, depotRate = 2 * 3600, 100 * 3600
	// A new register, and a false reading, are lower by more than any rate allows.
	billedFall = 1e6
)

var billedKinds = []point.FieldKind{
	{Quantity: point.Register, Rate: homeRate, Slack: 1}, {Quantity: point.Register, Rate: depotRate, Slack: 1},
	{Quantity: point.Net, Rate: homeRate, Slack: 1}, {Quantity: point.Counter, Rate: homeRate, Slack: 1},
}

func withBilledKind(s *cluster.Settings) {
	s.FieldKinds, s.ColdRetention, s.KeepRaw = cluster.FieldKinds{billedName: billedKinds[0]}, time.Hour, false
}

// customer is one meter, and what its operator has yet to settle.
type customer struct {
	id             string
	depot, hasRate bool
	// The register shows used plus offset.
	used, offset float64
	readings     []billedReading
	undeclared   []labels.Exchange
	// misdeclared has exchanges that never took place.
	misdeclared []labels.Exchange
}

type billedReading struct {
	time    int64
	used    float64
	isFalse bool
}

func isFalseReading(r billedReading) bool { return r.isFalse }

// billing is a grid whose meters are billed.
type billing struct {
	*grid
	customers []*customer
	kind      point.FieldKind
	// declared has what the file of exchanges should.
	declared map[string]labels.Exchange
	// kindChanged is set once summaries may have been made by another kind.
	kindChanged bool
	seen        map[string]int
}

func newBilling(s *saver) *billing {
	b := &billing{grid: newGrid(s), kind: billedKinds[0], declared: map[string]labels.Exchange{}, seen: map[string]int{}}
	for i, id := range b.meters {
		b.customers = append(b.customers, &customer{id: id, depot: i%6 == 0, offset: 1e9})
	}
	return b
}

// report writes a reading of each meter, a second or more after the last. Now and then a meter is exchanged, or reads too low.
func (b *billing) report(trouble float64) {
	b.Sleep(time.Second + b.Between(0, time.Second/2))
	at := point.AlignDown(b.Now(), int64(time.Millisecond))
	var body []byte
	for _, c := range b.customers {
		half := float64(b.Random.IntN(5)) / 8
		if c.depot {
			half = 25
		}
		settled := len(c.readings) > 1 // A bill needs a true reading to start from.
		if c.used += half; settled && b.Chance(trouble) {
			c.undeclared = append(c.undeclared, labels.Exchange{
				Meter: c.id, Field: billedName, At: at - b.Random.Int64N(2)*int64(time.Second/2), Final: c.used + c.offset, Initial: c.used + c.offset - billedFall,
			})
			c.offset -= billedFall
			trouble = 0 // A false reading beside an exchange is not drawn, since deleting it would leave two in one step.
		}
		c.used += half
		reading := billedReading{at, c.used, settled && b.Chance(trouble)}
		shown := c.used + c.offset
		if c.readings = append(c.readings, reading); reading.isFalse {
			shown -= billedFall / 2
		}
		body = fmt.Appendf(body, "r,meter=%s %s=%.3f %d\n", c.id, billedName, shown, at)
	}
	b.run("writing", func(h *host) error {
		if result := h.router.Write(slices.Clone(body), time.Nanosecond); result.Accepted != bytes.Count(body, []byte("\n")) {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
}

// importTable sends a table until an import of it is acknowledged. Each attempt has a ticket, so that none can take effect later.
func (s *saver) importTable(begin func(labelling.Caller, uint64) (*labelling.Import, error), replace bool) {
	done, h := s.NewSignal(), s.hosts[0]
	h.spawn(func() {
		for err := errors.ErrUnsupported; err != nil; sched.Sleep(h.node.Agent.Runtime, time.Second/4) {
			var job *labelling.Import
			if job, err = begin(h.node.Agent, h.node.Agent.Runtime.Rand()); err == nil {
				job.Version, err = labelling.NextVersion(h.node.Agent)
			}
			if err == nil {
				_, err = job.Commit(replace)
			}
			job.Close()
		}
		done.Notify()
	})
	s.require(done.Wait(3*time.Minute), "no import was acknowledged")
}

func (b *billing) importExchanges(table []labels.Exchange, replace bool) {
	b.importTable(func(caller labelling.Caller, id uint64) (job *labelling.Import, err error) {
		job = labelling.NewExchangeImport(caller, id, "")
		job.BatchBytes = 100
		for _, e := range table {
			err = errors.Join(err, job.AddExchange(e))
		}
		return job, err
	}, replace)
	if replace {
		clear(b.declared)
	}
	for _, e := range table {
		if b.declared[fmt.Sprint(e.Meter, e.At)] = e; e.Withdrawn {
			delete(b.declared, fmt.Sprint(e.Meter, e.At))
		}
	}
}

// settleExchanges declares those that have taken place, and withdraws the others.
func (b *billing) settleExchanges(share float64) {
	var table []labels.Exchange
	for _, c := range b.customers {
		if !b.Chance(share) {
			continue
		}
		for _, e := range c.misdeclared {
			table = append(table, labels.Exchange{Meter: e.Meter, Field: e.Field, At: e.At, Withdrawn: true})
		}
		table, c.undeclared, c.misdeclared = append(table, c.undeclared...), nil, nil
	}
	if len(table) > 0 {
		b.importExchanges(table, false)
	}
}

// misdeclare gives a meter the exchange of another.
func (b *billing) misdeclare() {
	c := pick(b.World, b.customers...)
	e := labels.Exchange{Meter: c.id, Field: billedName, At: c.readings[1].time - 1, Final: 8005, Initial: 118}
	c.misdeclared = []labels.Exchange{e}
	b.importExchanges(c.misdeclared, false)
}

// relabel replaces all labels, and gives some of the depots their rate.
func (b *billing) relabel(share float64) {
	var table [][]string
	for _, c := range b.customers {
		row := []string{c.id, "F1", "", "1s"}
		if c.hasRate = c.depot && b.Chance(share); c.hasRate {
			row[2] = fmt.Sprint(depotRate)
		}
		table = append(table, row)
	}
	b.importTable(func(caller labelling.Caller, id uint64) (*labelling.Import, error) {
		header, err := labels.ParseHeader([]string{"meter", "feeder", labels.RateName, labels.IntervalName})
		job := labelling.NewImport(caller, id, "", &header)
		for _, row := range table {
			err = errors.Join(err, job.Add(row, 0))
		}
		return job, err
	}, true)
}

// deleteFalseReadings erases those of one meter, each with the rest of its cold bucket.
func (b *billing) deleteFalseReadings(c *customer) {
	for _, r := range c.readings {
		if !r.isFalse {
			continue
		}
		from := point.AlignDown(r.time, int64(time.Second))
		b.Sleep(time.Duration(from + int64(time.Second) - b.Now()))
		b.run("deleting", func(h *host) error {
			_, err := h.node.Edits.Begin(cluster.EditRequest{
				RequestID: fmt.Sprint(c.id, "-", from), Kind: cluster.EditDelete, Meters: []string{c.id}, From: from, To: from + int64(time.Second),
			})
			return err
		})
	}
	c.readings = slices.DeleteFunc(c.readings, isFalseReading)
}

func (b *billing) changeKind(kind point.FieldKind) {
	b.kind, b.kindChanged = kind, b.kindChanged || kind != b.kind
	b.run("changing the kind", func(h *host) error {
		from := h.node.Agent.View().Settings
		if from.FieldKinds[billedName] == kind {
			return nil
		}
		to := from
		to.SetKinds(cluster.FieldKinds{billedName: kind})
		return errors.Join(h.node.Agent.Configure(from, to), errors.New("the router has yet to show it"))
	})
}

// byMeter returns the rows of a report, as their meters and figures.
func byMeter(answer *query.Answer, err error) (map[string][]map[string]float64, error) {
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	all := map[string][]map[string]float64{}
	for {
		rows, err := answer.Next()
		if rows == nil {
			return all, err
		}
		for i := range rows.Times {
			figures := map[string]float64{}
			for c, name := range answer.Figures.Names() {
				if c -= len(answer.Figures.Names()) - len(answer.Figures.Columns); c >= 0 {
					figures[name] = rows.Values[c][i].Float()
				}
			}
			all[string(rows.Meter)] = append(all[string(rows.Meter)], figures)
		}
	}
}

// checkBills holds each meter's whole energy, and its breaks, against the truth.
func (b *billing) checkBills() {
	q := plan.Plan{Scan: point.Selector{From: point.AlignDown(b.customers[0].readings[0].time, int64(time.Second)), To: b.Now()}}
	var bills, breaks map[string][]map[string]float64
	b.run("billing", func(h *host) (err error) {
		ask := querytest.EnergyQuery{Plan: q, Field: billedField, Group: plan.Group{ByMeter: true}}
		if bills, err = byMeter(h.reader.Run(context.Background(), ask.Planned())); err == nil {
			breaks, err = byMeter(h.reader.Run(context.Background(), q.Reduced(plan.Breaks{Field: billedField})))
		}
		return err
	})
	mayBeCold := time.Duration(q.To-q.From) > b.hosts[0].reader.View().Settings.HotRetention
	for _, c := range b.customers {
		b.require(len(bills[c.id]) == 1, "%s has the bills %v", c.id, bills[c.id])
		bill, last := bills[c.id][0], c.readings[len(c.readings)-1]
		hasTakenPlace := func(e labels.Exchange) bool { return e.At <= last.time }
		lacksRate := c.depot && !c.hasRate && b.kind.Rate < depotRate
		unsettled := lacksRate || len(c.misdeclared) > 0 || slices.ContainsFunc(c.undeclared, hasTakenPlace) || slices.ContainsFunc(c.readings, isFalseReading)
		// Summaries need not serve another kind or rate than the one by which they were made.
		excused := mayBeCold && (b.kindChanged || c.depot)
		switch marked, used := bill["estimated"] != 0, last.used-c.readings[0].used; {
		case unsettled:
			b.require(marked && (excused || len(breaks[c.id]) > 0), "%s is unsettled, and has the bill %v and the breaks %v: %+v", c.id, bill, breaks[c.id], *c)
			b.seen["marked"]++
		case marked:
			b.require(excused, "%s is settled, and has the bill %v and the breaks %v: %+v", c.id, bill, breaks[c.id], *c)
		default:
			b.require(math.Abs(bill["value"]-used) < 1e-6 && len(breaks[c.id]) == 0, "%s used %v, and has the bill %v and the breaks %v: %+v", c.id, used, bill, breaks[c.id], *c)
			if c.offset < 1e9 {
				b.seen["exact across an exchange"]++
			}
		}
	}
}

// listExchanges returns those that the cluster has.
func (b *billing) listExchanges(h *host) (map[string]labels.Exchange, error) {
	listing, err := labelling.ListExchanges(h.node.Agent, point.Selector{}, len(b.meters))
	if listing.More {
		return nil, errors.New("a slow bucket has ended the page early")
	}
	found := map[string]labels.Exchange{}
	for _, row := range listing.Rows {
		field, final, initial := labels.ExchangeCells(row.Values)
		e, fault := labels.ParseExchange(row.Meter, field, final, initial)
		e.At, err = row.From, errors.Join(err, fault)
		found[fmt.Sprint(e.Meter, e.At)] = e
	}
	return found, err
}

func (b *billing) checkExchanges() {
	var found map[string]labels.Exchange
	b.run("listing the exchanges", func(h *host) (err error) { found, err = b.listExchanges(h); return err })
	b.require(reflect.DeepEqual(found, b.declared), "the exchanges are %v, and should be %v", found, b.declared)
}

func (b *billing) settleAll() {
	b.settleExchanges(1)
	b.relabel(1)
	for _, c := range b.customers {
		b.deleteFalseReadings(c)
	}
}

func TestBillsAreExactOrMarkedThroughExchangesEditsAndFaults(t *testing.T) {
	for seed := range uint64(breadth.Of(4, 48)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			hot, changesKind := []time.Duration{30 * time.Second, time.Hour}[seed%2], seed%4 > 1
			inSaver(t, hot, func(s *saver) {
				for range seed { // The saver's world always has the same seed.
					s.Random.Uint64()
				}
				b, calm := newBilling(s), false
				s.Go(func() { b.keepShaking(&calm) })
				b.report(0)
				for b.report(0); len(b.customers[1].readings) < 60; b.report(0.01) {
					switch s.Random.IntN(16) {
					case 0, 1:
						b.settleExchanges(0.7)
					case 2:
						b.misdeclare()
					case 3:
						b.relabel(0.5)
					case 4, 5:
						b.deleteFalseReadings(pick(s.World, b.customers...))
					case 6:
						if changesKind {
							b.changeKind(pick(s.World, billedKinds...))
						}
					}
					if s.Chance(0.4) {
						b.checkBills()
						b.checkExchanges()
					}
				}
				calm = true
				b.settleAll()
				b.changeKind(billedKinds[0])
				b.checkBills()
				s.require(len(b.seen) == 2 || changesKind && hot < time.Hour, "the trial has seen only %v", b.seen)
			}, withBilledKind)
		})
	}
}

// settledBilling returns meters of which some have been exchanged, with all that settled.
func settledBilling(s *saver) *billing {
	b := newBilling(s)
	for range 12 {
		b.report(0.1)
	}
	b.settleAll()
	s.require(len(b.declared) > 0, "no meter was exchanged")
	return b
}

func TestExchangesAndFactsOutliveSweepsAndRestores(t *testing.T) {
	inSaver(t, time.Hour, func(s *saver) {
		b := settledBilling(s)
		b.changeKind(billedKinds[2])
		b.misdeclare()
		b.settleExchanges(1)
		s.backUp(0)
		second, _ := s.restored(s.buckets[backupURL])
		b.saver = second
		b.checkExchanges()
		b.checkBills()
		second.Sleep(time.Minute)
		s.require(len(named(second.cold, ".exchanges.")) == 1, "the restored cluster has the files %v", named(second.cold, ".exchanges."))
		s.require(len(problemsIn(second.cold.Objects)) == 0, "its bucket has the problems %v", problemsIn(second.cold.Objects))
		b.saver, _ = second.restored(second.cold)
		b.checkExchanges()
		first := b.hosts[0].node.Agent.View().Settings.FirstKinds
		s.require(maps.Equal(first, cluster.FieldKinds{billedName: billedKinds[0]}), "the first kinds are %v", first)
	}, withBilledKind)
}

func TestEnergyNeedsTheFirstGroupOnlyOnceThereAreFacts(t *testing.T) {
	inSaver(t, time.Hour, func(source *saver) {
		source.backUp(0)
		s, _ := source.restored(source.buckets[backupURL], func(target *saver) {
			for _, h := range target.hosts[:3] {
				h.Roles = []cluster.Role{cluster.Control, cluster.Router}
				target.addHost("", cluster.Store)
				target.addHost("", cluster.Store)
			}
		})
		b, via := newBilling(s), s.hosts[0]
		b.report(0)
		b.report(0)
		billsWithoutFirstGroup := func() (bills int) {
			members := via.node.Agent.View().Groups[labels.Group].Members[:2]
			for _, h := range s.hosts {
				if slices.ContainsFunc(members, func(m cluster.Member) bool { return m.Node == h.Name }) {
					h.process.Pause()
					defer h.process.Resume()
				}
			}
			s.Sleep(10 * time.Second)
			for _, c := range b.customers {
				ask := querytest.EnergyQuery{Field: billedField}
				ask.Meters, ask.From, ask.To, ask.Timeout = []string{c.id}, c.readings[0].time, c.readings[1].time, 2*time.Second
				s.run("billing", func(h *host) error {
					rows, _ := byMeter(h.reader.Run(context.Background(), ask.Planned())) // The meter's own group may be away too.
					bills += len(rows)
					return nil
				})
			}
			return bills
		}
		s.require(billsWithoutFirstGroup() > 0, "no meter is billed")
		b.relabel(1)
		s.require(billsWithoutFirstGroup() == 0, "a meter is billed without its facts")
	}, withBilledKind)
}

func TestRebuiltGroupsKeepTheExchangesOrSaySo(t *testing.T) {
	for _, manifests := range []bool{true, false} {
		inSaver(t, time.Hour, func(source *saver) {
			s := source.restoredApart()
			b := settledBilling(s)
			b.misdeclare() // The exchanges are then the later of the two files.
			s.rebuildWipedGroups(manifests)
			if s.Sleep(time.Minute); !manifests {
				s.run("missing the exchanges", func(h *host) error {
					found, err := b.listExchanges(h)
					s.require(err != nil, "the exchanges are %v", found)
					status, err := h.node.Agent.Status()
					if problems := fmt.Sprint(status.Problems); err == nil && !strings.Contains(problems, "exchanges import --replace") {
						err = fmt.Errorf("the problems are %s", problems)
					}
					return err
				})
				b.importExchanges([]labels.Exchange{{Meter: "a0", Field: billedName, At: 1, Final: 2, Initial: 3}}, true)
			}
			b.checkExchanges()
		}, withBilledKind)
	}
}
