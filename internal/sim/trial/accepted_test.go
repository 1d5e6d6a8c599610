package trial

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func TestTheSoundBlocksOfCopiesAreServedWhileTheColdStoreIsDown(test *testing.T) {
	stage(test, shortWindow, true, func(r *ruin) {
		r.cold.Failure = 1
		r.writeFor(6*shortWindow, 200*time.Millisecond)
		r.Sleep(checkpointLimit)
		before := len(r.ledger.all)
		r.whileOff(func(i int, d *sim.Disk) {
			d.FlipBit(largestFile(r.stores[i], fmt.Sprintf("groups/%d/block-", r.firstGroup())), 20)
		})
		r.Sleep(time.Minute)
		r.awaitSurvey("serving some of that group", func(missing, _ int) bool { return missing < before/len(r.meters) })
		if r.nothingAside() == nil {
			test.Error("the copies are gone before the group has searched the cold store")
		}
	})
}

func TestWhatWasSalvagedWithoutTheColdStoreIsServedOnceBesideItsHistory(test *testing.T) {
	stage(test, shortWindow, true, func(r *ruin) {
		r.writeFor(6*shortWindow, 200*time.Millisecond)
		r.cold.Failure = 1
		r.writeFor(6*shortWindow, 200*time.Millisecond)
		r.Sleep(checkpointLimit)
		before, blocks := len(r.ledger.all), fmt.Sprintf("groups/%d/block-", r.firstGroup())
		r.whileOff(func(i int, d *sim.Disk) { d.FlipBit(largestFile(r.stores[i], blocks), 20) })
		r.Sleep(time.Minute)
		if !slices.ContainsFunc(slices.Collect(maps.Keys(r.leaderOf(r.firstGroup()).machine.Disk.Files())), func(name string) bool {
			// Salvaged points go into blocks if they come before the floor has risen, and otherwise into an annex.
			return strings.HasPrefix(name, blocks) || strings.HasPrefix(name, fmt.Sprintf("groups/%d/annex-", r.firstGroup()))
		}) {
			test.Error("the group has taken no closed time")
		}
		r.cold.Failure = 0
		for range 2 {
			r.awaitSurvey("serving both", func(missing, _ int) bool { return missing < before/len(r.meters)/4 })
			r.Sleep(time.Minute)
		}
	})
}

func TestAnUnansweredValueDoesNotDisplaceOneThatOnlyTheColdStoreHas(test *testing.T) {
	stage(test, shortWindow, true, func(r *ruin) {
		r.changeSettings(func(s *cluster.Settings) { s.HotRetention = time.Hour })
		r.writeOnce()
		leader, lines := r.leaderOf(r.firstGroup()), []line{{entry: r.newPoint(r.meters[0], r.Now()+int64(3*time.Second))}}
		write := func() error { return r.ask(r.writer, func() error { return r.write(r.writer, lines) }) }
		others := slices.DeleteFunc(slices.Clone(r.stores), func(h *host) bool { return h == leader })
		for _, h := range others {
			r.takeDown(h, true)
		}
		if write() == nil {
			test.Error("one store acknowledged the write")
		}
		r.takeDown(leader, true)
		for _, h := range others {
			h.keptDown--
		}
		lines[0].voltage = 1
		r.await("taking another value", recoveryLimit, write)
		r.Sleep(5 * time.Minute)
		r.cold.Failure = 1
		for _, h := range others {
			r.takeDown(h, true)
		}
		r.rebuild()
		leader.keptDown--
		r.Sleep(time.Minute)
		r.cold.Failure = 0
		r.awaitSurvey("taking the history back", func(missing, _ int) bool { return missing == 0 })
	})
}

// The copies stay until the group has searched the cold store.
func TestAcceptingALossKeepsACopyWhoseSalvageOnlyWaits(test *testing.T) {
	stage(test, shortWindow, true, func(r *ruin) {
		r.cold.Failure = 1
		r.writeFor(6*shortWindow, 200*time.Millisecond)
		r.Sleep(checkpointLimit)
		r.whileOff(func(i int, d *sim.Disk) {
			d.FlipBit(largestFile(r.stores[i], fmt.Sprintf("groups/%d/block-", r.firstGroup())), 20)
		})
		r.Sleep(time.Minute)
		r.blind = true // reads of an accepted loss count as complete
		_, err := r.recover(cluster.RecoverRequest{AcceptLoss: true})
		r.check("control", err)
		for _, h := range r.spares {
			h.keptDown--
		}
		r.Sleep(time.Minute)
		if r.nothingAside() == nil {
			test.Error("the copies are gone")
		}
		r.cold.Failure = 0
		r.await("letting the copies go", recoveryLimit, r.nothingAside)
		r.awaitSurvey("serving the rest", func(missing, _ int) bool { return missing < len(r.ledger.all)/2 })
	})
}
