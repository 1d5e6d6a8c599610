package trial

import (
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
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
)

func TestARestoredClusterKeepsItsSourcesHorizonAndRevocations(t *testing.T) {
	inSaver(t, time.Hour, func(s *saver) {
		s.writeFor(30)
		s.run("revoking", func(h *host) error {
			_, err := h.node.Agent.As("").Revoke(cluster.RevokeRequest{Hosts: []string{"intruder"}, IssuedBefore: time.Unix(0, 7)})
			return err
		})
		horizon := s.hosts[0].node.Agent.View().Clock.Horizon
		s.backUp(0)
		target, _ := s.restored(s.buckets[backupURL], func(target *saver) {
			for _, h := range target.hosts {
				h.machine.ClockError = -time.Minute
			}
		})
		target.run("moving", func(h *host) error {
			moved, err := h.node.Agent.Change(cluster.ChangeRequest{Changes: []cluster.Change{{Move: 1}}})
			s.require(err != nil || moved.Effective >= horizon, "a scheme takes effect %v below the source's horizon", time.Duration(horizon-moved.Effective))
			return err
		})
		revoked := target.hosts[0].node.Agent.View().Revoked
		s.require(revoked["intruder"] == 7, "the restored cluster has revoked %v", revoked)
	})
}

func TestAnInterruptedRestoreGoesOnWithALongerColdRetention(t *testing.T) {
	inSaver(t, 12*time.Second, func(s *saver) {
		s.writeFor(5)
		s.backUp(0)
		s.lose()
		source := s.buckets[backupURL]
		plan := s.plan(source)
		target := &saver{site: newSite(s.World, nil), acked: s.acked}
		target.realm, target.buckets[sourceURL] = "heir: ", source
		target.addSavedHosts()
		steps, err := plan.Steps(nil)
		s.must(err)
		target.run("beginning to restore", func(h *host) error {
			err := h.node.Agent.Init(cluster.InitRequest{Settings: plan.Portrait.Settings, Stores: len(target.hosts), Restore: steps[0]})
			if len(h.node.Agent.View().Groups) > 1 {
				return nil
			}
			return errors.Join(err, errors.New("the cluster has no groups"))
		})
		plan.Portrait.Settings.ColdRetention *= 2
		target.formBy(plan, source)
		target.holdsAll(0)
		kept := target.hosts[0].node.Agent.View().Settings.ColdRetention
		s.require(kept == plan.Portrait.Settings.ColdRetention, "the cold retention is %v", kept)
	})
}

func TestAMissingBlockCostsOnlyItsOwnPointsAndReadsSaySo(t *testing.T) {
	for _, url := range []string{backupURL, ""} {
		inSaver(t, 80*time.Second, func(s *saver) {
			s.writeFor(20)
			s.Sleep(15 * time.Second)
			s.backUp(0)
			source := s.buckets[url]
			if source == nil {
				source = s.cold
			}
			s.lose()
			// The last part of a name is the end of the object's time.
			ends := func(name string) string { return name[strings.LastIndex(name, "-"):] }
			blocks := named(source.Objects, "/1/")
			blocks = slices.DeleteFunc(blocks, func(name string) bool { return !strings.Contains(name, ".block") })
			first := slices.MinFunc(blocks, func(a, b string) int { return strings.Compare(ends(a), ends(b)) })
			for _, name := range blocks {
				if ends(name) == ends(first) {
					s.must(source.Objects.Delete(name))
				}
			}
			target, plan := s.restored(source)
			end := s.Now()
			if !plan.FromBackup {
				end = min(plan.Origins[1].Sealed, plan.Origins[2].Sealed)
			}
			s.require(end > s.acked[len(s.acked)-1]-int64(5*time.Second), "the restore is cut off early")
			s.acked = slices.DeleteFunc(s.acked, func(at int64) bool { return at >= end })
			a, lostOfA := target.readUntil("a", 0, end)
			z, lostOfZ := target.readUntil("z", 0, end)
			stamps, lost := slices.MinFunc([][]int64{a, z}, func(a, b []int64) int { return len(a) - len(b) }), slices.Concat(lostOfA, lostOfZ)
			if !plan.FromBackup {
				// Reads also call all hot time lost, for the late points that the cold store may lack.
				s.require(len(lost) == 2, "reads call %v lost", lost)
				target.requireCutOff(source, "a")
				target.requireCutOff(source, "z")
				lost = lostBesideCutOffs(target.hosts[0].node.Agent.View())
			}
			s.require(len(lost) == 1 && len(plan.Lacks) == 1, "reads call %v lost, and the plan lacks %v", lost, plan.Lacks)
			s.require(len(lostOfA) == 1 && lostOfA[0].Keys == lost[0].Keys && lostOfA[0].From <= lost[0].From && lost[0].Until <= lostOfA[0].Until,
				"the block had %v, and a read of its meter calls %v lost", lost, lostOfA)
			s.require(slices.Equal(z, s.acked), "the other group's meter has %d of %d points", len(z), len(s.acked))
			want := slices.DeleteFunc(slices.Clone(s.acked), func(at int64) bool { return lost[0].From <= at && at < lost[0].Until })
			s.require(len(want) > 10 && slices.Equal(stamps, want), "%d points are outside the lost span, and %d were restored", len(want), len(stamps))
			s.require(plan.FromBackup || plan.Until <= lost[0].From, "the stated time is after the missing points")
		})
	}
}

