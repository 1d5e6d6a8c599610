package trial

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// Each store in turn has little memory. One of them leads the group that the ids go to, one applies its log and one rests.
func TestInventedIdsFitInTheMemoryOfEveryReplica(test *testing.T) {
	const memory = 6 << 20
	for small := range 3 {
		err := sim.Run(*firstSeed, func(w *sim.World) {
			t := shapedTrial(w, nil, controlApart(3))
			h, router := t.with(cluster.Store)[small], t.with(cluster.Router)[0]
			h.memory = memory
			w.Sleep(15 * time.Second)
			flood := func(round int) {
				var body []byte
				for i := range 200 {
					body = fmt.Appendf(body, "reading,meter=z%060d%060d voltage=1 %d\n", round, i, t.Now())
				}
				_ = t.ask(router, func() error { router.router.Write(body, time.Nanosecond); return nil })
				w.Sleep(100 * time.Millisecond)
			}
			for round := range 200 {
				flood(round)
			}
			t.wakeReplicas(h)
			flood(0)
			w.Sleep(time.Second)
			if used := h.node.Store.Stats().Budget.Bytes; used > memory*2/3 || used < memory/5 {
				w.Fail(fmt.Errorf("the meters take %d bytes of %d", used, memory))
			}
		})
		if err != nil {
			test.Errorf("store %d: %v", small, err)
		}
	}
}

// The flood goes on in the range of the known meters, and each move finds the stores at their limit.
func TestInventedIdsCostNoMeterThatMovesItsPoints(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		for _, h := range t.with(cluster.Store) {
			h.memory = 12 << 20
		}
		t.Sleep(15 * time.Second)
		via, invented := t.with(cluster.Router)[0], 0
		send := func(format string, first, count int) (result router.Result) {
			var body []byte
			for i := range count {
				body = fmt.Appendf(body, "reading,meter="+format+" voltage=1 %d\n", first+i, t.Now())
			}
			t.check(via.Name, t.ask(via, func() error { result = via.router.Write(body, time.Nanosecond); return nil }))
			return result
		}
		flood := func() bool {
			invented += 500
			t.Sleep(100 * time.Millisecond)
			return send("z%0120d", invented, 500).Accepted < 500
		}
		require := func(what, format string, first, count int) {
			if result := send(format, first, count); result.Accepted != count {
				t.Fail(fmt.Errorf("%s: %d of %d are stored", what, result.Accepted, count))
			}
		}
		require("the known meters", "z-known-%d", 0, 300)
		for !flood() {
		}
		for move := range 3 {
			was := t.groupOf("z").ID
			t.check(via.Name, t.move(via, "z"))
			for range 150 {
				flood()
			}
			if t.groupOf("z").ID == was {
				t.Fail(errors.New("the range has not moved"))
			}
			require(fmt.Sprint("the known meters after move ", move), "z-known-%d", 0, 300)
			require("an honest new meter", "z-new-%d", move, 1)
		}
		t.check(via.Name, t.ask(via, func() error {
			status, err := via.node.Agent.Status()
			if err == nil && cluster.HealthOf(status.Problems) != cluster.Failing {
				return fmt.Errorf("points are refused, and the problems are %v", status.Problems)
			}
			return err
		}))
	}, func(s *cluster.Settings) { s.Autopilot = false })
}

// fillWithMeters stores 300 meters named z-known-N, and brings all stores to their limit on meters.
func (t *trial) fillWithMeters() (via *host, send func(format string, first, count int) (stored bool)) {
	for _, h := range t.with(cluster.Store) {
		h.memory = 12 << 20
	}
	t.Sleep(15 * time.Second)
	via = t.with(cluster.Router)[0]
	send = func(format string, first, count int) (stored bool) {
		var body []byte
		for i := range count {
			body = fmt.Appendf(body, "reading,meter="+format+" voltage=1 %d\n", first+i, t.Now())
		}
		t.check(via.Name, t.ask(via, func() error { stored = via.router.Write(body, time.Nanosecond).Accepted == count; return nil }))
		return stored
	}
	send("z-known-%d", 0, 300)
	for invented, room := 0, true; room; invented += 20 {
		room = false
		for _, meter := range t.meters {
			room = send(meter+"%0120d", invented, 20) || room
		}
		t.Sleep(100 * time.Millisecond)
	}
	return via, send
}

// Maintenance hands a store's groups over, which wakes replicas on the others.
func TestWokenReplicasLeaveRoomForMetersThatMove(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		via, send := t.fillWithMeters()
		t.check(via.Name, t.ask(via, func() error {
			_, err := via.node.Agent.Maintain(cluster.MaintenanceRequest{Nodes: []string{t.with(cluster.Store)[0].Name}, For: time.Minute})
			return err
		}))
		t.Sleep(12 * time.Second)
		t.check(via.Name, t.move(via, "z"))
		t.Sleep(15 * time.Second)
		if send("z-invented-%0110d", 0, 300) {
			t.Fail(errors.New("new meters find room, so no store is at its limit"))
		}
		if !send("z-known-%d", 0, 300) {
			t.Fail(errors.New("known meters are refused"))
		}
	}, func(s *cluster.Settings) { s.Autopilot = false })
}

