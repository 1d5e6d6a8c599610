package window

import (
	"fmt"
	"io"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
)

func TestAResendSearchesTheRosterOnceForEachMeterWhileItLasts(t *testing.T) {
	const meters = 200
	r := newRig(t, 15*time.Minute)
	r.fillWithGaps()
	resend := func(interval int) (reads int) {
		for _, row := range reports(interval, 1000, 1000+meters) {
			reads += r.require(point.Repeat, []reading{row})
		}
		return reads
	}
	first := resend(4)
	flushAlone(r.window)
	second := resend(8)
	flushAlone(r.window)
	flushAlone(r.window)
	if later := resend(12); second > meters || min(first, later) < meters*5/4 {
		t.Errorf("%d points took %d reads at first, then %d, and %d after a pause", meters, first, second, later)
	}
}

func TestAResendIsKnownAfterItsMetersHaveNewNumbers(t *testing.T) {
	r := newRig(t, 15*time.Minute)
	r.require(point.Stored, reports(-10, 2000, 3000))
	r.fillWithGaps()
	r.require(point.Repeat, reports(4, 0, 2000))
	r.window.RaiseFloor(testStart)
	r.maintain()
	flushAlone(r.window)
	if meters := r.window.Stats().Meters; meters != 2000 {
		t.Fatalf("the table has %d meters, so it was not thinned", meters)
	}
	r.require(point.Repeat, reports(5, 0, 2000))
}

// between returns readings that lie a second after some others.
func between(rows []reading) []reading {
	for i := range rows {
		rows[i].time += 1e9
	}
	return rows
}

func TestPointsAmongFlushedOnesStopReadingFilesOnceTheyAreMany(t *testing.T) {
	r := newRig(t, 15*time.Minute)
	r.cacheUpTo(1 << 20)
	r.reopen()
	r.fillWithGaps()
	r.require(point.Repeat, reports(3, 200, 1000))
	changed := reports(5, 1000, 2000)
	for i := range changed {
		changed[i].values[1] = point.Zero
	}
	reads := r.require(point.Repeat, reports(4, 1000, 2000)) + r.require(point.Conflict, changed)
	if reads += r.require(point.Stored, between(reports(4, 1000, 2000))); reads > 0 {
		t.Errorf("3,000 points of other meters took %d reads", reads)
	}
	r.require(point.Repeat, between(reports(4, 1000, 2000)))
	flushAlone(r.window)
	flushAlone(r.window)
	if used := r.cfg.Shared.recalled.Used(); used > 0 {
		t.Errorf("%d bytes are still held after a period without look-ups", used)
	}
}

func TestALoneRepeatRecallsNothing(t *testing.T) {
	r := newRig(t, 15*time.Minute)
	r.cacheUpTo(1 << 20)
	r.reopen()
	r.fillWithGaps()
	if r.require(point.Repeat, reports(4, 1000, 1001)); r.cfg.Shared.recalled.Used() > 0 {
		t.Errorf("it takes %d bytes", r.cfg.Shared.recalled.Used())
	}
}

// BenchmarkSuspects times the points that have to be compared with flushed ones, beside fresh ones. The ids are scattered.
func BenchmarkSuspects(b *testing.B) {
	const reportsBefore, reportsAgain, step = 16, 6, 5e9
	for _, share := range []int{1, 10} {
		b.Run(fmt.Sprint("one-meter-in-", share), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			cfg := testConfig(sched.Real{}, disk.OS(b.TempDir()), benchWindow)
			w, err := Open(cfg, State{}, 0)
			check(err)
			defer w.Close()
			// send returns the nanoseconds that Apply takes for each point of some reports.
			send := func(meters, first, count int, offset int64) float64 {
				var took time.Duration
				pts, id, outcomes := new(batch.Points), []byte(nil), make([]point.Outcome, entryPoints)
				for report := first; report < first+count; report++ {
					for from := 0; from < meters; from += entryPoints {
						pts.Reset(3)
						for meter := from; meter < min(from+entryPoints, meters); meter++ {
							value := point.FromDecimal(int64(2300+(meter+report)%50), 1)
							id = strconv.AppendUint(id[:0], uint64(uint32(meter)*0x9e3779b1), 16)
							pts.Add(1, id, benchStart+int64(report)*step+offset, []point.Value{value, value, value})
						}
						sheets := sheetsOf(pts, w)
						took += threadTime(func() { _, err = w.Apply(sheets, outcomes) })
						check(err)
					}
				}
				return float64(took) / float64(meters*count)
			}
			var fresh float64
			for first := 0; first < reportsBefore; first += 8 {
				fresh = send(*benchMeters, first, 8, 0)
				flushAlone(w)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(fresh, "fresh-ns/point")
			b.ReportMetric(send(*benchMeters/share, 0, reportsAgain, 0), "resent-ns/point")
			b.ReportMetric(send(*benchMeters/share, 8, reportsAgain, step/2), "between-ns/point")
		})
	}
}

// sealEarly moves the points below a time from the runs to an early block.
func (r *rig) sealEarly(below int64) {
	r.window.Cut(below)
	flushAlone(r.window)
	points, _ := r.window.OnTime(0, below)
	defer points.Release()
	out, err := disk.CreateSealed(r.fs, ".", "block")
	check(err)
	w := block.NewWriter[point.Series](out, testFields)
	check(w.AddAll(points.Scan(point.Selector{To: below})))
	_, err = w.Close()
	check(err)
	name, err := out.Seal()
	check(err)
	files := held.Opener{FS: r.fs, Dir: "."}
	defer files.Release()
	file, reader, err := held.Open(&files, name, func(source io.ReaderAt, size int64, where string) (*block.Reader[point.Series], error) {
		return block.Open[point.Series](source, size, where, block.NewCache(1<<20))
	})
	check(err)
	r.window.Shed(0, below, []*Block{{file, reader}})
}

func TestAResendReadsEachMeterOnceFromAnEarlyBlock(t *testing.T) {
	r := newRig(t, 15*time.Minute)
	r.cacheUpTo(1 << 20)
	r.reopen()
	r.fillWithGaps()
	r.sealEarly(testStart + 20*15e9)
	if reads := r.require(point.Repeat, reports(0, 1000, 2000)); reads == 0 {
		t.Fatal("the block was not read")
	}
	changed := reports(19, 1000, 2000)
	for i := range changed {
		changed[i].values[2] = point.Zero
	}
	reads := r.require(point.Repeat, reports(7, 1000, 2000)) + r.require(point.Conflict, changed)
	if reads += r.require(point.Stored, between(reports(4, 1000, 2000))); reads > 0 {
		t.Errorf("3,000 later points took %d reads", reads)
	}
	flushAlone(r.window)
	r.require(point.Repeat, between(reports(4, 1000, 2000)))
}
