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
	"github.com/veltra-grid/wattshed/internal/storage/backup"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/test/breadth"
)

func TestDefaultsGoColdByTheDayAndMergeByTheMonth(t *testing.T) {
	s := cluster.DefaultSettings()
	if got := agesOf(&s).widths; !slices.Equal(got, []int64{int64(day), int64(month)}) {
		t.Fatalf("the widths are %v", got)
	}
}

func TestTheNewestPositionOfTheFeedStaysHotForTheHotRetention(t *testing.T) {
	view := cluster.EmptyView()
	for _, view.Settings.LateWindow = range []time.Duration{15 * time.Minute, time.Hour, 12 * time.Hour, 2 * day, view.Settings.HotRetention} {
		for now := coldtest.Origin; now < coldtest.Origin+int64(day); now += int64(7 * time.Second) {
			if view.Clock.Time = now; view.DueFloor() < DueBelow(&view.Settings, now+int64(view.Settings.HotRetention)) {
				t.Fatalf("with a late window of %v, the position %d goes cold", view.Settings.LateWindow, view.DueFloor())
			}
		}
	}
}

func TestDataGoesColdAndAwayOnTime(t *testing.T) {
	for _, unit := range []time.Duration{time.Second, time.Second / 10} {
		r := coldtest.New(t, unit)
		_, k := newLeader(r)
		starts := map[string]int64{}
		for range 700 {
			r.MustRun(k, unit, k.Pause())
			hot, kept := time.Duration(r.Clock-r.Applied.Below), time.Duration(r.Clock-r.Applied.RetainedFrom)
			if hot < 60*unit || hot > 90*unit || kept < 200*unit {
				t.Fatalf("at %v, %v is hot and %v is kept", r.Elapsed(), hot, kept)
			}
			for _, s := range r.Applied.Segments {
				starts[s.Name] = s.From
			}
			for _, object := range r.Names() {
				if o, _ := objstore.ParseName(object); starts[o.Owner] > 0 && r.Clock-starts[o.Owner] > int64(245*unit) {
					t.Fatalf("at %v, %s is still there", r.Elapsed(), object)
				}
			}
			audit(r, r.Applied)
		}
		r.QuietFrom = r.Clock
		if r.MustRun(k, 260*unit, k.Pause()); len(r.Names()) > 0 {
			t.Fatalf("%v outlived the retention", r.Names())
		}
	}
}

func TestAnEmptyGroupAdvancesWithoutStoringAnything(t *testing.T) {
	r := coldtest.New(t, time.Second)
	r.QuietFrom = coldtest.Origin
	l, k := newLeader(r)
	l.Before = func(call string) error {
		if call != "commit" && call != "list" && call != "read" {
			t.Errorf("an empty group made a %s call", call)
		}
		return nil
	}
	r.MustRun(k, 1000*time.Second, time.Second)
	if r.Clock-r.Applied.Below > 88e9 || r.Applied.RetainedFrom != 0 || r.Commits > 2*51+int(1000*time.Second/k.ages.period) {
		t.Fatalf("%d commits led to %+v", r.Commits, r.Applied)
	}
}

func TestYearsMergeIntoFewSegments(t *testing.T) {
	t.Parallel()
	r := coldtest.New(t, time.Second)
	r.Config, r.Interval, r.Meters = cluster.DefaultSettings(), int64(5*time.Hour), 2
	r.Config.Fields = []string{"load"}
	_, k := newLeader(r)
	k.tier.minMergeRows = minMergeRows
	r.MustRun(k, 1200*day, 6*time.Hour)
	audit(r, r.Applied)
	if n := r.Applied.Usage().Segments; n < 34 || n > 36+fanIn {
		t.Fatalf("three years lie in %d segments", n)
	}
	settle(r, k)
	auditBucket(r)
}

