package trial

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

const (
	posterURL = "http://cold/wattshed"
	// mirrorLimit is to a poster's late window as ten minutes are to the default one.
	mirrorLimit = posterWindow * 2 / 3
)

// writeEveryKind stores late points, and late fields of a sealed point, of a late one, and of one that is not sealed yet.
func (p *poster) writeEveryKind() {
	onTime := p.live(20)
	for range 20 {
		p.post(p.Between(0, 15*time.Second))
	}
	p.put(onTime[0], voltageField)
	p.put(p.post(time.Second), temperatureField)
	for _, at := range onTime[10:] {
		p.put(at, voltageField)
	}
	p.post(-700 * time.Millisecond)
}

func TestLatePointsComeBackFromABackupAndThenGoCold(t *testing.T) {
	inPoster(t, time.Minute, posterURL, func(p *poster) {
		p.post(5 * time.Second)
		p.backUp(time.Nanosecond)
		p.writeEveryKind()
		p.backUp(time.Nanosecond)
		source := p.buckets[backupURL]
		target, _ := p.restoreFrom(source)
		target.holds()
		target.keepsFirstValues()
		target.await("releasing the loans", time.Minute, func() error { return noLoansIn(source) })
		source.Failure = 1
		for _, h := range target.hosts {
			h.machine.CutPower()
		}
		target.holds()
		target.Sleep(90 * time.Second)
		last := lastManifest(target.cold)
		target.require(last.Usage().Points == int64(len(p.want)) && len(last.AnnexCopies) == 0, "%d points are cold, and %d annexes are left", last.Usage().Points, len(last.AnnexCopies))
		target.holds()
	})
}

// The floor of the restored cluster would not reach the late points for a minute.
func TestARestoredClusterWithSlowClocksTakesNoLatePointAgain(t *testing.T) {
	inPoster(t, time.Hour, posterURL, func(p *poster) {
		p.post(0)
		p.backUp(0)
		target, _ := p.restoreFrom(p.buckets[backupURL], func(target *saver) {
			for _, h := range target.hosts {
				h.machine.ClockError = -posterWindow
			}
		})
		target.keepsFirstValues()
	})
}

func TestBackupsCopyEachAnnexOnceAndPruneThoseThatWereMerged(t *testing.T) {
	inPoster(t, time.Hour, posterURL, func(p *poster) {
		earlier := p.backUp(time.Nanosecond)
		for range 5 {
			for range 10 {
				p.post(0)
			}
			p.Sleep(2 * time.Second)
			before := named(p.vault, objstore.CopySuffix)
			p.vault.refuses = func(name string) bool { return slices.Contains(before, name) }
			last := p.backUp(time.Nanosecond)
			plan, err := tierOf(p.vault).PlanRestore("", "", earlier.Began)
			p.require(err == nil && len(plan.Lacks) == 0, "the backup before the last gives %+v and %v", plan, err)
			earlier = last
			p.require(len(problemsIn(p.vault))+len(unnamedIn(p.vault)) == 0, "the check finds %v, and nothing names %v", problemsIn(p.vault), unnamedIn(p.vault))
		}
		target, _ := p.restoreFrom(p.buckets[backupURL])
		target.holds()
	})
}

// A lost copy costs its own points. A later annex that amends one of them has the whole point, which must then count as new.
func TestAMissingAnnexIsDeclaredAndCostsNoOtherPoint(t *testing.T) {
	for _, coldURL := range []string{posterURL, ""} {
		inPoster(t, time.Hour, coldURL, func(p *poster) {
			lost, amended := p.post(9*time.Second), p.post(5*time.Second)
			p.post(0)
			p.put(amended, voltageField)
			p.backUp(0)
			source := p.buckets[backupURL]
			for _, copied := range lastManifest(source).AnnexCopies[:2] {
				p.discard(source, copied.Object)
			}
			p.require(len(problemsIn(p.vault)) == 2, "the check finds %v", problemsIn(p.vault))
			target, _ := p.restoreFrom(source)
			target.run("reading", func(h *host) error { _, err := target.survey(h); return err })
			target.await("releasing the loans", time.Minute, func() error { return noLoansIn(source) })
			source.Failure = 1
			delete(target.want, lost)
			target.holds()
			target.feeds()
		})
	}
}

func TestALatePointIsSoonInTheBucketWhateverElseGoesOn(t *testing.T) {
	troubles := map[string]func(p *poster){
		"nothing":         func(*poster) {},
		"control is away": func(p *poster) { p.hosts[0].keptDown++; p.hosts[0].process.Kill() },
		"copies of blocks hang": func(p *poster) {
			guard(p.cold).refuses = func(name string) bool {
				if isBlockCopy(name) {
					p.Sleep(time.Hour)
				}
				return false
			}
			p.live(10)
		},
	}
	for name, trouble := range troubles {
		t.Run(name, func(t *testing.T) {
			inPoster(t, time.Hour, posterURL, func(p *poster) {
				router := p.addHost("", cluster.Router)
				p.await("settling", time.Minute, p.whole)
				trouble(p)
				p.hosts[0], p.hosts[4] = router, p.hosts[0]
				// Annexes are merged all the while, and each is owed to the bucket after the same time.
				var postedAt []time.Duration
				for range 200 {
					p.post(time.Minute)
					postedAt = append(postedAt, p.Elapsed())
					due, _ := slices.BinarySearch(postedAt, p.Elapsed()-mirrorLimit)
					p.requireMirrored(int64(due))
					p.Sleep(100 * time.Millisecond)
				}
				p.Sleep(mirrorLimit)
				p.requireMirrored(200)
			})
		})
	}
}

