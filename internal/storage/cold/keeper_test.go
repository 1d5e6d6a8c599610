package cold

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/test/breadth"
)

func TestDefaultsGoColdByTheDayAndMergeByTheMonth(t *testing.T) {
	s := cluster.DefaultSettings()
	if got := agesOf(&s).widths; !slices.Equal(got, []int64{int64(day), int64(month)}) {
		t.Fatalf("the widths are %v", got)
	}
}

func TestDataGoesColdAndAwayOnTime(t *testing.T) {
	for _, unit := range []time.Duration{time.Second, time.Second / 10} {
		r := newRig(t, unit)
		_, k := r.newLeader()
		starts := map[string]int64{}
		for range 700 {
			r.mustRun(k, unit, k.Pause())
			hot, kept := time.Duration(r.now-r.catalog.Below), time.Duration(r.now-r.catalog.RetainedFrom)
			if hot < 60*unit || hot > 90*unit || kept < 200*unit {
				t.Fatalf("at %v, %v is hot and %v is kept", r.Elapsed(), hot, kept)
			}
			for _, s := range r.catalog.Segments {
				starts[s.Name] = s.From
			}
			for _, object := range r.objects() {
				if o, _ := parseName(object); starts[o.owner] > 0 && r.now-starts[o.owner] > int64(245*unit) {
					t.Fatalf("at %v, %s is still there", r.Elapsed(), object)
				}
			}
			r.audit(r.catalog)
		}
		r.quietFrom = r.now
		if r.mustRun(k, 260*unit, k.Pause()); len(r.objects()) > 0 {
			t.Fatalf("%v outlived the retention", r.objects())
		}
	}
}

func TestAnEmptyGroupAdvancesWithoutStoringAnything(t *testing.T) {
	r := newRig(t, time.Second)
	r.quietFrom = origin
	l, k := r.newLeader()
	l.before = func(call string) error {
		if call != "commit" && call != "list" && call != "read" {
			t.Errorf("an empty group made a %s call", call)
		}
		return nil
	}
	r.mustRun(k, 1000*time.Second, time.Second)
	if r.now-r.catalog.Below > 88e9 || r.now-r.catalog.RetainedFrom > 228e9 || r.commits > 2*51+int(1000*time.Second/k.ages.beat) {
		t.Fatalf("%d commits led to %+v", r.commits, r.catalog)
	}
}

// newMergingRig hands over every 2 s, and merges into 20 s.
func newMergingRig(t *testing.T) *rig {
	r := newRig(t, time.Second)
	r.settings.LateWindow, r.settings.HotRetention, r.settings.ColdBucket = 5*time.Second, 12*time.Second, time.Second
	r.settings.KeepRaw, r.interval = true, 7e8
	return r
}

func TestYearsMergeIntoFewSegments(t *testing.T) {
	t.Parallel()
	r := newRig(t, time.Second)
	r.settings, r.interval, r.meters = cluster.DefaultSettings(), int64(5*time.Hour), 2
	r.settings.Fields = []string{"load"}
	_, k := r.newLeader()
	k.tier.minMergeRows = minMergeRows
	r.mustRun(k, 1200*day, 6*time.Hour)
	r.audit(r.catalog)
	if n := r.catalog.Usage().Segments; n < 34 || n > 36+fanIn {
		t.Fatalf("three years lie in %d segments", n)
	}
	r.settle(k)
	r.auditBucket()
}

