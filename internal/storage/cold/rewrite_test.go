package cold

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/test/breadth"
)

func TestAnOccupiedBucketIsJudgedWhole(t *testing.T) {
	none := point.Missing
	// Each row is a tenth of a second after the one before.
	bucket := func(first int64, rows ...[2]point.Value) readings {
		all := readings{}
		for i, values := range rows {
			all[stampOf{"a", coldtest.Origin - 100*second + (first+int64(i))*second/10}] = values
		}
		return all
	}
	loads := func(first int64, loads ...int) readings {
		var rows [][2]point.Value
		for _, load := range loads {
			rows = append(rows, [2]point.Value{number(load), none})
		}
		return bucket(first, rows...)
	}
	withVoltages := bucket(0, [2]point.Value{number(10), number(230)}, [2]point.Value{number(20), number(231)})
	for name, c := range map[string]struct {
		stored, sent     readings
		replace, refused bool
	}{
		"a repeat":                   {stored: loads(0, 10, 20), sent: loads(0, 10, 20)},
		"a repeat of one field":      {stored: withVoltages, sent: loads(0, 10, 20)},
		"other points":               {stored: loads(0, 10, 20), sent: loads(1, 20, 30), refused: true},
		"a field more":               {stored: loads(0, 10, 20), sent: withVoltages, refused: true},
		"replaced with more":         {stored: loads(0, 10, 20), sent: loads(0, 10, 20, 30), replace: true},
		"replaced with a field more": {stored: loads(0, 10, 20), sent: withVoltages, replace: true},
		"one field replaced":         {stored: withVoltages, sent: loads(0, 11, 21), replace: true},
		"replaced with fewer":        {stored: loads(0, 10, 20), sent: loads(0, 11), replace: true, refused: true},
		"more, of one field":         {stored: withVoltages, sent: loads(0, 10, 20, 30), replace: true, refused: true},
		"one field at other times":   {stored: withVoltages, sent: loads(3, 11, 21), replace: true, refused: true},
		"a field blank in one row": {
			stored: withVoltages, sent: bucket(0, [2]point.Value{number(1), number(2)}, [2]point.Value{number(3), none}), replace: true, refused: true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, replace := newEditRig(t, false), uint64(0)
			if r.commit(c.stored, 0); c.replace {
				replace = r.nextEdit()
			}
			tally := r.commit(c.sent, replace)
			if refused := len(tally.Refused) > 0; refused != c.refused || refused && tally.Refused[0].To-tally.Refused[0].From != second {
				t.Errorf("the tally is %+v", tally)
			}
			r.check()
		})
	}
}

// someEdit returns a random piece, with the number of its replace and how many of its points must be refused.
func someEdit(rng *rand.Rand, r *editRig, erased func(stampOf) bool) (points readings, replace uint64, refused int64) {
	from := 1 + rng.Int64N(300)
	points = grid(rng, rng.IntN(12), 1+rng.IntN(4), from, from-1-rng.Int64N(min(from, 1<<rng.IntN(9))))
	if rng.IntN(3) == 0 {
		replace = r.nextEdit()
	}
	keepsLoads, hasVoltages := rng.IntN(2) == 0, rng.IntN(3) > 0
	for at, values := range points {
		old, had := r.want[at]
		if had && keepsLoads {
			values = old
		}
		if had && !hasVoltages {
			values[1] = point.Missing
		}
		if points[at] = values; replace == 0 && (erased(at) || had && !keepsLoads) {
			refused++
		}
	}
	return points, replace, refused
}

func TestEditsOfColdTimeAgreeWithAMapUnderLeadersThatFailAnywhere(t *testing.T) {
	for seed := range uint64(breadth.Of(6, 30)) {
		r, rng := newEditRig(t, seed%2 == 1), rand.New(rand.NewPCG(seed, 1))
		erased := func(at stampOf) bool { return r.Applied.Erasures.Of([]byte(at.meter)).Hide(at.time, 0) }
		for range 40 {
			if from := coldtest.Origin - rng.Int64N(300)*second; rng.IntN(4) == 0 {
				r.erase(fmt.Sprintf("m%04d", rng.IntN(12)), from, from+rng.Int64N(200)*second+second)
			}
			points, replace, refused := someEdit(rng, r, erased)
			for calls := rng.IntN(60); rng.IntN(2) == 0; r.lead() {
				r.leader.Before = func(string) error {
					if calls--; calls < 0 {
						return errors.New("deposed")
					}
					return nil
				}
				_, _, _ = r.try(points, replace, 3)
			}
			if tally := r.commit(points, replace); tally.Accepted != int64(len(points))-refused {
				t.Fatalf("seed %d: of %d points %d should be refused, and the tally is %+v", seed, len(points), refused, tally)
			}
			r.check()
			r.Clock += rng.Int64N(2) * rng.Int64N(80) * second
		}
		r.MustRun(r.keeper, 70*time.Second, time.Second)
		if r.check(); slices.ContainsFunc(r.Applied.Segments, r.Applied.Unpurged) || len(windowsOf(r.Applied.Segments)) > 6 {
			t.Fatalf("seed %d: these are not all purged and merged: %+v", seed, r.Applied.Segments)
		}
		settle(r.Rig, r.keeper)
		auditBucket(r.Rig)
	}
}

