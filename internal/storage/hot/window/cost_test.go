package window

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

const testStart = 1e18

// reports returns the reading that each of some meters takes in one interval of 15 s.
func reports(interval, first, end int) (rows []reading) {
	for meter := first; meter < end; meter++ {
		value := point.FromDecimal(int64(2300+(meter+interval)%50), 1)
		stamp := testStart + int64(interval)*15e9 + int64(meter)*1e6
		rows = append(rows, reading{key{fmt.Sprintf("%03d/%d", meter*37%101, meter), stamp}, 1, [...]point.Value{value, value, value}})
	}
	return rows
}

// fillWithGaps stores 30 intervals of 2,000 meters, and returns what it leaves out: a backlog of the first hundred, and
// single readings of the second hundred.
func (r *rig) fillWithGaps() (missing []reading) {
	for interval := range 30 {
		rows := reports(interval, 0, 2000)
		if interval%7 == 0 {
			missing, rows = append(missing, rows[100:200]...), slices.Delete(rows, 100, 200)
		}
		if interval >= 10 {
			missing, rows = append(missing, rows[:100]...), rows[100:]
		}
		r.require(point.Stored, rows)
		if interval%3 == 2 {
			r.state = flushAlone(r.window)
		}
	}
	return missing
}

func TestLatePointsReadNoFileAfterARestart(t *testing.T) {
	r := newRig(t, 15*time.Minute)
	missing := r.fillWithGaps()
	r.reopen()
	r.apply(nil)
	if reads := r.require(point.Stored, missing); reads > 0 {
		t.Errorf("%d late points took %d reads", len(missing), reads)
	}
	r.require(point.Repeat, slices.Concat(missing, reports(4, 0, 2000)))
}

func TestAMeterThatWasLateBeforeARestartMayBeSoAgainAtNoCost(t *testing.T) {
	r := newRig(t, 15*time.Minute)
	at := func(seconds ...int64) (rows []reading) {
		for _, second := range seconds {
			rows = append(rows, reading{key{"flaky", testStart + second*1e9}, 1, [...]point.Value{point.Zero, point.Zero, point.Zero}})
		}
		return rows
	}
	r.require(point.Stored, slices.Concat(at(0, 60, 30), reports(10, 0, 1)))
	r.state = flushAlone(r.window)
	r.reopen()
	r.require(point.Stored, at(80))
	if reads := r.require(point.Stored, at(70)); reads > 0 {
		t.Errorf("a late point took %d reads", reads)
	}
}

func TestAPunctualSenderDoesNotMakeOvertakenPointsDear(t *testing.T) {
	r := newRig(t, 15*time.Minute)
	behind := func(seconds ...int64) (rows []reading) {
		for _, second := range seconds {
			rows = append(rows, reading{key{"behind", testStart + second*1e9}, 1, [...]point.Value{point.Zero, point.Zero, point.Zero}})
		}
		return rows
	}
	r.require(point.Stored, slices.Concat(behind(0, 1, 2), reports(10, 0, 1)))
	for _, restart := range []bool{false, true} {
		second := int64(10)
		if r.state = flushAlone(r.window); restart {
			second = 20
			r.reopen()
		}
		r.require(point.Stored, behind(second, second+2))
		if reads := r.require(point.Stored, behind(second+1)); reads > 0 {
			t.Errorf("an overtaken point took %d reads", reads)
		}
		r.require(point.Repeat, behind(0, 1, 2, 10, 11, 12))
		r.require(point.Stored, reports(int(second), 1, 2))
	}
}

// withOutage stores reports of 2,000 meters for longer than the late window, and returns the one that all of them leave out.
func (r *rig) withOutage() (missing []reading) {
	for interval := range 70 {
		if rows := reports(interval, 0, 2000); interval == 66 {
			missing = rows
		} else {
			r.require(point.Stored, rows)
		}
	}
	r.state = flushAlone(r.window)
	return missing
}

func TestAnOutageTakesLittleMemoryAndItsBacklogReadsNoFile(t *testing.T) {
	calm := newRig(t, 15*time.Minute)
	calm.require(point.Stored, reports(0, 0, 2000))
	flushAlone(calm.window)
	calm.apply(nil)
	for _, restart := range []bool{false, true} {
		r := newRig(t, 15*time.Minute)
		r.cfg.Shared.LimitGaps(1)
		missing := r.withOutage()
		if restart {
			r.reopen()
		}
		if r.apply(nil); r.window.TableBytes() > calm.window.TableBytes()+2000*11 {
			t.Errorf("the table takes %d bytes, and %d without an outage", r.window.TableBytes(), calm.window.TableBytes())
		}
		if reads := r.require(point.Stored, missing); reads > 0 {
			t.Errorf("the backlog took %d reads", reads)
		}
		r.require(point.Repeat, missing)
	}
}