// No leader here lasts for a tenth of the calls that one merge takes.
func TestMergesFinishUnderLeadersThatNeverLast(t *testing.T) {
	r := newRig(t, time.Second)
	r.settings, r.interval, r.meters = cluster.DefaultSettings(), int64(5*time.Hour), 64
	r.settings.Fields, r.settings.KeepRaw = []string{"load"}, true
	for range 80 * 8 {
		l, k := r.newLeader()
		puts := 0
		l.before = func(call string) error {
			if puts > 6 {
				return errors.New("deposed")
			} else if call == "put" {
				puts++
			}
			return nil
		}
		_ = r.run(k, 3*time.Hour, 3*time.Hour) // A deposed leader fails.
		if behind := time.Duration(r.now - r.catalog.Below); behind > 9*day {
			t.Fatalf("at %v a merge holds up the handover", r.Elapsed())
		}
	}
	r.audit(r.catalog)
	windows := windowsOf(r.catalog.Segments)
	if month := windows[1]; len(windows) > 3+fanIn || month[0].To-month[0].From != int64(32*day) || len(month) < 10 || len(month) > fanIn {
		t.Fatalf("there are %d windows, and the second is %+v", len(windows), month)
	}
	_, k := r.newLeader()
	r.settle(k)
	r.auditBucket()
}

// Each leader here lasts for a fifth of a day's points, and some for no upload at all.
func TestHandoversFinishUnderLeadersThatNeverLast(t *testing.T) {
	r := newRig(t, time.Second)
	r.settings, r.interval = cluster.DefaultSettings(), int64(5*time.Minute)
	r.settings.Fields = []string{"load"}
	for i := range 12 * 48 {
		l, k := r.newLeader()
		left := int64(day / 5)
		l.before = func(call string) error {
			if in := r.catalog.Intent(catalog.Uploading); call == "put" && in != nil && in.Until > r.catalog.Below {
				left -= in.Until - max(r.catalog.Below, origin)
			}
			if left < 0 || i%4 == 0 && call != "commit" {
				return errors.New("deposed")
			}
			return nil
		}
		k.editor.Log = mortal{l, &left}
		_ = r.run(k, 30*time.Minute, 30*time.Minute) // A deposed leader fails.
		if oldest := time.Duration(r.now - max(r.catalog.Below, origin)); oldest > 8*day+12*time.Hour {
			t.Fatalf("at %v, %v is hot", r.Elapsed(), oldest)
		}
	}
	r.audit(r.catalog)
	_, k := r.newLeader()
	r.mustRun(k, 2*day, time.Hour)
	if last := r.catalog.Segments[len(r.catalog.Segments)-1]; last.To-last.From != int64(day) {
		t.Errorf("a leader that lasts hands over %+v", last)
	}
	r.settle(k)
	r.auditBucket()
}

// mortal leads until it has nothing left.
type mortal struct {
	*leader
	left *int64
}

func (m mortal) Leading() bool { return *m.left >= 0 }

func TestMergedWindowsMergeAgain(t *testing.T) {
	t.Parallel()
	r := newMergingRig(t)
	r.settings.ColdRetention, r.meters = 3000*time.Second, 40
	_, k := r.newLeader()
	r.mustRun(k, 600*time.Second, time.Second)
	r.audit(r.catalog)
	if window := windowsOf(r.catalog.Segments)[0]; window[0].To-window[0].From != k.ages.widths[2] || len(window) < 2 {
		t.Fatalf("the widths are %v, and the first window is %+v", k.ages.widths, window)
	}
	r.settle(k)
	r.auditBucket()
}

func TestAReaderOutlivesMergesAndExpiryByTheGracePeriod(t *testing.T) {
	t.Parallel()
	r := newMergingRig(t)
	_, k := r.newLeader()
	var held []*catalog.Catalog
	for range 300 {
		held = append(held, r.catalog)
		r.mustRun(k, time.Second, time.Second)
		r.audit(held[max(0, len(held)-int(k.ages.grace/time.Second))])
	}
}