func TestAnImportCostsAboutWhatItBringsHoweverItIsCut(t *testing.T) {
	const meters, length = 600, 64
	end := coldtest.Origin/second%length + length
	cuts := map[string]func(*editRig){
		"by time": func(r *editRig) {
			for ago := end + length; ago > end; ago -= 2 {
				r.commit(grid(r.Rng, 0, meters, ago, ago-2), 0)
			}
		},
		"by meter, in no order": func(r *editRig) {
			for _, piece := range r.Rng.Perm(meters / 6) {
				r.commit(grid(r.Rng, 6*piece, 6, end+length, end), 0)
			}
		},
	}
	whole := newEditRig(t, false)
	whole.commit(grid(whole.Rng, 0, meters, end+length, end), 0)
	for name, send := range cuts {
		r := newEditRig(t, false)
		r.commit(readings{{"m0300+", coldtest.Origin - (end+length)*second}: {}, {"m0300+", coldtest.Origin - (end+1)*second}: {}}.valued(), 0)
		send(r)
		r.MustRun(r.keeper, 2*time.Minute, time.Second)
		if r.check(); r.uploaded > 5*whole.uploaded || len(r.Applied.Segments) > 2*fanIn {
			t.Errorf("%s: %d bytes were uploaded for %d segments, and one piece takes %d", name, r.uploaded, len(r.Applied.Segments), whole.uploaded)
		}
		t.Logf("%s: %.1f times the bytes of one piece", name, float64(r.uploaded)/float64(whole.uploaded))
		before := r.uploaded
		if r.commit(maps.Clone(r.want), 0); r.uploaded != before {
			t.Errorf("%s: a repeat uploaded %d bytes", name, r.uploaded-before)
		}
	}
}

// valued gives each point a load and a voltage of 1.
func (all readings) valued() readings {
	for at := range all {
		all[at] = [2]point.Value{number(1), number(1)}
	}
	return all
}

func TestNoOlderSegmentStandsInForACorrectedOne(t *testing.T) {
	eitherTier(t, func(t *testing.T, r *editRig) {
		r.commit(grid(r.Rng, 0, 3, 100, 98), 0)
		image := copyOfBucket(r.Rig)
		r.commit(grid(r.Rng, 0, 3, 100, 98), r.nextEdit())
		r.Objects = image
		r.lead()
		_ = r.Run(r.keeper, 3*time.Minute, time.Second) // Reading the missing segment back fails.
		rows, err := flatten(r.keeper.tier.Summaries(r.keeper.Readable(r.Applied, everything), everything))
		if !errors.Is(err, objstore.ErrDamaged) || r.Applied.Usage().Damaged != 1 {
			t.Errorf("a read gave %d rows and %v of %+v", len(rows), err, r.Applied.Segments)
		}
	})
}

func TestAnOlderReplaceUndoesNoLaterOne(t *testing.T) {
	r := newEditRig(t, false)
	points, older := grid(r.Rng, 0, 3, 100, 98), r.nextEdit()
	r.commit(points, 0)
	r.commit(points, r.nextEdit())
	if _, _, err := r.try(grid(r.Rng, 0, 3, 100, 98), older, 10); !errors.Is(err, catalog.ErrSuperseded) {
		t.Errorf("it ended with %v", err)
	}
	r.check()
}

func TestAPieceEndsOnlyOnceAManifestNamesItsPoints(t *testing.T) {
	r := newEditRig(t, false)
	r.commit(grid(r.Rng, 0, 3, 200, 98), 0)
	r.Applied, r.Rebuilt = new(catalog.Catalog), r.Clock
	r.lead()
	r.MustRun(r.keeper, 5*time.Second, time.Second)
	r.check()
}

