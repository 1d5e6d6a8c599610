package trial

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// An orderLedger gives random orders, and keeps a check of the last one about each thing.
type orderLedger struct {
	*trial
	holds map[string]func(via *host) bool
	// unerased are the meters that have a point, and tokens those that have not been revoked.
	unerased, tokens []string
	given            int
}

func (l *orderLedger) hasPoint(via *host, meter string) (found, declared bool) {
	l.insist(via, "reading", func() error {
		found = false
		answer, err := via.reader.Run(context.Background(), plan.Plan{Scan: point.Selector{Meters: []string{meter}, To: l.Now()}})
		lost, err := rowsOf(answer, err, func(*query.Rows, int) { found = true })
		declared = len(lost) > 0
		return err
	})
	return found, declared
}

func (l *orderLedger) token(via *host, name string, revoke bool) {
	token := cluster.Token{Name: name, Scope: "read", Hash: [32]byte([]byte(fmt.Sprintf("%32s", name)))}
	l.insist(via, "ordering a token", func() error { return via.node.Agent.Token(cluster.TokenRequest{Token: token, Revoke: revoke}) })
	l.holds["token "+name] = func(via *host) bool {
		return revoke != slices.ContainsFunc(via.node.Agent.View().Tokens, func(t cluster.Token) bool { return t.Name == name })
	}
}

// give gives one order.
func (l *orderLedger) give(via *host) {
	l.given++
	settings := func(via *host) *cluster.Settings { return &via.node.Agent.View().Settings }
	switch kind := l.Random.IntN(5); {
	case kind == 0 && len(l.unerased) > 0:
		meter := l.unerased[0]
		l.unerased = l.unerased[1:]
		l.eraseMeter(via, meter)
		l.holds["delete "+meter] = func(via *host) bool { found, _ := l.hasPoint(via, meter); return !found }
	case kind == 1:
		name := fmt.Sprint("f", l.given)
		l.orderSettings(via, withField(name))
		l.holds["field "+name] = func(via *host) bool { return slices.Contains(settings(via).Fields, name) }
	case kind == 2 && len(l.tokens) > 0:
		l.token(via, l.tokens[0], true)
		l.tokens = l.tokens[1:]
	case kind == 3:
		retention := l.settings.ColdRetention + time.Duration(l.given)*24*time.Hour
		l.orderSettings(via, func(s *cluster.Settings) { s.ColdRetention = retention })
		l.holds["retention"] = func(via *host) bool { return settings(via).ColdRetention == retention }
	default:
		lead := pick(l.World, 5*time.Second, 6*time.Second)
		l.orderSettings(via, func(s *cluster.Settings) { s.Lead = lead })
		l.holds["lead"] = func(via *host) bool { return settings(via).Lead == lead }
	}
}

func (l *orderLedger) giveSome(via *host, orders int) {
	for range orders {
		l.give(via)
	}
}

// begin stores a point of each meter, and gives a first order.
func (l *orderLedger) begin() {
	first := l.with(cluster.Router)[0]
	l.unerased, l.tokens = slices.Clone(l.meters), []string{"a", "b", "c", "d"}
	l.check(first.Name, l.send(first, l.liveLines()))
	for _, name := range l.tokens {
		l.token(first, name, false)
	}
	l.give(first)
}

func (l *orderLedger) audit(via *host, when string) {
	for _, order := range slices.Sorted(maps.Keys(l.holds)) {
		if !l.holds[order](via) {
			l.Fail(fmt.Errorf("%s, the %s does not hold", when, order))
		}
	}
	if view := via.node.Agent.View(); view.OrdersInDoubt() {
		l.Fail(fmt.Errorf("%s, orders are in doubt: %+v", when, view.Record))
	}
}

func (l *orderLedger) auditPoints(via *host) {
	for _, meter := range l.unerased {
		if found, declared := l.hasPoint(via, meter); !found || declared {
			l.Fail(fmt.Errorf("the point of %s is read: %v, and a loss is declared: %v", meter, found, declared))
		}
	}
}

