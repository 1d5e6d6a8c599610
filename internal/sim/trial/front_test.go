package trial

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// An ordinary trial has too few stores for a write front. A fronted one has enough, and makes the autopilot widen, narrow and move
// the front while the faults strike.

const (
	// The seeds from firstFrontedSeed up to firstMovingSeed give fronted trials.
	firstFrontedSeed = 125_000_001
	frontedSeeds     = 20
	// For frontPrelude only the front's own moves draw faults. In the storm that follows, control can seldom make a scheme.
	frontPrelude = 80 * time.Second
	// The autopilot first narrows the front after about firstNarrowing.
	firstNarrowing = 35 * time.Second
)

func TestPromisesHoldWhileTheFrontMoves(t *testing.T) {
	const enough = 20
	counts := requirePromises(t, firstFrontedSeed-1+*firstSeed, max(1, frontedSeeds**seedCount/fullSeeds))
	for _, move := range frontMoves {
		if counts["seeds"] >= enough && counts["schemes: "+move] == 0 {
			t.Errorf("no scheme said %q", move)
		}
	}
}

// frontMoves are words from the reasons of the front's schemes.
var frontMoves = []string{"the front widens", "the front narrows", "have had their share", "to its host"}

// configureFront gives the autopilot a load that it heeds, and a front of one or two groups.
func (t *trial) configureFront() {
	t.settings.Autopilot, t.settings.MinFront, t.settings.Replicas = true, 1, 3
	if len(t.with(cluster.Store)) >= 12 && t.Chance(0.5) {
		t.settings.MinFront = 2
	}
	t.maxBatch, t.changeEvery = 30, pick(t.World, 10*time.Second, time.Minute)
	t.prelude = frontPrelude
}

// playPrelude writes while the front narrows, and then moves under pressure.
func (t *trial) playPrelude() {
	t.Go(t.keepPressingFront)
	t.Go(t.keepStrikingMoves)
	for end := t.Elapsed() + t.prelude; t.Elapsed() < end; t.Sleep(t.Between(0, 300*time.Millisecond)) {
		t.sendBatch()
	}
}

// keepPressingFront has the stores of the front report that their hosts rob them, or that all are too busy.
func (t *trial) keepPressingFront() {
	const pressure = 15 * time.Second
	for t.Sleep(firstNarrowing + t.Between(0, pressure)); !t.calm; t.Sleep(t.Between(0, pressure)) {
		stores := t.frontStores()
		if len(stores) == 0 {
			continue
		}
		cpu, stolen := 0.99, 0.0
		if t.Chance(0.5) {
			stores, stolen = []*host{pick(t.World, stores...)}, 0.9
		}
		for _, h := range stores {
			h.cpu, h.stolen = cpu, stolen
		}
		t.calmed.Await(t, pressure, func() bool { return t.calm })
		for _, h := range stores {
			h.cpu, h.stolen = 0, 0
		}
	}
}

// keepStrikingMoves strikes a store that is joining the front or leaving it, before the threshold or just after.
func (t *trial) keepStrikingMoves() {
	for before := []*host(nil); !t.calm; t.Sleep(250 * time.Millisecond) {
		now := t.frontStores()
		moving := t.where(func(h *host) bool { return slices.Contains(before, h) != slices.Contains(now, h) })
		if len(before) > 0 && len(now) > 0 && len(moving) > 0 && t.Chance(0.6) {
			t.Sleep(t.Between(0, t.settings.Lead+time.Second))
			if h := pick(t.World, moving...); !t.calm && !h.gone && len(t.striking) < maxPounces && !slices.Contains(t.sheltered, h) {
				t.counts["faults aimed at a move of the front"]++
				t.start(pick(t.World, passingFaults...), h)
			}
		}
		before = now
	}
}

// frontStores returns the stores that take live points, as far as some router knows.
func (t *trial) frontStores() []*host {
	router := t.with(cluster.Router)[0]
	if !router.up() {
		return nil
	}
	names := router.node.Agent.View().FrontStores()
	return t.where(func(h *host) bool { return slices.Contains(names, h.Name) })
}

func (t *trial) countFrontMove(reason string) {
	for _, move := range frontMoves {
		if strings.Contains(reason, move) {
			t.counts["schemes: "+move]++
		}
	}
}