func TestALeaderPausedAtAnyCallDoesNoHarm(t *testing.T) {
	t.Parallel()
	for pauseAt := 1; pauseAt < 220; pauseAt += breadth.Of(7, 1) {
		r := newMergingRig(t)
		old, deposed := r.newLeader()
		_, successor := r.newLeader()
		calls := 0
		old.before = func(string) error {
			if calls++; calls == pauseAt {
				old.stale = r.catalog
				r.mustRun(successor, 50*time.Second, time.Second)
			}
			// The old leader hears the news only long after it wakes.
			if calls == pauseAt+20 {
				old.stale = nil
			}
			return nil
		}
		for calls < pauseAt+25 {
			r.seal()
			_, _ = deposed.Step() // It may fail, as long as it does no harm.
			r.now += 1e9
		}
		r.audit(r.catalog)
		r.settle(successor)
		r.audit(r.catalog)
		r.auditBucket()
	}
}

func TestRivalsFailuresAndNewRetentionsLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := 0; seed < 15; seed += breadth.Of(7, 1) {
		r := newMergingRig(t)
		r.now += int64(seed) * 1e8
		var keepers []*Keeper
		failing := true
		for range 2 {
			l, k := r.newLeader()
			l.before = func(string) error {
				if failing && r.rng.IntN(10+3*seed) == 0 {
					return errors.New("injected")
				}
				return nil
			}
			keepers = append(keepers, k)
		}
		for range 400 {
			if r.rng.IntN(40) == 0 {
				r.settings.HotRetention = time.Duration(5+r.rng.IntN(40)) * time.Second
				r.settings.ColdRetention = r.settings.HotRetention + time.Duration(r.rng.IntN(600))*time.Second
			}
			_ = r.run(keepers[r.rng.IntN(2)], time.Second, time.Second) // Injected failures come back here.
			if r.rng.IntN(5) == 0 {
				r.audit(r.catalog)
			}
		}
		failing = false
		r.mustRun(keepers[0], 20*time.Second, time.Second)
		r.settle(keepers[0])
		r.auditBucket()
	}
}

func TestAGroupRebuiltFromAStaleSurvivorKeepsWhatItMissed(t *testing.T) {
	t.Parallel()
	for missed := time.Second; missed < 250*time.Second; missed += breadth.Of(35*time.Second, 7*time.Second) {
		r := newMergingRig(t)
		_, lost := r.newLeader()
		r.mustRun(lost, 45*time.Second, time.Second)
		survived := r.catalog
		r.mustRun(lost, missed, time.Second)
		reached := r.catalog.Below
		r.catalog, r.rebuiltAt = survived, 1
		_, survivor := r.newLeader()
		if _, err := survivor.Step(); err != nil || r.catalog.Below < reached {
			t.Fatalf("after missing %v, the survivor's first step gave %v and %+v", missed, err, r.catalog)
		}
		r.audit(r.catalog)
		r.mustRun(survivor, 30*time.Second, time.Second)
		r.settle(survivor)
		r.audit(r.catalog)
		r.auditBucket()
	}
}

func TestADeposedLeadersSweepSparesAnUploadInProgress(t *testing.T) {
	r := newMergingRig(t)
	slow, k := r.newLeader()
	r.mustRun(k, 30*time.Second, time.Second)
	swept := 0
	slow.before = func(call string) (err error) {
		if _, deposed := r.newLeader(); call == "commit" && r.catalog.Intent(catalog.Uploading) != nil {
			swept++
			deposed.catalog, deposed.ages, deposed.tier.started = r.catalog, k.ages, -day
			_, err = deposed.sweepBy(r.catalog)
		}
		return err
	}
	if r.mustRun(k, 5*time.Second, time.Second); swept == 0 {
		t.Fatal("no upload took place")
	}
	r.audit(r.catalog)
}

func TestAnUploadThatReadsBackWrongStaysHot(t *testing.T) {
	r := newRig(t, time.Second)
	l, k := r.newLeader()
	l.before = func(call string) error {
		if in := r.catalog.Intent(catalog.Uploading); call == "read" && in != nil {
			upload := segment{Name: segmentName(k.folder, catalog.Stamp{Revision: in.Revision, Writer: k.editor.Writer}, in.Until)}
			name := fileOf[point.Summaries](upload).stripe(0)
			return r.bucket.Put(name, bytes.NewReader(make([]byte, 1<<10)), 1<<10)
		}
		return nil
	}
	if err := r.run(k, 150*time.Second, time.Second); !errors.Is(err, ErrDamaged) || r.catalog.Below > origin {
		t.Fatalf("got %v and %+v", err, r.catalog)
	}
}

