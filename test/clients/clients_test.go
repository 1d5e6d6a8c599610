// Package clients tests that InfluxDB's own clients write to Wattshed unchanged, and times the Go client's long reads.
package clients

import (
	"context"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"sync"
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

func need(t *testing.T, program string) {
	if _, err := exec.LookPath(program); err != nil {
		t.Skipf("%s is not installed", program)
	}
}

const (
	meters  = 200
	backlog = 10_000 // rounds that a slow client may fall behind by
	period  = 100 * time.Millisecond
	// outage is longer than a router holds a write, so that every client is refused and must retry.
	outage = 5 * time.Second
)

type reading struct {
	Meter   string
	Millis  int64
	Voltage float64
	Load    int64
}

// roundAt returns a reading of each meter, whose values follow from how many came before. The ids need escaping, and lie on both
// sides of the split.
func roundAt(name string, at time.Time, before int) []reading {
	round := make([]reading, meters)
	for i := range round {
		round[i] = reading{fmt.Sprintf("%s/%03d é,=", name, i), at.UnixMilli(), 230 + float64(before+i)/7, int64(i - 5)}
	}
	return round
}

// feed makes a round of readings in each period until ctx ends.
func feed(ctx context.Context, name string, rounds chan<- []reading) (all []reading) {
	for ctx.Err() == nil {
		round := roundAt(name, time.Now(), len(all))
		all = append(all, round...)
		rounds <- round
		time.Sleep(period)
	}
	return all
}

func TestClientsLoseNothingThroughACutoverAndKilledStores(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Settings: []string{"--lead=1s", "--autopilot=false"}})
	reader := localtest.Client(t, cluster)
	var running sync.WaitGroup
	defer running.Wait()
	feeding, stop := context.WithCancel(t.Context())
	defer stop()
	var cuts []string
	for _, name := range slices.Sorted(maps.Keys(writers)) {
		cuts = append(cuts, name+"/100")
		running.Go(func() {
			t.Run(name, func(t *testing.T) { writeAndAudit(feeding, t, name, cluster.RouterURLs()[0], reader) })
		})
	}
	time.Sleep(time.Second)
	scheme, err := reader.Change(t.Context(), "", client.Change{Split: 1, At: cuts})
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Until(scheme.Effective))
	cluster.Process("s1").Kill()
	time.Sleep(2 * time.Second)
	cluster.Process("s2").Kill()
	time.Sleep(outage)
	if err := cluster.Process("s2").Start(); err != nil {
		t.Fatal(err)
	}
}

// writeAndAudit feeds one client until feeding ends, and then waits until all of it can be read back.
func writeAndAudit(feeding context.Context, t *testing.T, name, url string, reader *client.Client) {
	rounds := make(chan []reading, backlog)
	writers[name](t, url, rounds)
	want := feed(feeding, name, rounds)
	slices.SortStableFunc(want, func(a, b reading) int { return strings.Compare(a.Meter, b.Meter) })
	// The Go client for InfluxDB 2 retries only when it is given more to write, so the last reading is repeated.
	localtest.Eventually(t, func() error {
		select {
		case rounds <- want[len(want)-1:]:
		default:
		}
		return audit(t.Context(), reader, name, want, time.Now())
	})
}

// audit compares the readings under a prefix with those wanted, up to a time.
func audit(ctx context.Context, reader *client.Client, name string, want []reading, until time.Time) error {
	rows, err := reader.Readings(ctx, client.Query{Prefix: name, From: time.Now().Add(-time.Hour), To: until})
	if err != nil {
		return err
	}
	defer rows.Close()
	var got []reading
	for rows.Next() {
		row := rows.Row()
		got = append(got, reading{row.Meter, row.Time.UnixMilli(), row.Fields[0].Sum, int64(row.Fields[1].Sum)})
	}
	if rows.Err() == nil && !slices.Equal(got, want) {
		return fmt.Errorf("the %d readings that came back differ from the %d that were written", len(got), len(want))
	}
	return rows.Err()
}
