package trial

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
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
		answer, err := via.reader.Readings(context.Background(), query.Query{Selector: point.Selector{Meters: []string{meter}, To: l.Now()}})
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

// give gives one order. Only a control that is not in doubt takes deletes, and a new field would take the place of a lost one.
func (l *orderLedger) give(via *host, deletes, fields bool) {
	l.given++
	settings := func(via *host) *cluster.Settings { return &via.node.Agent.View().Settings }
	switch kind := l.Random.IntN(5); {
	case kind == 0 && deletes && len(l.unerased) > 0:
		meter := l.unerased[0]
		l.unerased = l.unerased[1:]
		l.eraseMeter(via, meter)
		l.holds["delete "+meter] = func(via *host) bool { found, _ := l.hasPoint(via, meter); return !found }
	case kind == 1 && fields:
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
		l.insist(via, "ordering the lead", func() error {
			from, to := *settings(via), *settings(via)
			to.Lead = lead
			return via.node.Agent.Reconfigure(cluster.ConfigureRequest{From: from, To: to, Named: []string{cluster.LeadSetting}})
		})
		l.holds["lead"] = func(via *host) bool { return settings(via).Lead == lead }
	}
}

// recoverAndAudit has a recovery of control lose orders, and sometimes a scheme. Each must hold again once any node that knew it is
// back. Until then the orders must be in doubt, unless the loss is accepted.
func (l *orderLedger) recoverAndAudit() {
	first, draw := l.with(cluster.Router)[0], func() bool { return l.Random.IntN(2) == 0 }
	forks, accepted := draw(), draw()
	l.unerased, l.tokens = slices.Clone(l.meters), []string{"a", "b", "c", "d"}
	l.check(first.Name, l.send(first, l.liveLines()))
	for _, name := range l.tokens {
		l.token(first, name, false)
	}
	l.give(first, true, true)
	missed := func(via *host) {
		for range 6 {
			l.give(via, true, true)
		}
		if forks {
			l.check(via.Name, l.move(via, l.meters[len(l.meters)-1]))
		}
	}
	router, lost := l.recoverControlFromBefore(missed)
	audit := func(when string) {
		for _, order := range slices.Sorted(maps.Keys(l.holds)) {
			if !l.holds[order](router) {
				l.Fail(fmt.Errorf("%s, the %s does not hold; forks %v, accepted %v", when, order, forks, accepted))
			}
		}
	}
	if len(router.node.Agent.View().Unheard()) == 0 {
		audit("after the recovery")
	}
	if accepted {
		l.giveUp(router)
	}
	l.token(router, "new", false)
	for range 3 {
		l.give(router, accepted, false)
	}
	l.Random.Shuffle(len(lost), func(i, j int) { lost[i], lost[j] = lost[j], lost[i] })
	for _, h := range lost {
		h.keptDown = 0
		l.Sleep(10 * time.Second)
		audit("once " + h.Name + " is back")
		if forks {
			l.takeDown(h, false)
			h.machine.Disk.FlipBit("view", 0)
			h.keptDown = 0
		}
	}
	l.Sleep(30 * time.Second)
	audit("in the end")
	for _, meter := range l.unerased {
		if found, declared := l.hasPoint(router, meter); !found || declared {
			l.Fail(fmt.Errorf("the point of %s is read: %v, and a loss is declared: %v", meter, found, declared))
		}
	}
}

func TestAfterARecoveryOfControlEachOrderHoldsOrIsInDoubt(test *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+4; seed++ {
		err := sim.Run(seed, func(w *sim.World) {
			t := shapedTrial(w, nil, controlOnStores(3, 2), func(s *cluster.Settings) { s.Autopilot = false })
			(&orderLedger{trial: t, holds: map[string]func(*host) bool{}}).recoverAndAudit()
		})
		if err != nil {
			test.Errorf("seed %d: %v", seed, err)
		}
	}
}
