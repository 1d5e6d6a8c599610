package hot

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
)

const (
	benchInterval = int64(15 * time.Second)
	// Every second meter misses lateRounds of readings, which the others have stored on time.
	lateRounds = 120
	// A backlog comes in full postings. A trickle of 2,700 points a second comes in trickleBatch, and lasts for tricklePostings.
	backlogBatch, trickleBatch, tricklePostings = 64 << 10, 270, 6000
	inventedBatch, inventedPostings             = 8000, 500
)

var vacancyBytes = flag.Int64("vacancies", 50<<20, "how many bytes BenchmarkLate's leader has for its vacancies")

type lateLife struct {
	life
	known *annex.Vacancies
}

func benchReading(pts *batch.Points, meter int, time int64) {
	wave := int64(meter)*7 + time/benchInterval*3
	pts.Add(uint32(meter>>14), fmt.Appendf(nil, "north/f%03d/m%07d", meter/2000, meter), time,
		[]point.Value{point.FromDecimal(2290+wave%23, 1), point.FromDecimal(1000+wave%211, 3), point.FromDecimal(200+wave%7, 1)})
}

// afterOutage returns an engine that has sealed the readings of the meters with even numbers.
func afterOutage(b *testing.B) *lateLife {
	l := &lateLife{life{figures: map[string][2]float64{}}, annex.NewVacancies(*vacancyBytes)}
	var err error
	l.Engine, err = Open(testConfig(&l.clock, disk.OS(b.TempDir()), ".", benchWindow, 7*24*time.Hour), nil)
	check(err)
	b.Cleanup(l.Close)
	for round := range int64(lateRounds) {
		pts := &batch.Points{Fields: testFields}
		for meter := 0; meter < 2**benchMeters; meter += 2 {
			benchReading(pts, meter, benchStart+round*benchInterval)
		}
		check(l.Apply(pts, make([]point.Outcome, pts.Len())))
		if round%20 == 19 {
			l.save()
		}
	}
	l.clock.elapsed = 3 * time.Hour
	l.RaiseFloor(l.clock.Now() - int64(benchWindow))
	for worked := true; worked; check(err) {
		worked, err = l.upkeep()
	}
	return l
}

func (l *lateLife) save() {
	c := l.Freeze()
	_, _, err := c.Write()
	check(err)
	c.Commit()
}

// post stores a batch of late points, with all the work that it brings.
func (l *lateLife) post(pts *batch.Points) {
	l.clock.elapsed += 100 * time.Millisecond
	written := l.Stats().BytesWritten
	l.time("post-ns/point", pts.Len(), func() {
		snapshot := l.Snapshot()
		defer snapshot.Release()
		posting, err := snapshot.CompareLate(annex.Batch{Points: pts, Outcomes: make([]point.Outcome, pts.Len()), Now: l.clock.Now(), Known: l.known})
		if check(err); posting != nil {
			written -= int64(len(posting.Body)) // for the log
			_, err = l.Post(*posting)
			check(err)
		}
	})
	l.time("merge-ns/point", pts.Len(), func() {
		for _, merge := range []func() (bool, error){l.MergeFreshAnnexes, l.MergeOlderAnnexes} {
			_, err := merge()
			check(err)
		}
		if l.annexes.Changed() {
			l.save()
		}
	})
	l.add("written-B/point", float64(l.Stats().BytesWritten-written), float64(pts.Len()))
	l.figures["most-annexes"] = [2]float64{max(l.figures["most-annexes"][0], float64(len(l.Catalog().Annexes))), 1}
	pts.Reset(testFields)
}

// deliver sends the backlog, meter by meter or in order of time. A hundred collectors each begin at a time of their own.
func (l *lateLife) deliver(byMeter bool) {
	pts := &batch.Points{Fields: testFields}
	for n := range *benchMeters * lateRounds {
		meter := n % *benchMeters
		round := (n / *benchMeters + meter*100 / *benchMeters) % lateRounds
		if byMeter {
			meter, round = n/lateRounds, n%lateRounds
		}
		if benchReading(pts, 2*meter+1, benchStart+int64(round)*benchInterval); pts.Len() == backlogBatch {
			l.post(pts)
		}
	}
	l.post(pts)
}

// trickle sends lone points of any meter, from the last six days.
func (l *lateLife) trickle() {
	pts, random := &batch.Points{Fields: testFields}, rand.New(rand.NewPCG(1, 2))
	for range tricklePostings {
		for range trickleBatch {
			benchReading(pts, random.IntN(2**benchMeters), benchStart+int64(time.Hour)-random.Int64N(6*24*3600)*1e9)
		}
		l.post(pts)
	}
}