func TestTheBucketKeepsNoMoreCopiesThanThereAreAnnexesAndReplacesLostOnes(t *testing.T) {
	inPoster(t, 2*time.Minute, posterURL, func(p *poster) {
		for range 40 {
			p.post(0)
			p.Sleep(400 * time.Millisecond)
		}
		p.Sleep(30 * time.Second)
		last := lastManifest(p.cold)
		objects := named(p.cold.Objects, objstore.CopySuffix)
		p.require(len(last.Annexes) < 6 && len(objects) == len(last.Annexes), "%d annexes have the copies %v", len(last.Annexes), objects)
		p.discard(p.cold, last.AnnexCopies[0].Object)
		p.require(len(problemsIn(p.cold.Objects)) == 1, "the check finds %v", problemsIn(p.cold.Objects))
		p.Sleep(45 * time.Second)
		p.requireMirrored(40)
	}, func(s *cluster.Settings) { s.ColdRetention = s.HotRetention }) // Sweeps are then frequent.
}

func TestALoneReplicaMendsAnAnnexFromTheColdStore(t *testing.T) {
	inPoster(t, time.Hour, posterURL, func(p *poster) {
		p.post(0)
		p.Sleep(3 * posterWindow)
		store := p.where(func(h *host) bool { return h.Has(cluster.Store) && h.node.Host.Replica(1) != nil })[0]
		store.machine.CutPower()
		store.machine.Disk.FlipBit(largestFile(store, "groups/1/annex"), 20)
		p.holds()
		p.require(!p.hasProblem("points_lost"), "a loss is declared")
	}, func(s *cluster.Settings) { s.Replicas = 1 })
}

func TestARestoreFromTheColdStoreHasItsLatePointsAndDeclaresTheRest(t *testing.T) {
	inPoster(t, time.Hour, posterURL, func(p *poster) {
		p.writeEveryKind()
		p.Sleep(3 * posterWindow)
		mirroredAt := p.Now() - int64(mirrorLimit)
		own := guard(p.cold)
		own.refuses = func(string) bool { return true }
		lost := p.post(50 * time.Minute)
		target, lateUntil := p.restoreFrom(p.cold, func(*saver) { own.refuses = func(string) bool { return false } })
		p.require(mirroredAt < lateUntil && lateUntil <= mirroredAt+int64(mirrorLimit), "the restore claims the late points before %s", clock(lateUntil))
		target.run("reading", func(h *host) error { _, err := target.survey(h); return err })
		delete(target.want, lost)
		target.keepsFirstValues()
		target.feeds()
	})
}

// The manifests know of no late point, and the settings alone show that there may have been one.
func TestARestoreFromTheColdStoreDeclaresAFirstLatePointThatNeverReachedIt(t *testing.T) {
	inPoster(t, time.Hour, posterURL, func(p *poster) {
		p.live(20)
		own := guard(p.cold)
		own.refuses = func(string) bool { return true }
		p.post(50 * time.Minute)
		target, _ := p.restoreFrom(p.cold, func(*saver) { own.refuses = func(string) bool { return false } })
		target.run("reading", func(h *host) error { _, err := target.survey(h); return err })
	})
}

func TestAnAnnexThatAmendsAnUnmirroredBlockIsRestoredAsWholePoints(t *testing.T) {
	inPoster(t, time.Minute, posterURL, func(p *poster) {
		p.live(3)
		p.Sleep(2 * posterWindow)
		own := guard(p.cold)
		own.refuses = isBlockCopy
		amended := p.live(1)[0]
		p.Sleep(2 * posterWindow)
		p.put(amended, voltageField)
		p.Sleep(mirrorLimit)
		// The source hides the annex for a while, and no read may do without it meanwhile.
		stranded := lastManifest(p.cold).AnnexCopies[0].Object
		own.hides = func(name string) bool { return strings.HasPrefix(name, stranded) }
		target, _ := p.restoreFrom(p.cold)
		target.acceptLoss()
		target.Sleep(10 * time.Second)
		err := target.ask(target.hosts[0], func() error { _, err := target.survey(target.hosts[0]); return err })
		p.require(err != nil && target.hasProblem("restoring") && len(named(own.Bucket, objstore.LoanPrefix)) > 0, "the restored cluster does not wait for its source")
		own.hides = func(string) bool { return false }
		target.holds()
		target.Sleep(90 * time.Second)
		p.require(lastManifest(target.cold).Usage().Points == int64(len(p.want)), "not all points have gone cold")
		target.holds()
	})
}