// No leader here lasts for a tenth of the calls that one merge takes.
func TestMergesFinishUnderLeadersThatNeverLast(t *testing.T) {
	r := coldtest.New(t, time.Second)
	r.Config, r.Interval, r.Meters = cluster.DefaultSettings(), int64(5*time.Hour), 64
	r.Config.Fields, r.Config.KeepRaw = []string{"load"}, true
	for range 80 * 8 {
		l, k := newLeader(r)
		puts := 0
		l.Before = func(call string) error {
			if puts > 6 {
				return errors.New("deposed")
			} else if call == "put" {
				puts++
			}
			return nil
		}
		_ = r.Run(k, 3*time.Hour, 3*time.Hour) // A deposed leader fails.
		if behind := time.Duration(r.Clock - r.Applied.Below); behind > 9*day {
			t.Fatalf("at %v a merge holds up the handover", r.Elapsed())
		}
	}
	audit(r, r.Applied)
	windows := windowsOf(r.Applied.Segments)
	if month := windows[1]; len(windows) > 3+fanIn || month[0].To-month[0].From != int64(32*day) || len(month) < 10 || len(month) > fanIn {
		t.Fatalf("there are %d windows, and the second is %+v", len(windows), month)
	}
	_, k := newLeader(r)
	settle(r, k)
	auditBucket(r)
}

// Each leader here lasts for a fifth of a day's points, and some for no upload at all.
func TestHandoversFinishUnderLeadersThatNeverLast(t *testing.T) {
	r := coldtest.New(t, time.Second)
	r.Config, r.Interval = cluster.DefaultSettings(), int64(5*time.Minute)
	r.Config.Fields = []string{"load"}
	for i := range 12 * 48 {
		l, k := newLeader(r)
		left := int64(day / 5)
		l.Before = func(call string) error {
			if in := r.Applied.Intent(catalog.Uploading); call == "put" && in != nil && in.Until > r.Applied.Below {
				left -= in.Until - max(r.Applied.Below, coldtest.Origin)
			}
			if left < 0 || i%4 == 0 && call != "commit" {
				return errors.New("deposed")
			}
			return nil
		}
		k.editor.Log = mortal{l, &left}
		_ = r.Run(k, 30*time.Minute, 30*time.Minute) // A deposed leader fails.
		if oldest := time.Duration(r.Clock - max(r.Applied.Below, coldtest.Origin)); oldest > 8*day+12*time.Hour {
			t.Fatalf("at %v, %v is hot", r.Elapsed(), oldest)
		}
	}
	audit(r, r.Applied)
	_, k := newLeader(r)
	r.MustRun(k, 2*day, time.Hour)
	if last := r.Applied.Segments[len(r.Applied.Segments)-1]; last.To-last.From != int64(day) {
		t.Errorf("a leader that lasts hands over %+v", last)
	}
	settle(r, k)
	auditBucket(r)
}

// mortal leads until it has nothing left.
type mortal struct {
	*coldtest.Leader
	left *int64
}

func (m mortal) Leading() bool { return *m.left >= 0 }

func TestMergedWindowsMergeAgain(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	r.Config.ColdRetention, r.Meters = 3000*time.Second, 40
	_, k := newLeader(r)
	r.MustRun(k, 600*time.Second, time.Second)
	audit(r, r.Applied)
	if window := windowsOf(r.Applied.Segments)[0]; window[0].To-window[0].From != k.ages.widths[2] || len(window) < 2 {
		t.Fatalf("the widths are %v, and the first window is %+v", k.ages.widths, window)
	}
	settle(r, k)
	auditBucket(r)
}

func TestAReaderOutlivesMergesAndExpiryByTheGracePeriod(t *testing.T) {
	t.Parallel()
	r := coldtest.NewMerging(t)
	_, k := newLeader(r)
	var held []*catalog.Catalog
	for range 300 {
		held = append(held, r.Applied)
		r.MustRun(k, time.Second, time.Second)
		audit(r, held[max(0, len(held)-int(k.ages.grace/time.Second))])
	}
}

func TestALeaderPausedAtAnyCallDoesNoHarm(t *testing.T) {
	t.Parallel()
	for pauseAt := 1; pauseAt < 220; pauseAt += breadth.Of(7, 1) {
		r := coldtest.NewMerging(t)
		old, deposed := newLeader(r)
		_, successor := newLeader(r)
		calls := 0
		old.Before = func(string) error {
			if calls++; calls == pauseAt {
				old.Stale = r.Applied
				r.MustRun(successor, 50*time.Second, time.Second)
			}
			// The old leader hears the news only long after it wakes.
			if calls == pauseAt+20 {
				old.Stale = nil
			}
			return nil
		}
		for calls < pauseAt+25 {
			r.Seal()
			_, _ = deposed.Step() // It may fail, as long as it does no harm.
			r.Clock += 1e9
		}
		audit(r, r.Applied)
		settle(r, successor)
		audit(r, r.Applied)
		auditBucket(r)
	}
}

func TestRivalsFailuresAndNewRetentionsLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := 0; seed < 15; seed += breadth.Of(7, 1) {
		r := coldtest.NewMerging(t)
		r.Clock += int64(seed) * 1e8
		var keepers []*Keeper
		failing := true
		for range 2 {
			l, k := newLeader(r)
			l.Before = func(string) error {
				if failing && r.Rng.IntN(10+3*seed) == 0 {
					return errors.New("injected")
				}
				return nil
			}
			keepers = append(keepers, k)
		}
		for range 400 {
			if r.Rng.IntN(40) == 0 {
				r.Config.HotRetention = time.Duration(5+r.Rng.IntN(40)) * time.Second
				r.Config.ColdRetention = r.Config.HotRetention + time.Duration(r.Rng.IntN(600))*time.Second
			}
			_ = r.Run(keepers[r.Rng.IntN(2)], time.Second, time.Second) // Injected failures come back here.
			if r.Rng.IntN(5) == 0 {
				audit(r, r.Applied)
			}
		}
		failing = false
		r.MustRun(keepers[0], 20*time.Second, time.Second)
		settle(r, keepers[0])
		auditBucket(r)
	}
}

func TestAGroupRebuiltFromAStaleSurvivorKeepsWhatItMissed(t *testing.T) {
	t.Parallel()
	for missed := time.Second; missed < 250*time.Second; missed += breadth.Of(35*time.Second, 7*time.Second) {
		r := coldtest.NewMerging(t)
		_, lost := newLeader(r)
		r.MustRun(lost, 45*time.Second, time.Second)
		survived := r.Applied
		r.MustRun(lost, missed, time.Second)
		reached := r.Applied.Below
		r.Applied, r.Rebuilt = survived, 1
		_, survivor := newLeader(r)
		if _, err := survivor.Step(); err != nil || r.Applied.Below < reached {
			t.Fatalf("after missing %v, the survivor's first step gave %v and %+v", missed, err, r.Applied)
		}
		audit(r, r.Applied)
		r.MustRun(survivor, 30*time.Second, time.Second)
		settle(r, survivor)
		audit(r, r.Applied)
		auditBucket(r)
	}
}

func TestADeposedLeadersSweepSparesAnUploadInProgress(t *testing.T) {
	r := coldtest.NewMerging(t)
	slow, k := newLeader(r)
	r.MustRun(k, 30*time.Second, time.Second)
	swept := 0
	slow.Before = func(call string) (err error) {
		if _, deposed := newLeader(r); call == "commit" && r.Applied.Intent(catalog.Uploading) != nil {
			swept++
			deposed.catalog, deposed.ages, deposed.tier.started = r.Applied, k.ages, -day
			deposed.settings = k.settings
			_, err = deposed.sweeper.sweepBy(r.Applied)
		}
		return err
	}
	if r.MustRun(k, 5*time.Second, time.Second); swept == 0 {
		t.Fatal("no upload took place")
	}
	audit(r, r.Applied)
}

func TestAnUploadThatReadsBackWrongStaysHot(t *testing.T) {
	r := coldtest.New(t, time.Second)
	l, k := newLeader(r)
	l.Before = func(call string) error {
		if in := r.Applied.Intent(catalog.Uploading); call == "read" && in != nil {
			upload := segment{Name: objstore.SegmentName(k.folder, catalog.Stamp{Revision: in.Revision, Writer: k.editor.Writer}, in.Until)}
			name := objstore.FileOf[point.Summaries](upload).Stripe(0)
			return r.Objects.Put(name, bytes.NewReader(make([]byte, 1<<10)), 1<<10)
		}
		return nil
	}
	if err := r.Run(k, 150*time.Second, time.Second); !errors.Is(err, objstore.ErrDamaged) || r.Applied.Below > coldtest.Origin {
		t.Fatalf("got %v and %+v", err, r.Applied)
	}
}

