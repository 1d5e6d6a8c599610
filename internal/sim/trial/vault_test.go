package trial

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
)

// guarded is a bucket whose calls a test can watch and refuse.
type guarded struct {
	bucket.Bucket
	refuses func(name string) bool
	changed func()
	hides   func(name string) bool // from reads
}

func guard(b *sim.Bucket) *guarded {
	g := &guarded{b.Objects, func(string) bool { return false }, func() {}, func(string) bool { return false }}
	b.Objects = g
	return g
}

func (g *guarded) Put(name string, data io.Reader, size int64) error {
	if g.refuses(name) {
		return errors.New("the bucket refuses the object")
	}
	defer g.changed()
	return g.Bucket.Put(name, data, size)
}

func (g *guarded) PutNew(name string, data []byte) error {
	if g.refuses(name) {
		return errors.New("the bucket refuses the object")
	}
	defer g.changed()
	return g.Bucket.PutNew(name, data)
}

func (g *guarded) ReadAt(name string, p []byte, offset int64) error {
	if g.hides(name) {
		return errors.New("the bucket does not answer")
	}
	return g.Bucket.ReadAt(name, p, offset)
}

func (g *guarded) Delete(name string) error {
	defer g.changed()
	return g.Bucket.Delete(name)
}

// named returns the objects with some text in their names, in order.
func named(b bucket.Bucket, text string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(contentsOf(b))), func(name string) bool { return !strings.Contains(name, text) })
}

// saver is a cluster of three nodes with no faults but those of a directed test of backups. It has two meters, on two groups.
type saver struct {
	*site
	vault *guarded
	acked []int64 // the stamps at which both have reported
	// keepsCutOffs leaves the loss standing that a restore from a cold store declares.
	keepsCutOffs bool
}

func inSaver(t *testing.T, hot time.Duration, script func(*saver), changes ...func(*cluster.Settings)) {
	inSavedSite(t, func(s *site) error {
		s.buckets[backupURL] = s.NewBucket()
		settings := cluster.DefaultSettings()
		settings.LateWindow, settings.HotRetention, settings.ColdBucket = 6*time.Second, hot, time.Second
		settings.ColdURL, settings.KeepRaw, settings.Autopilot = "http://cold/wattshed", true, false
		for _, change := range changes {
			change(&settings)
		}
		s.addSavedHosts()
		s.form(settings, []string{"n"}, time.Minute)
		s.await("settling", time.Minute, s.whole)
		script(&saver{site: s, vault: guard(s.buckets[backupURL])})
		return nil
	})
}

func (s *saver) must(err error) {
	if err != nil {
		s.Fail(err)
	}
}

func (s *saver) require(holds bool, format string, args ...any) {
	if !holds {
		s.Fail(fmt.Errorf(format, args...))
	}
}

// run does a job on the first node, until it succeeds.
func (s *saver) run(what string, job func(*host) error) {
	s.await(what, time.Minute, func() error { return s.ask(s.hosts[0], func() error { return job(s.hosts[0]) }) })
}

func (s *saver) writeFor(seconds int) {
	for range seconds {
		at := s.Now()
		s.run("writing", func(h *host) error {
			if result := h.router.Write(fmt.Appendf(nil, "r,meter=a load=1 %d\nr,meter=z load=2 %[1]d\n", at), time.Nanosecond); result.Accepted != 2 {
				at = s.Now()
				return fmt.Errorf("%+v", result)
			}
			return nil
		})
		s.acked = append(s.acked, at)
		s.Sleep(time.Second)
	}
}

func (s *saver) backUp(keep time.Duration) *backup.Run {
	run, err := s.runBackup(keep, time.Minute)
	s.must(err)
	return run
}

// tierOf reads a bucket with no delay, so that nothing else runs meanwhile.
func tierOf(b bucket.Bucket) *backup.Archive { return backup.NewArchive(sched.Real{}, b) }

func (s *saver) plan(source *sim.Bucket) *backup.Plan {
	plan, err := tierOf(source.Objects).PlanRestore(sourceURL, "", math.MaxInt64)
	s.must(err)
	return plan
}

// problemsIn returns what a deep check finds.
func problemsIn(b bucket.Bucket) (problems []string) {
	reports, err := tierOf(b).Check(true)
	if err != nil {
		problems = append(problems, err.Error())
	}
	for _, r := range reports {
		problems = append(problems, r.Problems...)
	}
	return problems
}

func (s *saver) lose() {
	for _, h := range s.hosts {
		h.gone = true
		h.machine.CutPower()
	}
}

// restored loses the cluster, and forms another from a bucket. It calls prepare before that starts.
func (s *saver) restored(source *sim.Bucket, prepare ...func(*saver)) (*saver, *backup.Plan) {
	s.lose()
	target := &saver{site: newSite(s.World, nil), acked: s.acked}
	target.realm, target.buckets = s.realm+"heir: ", maps.Clone(s.buckets)
	target.addSavedHosts()
	for _, step := range prepare {
		step(target)
	}
	url := target.realm + sourceURL
	tier := tierOf(source.Objects)
	tier.Open = func(url string) (bucket.Bucket, error) { return s.buckets[url].Objects, nil }
	plan, err := tier.PlanRestore(url, "", math.MaxInt64)
	s.must(err)
	target.buckets[url] = source
	target.formBy(plan, source)
	target.await("settling", time.Minute, target.whole)
	if !plan.FromBackup && len(plan.Portrait.Losses) == 0 && !target.keepsCutOffs {
		target.acceptLoss()
	}
	return target, plan
}

// read returns the stamps of a meter from a time on, and the spans that the answer calls lost.
func (s *saver) read(meter string, from int64) (stamps []int64, lost []cluster.LostSpan) {
	return s.readUntil(meter, from, s.Now()+int64(time.Hour))
}

func (s *saver) readUntil(meter string, from, to int64) (stamps []int64, lost []cluster.LostSpan) {
	s.run("reading", func(h *host) (err error) {
		stamps, lost, err = readStamps(h, point.Selector{Meters: []string{meter}, From: from, To: to})
		return err
	})
	return stamps, lost
}

func readStamps(h *host, sel point.Selector) (stamps []int64, lost []cluster.LostSpan, _ error) {
	answer, err := h.reader.Run(context.Background(), plan.Plan{Scan: sel})
	if err != nil {
		return nil, nil, err
	}
	defer answer.Close()
	rows, err := answer.Next()
	for ; rows != nil; rows, err = answer.Next() {
		stamps = append(stamps, rows.Times...)
	}
	if short, ok := errors.AsType[*query.LostError](err); ok {
		lost, err = short.Spans, nil
	}
	return stamps, lost, err
}

// holdsAll requires whole answers with exactly the acknowledged points from a time on.
func (s *saver) holdsAll(from int64) {
	want := slices.DeleteFunc(slices.Clone(s.acked), func(at int64) bool { return at < from })
	for _, meter := range []string{"a", "z"} {
		stamps, lost := s.read(meter, from)
		s.require(len(want) > 0 && slices.Equal(stamps, want) && len(lost) == 0, "meter %s has %d of %d points, and %v are lost", meter, len(stamps), len(want), lost)
	}
}

func (s *saver) hasProblem(kind string) (found bool) {
	s.run("asking for the status", func(h *host) error {
		status, err := h.node.Agent.Status()
		found = err == nil && slices.ContainsFunc(status.Problems, func(p cluster.Problem) bool { return p.Kind == kind })
		return err
	})
	return found
}
