package scenarios_test

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
)

var large = flag.Bool("large", false, "also run the scenarios that need some 70 processes")

// A router relays only once a request touches 64 groups, and each group needs a store.
func TestRelayedRequestsOfEveryShapeAreStoredWhole(t *testing.T) {
	if !*large {
		t.Skip("it starts 68 stores; ask for it with -large")
	}
	var meters []string
	for i := range 1000 {
		meters = append(meters, fmt.Sprintf("%03d", i))
	}
	sample := filepath.Join(t.TempDir(), "meters")
	if err := os.WriteFile(sample, []byte(strings.Join(meters, "\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	r := start(t, local.Config{Stores: 68, Routers: 3}, "--sample-meters", sample, "--partitions", "144")
	r.awaitStates("up")
	scattered := func() (keys []key) {
		now := time.Now().UnixNano()
		for _, meter := range meters {
			keys = append(keys, key{meter, now})
		}
		return keys
	}
	sender := r.via("r1")
	// One line with a short id and a round time fills a parcel with few bytes, and other points follow in the next.
	// The meters are in different groups, so that some have another router for their relay.
	for _, meter := range []string{"1", "2", "3", "4", "5", "6"} {
		repeated := key{meter, time.Now().Truncate(time.Millisecond).UnixNano()}
		others := scattered()
		keys := slices.Concat(others[960:], slices.Repeat([]key{repeated}, 140_000), others[:960])
		for i := range int64(100) {
			keys = append(keys, key{meter, repeated.time + 1 + i})
		}
		r.must(r.send(sender, keys))
	}
	if !r.hasCalledGroups("r2") || !r.hasCalledGroups("r3") {
		t.Error("the other routers relayed nothing")
	}
	r.Process("r2").Pause()
	r.Process("r3").Kill()
	r.must(r.send(sender, scattered()))
	r.api = sender
	r.checkReadings()
}

func (r *rig) hasCalledGroups(router string) bool {
	response, err := http.Get(r.Process(router).URL() + "/metrics")
	r.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	r.must(err)
	return regexp.MustCompile(`(?m)^wattshed_group_calls_total [1-9]`).Match(text)
}
