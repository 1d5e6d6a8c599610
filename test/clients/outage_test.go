package clients

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// Cluster time leaves out a long stop until an operator accepts the clocks. If that comes first, what the broker has kept is late.
// Otherwise it is still within the late window, and the live readings are far ahead of cluster time.
func TestConsumeRidesOutAnOutageOfTheWholeClusterThatOutlastsTheLateWindow(t *testing.T) {
	const lateWindow, stopped = 4 * time.Second, 16 * time.Second
	for name, acceptFirst := range map[string]bool{"the clocks are accepted first": true, "cluster time still lags": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			k := newKafka(t)
			cluster := localtest.Start(t, local.Config{Settings: []string{"--lead=1s", fmt.Sprint("--late-window=", lateWindow)}})
			carrier := k.consumer(cluster.RouterURLs()[0], "--format=json")
			carrier.start()
			var taken []reading
			readFor := func(length time.Duration) {
				for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(5 * period) {
					round := roundAt("outage", time.Now(), len(taken))
					localtest.Must(t, k.publish(t.Context(), []string{inJSON(round)}))
					taken = append(taken, round...)
				}
			}
			readFor(2 * time.Second)
			for _, p := range cluster.Processes() {
				p.Kill()
			}
			readFor(stopped)
			if acceptFirst {
				localtest.Must(t, carrier.command.Process.Signal(syscall.SIGSTOP))
			}
			for _, p := range cluster.Processes() {
				localtest.Must(t, p.Start())
			}
			if acceptFirst {
				localtest.Eventually(t, func() error { return acceptClocks(t.Context(), t, cluster) })
				localtest.Must(t, carrier.command.Process.Signal(syscall.SIGCONT))
			}
			readFor(2 * time.Second)
			slices.SortStableFunc(taken, func(a, b reading) int { return strings.Compare(a.Meter, b.Meter) })
			reader := localtest.Client(t, cluster)
			localtest.Eventually(t, func() error { return audit(t.Context(), reader, "outage", taken, time.Now()) })
		})
	}
}

func acceptClocks(ctx context.Context, t *testing.T, cluster *local.Cluster) error {
	if said, err := exec.CommandContext(ctx, localtest.Binary(t), "accept-clocks", "--url", cluster.RouterURLs()[0]).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, said)
	}
	return nil
}
