package trial

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// posterWindow is a poster's late window. Its beat is a third of that, as with the default settings.
const posterWindow = 6 * time.Second

// poster is a saver that takes late points. Its first host is control and the router, and three stores follow. It writes one meter,
// and keeps what each of that meter's points must hold.
type poster struct {
	*saver
	want readings
	// corrections has the old and the new load of each, by the point's stamp.
	corrections map[int64][][2]float64
}

// readings has the values of points by their stamps. A field that a point lacks is 0.
type readings map[int64][3]float64

func inPoster(t *testing.T, hot time.Duration, coldURL string, script func(*poster), changes ...func(*cluster.Settings)) {
	inSavedSite(t, func(s *site) error {
		s.buckets[backupURL] = s.NewBucket()
		settings := cluster.DefaultSettings()
		settings.LateWindow, settings.HotRetention, settings.MaxAge, settings.ColdBucket = posterWindow, hot, hot, time.Second
		settings.ColdURL, settings.KeepRaw, settings.Autopilot = coldURL, coldURL != "", false
		for _, change := range changes {
			change(&settings)
		}
		s.control = []string{s.addHost("", cluster.Control, cluster.Router).Addr}
		for range 3 {
			s.addHost("", cluster.Store)
		}
		s.form(settings, nil, time.Minute)
		s.await("settling", time.Minute, s.whole)
		script(&poster{&saver{site: s, vault: guard(s.buckets[backupURL])}, readings{}, map[int64][][2]float64{}})
		return nil
	})
}

// stamp returns the whole millisecond of some time ago.
func (p *poster) stamp(ago time.Duration) int64 {
	return point.AlignDown(p.Now()-int64(ago), int64(time.Millisecond))
}

// offer writes one field of one point, and returns the outcome.
func (p *poster) offer(h *host, at int64, field int, value float64) point.Outcome {
	result := h.router.Write(fmt.Appendf(nil, "r,meter=a %s=%v %d\n", h.node.Agent.View().Settings.Fields[field], value, at), time.Nanosecond)
	if result.Accepted == 1 {
		return point.Stored
	}
	return result.Refused[0].Reason
}

// put stores a field of a point, with a value of its own.
func (p *poster) put(at int64, field int) int64 {
	values := p.want[at]
	values[field] = float64(1 + p.Random.IntN(1000))
	p.run("writing", func(h *host) error {
		if outcome := p.offer(h, at, field, values[field]); outcome != point.Stored {
			return fmt.Errorf("the point is %v", outcome)
		}
		return nil
	})
	p.want[at] = values
	return at
}

// live stores a point on time in each of some seconds, and returns their stamps.
func (p *poster) live(seconds int) (stamps []int64) {
	for range seconds {
		stamps = append(stamps, p.put(p.stamp(0), loadField))
		p.Sleep(time.Second)
	}
	return stamps
}

// post stores a new point of a moment before the floor, or of some time before that.
func (p *poster) post(before time.Duration) int64 {
	at := p.stamp(posterWindow + time.Second + before)
	for p.want[at] != [3]float64{} {
		at -= int64(time.Millisecond)
	}
	return p.put(at, loadField)
}

// restoreFrom restores the cluster from a bucket. The loss that this declares stands.
func (p *poster) restoreFrom(source *sim.Bucket, prepare ...func(*saver)) (*poster, int64) {
	target, plan := p.restored(source, append(prepare, func(target *saver) { target.keepsCutOffs = true })...)
	return &poster{target, maps.Clone(p.want), maps.Clone(p.corrections)}, plan.LateUntil
}

// rowsOf visits the rows of an answer, and returns the spans that it calls lost.
func rowsOf(answer *query.Answer, err error, visit func(rows *query.Rows, i int)) ([]cluster.LostSpan, error) {
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	rows, err := answer.Next()
	for ; rows != nil; rows, err = answer.Next() {
		for i := range rows.Times {
			visit(rows, i)
		}
	}
	if short, ok := errors.AsType[*query.LostError](err); ok {
		return short.Spans, nil
	}
	return nil, err
}

func valueOr0(v point.Value) float64 {
	if v == point.Missing {
		return 0
	}
	return v.Float()
}

func valuesOf(rows *query.Rows, i int) (values [3]float64) {
	for field := range values {
		values[field] = valueOr0(rows.Values[field][i])
	}
	return values
}

