package trial

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// destroyingOrders are those that could take from a backup what was there when it began.
var destroyingOrders = []struct {
	name string
	give func(*host) error
}{
	{"a delete", func(h *host) error {
		_, err := h.node.Edits.Begin(cluster.EditRequest{RequestID: "z", Kind: cluster.EditDelete, Meters: []string{"z"}, To: math.MaxInt64})
		return err
	}},
	{"a shorter retention", func(h *host) error {
		from := h.node.Agent.View().Settings
		to := from
		to.HotRetention, to.ColdRetention = from.LateWindow, from.LateWindow
		return h.node.Agent.Configure(from, to)
	}},
}

// beginHeldBackup begins a backup in which the second group takes its snapshot only once release has been called.
func (s *saver) beginHeldBackup() (run *backup.Run, release func()) {
	run, held := &backup.Run{}, true
	s.buckets[backupURL].Objects = delaying{s.vault, func(name string) {
		for held && strings.Contains(name, "/2/") {
			s.Sleep(100 * time.Millisecond)
		}
	}}
	s.run("beginning a backup", func(h *host) error { return s.advanceBackup(h, run, 0) })
	return run, func() { held = false }
}

func TestAnOrderThatDestroysDataWaitsForABackup(t *testing.T) {
	for _, order := range destroyingOrders {
		t.Run(order.name, func(t *testing.T) {
			inSaver(t, time.Hour, func(s *saver) {
				s.writeFor(1)
				run, release := s.beginHeldBackup()
				for range 30 {
					s.run("backing up", func(h *host) error { return s.advanceBackup(h, run, 0) })
					err := s.ask(s.hosts[1], func() error { return order.give(s.hosts[1]) })
					s.require(rpc.CodeOf(err) == rpc.Conflict && strings.Contains(err.Error(), run.ID), "beside a backup it got %v", err)
					s.Sleep(time.Second)
				}
				for release(); !run.Whole; {
					s.run("backing up", func(h *host) error { return s.advanceBackup(h, run, 0) })
				}
				s.must(s.ask(s.hosts[1], func() error { return order.give(s.hosts[1]) }))
				target, _ := s.restored(s.buckets[backupURL])
				target.holdsAll(0)
			})
		})
	}
}

// advanceUnasked makes rounds that go straight to the groups, as those of a router that was paused after it had asked control.
// Unless mayClose is set, the requests for the record are lost.
func (s *saver) advanceUnasked(run *backup.Run, mayClose bool) {
	h := s.hosts[0]
	for range 50 {
		s.must(s.ask(h, func() error {
			run.Advance(h.process, func(group timeline.GroupID, request []byte) ([]byte, error) {
				if !mayClose && bytes.Contains(request, []byte(`"parts"`)) {
					return nil, errors.New("the request is lost")
				}
				return h.node.Agent.CallGroup(group, rpc.KindBackup, time.Second, request)
			})
			return nil
		}))
	}
}

func TestABackupThatAnOrderHasSpoiltGetsNoRecord(t *testing.T) {
	for _, order := range destroyingOrders {
		t.Run(order.name, func(t *testing.T) {
			inSaver(t, time.Hour, func(s *saver) {
				s.writeFor(1)
				run, release := s.beginHeldBackup()
				release()
				s.advanceUnasked(run, false)
				s.run("outwaiting the lock", order.give)
				s.advanceUnasked(run, true)
				records := named(s.vault, "/backup-")
				s.require(len(run.Parts) == len(run.Groups) && !run.Recorded && len(records) == 0, "the backup is %+v, with the records %v", run, records)
				h := s.hosts[0]
				err := s.ask(h, func() error { return s.advanceBackup(h, run, 0) })
				s.require(errors.Is(err, member.ErrSpoilt), "its next round got %v", err)
			})
		})
	}
}

func TestARestoreTakesNoBackupWhoseSnapshotCameAfterSuchAnOrder(t *testing.T) {
	for _, order := range destroyingOrders {
		t.Run(order.name, func(t *testing.T) {
			inSaver(t, time.Hour, func(s *saver) {
				s.writeFor(1)
				earlier := s.backUp(0)
				s.writeFor(2)
				run, release := s.beginHeldBackup()
				s.run("outwaiting the lock", order.give)
				release()
				s.advanceUnasked(run, true)
				until := s.plan(s.buckets[backupURL]).Until
				s.require(!run.Recorded && until == earlier.Began, "a restore takes the backup of %d, and the spoilt one is %+v", until, run)
			})
		})
	}
}

// Each seed draws an order, when it comes, pauses of the backup, an operator who may abandon that, and power cuts.
func TestABackupThatIsCalledWholeHasWhatOrdersDestroyedMeanwhile(t *testing.T) {
	for seed := range breadth.Of(6, 60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inSaver(t, time.Hour, func(s *saver) {
				for range seed * 17 {
					s.Rand() // A saver's world always has the same seed.
				}
				s.writeFor(2)
				run, release := s.beginHeldBackup()
				order, over := pick(s.World, destroyingOrders...), false
				s.Go(func() {
					s.Sleep(s.Between(20*time.Second, 80*time.Second))
					release()
				})
				s.Go(func() {
					for ; !over; s.Sleep(s.Between(0, 5*time.Second)) {
						switch h := pick(s.World, s.hosts...); {
						case s.Chance(0.15) && s.whole() == nil:
							h.machine.CutPower()
						case s.Chance(0.05):
							_ = s.ask(h, func() error { return h.node.Agent.As("").AbandonBackup(run.ID) })
						default:
							_ = s.ask(h, func() error { return order.give(h) })
						}
					}
				})
				s.Sleep(s.Between(0, time.Minute)) // The lock may lapse.
				var err error
				for ; !run.Whole && !errors.Is(err, member.ErrSpoilt); s.Sleep(200 * time.Millisecond) {
					if s.Chance(0.01) {
						s.Sleep(s.Between(0, 40*time.Second))
					}
					h, next := pick(s.World, s.hosts...), *run
					next.Parts = maps.Clone(run.Parts)
					if err = s.ask(h, func() error { return s.advanceBackup(h, &next, 0) }); err == nil {
						*run = next
					}
				}
				over = true
				if s.Sleep(time.Minute); len(named(s.vault, "/backup-")) > 0 || run.Whole {
					target, _ := s.restored(s.buckets[backupURL])
					target.holdsAll(0)
				}
			})
		})
	}
}
