// Package feed follows the change feed of running processes with consumers that are killed, and checks that they end
// with every reading once.
package feed

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/test/breadth"
)

const (
	meters     = 400
	lateWindow = 3 * time.Second
	// A late reading is up to oldest old. The consumer that stays away returns when some of those have gone cold.
	hotRetention, oldest = 3 * time.Minute, 175 * time.Second
	troubleFor           = 30 * time.Second
)

func TestMain(m *testing.M) {
	breadth.LeaveOutLong()
	if ledger := os.Getenv(ledgerVariable); ledger != "" {
		fmt.Fprintln(os.Stderr, consume(ledger, os.Args[1], os.Args[2:]))
		os.Exit(1)
	}
	localtest.Main(m)
}

func meterID(n int) string { return fmt.Sprintf("%c%03d", "abcd"[n%4], n) }

// write sends readings until the context ends, and then sends each batch that failed until it has its outcomes. A third of them
// are late, and a third lie around the floor. It returns each reading as a consumer records it, with whether it was accepted.
func write(ctx context.Context, t *testing.T, api *client.Client) map[string]bool {
	accepted := map[string]bool{}
	for serial := 0; bench.Sleep(ctx, 50*time.Millisecond); {
		var lines []byte
		var readings []string
		for range meters {
			serial++
			age := []time.Duration{0, lateWindow - time.Second + rand.N(2*time.Second), rand.N(oldest)}[serial%3]
			// The serial number makes each timestamp unique.
			meter, stamp := meterID(rand.IntN(meters)), time.Now().Add(-age).UnixMilli()*1e6+int64(serial%1e6)
			lines = fmt.Appendf(lines, "r,meter=%s load=%d %d\n", meter, serial, stamp)
			readings = append(readings, spell(meter, stamp, float64(serial)))
		}
		result, err := api.WriteLines(t.Context(), lines, client.Nanoseconds)
		if err != nil {
			t.Error(err)
			break
		}
		for _, reading := range readings {
			accepted[reading] = true
		}
		for _, refusal := range result.Refused {
			// A reading that has waited out a fault may be past the hot retention. An earlier attempt may have stored it.
			if refusal.Reason != client.TooOld {
				t.Error(refusal)
			}
			for _, line := range refusal.Lines {
				accepted[readings[line-1]] = false
			}
		}
	}
	return accepted
}

// reshape splits, moves and merges partitions in turn, and returns how many changes it made.
func reshape(ctx context.Context, api *client.Client) (made int) {
	for turn := 0; bench.Sleep(ctx, time.Second); turn++ {
		partitions, _ := api.Partitions(ctx, time.Now(), time.Time{})
		open := slices.DeleteFunc(partitions, func(p client.Partition) bool { return p.Until != nil })
		slices.SortFunc(open, func(a, b client.Partition) int { return strings.Compare(a.Start, b.Start) })
		if len(open) == 0 {
			continue
		}
		i, cut := rand.IntN(len(open)), meterID(rand.IntN(meters))
		change := client.Change{Move: open[i].ID}
		if turn%3 == 0 {
			i = slices.IndexFunc(open, func(p client.Partition) bool { return p.Holds(cut, p.From) })
			change = client.Change{Split: open[max(i, 0)].ID, At: []string{cut}}
		} else if turn%3 == 1 && i > 0 {
			change = client.Change{Merge: []client.PartitionID{open[i-1].ID, open[i].ID}}
		}
		if _, err := api.Change(ctx, "", change); err == nil {
			made++
		}
	}
	return made
}

// killStores kills one store after another, so that every group changes its leader.
func killStores(ctx context.Context, t *testing.T, c *local.Cluster) {
	stores := c.WithRole(cluster.Store)
	for turn := 0; bench.Sleep(ctx, 3*time.Second); turn++ {
		store := stores[turn%len(stores)]
		store.Kill()
		bench.Sleep(ctx, 1500*time.Millisecond)
		if err := store.Start(); err != nil {
			t.Error(err)
		} else if err := store.WaitReady(t.Context()); err != nil {
			t.Error(err)
		}
	}
}

func TestConsumersThatAreKilledOrAwayEndWithEveryReadingOnce(t *testing.T) {
	c := localtest.Start(t, local.Config{Stores: 4, Routers: 2, Settings: strings.Fields(fmt.Sprintf(
		"--partitions=4 --autopilot=false --lead=1s --late-window=%v --hot-retention=%v --max-age=%[2]v --cold-bucket=5s", lateWindow, hotRetention))})
	config := c.ClientConfig()
	config.RetryFor = 2 * time.Minute
	api, err := client.New(config)
	localtest.Must(t, err)
	defer api.Close()

	begin := time.Now().Add(-2 * lateWindow)
	away, sharing := newConsumer(t, c, "", begin), []*consumer{}
	ctx, cancel := context.WithTimeout(t.Context(), troubleFor)
	defer cancel()
	var trouble sync.WaitGroup
	var accepted map[string]bool
	var changes int
	trouble.Go(func() { accepted = write(ctx, t, api) })
	trouble.Go(func() { changes = reshape(ctx, api) })
	trouble.Go(func() { killStores(ctx, t, c) })
	for _, prefix := range "abcd" {
		one := newConsumer(t, c, string(prefix), begin)
		sharing = append(sharing, one)
		trouble.Go(func() {
			for ctx.Err() == nil {
				kill := one.start()
				bench.Sleep(ctx, rand.N(time.Second))
				kill()
			}
		})
	}
	trouble.Wait()

	end := time.Now().Add(time.Second)
	var shared []string
	for _, one := range sharing {
		shared = append(shared, one.readingsUpTo(end)...)
	}
	compare(t, "the consumers that were killed", shared, accepted)
	awaitCold(t, api, begin.Add(-oldest+troubleFor/3))
	compare(t, "the consumer that was away", away.readingsUpTo(end), accepted)
	if t.Logf("%d readings, %d changes of scheme", len(accepted), changes); len(accepted) == 0 || changes == 0 {
		t.Error("the run tried nothing")
	}
}

// awaitCold waits until the feed refuses to begin at a time.
func awaitCold(t *testing.T, api *client.Client, from time.Time) {
	localtest.Eventually(t, func() error {
		rows, err := api.Changes(t.Context(), client.ChangeQuery{Cursor: client.Cursor{From: from}, To: from})
		if refusal, _ := errors.AsType[*client.Error](err); refusal != nil && refusal.Status == http.StatusGone {
			return nil
		} else if err == nil {
			rows.Close()
		}
		return fmt.Errorf("%v has not gone cold: %w", from, err)
	})
}

func compare(t *testing.T, who string, readings []string, accepted map[string]bool) {
	times := map[string]int{}
	for _, reading := range readings {
		times[reading]++
	}
	var faults []string
	for reading, n := range times {
		if _, sent := accepted[reading]; !sent || n > 1 {
			faults = append(faults, fmt.Sprintf("%s came %d times; sent: %t", reading, n, sent))
		}
	}
	for reading, required := range accepted {
		if required && times[reading] == 0 {
			faults = append(faults, reading+" never came")
		}
	}
	if len(faults) > 0 {
		t.Errorf("%s: %d faults in %d readings, such as %q", who, len(faults), len(accepted), faults[:min(5, len(faults))])
	}
}