func TestSegmentsOfEarlierReleasesTakeEdits(t *testing.T) {
	eitherTier(t, func(_ *testing.T, r *editRig) {
		r.Clock, r.Applied, r.QuietFrom, r.Interval = coldtest.Origin, new(catalog.Catalog), coldtest.Origin+6*second, second/2
		r.lead()
		r.Config.Fields = r.Config.Fields[:1]
		r.MustRun(r.keeper, 24*time.Second, time.Second)
		r.Config.Fields = r.Config.Fields[:2]
		_ = block.Each(r.Written(0, math.MaxInt64), func(s *point.Series) error {
			for i, time := range s.Times {
				r.want[stampOf{string(s.Meter), time}] = [2]point.Value{s.Values[0][i], point.Missing}
			}
			return nil
		})
		untile(r.Rig)
		r.lead()
		r.keeper.merger.rewriteDue = sched.Forever
		r.assumeRepeats = true // Such summaries have no timestamps.
		if tally := r.commit(maps.Clone(r.want), 0); len(tally.Refused) > 0 || slices.ContainsFunc(r.Applied.Segments, tiled) {
			r.T.Fatalf("a repeat gave %+v", tally)
		}
		r.assumeRepeats = false
		r.commit(grid(r.Rng, 2, 2, 0, -3), r.nextEdit())
		r.erase("m0001", 0, coldtest.Origin+5*second)
		r.MustRun(r.keeper, time.Second, time.Second)
		if r.check(); slices.ContainsFunc(r.Applied.Segments, untiled) {
			r.T.Errorf("these are left: %+v", r.Applied.Segments)
		}
	})
}

func TestPointsThatExpireWhileStagedAreRefused(t *testing.T) {
	r := newEditRig(t, false)
	r.commit(grid(r.Rng, 0, 1, 3000, 2999), 0)
	_, _ = r.keeper.Step()
	clear(r.want)
	edge := (coldtest.Origin - r.Applied.RetainedFrom) / second
	if tally := r.commit(grid(r.Rng, 0, 1, edge+3, edge-2), 0); tally.Accepted != 4 || tally.Refused[0].Reason != point.TooOld {
		t.Errorf("the tally is %+v", tally)
	}
	r.check()
}

func TestAnImportThatAllDisksHaveForgottenIsDeclaredLost(t *testing.T) {
	r := newEditRig(t, false)
	r.commit(grid(r.Rng, 0, 3, 300, 298), 0)
	r.MustRun(r.keeper, 5*time.Second, time.Second)
	old := r.Applied
	r.commit(grid(r.Rng, 0, 3, 100, 98), 0)
	r.Applied, r.Clock = old, r.Clock+second
	r.lead()
	_ = r.Run(r.keeper, 20*time.Second, time.Second)
	if lost := r.leader.Asked; lost.From != coldtest.Origin-100*second || lost.Until != coldtest.Origin-98*second || !r.keeper.Health().Doubts {
		t.Fatalf("it asks to declare %+v, and reports %+v", lost, r.keeper.Health())
	}
	r.leader.Declares = true
	if _ = r.Run(r.keeper, 5*time.Second, time.Second); r.keeper.Health().Doubts {
		t.Error("reads are still refused")
	}
}

func TestAMergeKeepsWhatWasRestoredWhileItWasHot(t *testing.T) {
	eitherTier(t, func(t *testing.T, r *editRig) {
		end := coldtest.Origin/second%64 + 64
		r.commit(grid(r.Rng, 0, 3, end+4, end+2), 0)
		r.commit(grid(r.Rng, 0, 3, end+2, end), 0)
		restored := maps.Clone(r.want)
		r.erase("m0001", 0, coldtest.Origin)
		// A handover of rows that a replace had restored would have given the second segment this number.
		r.Applied.Segments[1].Erased = r.edits
		maps.DeleteFunc(restored, func(at stampOf, _ [2]point.Value) bool { return at.time < r.Applied.Segments[1].From })
		maps.Copy(r.want, restored)
		r.keeper.publishMeanwhile()
		image := copyOfBucket(r.Rig)
		r.Clock += 70 * second
		r.MustRun(r.keeper, time.Second, time.Second)
		if r.check(); len(windowsOf(r.Applied.Segments)) != 1 {
			t.Fatalf("these are not merged: %+v", r.Applied.Segments)
		}
		// It can also be made again from a bucket that was put back.
		r.Objects = image
		r.lead()
		_ = r.Run(r.keeper, 3*time.Minute, time.Second)
		r.check()
	})
}

func TestAFirstImportThatIsCutShortLeavesNoSegmentWithoutAManifest(t *testing.T) {
	r := newEditRig(t, false)
	r.keeper.tier.Bucket.Bucket = checkedPuts{r.leader, func(name string) {
		reports, err := backup.NewArchive(r, r.Objects).Check(false)
		if err != nil || slices.ContainsFunc(reports, func(g backup.GroupReport) bool { return len(g.Problems) > 0 }) {
			t.Errorf("after %s was put, the check gives %+v: %v", name, reports, err)
		}
	}}
	r.commit(grid(r.Rng, 0, 2, 100, 90), 0)
}

// checkedPuts is a bucket that calls after with each object that it has taken.
type checkedPuts struct {
	*coldtest.Leader
	after func(name string)
}

func (b checkedPuts) Put(name string, data io.Reader, size int64) error {
	defer b.after(name)
	return b.Leader.Put(name, data, size)
}

func (b checkedPuts) PutNew(name string, data []byte) error {
	defer b.after(name)
	return b.Leader.PutNew(name, data)
}