func lostBesideCutOffs(view *cluster.View) (lost []cluster.LostSpan) {
	for _, g := range view.Groups {
		g.Losses = slices.DeleteFunc(slices.Clone(g.Losses), func(loss cluster.KnownLoss) bool { return loss.CutOff })
		lost = append(lost, view.LostBy(&g, everything())...)
	}
	return lost
}

func TestARottenBlockInTheSourceDeposesNoLeader(t *testing.T) {
	inSaver(t, time.Hour, func(s *saver) {
		s.writeFor(20)
		s.Sleep(15 * time.Second)
		s.backUp(0)
		source := s.buckets[backupURL]
		sound := contentsOf(source.Objects)
		for _, name := range named(source.Objects, ".block") {
			rotten := slices.Clone(sound[name])
			rotten[0] ^= 1
			contents{name: rotten}.putInto(source.Objects)
		}
		target, _ := s.restored(source)
		s.Sleep(20 * time.Second)
		for range 100 {
			s.require(target.ask(target.hosts[0], func() error {
				_, _, err := readStamps(target.hosts[0], point.Selector{Meters: []string{"a"}, To: s.Now()})
				return err
			}) != nil, "a rotten block is read")
			s.require(target.hasProblem("cold_damaged") && target.whole() == nil, "status lacks the damage, or the cluster says %v", target.whole())
			s.Sleep(100 * time.Millisecond)
		}
		sound.putInto(source.Objects)
		target.await("copying the source", time.Minute, target.independent)
		target.holdsAll(0)
	})
}

