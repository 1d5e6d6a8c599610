package router

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A costlyBody has one point, and takes a worker a microsecond for each byte that it is said to have.
type costlyBody struct {
	caller
	rig      *rig
	write    Write
	unpacked int64
}

func (b *costlyBody) Unpack(large bool) bool {
	if b.unpacked > LargeCost && !large {
		b.write.Cost = LargeCost + 1
		return true
	}
	b.write.Packed, b.write.Cost = false, b.unpacked
	return true
}

// Release spends the time if the body has been parsed. One that is dropped unparsed is released under the queue's lock.
func (b *costlyBody) Release() {
	if b.rig.queue.mu.TryLock() {
		b.rig.queue.mu.Unlock()
		b.rig.Sleep(time.Duration(b.unpacked) * time.Microsecond)
	}
}

// A costlyWrite describes a write to a router whose processor is what binds.
type costlyWrite struct {
	sent, unpacked int64
	age            time.Duration
}

func (r *rig) sendCostly(from *Sender, c costlyWrite) (stored bool, took time.Duration) {
	b := &costlyBody{caller: caller{answered: r.NewSignal()}, rig: r, unpacked: max(c.sent, c.unpacked)}
	b.write = Write{Lines: []byte(r.lines(1, "a", c.age)), Unit: time.Nanosecond, Packed: c.unpacked > 0, Memory: c.sent, Cost: c.sent, Sender: from, Source: b}
	start := r.Elapsed()
	r.Offer(&b.write)
	b.answered.Wait(sched.Forever)
	if len(b.result.Refused) > 0 && b.result.Refused[0].Reason != point.Overloaded {
		r.t.Errorf("got %+v", b.result)
	}
	return b.result.Accepted == 1, r.Elapsed() - start
}

// floodWith has some senders repeat a write for 5 s, each on one connection or on a new one every time. The counts are final once that has passed.
func (r *rig) floodWith(senders int, c costlyWrite, reconnect bool) (served, refused *int) {
	served, refused = new(int), new(int)
	for end := r.Elapsed() + 5*time.Second; senders > 0; senders-- {
		r.Go(func() {
			for from := new(Sender); r.Elapsed() < end; {
				if reconnect {
					from = new(Sender)
				}
				if stored, took := r.sendCostly(from, c); stored {
					*served++
				} else if *refused++; took < queuedFor || took > heldFor {
					r.t.Errorf("a refusal took %v", took)
				}
			}
		})
	}
	return served, refused
}

func (r *rig) useOneCore(memory int64) {
	r.Router = New(r.World, r.cluster, 1, admit.NewBudget(r.World, "writes", memory))
}

func TestAModestSenderIsNeitherRefusedNorKeptWaitingByGreedyOnes(t *testing.T) {
	for name, c := range map[string]struct {
		senders int
		write   costlyWrite
	}{
		"flood": {40, costlyWrite{sent: 50_000}},
		"large": {4, costlyWrite{sent: LargeCost + 1}},
		"bombs": {4, costlyWrite{sent: 2000, unpacked: LargeCost + 1}},
	} {
		simulate(t, 1, func(r *rig) {
			r.useOneCore(1 << 30)
			served, refused := r.floodWith(c.senders, c.write, false)
			r.Sleep(time.Millisecond)
			modest := new(Sender)
			for range 5 {
				if stored, took := r.sendCostly(modest, costlyWrite{sent: 1000}); !stored || took > 51*time.Millisecond {
					t.Errorf("%s: stored is %t after %v", name, stored, took)
				}
				r.Sleep(time.Second)
			}
			r.Sleep(AnswerWithin)
			if capacity := 5_000_000 / int(max(c.write.sent, c.write.unpacked)); *served < capacity*9/10 || *refused == 0 {
				t.Errorf("%s: %d writes were served of a possible %d, and %d refused", name, *served, capacity, *refused)
			}
		})
	}
}

func TestJunkThatUnpacksOnNewConnectionsCostsAModestSenderNoWrite(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.useOneCore(1 << 30)
		r.floodWith(12, costlyWrite{sent: 3000, unpacked: 500_000}, true)
		modest := new(Sender)
		for range 5 {
			r.Sleep(time.Second / 2)
			if stored, took := r.sendCostly(modest, costlyWrite{sent: 100_000}); !stored {
				t.Errorf("a modest write was refused after %v", took)
			}
		}
	})
}

func TestAFullRouterGivesLivePointsMostOfItsTimeAndOldOnesAFloor(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.useOneCore(1 << 30)
		fresh, _ := r.floodWith(200, costlyWrite{sent: 10_000}, false)
		old, _ := r.floodWith(200, costlyWrite{sent: 10_000, age: 5 * time.Minute}, false)
		if r.Sleep(5 * time.Second); *old < 500/10 || *fresh < 500*8/10 {
			t.Errorf("of a possible 500, %d live writes were served and %d old ones", *fresh, *old)
		}
	})
}

func TestARareLargeWriteIsServedAmidAFloodOfSmallOnes(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.useOneCore(1 << 30)
		r.floodWith(500, costlyWrite{sent: 5000}, false)
		r.Sleep(2 * time.Second)
		stored := false
		for range 3 {
			once, _ := r.sendCostly(new(Sender), costlyWrite{sent: 50_000})
			stored = stored || once
		}
		if !stored {
			t.Error("it was refused three times")
		}
	})
}

func TestAFullQueueDropsTheGreediestBodiesAndLetsTheirSendersWait(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		const memory = 32 << 20
		r.useOneCore(memory)
		_, refused := r.floodWith(100, costlyWrite{sent: 500_000}, false)
		r.Sleep(10 * time.Millisecond)
		if _, held := r.Queued(); float64(held) > memory*bodiesCeiling {
			t.Errorf("the queue holds %d bytes", held)
		}
		if stored, took := r.sendCostly(new(Sender), costlyWrite{sent: 1000}); !stored {
			t.Errorf("a small write was refused after %v", took)
		}
		r.Sleep(5*time.Second + AnswerWithin)
		if writes, held := r.Queued(); writes != 0 || held != 0 || *refused == 0 {
			t.Errorf("%d were refused, and %d bytes are left in %d writes", *refused, held, writes)
		}
	})
}

func TestWritesThatWaitBehindAQuestionToControlAreNoOverload(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.useOneCore(1 << 30)
		r.cluster.Settings().Measurements = cluster.Names{}
		r.cluster.ControlDelay = 450 * time.Millisecond
		r.cluster.Pulse()
		took := make([]time.Duration, 20)
		_ = sched.Parallel(r.World, len(took), len(took), func(i int) error {
			r.Sleep(time.Duration(i) * 10 * time.Millisecond)
			var stored bool
			if stored, took[i] = r.sendCostly(new(Sender), costlyWrite{sent: 100}); !stored {
				t.Errorf("a write was refused after %v", took[i])
			}
			return nil
		})
		if slices.Min(took) <= queuedFor {
			t.Errorf("control held the writes up for only %v", slices.Min(took))
		}
	})
}

// The request's deadline has nearly come when its line that is too old needs control's word.
func TestASilentControlDelaysNoAnswerBeyondThePromise(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.silence(1)
		r.cluster.ControlDown = true
		r.expect(r.lines(1, "a", 0)+line("m", 1, 1), "0 unavailable[1] scheme_unsure[2]", AnswerWithin+100*time.Millisecond)
	})
}
