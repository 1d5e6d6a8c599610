package trial

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func (f *fedSite) someMeters() []string {
	sure := pick(f.World, f.meters...)
	return slices.DeleteFunc(slices.Clone(f.meters), func(meter string) bool { return meter != sure && f.Random.IntN(2) == 0 })
}

func (f *fedSite) somePoints(newest, oldest time.Duration) (points []rowKey) {
	for _, meter := range f.someMeters() {
		for range 1 + f.Random.IntN(3) {
			points = append(points, rowKey{meter, point.AlignDown(f.ago(newest+f.Between(0, oldest-newest)), pick[int64](f.World, 1, 1e8))})
		}
	}
	return points
}

// changeSomething takes one step of any kind.
func (f *fedSite) changeSomething() {
	const reach = 50 * time.Second
	fields := fmt.Sprintf("%s=%d", pick(f.World, "load", "load", "voltage"), 1+f.Random.IntN(4))
	sel := point.Selector{Meters: f.someMeters(), To: point.AlignDown(f.ago(f.Between(0, reach)), pick(f.World, 1, fedBucket))}
	sel.From = pick(f.World, 0, sel.To-int64(f.Between(1, reach/4)), point.AlignDown(sel.To-int64(f.Between(1, reach/2)), fedBucket))
	switch f.Random.IntN(12) {
	case 0, 1, 2:
		f.write(fields, f.somePoints(0, f.settings.LateWindow)...)
	case 3:
		f.write(fields, f.somePoints(0, f.settings.HotRetention)...)
	case 4:
		f.write(fields, f.sentIn(sel)...)
	case 5, 6:
		f.load(pick(f.World, cluster.EditImport, cluster.EditReplace), fields, f.somePoints(-2*time.Second, pick(f.World, time.Second, reach))...)
	case 7:
		f.erase(sel)
	case 8:
		f.erase(sel)
		f.Sleep(f.Between(0, 2*time.Second))
		fallthrough
	case 9:
		f.load(cluster.EditReplace, fields, f.sentIn(sel)...)
	case 10:
		f.attempt(func(h *host) error {
			current := h.node.Agent.View().Timeline.Place([]byte(sel.Meters[len(sel.Meters)/2]), timeline.Open-1)
			_, err := h.node.Agent.Change(cluster.ChangeRequest{Changes: []cluster.Change{{Move: current.ID}}})
			return err
		})
	default:
		pick(f.World, f.with(cluster.Store)...).process.Kill()
		f.await("a restart", time.Minute, f.whole)
	}
}

// everyConsumer returns consumers that share out the meters among them in three ways, each with a table.
func (f *fedSite) everyConsumer() (consumers []*tableConsumer, tables []rowTable) {
	tables = []rowTable{{}, {}, {}}
	add := func(table int, feed client.Feed) {
		feed.Span = pick(f.World, 2*time.Second, 10*time.Second, time.Hour)
		consumers = append(consumers, f.newConsumer(feed, tables[table]))
	}
	add(0, client.Feed{})
	for _, prefix := range fedPrefixes {
		add(1, client.Feed{Prefix: prefix})
	}
	some := f.someMeters()
	others := slices.DeleteFunc(slices.Clone(f.meters), func(meter string) bool { return slices.Contains(some, meter) })
	for i := range pick(f.World, 1, 1, 1, 4200) { // A request to a store lists fewer.
		others = append(others, fmt.Sprint("b", i))
	}
	add(2, client.Feed{Meters: some})
	add(2, client.Feed{Meters: others})
	return consumers, tables
}

func TestEveryConsumerEndsWithWhatAReadGives(t *testing.T) {
	for seed := range uint64(max(2, *seedCount/8)) {
		inFedSite(t, *firstSeed+seed, func(w *sim.World, s *cluster.Settings) {
			s.LateWindow, s.KeepRaw = pick(w, 3*time.Second, 6*time.Second), w.Random.IntN(4) == 0
		}, func(f *fedSite) {
			f.hosts[0].reader.LimitPages(pick(f.World, 100, 1000, 1<<20))
			f.breaks = pick(f.World, 0, 0.2)
			consumers, tables := f.everyConsumer()
			for range 30 {
				f.changeSomething()
				f.Sleep(f.Between(0, 2*time.Second))
				for _, c := range consumers {
					if f.Random.IntN(20) == 0 || c.at.From.UnixNano() < f.ago(f.settings.HotRetention*2/3) {
						f.follow(c, f.final())
					}
				}
			}
			for _, c := range consumers {
				f.follow(c, f.final())
			}
			f.Sleep(2 * time.Second)
			f.catchUp(consumers...)
			f.requireCopies(tables...)
		})
	}
}
