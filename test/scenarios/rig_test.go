// Package scenarios_test plays the hard cases one at a time on clusters of real processes.
package scenarios_test

import (
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/test/breadth"
)

func TestMain(m *testing.M) {
	breadth.LeaveOutLong()
	localtest.Main(m)
}

// key is a point's identity.
type key struct {
	meter string
	time  int64
}

// voltage gives every point a value of its own.
func (k key) voltage() float64 { return float64(k.time%9973+int64(k.meter[len(k.meter)-1])) / 10 }

// rig is a cluster, and a record of the points that it has acknowledged.
type rig struct {
	*testing.T
	*local.Cluster
	config local.Config
	api    *client.Client
	// changedAt is the threshold of the last change that it asked for.
	changedAt time.Time

	mu    sync.Mutex
	acked map[key]bool
}

func start(t *testing.T, config local.Config, settings ...string) *rig {
	t.Parallel()
	config.Dir, config.Settings = t.TempDir(), append([]string{"--autopilot=false"}, settings...)
	r := &rig{T: t, config: config, acked: map[key]bool{}}
	r.resume()
	return r
}

func (r *rig) resume() {
	r.Cluster = localtest.Start(r.T, r.config)
	r.api = localtest.Client(r.T, r.Cluster)
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// via returns a client of one router that tries each call once.
func (r *rig) via(router string) *client.Client {
	api, err := client.New(client.Config{URLs: []string{r.Process(router).URL()}, RetryFor: -1})
	r.must(err)
	r.Cleanup(api.Close)
	return api
}

// command runs the program against the first router, and returns what it printed.
func (r *rig) command(args ...string) string {
	r.Helper()
	return r.commandOf(localtest.Binary(r.T), args...)
}

func (r *rig) commandOf(program string, args ...string) string {
	r.Helper()
	out, err := exec.Command(program, append(args, "--url", r.RouterURLs()[0])...).CombinedOutput()
	if err != nil {
		r.Fatalf("wattshed %v: %v\n%s", args, err, out)
	}
	return string(out)
}

// spread returns a point for each of some meters from all over the key space.
func spread(at time.Time) (keys []key) {
	for letter := 'a'; letter <= 'z'; letter++ {
		keys = append(keys, key{string(letter), at.UnixNano()}, key{string(letter) + "/1", at.UnixNano()})
	}
	return keys
}

func lines(keys []key) (body []byte) {
	for _, k := range keys {
		body = fmt.Appendf(body, "reading,meter=%s voltage=%v %d\n", k.meter, k.voltage(), k.time)
	}
	return body
}

// send writes points, and fails unless all are acknowledged.
func (r *rig) send(api *client.Client, keys []key) error {
	result, err := api.WriteLines(r.Context(), lines(keys), client.Nanoseconds)
	if err != nil || len(result.Refused) > 0 {
		return fmt.Errorf("a write was refused: %.300s (%w)", fmt.Sprint(result.Refused), err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, k := range keys {
		r.acked[k] = true
	}
	return nil
}

func (r *rig) write(keys []key) {
	r.Helper()
	r.must(r.send(r.api, keys))
}

// load writes live points in the background, each batch twice, until stop is called.
func (r *rig) load(api *client.Client) (stop func()) {
	var stopped atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		for ; !stopped.Load(); time.Sleep(20 * time.Millisecond) {
			keys := spread(time.Now())
			for range 2 {
				if err := r.send(api, keys); err != nil {
					r.Error(err)
					return
				}
			}
		}
	})
	stop = func() {
		stopped.Store(true)
		running.Wait()
	}
	r.Cleanup(stop)
	return stop
}

func (r *rig) partitions() []client.Partition {
	r.Helper()
	partitions, err := r.api.Partitions(r.Context(), time.Time{}, time.Time{})
	r.must(err)
	return partitions
}

// owner returns the open partition of a meter.
func (r *rig) owner(meter string) client.Partition {
	r.Helper()
	// The router that answers may have yet to hear of a change that went through another.
	partitions := r.partitions()
	current := func(p client.Partition) bool { return !p.From.Before(r.changedAt) }
	for end := time.Now().Add(2 * time.Second); !slices.ContainsFunc(partitions, current) && time.Now().Before(end); partitions = r.partitions() {
		time.Sleep(10 * time.Millisecond)
	}
	return partitions[slices.IndexFunc(partitions, func(p client.Partition) bool { return p.Until == nil && p.Holds(meter, p.From) })]
}

func (r *rig) change(changes ...client.Change) (threshold time.Time) {
	r.Helper()
	scheme, err := r.api.Change(r.Context(), "", changes...)
	r.must(err)
	r.changedAt = scheme.Effective
	return scheme.Effective
}

func (r *rig) split(at ...string) time.Time {
	return r.change(client.Change{Split: r.owner(at[0]).ID, At: at})
}

// awaitStates waits until the cluster is settled and the named nodes are in a state.
func (r *rig) awaitStates(state string, names ...string) {
	r.Helper()
	localtest.AwaitStates(r.T, r.api, state, names...)
}

// raw collects an answer of raw rows, each of which must be right and come once.
func (r *rig) raw(rows *client.Rows, err error) map[key]bool {
	r.Helper()
	r.must(err)
	found := map[key]bool{}
	for rows.Next() {
		row := rows.Row()
		k := key{row.Meter, row.Time.UnixNano()}
		if found[k] || row.IsSummary() || len(row.Fields) != 1 || row.Fields[0].Sum != k.voltage() {
			r.Fatalf("the row %+v is doubled or wrong", row)
		}
		found[k] = true
	}
	r.must(rows.Err())
	return found
}

// checkReadings reads everything back through a router.
func (r *rig) checkReadings() {
	r.Helper()
	now := time.Now()
	from := now.Add(-time.Hour).UnixNano()
	for k := range r.acked {
		from = min(from, k.time)
	}
	if found := r.raw(r.api.Readings(r.Context(), client.Query{From: time.Unix(0, from), To: now.Add(time.Hour)})); !maps.Equal(found, r.acked) {
		r.Fatalf("%d points were acknowledged, and %d others or the same read back", len(r.acked), len(found))
	}
}

// audit also holds what each replica has under each partition against the points that belong there.
func (r *rig) audit() {
	r.Helper()
	r.checkReadings()
	for _, p := range r.partitions() {
		want := maps.Clone(r.acked)
		maps.DeleteFunc(want, func(k key, _ bool) bool { return !p.Holds(k.meter, time.Unix(0, k.time)) })
		if len(p.Replicas) != 3 {
			r.Fatalf("partition %d has the replicas %v", p.ID, p.Replicas)
		}
		for _, name := range p.Replicas {
			store := r.api.Node(r.Process(name).HTTP)
			if found := r.raw(store.ReplicaReadings(r.Context(), p.ID)); !maps.Equal(found, want) {
				r.Fatalf("%s holds %d points under partition %d, not the %d that belong there", name, len(found), p.ID, len(want))
			}
		}
	}
}