// deliverFleet sends the first rounds of a full-size group's backlog in order of time, in requests of one round of a collector.
// Scattered ids fall into 80 partitions. One point in echoEvery comes again in the next batch, unless that is 0.
func (l *lateLife) deliverFleet(id func(meter uint64) []byte, echoEvery int64) {
	const collectors, meters, rounds = 120, 5000, 24
	l.known = annex.NewVacancies(10 * *vacancyBytes)
	pts, random := &batch.Points{Fields: testFields}, rand.New(rand.NewPCG(1, 2))
	echoes := &batch.Points{Fields: testFields}
	for request := range int64(rounds * collectors) {
		collector := request * 37 % collectors
		for meter := collector * meters; meter < (collector+1)*meters; meter++ {
			stamp := benchStart + (request/collectors+collector*4)*benchInterval + meter%1000*int64(time.Millisecond)
			own := id(uint64(meter))
			pts.Add(uint32(own[0])<<6|uint32(own[1]>>2), own, stamp,
				[]point.Value{point.FromDecimal(2290+random.Int64N(16), 1), point.FromDecimal(1000+random.Int64N(256), 3), point.FromDecimal(200+random.Int64N(4), 1)})
			if last := pts.Len() - 1; echoEvery > 0 && random.Int64N(echoEvery) == 0 {
				echoes.Add(pts.Partitions[last], own, stamp, pts.ValuesOf(last))
			}
			if pts.Len() == backlogBatch {
				l.post(pts)
				for i, time := range echoes.Times {
					pts.Add(echoes.Partitions[i], echoes.Meter(i), time, echoes.ValuesOf(i))
				}
				echoes.Reset(testFields)
			}
		}
	}
}

func scatteredID(m uint64) []byte { return fmt.Appendf(nil, "%016x", m*0x9e3779b97f4a7c15) }

// invent sends points of long ids that are each used once.
func (l *lateLife) invent() {
	pts, random := &batch.Points{Fields: testFields}, rand.New(rand.NewPCG(1, 2))
	for range inventedPostings {
		for range inventedBatch {
			pts.Add(0, fmt.Appendf(nil, "%016x%096d", random.Uint64(), 0), benchStart-random.Int64N(3600)*1e9, []point.Value{point.Zero, point.Missing, point.Missing})
		}
		l.post(pts)
	}
}

// readMeters times reads of one meter's last day.
func (l *lateLife) readMeters() {
	snapshot := l.Snapshot()
	defer snapshot.Release()
	for meter := 0; meter < 2**benchMeters; meter += 199 {
		pts := &batch.Points{Fields: testFields}
		benchReading(pts, meter, 0)
		sel := point.Selector{Meters: []string{string(pts.Meter(0))}, From: l.clock.Now() - int64(24*time.Hour), To: l.clock.Now()}
		l.time("one-meter-µs", 1000, func() { check(block.Each(snapshot.Scan(sel), func(*point.Series) error { return nil })) })
	}
}

// BenchmarkLate reports what late points cost their leader, in the processor time of one thread.
func BenchmarkLate(b *testing.B) {
	for _, c := range []struct {
		name string
		load func(*lateLife)
	}{
		{"none", func(*lateLife) {}},
		{"in order of time", func(l *lateLife) { l.deliver(false) }},
		{"fleet", func(l *lateLife) {
			l.deliverFleet(func(m uint64) []byte { return fmt.Appendf(nil, "r%02d/c%04d/%09d", m/50_000, m/5000, m) }, 0)
		}},
		{"scattered fleet", func(l *lateLife) { l.deliverFleet(scatteredID, 0) }},
		{"fleet with repeats", func(l *lateLife) { l.deliverFleet(scatteredID, 100) }},
		{"meter by meter", func(l *lateLife) { l.deliver(true) }},
		{"resent", func(l *lateLife) {
			l.deliver(false)
			clear(l.figures)
			l.deliver(false)
		}},
		{"trickle", (*lateLife).trickle},
		{"invented ids", (*lateLife).invent},
	} {
		b.Run(c.name, func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			for b.Loop() {
				l := afterOutage(b)
				c.load(l)
				l.readMeters()
				for unit, figure := range l.figures {
					b.ReportMetric(figure[0]/figure[1], unit)
				}
			}
		})
	}
}