func TestGapsAreForgottenOnceTheyAreFilled(t *testing.T) {
	r := newRig(t, 15*time.Minute)
	missing := r.withOutage()
	historyBytes := func(interval int) int64 {
		r.window.RaiseFloor(testStart + int64(interval-60)*15e9)
		r.maintain()
		r.require(point.Stored, reports(interval, 0, 2000))
		r.state = flushAlone(r.window)
		return r.window.current.saved.files[len(r.state.Cohorts)].Size
	}
	open := historyBytes(70)
	if reads := r.require(point.Stored, missing); reads > 0 {
		t.Errorf("the missing points took %d reads", reads)
	}
	for interval := 71; interval < 90; interval++ {
		r.require(point.Stored, reports(interval, 0, 2000))
	}
	if filled := historyBytes(90); filled > open/4 {
		t.Errorf("the history takes %d bytes, and took %d while the gaps were open", filled, open)
	}
	r.require(point.Repeat, missing)
}

func TestLatePointsReadNoFileAfterHalfTheMetersHaveLeft(t *testing.T) {
	r := newRig(t, 15*time.Minute)
	r.require(point.Stored, reports(-10, 2000, 4000))
	missing := r.fillWithGaps()
	r.window.RaiseFloor(testStart)
	r.maintain()
	flushAlone(r.window)
	if meters := r.window.Stats().Meters; meters != 2000 {
		t.Errorf("the table has %d meters, want the 2000 that still report", meters)
	}
	if reads := r.require(point.Stored, missing); reads > 0 {
		t.Errorf("%d late points took %d reads", len(missing), reads)
	}
	r.require(point.Repeat, slices.Concat(missing, reports(4, 0, 2000)))
}

func TestAWindowWithoutItsSavedTableKnowsEveryRepeat(t *testing.T) {
	for name, lose := range map[string]func(r *rig){
		"a state from before saved tables": func(r *rig) { r.state.Meters = Meters{} },
		"another late window":              func(r *rig) { r.cfg.LateWindow *= 2 },
		"a damaged history": func(r *rig) {
			file := filepath.Join(string(r.fs.OS), r.state.History)
			content, err := os.ReadFile(file)
			check(err)
			content[3] ^= 1
			check(os.WriteFile(file, content, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 15*time.Minute)
			missing := r.fillWithGaps()
			lose(r)
			r.reopen()
			r.require(point.Stored, reports(30, 0, 2000))
			r.state = flushAlone(r.window)
			r.reopen()
			r.require(point.Repeat, slices.Concat(reports(4, 0, 2000), reports(30, 0, 2000)))
			r.require(point.Stored, missing)
		})
	}
}

// kilohertz returns a second of one meter's readings.
func kilohertz(second int) (rows []reading) {
	for i := range int64(1000) {
		value := point.FromDecimal(i%97, 1)
		rows = append(rows, reading{key{"busy", testStart + int64(second)*1e9 + i*1e6}, 1, [...]point.Value{value, value, value}})
	}
	return rows
}

const busySeconds = 300

func (r *rig) fillBusy() {
	for second := range busySeconds {
		r.require(point.Stored, kilohertz(second))
		if second%100 == 50 {
			flushAlone(r.window)
		}
	}
}

func TestABusyMetersResendReadsEachPageOnce(t *testing.T) {
	r, reads := newRig(t, 15*time.Minute), 0
	r.fillBusy()
	for second := range busySeconds {
		reads += r.require(point.Repeat, kilohertz(second))
	}
	if reads > busySeconds*1000/200 {
		t.Errorf("%d points took %d reads", busySeconds*1000, reads)
	}
}

func TestReadingABusyMeterTakesLittleMemory(t *testing.T) {
	r := newRig(t, 15*time.Minute)
	r.fillBusy()
	snapshot := r.window.Snapshot()
	defer snapshot.Release()
	for _, sel := range []point.Selector{everything, {Meters: []string{"busy"}, To: everything.To}} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		next := int64(testStart)
		check(block.Each(snapshot.Scan(sel), func(s *point.Series) error {
			for _, stamp := range s.Times {
				if stamp != next {
					return fmt.Errorf("a row at %d, want %d", stamp, next)
				}
				next += 1e6
			}
			return nil
		}))
		runtime.ReadMemStats(&after)
		rows, taken := (next-testStart)/1e6, int64(after.TotalAlloc-before.TotalAlloc)
		if rows != busySeconds*1000 || taken > rows*7 {
			t.Errorf("%+v read %d rows with %d bytes", sel, rows, taken)
		}
	}
}

func TestAUsualPointTakesOneWord(t *testing.T) {
	r := newRig(t, 15*time.Minute)
	for interval := range minRoom {
		r.require(point.Stored, reports(interval, 0, 20_000))
	}
	if size := r.cfg.Shared.Unflushed(); size > 20_000*35 {
		t.Errorf("three points of 20,000 meters take %d bytes", size)
	}
}