func TestAFileSpansObjects(t *testing.T) {
	r := coldtest.New(t, time.Second)
	r.Config.KeepRaw, r.Meters, r.Interval, r.QuietFrom = true, 500, 3e6, coldtest.Origin+20e9
	_, k := newLeader(r)
	r.MustRun(k, 100*time.Second, time.Second)
	if audit(r, r.Applied); r.Applied.Usage().RawBytes <= objstore.StripeBytes {
		t.Fatalf("%+v fits one object", r.Applied.Usage())
	}
}

func TestDamageIsAnErrorAndHoldsUpNothingElse(t *testing.T) {
	for name, damage := range map[string]func(data []byte) []byte{
		"flipped": func(data []byte) []byte { data[3] ^= 1; return data },
		"short":   func(data []byte) []byte { return data[:len(data)-1] },
		"missing": func([]byte) []byte { return nil },
	} {
		r := coldtest.NewMerging(t)
		_, k := newLeader(r)
		r.MustRun(k, 20*time.Second, time.Second)
		victim := objstore.FileOf[point.Summaries](r.Applied.Segments[0])
		data := make([]byte, victim.Size)
		err := errors.Join(r.Objects.ReadAt(victim.Stripe(0), data, 0), r.Objects.Delete(victim.Stripe(0)))
		if data = damage(data); data != nil {
			err = errors.Join(err, r.Objects.Put(victim.Stripe(0), bytes.NewReader(data), int64(len(data))))
		}
		if err != nil {
			t.Fatal(err)
		}
		tier := NewTier(r, r.Objects, 1<<20)
		if _, err = flatten(tier.Summaries(r.Applied, everything)); !errors.Is(err, objstore.ErrDamaged) || errors.As(err, new(*disk.CorruptError)) {
			t.Errorf("%s: a read gave %v", name, err)
		}
		if reports, err := backup.NewArchive(r, r.Objects).Check(true); err != nil || len(reports[0].Problems) != 1 {
			t.Errorf("%s: the check gave %+v and %v", name, reports, err)
		}
		if err := r.Run(k, 120*time.Second, time.Second); !errors.Is(err, objstore.ErrDamaged) || len(windowsOf(r.Applied.Segments)) > 12 {
			t.Errorf("%s: the keeper gave %v, and left %+v", name, err, r.Applied.Usage())
		}
	}
}

func TestDamageThatTheScrubFindsIsKnownUntilItIsRestored(t *testing.T) {
	r := coldtest.New(t, time.Second)
	_, k := newLeader(r)
	r.MustRun(k, 150*time.Second, time.Second)
	r.Config.ColdRetention, r.Config.HotRetention = 100*day, 100*day
	victim := objstore.FileOf[point.Summaries](r.Applied.Segments[1])
	data := make([]byte, victim.Size)
	if err := errors.Join(r.Objects.ReadAt(victim.Stripe(0), data, 0), r.Objects.Delete(victim.Stripe(0))); err != nil {
		t.Fatal(err)
	}
	r.QuietFrom = r.Clock
	if err := r.Run(k, month, time.Hour); !errors.Is(err, objstore.ErrDamaged) || !strings.Contains(err.Error(), "scrub") {
		t.Fatalf("a month of scrubbing gave %v and %+v", err, r.Applied.Usage())
	}
	_, successor := newLeader(r)
	if err := r.Run(successor, time.Hour, time.Hour); !errors.Is(err, objstore.ErrDamaged) || r.Applied.Usage().Damaged != 1 {
		t.Fatalf("the next leader gave %v and %+v", err, r.Applied.Usage())
	}
	if err := r.Objects.Put(victim.Stripe(0), bytes.NewReader(data), victim.Size); err != nil {
		t.Fatal(err)
	}
	if r.MustRun(successor, 3*time.Hour, time.Hour); r.Applied.Usage().Damaged != 0 {
		t.Fatal("a restored segment still counts as damaged")
	}
	audit(r, r.Applied)
}
