package scenarios_test

import (
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
)

var large = flag.Bool("large", false, "also run the scenarios that need some 20 processes")

// The cluster has certificates, since a relay passes on what only a store may say.
func TestRelayedWritesOutliveTheirRelays(t *testing.T) {
	if !*large {
		t.Skip("it starts 16 routers; ask for it with -large")
	}
	var meters []string
	for i := range 100 {
		meters = append(meters, fmt.Sprintf("%03d", i))
	}
	sample := filepath.Join(t.TempDir(), "meters")
	if err := os.WriteFile(sample, []byte(strings.Join(meters, "\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	r := start(t, local.Config{Stores: 9, Routers: 16, Secure: true}, "--sample-meters", sample, "--partitions", "36")
	r.awaitStates("up")
	config := r.ClientConfig()
	config.URLs, config.RetryFor = []string{r.Process("r1").URL()}, -1
	sender, err := client.New(config)
	r.must(err)
	defer sender.Close()

	// No request may fail, whatever becomes of its relays.
	send := func(length time.Duration) {
		var requests sync.WaitGroup
		for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
			keys, now := make([]key, len(meters)), time.Now().UnixNano()
			for i, meter := range meters {
				keys[i] = key{meter, now}
			}
			requests.Go(func() {
				if err := r.send(sender, keys); err != nil {
					t.Error(err)
				}
			})
		}
		requests.Wait()
	}
	send(2 * time.Second)
	relays := slices.DeleteFunc(r.Processes(), func(p *local.Process) bool { return p.Name[0] != 'r' || !r.hasRelayed(p) })
	if len(relays) < 2 {
		t.Fatalf("%d routers have relayed", len(relays))
	}
	var load sync.WaitGroup
	// One short line with a round time, many times over, packs into few bytes. The points around it must not be lost.
	for _, meter := range []string{"01", "05", "09"} {
		repeated := key{meter, time.Now().Truncate(time.Millisecond).UnixNano()}
		keys := slices.Repeat([]key{repeated}, 140_000)
		for i, other := range meters {
			keys = append(keys, key{other, repeated.time}, key{meter, repeated.time + 1 + int64(i)})
		}
		load.Go(func() { send(time.Second / 2) }) // Only a busy router uses its relays.
		r.must(r.send(sender, keys))
		load.Wait()
	}
	load.Go(func() { send(2 * time.Second) })
	time.Sleep(500 * time.Millisecond)
	relays[0].Pause()
	time.Sleep(500 * time.Millisecond)
	relays[1].Kill()
	load.Wait()
	r.api = sender
	r.checkReadings()
}

func (r *rig) hasRelayed(router *local.Process) bool {
	page, err := r.api.Node(router.HTTP).Get(r.Context(), "/metrics")
	r.must(err)
	defer page.Close()
	text, err := io.ReadAll(page)
	r.must(err)
	return regexp.MustCompile(`(?m)^wattshed_relayed_calls_total [1-9]`).Match(text)
}