// survey reads every point. It fails the run if one is doubled or invented, or lacks something outside the spans that are called lost.
func (p *poster) survey(h *host) (found readings, err error) {
	found = readings{}
	answer, err := h.reader.Run(context.Background(), plan.Plan{Scan: everything()})
	lost, err := rowsOf(answer, err, func(rows *query.Rows, i int) {
		_, doubled := found[rows.Times[i]]
		values := valuesOf(rows, i)
		for field := range values {
			p.require(!doubled && (values[field] == 0 || values[field] == p.want[rows.Times[i]][field]), "the point of %s is doubled or wrong", clock(rows.Times[i]))
		}
		found[rows.Times[i]] = values
	})
	for _, at := range slices.Sorted(maps.Keys(p.want)) {
		declared := slices.ContainsFunc(lost, func(s cluster.LostSpan) bool { return s.From <= at && at < s.Until })
		p.require(err != nil || found[at] == p.want[at] || declared, "the point of %s has %v of %v, and only %v are called lost", clock(at), found[at], p.want[at], lost)
	}
	return found, err
}

// holds requires exactly the wanted points, in readings and in a sum over all meters. That is made from the files' own counts.
func (p *poster) holds() {
	var found readings
	var count int64
	var sums, wanted [3]float64
	p.run("reading", func(h *host) (err error) {
		if found, err = p.survey(h); err != nil {
			return err
		}
		count, sums = 0, [3]float64{}
		answer, err := h.reader.Run(context.Background(), plan.Plan{Scan: everything()}.Grouped(plan.Group{Step: time.Hour}, plan.Summary{}))
		_, err = rowsOf(answer, err, func(rows *query.Rows, i int) {
			count += rows.Counts[i]
			for field := range sums {
				sums[field] += valueOr0(rows.Fields[field].Sum[i])
			}
		})
		return err
	})
	for _, values := range p.want {
		for field := range values {
			wanted[field] += values[field]
		}
	}
	p.require(maps.Equal(found, p.want), "%d points are read, and the %d that are wanted differ", len(found), len(p.want))
	p.require(count == int64(len(p.want)) && sums == wanted, "the sum has %d points and %v, and should have %d and %v", count, sums, len(p.want), wanted)
}

// feeds requires that the change feed of the last ten minutes gives each wanted point once, and no other.
func (p *poster) feeds() {
	p.Sleep(2 * posterWindow)
	p.run("following the feed", func(h *host) error {
		found, q := readings{}, plan.Plan{Scan: point.Selector{From: p.stamp(10 * time.Minute), To: p.stamp(0)}}
		answer, err := h.reader.Run(context.Background(), q.Reduced(plan.Changes{UpToFinal: true}))
		_, err = rowsOf(answer, err, func(rows *query.Rows, i int) {
			_, doubled := found[rows.Times[i]]
			p.require(!doubled, "the feed doubles the point of %s", clock(rows.Times[i]))
			found[rows.Times[i]] = valuesOf(rows, i)
		})
		p.require(err != nil || maps.Equal(found, p.want), "the feed has %d points, and the %d that are wanted differ", len(found), len(p.want))
		return err
	})
}

// keepsFirstValues sends each point again, with its own load and then with another.
func (p *poster) keepsFirstValues() {
	for _, at := range slices.Sorted(maps.Keys(p.want)) {
		p.run("writing again", func(h *host) error {
			same, other := p.offer(h, at, loadField, p.want[at][loadField]), p.offer(h, at, loadField, -1)
			p.require(other != point.Stored, "the point of %s has taken a second value", clock(at))
			if same != point.Stored || other != point.Conflict {
				return fmt.Errorf("a repeat is %v, and a conflict is %v", same, other)
			}
			return nil
		})
	}
	p.holds()
}

// lastManifest returns the newest manifest of the group that has the meter.
func lastManifest(b *sim.Bucket) *catalog.Manifest {
	last := new(catalog.Manifest)
	if names := named(b.Objects, "/1/manifest-"); len(names) > 0 {
		last, _ = catalog.DecodeManifest(contentsOf(b.Objects)[names[len(names)-1]]) // No test of a poster's damages a manifest.
	}
	return last
}

// isBlockCopy tells the copy of a poster's block from that of an annex, whose name ends in a whole millisecond.
func isBlockCopy(name string) bool {
	o, _ := objstore.ParseName(name)
	return strings.Contains(name, objstore.CopySuffix) && o.Until%catalog.PostedUnit != 0
}

// discard deletes the objects of a copy.
func (p *poster) discard(b *sim.Bucket, object string) {
	for _, name := range named(b.Objects, object+".") {
		p.must(b.Objects.Delete(name))
	}
}

// requireMirrored requires that the cold store's newest manifest has copies of so many new late points, and that the copies are sound.
func (p *poster) requireMirrored(points int64) {
	var copied int64
	for _, a := range lastManifest(p.cold).AnnexCopies {
		copied += a.Points
	}
	p.require(copied >= points && len(problemsIn(p.cold.Objects)) == 0, "the bucket has %d of %d late points, and the problems %v", copied, points, problemsIn(p.cold.Objects))
}