// recoverAndAudit has a recovery of control lack orders, and sometimes a scheme. Each order must hold as soon as the operator has taken
// it, and no node that returns may change that.
func (l *orderLedger) recoverAndAudit() {
	forks := l.Random.IntN(2) == 0
	l.begin()
	router, lost := l.recoverControlFromBefore(func(via *host) {
		l.giveSome(via, 6)
		if forks {
			l.check(via.Name, l.move(via, l.meters[len(l.meters)-1]))
		}
	})
	l.audit(router, "after the recovery")
	l.token(router, "new", false)
	l.giveSome(router, 3)
	l.Random.Shuffle(len(lost), func(i, j int) { lost[i], lost[j] = lost[j], lost[i] })
	for _, h := range lost {
		h.keptDown = 0
		l.Sleep(10 * time.Second)
		l.audit(router, "once "+h.Name+" is back")
		if forks {
			l.takeDown(h, false)
			h.machine.Disk.FlipBit("view", 0)
			h.keptDown = 0
		}
	}
	l.Sleep(30 * time.Second)
	l.audit(router, "in the end")
	l.auditPoints(router)
}

// goBackAndAudit gives orders on copies of all disks, at the cluster's addresses, and then restores the disks. The operator takes the
// orders if that was a rollback, and drops them if it was a drill. Sometimes most disks are lost too.
func (l *orderLedger) goBackAndAudit() {
	drill, recovers := l.Random.IntN(2) == 0, l.Random.IntN(2) == 0
	router := l.with(cluster.Router)[0]
	l.begin()
	l.Sleep(5 * time.Second)
	putBack, before := l.copyDisks(), *l
	before.holds = maps.Clone(l.holds)
	settings := router.node.Agent.View().Settings
	l.orderSettings(router, withField("other"))
	l.giveSome(router, 6)
	l.Sleep(5 * time.Second)
	if drill {
		*l = before
		l.dropsOrder = func(cluster.LackedOrder) bool { return true }
	}
	if recovers {
		putBack(l.hosts[1], l.hosts[2])
		l.check("the recovery", l.goOnWithout(router, l.hosts[1].Name, l.hosts[2].Name))
	} else {
		putBack()
		l.requireProblem("orders_in_doubt", "records orders that control lacks")
		if l.ask(router, func() error { _, err := router.node.Edits.Begin(deleteOf("early", l.Now())); return err }) == nil {
			l.Fail(errors.New("a control that lacks orders takes a delete"))
		}
		l.giveUp(router)
	}
	if now := router.node.Agent.View().Settings; drill && !reflect.DeepEqual(now, settings) {
		l.Fail(fmt.Errorf("a drill has changed the settings to %+v", now))
	}
	l.audit(router, "after the choice")
	l.giveSome(router, 3)
	l.Sleep(30 * time.Second)
	l.audit(router, "in the end")
	l.auditPoints(router)
}

// restoreAndAudit gives orders, and restores a backup. Its orders must hold in the heir, whose own record begins with no doubt.
func (l *orderLedger) restoreAndAudit() {
	l.begin()
	l.giveSome(l.with(cluster.Router)[0], 6)
	l.buckets[backupURL] = l.NewBucket()
	source := &saver{site: l.site, vault: guard(l.buckets[backupURL])}
	source.backUp(0)
	heir, _ := source.restored(l.buckets[backupURL])
	l.trial = &trial{site: heir.site, counts: l.counts, settings: l.settings, meters: l.meters}
	for _, name := range l.tokens { // A backup has no credentials.
		delete(l.holds, "token "+name)
	}
	l.tokens = nil
	router := l.with(cluster.Router)[0]
	l.audit(router, "after the restore")
	l.giveSome(router, 4)
	l.Sleep(15 * time.Second)
	l.audit(router, "in the end")
	l.auditPoints(router)
	if record := router.node.Agent.View().Record; !record.Covers {
		l.Fail(fmt.Errorf("the heir keeps no record: %+v", record))
	}
}

func runLedger(test *testing.T, seeds uint64, run func(*orderLedger)) {
	for seed := *firstSeed; seed < *firstSeed+max(seeds, uint64(*ledgerSeeds)); seed++ {
		err := sim.Run(seed, func(w *sim.World) {
			t := shapedTrial(w, nil, controlOnStores(3, 2), func(s *cluster.Settings) { s.Autopilot = false })
			run(&orderLedger{trial: t, holds: map[string]func(*host) bool{}})
		})
		if err != nil {
			test.Errorf("seed %d: %v", seed, err)
		}
	}
}

var ledgerSeeds = flag.Int("ledgers", 0, "run at least this many seeds of each ledger of orders")

func TestAfterARecoveryOfControlEachOrderHolds(test *testing.T) {
	runLedger(test, 4, (*orderLedger).recoverAndAudit)
}

func TestAfterARestoreEachOrderHolds(test *testing.T) {
	runLedger(test, 2, (*orderLedger).restoreAndAudit)
}

func TestAfterARollbackEachOrderHoldsAndNoneOfADrill(test *testing.T) {
	runLedger(test, 6, (*orderLedger).goBackAndAudit)
}