// rebuild loses the stores' disks, but for an older copy of the first if there is one, and has an operator recover the groups.
func (p *poster) rebuild(survivor *sim.Image) {
	for i, h := range p.with(cluster.Store) {
		h.machine.CutPower()
		if h.machine.Disk.Wipe(); i == 0 && survivor != nil {
			h.machine.Disk.Restore(*survivor)
		}
	}
	p.recoverGroups()
}

// recoverGroups rebuilds the groups that have lost their majority.
func (p *poster) recoverGroups() {
	p.onEvent = func(*host) { clear(p.elected) } // Terms recur once a majority has forgotten them.
	p.Sleep(witnessTime)
	p.run("recovering", func(h *host) error {
		request := cluster.RecoverRequest{Stopped: true}
		plan, err := h.node.Agent.Recover(request)
		for _, loss := range plan.Losses {
			request.Groups = append(request.Groups, loss.Group)
		}
		if len(request.Groups) > 0 {
			_, err = h.node.Agent.Recover(request)
		}
		return err
	})
}

// awaitAll reads until every point is back. No answer on the way may hide what it lacks.
func (p *poster) awaitAll() {
	p.run("getting the points back", func(h *host) error {
		found, err := p.survey(h)
		if err == nil && !maps.Equal(found, p.want) {
			err = errors.New("some are missing")
		}
		return err
	})
}

func TestARebuiltGroupGetsItsLatePointsBackFromTheBucket(t *testing.T) {
	for name, survives := range map[string]bool{"from nothing": false, "from an old disk": true} {
		t.Run(name, func(t *testing.T) {
			inPoster(t, time.Hour, posterURL, func(p *poster) {
				p.writeEveryKind()
				var survivor *sim.Image
				if p.Sleep(posterWindow); survives {
					survivor = new(p.hosts[1].machine.Disk.Copy())
				}
				p.writeEveryKind()
				p.Sleep(3 * posterWindow)
				oldest := p.post(50 * time.Minute)
				p.Sleep(mirrorLimit)
				own := guard(p.cold)
				own.hides = func(name string) bool { return strings.Contains(name, objstore.CopySuffix) && !isBlockCopy(name) }
				p.rebuild(survivor)
				// A second value must not take the place of one that is on its way back.
				for range 20 {
					p.run("writing", func(h *host) error {
						p.require(p.offer(h, oldest, loadField, -1) != point.Stored, "a late point has taken a second value")
						_, _ = p.survey(h)
						return nil
					})
					p.Sleep(time.Second)
				}
				own.hides = func(string) bool { return false }
				p.awaitAll()
				p.acceptLoss()
				p.keepsFirstValues()
				p.feeds()
				// The bucket has them again, as the new history's own.
				p.Sleep(3 * posterWindow)
				target, _ := p.restoreFrom(p.cold)
				target.holds()
			})
		})
	}
}

func TestARebuiltGroupDeclaresAnAnnexThatTheBucketHasLost(t *testing.T) {
	inPoster(t, time.Hour, posterURL, func(p *poster) {
		lost := p.post(time.Minute)
		p.post(0)
		p.Sleep(mirrorLimit)
		own, object := guard(p.cold), lastManifest(p.cold).AnnexCopies[0].Object
		own.hides = func(name string) bool { return strings.Contains(name, objstore.CopySuffix) }
		p.rebuild(nil)
		// The loss of the rebuilding is accepted first, so that it hides no other.
		p.Sleep(20 * time.Second)
		p.acceptLoss()
		own.hides = func(string) bool { return false }
		p.discard(p.cold, object)
		p.run("reading", func(h *host) error {
			found, err := p.survey(h)
			if err == nil && len(found) == 0 {
				err = errors.New("the sound annex is not back")
			}
			return err
		})
		delete(p.want, lost)
		p.holds()
	})
}

// A restore finds a copy only through a manifest, which the task that reads segments back has to write.
func TestALatePointIsSoonInAManifestWhileASegmentIsReadBackSlowly(t *testing.T) {
	inPoster(t, 2*posterWindow, posterURL, func(p *poster) {
		own, slowReads := guard(p.cold), 0
		own.hides = func(name string) bool {
			if strings.Contains(name, ".sum.") || strings.Contains(name, ".raw.") {
				slowReads++
				p.Sleep(posterWindow / 2)
			}
			return false
		}
		var postedAt []int64
		for range 300 {
			postedAt = append(postedAt, p.stamp(time.Second)) // Cluster time is up to half a second behind.
			p.post(0)
			if due, _ := slices.BinarySearch(postedAt, p.stamp(time.Second+mirrorLimit)); due > 0 {
				until := lastManifest(&sim.Bucket{Objects: own.Bucket}).PostingsUntil()
				p.require(until > postedAt[due-1], "the newest manifest has the late points before %s", clock(until))
			}
			p.Sleep(200 * time.Millisecond)
		}
		p.require(slowReads > 10, "segments were read only %d times", slowReads)
	})
}