// writeRandom writes so many points in one request, with values that do not compress.
func (s *saver) writeRandom(points int) {
	var lines []byte
	for i := range points {
		lines = fmt.Appendf(lines, "r,meter=m%d load=%v %d\n", i%10, s.Random.Float64(), s.Now()+int64(i))
	}
	s.run("writing", func(h *host) error {
		if result := h.router.Write(lines, time.Nanosecond); result.Accepted != points {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
}

func TestARestoreLeavesSmallDisksTheirReserveAndEndsOnceItsBlocksAreCold(t *testing.T) {
	inSaver(t, 100*time.Second, func(s *saver) { // too short for blocks to merge
		const capacity, batch = 6 << 20, 30_000
		s.writeFor(1)
		for range 40 {
			s.writeRandom(batch)
			s.Sleep(time.Second)
		}
		s.Sleep(15 * time.Second)
		s.backUp(0)
		target, _ := s.restored(s.buckets[backupURL], func(target *saver) {
			for _, h := range target.hosts {
				h.machine.Disk.Capacity = capacity
			}
		})
		s.Sleep(20 * time.Second)
		used := 0
		for name, size := range target.hosts[0].machine.Disk.Files() {
			if strings.Contains(name, "/block-") {
				used += size
			}
		}
		s.require(used < capacity*3/4 && target.hasProblem("disk_full") && !target.hasProblem("cold_unreadable"), "blocks take %d bytes, or status blames the source", used)
		target.run("shortening the hot retention", func(h *host) error {
			from := h.node.Agent.View().Settings
			to := from
			to.HotRetention = 12 * time.Second
			return h.node.Agent.Configure(from, to)
		})
		target.await("going cold", time.Minute, target.independent)
		s.Sleep(5 * time.Second)
		s.require(!target.hasProblem("disk_full") && !target.hasProblem("cold_unreadable"), "status still has the trouble of the restore")
		target.holdsAll(0)
	})
}

func TestAClusterIsRestoredFromTheBucketOfOneThatStillBorrowed(t *testing.T) {
	inSaver(t, 12*time.Second, func(s *saver) {
		s.writeFor(5)
		s.Sleep(25 * time.Second)
		second, _ := s.restored(s.cold, func(target *saver) {
			guard(target.cold).refuses = func(name string) bool { return strings.Contains(name, ".sum.") }
		})
		second.writeFor(5)
		second.Sleep(15 * time.Second)
		third, plan := second.restored(second.cold)
		s.require(len(plan.Borrows) == 1, "the plan borrows from %v", plan.Borrows)
		third.holdsAll(0)

		tier := tierOf(second.cold.Objects)
		tier.Open = func(string) (bucket.Bucket, error) { return s.cold.Objects, nil }
		for _, name := range named(s.cold.Objects, ".sum.") {
			data := contentsOf(s.cold.Objects)[name]
			data[0] ^= 1
			contents{name: data}.putInto(s.cold.Objects)
		}
		reports, err := tier.Check(true)
		s.require(err == nil && slices.ContainsFunc(reports, func(r backup.GroupReport) bool { return len(r.Problems) > 0 }),
			"the borrowed segments are damaged, and the check gives %+v and %v", reports, err)
	})
}

// restoredSlowly returns a cluster that is restored from the cold store, and whose own takes no segments. The saver's disks are kept.
func (s *saver) restoredSlowly() (target *saver, own *guarded, startAgain func()) {
	images := map[*host]sim.Image{}
	target, _ = s.restored(s.cold, func(target *saver) {
		own = guard(target.cold)
		own.refuses = func(name string) bool { return strings.Contains(name, ".sum.") }
		for _, h := range s.hosts {
			images[h] = h.machine.Disk.Copy()
		}
	})
	return target, own, func() {
		again := newSite(s.World, nil)
		again.cold, again.control, again.realm = s.cold, s.control, "again: "
		for _, h := range s.hosts {
			again.addMachine(h.Identity).machine.Disk.Restore(images[h])
		}
	}
}

func TestASourceThatRunsAgainKeepsWhatARestoredClusterHasYetToCopy(t *testing.T) {
	inSaver(t, 12*time.Second, func(s *saver) {
		s.mergeEvery(10 * time.Second)
		s.writeFor(10)
		s.Sleep(18 * time.Second)
		target, own, startAgain := s.restoredSlowly()
		target.mergeEvery(time.Minute)
		startAgain()
		s.Sleep(200 * time.Second)
		own.refuses = func(string) bool { return false }
		target.await("copying the source", time.Minute, target.independent)
		target.await("releasing the loans", time.Minute, func() error { return noLoansIn(s.cold) })
		s.cold.Failure = 1
		target.holdsAll(0)
	})
}

// mergeEvery sets the cold retention under which windows of a width are merged, and waits for the next to begin.
func (s *saver) mergeEvery(width time.Duration) {
	s.run("setting the retention", func(h *host) error {
		from := h.node.Agent.View().Settings
		to := from
		to.ColdRetention = 10 * width
		return h.node.Agent.Configure(from, to)
	})
	s.Sleep(width - time.Duration(s.Now())%width)
}

func TestAnOldBucketGivesThePartThatItHasOfAMergedWindow(t *testing.T) {
	inSaver(t, 12*time.Second, func(s *saver) {
		s.mergeEvery(40 * time.Second)
		s.writeFor(26)
		old, early := contentsOf(s.cold.Objects), s.acked[8]
		s.Sleep(45 * time.Second)
		newer := contentsOf(s.cold.Objects)
		s.cold.Objects = old.putInto(membucket.New())
		s.Sleep(30 * time.Second)
		stamps, lost := s.readUntil("a", 0, early)
		s.require(slices.Equal(stamps, s.acked[:8]) && len(lost) == 0, "%d of the first 8 points are read", len(stamps))
		s.require(s.ask(s.hosts[0], func() error {
			_, _, err := readStamps(s.hosts[0], point.Selector{Meters: []string{"a"}, To: s.Now()})
			return err
		}) != nil, "a read of the whole window is answered")
		newer.putInto(s.cold.Objects)
		s.holdsAll(0)
	})
}

func TestARestoreIsNotCalledDoneWhileAGroupHasNoLeader(t *testing.T) {
	inSaver(t, 12*time.Second, func(s *saver) {
		s.writeFor(5)
		s.Sleep(25 * time.Second)
		var own *guarded
		target, _ := s.restored(s.cold, func(target *saver) {
			own = guard(target.cold)
			own.refuses = func(name string) bool { return strings.Contains(name, "/1/") && strings.Contains(name, ".sum.") }
		})
		s.Sleep(20 * time.Second)
		for _, h := range slices.Backward(target.hosts[1:]) {
			h.process.Kill()
			for range 200 {
				s.require(target.hasProblem("restoring"), "status lets the source go")
				s.Sleep(50 * time.Millisecond)
			}
		}
		own.refuses = func(string) bool { return false }
		target.await("copying the source", time.Minute, target.independent)
		s.cold.Failure = 1
		target.holdsAll(0)
	})
}

func TestTheBucketOfARunningClusterIsToldFromThatOfALostOne(t *testing.T) {
	inSaver(t, time.Hour, func(s *saver) {
		s.writeFor(10)
		s.Sleep(20 * time.Second)
		watch := func(source *sim.Bucket) error {
			plan := s.plan(source)
			s.Sleep(plan.Silence(s.Now()))
			return tierOf(source.Objects).CheckStill(plan)
		}
		for range 10 {
			s.require(errors.Is(watch(s.cold), backup.ErrSourceRuns), "an idle cluster was taken for a lost one")
			s.Sleep(s.Between(0, 2*time.Second))
		}
		s.lose()
		s.Sleep(time.Second)
		s.must(watch(s.cold))
	})
}

// history returns all that a cluster has folded.
func (s *saver) history() (folded timeline.Volume) {
	s.run("listing", func(h *host) (err error) {
		folded, err = h.node.Agent.History(h.node.Agent.View().Timeline, 0, timeline.Open)
		return err
	})
	return folded
}

func TestARestoredClusterListsTheFoldedSchemesOrSaysThatItCannot(t *testing.T) {
	inSaver(t, 12*time.Second, func(s *saver) {
		s.writeFor(1)
		for range 1300 {
			s.run("moving", func(h *host) error {
				_, err := h.node.Agent.Change(cluster.ChangeRequest{Changes: []cluster.Change{{Move: h.node.Agent.View().Timeline.Current()[0].ID}}})
				return err
			})
		}
		s.Sleep(40 * time.Second)
		folded := s.history()
		s.require(len(folded.Schemes) == 2*timeline.FoldStep && !folded.Partial, "the source has folded %d schemes", len(folded.Schemes))
		s.vault.refuses = func(name string) bool { return strings.Contains(name, "/schemes-") }
		_, err := s.runBackup(0, 10*time.Second)
		s.require(err != nil, "a backup without the folded schemes is called whole")
		s.vault.refuses = func(string) bool { return false }
		s.backUp(0)
		for _, source := range []*sim.Bucket{s.cold, s.buckets[backupURL]} {
			s, _ = s.restored(source, func(target *saver) {
				// Control loses power while the timeline comes.
				target.Go(func() {
					for agent := (*member.Agent)(nil); agent == nil || len(agent.View().Groups) < 2; target.Sleep(time.Millisecond) {
						if target.hosts[0].up() {
							agent = target.hosts[0].node.Agent
						}
					}
					target.Sleep(50 * time.Millisecond)
					for _, h := range target.hosts {
						h.machine.CutPower()
					}
				})
			})
			s.require(reflect.DeepEqual(s.history(), folded), "the restored cluster lists %d folded schemes, or others", len(s.history().Schemes))
			s.holdsAll(0)
		}
		vault := s.buckets[backupURL]
		volume := named(vault.Objects, "/schemes-")[1]
		contents{volume: []byte("garbled")}.putInto(vault.Objects)
		s.require(len(problemsIn(vault.Objects)) == 1, "the check finds %v", problemsIn(vault.Objects))
		for range 2 { // The volume is damaged, and then missing.
			s, _ = s.restored(vault)
			s.require(s.history().Partial, "the listing lacks schemes, and does not say so")
			s.holdsAll(0)
			s.must(vault.Objects.Delete(volume))
		}
	})
}

func TestReadsGoOnWhileTheBucketIsCopiedToANewAddress(t *testing.T) {
	inSaver(t, 12*time.Second, func(s *saver) {
		moved := s.NewBucket()
		s.buckets["http://moved/wattshed"] = moved
		contentsOf(s.cold.Objects).putInto(moved.Objects)
		s.writeFor(3)
		s.Sleep(25 * time.Second)
		s.run("moving the bucket", func(h *host) error {
			from := h.node.Agent.View().Settings
			to := from
			to.ColdURL = "http://moved/wattshed"
			return h.node.Agent.As("").Configure(from, to)
		})
		s.Sleep(time.Second)
		s.holdsAll(0)
		for _, h := range s.hosts {
			h.machine.CutPower()
		}
		s.holdsAll(0)
	})
}