func TestAFileSpansObjects(t *testing.T) {
	r := newRig(t, time.Second)
	r.settings.KeepRaw, r.meters, r.interval, r.quietFrom = true, 500, 3e6, origin+20e9
	_, k := r.newLeader()
	r.mustRun(k, 100*time.Second, time.Second)
	if r.audit(r.catalog); r.catalog.Usage().RawBytes <= stripeBytes {
		t.Fatalf("%+v fits one object", r.catalog.Usage())
	}
}

func TestDamageIsAnErrorAndHoldsUpNothingElse(t *testing.T) {
	for name, damage := range map[string]func(data []byte) []byte{
		"flipped": func(data []byte) []byte { data[3] ^= 1; return data },
		"short":   func(data []byte) []byte { return data[:len(data)-1] },
		"missing": func([]byte) []byte { return nil },
	} {
		r := newMergingRig(t)
		_, k := r.newLeader()
		r.mustRun(k, 20*time.Second, time.Second)
		victim := fileOf[point.Summaries](r.catalog.Segments[0])
		data := make([]byte, victim.size)
		err := errors.Join(r.bucket.ReadAt(victim.stripe(0), data, 0), r.bucket.Delete(victim.stripe(0)))
		if data = damage(data); data != nil {
			err = errors.Join(err, r.bucket.Put(victim.stripe(0), bytes.NewReader(data), int64(len(data))))
		}
		if err != nil {
			t.Fatal(err)
		}
		tier := NewTier(r, r.bucket, 1<<20)
		if _, err = flatten(tier.Summaries(r.catalog, everything)); !errors.Is(err, ErrDamaged) || errors.As(err, new(*disk.CorruptError)) {
			t.Errorf("%s: a read gave %v", name, err)
		}
		if reports, err := tier.Check(true); err != nil || len(reports[0].Problems) != 1 {
			t.Errorf("%s: the check gave %+v and %v", name, reports, err)
		}
		if err := r.run(k, 120*time.Second, time.Second); !errors.Is(err, ErrDamaged) || len(windowsOf(r.catalog.Segments)) > 12 {
			t.Errorf("%s: the keeper gave %v, and left %+v", name, err, r.catalog.Usage())
		}
	}
}

func TestDamageThatTheScrubFindsIsKnownUntilItIsRestored(t *testing.T) {
	r := newRig(t, time.Second)
	_, k := r.newLeader()
	r.mustRun(k, 150*time.Second, time.Second)
	r.settings.ColdRetention, r.settings.HotRetention = 100*day, 100*day
	victim := fileOf[point.Summaries](r.catalog.Segments[1])
	data := make([]byte, victim.size)
	if err := errors.Join(r.bucket.ReadAt(victim.stripe(0), data, 0), r.bucket.Delete(victim.stripe(0))); err != nil {
		t.Fatal(err)
	}
	r.quietFrom = r.now
	if err := r.run(k, month, time.Hour); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "scrub") {
		t.Fatalf("a month of scrubbing gave %v and %+v", err, r.catalog.Usage())
	}
	_, successor := r.newLeader()
	if err := r.run(successor, time.Hour, time.Hour); !errors.Is(err, ErrDamaged) || r.catalog.Usage().Damaged != 1 {
		t.Fatalf("the next leader gave %v and %+v", err, r.catalog.Usage())
	}
	if err := r.bucket.Put(victim.stripe(0), bytes.NewReader(data), victim.size); err != nil {
		t.Fatal(err)
	}
	if r.mustRun(successor, 3*time.Hour, time.Hour); r.catalog.Usage().Damaged != 0 {
		t.Fatal("a restored segment still counts as damaged")
	}
	r.audit(r.catalog)
}