// Only with under three replicas is there a state between the end of the trickle and a full store.
func TestAnOvercrowdedStoreTakesMetersThatMoveAndNoNewOne(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		via, send := t.fillWithMeters()
		for _, h := range t.with(cluster.Store) {
			h.memory = h.node.Store.Stats().Budget.Bytes * 5 / 2 // The meters then take 60% of the two thirds that count.
		}
		t.Sleep(12 * time.Second)
		t.check(via.Name, t.move(via, "z"))
		t.Sleep(15 * time.Second)
		if send("z-invented-%d", 0, 1) {
			t.Fail(errors.New("a new meter finds room, so no store is overcrowded"))
		}
		if !send("z-known-%d", 0, 300) {
			t.Fail(errors.New("known meters are refused"))
		}
	}, func(s *cluster.Settings) { s.Autopilot, s.Replicas = false, 1 })
}

func TestWakingTheSparesRefusesNoMeterWithinTheLimit(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		stores, via, invented := t.with(cluster.Store), t.with(cluster.Router)[0], 0
		for _, h := range stores {
			h.memory = 12 << 20
		}
		t.Sleep(15 * time.Second)
		addMeters := func() {
			var body []byte
			for range 200 {
				invented++
				body = fmt.Appendf(body, "reading,meter=%s%0120d voltage=1 %d\n", t.meters[invented%len(t.meters)], invented, t.Now())
			}
			t.check(via.Name, t.ask(via, func() error {
				if result := via.router.Write(body, time.Nanosecond); len(result.Refused) > 0 {
					return errors.New(result.Refused[0].Detail)
				}
				return nil
			}))
			t.Sleep(100 * time.Millisecond)
		}
		nearLimit := func(h *host) bool { b := h.node.Store.Stats().Budget; return b.Bytes > b.Limit*85/100 }
		for !slices.ContainsFunc(stores, nearLimit) {
			addMeters()
		}
		for _, h := range stores {
			t.wakeReplicas(h)
		}
		t.Sleep(2 * time.Second)
		addMeters()
	}, func(s *cluster.Settings) { s.Autopilot = false })
}

func (t *trial) wakeReplicas(h *host) {
	t.check(h.Name, t.ask(h, func() (err error) {
		for _, r := range h.node.Host.Replicas() {
			if err == nil {
				_, err = r.Read(10 * time.Second)
			}
		}
		return err
	}))
}

// The stores are at their limit on meters, so the new group's leader has questions for the dead one.
func TestMetersThatLeaveADeadGroupWaitForItOnlyOnce(test *testing.T) {
	play(test, controlApart(6), func(t *trial) {
		via, send := t.fillWithMeters()
		dead := t.membersOf(t.groupOf("z"))[:2]
		for _, h := range dead {
			t.takeDown(h, true)
		}
		t.Sleep(12 * time.Second)
		t.check(via.Name, t.move(via, "z"))
		t.Sleep(15 * time.Second)
		for i := range 30 {
			began := t.Elapsed()
			if stored, took := send("z-known-%d", 10*i, 10), t.Elapsed()-began; !stored || i > 0 && took > 300*time.Millisecond {
				t.Fail(fmt.Errorf("request %d took %v, and all is stored: %v", i, took, stored))
			}
		}
		// Once the group is back it is asked again, so invented ids get no room.
		for _, h := range dead {
			h.keptDown--
		}
		t.Sleep(15 * time.Second)
		send("z-new-%d", 0, 1)
		t.Sleep(time.Second)
		if send("z-invented-%0110d", 0, 500) {
			t.Fail(errors.New("invented ids pass for meters that moved"))
		}
	}, func(s *cluster.Settings) { s.Autopilot = false })
}

func TestAFloodLeavesRoomForMetersThatLeaveAGroupWithOneMemberLeft(test *testing.T) {
	play(test, controlApart(6), func(t *trial) {
		via, send := t.fillWithMeters()
		survivor := t.leaderOf("z")
		for _, h := range t.membersOf(t.groupOf("z")) {
			if h != survivor {
				t.takeDown(h, true)
			}
		}
		t.Sleep(12 * time.Second)
		t.check(via.Name, t.move(via, "z"))
		t.Sleep(15 * time.Second)
		for i := range 50 {
			send("z-invented-%0110d", 500*i, 500)
			t.Sleep(100 * time.Millisecond)
		}
		if !send("z-known-%d", 0, 300) {
			t.Fail(errors.New("known meters are refused"))
		}
		if !send("z-new-%d", 0, 1) {
			t.Fail(errors.New("an honest new meter is refused"))
		}
	}, func(s *cluster.Settings) { s.Autopilot = false })
}

// holdsNoRequests fails while some node counts memory for a read, or for a write that waits at a store. Cold scans are kept for a while.
func (t *trial) holdsNoRequests() error {
	for _, h := range t.hosts {
		if !h.up() {
			continue
		}
		budgets := slices.Concat(h.node.Agent.Memory.Pages.Stats(), h.node.Agent.Memory.Upkeep.Stats())
		if h.readersMemory != nil {
			budgets = append(budgets, h.readersMemory.Queries.Stats()...)
		}
		for _, b := range budgets {
			if (b.Used > 0 || b.Waiting > 0) && !strings.HasPrefix(b.Name, "read_ahead") {
				return fmt.Errorf("%s has %+v", h.Name, b)
			}
		}
	}
	return nil
}
